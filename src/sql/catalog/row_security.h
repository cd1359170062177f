// Decides whether the policies of a table apply to a role.
#pragma once

#include "sql/catalog/privileges.h"

namespace tusker::sql {

inline constexpr std::pair<PolicyCommand, std::string_view> kPolicyCommands[] = {
    {PolicyCommand::kAll, "ALL"},
    {PolicyCommand::kSelect, "SELECT"},
    {PolicyCommand::kInsert, "INSERT"},
    {PolicyCommand::kUpdate, "UPDATE"},
    {PolicyCommand::kDelete, "DELETE"}};

// A setting that no statement can assign. It is on while a referential action runs user code, for which FORCE
// does not apply.
inline constexpr std::string_view kIgnoresForceSettingName = "ignores_forced_row_security";

bool IsRowSecurityActive(const CatalogSnapshot& catalog, const Table& table, Oid role_oid,
                         FunctionContext& session);
// The same, for a statement that accesses rows. Throws 42501 instead of returning true if row_security is
// off.
bool MustApplyPolicies(const CatalogSnapshot& catalog, const Table& table, Oid role_oid,
                       FunctionContext& session);

// Whether the view reads its tables as the current role instead of as its owner.
bool IsSecurityInvoker(const Table& view);

}  // namespace tusker::sql
