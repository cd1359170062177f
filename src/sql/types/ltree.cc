#include "sql/types/ltree.h"

#include <algorithm>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/types/character_locale.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxLabelLength = 255;
constexpr size_t kMaxTextQueryBytes = 65535;

// A label of a query, with its modifiers.
struct LabelPattern {
  std::string_view label;
  bool matches_words = false;  // %
  bool ignores_case = false;   // @
  bool is_prefix = false;      // *

  void AppendTo(std::string& output) const {
    output.append(label)
        .append(matches_words ? "%" : "")
        .append(ignores_case ? "@" : "")
        .append(is_prefix ? "*" : "");
  }

  bool MatchesWord(std::string_view expected, std::string_view word) const {
    if (!ignores_case) return is_prefix ? word.starts_with(expected) : word == expected;
    while (!expected.empty() && !word.empty()) {
      if (ConsumeLowerCodePoint(expected) != ConsumeLowerCodePoint(word)) return false;
    }
    return expected.empty() && (is_prefix || word.empty());
  }

  bool Matches(std::string_view candidate) const {
    if (!matches_words) return MatchesWord(label, candidate);
    const auto has_word = [](std::string_view text, auto predicate) {
      for (size_t start = 0, end = 0; start < text.size(); start = end + 1) {
        end = std::min(text.find('_', start), text.size());
        if (end > start && predicate(text.substr(start, end - start))) return true;
      }
      return false;
    };
    return !has_word(label, [&](std::string_view expected) {
      return !has_word(candidate, [&](std::string_view word) { return MatchesWord(expected, word); });
    });
  }
};

// One part of an lquery, between dots.
struct Level {
  std::string_view alternatives;  // As written, separated by |. Empty for *.
  bool is_negated = false;
  bool has_count = false;
  size_t min_count = 1;
  size_t max_count = 1;
};

class Scanner {
 public:
  Scanner(std::string_view type_name, std::string_view text)
      : type_name_(type_name), text_(text), rest_(text) {}

  bool IsAtEnd() const { return rest_.empty(); }
  bool Consume(char expected) {
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(1);
    return true;
  }
  void SkipSpace() {
    while (!rest_.empty() && IsSpace(rest_[0])) rest_.remove_prefix(1);
  }
  void Require(bool condition) const {
    if (condition) return;
    ThrowError(sqlstate::kSyntaxError, "{} syntax error at character {}", type_name_,
               CountCharacters(text_.substr(0, text_.size() - rest_.size())) + 1);
  }

  std::string_view ReadLabel() {
    const std::string_view start = rest_;
    size_t length = 0;
    for (; !rest_.empty(); rest_.remove_prefix(GetCharacterSize(rest_[0])), ++length) {
      const char byte = rest_[0];
      if (!IsLetter(byte) && !IsDigit(byte) && byte != '_' &&
          ((byte & 0x80) == 0 || !IsInCharacterClass(DecodeCodePoint(rest_), CharacterClass::kAlpha)))
        break;
    }
    Require(length > 0);
    if (length > kMaxLabelLength)
      ThrowError(sqlstate::kNameTooLong,
                 "label string is too long: it has {} characters, and at most {} are allowed", length,
                 kMaxLabelLength);
    return start.substr(0, start.size() - rest_.size());
  }

  LabelPattern ReadPattern() {
    LabelPattern pattern{ReadLabel()};
    while (true) {
      bool* flag = Consume('%')   ? &pattern.matches_words
                   : Consume('@') ? &pattern.ignores_case
                   : Consume('*') ? &pattern.is_prefix
                                  : nullptr;
      if (flag == nullptr) return pattern;
      *flag = true;
    }
  }

  Level ReadLevel() {
    Level level;
    if (Consume('*')) {
      level = {.min_count = 0, .max_count = kMaxLtreeLevels};
    } else {
      level.is_negated = Consume('!');
      const std::string_view start = rest_;
      do ReadPattern();
      while (Consume('|'));
      level.alternatives = start.substr(0, start.size() - rest_.size());
    }
    if (!Consume('{')) return level;
    level.has_count = true;
    Require(!rest_.starts_with('}'));
    level.min_count = ReadCount(0);
    level.max_count = Consume(',') ? ReadCount(kMaxLtreeLevels) : level.min_count;
    Require(level.min_count <= level.max_count && Consume('}'));
    return level;
  }

