// LIKE, SIMILAR TO and regular expressions.
#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/collated_functions.h"
#include "sql/functions/owned_value.h"
#include "sql/functions/regex/regular_expression.h"
#include "sql/types/array.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;
using Groups = std::vector<Text>;

bool IsLikeMetacharacter(char byte) { return byte == '%' || byte == '_' || byte == '\\'; }

// On a mismatch, only the last % needs to take one more character, so there is no recursion.
template <bool kIsBinary>
bool MatchesLike(const FunctionCall& call, Text text, Text pattern) {
  const auto skip_character = [](Text& rest) { rest.remove_prefix(kIsBinary ? 1 : GetPrefixSize(rest, 1)); };
  std::optional<Text> retry_pattern;
  Text retry_text;
  for (uint16_t step_count = 1; !text.empty(); ++step_count) {
    if (step_count == 0) call.context.CheckInterrupts();
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      if (pattern.empty()) return true;
      retry_pattern = pattern;
      retry_text = text;
      continue;
    }
    if (pattern.starts_with('_')) {
      pattern.remove_prefix(1);
      skip_character(text);
      continue;
    }
    if (pattern.starts_with('\\')) {
      pattern.remove_prefix(1);
      if (pattern.empty())
        ThrowError(sqlstate::kInvalidEscapeSequence, "LIKE pattern must not end with escape character");
    }
    if (pattern.starts_with(text[0])) {
      pattern.remove_prefix(1);
      text.remove_prefix(1);
      continue;
    }
    if (!retry_pattern) return false;
    skip_character(retry_text);
    // The literal bytes after the % must occur next. They start with a whole character.
    const Text literal(retry_pattern->begin(),
                       std::find_if(retry_pattern->begin(), retry_pattern->end(), IsLikeMetacharacter));
    const size_t offset = FindSubstring(retry_text, literal);
    if (offset == Text::npos) return false;
    retry_text.remove_prefix(offset);
    text = retry_text;
    pattern = *retry_pattern;
  }
  return pattern.find_first_not_of('%') == Text::npos;
}

bool MatchesLikeIgnoringCase(const FunctionCall& call, Text text, Text pattern) {
  return MatchesLike<false>(call, ConvertToLowerCase(call, text), ConvertToLowerCase(call, pattern));
}

template <bool kIgnoresCase>
bool MatchesExpression(const FunctionCall& call, Text text, Text pattern) {
  return RegularExpression(pattern, kIgnoresCase ? "i" : "", GetCollationLocale(call))
      .Matches(GetBpcharText(text));
}

template <auto kMatches>
bool DoesNotMatch(const FunctionCall& call, Text text, Text pattern) {
  return !kMatches(call, text, pattern);
}

void CheckEscape(Text escape) {
  if (CountCharacters(escape) > 1) ThrowError(sqlstate::kInvalidEscapeSequence, "invalid escape string");
}

// Rewrites `pattern` to use a backslash in place of `escape`.
std::string ConvertLikeEscape(Text pattern, Text escape) {
  CheckEscape(escape);
  std::string result;
  for (bool is_escaped = false; !pattern.empty();) {
    const bool is_escape = !is_escaped && !escape.empty() && pattern.starts_with(escape);
    if (is_escape || (pattern[0] == '\\' && !is_escaped)) result += '\\';
    if (!is_escape) result += pattern[0];
    pattern.remove_prefix(is_escape ? escape.size() : 1);
    is_escaped = is_escape;
  }
  return result;
}

