// A compiled regular expression: its automaton, and the tree by which a match is divided among its groups.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "sql/functions/regex/automaton.h"
#include "sql/functions/regex/syntax.h"

namespace tusker::sql::regex {

struct Traits {
  // Whether the ends of a match leave something to decide or verify.
  bool NeedsDivision() const { return has_mixed_preferences || has_capture || has_back_reference; }

  Preference preference = Preference::kNone;
  bool has_mixed_preferences = false;
  bool has_capture = false;
  bool has_back_reference = false;
};

struct Part {
  enum class Kind : uint8_t { kLeaf, kCapture, kConcatenation, kAlternation, kIteration, kBackReference };

  Kind kind;
  Traits traits;
  Fragment fragment;
  std::vector<const Part*> children;  // A concatenation has two.
  uint32_t group_number = 0;
  // Of an iteration or a back reference.
  int min_count = 1;
  int max_count = 1;
};

class Program {
 public:
  Program(std::string_view pattern_text, std::string_view pattern_flags, CharacterLocale locale);

  size_t GetSizeBytes() const {
    return text.size() + automaton.GetSizeBytes() + parts_.size() * sizeof(Part);
  }

  const std::string text;
  const std::string flags;
  const Pattern pattern;
  Automaton automaton;
  const Part* root = nullptr;
  bool is_anchored = false;  // Every match begins at offset 0.

 private:
  Part* AddPart(Part part) { return &parts_.emplace_back(std::move(part)); }
  Part* AddLeaf(const Node& node, Traits traits);
  Part* AddConcatenation(const Part* left, const Part* right);
  const Node& GetEffectiveChild(const Node& parent, const Node& child);
  Traits GetTraits(const Node& node);
  Part* Compile(const Node& node);
  Part* CompileSequence(const Node& sequence);
  Part* CompileRepetition(const Node& repetition);

  std::deque<Part> parts_;
  absl::flat_hash_map<const Node*, Traits> node_traits_;
};

}  // namespace tusker::sql::regex
