#include "sql/catalog/row_security.h"

#include <algorithm>

#include "common/error.h"

namespace tusker::sql {

bool IsRowSecurityActive(const CatalogSnapshot& catalog, const Table& table, Oid role_oid,
                         FunctionContext& session) {
  if (!table.has_row_security) return false;
  if (const Role* role = catalog.FindRole(role_oid); role != nullptr && role->bypasses_row_security)
    return false;
  return table.forces_row_security || !PrivilegeChecker(catalog, session, role_oid).OwnsTable(table);
}

bool MustApplyPolicies(const CatalogSnapshot& catalog, const Table& table, Oid role_oid,
                       FunctionContext& session) {
  if (!IsRowSecurityActive(catalog, table, role_oid, session)) return false;
  if (session.FindSetting(kIgnoresForceSettingName) == "on" &&
      PrivilegeChecker(catalog, session, role_oid).OwnsTable(table))
    return false;
  if (session.FindSetting("row_security") != "off") return true;
  throw Error(
      sqlstate::kInsufficientPrivilege,
      fmt::format("query would be affected by row-level security policy for table \"{}\"", table.name))
      .WithHint(
          "Use a role with BYPASSRLS, or as the owner run ALTER TABLE ... NO FORCE ROW LEVEL SECURITY.");
}

bool IsSecurityInvoker(const Table& view) {
  return std::ranges::count(view.storage_options, "security_invoker=true") > 0;
}

}  // namespace tusker::sql
