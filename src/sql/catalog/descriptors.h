// Descriptions of a database's objects. A descriptor is immutable once a CatalogSnapshot holds it, and valid
// for as long as that snapshot. The fields in TUSKER_FIELDS are the stored format: only append to them.
//
// Expressions are stored as SQL text that refers to the table's columns by their unqualified names.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "sql/functions/binding_rules.h"
#include "sql/types/type.h"
#include "sql/types/type_context.h"

namespace tusker::sql {

struct ExecutionContext;
struct Table;
class VirtualRowSink;

inline constexpr Oid kOwnerRoleOid = 10;
inline constexpr Oid kPgCatalogSchemaOid = 11;
inline constexpr Oid kPublicSchemaOid = 2200;
inline constexpr Oid kInformationSchemaOid = 13000;
inline constexpr Oid kDatabaseOid = 16383;
inline constexpr Oid kFirstUserObjectOid = 16384;
inline constexpr Oid kArrayInputFunctionOid = 750;  // JDBC recognizes array types by this regproc.
inline constexpr int kMaxColumnCount = 1600;
inline constexpr size_t kMaxIndexKeyCount = 32;

struct Collation {
  Oid oid;
  std::string_view name;
};
inline constexpr Oid kDefaultCollationOid = 100;
inline constexpr Oid kCCollationOid = 950;
// All of them order strings by their bytes.
inline constexpr Collation kCollations[] = {
    {kDefaultCollationOid, "default"}, {kCCollationOid, "C"}, {951, "POSIX"}, {12340, "ucs_basic"}};

// PostgreSQL reserves these names in every table.
bool IsSystemColumnName(std::string_view name);

enum class IdentityKind : uint8_t { kNone, kByDefault, kAlways };

struct Column {
  std::string name;
  Oid type_oid = 0;
  int32_t typmod = -1;
  Oid collation_oid = 0;  // 0: the type's default. Every collation orders like "C".
  bool is_not_null = false;
  bool is_dropped = false;  // Keeps its index, cannot be named, and is NULL in new rows.
  // If not 0, the default is nextval() of this sequence, and default_expression is empty.
  Oid default_sequence_oid = 0;
  std::string default_expression;  // Empty: NULL. Needs an assignment cast to the column's type.
  IdentityKind identity = IdentityKind::kNone;
  std::string generation_expression;  // GENERATED ALWAYS AS (...) STORED. TableWriter computes it.
  // The stored form of this column in rows that were written before it was added. Nothing: NULL.
  std::optional<std::string> missing_value;
  Oid default_oid = 0;  // Identifies the default in pg_attrdef.
  std::string comment;
  bool is_counter = false;  // Concurrent increments do not wait for each other. See transaction/increment.h.
  int dimension_count = 0;  // Of an array, if its declaration gave it. Only pg_attribute shows it.
  // False if an earlier release may have computed its generated values. See outdated_indexes.h.
  bool has_current_functions = false;
  Oid domain_oid = 0;  // See Type::domain.
  TUSKER_FIELDS(name, type_oid, typmod, collation_oid, is_not_null, is_dropped, default_sequence_oid,
                default_expression, identity, generation_expression, missing_value, default_oid, comment,
                is_counter, dimension_count, has_current_functions, domain_oid)

