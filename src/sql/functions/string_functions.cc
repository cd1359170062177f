#include <absl/container/flat_hash_map.h>

#include <charconv>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/cast.h"
#include "sql/functions/collated_functions.h"
#include "sql/functions/owned_value.h"
#include "sql/types/array.h"
#include "sql/types/character_locale.h"
#include "sql/types/format.h"
#include "sql/types/interruption.h"
#include "sql/types/scalar_format.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

Text GetFirstCharacter(Text text) { return text.substr(0, GetPrefixSize(text, 1)); }

Text Join(memory::Arena& arena, std::initializer_list<Text> parts) {
  size_t size = 0;
  for (const Text part : parts) size += part.size();
  CheckValueSize(size);
  char* const bytes = arena.Allocate(size);
  char* end = bytes;
  for (const Text part : parts) end = std::copy(part.begin(), part.end(), end);
  return {bytes, size};
}

Text Concatenate(const FunctionCall& call, Text left, Text right) { return Join(call.arena, {left, right}); }

Text ConcatenateAny(const FunctionCall& call, Value left, Value right) {
  const auto convert = [&](Value value, size_t index) {
    return CastValue(value, call.argument_types[index], kText, CastContext::kExplicit, call.context,
                     call.arena)
        .GetBytes();
  };
  return Concatenate(call, convert(left, 0), convert(right, 1));
}

// bytea counts bytes where text counts characters.
bool IsBinary(const FunctionCall& call) { return call.argument_types[0].oid == kBytea; }

Text GetSubstring(const FunctionCall& call, Text text, int64_t start, std::optional<int64_t> length) {
  if (length.value_or(0) < 0) ThrowError(sqlstate::kSubstringError, "negative substring length not allowed");
  const auto get_size = [&](int64_t count) {
    count = std::max<int64_t>(count, 0);
    return IsBinary(call) ? std::min<size_t>(count, text.size()) : GetPrefixSize(text, count);
  };
  if (length) text = text.substr(0, get_size(start + *length - 1));
  return text.substr(get_size(start - 1));
}

int64_t FindPosition(const FunctionCall& call, Text text, Text substring) {
  const size_t offset = FindSubstring(text, substring);
  if (offset == Text::npos) return 0;
  return static_cast<int64_t>(IsBinary(call) ? offset : CountCharacters(text.substr(0, offset))) + 1;
}

Text Overlay(const FunctionCall& call, Text text, Text replacement, int64_t start,
             std::optional<int64_t> length) {
  if (!length) length = IsBinary(call) ? replacement.size() : CountCharacters(replacement);
  const Text prefix = GetSubstring(call, text, 1, start - 1);
  return Join(call.arena,
              {prefix, replacement, GetSubstring(call, text, CheckInteger(kInt4, start + *length), {})});
}

Text GetLeft(Text text, int64_t count) {
  if (count < 0) count = std::max<int64_t>(static_cast<int64_t>(CountCharacters(text)) + count, 0);
  return text.substr(0, GetPrefixSize(text, count));
}

Text GetRight(Text text, int64_t count) {
  return count == 0 ? "" : text.substr(GetLeft(text, -count).size());
}

template <bool kTrimsLeft, bool kTrimsRight>
Text Trim(const FunctionCall& call, Text text, std::optional<Text> characters) {
  InterruptionCounter interruption;
  const auto is_trimmed = [&, set = characters.value_or(" ")](Text character) {
    interruption.AddSteps(set.size());
    return FindSubstring(set, character) != Text::npos;
  };
  while (kTrimsLeft && !text.empty()) {
    const Text first = IsBinary(call) ? text.substr(0, 1) : GetFirstCharacter(text);
    if (!is_trimmed(first)) break;
    text.remove_prefix(first.size());
  }
  while (kTrimsRight && !text.empty()) {
    const size_t size = IsBinary(call) ? text.size() - 1 : ClipToBytes(text, text.size() - 1).size();
    if (!is_trimmed(text.substr(size))) break;
    text = text.substr(0, size);
  }
  return text;
}

