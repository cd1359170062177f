// The syntax tree of PostgreSQL's advanced regular expressions.
#pragma once

#include <cstdint>
#include <deque>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/types/character_locale.h"

namespace tusker::sql::regex {

struct CharacterSet {
  bool Contains(uint32_t code_point) const;
  auto operator<=>(const CharacterSet&) const = default;

  std::vector<std::pair<uint32_t, uint32_t>> ranges;  // Inclusive, ascending and disjoint.
  uint16_t classes = 0;                               // One bit for each CharacterClass.
  uint16_t complemented_classes = 0;
  bool is_negated = false;
  CharacterLocale locale = CharacterLocale::kUnicode;
};

enum class Anchor : uint8_t {
  kTextStart,
  kTextEnd,
  kLineStart,
  kLineEnd,
  kWordStart,
  kWordEnd,
  kWordBoundary,
  kNoWordBoundary
};

enum class Preference : uint8_t { kNone, kLongest, kShortest };

inline constexpr int kUnbounded = 1001;  // Above every count.

struct Node {
  enum class Kind : uint8_t {
    kSet,
    kAnchor,
    kLookaround,
    kBackReference,
    kCapture,
    kRepetition,
    kSequence,
    kAlternation
  };

  Kind kind;
  // An index into Pattern::sets or Pattern::lookarounds, an Anchor, or the number of a group.
  uint32_t operand = 0;
  std::vector<const Node*> children;
  // Of a repetition.
  int min_count = 1;
  int max_count = 1;
  Preference preference = Preference::kNone;
};

struct Lookaround {
  const Node* body;
  bool is_behind;
  bool is_negated;
};

struct Pattern {
  std::deque<Node> nodes;
  const Node* root = nullptr;
  std::vector<CharacterSet> sets;
  std::vector<Lookaround> lookarounds;
  std::vector<const Node*> groups;  // The body of group 1 is first.
  bool ignores_case = false;
  bool has_back_reference = false;
  CharacterLocale locale = CharacterLocale::kUnicode;  // That of the collation.
};

// `flags` are those of regexp_match(), and g. Throws 2201B if `text` is invalid.
Pattern ParsePattern(std::string_view text, std::string_view flags, CharacterLocale locale);

[[noreturn]] void ThrowInvalidPattern(std::string_view reason);

}  // namespace tusker::sql::regex
