// VACUUM, ANALYZE, REINDEX and storage hints. Most of their options have no effect, but all are validated.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/error.h"
#include "sql/parser/converter.h"

namespace tusker::sql {
namespace {

using ast::ObjectKind;

bool IsOneOf(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, absl::AsciiStrToLower(std::string(word))) != words.end();
}

void CheckVacuumOption(const ast::Option& option, bool is_vacuum) {
  constexpr int kMaxWorkerCount = 1024;
  if (option.name == "buffer_usage_limit") return;
  if (is_vacuum && option.name == "index_cleanup" && IsOneOf(option.value, {"auto"})) return;
  if (is_vacuum && option.name == "parallel") {
    if (int count = 0;
        !absl::SimpleAtoi(std::string(option.value), &count) || count < 0 || count > kMaxWorkerCount)
      ThrowError(sqlstate::kSyntaxError, "parallel must be an integer from 0 to {}", kMaxWorkerCount);
    return;
  }
  if (!IsOneOf(option.name, {"verbose", "skip_locked"}) &&
      !(is_vacuum && IsOneOf(option.name, {"analyze", "freeze", "full", "disable_page_skipping",
                                           "index_cleanup", "process_toast", "truncate", "process_main",
                                           "skip_database_stats", "only_database_stats"}))) {
    ThrowError(sqlstate::kSyntaxError, "unrecognized {} option \"{}\"", is_vacuum ? "VACUUM" : "ANALYZE",
               option.name);
  }
  ast::GetBooleanOption(option);
}

}  // namespace

void CheckTablespace(const char* name) {
  if (name != nullptr && std::string_view(name) != "pg_default") RefuseFeature("TABLESPACE");
}

void CheckCompressionMethod(const char* name) {
  if (name != nullptr && !IsOneOf(name, {"default", "pglz", "lz4"}))
    ThrowError(sqlstate::kInvalidParameterValue, "invalid compression method \"{}\"", name);
}

ast::AlterTableAction Converter::ConvertColumnHint(const AlterTableCmd& raw) {
  ast::AlterTableAction action{.kind = ast::AlterTableAction::Kind::kStorageHint,
                               .name = CopyString(raw.name)};
  if (raw.subtype == AT_SetStatistics) {
    if (const int target = CastNode<Integer>(raw.def).ival; target < -1)
      ThrowError(sqlstate::kInvalidParameterValue, "statistics target {} is below -1", target);
    return action;
  }
  const char* value = CastNode<String>(raw.def).sval;
  if (raw.subtype == AT_SetCompression) {
    CheckCompressionMethod(value);
    return action;
  }
  action.needs_variable_length = IsOneOf(value, {"external", "extended", "main"});
  if (!action.needs_variable_length && !IsOneOf(value, {"plain"}))
    ThrowError(sqlstate::kInvalidParameterValue, "invalid storage type \"{}\"", value);
  return action;
}

ast::Statement* Converter::ConvertVacuum(const VacuumStmt& raw) {
  auto* statement = NewStatement<ast::VacuumStatement>(raw.is_vacuumcmd ? "VACUUM" : "ANALYZE");
  statement->is_vacuum = raw.is_vacuumcmd;
  statement->is_analyze = !raw.is_vacuumcmd;
  for (const ast::Option& option : ConvertOptions(raw.options)) {
    CheckVacuumOption(option, raw.is_vacuumcmd);
    if (option.name == "analyze") statement->is_analyze = ast::GetBooleanOption(option);
  }
  statement->tables = ConvertList<VacuumRelation>(raw.rels, [&](const VacuumRelation* table) {
    if (table->va_cols != nullptr && !statement->is_analyze) RefuseFeature("a column list without ANALYZE");
    return ast::VacuumStatement::Table{ConvertRelationName(*table->relation), ConvertNames(table->va_cols)};
  });
  return statement;
}

ast::Statement* Converter::ConvertReindex(const ReindexStmt& raw) {
  // In the order of ReindexObjectType.
  static constexpr ObjectKind kKinds[] = {ObjectKind::kIndex, ObjectKind::kTable, ObjectKind::kSchema,
                                          ObjectKind::kDatabase, ObjectKind::kDatabase};
  auto* statement = NewStatement<ast::ReindexStatement>("REINDEX");
  statement->object.kind = kKinds[raw.kind];
  statement->object.name.name = CopyString(raw.name);
  if (raw.relation != nullptr) statement->object.name = ConvertRelationName(*raw.relation);
  for (const ast::Option& option : ConvertOptions(raw.params)) {
    if (option.name == "concurrently") {
      statement->is_concurrent = ast::GetBooleanOption(option);
    } else if (option.name == "verbose") {
      ast::GetBooleanOption(option);
    } else if (option.name == "tablespace") {
      CheckTablespace(std::string(option.value).c_str());
    } else {
      ThrowError(sqlstate::kSyntaxError, "unrecognized REINDEX option \"{}\"", option.name);
    }
  }
  return statement;
}

}  // namespace tusker::sql