Text Repeat(const FunctionCall& call, Text text, int64_t count) {
  const size_t size = text.size() * std::max<int64_t>(count, 0);
  CheckValueSize(size);
  char* bytes = call.arena.Allocate(size);
  if (size > 0) std::memcpy(bytes, text.data(), text.size());
  // The copied prefix doubles until it is this long.
  constexpr size_t kMaxStepBytes = 64 << 10;
  InterruptionCounter interruption;
  for (size_t offset = text.size(), step_bytes = offset; offset < size;) {
    std::memcpy(bytes + offset, bytes, std::min(step_bytes, size - offset));
    interruption.AddSteps(step_bytes);
    offset += step_bytes;
    if (step_bytes < kMaxStepBytes) step_bytes = offset;
  }
  return {bytes, size};
}

template <bool kPadsLeft>
Text Pad(const FunctionCall& call, Text text, int64_t length, std::optional<Text> optional_fill) {
  const Text fill = optional_fill.value_or(" ");
  const int64_t missing_count = length - static_cast<int64_t>(CountCharacters(text));
  if (missing_count <= 0 || fill.empty()) return GetLeft(text, std::max<int64_t>(length, 0));
  const auto fill_length = static_cast<int64_t>(CountCharacters(fill));
  const Text whole = Repeat(call, fill, missing_count / fill_length);
  const Text part = GetLeft(fill, missing_count % fill_length);
  return kPadsLeft ? Join(call.arena, {whole, part, text}) : Join(call.arena, {text, whole, part});
}

Text Replace(const FunctionCall& call, Text text, Text from, Text to) {
  if (from.empty()) return text;
  ArenaString result;
  for (size_t offset = 0; (offset = FindSubstring(text, from)) != Text::npos;
       text.remove_prefix(offset + from.size())) {
    result.Append(text.substr(0, offset), call.arena);
    result.Append(to, call.arena);
  }
  result.Append(text, call.arena);
  return result.Get();
}

Text Reverse(const FunctionCall& call, Text text) {
  char* const bytes = call.arena.Allocate(text.size());
  for (Text rest = text; !rest.empty();) {
    const Text character = GetFirstCharacter(rest);
    rest.remove_prefix(character.size());
    std::copy(character.begin(), character.end(), bytes + rest.size());
  }
  return {bytes, text.size()};
}

// Replaces each character by the result of `convert(code_point)`, or removes it if that is 0.
template <typename Converter>
Text ConvertCharacters(const FunctionCall& call, Text text, Converter convert) {
  ArenaString result;
  InterruptionCounter interruption;
  for (std::string chunk; !text.empty(); chunk.clear()) {
    while (!text.empty() && chunk.size() < 1024) {
      interruption.AddSteps();
      if (const uint32_t converted = convert(ConsumeCodePoint(text))) AppendCodePoint(converted, chunk);
    }
    result.Append(chunk, call.arena);
  }
  return result.Get();
}

template <char (*kConvertByte)(char), uint32_t (*kConvertCodePoint)(uint32_t, CharacterLocale)>
Text ConvertCase(const FunctionCall& call, Text text) {
  if (std::ranges::any_of(text, [](char byte) { return (byte & 0x80) != 0; }))
    return ConvertCharacters(call, text, [locale = GetCollationLocale(call)](uint32_t code_point) {
      return kConvertCodePoint(code_point, locale);
    });
  char* const bytes = call.arena.Allocate(text.size());
  std::transform(text.begin(), text.end(), bytes, kConvertByte);
  return {bytes, text.size()};
}

Text CapitalizeWords(const FunctionCall& call, Text text) {
  return ConvertCharacters(
      call, text, [locale = GetCollationLocale(call), is_inside_word = false](uint32_t code_point) mutable {
        code_point =
            is_inside_word ? ToLowerCodePoint(code_point, locale) : ToUpperCodePoint(code_point, locale);
        is_inside_word = IsInCharacterClass(code_point, CharacterClass::kAlnum, locale);
        return code_point;
      });
}

Text Translate(const FunctionCall& call, Text text, Text from, Text to) {
  absl::flat_hash_map<uint32_t, uint32_t> replacements;
  for (InterruptionCounter interruption; !from.empty(); interruption.AddSteps())
    replacements.emplace(ConsumeCodePoint(from), to.empty() ? 0 : ConsumeCodePoint(to));
  return ConvertCharacters(call, text, [&](uint32_t code_point) {
    const auto replacement = replacements.find(code_point);
    return replacement == replacements.end() ? code_point : replacement->second;
  });
}

