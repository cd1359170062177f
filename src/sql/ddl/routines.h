// CREATE, ALTER and DROP of functions, procedures and triggers.
#pragma once

#include "sql/catalog/routine.h"
#include "sql/ddl/schema_change.h"
#include "sql/parser/ast_routine.h"

namespace tusker::sql {

// routines.cc
void CreateRoutine(SchemaChange& change, const ast::CreateRoutineStatement& statement);
void AlterRoutine(SchemaChange& change, const ast::AlterRoutineStatement& statement);
// Assigns the OID. Throws 42723 if the signature is taken.
void AddRoutine(const SchemaChange& change, Routine routine);
// Locks the routine. With `if_exists`, sends a notice and returns nothing for a missing one.
std::optional<Routine> OpenRoutine(const SchemaChange& change, const ast::RoutineName& name,
                                   TableLockMode mode, bool if_exists = false);

// Applies a SET or RESET clause to the settings of a routine or a role.
void ApplyStoredSetting(const SchemaChange& change, const ast::SetStatement& setting,
                        std::vector<std::pair<std::string, std::string>>& settings);

// triggers.cc
void CreateTrigger(SchemaChange& change, const ast::CreateTriggerStatement& statement);
void AlterTrigger(SchemaChange& change, const ast::AlterTriggerStatement& statement);
void SetTriggerMode(const SchemaChange& change, const Table& table, const ast::AlterTableAction& action);
// Whether UPDATE OF or WHEN names the column.
bool DoesTriggerUseColumn(const CatalogSnapshot& catalog, const Table& table, const Trigger& trigger,
                          int column_index);

}  // namespace tusker::sql
