// Parses the blocks, conditionals and loops of PL/pgSQL. Internal to this directory.
#pragma once

#include "sql/plpgsql/program_builder.h"

namespace tusker::sql::plpgsql {

// Returns the outermost block. Errors have the line number in their context.
const Statement& ParseBody(std::string_view body, ProgramBuilder& builder);

}  // namespace tusker::sql::plpgsql