// Without a delimiter, every character is a field.
std::span<Value> Split(const FunctionCall& call, Text text, std::optional<Text> delimiter,
                       std::optional<Text> null_text) {
  ValueList fields;
  for (bool has_field = !text.empty(); has_field;) {
    const Text field =
        !delimiter ? GetFirstCharacter(text)
                   : text.substr(0, delimiter->empty() ? Text::npos : FindSubstring(text, *delimiter));
    fields.Append(field == null_text ? Value::Null() : Value::FromBytes(field), call.arena);
    has_field = field.size() < text.size();
    if (has_field) text.remove_prefix(field.size() + delimiter.value_or("").size());
  }
  return fields.GetValues();
}

Value SplitPart(const FunctionCall& call, Text text, Text delimiter, int64_t position) {
  if (position == 0) ThrowError(sqlstate::kInvalidParameterValue, "field position must not be zero");
  const std::span<Value> fields = Split(call, text, delimiter, {});
  const size_t index = position > 0 ? position - 1 : fields.size() + position;
  return index < fields.size() ? fields[index] : Value::FromBytes("");
}

Value SplitToArray(const FunctionCall& call, std::optional<Text> text, std::optional<Text> delimiter,
                   std::optional<Text> null_text) {
  return text ? MakeArray(kText, Split(call, *text, delimiter, null_text), call.arena) : Value::Null();
}

RowGenerator* OpenSplit(const FunctionCall& call, const Value* arguments) {
  const auto get_argument = [&](size_t index) {
    return adapter_internal::ReadArgument<std::optional<Text>>(call, arguments, index);
  };
  return MakeListGenerator(call.arena,
                           Split(call, get_argument(0).value_or(""), get_argument(1), get_argument(2)));
}

std::string ConvertCodePoint(int64_t code_point) {
  if (code_point < 0) ThrowError(sqlstate::kInvalidParameterValue, "character number must be positive");
  if (code_point == 0 || code_point > 0x10ffff || (code_point >= 0xd800 && code_point <= 0xdfff)) {
    ThrowError(sqlstate::kProgramLimitExceeded, "character number {} is not valid in text", code_point);
  }
  std::string text;
  AppendCodePoint(code_point, text);
  return text;
}

template <bool kHasSeparator>
Value ConcatenateArguments(const FunctionCall& call, const Value* arguments) {
  if (kHasSeparator && arguments[0].IsNull()) return Value::Null();
  ArenaString result;
  Text separator;
  for (size_t index = kHasSeparator ? 1 : 0; index < call.argument_types.size(); ++index) {
    if (arguments[index].IsNull()) continue;
    result.Append(separator, call.arena);
    result.Append(FormatArgument(call, arguments, index), call.arena);
    if (kHasSeparator) separator = arguments[0].GetBytes();
  }
  return Value::FromBytes(result.Get());
}

// Expands the specifiers %[position$][-][width | * | *position$]type of format().
class TemplateExpander {
 public:
  TemplateExpander(const FunctionCall& call, const Value* arguments)
      : call_(call), arguments_(arguments), rest_(arguments[0].GetBytes()) {}

  Text Expand() {
    while (!rest_.empty()) {
      const Text literal = rest_.substr(0, rest_.find('%'));
      result_.Append(literal, call_.arena);
      rest_.remove_prefix(literal.size());
      if (Consume('%')) result_.Append(Consume('%') ? "%" : ExpandSpecifier(), call_.arena);
    }
    return result_.Get();
  }

