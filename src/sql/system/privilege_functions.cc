// has_table_privilege and its relatives.
#include <algorithm>

#include "common/error.h"
#include "sql/catalog/catalog_function_context.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/row_security.h"
#include "sql/system/system_functions.h"
#include "sql/types/format.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

const CatalogSnapshot& GetCatalog(const FunctionCall& call) {
  return static_cast<CatalogFunctionContext&>(call.context).GetLatestCatalogSnapshot();
}

Oid GetRoleArgument(const FunctionCall& call, const Value* arguments, size_t index) {
  if (call.argument_types[index].oid == oid::kOid) return arguments[index].GetInteger();
  const std::string_view name = arguments[index].GetBytes();
  return name == "public" ? kPublicRoleOid : GetRoleOid(GetCatalog(call), name, call.context);
}

// The first argument if `is_given`, or else the current role.
Oid GetCheckedRole(const FunctionCall& call, const Value* arguments, bool is_given) {
  return is_given ? GetRoleArgument(call, arguments, 0) : GetCurrentRoleOid(call.context);
}

Oid GetObjectArgument(const FunctionCall& call, const Value* arguments, size_t index, SecuredKind kind) {
  if (call.argument_types[index].oid == oid::kOid) return arguments[index].GetInteger();
  const std::string_view name = arguments[index].GetBytes();
  if (kind == SecuredKind::kDatabase) {
    if (name != call.context.GetDatabaseName())
      ThrowError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", name);
    return kDatabaseOid;
  }
  if (kind == SecuredKind::kSchema)
    return ParseText(oid::kRegnamespace, QuoteIdentifier(name), call.context, call.arena).GetInteger();
  return ParseText(kind == SecuredKind::kRoutine ? oid::kRegprocedure : oid::kRegclass, name, call.context,
                   call.arena)
      .GetInteger();
}

constexpr std::string_view kGrantOption = " with grant option";

std::vector<std::string> SplitPrivilegeList(std::string_view text) {
  std::vector<std::string> names;
  for (size_t start = 0; start <= text.size();) {
    const size_t end = std::min(text.find(',', start), text.size());
    names.push_back(ToLowerCase(TrimSpace(text.substr(start, end - start))));
    start = end + 1;
  }
  return names;
}

bool RemoveSuffix(std::string& text, std::string_view suffix) {
  if (!text.ends_with(suffix)) return false;
  text.resize(text.size() - suffix.size());
  return true;
}

[[noreturn]] void ThrowUnknownPrivilege(std::string_view name) {
  ThrowError(sqlstate::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", name);
}

PrivilegeMask ParsePrivilegeList(std::string_view text, SecuredKind kind, bool has_grant_option) {
  PrivilegeMask privileges = 0;
  for (std::string name : SplitPrivilegeList(text)) {
    const bool needs_grant_option = RemoveSuffix(name, kGrantOption);
    const PrivilegeMask named = FindPrivilege(name) & GetAllPrivileges(kind);
    if (named == 0) ThrowUnknownPrivilege(name);
    if (has_grant_option || !needs_grant_option) privileges |= named;
  }
  return privileges;
}

// A column has the privileges of its table.
template <SecuredKind kind, bool has_column = false>
Value HasPrivilege(const FunctionCall& call, const Value* arguments) {
  const size_t object_index = call.argument_types.size() - (has_column ? 3 : 2);
  const CatalogSnapshot& catalog = GetCatalog(call);
  const PrivilegeChecker checker(catalog, call.context, GetCheckedRole(call, arguments, object_index > 0));
  const Oid oid = GetObjectArgument(call, arguments, object_index, kind);
  const PrivilegeMask privileges =
      ParsePrivilegeList(arguments[call.argument_types.size() - 1].GetBytes(), kind, checker.IsOwner());
  const bool exists = oid == kDatabaseOid || catalog.FindSchema(oid) != nullptr ||
                      catalog.FindRoutine(oid) != nullptr || catalog.FindTable(oid) != nullptr ||
                      catalog.FindIndex(oid).index != nullptr;
  return exists ? Value::FromBool((checker.GetPrivileges(kind, oid) & privileges) != 0) : Value();
}

Value HasRole(const FunctionCall& call, const Value* arguments) {
  const size_t role_index = call.argument_types.size() - 2;
  const Oid member_oid = GetCheckedRole(call, arguments, role_index > 0);
  const Oid role_oid = GetRoleArgument(call, arguments, role_index);
  bool has_role = false;
  for (std::string name : SplitPrivilegeList(arguments[role_index + 1].GetBytes())) {
    // No membership has that option.
    const bool needs_option = RemoveSuffix(name, kGrantOption) || RemoveSuffix(name, " with admin option");
    if (name != "member" && name != "usage") ThrowUnknownPrivilege(name);
    const std::vector<Oid> oids =
        ListMemberships(GetCatalog(call), member_oid, /*needs_inheritance=*/name == "usage");
    has_role |= !needs_option && std::ranges::count(oids, role_oid) > 0;
  }
  return Value::FromBool(has_role);
}

Value HasActiveRowSecurity(const FunctionCall& call, const Value* arguments) {
  const Oid table_oid = GetObjectArgument(call, arguments, 0, SecuredKind::kTable);
  const CatalogSnapshot& catalog = GetCatalog(call);
  const Table* table = catalog.FindTable(table_oid);
  return Value::FromBool(table != nullptr &&
                         IsRowSecurityActive(catalog, *table, GetCurrentRoleOid(call.context), call.context));
}

// Each takes an optional role, an object, for has_column_privilege a column, and a list of privileges.
constexpr auto kFunctions = [] {
  constexpr std::pair<std::string_view, ScalarFunction> kNames[] = {
      {"has_table_privilege", HasPrivilege<SecuredKind::kTable>},
      {"has_any_column_privilege", HasPrivilege<SecuredKind::kTable>},
      {"has_sequence_privilege", HasPrivilege<SecuredKind::kSequence>},
      {"has_function_privilege", HasPrivilege<SecuredKind::kRoutine>},
      {"has_schema_privilege", HasPrivilege<SecuredKind::kSchema>},
      {"has_database_privilege", HasPrivilege<SecuredKind::kDatabase>},
      {"pg_has_role", HasRole}};
  std::array<Function, (std::size(kNames) + 2) * 6 + 2> functions;
  size_t count = 0;
  const auto add = [&](std::string_view name, ScalarFunction scalar, auto... middle_types) {
    functions[count++] = DefineScalar(name, {middle_types..., oid::kText}, oid::kBool, scalar).Stable();
    for (const Oid role_type : {oid::kName, oid::kOid})
      functions[count++] =
          DefineScalar(name, {role_type, middle_types..., oid::kText}, oid::kBool, scalar).Stable();
  };
  for (const Oid object_type : {oid::kText, oid::kOid}) {
    functions[count++] =
        DefineScalar("row_security_active", {object_type}, oid::kBool, HasActiveRowSecurity).Stable();
    for (const auto& [name, scalar] : kNames) add(name, scalar, object_type);
    for (const Oid column_type : {oid::kText, oid::kInt2})
      add("has_column_privilege", HasPrivilege<SecuredKind::kTable, true>, object_type, column_type);
  }
  return functions;
}();

}  // namespace

std::span<const Function> GetPrivilegeFunctions() { return kFunctions; }

}  // namespace tusker::sql
