// The system tables that list roles and privileges.
#include "sql/catalog/privileges.h"
#include "sql/catalog/row_security.h"
#include "sql/system/system_scan.h"
#include "sql/types/array.h"

namespace tusker::sql {
namespace {

std::vector<Role> ListRoles(const SystemScan& scan) {
  std::vector<Role> roles = {{.oid = kOwnerRoleOid, .name = scan.owner_name, .can_log_in = true}};
  for (const auto& [oid, name] : kPredefinedRoles) roles.push_back({.oid = oid, .name = std::string(name)});
  roles.push_back(
      {.oid = kReadOnlyRoleOid, .name = MakeReadOnlyRoleName(scan.owner_name), .can_log_in = true});
  for (const auto& [oid, role] : scan.catalog.GetRoles()) roles.push_back(*role);
  return roles;
}

Value MakeSettingArray(SystemScan& scan, const auto& settings) {
  std::vector<std::string> assignments;
  for (const auto& [name, value] : settings) assignments.push_back(name + "=" + value);
  return scan.MakeTextArray(assignments);
}

void ProduceRoles(SystemScan& scan) {
  for (const Role& role : ListRoles(scan)) {
    scan.AddRow({{"rolname", role.name},
                 {"rolinherit", role.inherits},
                 {"rolcreaterole", role.oid == kOwnerRoleOid},
                 {"rolcanlogin", role.can_log_in},
                 {"rolconnlimit", role.connection_limit},
                 {"rolbypassrls", role.bypasses_row_security},
                 {"rolpassword", "********"},
                 {"rolvaliduntil", MakeIntegerOrNull(role.password_expiry)},
                 {"rolconfig", MakeSettingArray(scan, role.settings)},
                 {"oid", role.oid}});
  }
}

void ProduceUsers(SystemScan& scan) {
  for (const Role& role : ListRoles(scan)) {
    if (!role.can_log_in) continue;
    scan.AddRow({{"usename", role.name},
                 {"usesysid", role.oid},
                 {"usebypassrls", role.bypasses_row_security},
                 {"passwd", "********"},
                 {"valuntil", MakeIntegerOrNull(role.password_expiry)},
                 {"useconfig", MakeSettingArray(scan, role.settings)}});
  }
}

void ProduceMemberships(SystemScan& scan) {
  for (const Role& role : ListRoles(scan)) {
    for (const Oid parent_oid : GetParentRoles(scan.catalog, role.oid))
      scan.AddRow({{"roleid", parent_oid}, {"member", role.oid}, {"grantor", kOwnerRoleOid}});
  }
}

void ProduceSettings(SystemScan& scan) {
  if (const auto& settings = scan.catalog.GetDatabaseSettings(); !settings.empty())
    scan.AddRow({{"setdatabase", kDatabaseOid}, {"setconfig", MakeSettingArray(scan, settings)}});
  for (const auto& [oid, role] : scan.catalog.GetRoles()) {
    if (!role->settings.empty())
      scan.AddRow({{"setrole", oid}, {"setconfig", MakeSettingArray(scan, role->settings)}});
  }
}

void ProduceDefaultPrivileges(SystemScan& scan) {
  Oid row_oid = Oid{3} << 30;  // The rows have no stored OID.
  for (const auto& [oid, privileges] : scan.catalog.GetPrivileges()) {
    for (const auto& [kind, grants] : privileges->default_grants) {
      const std::vector<std::string> items = FormatGrants(
          scan.catalog, grants, oid == kDatabaseOid ? GetAllPrivileges(kind) : 0, scan.context.functions);
      if (items.empty()) continue;
      scan.AddRow({{"oid", ++row_oid},
                   {"defaclrole", kOwnerRoleOid},
                   {"defaclnamespace", oid == kDatabaseOid ? 0 : oid},
                   {"defaclobjtype", static_cast<char>(kind)},
                   {"defaclacl", scan.MakeTextArray(items, oid::kAclitem)}});
    }
  }
}

void ProducePolicies(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    for (const Policy& policy : table.policies) {
      memory::Arena arena;
      std::vector<Value> roles;
      for (const Oid oid : policy.role_oids) roles.push_back(Value::FromInteger(oid));
      scan.AddRow(
          {{"oid", policy.oid},
           {"polname", policy.name},
           {"polrelid", table.oid},
           {"polcmd", static_cast<char>(policy.command)},
           {"polpermissive", policy.is_permissive},
           {"polroles", MakeArray(oid::kOid, roles, arena)},
           {"polqual",
            scan.MakeTextOrNull(scan.formatter.FormatPolicyCondition(table, policy, policy.using_query))},
           {"polwithcheck",
            scan.MakeTextOrNull(scan.formatter.FormatPolicyCondition(table, policy, policy.check_query))}});
    }
  });
}

void ProducePolicyList(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    for (const Policy& policy : table.policies) {
      std::vector<std::string> roles;
      for (const Oid oid : policy.role_oids)
        roles.push_back(FindRoleName(scan.catalog, oid, scan.context.functions).value_or("public"));
      std::ranges::sort(roles);
      const auto* command = std::ranges::find_if(
          kPolicyCommands, [&](const auto& each) { return each.first == policy.command; });
      scan.AddRow(
          {{"schemaname", scan.GetSchemaName(table.schema_oid)},
           {"tablename", table.name},
           {"policyname", policy.name},
           {"permissive", policy.is_permissive ? "PERMISSIVE" : "RESTRICTIVE"},
           {"roles", scan.MakeTextArray(roles, oid::kName)},
           {"cmd", command->second},
           {"qual",
            scan.MakeTextOrNull(scan.formatter.FormatPolicyCondition(table, policy, policy.using_query))},
           {"with_check",
            scan.MakeTextOrNull(scan.formatter.FormatPolicyCondition(table, policy, policy.check_query))}});
    }
  });
}

constexpr SystemProducer kProducers[] = {{"pg_policy", ProducePolicies},
                                         {"pg_policies", ProducePolicyList},
                                         {"pg_roles", ProduceRoles},
                                         {"pg_user", ProduceUsers},
                                         {"pg_auth_members", ProduceMemberships},
                                         {"pg_db_role_setting", ProduceSettings},
                                         {"pg_default_acl", ProduceDefaultPrivileges}};

}  // namespace

Value SystemScan::MakeAccessList(SecuredKind kind, Oid object_oid, bool shows_initial_grants) {
  const ObjectPrivileges* stored = catalog.FindPrivileges(object_oid);
  if (!shows_initial_grants && (stored == nullptr || !stored->grants.has_value())) return {};
  return MakeTextArray(
      FormatGrants(catalog, GetGrants(catalog, kind, object_oid), GetAllPrivileges(kind), context.functions),
      oid::kAclitem);
}

std::span<const SystemProducer> GetRoleProducers() { return kProducers; }

}  // namespace tusker::sql
