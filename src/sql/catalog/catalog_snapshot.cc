#include "sql/catalog/catalog_snapshot.h"

#include <algorithm>
#include <atomic>

#include "common/error.h"
#include "pgwire/read_only_option.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/virtual_table.h"
#include "sql/functions/extensions/extensions.h"

namespace tusker::sql {
namespace {

uint64_t AllocateVersion() {
  static std::atomic<uint64_t> last_version{0};
  return last_version.fetch_add(1) + 1;
}

template <typename T>
const T* FindIn(const CatalogSnapshot::OidMap<T>& objects, Oid oid) {
  const std::shared_ptr<const T>* object = objects.Find(oid);
  return object == nullptr ? nullptr : object->get();
}

template <typename T>
void ApplyTo(CatalogSnapshot::OidMap<T>& objects, const CatalogChange& change) {
  if (change.object == nullptr) {
    objects.Erase(change.oid);
  } else {
    objects.Put(change.oid, std::static_pointer_cast<const T>(change.object));
  }
}

// Whether PostgreSQL has, or may have, a system table that Tusker lacks under this name.
bool IsUnsupportedSystemTable(std::string_view schema_name, std::string_view name) {
  constexpr std::string_view kPrefixes[] = {"pg_stat",
                                            "pg_timezone_",
                                            "pg_available_",
                                            "pg_replication_",
                                            "pg_authid",
                                            "pg_shadow",
                                            "pg_group",
                                            "pg_rules",
                                            "pg_prepared_xacts",
                                            "pg_file_settings",
                                            "pg_hba_file_rules",
                                            "pg_ident_file_mappings",
                                            "pg_config",
                                            "pg_shmem_allocations",
                                            "pg_backend_memory_contexts",
                                            "pg_user_mapping",
                                            "pg_ts_config_map",
                                            "pg_parameter_acl",
                                            "pg_subscription_rel",
                                            "pg_publication_tables"};
  return schema_name == "information_schema" ||
         ((schema_name.empty() || schema_name == "pg_catalog") &&
          std::any_of(std::begin(kPrefixes), std::end(kPrefixes),
                      [&](std::string_view prefix) { return name.starts_with(prefix); }));
}

}  // namespace

CatalogSnapshot::CatalogSnapshot(const VirtualTableRegistry& virtual_tables)
    : version_(AllocateVersion()), virtual_tables_(&virtual_tables) {
  const Schema initial_schemas[] = {
      {.oid = kPgCatalogSchemaOid, .name = "pg_catalog", .comment = "system catalog schema"},
      {.oid = kPublicSchemaOid, .name = "public", .comment = "standard public schema"},
      {.oid = kInformationSchemaOid, .name = "information_schema"},
  };
  for (const Schema& schema : initial_schemas) schemas_.Put(schema.oid, std::make_shared<Schema>(schema));
}

std::vector<Oid> CatalogSnapshot::ResolveSearchPath(std::string_view setting,
                                                    std::string_view user_name) const {
  // The read-only role is not stored. It finds the same tables as the owner.
  if (user_name.ends_with(pgwire::kReadOnlyUserSuffix) && FindRole(user_name) == nullptr)
    user_name.remove_suffix(pgwire::kReadOnlyUserSuffix.size());
  std::vector<Oid> path;
  for (const std::string& name : SplitIdentifiers(setting, ',').value_or(std::vector<std::string>())) {
    const Schema* schema = FindSchema(name == "$user" ? user_name : name);
    if (schema != nullptr && std::count(path.begin(), path.end(), schema->oid) == 0) {
      path.push_back(schema->oid);
    }
  }
  return path;
}

const Schema* CatalogSnapshot::FindSchema(Oid oid) const { return FindIn(schemas_, oid); }

const Schema* CatalogSnapshot::FindSchema(std::string_view name) const {
  for (const auto& [oid, schema] : schemas_) {
    if (schema->name == name) return schema.get();
  }
  return nullptr;
}

const Schema* CatalogSnapshot::FindSchema(std::string_view name, SearchPath search_path) const {
  if (name != kTemporarySchemaAlias) return FindSchema(name);
  const auto oid =
      std::ranges::find_if(search_path, [this](Oid each) { return IsTemporarySchema(*this, each); });
  return oid == search_path.end() ? nullptr : FindSchema(*oid);
}

const Role* CatalogSnapshot::FindRole(Oid oid) const { return FindIn(roles_, oid); }

const Role* CatalogSnapshot::FindRole(std::string_view name) const {
  for (const auto& [oid, role] : roles_) {
    if (role->name == name) return role.get();
  }
  return nullptr;
}

const ObjectPrivileges* CatalogSnapshot::FindPrivileges(Oid object_oid) const {
  return FindIn(privileges_, object_oid);
}

const Table* CatalogSnapshot::FindTable(Oid oid) const {
  return oid < kFirstUserObjectOid ? virtual_tables_->Find(oid) : FindIn(tables_, oid);
}

const Table* CatalogSnapshot::FindTable(std::string_view schema_name, std::string_view name,
                                        SearchPath search_path) const {
  const Oid oid = FindRelationOid(schema_name, name, search_path);
  return oid == 0 ? nullptr : FindTable(oid);
}

const Table& CatalogSnapshot::GetTable(std::string_view schema_name, std::string_view name,
                                       SearchPath search_path) const {
  const Oid oid = FindRelationOid(schema_name, name, search_path);
  if (oid == 0) {
    if (IsUnsupportedSystemTable(schema_name, name))
      ThrowNotSupported(fmt::format("the system table \"{}\"", name));
    ThrowError(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist", schema_name,
               schema_name.empty() ? "" : ".", name);
  }
  const Table* table = FindTable(oid);
  if (table == nullptr) ThrowError(sqlstate::kWrongObjectType, "\"{}\" is an index", name);
  if (table->IsType()) ThrowError(sqlstate::kWrongObjectType, "\"{}\" is a composite type", name);
  return *table;
}

Oid CatalogSnapshot::FindRelationOid(Oid schema_oid, std::string_view name) const {
  if (schema_oid == kPgCatalogSchemaOid || schema_oid == kInformationSchemaOid) {
    return virtual_tables_->FindOid(schema_oid, name);
  }
  const Oid* oid = relation_oids_.Find({schema_oid, name});
  if (oid != nullptr) return *oid;
  // The view of this extension is in pg_catalog, and has an alias in the extension's schema.
  if (name != kStatementStatisticsExtensionName) return 0;
  const Schema* const schema = FindSchema(schema_oid);
  const bool has_extension =
      schema != nullptr && std::ranges::count(schema->extensions, name, &Extension::name) > 0;
  return has_extension ? virtual_tables_->FindOid(kPgCatalogSchemaOid, name) : 0;
}

Oid CatalogSnapshot::FindRelationOid(std::string_view schema_name, std::string_view name,
                                     SearchPath search_path) const {
  if (!schema_name.empty()) {
    const Schema* schema = FindSchema(schema_name, search_path);
    return schema == nullptr ? 0 : FindRelationOid(schema->oid, name);
  }
  if (std::count(search_path.begin(), search_path.end(), kPgCatalogSchemaOid) == 0) {
    if (const Oid oid = FindRelationOid(kPgCatalogSchemaOid, name); oid != 0) return oid;
  }
  for (const Oid schema_oid : search_path) {
    if (const Oid oid = FindRelationOid(schema_oid, name); oid != 0) return oid;
  }
  return 0;
}

const Table* CatalogSnapshot::FindDomain(Oid schema_oid, std::string_view name) const {
  const Oid* oid = domain_oids_.Find({schema_oid, name});
  return oid == nullptr ? nullptr : FindTable(*oid);
}

IndexReference CatalogSnapshot::FindIndex(Oid oid) const {
  const Oid* table_oid = index_table_oids_.Find(oid);
  if (table_oid == nullptr) return {};
  const Table* table = FindTable(*table_oid);
  return {table, table->FindIndex(oid)};
}

const UserType* CatalogSnapshot::FindUserType(Oid oid) const { return FindIn(user_types_, oid & ~Oid{1}); }

const UserType* CatalogSnapshot::FindUserType(std::string_view schema_name, std::string_view name,
                                              SearchPath search_path) const {
  if (!schema_name.empty()) {
    const Schema* schema = FindSchema(schema_name, search_path);
    return schema == nullptr ? nullptr : FindUserType("", name, SearchPath(&schema->oid, 1));
  }
  for (const Oid schema_oid : search_path) {
    for (const auto& [oid, type] : user_types_) {
      if (type->schema_oid == schema_oid && type->name == name) return type.get();
    }
  }
  return nullptr;
}

std::vector<Oid> CatalogSnapshot::FindOwnedSequences(Oid table_oid, int column_index) const {
  std::vector<Oid> oids;
  for (const auto& [oid, table] : tables_) {
    if (table->sequence.has_value() && table->sequence->owner_table_oid == table_oid &&
        (column_index < 0 || table->sequence->owner_column_index == column_index)) {
      oids.push_back(oid);
    }
  }
  return oids;
}

bool CatalogSnapshot::IsIdentitySequence(const Table& sequence) const {
  const Table* owner = FindIn(tables_, sequence.sequence->owner_table_oid);
  if (owner == nullptr) return false;
  const Column& column = owner->columns[sequence.sequence->owner_column_index];
  return column.identity != IdentityKind::kNone && column.default_sequence_oid == sequence.oid;
}

const Routine* CatalogSnapshot::FindRoutine(Oid oid) const { return FindIn(routines_, oid); }

const TableStatistics* CatalogSnapshot::FindStatistics(Oid table_oid) const {
  return FindIn(statistics_, table_oid);
}

std::span<const ForeignKeyReference> CatalogSnapshot::GetReferences(Oid table_oid) const {
  const std::vector<ForeignKeyReference>* references = FindIn(references_, table_oid);
  if (references == nullptr) return {};
  return *references;
}

std::shared_ptr<const CatalogSnapshot> CatalogSnapshot::Apply(std::span<const CatalogChange> changes) const {
  auto next = std::make_shared<CatalogSnapshot>(*this);
  next->version_ = AllocateVersion();
  for (const CatalogChange& change : changes) {
    switch (change.kind) {
      case CatalogChange::Kind::kSchema:
        ApplyTo(next->schemas_, change);
        break;
      case CatalogChange::Kind::kTable:
        next->ReplaceTable(change.oid, std::static_pointer_cast<const Table>(change.object));
        break;
      case CatalogChange::Kind::kUserType:
        ApplyTo(next->user_types_, change);
        break;
      case CatalogChange::Kind::kRoutine:
        ApplyTo(next->routines_, change);
        break;
      case CatalogChange::Kind::kRole:
        ApplyTo(next->roles_, change);
        break;
      case CatalogChange::Kind::kPrivileges:
        ApplyTo(next->privileges_, change);
        break;
      case CatalogChange::Kind::kStatistics:
        ApplyTo(next->statistics_, change);
        break;
      case CatalogChange::Kind::kSetting:
        next->settings_.erase(change.setting_name);
        if (const auto* setting = static_cast<const DatabaseSetting*>(change.object.get())) {
          next->settings_[setting->name] = setting->value;
        }
        break;
    }
  }
  return next;
}

void CatalogSnapshot::UpdateReferences(Oid table_oid, const Constraint& constraint, bool is_added) {
  if (constraint.kind != ConstraintKind::kForeignKey) return;
  const std::span<const ForeignKeyReference> old_references = GetReferences(constraint.referenced_table_oid);
  auto references =
      std::make_shared<std::vector<ForeignKeyReference>>(old_references.begin(), old_references.end());
  // Referential actions run in the order in which their constraints were created.
  const auto position = std::partition_point(references->begin(), references->end(), [&](const auto& each) {
    return each.constraint_oid < constraint.oid;
  });
  is_added ? references->insert(position, {table_oid, constraint.oid}) : references->erase(position);
  if (references->empty()) return references_.Erase(constraint.referenced_table_oid);
  references_.Put(constraint.referenced_table_oid, std::move(references));
}

void CatalogSnapshot::ReplaceTable(Oid oid, std::shared_ptr<const Table> table) {
  if (const Table* previous = FindIn(tables_, oid)) {
    (previous->kind == TableKind::kDomain ? domain_oids_ : relation_oids_)
        .Erase({previous->schema_oid, previous->name});
    for (const Index& index : previous->indexes) {
      relation_oids_.Erase({previous->schema_oid, index.name});
      index_table_oids_.Erase(index.oid);
    }
    for (const Constraint& constraint : previous->constraints)
      UpdateReferences(oid, constraint, /*is_added=*/false);
  }
  if (table == nullptr) return tables_.Erase(oid);
  (table->kind == TableKind::kDomain ? domain_oids_ : relation_oids_)
      .Put({table->schema_oid, table->name}, oid);
  for (const Index& index : table->indexes) {
    relation_oids_.Put({table->schema_oid, index.name}, index.oid);
    index_table_oids_.Put(index.oid, oid);
  }
  for (const Constraint& constraint : table->constraints)
    UpdateReferences(oid, constraint, /*is_added=*/true);
  tables_.Put(oid, std::move(table));
}

}  // namespace tusker::sql
