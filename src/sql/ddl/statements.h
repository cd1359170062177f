// One function for each statement that ExecuteDdl dispatches to.
#pragma once

#include <string>

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

void CreateTable(SchemaChange& change, const ast::CreateTableStatement& statement);
// Returns the command tag.
std::string CreateTableAs(SchemaChange& change, const ast::CreateTableAsStatement& statement);
void CreateView(SchemaChange& change, const ast::CreateViewStatement& statement);
void AlterTable(SchemaChange& change, const ast::AlterTableStatement& statement);

void CreateIndex(SchemaChange& change, const ast::CreateIndexStatement& statement);
void Reindex(SchemaChange& change, const ast::ReindexStatement& statement);
void Truncate(SchemaChange& change, const ast::TruncateStatement& statement);
void Vacuum(SchemaChange& change, const ast::VacuumStatement& statement);

void CreateSequence(SchemaChange& change, const ast::CreateSequenceStatement& statement);
void AlterSequence(SchemaChange& change, const ast::AlterSequenceStatement& statement);
void CreateEnum(SchemaChange& change, const ast::CreateEnumStatement& statement);
void AlterEnum(SchemaChange& change, const ast::AlterEnumStatement& statement);

void Rename(SchemaChange& change, const ast::RenameStatement& statement);
void SetSchema(SchemaChange& change, const ast::SetSchemaStatement& statement);
void SetComment(SchemaChange& change, const ast::CommentStatement& statement);
void Drop(SchemaChange& change, const ast::DropStatement& statement);

// Throws 42704 unless `role_name` is empty or the only role, which already owns everything.
void RequireOwnerRole(const SchemaChange& change, std::string_view role_name);
// Throws 42939 for a reserved name. Returns false if the schema exists and `if_not_exists` is set.
bool ClaimSchemaName(const SchemaChange& change, std::string_view name, bool if_not_exists);

}  // namespace tusker::sql
