#include "sql/system/system_catalog.h"

namespace tusker::sql {

void RegisterSystemCatalog(Catalog& /*catalog*/) {}

}  // namespace tusker::sql