 private:
  bool Consume(char expected) {
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  std::optional<int64_t> ReadNumber() {
    if (rest_.empty() || !IsDigit(rest_[0])) return {};
    int32_t number = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), number);
    if (error != std::errc()) ThrowError(sqlstate::kNumericValueOutOfRange, "number is out of range");
    rest_.remove_prefix(end - rest_.begin());
    return number;
  }

  std::optional<int64_t> ReadPosition() {
    const Text start = rest_;
    const std::optional<int64_t> position = ReadNumber();
    if (position && Consume('$')) return position;
    rest_ = start;
    return {};
  }

  std::optional<std::string> TakeArgument(std::optional<int64_t> position) {
    const size_t index = position.value_or(next_index_);
    if (index == 0)
      ThrowError(sqlstate::kInvalidParameterValue,
                 "format specifies argument 0, but arguments are numbered from 1");
    if (index >= call_.argument_types.size())
      ThrowError(sqlstate::kInvalidParameterValue, "too few arguments for format()");
    next_index_ = static_cast<int64_t>(index) + 1;
    return arguments_[index].IsNull() ? std::nullopt
                                      : std::optional(FormatArgument(call_, arguments_, index));
  }

  Text ExpandSpecifier() {
    const std::optional<int64_t> position = ReadPosition();
    bool is_left_aligned = false;
    while (Consume('-')) is_left_aligned = true;
    const int64_t width = Consume('*') ? ParseInteger(kInt4, TakeArgument(ReadPosition()).value_or("0"))
                                       : ReadNumber().value_or(0);
    if (rest_.empty()) ThrowError(sqlstate::kInvalidParameterValue, "unterminated format() type specifier");
    std::string text;
    if (Consume('s')) {
      text = TakeArgument(position).value_or("");
    } else if (Consume('L')) {
      const std::optional<std::string> argument = TakeArgument(position);
      text = argument ? QuoteLiteral(*argument) : "NULL";
    } else if (Consume('I')) {
      const std::optional<std::string> argument = TakeArgument(position);
      if (!argument)
        ThrowError(sqlstate::kNullValueNotAllowed, "null values cannot be formatted as an SQL identifier");
      text = QuoteIdentifier(*argument);
    } else {
      ThrowError(sqlstate::kInvalidParameterValue, "unrecognized format() type specifier \"{}\"",
                 GetFirstCharacter(rest_));
    }
    const Text padding = Repeat(call_, " ", std::abs(width) - static_cast<int64_t>(CountCharacters(text)));
    return is_left_aligned || width < 0 ? Join(call_.arena, {text, padding})
                                        : Join(call_.arena, {padding, text});
  }

  const FunctionCall& call_;
  const Value* const arguments_;
  Text rest_;
  int64_t next_index_ = 1;
  ArenaString result_;
};

Value ExpandTemplate(const FunctionCall& call, const Value* arguments) {
  return arguments[0].IsNull() ? Value::Null() : Value::FromBytes(TemplateExpander(call, arguments).Expand());
}

std::string QuoteValue(const FunctionCall& call, Value value) {
  if (value.IsNull()) return "NULL";
  return QuoteLiteral(
      CastValue(value, call.argument_types[0], kText, CastContext::kExplicit, call.context, call.arena)
          .GetBytes());
}

size_t GetSize(Text text) { return text.size(); }
size_t CountUnpaddedCharacters(Text text) { return CountCharacters(TrimPadding(text)); }
bool StartsWith(Text text, Text prefix) { return text.starts_with(prefix); }

constexpr auto DefineForTextAndBytea(Oid type) {
  return std::to_array({
      Define<Concatenate>("||", {type, type}, type),
      Define<GetSize>("octet_length", {type}, kInt4),
      Define("bit_length", {type}, kInt4,
             [](Text text) { return CheckInteger(kInt4, __int128{text.size()} * 8); }),
      Define<GetSubstring>("substring", {type, kInt4}, type),
      Define<GetSubstring>("substring", {type, kInt4, kInt4}, type),
      Define<GetSubstring>("substr", {type, kInt4}, type),
      Define<GetSubstring>("substr", {type, kInt4, kInt4}, type),
      Define<FindPosition>("position", {type, type}, kInt4),
      Define<Overlay>("overlay", {type, type, kInt4}, type),
      Define<Overlay>("overlay", {type, type, kInt4, kInt4}, type),
      Define<Trim<true, true>>("btrim", {type, type}, type),
      Define<Trim<true, false>>("ltrim", {type, type}, type),
      Define<Trim<false, true>>("rtrim", {type, type}, type),
  });
}

constexpr auto DefineLength(Text name) {
  return std::to_array({Define<CountCharacters>(name, {kText}, kInt4),
                        Define<CountUnpaddedCharacters>(name, {kBpchar}, kInt4)});
}

