// Finds the types name and name[] in the body of a routine, without binding it.
#pragma once

#include <string_view>

namespace tusker::sql {

// False only if `body`, which is SQL or PL/pgSQL, has the words name and _name nowhere but in comments, in
// strings that it cannot execute, and at positions where no type or function can stand.
bool MayUseNameType(std::string_view body);

}  // namespace tusker::sql
