#include "sql/catalog/type_lookup.h"

#include <absl/container/flat_hash_set.h>

#include "common/error.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

Oid FindTypeInSchema(const CatalogSnapshot& catalog, Oid schema_oid, std::string_view name) {
  if (const UserType* type = catalog.FindUserType("", name, {&schema_oid, 1})) return type->oid;
  const Table* table = catalog.FindDomain(schema_oid, name);
  if (table == nullptr) table = catalog.FindTable(catalog.FindRelationOid(schema_oid, name));
  const bool has_type =
      table != nullptr && table->kind != TableKind::kSequence && table->kind != TableKind::kVirtual;
  return has_type ? GetRelationType(table->oid) : 0;
}

struct CompositeFields final : DerivedState::Base {
  std::vector<CompositeField> fields;
};

}  // namespace

Oid FindUserTypeOid(const CatalogSnapshot& catalog, std::string_view schema_name, std::string_view name,
                    SearchPath search_path) {
  if (!schema_name.empty()) {
    const Schema* schema = catalog.FindSchema(schema_name, search_path);
    search_path = schema == nullptr ? SearchPath() : SearchPath(&schema->oid, 1);
  }
  for (const Oid schema_oid : search_path) {
    if (const Oid type = FindTypeInSchema(catalog, schema_oid, name); type != 0) return type;
    if (const Oid element = name.starts_with('_') ? FindTypeInSchema(catalog, schema_oid, name.substr(1)) : 0;
        element != 0)
      return GetArrayType(element);
  }
  return 0;
}

const Table* FindTypeRelation(const CatalogSnapshot& catalog, Oid type) {
  const Table* table = type < oid::kFirstRelationType ? nullptr : catalog.FindTable(GetTypeObjectOid(type));
  return table == nullptr || table->kind == TableKind::kSequence ? nullptr : table;
}

std::optional<RelationName> FindTypeName(const CatalogSnapshot& catalog, Oid type) {
  if (const UserType* user_type = catalog.FindUserType(type))
    return RelationName{user_type->schema_oid, user_type->name};
  const Table* table = FindTypeRelation(catalog, type);
  return table == nullptr ? std::nullopt : std::optional(RelationName{table->schema_oid, table->name});
}

std::optional<std::string> FormatUserTypeName(const CatalogSnapshot& catalog, Oid type,
                                              SearchPath search_path) {
  const std::optional<RelationName> name = FindTypeName(catalog, type);
  if (!name) return std::nullopt;
  const bool is_visible = FindUserTypeOid(catalog, "", name->name, search_path) == (type & ~Oid{1}) &&
                          FindBuiltinType(name->name) == nullptr;
  return is_visible ? QuoteIdentifier(name->name)
                    : FormatQualifiedName(catalog, name->schema_oid, name->name);
}

Type ResolveType(const CatalogSnapshot& catalog, Oid type) {
  const Table* domain = FindTypeRelation(catalog, type);
  if (domain == nullptr || domain->kind != TableKind::kDomain) return type;
  const Column& base = domain->columns[0];
  if (!IsArrayType(type)) return {base.type_oid, base.typmod, type};
  if (IsArrayType(base.type_oid)) ThrowNotSupported("an array of a domain over an array");
  return {GetArrayType(base.type_oid), base.typmod, type};
}

bool ContainsType(const CatalogSnapshot& catalog, Type type, Oid object_oid) {
  if (type.GetDeclared().oid < oid::kFirstUser) return false;
  absl::flat_hash_set<Oid> visited_oids;
  for (std::vector<Oid> pending = {type.GetDeclared().oid}; !pending.empty();) {
    const Oid next = pending.back();
    pending.pop_back();
    if (GetTypeObjectOid(next) == object_oid) return true;
    const Table* table = FindTypeRelation(catalog, next);
    if (table == nullptr || !visited_oids.insert(table->oid).second) continue;
    for (const Column& column : table->columns) pending.push_back(column.GetType().GetDeclared().oid);
  }
  return false;
}

bool HasDomainConstraints(const CatalogSnapshot& catalog, Oid domain) {
  for (const Table* table = nullptr; (table = FindTypeRelation(catalog, domain)) != nullptr;
       domain = table->columns[0].domain_oid) {
    if (table->columns[0].is_not_null || !table->constraints.empty()) return true;
  }
  return false;
}

std::span<const CompositeField> GetCompositeFields(const Table& table) {
  const DerivedState::Base* state = table.composite_fields.Get();
  if (state == nullptr) {
    auto built = std::make_unique<CompositeFields>();
    for (const Column& column : table.columns) {
      if (!column.is_dropped) built->fields.push_back({column.name, column.GetType()});
    }
    state = table.composite_fields.Install(std::move(built));
  }
  return static_cast<const CompositeFields*>(state)->fields;
}

}  // namespace tusker::sql
