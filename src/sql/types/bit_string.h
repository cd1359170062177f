// The types bit and varbit.
//
// A value has one byte for each 7 bits, whose lowest bit is 1. Then follow a byte with the remaining 0 to 6
// bits, padded with zeros, and a byte with their count. So values sort by their bytes. It is a disk format.
#pragma once

#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

inline constexpr int32_t kMaxBitCount = 83'886'080;

// `digits` consists of '0' and '1'. Throws 54000 for more than kMaxBitCount.
Value MakeBitString(std::string_view digits, memory::Arena& arena);
std::string GetBitDigits(Value value);
size_t GetBitCount(Value value);

// For format.cc.
Value ParseBitString(std::string_view text, memory::Arena& arena);
Value ParseBitStringBinary(std::string_view bytes, memory::Arena& arena);
void FormatBitStringBinary(Value value, std::string& output);
Value ApplyBitStringTypmod(Type type, Value value, bool is_explicit, memory::Arena& arena);

}  // namespace tusker::sql
