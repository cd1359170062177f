#include "sql/catalog/routine.h"

#include <algorithm>

#include "sql/catalog/object_names.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/type_lookup.h"
#include "sql/types/format.h"

namespace tusker::sql {

std::vector<RoutineType> Routine::GetInputTypes() const {
  std::vector<RoutineType> types;
  for (const RoutineParameter& parameter : parameters) {
    if (IsInputMode(parameter.mode)) types.push_back(parameter.type);
  }
  return types;
}

bool Routine::UsesType(Oid object_oid) const {
  const auto is_match = [&](RoutineType type) {
    return type.table_oid == object_oid || GetTypeObjectOid(type.GetDeclaredOid()) == object_oid;
  };
  return is_match(result_type) ||
         std::any_of(parameters.begin(), parameters.end(),
                     [&](const auto& parameter) { return is_match(parameter.type); });
}

size_t Routine::EstimateMemoryBytes() const {
  size_t bytes = 2 * sizeof(Routine) + body.size() + comment.size();
  for (const RoutineParameter& parameter : parameters)
    bytes += sizeof parameter + parameter.default_expression.size();
  for (const ViewDependency& dependency : body_dependencies)
    bytes += sizeof dependency + dependency.used_columns.size() * sizeof(int);
  for (const auto& setting : settings) bytes += sizeof setting + setting.second.size();
  return bytes;
}

RoutineType MakeRoutineType(const CatalogSnapshot& catalog, Oid declared_oid) {
  const Type type = ResolveType(catalog, declared_oid);
  if (type.domain == 0 && IsCompositeType(type.oid)) return {oid::kRecord, GetTypeObjectOid(type.oid)};
  return {type.oid, 0, type.domain};
}

std::vector<RowField> GetRowFields(const Table& table) {
  std::vector<RowField> fields;
  for (const Column& column : table.columns) {
    if (!column.is_dropped)
      fields.push_back({.name = column.name,
                        .type = column.GetType(),
                        .has_ascii_collation = column.collation_oid != 0 && column.HasAsciiCollation(),
                        .table_oid = table.oid,
                        .has_default_collation = column.collation_oid == kDefaultCollationOid});
  }
  return fields;
}

int GetFieldColumnIndex(const Table& table, size_t field_index) {
  for (int index = 0;; ++index) {
    if (!table.columns[index].is_dropped && field_index-- == 0) return index;
  }
}

std::vector<const Routine*> FindRoutines(const CatalogSnapshot& catalog, std::string_view schema_name,
                                         std::string_view name, SearchPath search_path) {
  if (!schema_name.empty()) {
    const Schema* schema = catalog.FindSchema(schema_name, search_path);
    search_path = schema == nullptr ? SearchPath() : SearchPath(&schema->oid, 1);
  }
  std::vector<const Routine*> routines;
  for (const Oid schema_oid : search_path) {
    if (schema_name.empty() && IsTemporarySchema(catalog, schema_oid)) continue;
    for (const auto& [oid, routine] : catalog.GetRoutines()) {
      if (routine->schema_oid == schema_oid && routine->name == name) routines.push_back(routine.get());
    }
  }
  return routines;
}

bool IsRoutineVisible(const CatalogSnapshot& catalog, const Routine& routine, SearchPath search_path) {
  for (const Routine* candidate : FindRoutines(catalog, "", routine.name, search_path)) {
    if (candidate->GetInputTypes() == routine.GetInputTypes()) return candidate->oid == routine.oid;
  }
  return false;
}

std::string FormatRoutineName(const CatalogSnapshot& catalog, const Routine& routine,
                              SearchPath search_path) {
  return IsRoutineVisible(catalog, routine, search_path)
             ? QuoteIdentifier(routine.name)
             : FormatQualifiedName(catalog, routine.schema_oid, routine.name);
}

std::string FormatRoutineType(const CatalogSnapshot& catalog, RoutineType type, SearchPath search_path) {
  const Oid declared = type.GetDeclaredOid();
  if (const std::optional<std::string> name = FormatUserTypeName(catalog, declared, search_path))
    return *name + (IsArrayType(declared) ? "[]" : "");
  if (type.table_oid != 0 && catalog.FindTable(type.table_oid) != nullptr)
    return FormatRelationName(catalog, type.table_oid, search_path);
  return FormatTypeName(type.oid);
}

std::string FormatRoutineSignature(const CatalogSnapshot& catalog, const Routine& routine,
                                   SearchPath search_path) {
  std::string types;
  for (const RoutineType type : routine.GetInputTypes())
    types += (types.empty() ? "" : ",") + FormatRoutineType(catalog, type, search_path);
  return FormatRoutineName(catalog, routine, search_path) + "(" + types + ")";
}

}  // namespace tusker::sql