std::string ConvertSimilarPattern(Text pattern, std::optional<Text> optional_escape) {
  const Text escape = optional_escape.value_or("\\");
  CheckEscape(escape);
  std::string result = "^(?:";
  int bracket_depth = 0;  // A class such as [:alpha:] nests.
  size_t bracket_content_offset = 0;
  int separator_count = 0;
  for (; !pattern.empty(); pattern.remove_prefix(1)) {
    const char byte = pattern[0];
    if (!escape.empty() && pattern.starts_with(escape)) {
      pattern.remove_prefix(escape.size());
      if (pattern.empty()) break;
      if (pattern[0] != '"' || bracket_depth > 0) {
        result += {'\\', pattern[0]};
      } else if (++separator_count <= 2) {
        result += separator_count == 1 ? "){1,1}?(" : "){1,1}(?:";
      } else {
        ThrowError(sqlstate::kInvalidUseOfEscapeCharacter,
                   "a SIMILAR pattern can have at most two escaped double quotes");
      }
    } else if (bracket_depth > 0) {
      // A closing bracket that comes first is an ordinary character.
      const Text content = Text(result).substr(bracket_content_offset);
      bracket_depth += (byte == '[') - (byte == ']' && !content.empty() && content != "^");
      result.append(byte == '\\' ? 2 : 1, byte);
    } else if (byte == '[') {
      result += byte;
      bracket_depth = 1;
      bracket_content_offset = result.size();
    } else if (byte == '%' || byte == '_') {
      result += byte == '_' ? "." : ".*";
    } else if (byte == '(') {
      result += "(?:";
    } else {
      if (Text("\\.^$").find(byte) != Text::npos) result += '\\';
      result += byte;
    }
  }
  return result + ")$";
}

bool IsGlobal(Text flags) { return flags.find('g') != Text::npos; }

Text RejectGlobal(std::optional<Text> flags) {
  if (flags && IsGlobal(*flags))
    ThrowError(sqlstate::kInvalidParameterValue, "this function does not support the \"global\" option");
  return flags.value_or("");
}

// Calls `visit(groups)` for successive matches from byte `start` until it returns false.
template <typename Visitor>
void VisitMatches(const FunctionCall& call, Text text, Text pattern, Text flags, Visitor visit,
                  size_t start = 0) {
  const RegularExpression expression(pattern, flags, GetCollationLocale(call));
  for (Groups groups; expression.Search(text, start, groups) && visit(groups);) {
    call.context.CheckInterrupts();
    start = groups[0].end() - text.begin();
    if (groups[0].empty()) start += start < text.size() ? GetCharacterSize(text[start]) : 1;
  }
}

Value MakeGroup(Text group) { return group.data() == nullptr ? Value::Null() : Value::FromBytes(group); }

// One array of groups for each match.
std::span<Value> FindMatches(const FunctionCall& call, Text text, Text pattern, Text flags) {
  ValueList matches;
  VisitMatches(call, text, pattern, flags, [&](const Groups& groups) {
    std::vector<Value> values;
    std::transform(groups.begin() + (groups.size() > 1 ? 1 : 0), groups.end(), std::back_inserter(values),
                   MakeGroup);
    matches.Append(MakeArray(kText, values, call.arena), call.arena);
    return IsGlobal(flags);
  });
  return matches.GetValues();
}

Value FindFirstMatch(const FunctionCall& call, Text text, Text pattern, std::optional<Text> flags) {
  const std::span<Value> matches = FindMatches(call, text, pattern, RejectGlobal(flags));
  return matches.empty() ? Value::Null() : matches[0];
}

Value ExtractSubstring(const FunctionCall& call, Text text, Text pattern) {
  Groups groups;
  return RegularExpression(pattern, "", GetCollationLocale(call)).Search(text, 0, groups)
             ? MakeGroup(groups[groups.size() > 1 ? 1 : 0])
             : Value::Null();
}

using OptionalInteger = std::optional<int64_t>;

int64_t CheckAtLeast(OptionalInteger value, int64_t minimum, Text parameter_name) {
  if (value.value_or(minimum) < minimum)
    ThrowError(sqlstate::kInvalidParameterValue, "invalid value for parameter \"{}\": {}", parameter_name,
               *value);
  return value.value_or(minimum);
}

// The byte offset of the character at position `start`. Beyond the size if the text is too short.
size_t GetStartOffset(Text text, OptionalInteger start) {
  const size_t skipped_count = CheckAtLeast(start, 1, "start") - 1;
  return skipped_count > 0 && skipped_count > CountCharacters(text) ? text.size() + 1
                                                                    : GetPrefixSize(text, skipped_count);
}

void AppendReplacement(Text replacement, const Groups& groups, memory::Arena& arena, ArenaString& result) {
  for (size_t index = 0; index < replacement.size(); ++index) {
    Text part = replacement.substr(index, 1);
    const char next = part == "\\" && index + 1 < replacement.size() ? replacement[index + 1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const size_t group = next == '&' ? 0 : next - '0';
      part = group < groups.size() ? groups[group] : Text();
      ++index;
    } else if (next == '\\') {
      ++index;
    }
    result.Append(part, arena);
  }
}

