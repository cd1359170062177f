#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/catalog/shared_map.h"

namespace tusker::sql {

class VirtualTableRegistry;
struct ObjectPrivileges;
struct Role;
struct Routine;

// Schema OIDs in lookup order. pg_catalog is searched first unless the path lists it.
using SearchPath = std::span<const Oid>;

struct IndexReference {
  const Table* table = nullptr;
  const Index* index = nullptr;
};

struct ForeignKeyReference {
  Oid table_oid = 0;  // The referencing table.
  Oid constraint_oid = 0;
};

// Replaces, adds or removes one object.
struct CatalogChange {
  enum class Kind : uint8_t {
    kSchema,
    kTable,
    kUserType,
    kStatistics,
    kSetting,
    kRoutine = 16,
    kRole,
    kPrivileges
  };

  Kind kind;
  Oid oid = 0;
  std::string setting_name;
  std::shared_ptr<const void> object;  // The descriptor that `kind` names. Null: remove the object.
};

// One version of the whole catalog. Immutable and thread-safe. A plan keeps a shared_ptr to the snapshot that
// it was bound against, and plain pointers to descriptors. Find functions return null if there is no match.
class CatalogSnapshot {
 public:
  template <typename T>
  using OidMap = SharedMap<Oid, std::shared_ptr<const T>>;

  explicit CatalogSnapshot(const VirtualTableRegistry& virtual_tables);

  // Unique in the process, also for a snapshot with uncommitted changes.
  uint64_t GetVersion() const { return version_; }

  // Converts the value of the search_path setting. Schemas that do not exist are left out.
  std::vector<Oid> ResolveSearchPath(std::string_view setting, std::string_view user_name = {}) const;

  const Schema* FindSchema(Oid oid) const;
  const Schema* FindSchema(std::string_view name) const;
  // Also accepts pg_temp, for the temporary schema in `search_path`.
  const Schema* FindSchema(std::string_view name, SearchPath search_path) const;

  // Tables, views, sequences and virtual tables. An empty `schema_name` searches `search_path`.
  const Table* FindTable(Oid oid) const;
  const Table* FindTable(std::string_view schema_name, std::string_view name, SearchPath search_path) const;
  // Throws 42P01 instead of returning null, or 42809 if the name is that of an index or a composite type.
  const Table& GetTable(std::string_view schema_name, std::string_view name, SearchPath search_path) const;

  // Tables and indexes share a namespace. Both return 0 if there is no match.
  Oid FindRelationOid(Oid schema_oid, std::string_view name) const;
  Oid FindRelationOid(std::string_view schema_name, std::string_view name, SearchPath search_path) const;
  IndexReference FindIndex(Oid oid) const;
  const Table* FindDomain(Oid schema_oid, std::string_view name) const;

  // `oid` may also be that of the enum's array type.
  const UserType* FindUserType(Oid oid) const;
  const UserType* FindUserType(std::string_view schema_name, std::string_view name,
                               SearchPath search_path) const;

  // The sequences that belong to a column of the table, or with -1 to any of its columns.
  std::vector<Oid> FindOwnedSequences(Oid table_oid, int column_index = -1) const;
  bool IsIdentitySequence(const Table& sequence) const;

  const Routine* FindRoutine(Oid oid) const;  // See routine.h for lookups by name.

  // Only what is stored. See privileges.h.
  const Role* FindRole(Oid oid) const;
  const Role* FindRole(std::string_view name) const;
  const ObjectPrivileges* FindPrivileges(Oid object_oid) const;

  // From the last ANALYZE.
  const TableStatistics* FindStatistics(Oid table_oid) const;
  // The foreign keys that reference a table.
  std::span<const ForeignKeyReference> GetReferences(Oid table_oid) const;

  const OidMap<Schema>& GetSchemas() const { return schemas_; }
  const OidMap<Table>& GetTables() const { return tables_; }  // Without the virtual ones.
  const OidMap<UserType>& GetUserTypes() const { return user_types_; }
  const OidMap<Routine>& GetRoutines() const { return routines_; }
  const OidMap<Role>& GetRoles() const { return roles_; }
  const OidMap<ObjectPrivileges>& GetPrivileges() const { return privileges_; }
  const std::map<std::string, std::string>& GetDatabaseSettings() const { return settings_; }
  const VirtualTableRegistry& GetVirtualTables() const { return *virtual_tables_; }

  // Returns a new version with `changes` applied in order.
  std::shared_ptr<const CatalogSnapshot> Apply(std::span<const CatalogChange> changes) const;

 private:
  // The name points into a descriptor of this snapshot.
  using NameMap = SharedMap<std::pair<Oid, std::string_view>, Oid>;

  void UpdateReferences(Oid table_oid, const Constraint& constraint, bool is_added);
  void ReplaceTable(Oid oid, std::shared_ptr<const Table> table);

  uint64_t version_;
  const VirtualTableRegistry* virtual_tables_;
  OidMap<Schema> schemas_;
  OidMap<Table> tables_;
  OidMap<UserType> user_types_;
  OidMap<Routine> routines_;
  OidMap<Role> roles_;
  OidMap<ObjectPrivileges> privileges_;
  OidMap<TableStatistics> statistics_;
  std::map<std::string, std::string> settings_;
  NameMap relation_oids_;
  NameMap domain_oids_;
  SharedMap<Oid, Oid> index_table_oids_;
  OidMap<std::vector<ForeignKeyReference>> references_;
};

}  // namespace tusker::sql
