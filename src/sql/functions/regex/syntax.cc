#include "sql/functions/regex/syntax.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <tuple>

#include "common/error.h"
#include "sql/types/character_locale.h"
#include "sql/types/interruption.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql::regex {
namespace {

using Text = std::string_view;
using enum Node::Kind;

constexpr size_t kMaxPatternBytes = 32 << 10;
constexpr int kMaxCount = 255;
constexpr uint32_t kMaxEscapedCodePoint = 0x7ffffffe;
// Later planes of Unicode have no letters with case.
constexpr uint32_t kMaxCasedCodePoint = 0x1ffff;
constexpr Text kInvalidEscape = "invalid escape \\ sequence";
constexpr Text kUnbalancedBrackets = "brackets [] not balanced";
constexpr Text kUnbalancedParentheses = "parentheses () not balanced";

uint16_t GetClassBit(CharacterClass character_class) { return 1 << static_cast<int>(character_class); }

void MergeRanges(CharacterSet& set) {
  std::sort(set.ranges.begin(), set.ranges.end());
  std::vector<std::pair<uint32_t, uint32_t>> merged;
  for (const auto& range : set.ranges) {
    if (merged.empty() || range.first > merged.back().second + 1) merged.push_back(range);
    merged.back().second = std::max(merged.back().second, range.second);
  }
  set.ranges = std::move(merged);
}

class Parser {
 public:
  explicit Parser(Text text) : rest_(text) {}

  Pattern Parse(Text flags, CharacterLocale locale) && {
    pattern_.locale = locale;
    if (!ApplyFlags(flags))
      ThrowError(sqlstate::kInvalidParameterValue, "invalid regular expression option: \"{}\"", flags);
    if (!is_literal_) ParsePrefix();
    pattern_.root = is_literal_ ? ParseLiteralText() : ParseAlternation();
    if (!rest_.empty()) ThrowInvalidPattern(kUnbalancedParentheses);
    return std::move(pattern_);
  }

 private:
  bool ApplyFlags(Text flags) {
    for (const char flag : flags) {
      if (flag == 'i' || flag == 'c') {
        pattern_.ignores_case = flag == 'i';
      } else if (flag == 'x' || flag == 't') {
        is_expanded_ = flag == 'x';
      } else if (flag == 'q') {
        is_literal_ = true;
      } else if (Text("mnpsw").find(flag) != Text::npos) {
        is_multiline_ = flag != 's' && flag != 'p';
        dot_matches_newline_ = flag == 's' || flag == 'w';
      } else if (flag == 'b' || flag == 'e') {
        ThrowNotSupported("basic and extended regular expression syntax");
      } else if (flag != 'g') {
        return false;
      }
    }
    return true;
  }

  void ParsePrefix() {
    is_literal_ = Consume("***=");
    if (is_literal_) return;
    Consume("***:");
    if (rest_.size() < 3 || !IsLetter(rest_[2]) || !Consume("(?")) return;
    const Text flags = rest_.substr(0, rest_.find(')'));
    rest_.remove_prefix(flags.size());
    if (!Consume(")") || flags.find_first_not_of("bceimnpqstwx") != Text::npos || !ApplyFlags(flags))
      ThrowInvalidPattern("invalid embedded option");
  }

  bool Consume(Text prefix) { return ConsumePrefix(rest_, prefix); }

  void SkipExpandedSpace() {
    while (is_expanded_ && !rest_.empty() && (IsSpace(rest_[0]) || rest_[0] == '#'))
      rest_.remove_prefix(rest_[0] == '#' ? std::min(rest_.find('\n'), rest_.size()) : 1);
  }

  void SkipComments() {
    for (SkipExpandedSpace(); Consume("(?#"); SkipExpandedSpace()) {
      rest_.remove_prefix(std::min(rest_.find(')'), rest_.size()));
      Consume(")");
    }
  }

  const Node* AddNode(Node node) {
    ReserveScratchMemory(size_bytes_ += sizeof node);
    return &pattern_.nodes.emplace_back(std::move(node));
  }