  Type GetType() const { return Type{type_oid, typmod, domain_oid}; }
  void SetType(Type type) {
    type_oid = type.oid;
    typmod = type.typmod;
    domain_oid = type.domain;
  }
  // The catalog object that defines its declared type. 0 for a built-in type.
  Oid GetTypeObject() const { return GetTypeObjectOid(GetType().GetDeclared().oid); }
  bool HasAsciiCollation() const {
    if (collation_oid != 0) return collation_oid != kDefaultCollationOid;
    return type_oid == oid::kName || type_oid == oid::kNameArray;
  }
};

enum class ExclusionOperator : uint8_t { kNone, kEqual, kNotEqual, kOverlaps, kAdjacent };
inline constexpr std::string_view kExclusionOperatorNames[] = {"", "=", "<>", "&&", "-|-"};

struct IndexKey {
  int column_index = -1;  // -1: `expression`.
  std::string expression;
  Oid type_oid = 0;
  bool is_descending = false;
  bool is_nulls_first = false;
  std::string operator_class;  // As written, such as varchar_pattern_ops. It never changes the order.
  // As written, or 0 without COLLATE. It never changes the order. Older releases did not record it.
  std::optional<Oid> collation_oid;
  // Of an exclusion constraint, whose keys with = are stored first. See Index::GetDeclaredForm.
  ExclusionOperator exclusion_operator = ExclusionOperator::kNone;
  uint32_t declared_position = 0;
  TUSKER_FIELDS(column_index, expression, type_oid, is_descending, is_nulls_first, operator_class,
                collation_oid, exclusion_operator, declared_position)
};

// As declared. An index is either built as a B-tree or not built at all.
enum class IndexMethod : uint8_t { kBtree, kHash, kBrin, kGin, kGist };

// sql/table/key_codec.h describes the entries.
struct Index {
  Oid oid = 0;
  std::string name;
  uint32_t tree_id = 0;  // The table's own tree if is_primary.
  std::vector<IndexKey> keys;
  std::vector<int> included_columns;
  std::string predicate;  // Empty unless the index is partial.
  bool is_primary = false;
  bool is_unique = false;
  bool is_nulls_not_distinct = false;
  bool is_valid = true;  // False during CREATE INDEX CONCURRENTLY: queries must not read the index.
  // False in the first step of such a build: writers erase entries but add none, because a writer that does
  // not know the index yet would leave them behind.
  bool is_ready = true;
  std::string comment;
  std::vector<std::string> storage_options;  // "name=value". They have no effect.
  bool is_replica_identity = false;
  IndexMethod method = IndexMethod::kBtree;
  bool is_unbuilt = false;  // Only a definition. Its tree stays empty, and it is neither valid nor ready.
  bool has_current_functions = false;  // False if an earlier release built it. See outdated_indexes.h.
  // Maps the key of each row that has an entry to the entry's key. 0 unless the predicate calls a routine,
  // or if an earlier release built the index. See table/stale_entry_finder.h.
  uint32_t reverse_tree_id = 0;
  BindingRules earlier_rules = BindingRules::kNoRoutineCollations;  // Unless has_current_functions.
  TUSKER_FIELDS(oid, name, tree_id, keys, included_columns, predicate, is_primary, is_unique,
                is_nulls_not_distinct, is_valid, comment, is_ready, storage_options, is_replica_identity,
                method, is_unbuilt, has_current_functions, reverse_tree_id, earlier_rules)

  // Empty if is_primary.
  std::vector<uint32_t> ListOwnTrees() const;
  bool IsExclusion() const { return !keys.empty() && keys[0].exclusion_operator != ExclusionOperator::kNone; }
  // A copy for display, with the keys in the order of the definition.
  Index GetDeclaredForm() const;

  // Not stored. See CanReadIndex in table_access.h.
  uint64_t builder_transaction_id = 0;
  uint32_t builder_command = 0;
  bool is_ahead_of_builder = false;  // It holds rows that the builder's own snapshot does not see.
};

enum class ConstraintKind : uint8_t { kPrimaryKey, kUnique, kCheck, kForeignKey, kExclusion };
enum class ReferentialAction : uint8_t { kNoAction, kRestrict, kCascade, kSetNull, kSetDefault };

struct Constraint {
  Oid oid = 0;
  std::string name;
  ConstraintKind kind = ConstraintKind::kCheck;
  std::vector<int> columns;
  Oid index_oid = 0;  // The index that enforces it. For a foreign key: the referenced table's unique index.
  std::string check_expression;
  Oid referenced_table_oid = 0;
  std::vector<int> referenced_columns;  // Parallel to `columns`.
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_validated = true;  // False: NOT VALID.
  std::string comment;
  std::vector<int> on_delete_columns;  // ON DELETE SET NULL (columns). Empty: all.
  bool has_linked_char_and_text =
      false;  // Of a foreign key. It only selects the format version of the entry.
  TUSKER_FIELDS(oid, name, kind, columns, index_oid, check_expression, referenced_table_oid,
                referenced_columns, on_update, on_delete, is_match_full, is_deferrable, is_initially_deferred,
                is_validated, comment, on_delete_columns, has_linked_char_and_text)
};

struct Trigger {
  Oid oid = 0;
  std::string name;
  Oid routine_oid = 0;
  uint8_t type = 0;          // Bits of trigger_type.
  char mode = 'O';           // As in pg_trigger.tgenabled. 'D' and 'R' never fire.
  std::vector<int> columns;  // UPDATE OF.
  std::string condition;     // WHEN. It names the columns as old.name and new.name.
  std::vector<std::string> arguments;
  std::string comment;
  TUSKER_FIELDS(oid, name, routine_oid, type, mode, columns, condition, arguments, comment)
};

// The values are those of pg_policy.polcmd.
enum class PolicyCommand : uint8_t { kAll = '*', kSelect = 'r', kInsert = 'a', kUpdate = 'w', kDelete = 'd' };

struct Policy {
  Oid oid = 0;
  std::string name;
  PolicyCommand command = PolicyCommand::kAll;
  bool is_permissive = true;
  std::vector<Oid> role_oids;
  // USING and WITH CHECK, each as SELECT FROM table WHERE condition, or empty.
  std::string using_query;
  std::string check_query;
  std::string comment;
  TUSKER_FIELDS(oid, name, command, is_permissive, role_oids, using_query, check_query, comment)
};

struct SequenceOptions {
  Oid type_oid = 0;
  int64_t start_value = 1;
  int64_t increment = 1;
  int64_t min_value = 1;
  int64_t max_value = 0;
  int64_t cache_size = 1;
  bool is_cyclic = false;
  Oid owner_table_oid = 0;  // OWNED BY, serial or identity; 0 if none.
  int owner_column_index = 0;
  // Names the durable position. RESTART takes a new one, so that a rollback restores the old position.
  uint64_t counter_id = 0;
  int64_t restart_value = 1;  // The first value of a counter that has never been used.
  TUSKER_FIELDS(type_oid, start_value, increment, min_value, max_value, cache_size, is_cyclic,
                owner_table_oid, owner_column_index, counter_id, restart_value)
};

// An object that a stored definition uses. Those that a view records are relations.
struct ViewDependency {
  Oid table_oid = 0;
  // Columns from this index on were added after the view, and are invisible to it. kMaxColumnCount if the
  // text itself hides them, as all but that of earlier releases does.
  int column_count = 0;
  std::vector<int> used_columns;
  bool needs_primary_key = false;  // The view groups by it, and selects other columns.
  TUSKER_FIELDS(table_oid, column_count, used_columns, needs_primary_key)
};

struct ViewDefinition {
  std::string query;  // One SELECT, with qualified names. Its output columns are the table's, by position.
  std::vector<ViewDependency> dependencies;
  std::vector<Oid> enum_oids;  // The enums that it names.
  TUSKER_FIELDS(query, dependencies, enum_oids)

