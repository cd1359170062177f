// The functions of the extension citext. Its operators are defined beside those of text.
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/character_locale.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

// Requires that there is such a built-in function.
const Function& GetTextFunction(std::span<const Function> table, Text name, size_t argument_count) {
  return *std::ranges::find_if(table, [&](const Function& function) {
    return function.name == name && function.argument_count == argument_count &&
           function.argument_types[0] == kText && function.argument_types[argument_count - 1] == kText;
  });
}

// Calls the function of text with the same name. The last of its `kCount` arguments is the flags.
template <size_t kCount, auto kMember>
auto CallIgnoringCase(const FunctionCall& call, const Value* arguments) {
  const std::span<Value> values = call.arena.NewArray<Value>(kCount);
  std::copy_n(arguments, call.argument_types.size(), values.begin());
  const Text flags = call.argument_types.size() == kCount ? values.back().GetBytes() : "";
  values.back() = CopyBytes(call.arena, std::string(flags) + (flags.find('c') == Text::npos ? "i" : ""));
  static constexpr Type kTypes[] = {kText, kText, kText, kText};
  const Function& function = GetTextFunction(GetPatternFunctions(), call.function->name, kCount);
  return (function.*kMember)(
      {call.context, call.arena, std::span(kTypes, kCount), call.result_type, &function}, values.data());
}

// The byte offset of the first match at or after `start`, and that of its end. Both are npos without one.
std::pair<size_t, size_t> FindIgnoringCase(const FunctionCall& call, Text text, Text pattern, size_t start) {
  for (size_t step_count = 0; start <= text.size() && !pattern.empty();
       start += start < text.size() ? GetCharacterSize(text[start]) : 1) {
    Text rest = text.substr(start);
    Text expected = pattern;
    bool is_equal = true;
    while (is_equal && !rest.empty() && !expected.empty()) {
      is_equal = ConsumeLowerCodePoint(rest) == ConsumeLowerCodePoint(expected);
      if (++step_count % 65536 == 0) call.context.CheckInterrupts();
    }
    if (is_equal && expected.empty()) return {start, text.size() - rest.size()};
  }
  return {Text::npos, Text::npos};
}

size_t FindPosition(const FunctionCall& call, Text text, Text pattern) {
  const size_t start = pattern.empty() ? 0 : FindIgnoringCase(call, text, pattern, 0).first;
  return start == Text::npos ? 0 : CountCharacters(text.substr(0, start)) + 1;
}

std::string ReplaceText(const FunctionCall& call, Text text, Text pattern, Text replacement) {
  std::string result;
  for (size_t offset = 0;;) {
    const auto [start, end] = FindIgnoringCase(call, text, pattern, offset);
    result += text.substr(offset, start - offset);
    if (start == Text::npos) return result;
    ReserveScratchMemory(result.size() + replacement.size());
    result += replacement;
    offset = end;
  }
}

std::optional<Text> SplitPart(const FunctionCall& call, Text text, Text delimiter, int64_t number) {
  for (size_t offset = 0; number > 0 && offset != Text::npos; --number) {
    const auto [start, end] = FindIgnoringCase(call, text, delimiter, offset);
    if (number == 1) return text.substr(offset, start - offset);
    offset = end;
  }
  return {};
}

Value TranslateText(const FunctionCall& call, Value text, Text from, Value to) {
  for (const Text name : {"lower", "upper"}) {
    const Value characters = Value::FromBytes(from);
    const Value arguments[] = {
        text,
        GetTextFunction(GetStringFunctions(), name, 1)
            .scalar({call.context, call.arena, call.argument_types.first(1), kText}, &characters),
        to};
    text = GetTextFunction(GetStringFunctions(), "translate", 3).scalar(call, arguments);
  }
  return text;
}

constexpr auto kScalar = &Function::scalar;
constexpr auto kSet = &Function::open_set;

constexpr auto kFunctions =
    JoinTables(DefineOptionalArguments<1>(DefineScalar("regexp_match", {kCitext, kCitext, kText}, kTextArray,
                                                       CallIgnoringCase<3, kScalar>)),
               DefineOptionalArguments<1>(DefineSet("regexp_matches", {kCitext, kCitext, kText}, kTextArray,
                                                    CallIgnoringCase<3, kSet>)),
               DefineOptionalArguments<1>(DefineScalar("regexp_replace", {kCitext, kCitext, kText, kText},
                                                       kText, CallIgnoringCase<4, kScalar>)),
               DefineOptionalArguments<1>(DefineScalar("regexp_split_to_array", {kCitext, kCitext, kText},
                                                       kTextArray, CallIgnoringCase<3, kScalar>)),
               DefineOptionalArguments<1>(DefineSet("regexp_split_to_table", {kCitext, kCitext, kText}, kText,
                                                    CallIgnoringCase<3, kSet>)),
               std::to_array({
                   Define<FindPosition>("strpos", {kCitext, kCitext}, kInt4),
                   Define<ReplaceText>("replace", {kCitext, kCitext, kCitext}, kText),
                   Define<SplitPart>("split_part", {kCitext, kCitext, kInt4}, kText),
                   Define<TranslateText>("translate", {kCitext, kCitext, kText}, kText),
               }));

}  // namespace

std::span<const Function> GetCitextFunctions() { return kFunctions; }

}  // namespace tusker::sql