// Occurrence 0 stands for every match.
Text ReplaceOccurrence(const FunctionCall& call, Text text, Text pattern, Text replacement,
                       OptionalInteger start, OptionalInteger occurrence, std::optional<Text> flags) {
  const int64_t target = occurrence ? CheckAtLeast(occurrence, 0, "n") : !IsGlobal(flags.value_or(""));
  ArenaString result;
  const char* copied_end = text.begin();
  int64_t match_count = 0;
  const auto replace = [&](const Groups& groups) {
    if (++match_count < target) return true;
    result.Append({copied_end, groups[0].begin()}, call.arena);
    AppendReplacement(replacement, groups, call.arena, result);
    copied_end = groups[0].end();
    return target == 0;
  };
  VisitMatches(call, text, pattern, flags.value_or(""), replace, GetStartOffset(text, start));
  result.Append({copied_end, text.end()}, call.arena);
  return result.Get();
}

Text ReplaceMatches(const FunctionCall& call, Text text, Text pattern, Text replacement,
                    std::optional<Text> flags) {
  return ReplaceOccurrence(call, text, pattern, replacement, {}, {}, flags);
}

std::optional<Text> FindOccurrence(const FunctionCall& call, Text text, Text pattern, OptionalInteger start,
                                   OptionalInteger occurrence, std::optional<Text> flags,
                                   OptionalInteger group) {
  int64_t remaining_count = CheckAtLeast(occurrence, 1, "n");
  const size_t group_index = CheckAtLeast(group, 0, "subexpr");
  Text result;
  const auto select = [&](const Groups& groups) {
    // In a pattern without groups, the match is also group 1.
    const size_t index = groups.size() == 1 && group_index == 1 ? 0 : group_index;
    if (--remaining_count == 0 && index < groups.size()) result = groups[index];
    return remaining_count > 0;
  };
  VisitMatches(call, text, pattern, RejectGlobal(flags), select, GetStartOffset(text, start));
  return result.data() == nullptr ? std::nullopt : std::optional(result);
}

size_t FindOccurrencePosition(const FunctionCall& call, Text text, Text pattern, OptionalInteger start,
                              OptionalInteger occurrence, OptionalInteger is_end, std::optional<Text> flags,
                              OptionalInteger group) {
  if (CheckAtLeast(is_end, 0, "endoption") > 1)
    ThrowError(sqlstate::kInvalidParameterValue, "invalid value for parameter \"endoption\": {}", *is_end);
  const std::optional<Text> match = FindOccurrence(call, text, pattern, start, occurrence, flags, group);
  return match ? CountCharacters({text.begin(), is_end == 1 ? match->end() : match->begin()}) + 1 : 0;
}

std::span<Value> Split(const FunctionCall& call, Text text, Text pattern, Text flags) {
  ValueList fields;
  const char* field_start = text.begin();
  VisitMatches(call, text, pattern, RejectGlobal(flags), [&](const Groups& groups) {
    // An empty match does not split at either end of the text or right after another match.
    if (groups[0].begin() != text.end() && groups[0].end() != field_start) {
      fields.Append(Value::FromBytes({field_start, groups[0].begin()}), call.arena);
      field_start = groups[0].end();
    }
    return true;
  });
  fields.Append(Value::FromBytes({field_start, text.end()}), call.arena);
  return fields.GetValues();
}

Value SplitToArray(const FunctionCall& call, Text text, Text pattern, std::optional<Text> flags) {
  return MakeArray(kText, Split(call, text, pattern, flags.value_or("")), call.arena);
}

template <auto kCollect>
RowGenerator* OpenList(const FunctionCall& call, const Value* arguments) {
  const Text flags = call.argument_types.size() > 2 ? arguments[2].GetBytes() : "";
  return MakeListGenerator(call.arena,
                           kCollect(call, arguments[0].GetBytes(), arguments[1].GetBytes(), flags));
}

bool MatchesWithFlags(const FunctionCall& call, Text text, Text pattern, std::optional<Text> flags) {
  return RegularExpression(pattern, RejectGlobal(flags), GetCollationLocale(call)).Matches(text);
}

int64_t CountMatches(const FunctionCall& call, Text text, Text pattern, OptionalInteger start,
                     std::optional<Text> flags) {
  int64_t count = 0;
  VisitMatches(
      call, text, pattern, RejectGlobal(flags), [&count](const Groups&) { return ++count > 0; },
      GetStartOffset(text, start));
  return count;
}

