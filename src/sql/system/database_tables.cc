// The tables of pg_catalog that describe the database, its owner, schemas and types.
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"
#include "sql/types/character_locale.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

void ProduceDatabases(SystemScan& scan) {
  constexpr int kUtf8Encoding = 6;
  scan.AddRow({{"oid", kDatabaseOid},
               {"datname", scan.database_name},
               {"datdba", kOwnerRoleOid},
               {"encoding", kUtf8Encoding},
               {"datlocprovider", 'c'},
               {"datallowconn", true},
               {"datconnlimit", -1},
               {"dattablespace", kDefaultTablespaceOid},
               {"datcollate", "C"},
               {"datctype", GetCharacterLocaleName()}});
}

void ProduceDatabaseSettings(SystemScan& scan) {
  std::vector<std::string> settings;
  for (const auto& [name, value] : scan.catalog.GetDatabaseSettings()) settings.push_back(name + "=" + value);
  if (!settings.empty())
    scan.AddRow({{"setdatabase", kDatabaseOid}, {"setconfig", scan.MakeTextArray(settings)}});
}

void ProduceRoles(SystemScan& scan) {
  scan.AddRow({{"rolname", scan.owner_name},
               {"rolinherit", true},
               {"rolcanlogin", true},
               {"rolconnlimit", -1},
               {"rolpassword", "********"},
               {"oid", kOwnerRoleOid}});
}

void ProduceUsers(SystemScan& scan) {
  scan.AddRow({{"usename", scan.owner_name}, {"usesysid", kOwnerRoleOid}, {"passwd", "********"}});
}

void ProduceTablespaces(SystemScan& scan) {
  scan.AddRow({{"oid", kDefaultTablespaceOid}, {"spcname", "pg_default"}, {"spcowner", kOwnerRoleOid}});
}

void ProduceAccessMethods(SystemScan& scan) {
  scan.AddRow({{"oid", kHeapAccessMethodOid}, {"amname", "heap"}, {"amtype", 't'}});
  scan.AddRow({{"oid", kBtreeAccessMethodOid}, {"amname", "btree"}, {"amtype", 'i'}});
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
  // pg_dump expects these privileges on the schema "public", and dumps any difference as GRANT or REVOKE.
  const std::string owner = QuoteIdentifier(scan.owner_name);
  const std::string public_privileges[] = {owner + "=UC/" + owner, "=U/" + owner};
  for (const auto& [oid, schema] : scan.catalog.GetSchemas()) {
    scan.AddRow({{"oid", oid},
                 {"nspname", schema->name},
                 {"nspowner", schema->owner_oid},
                 {"nspacl", schema->name == "public" ? scan.MakeTextArray(public_privileges, oid::kAclitem)
                                                     : Value()}});
  }
}

void AddType(SystemScan& scan, Oid type, std::string_view name, Oid schema_oid) {
  const int16_t length = GetTypeLength(type);
  const char category = GetTypeCategory(type);
  const bool is_array = name.starts_with('_') && IsArrayType(type);
  scan.AddRow({{"oid", type},
               {"typname", name},
               {"typnamespace", schema_oid},
               {"typowner", kOwnerRoleOid},
               {"typlen", length},
               {"typbyval", length > 0 && length <= 8},
               {"typtype", IsEnumType(type)                     ? 'e'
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
               {"typstorage", GetStorageCode(type)},
               {"typtypmod", -1},
               {"typcollation", GetCollationOid(type)}});
}

void ProduceTypes(SystemScan& scan) {
  for (const TypeInfo& type : GetBuiltinTypes()) AddType(scan, type.oid, type.name, kPgCatalogSchemaOid);
  for (const auto& [oid, type] : scan.catalog.GetEnums()) {
    AddType(scan, oid, type->name, type->schema_oid);
    AddType(scan, GetArrayType(oid), "_" + type->name, type->schema_oid);
  }
}

void ProduceEnumLabels(SystemScan& scan) {
  Oid label_oid = Oid{1} << 31;  // Labels have no stored OID. SQLAlchemy orders them by it.
  for (const auto& [oid, type] : scan.catalog.GetEnums()) {
    double sort_order = 0;
    for (const EnumLabel& label : type->labels) {
      scan.AddRow({{"oid", ++label_oid},
                   {"enumtypid", oid},
                   {"enumsortorder", Value::FromFloat(++sort_order)},
                   {"enumlabel", label.name}});
    }
  }
}

constexpr SystemProducer kProducers[] = {
    {"pg_database", ProduceDatabases},
    {"pg_db_role_setting", ProduceDatabaseSettings},
    {"pg_roles", ProduceRoles},
    {"pg_user", ProduceUsers},
    {"pg_tablespace", ProduceTablespaces},
    {"pg_am", ProduceAccessMethods},
    {"pg_collation", ProduceCollations},
    {"pg_namespace", ProduceSchemas},
    {"pg_type", ProduceTypes},
    {"pg_enum", ProduceEnumLabels},
};

}  // namespace

std::span<const SystemProducer> GetDatabaseProducers() { return kProducers; }

}  // namespace tusker::sql