constexpr auto kFunctions = JoinTables(
    DefineForTextAndBytea(kText), DefineForTextAndBytea(kBytea), DefineLength("length"),
    DefineLength("char_length"), DefineLength("character_length"),
    std::to_array({
        Define<ConcatenateAny>("||", {kText, kAnyNonArray}, kText).Stable(),
        Define<ConcatenateAny>("||", {kAnyNonArray, kText}, kText).Stable(),
        Define<GetSize>("length", {kBytea}, kInt4),
        Define<GetSize>("octet_length", {kBpchar}, kInt4),
        Define<ConvertToLowerCase>("lower", {kText}, kText),
        Define<ConvertCase<ToUpper, ToUpperCodePoint>>("upper", {kText}, kText),
        Define<CapitalizeWords>("initcap", {kText}, kText),
        Define<FindPosition>("strpos", {kText, kText}, kInt4),
        Define<StartsWith>("starts_with", {kText, kText}, kBool),
        Define<StartsWith>("^@", {kText, kText}, kBool),
        Define<GetLeft>("left", {kText, kInt4}, kText),
        Define<GetRight>("right", {kText, kInt4}, kText),
        Define<Trim<true, true>>("btrim", {kText}, kText),
        Define<Trim<true, false>>("ltrim", {kText}, kText),
        Define<Trim<false, true>>("rtrim", {kText}, kText),
        Define<Pad<true>>("lpad", {kText, kInt4}, kText),
        Define<Pad<true>>("lpad", {kText, kInt4, kText}, kText),
        Define<Pad<false>>("rpad", {kText, kInt4}, kText),
        Define<Pad<false>>("rpad", {kText, kInt4, kText}, kText),
        Define<Repeat>("repeat", {kText, kInt4}, kText),
        Define<Replace>("replace", {kText, kText, kText}, kText),
        Define<Translate>("translate", {kText, kText, kText}, kText),
        Define<Reverse>("reverse", {kText}, kText),
        Define<SplitPart>("split_part", {kText, kText, kInt4}, kText),
        Define<SplitToArray>("string_to_array", {kText, kText}, kTextArray).NonStrict(),
        Define<SplitToArray>("string_to_array", {kText, kText, kText}, kTextArray).NonStrict(),
        DefineSet("string_to_table", {kText, kText}, kText, OpenSplit).NonStrict(),
        DefineSet("string_to_table", {kText, kText, kText}, kText, OpenSplit).NonStrict(),
        Define("ascii", {kText}, kInt4, [](Text text) { return text.empty() ? 0 : DecodeCodePoint(text); }),
        Define<ConvertCodePoint>("chr", {kInt4}, kText),
        DefineScalar("concat", {kAny}, kText, ConcatenateArguments<false>).Variadic().NonStrict().Stable(),
        DefineScalar("concat_ws", {kText, kAny}, kText, ConcatenateArguments<true>)
            .Variadic()
            .NonStrict()
            .Stable(),
        DefineScalar("format", {kText}, kText, ExpandTemplate).NonStrict().Stable(),
        DefineScalar("format", {kText, kAny}, kText, ExpandTemplate).Variadic().NonStrict().Stable(),
        Define<QuoteIdentifier>("quote_ident", {kText}, kText),
        Define<QuoteValue>("quote_literal", {kText}, kText),
        Define<QuoteValue>("quote_literal", {kAnyElement}, kText).Stable(),
        Define<QuoteValue>("quote_nullable", {kText}, kText).NonStrict(),
        Define<QuoteValue>("quote_nullable", {kAnyElement}, kText).NonStrict().Stable(),
    }));

}  // namespace

std::string_view ConvertToLowerCase(const FunctionCall& call, std::string_view text) {
  return ConvertCase<ToLower, ToLowerCodePoint>(call, text);
}

std::string FormatArgument(const FunctionCall& call, const Value* arguments, size_t index) {
  std::string text;
  FormatText(call.argument_types[index].oid, arguments[index], call.context, text);
  return text;
}

std::span<const Function> GetStringFunctions() { return kFunctions; }

}  // namespace tusker::sql