constexpr auto DefineOperators(Oid type) {
  return std::to_array({
      Define<MatchesLike<false>>("~~", {type, kText}, kBool),
      Define<MatchesLikeIgnoringCase>("~~*", {type, kText}, kBool),
      Define<DoesNotMatch<MatchesLike<false>>>("!~~", {type, kText}, kBool),
      Define<DoesNotMatch<MatchesLikeIgnoringCase>>("!~~*", {type, kText}, kBool),
      Define<MatchesExpression<false>>("~", {type, kText}, kBool),
      Define<MatchesExpression<true>>("~*", {type, kText}, kBool),
      Define<DoesNotMatch<MatchesExpression<false>>>("!~", {type, kText}, kBool),
      Define<DoesNotMatch<MatchesExpression<true>>>("!~*", {type, kText}, kBool),
  });
}

// Every operator of citext ignores case.
constexpr auto DefineCitextOperators(Oid pattern_type) {
  auto operators = DefineOperators(kCitext);
  for (size_t index = 0; index < operators.size(); ++index) {
    operators[index].scalar = operators[index | 1].scalar;
    operators[index].argument_types[1] = pattern_type;
  }
  return operators;
}

constexpr auto kFunctions = JoinTables(
    DefineOperators(kText), DefineOperators(kBpchar), DefineOperators(kName), DefineCitextOperators(kCitext),
    DefineCitextOperators(kText),
    DefineOptionalArguments<2>(Define<CountMatches>("regexp_count", {kText, kText, kInt4, kText}, kInt4)),
    DefineOptionalArguments<4>(
        Define<FindOccurrence>("regexp_substr", {kText, kText, kInt4, kInt4, kText, kInt4}, kText)),
    DefineOptionalArguments<5>(Define<FindOccurrencePosition>(
        "regexp_instr", {kText, kText, kInt4, kInt4, kInt4, kText, kInt4}, kInt4)),
    DefineOptionalArguments<2>(
        Define<ReplaceOccurrence>("regexp_replace", {kText, kText, kText, kInt4, kInt4, kText}, kText)),
    std::to_array({
        Define<MatchesLike<true>>("~~", {kBytea, kBytea}, kBool),
        Define<DoesNotMatch<MatchesLike<true>>>("!~~", {kBytea, kBytea}, kBool),
        Define<ConvertLikeEscape>("like_escape", {kText, kText}, kText),
        Define<ConvertSimilarPattern>("similar_to_escape", {kText}, kText),
        Define<ConvertSimilarPattern>("similar_to_escape", {kText, kText}, kText),
        Define<ExtractSubstring>("substring", {kText, kText}, kText),
        Define("substring", {kText, kText, kText}, kText,
               [](const FunctionCall& call, Text text, Text pattern, Text escape) {
                 return ExtractSubstring(call, text, ConvertSimilarPattern(pattern, escape));
               }),
        Define<MatchesWithFlags>("regexp_like", {kText, kText}, kBool),
        Define<MatchesWithFlags>("regexp_like", {kText, kText, kText}, kBool),
        Define<FindFirstMatch>("regexp_match", {kText, kText}, kTextArray),
        Define<FindFirstMatch>("regexp_match", {kText, kText, kText}, kTextArray),
        DefineSet("regexp_matches", {kText, kText}, kTextArray, OpenList<FindMatches>),
        DefineSet("regexp_matches", {kText, kText, kText}, kTextArray, OpenList<FindMatches>),
        Define<ReplaceMatches>("regexp_replace", {kText, kText, kText}, kText),
        Define<ReplaceMatches>("regexp_replace", {kText, kText, kText, kText}, kText),
        Define<SplitToArray>("regexp_split_to_array", {kText, kText}, kTextArray),
        Define<SplitToArray>("regexp_split_to_array", {kText, kText, kText}, kTextArray),
        DefineSet("regexp_split_to_table", {kText, kText}, kText, OpenList<Split>),
        DefineSet("regexp_split_to_table", {kText, kText, kText}, kText, OpenList<Split>),
    }));

}  // namespace

std::span<const Function> GetPatternFunctions() { return kFunctions; }

}  // namespace tusker::sql