  const ViewDependency* FindDependency(Oid table_oid) const;
};

// A domain has one column, "value", with its base type, default and NOT NULL. Lookups of relations by name do
// not find it.
enum class TableKind : uint8_t { kTable, kView, kSequence, kVirtual, kCompositeType, kDomain };

using VirtualRowProducer = std::function<void(ExecutionContext&, VirtualRowSink&)>;

// State that a later layer derives from one descriptor. A copy of the descriptor starts without it.
class DerivedState {
 public:
  DerivedState() = default;
  DerivedState(const DerivedState& /*other*/) {}
  DerivedState& operator=(const DerivedState&) = delete;
  ~DerivedState() { delete pointer_.load(); }

  struct Base {
    virtual ~Base() = default;
  };

  const Base* Get() const { return pointer_.load(std::memory_order_acquire); }
  // Returns the state that was installed first.
  const Base* Install(std::unique_ptr<Base> state) const {
    Base* existing = nullptr;
    return pointer_.compare_exchange_strong(existing, state.get()) ? state.release() : existing;
  }

 private:
  mutable std::atomic<Base*> pointer_{nullptr};
};

// Anything that can appear in FROM.
enum class OnCommitAction : uint8_t { kPreserveRows, kDeleteRows, kDrop };

struct Table {
  Oid oid = 0;
  Oid schema_oid = 0;
  std::string name;
  TableKind kind = TableKind::kTable;
  Oid owner_oid = kOwnerRoleOid;
  // A column's index here is its index in stored rows and never changes. attnum is the index plus one.
  std::vector<Column> columns;
  uint32_t tree_id = 0;        // kTable only. Keyed by the primary key, or by a hidden row id.
  std::vector<Index> indexes;  // The primary key's, if there is one, comes first.
  std::vector<Constraint> constraints;
  std::optional<SequenceOptions> sequence;
  std::optional<ViewDefinition> view;
  std::vector<std::string> storage_options;  // "name=value". Only those of a view have an effect.
  std::string comment;
  std::vector<uint32_t> retired_tree_ids;  // Of indexes that DROP INDEX CONCURRENTLY has not freed yet.
  char replica_identity = 'd';             // As in pg_class.relreplident. It has no effect.
  std::vector<Trigger> triggers;           // Ordered by name, which is the order in which they fire.
  OnCommitAction on_commit = OnCommitAction::kPreserveRows;
  // Of a temporary relation: the role that has every privilege on it. 0 if ce991b7 has created it: only
  // the database's owner has them, since the creator may have been a SECURITY DEFINER routine.
  Oid creator_role_oid = 0;
  uint32_t semantics_version = 0;  // Of its stored texts. See earlier_definitions.h.
  std::vector<Policy> policies;    // Ordered by name. See row_security.h.
  bool has_row_security = false;
  bool forces_row_security = false;
  bool has_current_name_collations = false;  // See binder/earlier_collations.h.
  TUSKER_FIELDS(oid, schema_oid, name, kind, owner_oid, columns, tree_id, indexes, constraints, sequence,
                view, storage_options, comment, retired_tree_ids, replica_identity, triggers, on_commit,
                creator_role_oid, semantics_version, policies, has_row_security, forces_row_security,
                has_current_name_collations)

