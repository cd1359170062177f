// RAISE, ASSERT and GET STACKED DIAGNOSTICS. Internal to this directory.
#pragma once

#include "sql/plpgsql/frame.h"

namespace tusker::sql::plpgsql {

// The error or notice of a RAISE that is not a re-raise.
Error MakeRaisedError(const Statement& statement, Frame& frame);

// Throws P0004 unless the assertion holds.
void CheckAssertion(const Statement& statement, Frame& frame);

// The result points into `error`.
std::string_view GetStackedDiagnostic(const Error& error, std::string_view item_name);

// Appends a line that names the program and `statement`, which may be null.
void AppendContext(const Program& program, const Statement* statement, std::string& context);

}  // namespace tusker::sql::plpgsql
