// The type tid. A value is a row's key, read as an unsigned number of any size: its last 16 bits are the
// offset, and the rest is the block. It is held as a 16-bit byte count and then the bytes, so that it sorts
// as a number. That is a disk format.
#pragma once

#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace tusker::sql {

// `number` is big-endian.
Value MakeTid(std::string_view number, memory::Arena& arena);

// For format.cc.
Value ParseTid(std::string_view text, memory::Arena& arena);
void FormatTid(Value value, std::string& output);
// Throws 0A000 for a block above 32 bits.
void FormatTidBinary(Value value, std::string& output);

}  // namespace tusker::sql
