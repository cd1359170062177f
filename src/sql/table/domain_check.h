// The constraints of a domain are those of a table with one column, so its WriteProgram evaluates them.
#pragma once

#include "sql/expression/execution_context.h"

namespace tusker::sql {

// Implements TypeContext::CheckDomain with the latest definition of the domain. Throws 23502 or 23514.
void CheckDomainValue(ExecutionContext& context, Oid domain, Value value);

// Whether `value` satisfies one check constraint of `domain`.
bool SatisfiesDomainCheck(ExecutionContext& context, const Table& domain, Oid constraint_oid, Value value);

}  // namespace tusker::sql