 private:
  size_t ReadCount(size_t default_count) {
    if (rest_.empty() || !IsDigit(rest_[0])) return default_count;
    size_t count = 0;
    for (; !rest_.empty() && IsDigit(rest_[0]); rest_.remove_prefix(1)) {
      count = 10 * count + (rest_[0] - '0');
      if (count > kMaxLtreeLevels)
        ThrowError(sqlstate::kProgramLimitExceeded, "an lquery limit exceeds the maximum allowed ({})",
                   kMaxLtreeLevels);
    }
    return count;
  }

  const std::string_view type_name_;
  const std::string_view text_;
  std::string_view rest_;
};

void AppendLevel(const Level& level, std::string& output) {
  if (level.is_negated) output += '!';
  if (level.alternatives.empty()) output += '*';
  for (Scanner scanner("lquery", level.alternatives); !scanner.IsAtEnd();) {
    if (scanner.Consume('|')) output += '|';
    scanner.ReadPattern().AppendTo(output);
  }
  const bool is_unbounded = level.max_count == kMaxLtreeLevels;
  if (!level.has_count || (level.alternatives.empty() && level.min_count == 0 && is_unbounded)) return;
  output += level.min_count == level.max_count
                ? fmt::format("{{{}}}", level.min_count)
                : fmt::format("{{{},{}}}", level.min_count == 0 ? "" : std::to_string(level.min_count),
                              is_unbounded ? "" : std::to_string(level.max_count));
}

std::span<const LabelPattern> ReadAlternatives(const Level& level, memory::Arena& arena) {
  const std::span<LabelPattern> patterns = arena.NewArray<LabelPattern>(
      level.alternatives.empty() ? 0 : 1 + std::ranges::count(level.alternatives, '|'));
  Scanner scanner("lquery", level.alternatives);
  for (LabelPattern& pattern : patterns) {
    pattern = scanner.ReadPattern();
    scanner.Consume('|');
  }
  return patterns;
}

// Parses an ltxtquery, and evaluates it with `test_pattern` or builds its canonical text.
class TextQueryParser {
 public:
  struct Term {
    bool is_true = false;
    char operation = 0;  // The outermost one, or 0 for a word.
    std::string text;    // Empty unless `builds_text`.
  };

  TextQueryParser(std::string_view text, bool builds_text,
                  absl::FunctionRef<bool(const LabelPattern&)> test_pattern)
      : scanner_("ltxtquery", text), builds_text_(builds_text), test_pattern_(test_pattern) {}

  Term Parse() {
    Term term = ParseOperation('|');
    scanner_.Require(scanner_.IsAtEnd());
    return term;
  }

 private:
  static std::string Enclose(Term term, bool needs_parentheses) {
    return needs_parentheses ? "( " + term.text + " )" : std::move(term.text);
  }

  Term ParseOperation(char operation) {
    const auto parse_operand = [&] { return operation == '|' ? ParseOperation('&') : ParseFactor(); };
    Term left = parse_operand();
    for (scanner_.SkipSpace(); scanner_.Consume(operation); scanner_.SkipSpace()) {
      const Term right = parse_operand();
      left.is_true = operation == '|' ? left.is_true || right.is_true : left.is_true && right.is_true;
      if (builds_text_)
        left.text = fmt::format("{} {} {}", Enclose(left, left.operation == '|'), operation,
                                Enclose(right, right.operation == '|'));
      left.operation = operation;
    }
    return left;
  }

  Term ParseFactor() {
    io::CheckStackDepth();
    scanner_.SkipSpace();
    Term term;
    if (scanner_.Consume('!')) {
      term = ParseFactor();
      return {!term.is_true, '!', builds_text_ ? "!" + Enclose(term, term.operation != 0) : ""};
    }
    if (scanner_.Consume('(')) {
      term = ParseOperation('|');
      scanner_.Require(scanner_.Consume(')'));
      return term;
    }
    const LabelPattern pattern = scanner_.ReadPattern();
    term.is_true = test_pattern_(pattern);
    if (builds_text_) pattern.AppendTo(term.text);
    return term;
  }

  Scanner scanner_;
  const bool builds_text_;
  const absl::FunctionRef<bool(const LabelPattern&)> test_pattern_;
};

}  // namespace

