// Keeps composite values out of tables if they were made before the attributes of their type changed.
#pragma once

#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Throws 42804 unless each composite value in `value`, at any depth, has the current fields of its type.
// A routine's variable or cursor can keep a value across ALTER TYPE, which rewrites only tables.
void RequireCurrentFields(TypeContext& context, Oid type, Value value);

}  // namespace tusker::sql
