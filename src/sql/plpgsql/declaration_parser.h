// Parses the DECLARE section of a block. Internal to this directory.
#pragma once

#include "sql/plpgsql/program_builder.h"
#include "sql/plpgsql/token_stream.h"

namespace tusker::sql::plpgsql {

// Declares the variables in the innermost scope, and returns them. The section may be absent.
std::span<const Slot> ParseDeclarations(TokenStream& tokens, ProgramBuilder& builder);

}  // namespace tusker::sql::plpgsql