  const Node* AddSet(CharacterSet set) {
    if (set.is_negated && !dot_matches_newline_) set.ranges.emplace_back('\n', '\n');
    MergeRanges(set);
    set.locale = pattern_.locale;
    const auto [entry, is_new] = set_indexes_.try_emplace(set, pattern_.sets.size());
    if (is_new) {
      size_bytes_ += sizeof set + set.ranges.size() * sizeof set.ranges[0];
      pattern_.sets.push_back(std::move(set));
    }
    return AddNode({kSet, entry->second});
  }

  void AddRange(uint32_t first, uint32_t last, CharacterSet& set) {
    set.ranges.emplace_back(first, last);
    if (!pattern_.ignores_case) return;
    for (uint32_t code_point = first; code_point <= std::min(last, kMaxCasedCodePoint); ++code_point) {
      interruption_.AddSteps();
      for (const uint32_t other :
           {ToLowerCodePoint(code_point, pattern_.locale), ToUpperCodePoint(code_point, pattern_.locale)}) {
        if (other < first || other > last) set.ranges.emplace_back(other, other);
      }
    }
    if (first == last) return;
    interruption_.AddSteps(set.ranges.size());
    MergeRanges(set);
  }

  const Node* AddCharacter(uint32_t code_point) {
    CharacterSet set;
    AddRange(code_point, code_point, set);
    return AddSet(std::move(set));
  }

  const Node* ParseLiteralText() {
    Node sequence{kSequence};
    while (!rest_.empty()) sequence.children.push_back(AddCharacter(ConsumeCodePoint(rest_)));
    return AddNode(std::move(sequence));
  }

  const Node* ParseAlternation() {
    io::CheckStackDepth();
    Node alternation{kAlternation};
    do {
      Node sequence{kSequence};
      for (SkipComments(); !rest_.empty() && rest_[0] != '|' && rest_[0] != ')'; SkipComments()) {
        if (const Node* constraint = ParseConstraint()) {
          sequence.children.push_back(accepts_re2_syntax_ ? ParseQuantifier(constraint) : constraint);
        } else if (!ParseRe2Flags(")")) {
          sequence.children.push_back(ParseQuantifier(ParseAtom()));
        }
      }
      alternation.children.push_back(AddNode(std::move(sequence)));
    } while (Consume("|"));
    return alternation.children.size() == 1 ? alternation.children[0] : AddNode(std::move(alternation));
  }

  // (?flags-flags) or (?flags-flags: by `terminator`. They apply until the end of their group.
  bool ParseRe2Flags(Text terminator) {
    if (!accepts_re2_syntax_ || !rest_.starts_with("(?")) return false;
    const Text flags = rest_.substr(2, rest_.find_first_not_of("imsU-", 2) - 2);
    if (flags.empty() || !rest_.substr(2 + flags.size()).starts_with(terminator)) return false;
    rest_.remove_prefix(2 + flags.size() + terminator.size());
    bool is_set = true;
    for (const char flag : flags) {
      if (flag == '-') is_set = false;
      if (flag == 'i') pattern_.ignores_case = is_set;
      if (flag == 'm') is_multiline_ = is_set;
      if (flag == 's') dot_matches_newline_ = is_set;
      if (flag == 'U') swaps_greediness_ = is_set;
    }
    return true;
  }

  auto TieGroupFlags() {
    return std::tie(pattern_.ignores_case, is_multiline_, dot_matches_newline_, swaps_greediness_);
  }

  // With `has_flags`, the rest of the pattern starts with the group's opening parenthesis.
  const Node* ParseGroupBody(bool has_flags = false) {
    const std::tuple<bool, bool, bool, bool> outer_flags = TieGroupFlags();
    if (has_flags && !ParseRe2Flags(":")) return nullptr;
    const Node* body = ParseAlternation();
    TieGroupFlags() = outer_flags;
    if (!Consume(")")) ThrowInvalidPattern(kUnbalancedParentheses);
    return body;
  }

