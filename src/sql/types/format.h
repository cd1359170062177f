// The text and binary formats of the PostgreSQL protocol. Values are not NULL unless stated.
#pragma once

#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Both apply type.typmod and type.domain as an assignment does, and throw on invalid input. The result points
// into `arena` or into the input. ParseText requires text that passed ValidateUtf8; ParseBinary validates by
// itself.
Value ParseText(Type type, std::string_view text, TypeContext& context, memory::Arena& arena);
Value ParseBinary(Type type, std::string_view bytes, TypeContext& context, memory::Arena& arena);

// Both append to `output`.
void FormatText(Oid type, Value value, TypeContext& context, std::string& output);
void FormatBinary(Oid type, Value value, TypeContext& context, std::string& output);
// The same after a 32-bit length, which is -1 if `value` is NULL.
void AppendBinaryWithLength(Oid type, Value value, TypeContext& context, std::string& output);

// Whether ParseText depends only on its text, and not on the time zone, the time or the catalog. If not, a
// cached plan must parse the literal on each execution.
bool IsInputImmutable(Oid type);

// Rounds, pads or truncates `value` to type.typmod. Unless `is_explicit`, a string that is too long throws.
Value ApplyTypmod(Type type, Value value, bool is_explicit, memory::Arena& arena);

// Throws 22021 if `text` is not UTF-8 or contains NUL.
void ValidateUtf8(std::string_view text);

// As quote_ident() and quote_literal() do.
std::string QuoteIdentifier(std::string_view name);
std::string QuoteLiteral(std::string_view text);

}  // namespace tusker::sql
