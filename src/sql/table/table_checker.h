// Verifies that a table's stored rows agree with its indexes and constraints.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"

namespace tusker::sql {

// All violations of one kind in one index, constraint or column.
struct TableProblem {
  std::string object_name;
  std::string_view description;  // Constant data.
  int64_t violation_count = 0;
  std::string example;
};

// Reads the statement's snapshot under ACCESS SHARE, so writers go on. Memory is bounded by the external
// sorter. Skips invalid indexes and NOT VALID constraints. Throws 42P01 or 42809 unless `table_oid` is a
// table's.
std::vector<TableProblem> CheckTable(ExecutionContext& context, Oid table_oid);

}  // namespace tusker::sql
