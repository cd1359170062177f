#pragma once

#include "sql/catalog/descriptors.h"

namespace tusker::sql {

// Whether release 0.1.0 may have computed the index's entries with a function whose results have changed
// since: a regular expression, a time zone conversion or a power. No query reads such an index until it is
// rebuilt.
bool IsIndexOutdated(const Index& index);

}  // namespace tusker::sql
