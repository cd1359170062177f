// The statements that are not queries. Schema changes and COPY are passed on to sql/ddl and sql/copy.
#pragma once

#include <optional>
#include <vector>

#include "sql/session/active_session.h"

namespace tusker::sql {

// Runs portal.syntax, or makes it the portal's source of rows.
void StartUtilityStatement(ActiveSession& session, Portal& portal);
// The result columns, or nothing if the statement returns no rows.
std::optional<std::vector<ResultColumn>> DescribeUtilityStatement(ActiveSession& session,
                                                                  const ast::Statement& statement);

// False for the statements that do not fix the transaction's snapshot.
bool NeedsSnapshot(ast::StatementKind kind);

}  // namespace tusker::sql
