// Functions whose result changes under COLLATE "C".
#pragma once

#include "sql/functions/function.h"
#include "sql/types/character_locale.h"

namespace tusker::sql {

// Whether FindAsciiVariant has a result for some built-in function or operator of that name.
bool MayDependOnLocale(std::string_view function_name);

// The variant of a built-in function that knows only the ASCII letters, or null if `function` does not depend
// on letter case or character classes. It is another Function, so an index on one does not match the other.
const Function* FindAsciiVariant(const Function& function);

// kAscii if the call is one of such a variant.
CharacterLocale GetCollationLocale(const FunctionCall& call);

}  // namespace tusker::sql
