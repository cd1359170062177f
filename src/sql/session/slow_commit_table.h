// The view tusker_slow_commits.
#pragma once

#include "sql/catalog/catalog.h"

namespace tusker::sql {

void RegisterSlowCommitTable(Catalog& catalog);

}  // namespace tusker::sql
