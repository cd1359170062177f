// Runs a compiled routine.
#pragma once

#include "sql/plpgsql/host.h"
#include "sql/plpgsql/program.h"
#include "sql/plpgsql/row_sinks.h"

namespace tusker::sql::plpgsql {

struct Invocation {
  const Value* arguments = nullptr;  // One for each of Program::input_slots.
  RowShape result_fields;            // Unless empty, a result that is a record has exactly these.
  ResultSet* result_set = nullptr;   // Required if the program returns a set.
};

// The result is in the host's arenas. It is NULL for a set.
Value RunProgram(const Program& program, Host& host, const Invocation& invocation);

}  // namespace tusker::sql::plpgsql