  // Returns null if no constraint is next.
  const Node* ParseConstraint() {
    using enum Anchor;
    const std::pair<Text, Anchor> anchors[] = {{"^", is_multiline_ ? kLineStart : kTextStart},
                                               {"$", is_multiline_ ? kLineEnd : kTextEnd},
                                               {"\\A", kTextStart},
                                               {"\\Z", kTextEnd},
                                               {"\\m", kWordStart},
                                               {"\\M", kWordEnd},
                                               {"[[:<:]]", kWordStart},
                                               {"[[:>:]]", kWordEnd},
                                               {"\\y", kWordBoundary},
                                               {"\\Y", kNoWordBoundary}};
    for (const auto& [spelling, anchor] : anchors) {
      if (Consume(spelling)) return AddNode({kAnchor, static_cast<uint32_t>(anchor)});
    }
    for (const Text opening : {"(?=", "(?!", "(?<=", "(?<!"}) {
      if (!Consume(opening)) continue;
      ++lookaround_depth_;
      const Node* body = ParseGroupBody();
      --lookaround_depth_;
      pattern_.lookarounds.push_back({body, opening[2] == '<', opening.back() == '!'});
      return AddNode({kLookaround, static_cast<uint32_t>(pattern_.lookarounds.size() - 1)});
    }
    return nullptr;
  }

  const Node* ParseAtom() {
    if (const Node* body = ParseGroupBody(/*has_flags=*/true)) return body;
    if (Consume("(")) {
      if (Consume("?:") || lookaround_depth_ > 0) return ParseGroupBody();
      if (accepts_re2_syntax_ && Consume("?P<")) ConsumeThrough(">");
      pattern_.groups.push_back(nullptr);
      const auto number = static_cast<uint32_t>(pattern_.groups.size());
      const Node* body = ParseGroupBody();
      pattern_.groups[number - 1] = body;
      return AddNode({kCapture, number, {body}});
    }
    if (Consume("*") || Consume("+") || Consume("?") || ConsumeBoundOpening())
      ThrowInvalidPattern("quantifier operand invalid");
    if (Consume(".")) return AddSet({.is_negated = true});
    if (Consume("[")) return ParseBrackets();
    if (CharacterSet set; ParseClassEscape(set)) return AddSet(std::move(set));
    if (!Consume("\\")) return AddCharacter(ConsumeCodePoint(rest_));
    const uint32_t number = ParseGroupNumber();
    if (number == 0) return AddCharacter(ParseCharacterEscape());
    if (lookaround_depth_ > 0 || number > pattern_.groups.size() || pattern_.groups[number - 1] == nullptr)
      ThrowInvalidPattern("invalid backreference number");
    pattern_.has_back_reference = true;
    return AddNode({kBackReference, number});
  }

  // A brace without a digit after it is an ordinary character.
  bool ConsumeBoundOpening() {
    const Text start = rest_;
    // RE2 also takes one for that if it opens no complete bound.
    const auto is_closed = [this] {
      const size_t end = rest_.find_first_not_of(is_expanded_ ? "0123456789, \t\r\n" : "0123456789,");
      return end != Text::npos && rest_[end] == '}';
    };
    if (Consume("{") && IsAtDigit() && (!accepts_re2_syntax_ || is_closed())) return true;
    rest_ = start;
    return false;
  }

  bool IsAtDigit() {
    SkipExpandedSpace();
    return !rest_.empty() && IsDigit(rest_[0]);
  }

  int ParseCount() {
    int count = 0;
    for (; IsAtDigit(); rest_.remove_prefix(1)) {
      count = count * 10 + rest_[0] - '0';
      if (count > (accepts_re2_syntax_ ? kUnbounded - 1 : kMaxCount))
        ThrowInvalidPattern("invalid repetition count(s)");
    }
    return count;
  }

