// The restrictions that keep a role without grants from doing more in the copy than on the source. Grants are
// not copied, so only what PUBLIC has by default matters. Failures throw std::runtime_error.
#pragma once

#include "cli/import/schema_dump.h"

namespace tusker::cli {

// Returns the statements for ApplyRestrictions.
std::vector<SchemaObject> ReadRestrictions(bench::Connection& source);

// Returns a line for each SECURITY DEFINER routine that would gain privileges from the copy's single owner.
// ReadRestrictions revokes those from PUBLIC.
std::vector<std::string> ListEscalatingRoutines(bench::Connection& source);

// The same for each view that would show rows that policies hide. ReadRestrictions sets its security_invoker.
std::vector<std::string> ListEscalatingViews(bench::Connection& source);

// The same for each view or SECURITY DEFINER routine that would see fewer rows, because its owner bypasses
// policies that FORCE applies to the copy's owner.
std::vector<std::string> ListRestrictedObjects(bench::Connection& source);

// Throws if leaving out the objects of `schema` that `problems` names could show a row that the source hides.
void RequireSkippablePolicies(bench::Connection& source, const SchemaDump& schema,
                              const std::vector<std::string>& problems);

// Returns statements that create the roles that policies name. Omits a role through which a policy applies to
// its table's owner, so that the policy fails: the copy's owner would not have that role.
std::vector<SchemaObject> ReadPolicyRoles(bench::Connection& source);

// Call it after creating the schema. Returns a line for each restriction that failed. If there is one, PUBLIC
// loses CONNECT on `target` instead.
std::vector<std::string> ApplyRestrictions(bench::Connection& target, std::vector<SchemaObject> restrictions);

}  // namespace tusker::cli
