#include "sql/catalog/catalog_function_context.h"

#include <algorithm>

#include "common/error.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/object_names.h"
#include "sql/types/format.h"

namespace tusker::sql {

const CatalogSnapshot& CatalogFunctionContext::GetCatalogSnapshot() {
  const std::shared_ptr<const CatalogSnapshot>& current = GetCatalogTransaction().GetListedSnapshot();
  if (snapshots_.empty() || snapshots_.back() != current) snapshots_.push_back(current);
  return *current;
}

std::vector<Oid> CatalogFunctionContext::GetSearchPathOids() {
  return GetCatalogSnapshot().ResolveSearchPath(GetSearchPathSetting(), GetUserName());
}

const std::vector<EnumLabel>* CatalogFunctionContext::FindEnumLabels(Oid enum_type) {
  const EnumType* type = GetCatalogSnapshot().FindEnum(enum_type);
  return type == nullptr ? nullptr : &type->labels;
}

std::optional<Oid> CatalogFunctionContext::FindObjectOid(Oid alias_type, std::string_view name) {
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
    const Oid relation_oid = catalog.FindRelationOid(schema_name, object_name, GetSearchPathOids());
    if (relation_oid != 0) return relation_oid;
  } else if (alias_type == oid::kRegtype) {
    if (const EnumType* type = catalog.FindEnum(schema_name, object_name, GetSearchPathOids())) {
      return type->oid;
    }
  } else if (alias_type == oid::kRegnamespace) {
    if (const Schema* schema = catalog.FindSchema(object_name)) return schema->oid;
  } else if (alias_type == oid::kRegrole && object_name == GetUserName()) {
    return kOwnerRoleOid;
  } else if (alias_type == oid::kRegproc && object_name == "array_in") {
    return kArrayInputFunctionOid;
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
    if (const EnumType* type = catalog.FindEnum(object)) {
      return FormatEnumName(catalog, *type, GetSearchPathOids());
    }
  } else if (alias_type == oid::kRegnamespace) {
    if (const Schema* schema = catalog.FindSchema(object)) return QuoteIdentifier(schema->name);
  } else if (alias_type == oid::kRegrole && object == kOwnerRoleOid) {
    return QuoteIdentifier(GetUserName());
  } else if (alias_type == oid::kRegproc && object == kArrayInputFunctionOid) {
    return "array_in";
  }
  return std::nullopt;
}

std::vector<std::string> CatalogFunctionContext::GetSearchPath(bool include_implicit) {
  const CatalogSnapshot& catalog = GetCatalogSnapshot();
  std::vector<Oid> path = catalog.ResolveSearchPath(GetSearchPathSetting(), GetUserName());
  if (include_implicit && std::count(path.begin(), path.end(), kPgCatalogSchemaOid) == 0) {
    path.insert(path.begin(), kPgCatalogSchemaOid);
  }
  std::vector<std::string> names;
  for (const Oid schema_oid : path) names.push_back(catalog.FindSchema(schema_oid)->name);
  return names;
}

int64_t CatalogFunctionContext::AdvanceSequence(Oid sequence) {
  return GetCatalogTransaction().AdvanceSequence(GetSequence(sequence));
}

void CatalogFunctionContext::SetSequenceValue(Oid sequence, int64_t value, bool is_called) {
  GetCatalogTransaction().SetSequencePosition(GetSequence(sequence), {value, is_called});
}

const Table& CatalogFunctionContext::GetSequence(Oid sequence) {
  const CatalogSnapshot& catalog = GetCatalogSnapshot();
  const Table* table = catalog.FindTable(sequence);
  if (table != nullptr && table->kind == TableKind::kSequence) return *table;
  const std::optional<RelationName> relation = FindRelationName(catalog, sequence);
  if (!relation.has_value()) {
    ThrowError(sqlstate::kUndefinedTable, "could not open relation with OID {}", sequence);
  }
  ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", relation->name);
}

}  // namespace tusker::sql
