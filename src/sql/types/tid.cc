#include "sql/types/tid.h"

#include <algorithm>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/scalar_format.h"
#include "sql/types/text.h"
#include "sql/types/tid_handles.h"

namespace tusker::sql {
namespace {

constexpr size_t kOffsetBytes = 2;
constexpr size_t kBinaryBytes = 6;
constexpr std::string_view kRowVersionPrefix{"\0\1\1", 3};  // The address (0,1).
constexpr char kRowVersionMarker = 1;                       // Keeps leading zeros in the text.
constexpr size_t kMinRowVersionBytes = 14;                  // The marker and a version's number.
constexpr size_t kMaxTextBytes = 10'000;                    // Enough for the longest key.

// Both have one digit per byte, the most significant first. The result has no leading zero.
std::string ConvertBase(std::string_view digits, int source_base, int target_base) {
  std::string result;
  for (const char source_digit : digits) {
    int carry = static_cast<uint8_t>(source_digit);
    for (char& digit : result) {
      carry += static_cast<uint8_t>(digit) * source_base;
      digit = static_cast<char>(carry % target_base);
      carry /= target_base;
    }
    for (; carry > 0; carry /= target_base) result += static_cast<char>(carry % target_base);
  }
  std::ranges::reverse(result);
  return result;
}

std::string PadWithZeros(std::string_view digits, size_t size) {
  return std::string(size - std::min(size, digits.size()), '\0').append(digits);
}

std::string GetPaddedNumber(Value value) {
  return PadWithZeros(value.GetBytes().substr(sizeof(uint16_t)), kBinaryBytes);
}

std::string FormatDecimal(std::string_view number) {
  std::string text = PadWithZeros(ConvertBase(number, 256, 10), 1);
  for (char& digit : text) digit += '0';
  return text;
}

bool IsRowVersion(Value value) {
  return value.GetBytes().size() > kRowVersionPrefix.size() &&
         value.GetBytes().starts_with(kRowVersionPrefix);
}

// `number` is big-endian.
Value MakeAddress(std::string_view number, memory::Arena& arena) {
  while (number.starts_with('\0')) number.remove_prefix(1);
  std::string bytes;
  AppendBigEndian<uint16_t>(bytes, number.size());
  return CopyBytes(arena, bytes.append(number));
}

}  // namespace

Value MakeRowVersionTid(std::string_view version_number, std::string_view key, memory::Arena& arena) {
  std::string bytes = std::string(kRowVersionPrefix) + kRowVersionMarker;
  bytes.append(key).append(version_number).push_back(static_cast<char>(version_number.size()));
  return CopyBytes(arena, bytes);
}

std::optional<std::string_view> FindTidKey(Value tid) {
  if (!IsRowVersion(tid)) return std::nullopt;
  const std::string_view bytes = tid.GetBytes().substr(kRowVersionPrefix.size() + sizeof kRowVersionMarker);
  const size_t suffix_bytes = static_cast<uint8_t>(bytes.back()) + 1;
  if (suffix_bytes >= bytes.size()) return std::nullopt;
  return bytes.substr(0, bytes.size() - suffix_bytes);
}

Value ParseTid(std::string_view text, memory::Arena& arena) {
  const std::string_view pair = TrimSpace(text);
  const size_t comma = pair.find(',');
  if (!pair.starts_with('(') || !pair.ends_with(')') || comma == std::string_view::npos ||
      pair.size() > kMaxTextBytes)
    ThrowInvalidSyntax("tid", text);
  const auto parse_decimal = [&](std::string_view part) {
    std::string digits(TrimSpace(part));
    if (digits.empty() || !std::ranges::all_of(digits, IsDigit)) ThrowInvalidSyntax("tid", text);
    for (char& digit : digits) digit -= '0';
    return ConvertBase(digits, 10, 256);
  };
  const std::string offset = parse_decimal(pair.substr(comma + 1, pair.size() - comma - 2));
  const std::string block = parse_decimal(pair.substr(1, comma - 1));
  if (block.empty() && offset.size() >= kMinRowVersionBytes && offset[0] == kRowVersionMarker)
    return CopyBytes(arena, std::string(kRowVersionPrefix) + offset);
  if (offset.size() > kOffsetBytes) ThrowInvalidSyntax("tid", text);
  return MakeAddress(block + PadWithZeros(offset, kOffsetBytes), arena);
}

Value ParseTidBinary(std::string_view bytes, memory::Arena& arena) {
  const auto number = LoadBigEndian<uint64_t>(PadWithZeros(bytes, sizeof(uint64_t)).data());
  if (!IsTidHandle(number)) return MakeAddress(bytes, arena);
  if (const std::optional<std::string> value = FindTidByHandle(number)) return CopyBytes(arena, *value);
  throw Error(sqlstate::kObjectNotInPrerequisiteState, "the binary form of this ctid has expired")
      .WithHint("Read it again. To keep many values or to keep them long, cast them to text.");
}

void FormatTid(Value value, std::string& output) {
  if (IsRowVersion(value)) {
    output += fmt::format("(0,{})", FormatDecimal(value.GetBytes().substr(kRowVersionPrefix.size())));
    return;
  }
  const std::string number = GetPaddedNumber(value);
  const size_t block_bytes = number.size() - kOffsetBytes;
  output += fmt::format("({},{})", FormatDecimal(number.substr(0, block_bytes)),
                        FormatDecimal(number.substr(block_bytes)));
}

void FormatTidBinary(Value value, std::string& output) {
  if (IsRowVersion(value)) {
    AppendBigEndian<uint64_t>(output, MakeTidHandle(value.GetBytes()));
    output.erase(output.size() - sizeof(uint64_t), sizeof(uint64_t) - kBinaryBytes);
    return;
  }
  const std::string number = GetPaddedNumber(value);
  if (number.size() > kBinaryBytes)
    ThrowNotSupported("binary output of a tid above 48 bits (cast it to text)");
  output += number;
}

}  // namespace tusker::sql
