#include "sql/table/query_locks.h"

#include "sql/expression/execution_context.h"
#include "transaction/transaction.h"

namespace tusker::sql {

std::unique_ptr<BoundStatement> BindAndLockQuery(ExecutionContext& context, const ast::Query& query,
                                                 BindContext& bind_context, const BindOptions& options) {
  while (true) {
    bind_context.catalog = context.catalog.GetSnapshot();
    std::unique_ptr<BoundStatement> statement = BindQuery(query, bind_context, options);
    for (const BoundRelation& relation : statement->relations) {
      context.transaction.LockTable(relation.table->oid,
                                    static_cast<transaction::TableLockMode>(relation.lock_mode - 1));
    }
    if (bind_context.catalog->GetVersion() == context.catalog.GetVersion()) return statement;
  }
}

}  // namespace tusker::sql