  const Node* ParseQuantifier(const Node* atom) {
    SkipComments();
    Node repetition{.kind = kRepetition, .children = {atom}, .min_count = 0, .max_count = kUnbounded};
    bool has_preference = true;
    if (Consume("+")) {
      repetition.min_count = 1;
    } else if (Consume("?")) {
      repetition.max_count = 1;
    } else if (ConsumeBoundOpening()) {
      repetition.min_count = repetition.max_count = ParseCount();
      has_preference = Consume(",");
      if (has_preference) repetition.max_count = IsAtDigit() ? ParseCount() : kUnbounded;
      if (!Consume("}") || repetition.min_count > repetition.max_count)
        ThrowInvalidPattern("invalid repetition count(s)");
    } else if (!Consume("*")) {
      return atom;
    }
    const bool is_lazy = Consume("?") != swaps_greediness_;
    if (has_preference) repetition.preference = is_lazy ? Preference::kShortest : Preference::kLongest;
    return AddNode(std::move(repetition));
  }

  uint32_t ParseDigits(int base, size_t min_digit_count, size_t max_digit_count) {
    uint32_t value = 0;
    size_t count = 0;
    for (; count < max_digit_count && !rest_.empty(); ++count, rest_.remove_prefix(1)) {
      const int digit = GetHexDigitValue(rest_[0]);
      if (digit < 0 || digit >= base) break;
      value = value * base + digit;
    }
    if (count < min_digit_count || (base == 16 && value > kMaxEscapedCodePoint))
      ThrowInvalidPattern(kInvalidEscape);
    return value;
  }

  // After a backslash. Returns 0 unless a back reference is next. Several digits that name no group are
  // octal.
  uint32_t ParseGroupNumber() {
    if (rest_.starts_with('0')) return 0;
    const Text start = rest_;
    const uint32_t number = ParseDigits(10, 0, 9);
    if (number <= std::max<size_t>(pattern_.groups.size(), 9)) return number;
    rest_ = start;
    return 0;
  }

  // After a backslash.
  uint32_t ParseCharacterEscape() {
    if (rest_.empty()) ThrowInvalidPattern(kInvalidEscape);
    if (IsDigit(rest_[0])) return ParseDigits(8, 1, rest_[0] < '4' ? 3 : 2);
    if (!IsLetter(rest_[0])) return ConsumeCodePoint(rest_);
    if (Consume("u")) return ParseDigits(16, 4, 4);
    if (Consume("U")) return ParseDigits(16, 8, 8);
    if (accepts_re2_syntax_ && Consume("x{")) {
      const uint32_t code_point = ParseDigits(16, 1, 255);
      if (!Consume("}")) ThrowInvalidPattern(kInvalidEscape);
      return code_point;
    }
    if (Consume("x")) return ParseDigits(16, 1, 255);
    if (rest_.size() > 1 && Consume("c")) return ConsumeCodePoint(rest_) & 0x1f;
    const size_t index = Text("abBefnrtv").find(rest_[0]);
    if (index == Text::npos) ThrowInvalidPattern(kInvalidEscape);
    rest_.remove_prefix(1);
    return "\a\b\\\x1b\f\n\r\t\v"[index];
  }

  bool ParseClassEscape(CharacterSet& set) {
    constexpr CharacterClass kClasses[] = {CharacterClass::kDigit, CharacterClass::kSpace,
                                           CharacterClass::kWord};
    const size_t index = rest_.size() > 1 && rest_[0] == '\\' ? Text("dswDSW").find(rest_[1]) : Text::npos;
    if (index == Text::npos) return false;
    rest_.remove_prefix(2);
    (index < 3 ? set.classes : set.complemented_classes) |= GetClassBit(kClasses[index % 3]);
    return true;
  }

  Text ConsumeThrough(Text terminator) {
    const Text content = rest_.substr(0, rest_.find(terminator));
    rest_.remove_prefix(content.size());
    if (!Consume(terminator)) ThrowInvalidPattern(kUnbalancedBrackets);
    return content;
  }

  uint32_t ParseCollatingElement(Text terminator) {
    const Text name = ConsumeThrough(terminator);
    if (name.empty()) ThrowInvalidPattern("invalid collating element");
    if (CountCharacters(name) > 1) ThrowNotSupported("a named collating element in a regular expression");
    return DecodeCodePoint(name);
  }

