#include "sql/copy/copy_target.h"

#include <algorithm>

#include "common/error.h"
#include "pgwire/restore_setting.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/row_security.h"
#include "sql/catalog/table_access.h"
#include "sql/table/write_program.h"

namespace tusker::sql {

CopyTarget OpenCopyTarget(ExecutionContext& context, const ast::CopyStatement& statement) {
  using transaction::TableLockMode;
  const std::vector<Oid> search_path = context.functions.GetSearchPathOids();
  CopyTarget target;
  for (Oid locked_oid = 0;;) {
    target.catalog = context.catalog.GetSnapshot();
    target.table = &target.catalog->GetTable(statement.table.schema, statement.table.name, search_path);
    if (target.table->oid == locked_oid) break;
    locked_oid = target.table->oid;
    context.transaction.LockTable(
        locked_oid, statement.is_from ? TableLockMode::kRowExclusive : TableLockMode::kAccessShare);
  }
  const Table& table = *target.table;
  if (table.kind != TableKind::kTable) {
    throw Error(sqlstate::kWrongObjectType, fmt::format("cannot copy {} \"{}\", which is not a stored table",
                                                        statement.is_from ? "to" : "from", table.name))
        .WithHint(statement.is_from ? "" : "Try the COPY (SELECT ...) TO variant.");
  }
  PrivilegeChecker(*target.catalog, context.functions)
      .RequireAll(table, statement.is_from ? privilege::kInsert : privilege::kSelect);
  RequireReadable(context.catalog, table);
  target.has_policies =
      MustApplyPolicies(*target.catalog, table, GetCurrentRoleOid(context.functions), context.functions);
  if (target.has_policies && statement.is_from)
    throw Error(sqlstate::kFeatureNotSupported, "COPY FROM not supported with row-level security")
        .WithHint("Use INSERT statements instead.");

  const bool accepts_generated_columns =
      statement.is_from && context.functions.FindSetting(pgwire::kRestoreSettingName) == "on" &&
      PrivilegeChecker(*target.catalog, context.functions).OwnsTable(table);
  for (const std::string_view name : statement.columns) {
    const int index = table.GetColumnIndex(name);
    if (!table.columns[index].generation_expression.empty() && !accepts_generated_columns)
      ThrowError(sqlstate::kInvalidColumnReference, "column \"{}\" is a generated column", name);
    if (std::count(target.columns.begin(), target.columns.end(), index) > 0) {
      ThrowError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    target.columns.push_back(index);
  }
  for (size_t index = 0; statement.columns.empty() && index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (!column.is_dropped && column.generation_expression.empty()) target.columns.push_back(index);
  }
  if (!statement.is_from && context.functions.FindSetting(pgwire::kDumpSettingName) == "on") {
    const auto& generated_columns = WriteProgram::Get(context, table).generated_columns;
    if (std::ranges::any_of(generated_columns, &WriteProgram::GeneratedColumn::calls_routines)) {
      for (const auto& generated : generated_columns) target.columns.push_back(generated.column_index);
    }
  }
  for (const int index : target.columns) target.column_names.push_back(table.columns[index].name);
  return target;
}

}  // namespace tusker::sql
