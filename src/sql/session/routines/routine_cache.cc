#include "sql/session/routines/routine_cache.h"

#include "sql/catalog/privileges.h"
#include "sql/parser/long_identifiers.h"
#include "sql/parser/parser.h"
#include "sql/session/database.h"
#include "sql/session/query_planning.h"
#include "sql/session/routines/routine_call.h"
#include "sql/session/session_roles.h"

namespace tusker::sql {
namespace {

// The last byte of a key keeps the kinds of entries apart.
constexpr char kProgramKeySuffix = 'R';
constexpr char kStatementKeySuffix = 'V';

void AppendRowShape(std::string& key, RowShape fields) {
  AppendVarint(key, fields.size());
  for (const RowField& field : fields) {
    AppendLengthPrefixed(key, field.name);
    Append<Type>(key, field.type);
    key.push_back(static_cast<char>(field.has_ascii_collation));
    key.push_back(static_cast<char>(field.has_default_collation));
    AppendVarint(key, field.table_oid);
    AppendRowShape(key, field.GetNestedFields());
  }
}

void MakeStatementKey(const plpgsql::StatementRequest& request, std::string_view search_path,
                      std::string& key) {
  key.clear();
  AppendLengthPrefixed(key, request.text);
  AppendLengthPrefixed(key, search_path);
  key.push_back(static_cast<char>(request.variables.conflict));
  key.push_back(static_cast<char>(request.variables.is_standard_body));
  key.push_back(static_cast<char>(request.variables.rules));
  for (const StatementVariable& variable : request.variables.variables) {
    AppendLengthPrefixed(key, variable.label);
    AppendLengthPrefixed(key, variable.name);
    Append<Type>(key, variable.type);
    key.push_back(static_cast<char>(variable.has_ascii_collation));
    key.push_back(static_cast<char>(variable.has_default_collation));
    AppendVarint(key, variable.alias_of_index + 1);
    AppendRowShape(key, variable.fields);
  }
  key.push_back(kStatementKeySuffix);
}

const StatementVariables* CopyVariables(const StatementVariables& source, memory::Arena& arena) {
  static constexpr StatementVariables kNoVariables;
  if (source.variables.empty() && !source.is_standard_body && source.rules == BindingRules::kCurrent)
    return &kNoVariables;
  const std::span<StatementVariable> copies = arena.NewArray<StatementVariable>(source.variables.size());
  for (size_t index = 0; index < copies.size(); ++index) {
    const StatementVariable& variable = source.variables[index];
    copies[index] = {
        arena.Copy(variable.label),           arena.Copy(variable.name),    variable.type,
        CopyRowShape(variable.fields, arena), variable.has_ascii_collation, variable.alias_of_index,
        variable.has_default_collation};
  }
  return arena.New<StatementVariables>(
      StatementVariables{copies, source.conflict, source.is_standard_body, source.rules});
}

std::shared_ptr<PreparedStatement> FindOrCompileProgram(ActiveSession& session, Oid routine_oid,
                                                        const plpgsql::CallProperties& call,
                                                        std::string& key_buffer, bool are_settings_applied) {
  key_buffer.clear();
  Append<Oid>(key_buffer, routine_oid);
  Append<Oid>(key_buffer, call.trigger_table != nullptr ? call.trigger_table->oid : 0);
  AppendLengthPrefixed(key_buffer, session.data.settings->search_path);
  for (const Type type : call.argument_types) Append<Oid>(key_buffer, type.oid);
  key_buffer.push_back(static_cast<char>(call.has_ascii_collation));
  key_buffer.push_back(static_cast<char>(call.has_default_collation));
  key_buffer.push_back(static_cast<char>(call.rules));
  key_buffer.push_back(static_cast<char>(are_settings_applied));
  key_buffer.push_back(static_cast<char>(plpgsql::GetDefaultVariableConflict(session.context)));
  key_buffer.push_back(kProgramKeySuffix);
  PlanCache& cache = session.data.database.GetPlanCache();
  std::shared_ptr<PreparedStatement> entry = cache.Find(key_buffer);
  if (entry != nullptr && entry->program->catalog_version == session.block.GetScope().catalog.GetVersion())
    return entry;

  SessionBindContext bind(session);
  bind.context.rules = call.rules;
  const Routine* routine = bind.context.catalog->FindRoutine(routine_oid);
  if (routine == nullptr)
    ThrowError(sqlstate::kUndefinedFunction, "function with OID {} has been dropped", routine_oid);
  if (call.trigger_table == nullptr && !are_settings_applied)
    PrivilegeChecker(*bind.context.catalog, session.context).RequireExecution(*routine);
  entry = std::make_shared<PreparedStatement>(session.data.database.GetAccountant(), routine->name, "");
  entry->may_set_password = MaySetPassword(routine->body);
  const bool includes_body =
      are_settings_applied || (routine->settings.empty() && !routine->is_security_definer);
  entry->program = &plpgsql::CompileRoutine(*routine, call, bind.context, entry->arena, includes_body);
  cache.Insert(key_buffer, entry);
  return entry;
}

}  // namespace

// The text of a standard body is right only while the objects that it names keep their names and columns.
std::shared_ptr<PreparedStatement> AcquireProgram(ActiveSession& session, Oid routine_oid,
                                                  const plpgsql::CallProperties& call,
                                                  std::string& key_buffer, bool are_settings_applied) {
  TransactionScope& scope = session.block.GetScope();
  while (true) {
    std::shared_ptr<PreparedStatement> entry =
        FindOrCompileProgram(session, routine_oid, call, key_buffer, are_settings_applied);
    session.may_have_set_password |= entry->may_set_password;
    const plpgsql::Program& program = *entry->program;
    for (const Oid oid : program.dependency_oids)
      scope.transaction.LockTable(oid, transaction::TableLockMode::kAccessShare);
    if (program.dependency_oids.empty() || program.catalog_version == scope.catalog.GetVersion())
      return entry;
  }
}

const plpgsql::Program& RoutineCall::LoadBody(const plpgsql::Program& program) {
  body_entry_ = AcquireProgram(session_, program.routine_oid,
                               {.argument_types = program.argument_types,
                                .has_ascii_collation = program.has_ascii_collation,
                                .has_default_collation = program.has_default_collation,
                                .trigger_table = trigger_table_,
                                .rules = rules_},
                               workspace_->scanned.key, /*are_settings_applied=*/true);
  return *body_entry_->program;
}

RoutineStatements PrepareRoutineStatements(ActiveSession& session, const plpgsql::StatementRequest& request,
                                           std::string& key_buffer) {
  PlanCache& cache = session.data.database.GetPlanCache();
  const std::string_view search_path = session.data.settings->search_path;
  if (request.is_dynamic) {
    ReportLongIdentifiers(request.text, [&](const Error& notice) { session.SendNotice(notice); });
    session.may_have_set_password |= MaySetPassword(request.text);
  }
  // Dynamic text without USING has its values in the text, so it is unlikely to occur again.
  const bool is_shareable = request.text.size() <= PlanCache::kMaxSharedTextBytes &&
                            (!request.is_dynamic || !request.values.empty());
  if (is_shareable) {
    MakeStatementKey(request, search_path, key_buffer);
    if (std::shared_ptr<PreparedStatement> cached = cache.Find(key_buffer)) {
      RoutineStatements statements;
      statements.push_back(std::move(cached));
      return statements;
    }
  }
  memory::Accountant& accountant = session.data.database.GetAccountant();
  memory::Arena arena(accountant, memory::Consumer::kParser);
  RoutineStatements statements;
  for (const ast::Statement* syntax : ParseStatements(request.text, arena, &accountant)) {
    PreparedStatement& statement =
        *statements.emplace_back(std::make_shared<PreparedStatement>(accountant, syntax->text, search_path));
    const bool is_query = syntax->kind == ast::StatementKind::kQuery;
    statement.kind = is_query ? PreparedStatement::Kind::kQuery : PreparedStatement::Kind::kUtility;
    statement.is_private = true;
    statement.variables = CopyVariables(request.variables, statement.arena);
    if (!is_query) statement.syntax = ParseStatements(statement.text, statement.arena, &accountant)[0];
  }
  if (is_shareable && statements.size() == 1) {
    statements[0]->is_private = false;
    cache.Insert(key_buffer, statements[0]);
  }
  return statements;
}

}  // namespace tusker::sql