  // Returns a character that can bound a range, or adds a class to `set`.
  std::optional<uint32_t> ParseBracketElement(CharacterSet& set) {
    if (rest_.empty()) ThrowInvalidPattern(kUnbalancedBrackets);
    if (Consume("[.")) return ParseCollatingElement(".]");
    if (Consume("[=")) {
      const uint32_t code_point = ParseCollatingElement("=]");
      AddRange(code_point, code_point, set);
    } else if (Consume("[:")) {
      const bool is_complemented = accepts_re2_syntax_ && Consume("^");
      Text name = ConsumeThrough(":]");
      if (pattern_.ignores_case && (name == "lower" || name == "upper")) name = "alpha";
      const Text* entry = std::ranges::find(kCharacterClassNames, name);
      if (entry == std::end(kCharacterClassNames)) ThrowInvalidPattern("invalid character class");
      (is_complemented ? set.complemented_classes : set.classes) |= 1 << (entry - kCharacterClassNames);
    } else if (!ParseClassEscape(set)) {
      if (!Consume("\\")) return ConsumeCodePoint(rest_);
      if (ParseGroupNumber() != 0) ThrowInvalidPattern(kInvalidEscape);
      return ParseCharacterEscape();
    }
    return std::nullopt;
  }

  const Node* ParseBrackets() {
    CharacterSet set{.is_negated = Consume("^")};
    const auto consume_range_dash = [this] { return !rest_.starts_with("-]") && Consume("-"); };
    do {
      if (const std::optional<uint32_t> first = ParseBracketElement(set)) {
        const std::optional<uint32_t> last = consume_range_dash() ? ParseBracketElement(set) : first;
        if (last < first) ThrowInvalidPattern("invalid character range");
        AddRange(*first, *last, set);
      }
      // RE2 takes a dash after a class or a range for itself, as in [\w-.].
      if (!accepts_re2_syntax_ && consume_range_dash()) ThrowInvalidPattern("invalid character range");
    } while (!Consume("]"));
    return AddSet(std::move(set));
  }

  Text rest_;
  Pattern pattern_;
  std::map<CharacterSet, uint32_t> set_indexes_;
  InterruptionCounter interruption_;
  size_t size_bytes_ = 0;
  int lookaround_depth_ = 0;
  bool is_multiline_ = false;
  bool dot_matches_newline_ = true;
  bool is_literal_ = false;
  bool is_expanded_ = false;
  bool swaps_greediness_ = false;
  // Release 0.1.0 used RE2, so the stored definitions of its databases, which alone have this locale, can
  // have syntax that PostgreSQL refuses.
  const bool accepts_re2_syntax_ = GetCharacterLocale() == CharacterLocale::kAscii;
};

}  // namespace

bool CharacterSet::Contains(uint32_t code_point) const {
  const auto range = std::ranges::lower_bound(ranges, code_point, {}, &std::pair<uint32_t, uint32_t>::second);
  bool is_listed = range != ranges.end() && range->first <= code_point;
  for (uint32_t rest = classes | complemented_classes; rest != 0 && !is_listed; rest &= rest - 1) {
    const auto character_class = static_cast<CharacterClass>(std::countr_zero(rest));
    is_listed = ((IsInCharacterClass(code_point, character_class, locale) ? classes : complemented_classes) &
                 GetClassBit(character_class)) != 0;
  }
  return is_listed != is_negated;
}

Pattern ParsePattern(std::string_view text, std::string_view flags, CharacterLocale locale) {
  if (text.size() > kMaxPatternBytes)
    ThrowError(sqlstate::kProgramLimitExceeded, "regular expression is longer than {} bytes",
               kMaxPatternBytes);
  return Parser(text).Parse(flags, locale);
}

void ThrowInvalidPattern(std::string_view reason) {
  ThrowError(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

}  // namespace tusker::sql::regex
