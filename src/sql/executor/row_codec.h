// The form in which operators hold and spill values. It needs no types, and is not a durable format.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/bound_expression.h"
#include "sql/types/value.h"

namespace tusker::sql {

void AppendValue(Value value, std::string& output);
// Stores the value at `input`, and returns its end. The value may point into the input.
const char* ReadValue(const char* input, Value& value);

// Replaces `output` with the values of `columns`.
void EncodeColumns(std::span<const ColumnId> columns, const Value* slots, std::string& output);
// Replaces `parts` with pieces of the same encoding, which point into `headers` and into the values.
void ListEncodedParts(std::span<const ColumnId> columns, const Value* slots, std::string& headers,
                      std::vector<std::string_view>& parts);
void DecodeColumns(std::span<const ColumnId> columns, const char* input, Value* slots);

}  // namespace tusker::sql
