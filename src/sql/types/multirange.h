// The built-in multirange types. A value's bytes are a disk format: its ranges, each with a length prefix.
// They ascend, are not empty, and neither overlap nor touch.
#pragma once

#include <span>

#include "sql/types/range.h"

namespace tusker::sql {

// Sorts and merges `ranges` in place. None is NULL.
Value MakeMultirange(Oid type, std::span<Value> ranges, memory::Arena& arena);
// The values point into `multirange`.
std::span<Value> ListRanges(Value multirange, memory::Arena& arena);

// For format.cc.
Value ParseMultirangeText(Oid type, std::string_view text, TypeContext& context, memory::Arena& arena);
Value ParseMultirangeBinary(Oid type, std::string_view bytes, TypeContext& context, memory::Arena& arena);
void FormatMultirangeText(Oid type, Value value, TypeContext& context, std::string& output);
void FormatMultirangeBinary(Oid type, Value value, TypeContext& context, std::string& output);

}  // namespace tusker::sql
