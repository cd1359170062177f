// The type tid. A value has one of two forms, which sort by their bytes and are a disk format:
//
// - An address is an unsigned number of any size: its last 16 bits are the offset, and the rest is the block.
//   It is held as a 16-bit byte count and then the bytes.
// - A row version, which is what ctid gives, is the address (0,1) followed by a byte 1, the row's key, the
//   version's number, and a byte with that number's length. So a range of PostgreSQL's addresses has either
//   all rows or none. Its text has block 0, and as its offset the bytes after the address.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace tusker::sql {

// `version_number` is from transaction::AppendVersionNumber.
Value MakeRowVersionTid(std::string_view version_number, std::string_view key, memory::Arena& arena);

// The key in the value, or nothing unless it has the form of a row version.
std::optional<std::string_view> FindTidKey(Value tid);

// For format.cc.
Value ParseTid(std::string_view text, memory::Arena& arena);
Value ParseTidBinary(std::string_view bytes, memory::Arena& arena);
void FormatTid(Value value, std::string& output);
// Gives a row version as a handle (tid_handles.h). Throws 0A000 for an address above 48 bits.
void FormatTidBinary(Value value, std::string& output);

}  // namespace tusker::sql
