// DO and CALL.
#pragma once

#include "sql/functions/routine_signature.h"
#include "sql/parser/ast_routine.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// For the client's statements.
void ExecuteDo(ActiveSession& session, Portal& portal);
void StartCall(ActiveSession& session, Portal& portal);

void RunAnonymousBlock(ActiveSession& session, const ast::DoStatement& statement,
                       bool allows_transaction_control);

// The output parameters of a CALL, as its result.
std::vector<ResultColumn> DescribeRowFields(RowShape fields);

}  // namespace tusker::sql