  // The transaction that last replaced tree_id, or freed a name of the table or a column. Not stored. See
  // RequireReadable in table_access.h.
  uint64_t rewriter_transaction_id = 0;
  // The transaction that copied the rows into tree_id, and its last command before that. Not stored. See
  // RequireCopiedRowsVisible in table_access.h.
  uint64_t copier_transaction_id = 0;
  uint32_t command_before_copy = 0;
  // How often ALTER COLUMN ... TYPE has computed new values, since the catalog was loaded. Not stored.
  uint32_t conversion_count = 0;
  // Only in the descriptor that functions see while its rows are converted or indexed. A write would be lost.
  bool is_being_converted = false;
  // Set for kVirtual and kSequence: a scan calls it and reads the rows that it adds.
  VirtualRowProducer produce_rows;
  DerivedState write_program;
  DerivedState composite_fields;

  bool IsType() const { return kind == TableKind::kCompositeType || kind == TableKind::kDomain; }

  // Includes an allowance for its entries in a snapshot's maps and for `write_program`.
  size_t EstimateMemoryBytes() const;

  // Returns -1 if there is no such column.
  int FindColumn(std::string_view column_name) const;
  // Throws 42703 instead.
  int GetColumnIndex(std::string_view column_name) const;
  const Index* GetPrimaryIndex() const {
    return !indexes.empty() && indexes[0].is_primary ? indexes.data() : nullptr;
  }
  const Index* FindIndex(Oid index_oid) const;
  const Constraint* FindConstraint(Oid constraint_oid) const;
  const Constraint* FindConstraint(std::string_view constraint_name) const;
  // The primary key, unique or exclusion constraint that the index enforces, or null.
  const Constraint* FindOwningConstraint(Oid index_oid) const;
};

// Its functions are routines of the same schema.
struct Extension {
  Oid oid = 0;
  std::string name;
  std::string comment;
  TUSKER_FIELDS(oid, name, comment)
};

struct Schema {
  Oid oid = 0;
  std::string name;
  Oid owner_oid = kOwnerRoleOid;
  std::string comment;
  std::vector<Extension> extensions;
  TUSKER_FIELDS(oid, name, owner_oid, comment, extensions)
};

// An enum, or the type of an extension, which has a fixed OID and no labels.
struct UserType {
  Oid oid = 0;  // Even. The array type's is the next one.
  Oid schema_oid = 0;
  std::string name;
  Oid owner_oid = kOwnerRoleOid;
  std::string comment;
  TUSKER_FIELDS(oid, schema_oid, name, owner_oid, comment)

  std::vector<EnumLabel> labels;  // Ordered by rank. Stored after the fields above.
};

// A default from ALTER DATABASE ... SET.
struct DatabaseSetting {
  std::string name;
  std::string value;
  TUSKER_FIELDS(name, value)
};

// Values are in their ascending key encoding (AppendKey with the default KeyOrder), truncated to
// kMaxStatisticBytes, so they compare as bytes.
struct ColumnStatistics {
  static constexpr size_t kMaxStatisticBytes = 64;

  double null_fraction = 0;
  double distinct_count = 0;  // If negative: minus the fraction of the rows that are distinct. 0: unknown.
  double average_bytes = 0;
  std::vector<std::pair<std::string, double>> common_values;  // With their fractions of all rows.
  std::vector<std::string> histogram_bounds;  // Divide the other values into groups of equal size.
  TUSKER_FIELDS(null_fraction, distinct_count, average_bytes, common_values, histogram_bounds)
};

struct TableStatistics {
  Oid table_oid = 0;
  double row_count = 0;                   // At the time of sampling.
  std::vector<ColumnStatistics> columns;  // By column index. Columns that were added later are absent.
  TUSKER_FIELDS(table_oid, row_count, columns)
};

}  // namespace tusker::sql
