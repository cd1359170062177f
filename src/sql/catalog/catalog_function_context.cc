#include "sql/catalog/catalog_function_context.h"

#include <algorithm>

#include "common/error.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/type_lookup.h"
#include "sql/types/format.h"
#include "sql/types/text.h"
#include "transaction/transaction.h"

namespace tusker::sql {

namespace {

const CatalogSnapshot& RetainSnapshot(const std::shared_ptr<const CatalogSnapshot>& snapshot,
                                      auto& retained) {
  // The listed and the latest one alternate.
  if (std::count(retained.end() - std::min<ptrdiff_t>(std::ssize(retained), 2), retained.end(), snapshot) ==
      0)
    retained.push_back(snapshot);
  return *snapshot;
}

}  // namespace

const CatalogSnapshot& CatalogFunctionContext::GetCatalogSnapshot() {
  return RetainSnapshot(GetCatalogTransaction().GetListedSnapshot(), snapshots_);
}

const CatalogSnapshot& CatalogFunctionContext::GetLatestCatalogSnapshot() {
  return RetainSnapshot(GetCatalogTransaction().GetSnapshot(), snapshots_);
}

std::vector<Oid> CatalogFunctionContext::GetSearchPathOids() {
  return GetCatalogSnapshot().ResolveSearchPath(GetSearchPathSetting(), GetUserName());
}

bool CatalogFunctionContext::IsTemporarySchemaFirst() {
  for (const std::string& name :
       SplitIdentifiers(FindSetting("search_path").value_or(""), ',').value_or(std::vector<std::string>())) {
    if (name == kTemporarySchemaAlias) return true;
    if (GetCatalogSnapshot().FindSchema(name == "$user" ? GetUserName() : name) != nullptr)
      return name == GetTemporarySchemaName();
  }
  return false;
}

const std::vector<EnumLabel>* CatalogFunctionContext::FindEnumLabels(Oid enum_type) {
  const UserType* type = GetCatalogSnapshot().FindUserType(enum_type);
  return type == nullptr ? nullptr : &type->labels;
}

std::span<const CompositeField> CatalogFunctionContext::GetCompositeFields(Oid composite_type) {
  const Table* table = FindTypeRelation(GetCatalogSnapshot(), composite_type);
  if (table == nullptr || table->kind == TableKind::kDomain)
    return TypeContext::GetCompositeFields(composite_type);
  return sql::GetCompositeFields(*table);
}

// `text` is name(type, ...).
std::optional<Oid> CatalogFunctionContext::FindRoutineBySignature(std::string_view text) {
  text = TrimSpace(text);
  const size_t name_size = text.find('(');
  const std::optional<std::vector<std::string>> parts = SplitIdentifiers(text.substr(0, name_size), '.');
  if (name_size == std::string_view::npos || !text.ends_with(')') || !parts.has_value() || parts->empty())
    ThrowInvalidSyntax("regprocedure", text);
  std::vector<RoutineType> types;
  memory::Arena arena;
  for (std::string_view rest = text.substr(name_size + 1); !rest.empty() && TrimSpace(rest) != ")";) {
    const size_t size = std::min(rest.find(','), rest.size() - 1);
    const std::string_view type_name = TrimSpace(rest.substr(0, size));
    const bool may_be_table =
        type_name.find_first_of(" ([") == std::string_view::npos && FindBuiltinType(type_name) == nullptr;
    if (const std::optional<Oid> table_oid =
            may_be_table ? FindObjectOid(oid::kRegclass, type_name) : std::nullopt) {
      types.push_back({oid::kRecord, *table_oid});
    } else {
      types.push_back(MakeRoutineType(GetCatalogSnapshot(),
                                      ParseText(oid::kRegtype, type_name, *this, arena).GetInteger()));
    }
    rest.remove_prefix(size + 1);
  }
  const std::string schema_name = parts->size() > 1 ? (*parts)[parts->size() - 2] : "";
  for (const Routine* routine :
       FindRoutines(GetCatalogSnapshot(), schema_name, parts->back(), GetSearchPathOids())) {
    if (routine->GetInputTypes() == types) return routine->oid;
  }
  return std::nullopt;
}

std::optional<Oid> CatalogFunctionContext::FindObjectOid(Oid alias_type, std::string_view name) {
  if (alias_type == oid::kRegprocedure)
    return name == "array_in(cstring,oid,integer)" ? kArrayInputFunctionOid : FindRoutineBySignature(name);
  const std::optional<std::vector<std::string>> parts = SplitIdentifiers(name, '.');
  if (!parts.has_value() || parts->empty()) ThrowError(sqlstate::kInvalidName, "invalid name syntax");
  if (parts->size() > 3) {
    ThrowError(sqlstate::kSyntaxError, "improper relation name (too many dotted names): {}", name);
  }
  if (parts->size() == 3 && parts->front() != GetDatabaseName()) {
    ThrowNotSupported("a reference to another database");
  }
  const std::string& object_name = parts->back();
  const std::string schema_name = parts->size() > 1 ? (*parts)[parts->size() - 2] : "";
  const CatalogSnapshot& catalog = GetCatalogSnapshot();
  if (alias_type == oid::kRegclass) {
    std::vector<Oid> search_path = GetSearchPathOids();
    std::optional<PrivilegeChecker> checker;
    if (!IsOwnerCurrent() && !is_acting_for_definition) {
      checker.emplace(catalog, *this);
      // As in PostgreSQL, an unqualified name is not looked up in a schema that the role cannot use.
      std::erase_if(search_path, [&](Oid schema_oid) {
        return (checker->GetPrivileges(SecuredKind::kSchema, schema_oid) & privilege::kUsage) == 0;
      });
    }
    const Oid relation_oid = catalog.FindRelationOid(schema_name, object_name, search_path);
    if (relation_oid != 0 && checker.has_value())
      checker->RequireSchemaUsage(FindRelationName(catalog, relation_oid)->schema_oid);
    if (relation_oid != 0) return relation_oid;
  } else if (alias_type == oid::kRegtype) {
    if (const Oid type = FindUserTypeOid(catalog, schema_name, object_name, GetSearchPathOids()); type != 0)
      return type;
  } else if (alias_type == oid::kRegnamespace) {
    if (const Schema* schema = catalog.FindSchema(object_name)) return schema->oid;
  } else if (alias_type == oid::kRegrole) {
    return FindRoleOid(catalog, object_name, *this);
  } else if (alias_type == oid::kRegproc && object_name == "array_in") {
    return kArrayInputFunctionOid;
  } else if (alias_type == oid::kRegproc) {
    const std::vector<const Routine*> routines =
        FindRoutines(catalog, schema_name, object_name, GetSearchPathOids());
    if (routines.size() > 1)
      ThrowError(sqlstate::kAmbiguousFunction, "more than one function named \"{}\"", name);
    if (!routines.empty()) return routines[0]->oid;
  }
  return std::nullopt;
}

std::optional<std::string> CatalogFunctionContext::FindObjectName(Oid alias_type, Oid object) {
  const CatalogSnapshot& catalog = GetCatalogSnapshot();
  if (alias_type == oid::kRegclass) {
    if (FindRelationName(catalog, object).has_value()) {
      return FormatRelationName(catalog, object, GetSearchPathOids());
    }
  } else if (alias_type == oid::kRegtype) {
    if (object >= oid::kFirstUser) return FormatUserTypeName(catalog, object, GetSearchPathOids());
    if (catalog.FindTable(object) != nullptr) return FindObjectName(oid::kRegclass, object);
  } else if (alias_type == oid::kRegnamespace) {
    if (const Schema* schema = catalog.FindSchema(object)) return QuoteIdentifier(schema->name);
  } else if (alias_type == oid::kRegrole) {
    if (const std::optional<std::string> name = FindRoleName(catalog, object, *this))
      return QuoteIdentifier(*name);
  } else if (alias_type == oid::kRegproc && object == kArrayInputFunctionOid) {
    return "array_in";
  } else if (const Routine* routine = catalog.FindRoutine(object)) {
    if (alias_type == oid::kRegproc) return FormatRoutineName(catalog, *routine, GetSearchPathOids());
    if (alias_type == oid::kRegprocedure)
      return FormatRoutineSignature(catalog, *routine, GetSearchPathOids());
  }
  return std::nullopt;
}

std::vector<std::string> CatalogFunctionContext::GetSearchPath(bool include_implicit) {
  const CatalogSnapshot& catalog = GetCatalogSnapshot();
  std::vector<Oid> path = catalog.ResolveSearchPath(GetSearchPathSetting(), GetUserName());
  const bool is_temporary_first = IsTemporarySchemaFirst();
  if (!include_implicit && !is_temporary_first)
    std::erase_if(path, [&](Oid oid) { return IsTemporarySchema(catalog, oid); });
  if (include_implicit && std::count(path.begin(), path.end(), kPgCatalogSchemaOid) == 0) {
    path.insert(path.begin(), kPgCatalogSchemaOid);
  }
  std::vector<std::string> names;
  for (const Oid schema_oid : path) names.push_back(catalog.FindSchema(schema_oid)->name);
  // The schema gets its own name with its first object.
  if (is_temporary_first && GetTemporarySchemaName().empty())
    names.emplace(names.begin() + (include_implicit && path[0] == kPgCatalogSchemaOid ? 1 : 0),
                  kTemporarySchemaAlias);
  return names;
}

int64_t CatalogFunctionContext::AdvanceSequence(Oid sequence) {
  return GetCatalogTransaction().AdvanceSequence(
      LockSequence(sequence, privilege::kUsage | privilege::kUpdate));
}

void CatalogFunctionContext::SetSequenceValue(Oid sequence, int64_t value, bool is_called) {
  GetCatalogTransaction().SetSequencePosition(LockSequence(sequence, privilege::kUpdate), {value, is_called});
}

// ALTER SEQUENCE gives the sequence a new counter, so the old one must not move while that is uncommitted.
const Table& CatalogFunctionContext::LockSequence(Oid sequence, PrivilegeMask sufficient_privileges) {
  GetCatalogTransaction().GetTransaction().LockTable(sequence, transaction::TableLockMode::kRowExclusive);
  return GetSequence(sequence, sufficient_privileges);
}

const Table& CatalogFunctionContext::GetSequence(Oid sequence, PrivilegeMask sufficient_privileges) {
  const CatalogSnapshot& catalog = GetCatalogSnapshot();
  const Table* table = catalog.FindTable(sequence);
  if (table != nullptr && table->kind == TableKind::kSequence) {
    if (!IsOwnerCurrent())
      PrivilegeChecker(GetLatestCatalogSnapshot(), *this)
          .RequireSequenceAccess(*table, sufficient_privileges);
    return *table;
  }
  const std::optional<RelationName> relation = FindRelationName(catalog, sequence);
  if (!relation.has_value()) {
    ThrowError(sqlstate::kUndefinedTable, "could not open relation with OID {}", sequence);
  }
  ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", relation->name);
}

}  // namespace tusker::sql
