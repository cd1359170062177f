// The operators and functions of bit and varbit.
#include <functional>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/owned_value.h"
#include "sql/types/bit_string.h"

namespace tusker::sql {
namespace {

using namespace oid;

// Both values have the same padding and count. `Operation` changes the marker bits of XOR, and the count.
template <typename Operation>
Value CombineBits(const FunctionCall& call, Value left, Value right) {
  if (GetBitCount(left) != GetBitCount(right))
    ThrowError(sqlstate::kStringDataLengthMismatch, "cannot combine bit strings of different sizes");
  const std::string_view first = left.GetBytes();
  char* bytes = call.arena.Allocate(first.size());
  for (size_t index = 0; index + 1 < first.size(); ++index)
    bytes[index] = static_cast<char>(Operation()(first[index], right.GetBytes()[index]) | (first[index] & 1));
  bytes[first.size() - 1] = first.back();
  return Value::FromBytes({bytes, first.size()});
}

Value InvertBits(const FunctionCall& call, Value value) {
  std::string digits = GetBitDigits(value);
  for (char& digit : digits) digit ^= 1;
  return MakeBitString(digits, call.arena);
}

template <int kLeftSign>
Value ShiftBits(const FunctionCall& call, Value value, int64_t distance) {
  std::string digits = GetBitDigits(value);
  const size_t count = std::min<size_t>(std::abs(distance), digits.size());
  if (distance * kLeftSign > 0) return MakeBitString(digits.erase(0, count).append(count, '0'), call.arena);
  return MakeBitString(digits.erase(digits.size() - count).insert(0, count, '0'), call.arena);
}

std::string GetSubstring(Value value, int64_t start, std::optional<int64_t> length) {
  if (length.value_or(0) < 0) ThrowError(sqlstate::kSubstringError, "negative substring length not allowed");
  const auto clamp = [&](int64_t position) {
    return std::clamp<int64_t>(position - 1, 0, GetBitCount(value));
  };
  return GetBitDigits(value).substr(clamp(start), clamp(length ? start + *length : INT64_MAX) - clamp(start));
}

Value ExtractSubstring(const FunctionCall& call, Value value, int64_t start, std::optional<int64_t> length) {
  return MakeBitString(GetSubstring(value, start, length), call.arena);
}

Value OverlayBits(const FunctionCall& call, Value value, Value replacement, int64_t start,
                  std::optional<int64_t> length) {
  if (start <= 0) ThrowError(sqlstate::kSubstringError, "negative substring length not allowed");
  const int64_t end = CheckInteger(kInt4, start + length.value_or(GetBitCount(replacement)));
  return MakeBitString(
      GetSubstring(value, 1, start - 1) + GetBitDigits(replacement) + GetSubstring(value, end, {}),
      call.arena);
}

size_t FindBitPosition(Value value, Value pattern) {
  return GetBitCount(value) == 0 ? 0 : FindSubstring(GetBitDigits(value), GetBitDigits(pattern)) + 1;
}

size_t CheckBitIndex(Value value, int64_t index) {
  const auto count = static_cast<int64_t>(GetBitCount(value));
  if (index < 0 || index >= count)
    ThrowError(sqlstate::kArraySubscriptError, "bit index {} out of valid range (0..{})", index, count - 1);
  return index;
}

Value SetBit(const FunctionCall& call, Value value, int64_t index, int64_t bit) {
  CheckBitIndex(value, index);
  if (bit != 0 && bit != 1) ThrowError(sqlstate::kInvalidParameterValue, "new bit must be 0 or 1");
  std::string digits = GetBitDigits(value);
  digits[index] = static_cast<char>('0' + bit);
  return MakeBitString(digits, call.arena);
}

template <typename Operation>
constexpr AggregateFunctions kBitAggregate = {
    sizeof(OwnedValue),
    [](const FunctionCall& call, void* state, const Value* arguments) {
      auto& result = *static_cast<OwnedValue*>(state);
      memory::Arena scratch;
      result.Assign(result.Get().IsNull()
                        ? arguments[0]
                        : CombineBits<Operation>({call.context, scratch}, result.Get(), arguments[0]),
                    call.arena);
    },
    [](const FunctionCall&, const void* state) { return static_cast<const OwnedValue*>(state)->Get(); }};

constexpr auto kFunctions = JoinTables(
    DefineOptionalArguments<1>(Define<ExtractSubstring>("substring", {kBit, kInt4, kInt4}, kBit)),
    DefineOptionalArguments<1>(Define<OverlayBits>("overlay", {kBit, kBit, kInt4, kInt4}, kBit)),
    std::to_array({
        Define<CombineBits<std::bit_and<>>>("&", {kBit, kBit}, kBit),
        Define<CombineBits<std::bit_or<>>>("|", {kBit, kBit}, kBit),
        Define<CombineBits<std::bit_xor<>>>("#", {kBit, kBit}, kBit),
        Define<InvertBits>("~", {kBit}, kBit),
        Define<ShiftBits<1>>("<<", {kBit, kInt4}, kBit),
        Define<ShiftBits<-1>>(">>", {kBit, kInt4}, kBit),
        Define("||", {kVarbit, kVarbit}, kVarbit,
               [](const FunctionCall& call, Value left, Value right) {
                 return MakeBitString(GetBitDigits(left) + GetBitDigits(right), call.arena);
               }),
        Define<GetBitCount>("length", {kBit}, kInt4),
        Define<GetBitCount>("bit_length", {kBit}, kInt4),
        Define("octet_length", {kBit}, kInt4, [](Value value) { return (GetBitCount(value) + 7) / 8; }),
        Define("bit_count", {kBit}, kInt8,
               [](Value value) { return std::ranges::count(GetBitDigits(value), '1'); }),
        Define<FindBitPosition>("position", {kBit, kBit}, kInt4),
        Define("get_bit", {kBit, kInt4}, kInt4,
               [](Value value, int64_t index) {
                 return GetBitDigits(value)[CheckBitIndex(value, index)] - '0';
               }),
        Define<SetBit>("set_bit", {kBit, kInt4, kInt4}, kBit),
        DefineAggregate("bit_and", {kBit}, kBit, kBitAggregate<std::bit_and<>>),
        DefineAggregate("bit_or", {kBit}, kBit, kBitAggregate<std::bit_or<>>),
        DefineAggregate("bit_xor", {kBit}, kBit, kBitAggregate<std::bit_xor<>>),
    }));

}  // namespace

std::span<const Function> GetBitFunctions() { return kFunctions; }

}  // namespace tusker::sql
