#include "sql/functions/templates/number_template.h"

#include <algorithm>

#include "common/error.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

using Text = std::string_view;
using enum NumberTemplate::Code;

constexpr size_t kMaxTemplateBytes = 1000;

// A pattern precedes those that are its prefixes.
constexpr NumberTemplate::Element kPatterns[] = {
    {kDigit, "9"},          {kZeroDigit, "0"},   {kPoint, "."},     {kPoint, "D"},  {kGroupSeparator, ","},
    {kGroupSeparator, "G"}, {kCurrency, "L"},    {kSign, "SG"},     {kBlank, "SP"}, {kAnchoredSign, "S"},
    {kMinus, "MI"},         {kPlus, "PL"},       {kBrackets, "PR"}, {kRoman, "RN"}, {kOrdinal, "TH"},
    {kShift, "V"},          {kExponent, "EEEE"}, {kUnpadded, "FM"}, {kBlank, "B"},  {kBlank, "C"}};

}  // namespace

NumberTemplate::NumberTemplate(Text text) {
  if (text.size() > kMaxTemplateBytes)
    ThrowError(sqlstate::kProgramLimitExceeded, "number template is longer than {} bytes", kMaxTemplateBytes);
  elements.reserve(text.size());
  for (bool is_quoted = false; !text.empty();) {
    if (ConsumePrefix(text, "\"")) {
      is_quoted = !is_quoted;
      continue;
    }
    const Element* pattern = std::ranges::find_if(kPatterns, [&](const Element& candidate) {
      return !is_quoted && ToUpper(text[0]) == candidate.spelling[0] &&
             (text.starts_with(candidate.spelling) || text.starts_with(ToLowerCase(candidate.spelling)));
    });
    if (pattern != std::end(kPatterns)) {
      AddPattern({pattern->code, text.substr(0, pattern->spelling.size())});
    } else {
      if (text.size() > 1 && text[0] == '\\' && (is_quoted || text[1] == '"')) text.remove_prefix(1);
      elements.push_back({kLiteral, text.substr(0, GetPrefixSize(text, 1))});
    }
    text.remove_prefix(elements.back().spelling.size());
  }
}

bool NumberTemplate::ConflictsWithEarlierCodes(Code code) const {
  if (HasAny(kExponent)) return true;
  switch (code) {
    case kDigit:
    case kZeroDigit:
      return HasAny(kBrackets);
    case kPoint:
      return HasAny(kPoint, kShift);
    case kShift:
      return HasAny(kPoint);
    case kAnchoredSign:
      return HasAny(kAnchoredSign, kMinus, kPlus, kSign, kBrackets);
    case kMinus:
    case kPlus:
    case kSign:
      return HasAny(kAnchoredSign);
    case kBrackets:
      return HasAny(kAnchoredSign, kMinus, kPlus, kSign);
    case kExponent:
      return HasAny(kBlank, kUnpadded, kAnchoredSign, kMinus, kPlus, kSign, kBrackets, kRoman, kShift);
    default:
      return false;
  }
}

void NumberTemplate::AddPattern(Element element) {
  if (ConflictsWithEarlierCodes(element.code))
    ThrowError(sqlstate::kSyntaxError, "number pattern \"{}\" conflicts with an earlier pattern",
               element.spelling);
  elements.push_back(element);
  code_mask_ |= 1 << static_cast<int>(element.code);
  int& digit_count = HasAny(kPoint) ? fraction_digit_count : integer_digit_count;
  if (element.code == kAnchoredSign && !HasAny(kPoint)) sign_index = integer_digit_count;
  if (element.code == kDigit) ++(HasAny(kShift) ? shift_digit_count : digit_count);
  if (element.code != kZeroDigit) return;
  if (!first_zero_index && !HasAny(kPoint)) first_zero_index = integer_digit_count;
  ++digit_count;
  zero_end_index = integer_digit_count + fraction_digit_count;
}

std::string GetOrdinalSuffix(Text digits, bool is_upper_case) {
  if (!IsDigit(digits.back()))
    ThrowError(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a number", digits);
  const bool is_regular = digits.back() > '3' || (digits.size() > 1 && digits[digits.size() - 2] == '1');
  return std::string(
      Text(is_upper_case ? "THSTNDRD" : "thstndrd").substr(is_regular ? 0 : 2 * (digits.back() - '0'), 2));
}

}  // namespace tusker::sql
