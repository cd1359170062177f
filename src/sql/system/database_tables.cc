// The tables of pg_catalog that describe the database, its schemas and types.
#include "sql/catalog/index_methods.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/type_lookup.h"
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"
#include "sql/types/character_locale.h"
#include "sql/types/format.h"
#include "sql/types/range.h"

namespace tusker::sql {
namespace {

void ProduceDatabases(SystemScan& scan) {
  constexpr int kUtf8Encoding = 6;
  scan.AddRow({{"oid", kDatabaseOid},
               {"datname", scan.database_name},
               {"datdba", kOwnerRoleOid},
               {"datacl", scan.MakeAccessList(SecuredKind::kDatabase, kDatabaseOid)},
               {"encoding", kUtf8Encoding},
               {"datlocprovider", 'c'},
               {"datallowconn", true},
               {"datconnlimit", GetDatabaseConnectionLimit(scan.catalog)},
               {"dattablespace", kDefaultTablespaceOid},
               {"datcollate", "C"},
               {"datctype", GetCharacterLocaleName()}});
}

void ProduceTablespaces(SystemScan& scan) {
  scan.AddRow({{"oid", kDefaultTablespaceOid}, {"spcname", "pg_default"}, {"spcowner", kOwnerRoleOid}});
}

void ProduceAccessMethods(SystemScan& scan) {
  scan.AddRow({{"oid", kHeapAccessMethodOid}, {"amname", "heap"}, {"amtype", 't'}});
  for (const IndexMethodInfo& method : kIndexMethods)
    scan.AddRow({{"oid", method.oid}, {"amname", method.name}, {"amtype", 'i'}});
}

void ProduceOperatorClasses(SystemScan& scan) {
  for (const OperatorClass& each : GetOperatorClasses()) {
    const std::string_view extension = each.GetExtensionName();
    const auto installed = extension.empty() ? std::nullopt : FindInstalledExtension(scan.catalog, extension);
    if (!extension.empty() && !installed) continue;
    scan.AddRow({{"oid", each.oid},
                 {"opcmethod", GetMethodInfo(each.method).oid},
                 {"opcname", each.name},
                 {"opcnamespace", installed ? installed->schema->oid : kPgCatalogSchemaOid},
                 {"opcowner", kOwnerRoleOid},
                 {"opcintype", each.type},
                 {"opcdefault", each.is_default}});
  }
}

void ProduceExtensions(SystemScan& scan) {
  for (const auto& [extension, schema] : ListInstalledExtensions(scan.catalog)) {
    scan.AddRow({{"oid", extension->oid},
                 {"extname", extension->name},
                 {"extowner", kOwnerRoleOid},
                 {"extnamespace", schema->oid},
                 {"extversion", FindAvailableExtension(extension->name)->version}});
  }
}

void ProduceAvailableExtensions(SystemScan& scan) {
  for (const AvailableExtension& extension : GetAvailableExtensions()) {
    scan.AddRow(
        {{"name", extension.name},
         {"default_version", extension.version},
         {"installed_version",
          scan.MakeTextOrNull(FindInstalledExtension(scan.catalog, extension.name) ? extension.version : "")},
         {"comment", extension.description}});
  }
}

void ProduceCollations(SystemScan& scan) {
  for (const Collation& collation : kCollations) {
    scan.AddRow({{"oid", collation.oid},
                 {"collname", collation.name},
                 {"collnamespace", kPgCatalogSchemaOid},
                 {"collowner", kOwnerRoleOid},
                 {"collprovider", collation.oid == kDefaultCollationOid ? 'd' : 'c'},
                 {"collisdeterministic", true},
                 {"collencoding", -1},
                 {"collcollate", "C"},
                 {"collctype", "C"}});
  }
}

void ProduceSchemas(SystemScan& scan) {
  for (const auto& [oid, schema] : scan.catalog.GetSchemas()) {
    scan.AddRow({{"oid", oid},
                 {"nspname", schema->name},
                 {"nspowner", schema->owner_oid},
                 {"nspacl", scan.MakeAccessList(SecuredKind::kSchema, oid, schema->name == "public")}});
  }
}

// `relation` is the table, view, composite type or domain that defines `type`, if any.
void AddType(SystemScan& scan, Oid type, std::string_view name, Oid schema_oid,
             const Table* relation = nullptr) {
  const bool is_array = name.starts_with('_') && IsArrayType(type);
  const Column* base =
      relation != nullptr && relation->kind == TableKind::kDomain ? relation->columns.data() : nullptr;
  const Oid base_type = base != nullptr ? base->type_oid : type;
  const Column* domain = is_array ? nullptr : base;
  const int16_t length = GetTypeLength(is_array ? type : base_type);
  const char category = GetTypeCategory(is_array ? type : base_type);
  const Value default_text =
      scan.MakeTextOrNull(domain != nullptr ? scan.formatter.FormatDefault(*domain) : "");
  scan.AddRow({{"oid", type},
               {"typname", name},
               {"typnamespace", schema_oid},
               {"typowner", kOwnerRoleOid},
               {"typlen", length},
               {"typbyval", length > 0 && length <= 8},
               {"typrelid", relation != nullptr && base == nullptr && !is_array ? relation->oid : 0},
               {"typnotnull", domain != nullptr && domain->is_not_null},
               {"typbasetype", domain != nullptr ? domain->GetType().GetDeclared().oid : 0},
               {"typndims", domain != nullptr ? domain->dimension_count : 0},
               {"typdefaultbin", default_text},
               {"typdefault", default_text},
               {"typtype", domain != nullptr                    ? 'd'
                           : IsCompositeType(type)              ? 'c'
                           : IsEnumType(type)                   ? 'e'
                           : IsRangeType(type)                  ? 'r'
                           : IsMultirangeType(type)             ? 'm'
                           : category == 'P' || category == 'X' ? 'p'
                                                                : 'b'},
               {"typcategory", category},
               {"typispreferred", IsPreferredType(type)},
               {"typisdefined", true},
               {"typdelim", ','},
               {"typelem", GetElementType(type)},
               {"typarray", is_array ? 0 : GetArrayType(type)},
               {"typinput", is_array ? kArrayInputFunctionOid : 0},
               {"typalign", 'i'},
               {"typstorage", GetStorageCode(is_array ? type : base_type)},
               {"typtypmod", domain != nullptr ? domain->GetType().GetDeclared().typmod : -1},
               {"typcollation", GetCollationOid(base_type)}});
}

void ProduceTypes(SystemScan& scan) {
  for (const TypeInfo& type : GetBuiltinTypes()) AddType(scan, type.oid, type.name, kPgCatalogSchemaOid);
  for (const auto& [oid, type] : scan.catalog.GetUserTypes()) {
    AddType(scan, oid, type->name, type->schema_oid);
    AddType(scan, GetArrayType(oid), "_" + type->name, type->schema_oid);
  }
  for (const auto& [oid, table] : scan.catalog.GetTables()) {
    if (table->kind == TableKind::kSequence) continue;
    AddType(scan, GetRelationType(oid), table->name, table->schema_oid, table.get());
    AddType(scan, GetArrayType(GetRelationType(oid)), "_" + table->name, table->schema_oid, table.get());
  }
}

void ProduceEnumLabels(SystemScan& scan) {
  Oid label_oid = Oid{1} << 31;  // Labels have no stored OID. SQLAlchemy orders them by it.
  for (const auto& [oid, type] : scan.catalog.GetUserTypes()) {
    double sort_order = 0;
    for (const EnumLabel& label : type->labels) {
      scan.AddRow({{"oid", ++label_oid},
                   {"enumtypid", oid},
                   {"enumsortorder", Value::FromFloat(++sort_order)},
                   {"enumlabel", label.name}});
    }
  }
}

void ProduceRanges(SystemScan& scan) {
  for (const RangeType& type : kRangeTypes) {
    scan.AddRow({{"rngtypid", type.oid},
                 {"rngsubtype", type.subtype},
                 {"rngmultitypid", type.multirange},
                 {"rngsubopc", FindOperatorClass(IndexMethod::kBtree, {.type_oid = type.subtype})->oid}});
  }
}

constexpr SystemProducer kProducers[] = {
    {"pg_range", ProduceRanges},
    {"pg_database", ProduceDatabases},
    {"pg_tablespace", ProduceTablespaces},
    {"pg_am", ProduceAccessMethods},
    {"pg_opclass", ProduceOperatorClasses},
    {"pg_extension", ProduceExtensions},
    {"pg_available_extensions", ProduceAvailableExtensions},
    {"pg_collation", ProduceCollations},
    {"pg_namespace", ProduceSchemas},
    {"pg_type", ProduceTypes},
    {"pg_enum", ProduceEnumLabels},
};

}  // namespace

std::span<const SystemProducer> GetDatabaseProducers() { return kProducers; }

}  // namespace tusker::sql