Value ParseLtreeType(Oid type, std::string_view text, memory::Arena& arena) {
  if (type == oid::kLtxtquery) {
    const auto require_size = [](std::string_view query) {
      if (query.size() > kMaxTextQueryBytes)
        ThrowError(sqlstate::kProgramLimitExceeded, "ltxtquery is longer than the maximum of {} bytes",
                   kMaxTextQueryBytes);
      return query;
    };
    const auto accept_pattern = [](const LabelPattern&) { return true; };
    return CopyBytes(
        arena,
        require_size(TextQueryParser(require_size(text), /*builds_text=*/true, accept_pattern).Parse().text));
  }
  if (CountLtreeLevels(text) > kMaxLtreeLevels) {
    ThrowError(sqlstate::kProgramLimitExceeded, "number of labels ({}) exceeds the maximum allowed ({})",
               CountLtreeLevels(text), kMaxLtreeLevels);
  }
  if (type == oid::kLtree && text.empty()) return Value::FromBytes(text);
  Scanner scanner(type == oid::kLtree ? "ltree" : "lquery", text);
  std::string query;
  if (type == oid::kLquery) ReserveScratchMemory(text.size());
  do {
    if (type == oid::kLtree) {
      scanner.ReadLabel();
    } else {
      AppendLevel(scanner.ReadLevel(), query.empty() ? query : query += '.');
    }
  } while (scanner.Consume('.'));
  scanner.Require(scanner.IsAtEnd());
  return type == oid::kLtree ? Value::FromBytes(text) : CopyBytes(arena, query);
}

size_t CountLtreeLevels(std::string_view path) {
  return path.empty() ? 0 : 1 + std::ranges::count(path, '.');
}

std::span<std::string_view> SplitLtree(std::string_view path, memory::Arena& arena) {
  const std::span<std::string_view> labels = arena.NewArray<std::string_view>(CountLtreeLevels(path));
  for (std::string_view& label : labels) {
    label = path.substr(0, path.find('.'));
    path.remove_prefix(std::min(label.size() + 1, path.size()));
  }
  return labels;
}

// Takes one pass over the labels for each level, without backtracking.
bool MatchesLquery(std::string_view path, std::string_view query, memory::Arena& arena,
                   absl::FunctionRef<void()> check_interrupts) {
  const std::span<std::string_view> labels = SplitLtree(path, arena);
  // Element n + 1 counts the prefixes of at most n labels that the levels so far match.
  std::span<uint32_t> match_counts = arena.NewArray<uint32_t>(labels.size() + 2);
  std::span<uint32_t> next_counts = arena.NewArray<uint32_t>(labels.size() + 2);
  std::ranges::fill(match_counts, 1);
  match_counts[0] = next_counts[0] = 0;
  size_t step_count = 0;
  for (Scanner scanner("lquery", query); !scanner.IsAtEnd() && match_counts.back() > 0;
       scanner.Consume('.')) {
    const Level level = scanner.ReadLevel();
    const std::span<const LabelPattern> patterns = ReadAlternatives(level, arena);
    const auto matches_level = [&](std::string_view label) {
      return patterns.empty() || std::ranges::any_of(patterns, [&](const LabelPattern& pattern) {
                                   return pattern.Matches(label);
                                 }) != level.is_negated;
    };
    size_t run_length = 0;  // Of the labels before `end` that match the level.
    for (size_t end = 0; end <= labels.size(); ++end) {
      if ((step_count += 1 + level.alternatives.size()) > kMaxLtreeLevels) {
        step_count = 0;
        check_interrupts();
      }
      if (end > 0) run_length = match_counts[end] > 0 && matches_level(labels[end - 1]) ? run_length + 1 : 0;
      const size_t max_count = std::min(run_length, level.max_count);
      const bool is_match = level.min_count <= max_count &&
                            match_counts[end - level.min_count + 1] > match_counts[end - max_count];
      next_counts[end + 1] = next_counts[end] + (is_match ? 1 : 0);
    }
    std::swap(match_counts, next_counts);
  }
  return match_counts.back() > match_counts[labels.size()];
}

bool MatchesLtxtquery(std::string_view path, std::string_view query, memory::Arena& arena,
                      absl::FunctionRef<void()> check_interrupts) {
  const std::span<std::string_view> labels = SplitLtree(path, arena);
  const auto test_pattern = [&](const LabelPattern& pattern) {
    check_interrupts();
    return std::ranges::any_of(labels, [&](std::string_view label) { return pattern.Matches(label); });
  };
  return TextQueryParser(query, /*builds_text=*/false, test_pattern).Parse().is_true;
}

}  // namespace tusker::sql
