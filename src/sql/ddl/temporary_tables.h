// The life cycle of a session's temporary objects. Both functions need a current statement.
#pragma once

#include "sql/expression/execution_context.h"

namespace tusker::sql {

// ON COMMIT DROP and ON COMMIT DELETE ROWS. Call it last before the commit of a transaction that has written.
void ApplyOnCommitActions(ExecutionContext& context);

// DISCARD TEMP. Returns false if the catalog lacks the session's schema, as before its creation is durable.
bool DropTemporarySchema(ExecutionContext& context);

}  // namespace tusker::sql
