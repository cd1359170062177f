#pragma once

#include <span>

#include "sql/functions/function.h"

namespace tusker::sql {

// The functions that read the catalog: pg_get_*, *_is_visible, descriptions, privileges and sizes. Their
// context must be a CatalogFunctionContext.
std::span<const Function> GetSystemFunctions();
std::span<const Function> GetPrivilegeFunctions();

}  // namespace tusker::sql
