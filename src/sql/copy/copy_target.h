// What COPY FROM and COPY TO share: the table and the list of columns.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/expression/execution_context.h"
#include "sql/parser/ast_statement.h"
#include "transaction/types.h"

namespace tusker::sql {

struct CopyTarget {
  std::shared_ptr<const CatalogSnapshot> catalog;
  const Table* table = nullptr;
  std::vector<int> columns;  // In the order of the data.
  std::vector<std::string> column_names;
  bool has_policies = false;  // Row-level security applies to the current role.
};

// Locks the table for reading or writing, as the statement's direction requires.
CopyTarget OpenCopyTarget(ExecutionContext& context, const ast::CopyStatement& statement);

}  // namespace tusker::sql
