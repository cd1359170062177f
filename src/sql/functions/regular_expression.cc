#include "sql/functions/regular_expression.h"

#include <re2/re2.h>

#include <array>

#include "common/error.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// The accountant does not see RE2's memory, so a thread keeps few programs, and each is bounded.
constexpr size_t kCachedProgramCount = 4;
constexpr int64_t kMaxProgramBytes = 256 << 10;
constexpr size_t kMaxPatternBytes = 32 << 10;

struct Syntax {
  bool ignores_case = false;
  bool is_multiline = false;
  bool dot_matches_newline = true;
  bool is_literal = false;
  bool is_expanded = false;
};

void ApplyFlags(std::string_view flags, Syntax& syntax) {
  for (const char flag : flags) {
    if (flag == 'i' || flag == 'c') {
      syntax.ignores_case = flag == 'i';
    } else if (flag == 'x' || flag == 't') {
      syntax.is_expanded = flag == 'x';
    } else if (flag == 'q') {
      syntax.is_literal = true;
    } else if (std::string_view("mnpsw").find(flag) != std::string_view::npos) {
      syntax.is_multiline = flag != 's' && flag != 'p';
      syntax.dot_matches_newline = flag == 's' || flag == 'w';
    } else if (flag == 'b' || flag == 'e') {
      ThrowNotSupported("basic and extended regular expression syntax");
    } else if (flag != 'g') {
      ThrowError(sqlstate::kInvalidParameterValue, "invalid regular expression options: \"{}\"", flags);
    }
  }
}

// Consumes what follows a backslash.
std::string TranslateEscape(std::string_view& rest, bool is_in_brackets) {
  const std::string_view character = rest.substr(0, GetPrefixSize(rest, 1));
  rest.remove_prefix(character.size());
  if (character.size() != 1) return character.empty() ? "\\" : std::string(character);
  const char letter = character[0];
  if (letter >= '1' && letter <= '9' && !is_in_brackets)
    ThrowNotSupported("a back reference in a regular expression");
  if (letter == 'u' || letter == 'U') {
    const std::string_view digits = rest.substr(0, letter == 'u' ? 4 : 8);
    rest.remove_prefix(digits.size());
    return fmt::format("\\x{{{}}}", digits);
  }
  // RE2 has only a boundary of either kind, which is the same next to a word character.
  constexpr std::pair<char, const char*> kEscapes[] = {{'m', "\\b"},  {'M', "\\b"},  {'y', "\\b"},
                                                       {'Y', "\\B"},  {'Z', "\\z"},  {'b', "\\x08"},
                                                       {'B', "\\\\"}, {'e', "\\x1b"}};
  for (const auto& [escape, translation] : kEscapes) {
    if (letter == escape) return translation;
  }
  if (std::string_view("CEPQpz").find(letter) != std::string_view::npos) {
    ThrowError(sqlstate::kInvalidRegularExpression, "invalid regular expression: invalid escape \\ sequence");
  }
  return {'\\', letter};
}

// Consumes the rest of a bracket expression.
void TranslateBrackets(std::string_view& rest, const Syntax& syntax, std::string& output) {
  const auto copy = [&](size_t size) {
    output += rest.substr(0, size);
    rest.remove_prefix(std::min(size, rest.size()));
  };
  const bool is_negated = rest.starts_with('^');
  copy(is_negated ? 1 : 0);
  if (rest.starts_with(']')) copy(1);
  if (is_negated && !syntax.dot_matches_newline && !rest.starts_with('-')) output += "\\n";
  while (!rest.empty() && rest[0] != ']') {
    if (rest[0] == '\\') {
      rest.remove_prefix(1);
      output += TranslateEscape(rest, /*is_in_brackets=*/true);
    } else {
      copy(rest.starts_with("[:") && rest.find(":]") != std::string_view::npos ? rest.find(":]") + 2 : 1);
    }
  }
  copy(1);
}

