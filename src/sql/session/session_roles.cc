#include "sql/session/session_roles.h"

#include <algorithm>

#include "io/clock.h"
#include "sql/session/database.h"

namespace tusker::sql {

std::string FindLoginVerifier(Database& database, std::string_view role_name) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database.GetCatalog().GetDurableSnapshot();
  const Role* role = catalog->FindRole(role_name);
  const int64_t now = UnixUsToTimestamp(io::GetSystemClock().GetWallTimeUs());
  return role != nullptr && role->password_expiry.value_or(INT64_MAX) > now ? role->password_verifier : "";
}

const Role& AdmitRole(const CatalogSnapshot& catalog, std::string_view role_name) {
  const Role* role = catalog.FindRole(role_name);
  if (role == nullptr || !role->can_log_in)
    ThrowError(sqlstate::kInvalidAuthorizationSpecification, "role \"{}\" is not permitted to log in",
               role_name);
  FunctionContext no_session;
  if ((PrivilegeChecker(catalog, no_session, role->oid).GetPrivileges(SecuredKind::kDatabase, kDatabaseOid) &
       privilege::kConnect) == 0)
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for database: role \"{}\" lacks CONNECT",
               role_name);
  return *role;
}

void SetCurrentRole(ActiveSession& session, std::string_view role_name, bool is_local) {
  if (role_name != "none") {
    const std::shared_ptr<const CatalogSnapshot> catalog = session.block.GetScope().catalog.GetSnapshot();
    const std::optional<Oid> role_oid = FindRoleOid(*catalog, role_name, session.context);
    if (!role_oid.has_value())
      ThrowError(sqlstate::kInvalidParameterValue, "role \"{}\" does not exist", role_name);
    const Oid user_oid =
        FindRoleOid(*catalog, *session.data.settings->Find("session_authorization"), session.context)
            .value_or(kPublicRoleOid);
    const std::vector<Oid> memberships = ListMemberships(*catalog, user_oid, /*needs_inheritance=*/false);
    if (std::ranges::count(memberships, *role_oid) == 0 &&
        std::ranges::count(memberships, kOwnerRoleOid) == 0)
      ThrowError(sqlstate::kInsufficientPrivilege, "permission denied to set role \"{}\"", role_name);
  }
  SwitchRole(session, role_name, is_local);
}

void SwitchRole(ActiveSession& session, std::string_view role_name, bool is_local) {
  session.block.ChangeSettings(
      [&](const Settings& settings) {
        return settings.WithResetValue("role", role_name == "none" ? "" : role_name);
      },
      is_local);
}

bool CanInspectSessionsOf(ActiveSession& session, std::string_view user_name) {
  return session.context.IsOwnerCurrent() || user_name == session.data.settings->user_name ||
         PrivilegeChecker(session.context.GetCatalogSnapshot(), session.context).IsOwner();
}

}  // namespace tusker::sql
