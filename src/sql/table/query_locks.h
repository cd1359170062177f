#pragma once

#include <memory>

#include "sql/binder/binder.h"

namespace tusker::sql {

// Binds a query that is part of COPY or DDL, and locks its relations. Sets bind_context.catalog to the
// version that was current once the locks were held.
std::unique_ptr<BoundStatement> BindAndLockQuery(ExecutionContext& context, const ast::Query& query,
                                                 BindContext& bind_context, const BindOptions& options = {});

}  // namespace tusker::sql