std::shared_ptr<const RE2> Compile(std::string_view rest, std::string_view flags) {
  if (rest.size() > kMaxPatternBytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "regular expression is longer than {} bytes",
               kMaxPatternBytes);
  }
  Syntax syntax;
  ApplyFlags(flags, syntax);
  if (const size_t end = rest.find(')');
      !syntax.is_literal && rest.starts_with("(?") && end != std::string_view::npos && IsLetter(rest[2])) {
    ApplyFlags(rest.substr(2, end - 2), syntax);
    rest.remove_prefix(end + 1);
  }
  std::string pattern = syntax.is_multiline ? "(?m)" : "";
  if (syntax.is_literal) pattern = RE2::QuoteMeta(std::string(std::exchange(rest, {})));
  bool has_lazy_quantifier = false;
  while (!rest.empty()) {
    const char byte = rest[0];
    rest.remove_prefix(1);
    if (byte == '\\') {
      pattern += TranslateEscape(rest, /*is_in_brackets=*/false);
    } else if (const size_t tail_size = GetCharacterSize(byte) - 1; tail_size > 0 && syntax.ignores_case) {
      // RE2 would fold every letter, and the C locale folds only ASCII.
      pattern += fmt::format("(?-i:{}{})", byte, rest.substr(0, tail_size));
      rest.remove_prefix(tail_size);
    } else if (syntax.is_expanded && (IsSpace(byte) || byte == '#')) {
      if (byte == '#') rest.remove_prefix(std::min(rest.find('\n'), rest.size()));
    } else {
      if (byte == '(' && (rest.starts_with("?=") || rest.starts_with("?!") || rest.starts_with("?<"))) {
        ThrowNotSupported("a lookahead or lookbehind constraint in a regular expression");
      }
      has_lazy_quantifier |=
          rest.starts_with('?') && std::string_view("*+?}").find(byte) != std::string_view::npos;
      pattern += byte;
      if (byte == '[') TranslateBrackets(rest, syntax, pattern);
    }
  }
  RE2::Options options(RE2::Quiet);
  options.set_case_sensitive(!syntax.ignores_case);
  options.set_dot_nl(syntax.dot_matches_newline);
  options.set_longest_match(!has_lazy_quantifier);
  options.set_max_mem(kMaxProgramBytes);
  auto program = std::make_shared<const RE2>(pattern, options);
  if (!program->ok())
    ThrowError(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", program->error());
  return program;
}

}  // namespace

RegularExpression::RegularExpression(std::string_view pattern, std::string_view flags) {
  struct Entry {
    std::string pattern;
    std::string flags;
    std::shared_ptr<const RE2> program;
  };
  thread_local std::array<Entry, kCachedProgramCount> cache;
  thread_local size_t compilation_count = 0;
  for (const Entry& entry : cache) {
    if (entry.program != nullptr && entry.pattern == pattern && entry.flags == flags) {
      program_ = entry.program;
      return;
    }
  }
  program_ = Compile(pattern, flags);
  cache[compilation_count++ % cache.size()] = {std::string(pattern), std::string(flags), program_};
}

bool RegularExpression::Matches(std::string_view text) const {
  return program_->Match({text.data(), text.size()}, 0, text.size(), RE2::UNANCHORED, nullptr, 0);
}

bool RegularExpression::Search(std::string_view text, size_t start,
                               std::vector<std::string_view>& groups) const {
  std::vector<re2::StringPiece> pieces(program_->NumberOfCapturingGroups() + 1);
  if (start > text.size() || !program_->Match({text.data(), text.size()}, start, text.size(), RE2::UNANCHORED,
                                              pieces.data(), static_cast<int>(pieces.size()))) {
    return false;
  }
  groups.clear();
  for (const re2::StringPiece piece : pieces) groups.emplace_back(piece.data(), piece.size());
  return true;
}

}  // namespace tusker::sql
