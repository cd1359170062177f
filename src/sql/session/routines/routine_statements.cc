#include "sql/session/routines/routine_statements.h"

#include "sql/parser/long_identifiers.h"
#include "sql/plpgsql/compiler.h"
#include "sql/session/database.h"
#include "sql/session/portal_runner.h"
#include "sql/session/query_planning.h"
#include "sql/session/routines/routine_call.h"

namespace tusker::sql {

void RunAnonymousBlock(ActiveSession& session, const ast::DoStatement& statement,
                       bool allows_transaction_control) {
  if (statement.language != "plpgsql")
    ThrowNotSupported(fmt::format("DO in language \"{}\"", statement.language));
  ReportLongIdentifiers(statement.body, [&](const Error& notice) { session.SendNotice(notice); });
  memory::Arena arena(session.data.database.GetAccountant(), memory::Consumer::kParser);
  const plpgsql::Program& program =
      plpgsql::CompileAnonymousBlock(statement.body, SessionBindContext(session).context, arena);
  RoutineCall(session, allows_transaction_control).Run(program, {});
}

void ExecuteDo(ActiveSession& session, Portal& portal) {
  BeginEngineStatement(session, portal);
  RunAnonymousBlock(session, portal.syntax->As<ast::DoStatement>(), session.AllowsTransactionControl());
}

std::vector<ResultColumn> DescribeRowFields(RowShape fields) {
  std::vector<ResultColumn> columns;
  for (const RowField& field : fields)
    columns.push_back({.name = std::string(field.name),
                       .type = field.type.GetBase(),
                       .type_length = GetTypeLength(field.type.oid)});
  return columns;
}

// Runs as the only statement of a routine whose variables are the portal's parameters.
void StartCall(ActiveSession& session, Portal& portal) {
  BeginEngineStatement(session, portal);
  RequireCurrentUtilityParameterTypes(session, portal);
  RoutineCall caller(session, session.AllowsTransactionControl());
  memory::Arena& arena = caller.GetVariableArena();
  const std::span<StatementVariable> parameters = arena.NewArray<StatementVariable>(portal.parameters.size());
  for (size_t index = 0; index < parameters.size(); ++index)
    parameters[index] = {.name = arena.Copy(fmt::format("${}", index + 1)),
                         .type = portal.prepared->parameter_types[index]};
  if (portal.prepared == nullptr)
    portal.text_offset = static_cast<int>(portal.text.data() - session.script->text.data());
  plpgsql::FirstRowSink sink(arena, 1);
  if (!caller
           .Execute({portal.text, {parameters}, portal.parameters, /*is_dynamic=*/portal.prepared == nullptr},
                    sink)
           .returns_rows)
    return;
  portal.SetOwnColumns(DescribeRowFields(sink.GetRow().fields));
  if (portal.prepared != nullptr && !std::ranges::equal(portal.columns, portal.prepared->columns))
    throw Error(sqlstate::kFeatureNotSupported, "cached plan must not change result type")
        .WithRoutine("RevalidateCachedQuery");
  Database& database = session.data.database;
  portal.stored_rows =
      std::make_unique<StoredRows>(database.GetSpillSpace(), database.GetAccountant(), portal.columns.size());
  portal.stored_rows->Append(sink.GetRow().values.data());
  portal.produced_count = 1;
  portal.source = Portal::Source::kRows;
  portal.returns_rows = portal.is_exhausted = true;
  EndEngineStatement(portal);  // Only a query is still running while its rows are sent.
}

}  // namespace tusker::sql
