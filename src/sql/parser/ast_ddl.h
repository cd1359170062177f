// The syntax tree of schema changes. A form that has no field here arrives as an UnsupportedStatement.
#pragma once

#include "sql/parser/ast_statement.h"

namespace tusker::sql::ast {

enum class ObjectKind : uint8_t {
  kTable,
  kIndex,
  kView,
  kSequence,
  kSchema,
  kType,
  kDomain,
  kColumn,
  kConstraint,
  kDatabase,
  kDomainConstraint
};
enum class Persistence : uint8_t { kPermanent, kUnlogged, kTemporary };
enum class OnCommit : uint8_t { kUnspecified, kPreserveRows, kDeleteRows, kDrop };
enum class Identity : uint8_t { kNone, kAlways, kByDefault };
enum class ReferentialAction : uint8_t { kNoAction, kRestrict, kCascade, kSetNull, kSetDefault };
enum class ConstraintKind : uint8_t { kPrimaryKey, kUnique, kCheck, kExclusion, kForeignKey };

struct Constraint {
  ConstraintKind kind = ConstraintKind::kCheck;
  std::string_view name;  // May be empty.
  NameList columns;       // For a column constraint, that column, also for a kCheck.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_not_valid = false;
  Expression* check = nullptr;

  // kPrimaryKey, kUnique.
  NameList included_columns;
  bool nulls_not_distinct = false;
  std::string_view using_index;
  std::span<Option> storage_options;

  // kExclusion, which also has included_columns and storage_options.
  std::string_view access_method;
  std::span<IndexElement> elements;
  NameList operators;  // Parallel to `elements`.
  Expression* predicate = nullptr;

  // kForeignKey.
  QualifiedName referenced_table;
  NameList referenced_columns;  // Empty: its primary key.
  bool is_match_full = false;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  NameList on_delete_columns;  // ON DELETE SET NULL (columns).

  int location = -1;
};

struct ColumnDefinition {
  std::string_view name;
  TypeName type;  // serial and its relatives arrive as written.
  std::string_view collation;
  bool is_not_null = false;
  Expression* default_value = nullptr;
  Expression* generated = nullptr;  // GENERATED ALWAYS AS (...) STORED.
  Identity identity = Identity::kNone;
  std::span<Option> sequence_options;  // Of the identity; may include sequence_name, with `names`.
  std::span<Constraint> constraints;   // Those of CREATE TABLE are in the statement's list instead.
  int location = -1;
};

struct LikeClause {
  QualifiedName table;
  uint32_t column_position = 0;  // How many of the statement's columns precede the clause.
  bool includes_defaults = false;
  bool includes_constraints = false;
  bool includes_indexes = false;
  bool includes_identity = false;
  bool includes_generated = false;
  bool includes_comments = false;
};

struct CreateTableStatement : StatementOf<StatementKind::kCreateTable> {
  QualifiedName table;
  Persistence persistence = Persistence::kPermanent;
  OnCommit on_commit = OnCommit::kUnspecified;
  bool if_not_exists = false;
  std::span<ColumnDefinition> columns;
  std::span<Constraint> constraints;  // Of columns and of the table, in the order written.
  std::span<LikeClause> like_clauses;
  std::span<Option> storage_options;
};

// Also SELECT INTO.
struct CreateTableAsStatement : StatementOf<StatementKind::kCreateTableAs> {
  QualifiedName table;
  Persistence persistence = Persistence::kPermanent;
  bool if_not_exists = false;
  NameList column_names;
  Query* query = nullptr;
  bool with_data = true;
  OnCommit on_commit = OnCommit::kUnspecified;
  std::span<Option> storage_options;
};

struct CreateIndexStatement : StatementOf<StatementKind::kCreateIndex> {
  std::string_view name;  // May be empty.
  QualifiedName table;
  std::string_view access_method;  // "btree" unless specified.
  bool is_unique = false;
  bool nulls_not_distinct = false;
  bool is_concurrent = false;
  bool if_not_exists = false;
  std::span<IndexElement> elements;
  NameList included_columns;
  Expression* predicate = nullptr;
  std::span<Option> storage_options;
};

struct CreateViewStatement : StatementOf<StatementKind::kCreateView> {
  QualifiedName view;
  Persistence persistence = Persistence::kPermanent;
  bool or_replace = false;
  std::span<Option> options;
  NameList column_names;
  Query* query = nullptr;
};

struct CreateSchemaStatement : StatementOf<StatementKind::kCreateSchema> {
  std::string_view name;
  std::string_view owner;  // AUTHORIZATION. Empty for CURRENT_USER.
  bool if_not_exists = false;
};

struct CreateEnumStatement : StatementOf<StatementKind::kCreateEnum> {
  QualifiedName type;
  NameList labels;
};

// A composite type, or a domain, whose one column has its base type, default and constraints.
struct CreateTypeStatement : StatementOf<StatementKind::kCreateType> {
  QualifiedName type;
  bool is_domain = false;
  std::span<ColumnDefinition> columns;
};

struct AlterEnumStatement : StatementOf<StatementKind::kAlterEnum> {
  enum class Action : uint8_t { kAddLast, kAddBefore, kAddAfter, kRename };
  QualifiedName type;
  Action action = Action::kAddLast;
  std::string_view new_label;
  std::string_view existing_label;  // The neighbor, or the label to rename.
  bool if_not_exists = false;
};

// Sequence options: as (`type`), increment, minvalue and maxvalue (no value for NO ...), start, restart (the
// value is optional), cache, cycle (a Boolean), owned_by (`names`, or the single name "none").
struct CreateSequenceStatement : StatementOf<StatementKind::kCreateSequence> {
  QualifiedName sequence;
  Persistence persistence = Persistence::kPermanent;
  bool if_not_exists = false;
  std::span<Option> options;
};

struct AlterSequenceStatement : StatementOf<StatementKind::kAlterSequence> {
  QualifiedName sequence;
  bool if_exists = false;
  std::span<Option> options;
};

struct AlterTableAction {
  enum class Kind : uint8_t {
    kAddColumn,           // `column`; `is_conditional`.
    kDropColumn,          // `name`; `is_conditional`, `is_cascade`.
    kSetType,             // `name`; `column->type`, `column->collation`; `expression` is USING, or null.
    kSetDefault,          // `name`, `expression`.
    kDropDefault,         // `name`.
    kSetNotNull,          // `name`.
    kDropNotNull,         // `name`.
    kAddIdentity,         // `name`, `identity`, `options`.
    kSetIdentity,         // `name`, `identity` (kNone: unchanged), `options`.
    kDropIdentity,        // `name`; `is_conditional`.
    kDropExpression,      // `name`; `is_conditional`.
    kAddConstraint,       // `constraint`.
    kAlterConstraint,     // `name`; the deferrability of `constraint`.
    kValidateConstraint,  // `name`.
    kDropConstraint,      // `name`; `is_conditional`, `is_cascade`.
    kSetOwner,            // `name` is the role; empty for CURRENT_USER.
    kSetOptions,          // `options`.
    kResetOptions,        // `options`.
    kSetColumnOptions,    // `name`, `options`.
    kResetColumnOptions,  // `name`, `options`.
    kSetReplicaIdentity,  // `replica_identity`; `name` is the index of USING INDEX.
    kSetTriggerMode,      // `name`, which is empty for ALL and USER; `trigger_mode`.
    kSetRowSecurity,      // `is_enabled`.
    kForceRowSecurity,    // `is_enabled`.
    kClusterOn,           // `name` is the index. It has no effect.
                 // A physical hint that cannot change a result: SET STATISTICS, SET STORAGE, SET LOGGED.
                 // `name` is the column, if it has one.
    kStorageHint,
  };
  Kind kind = Kind::kStorageHint;
  std::string_view name;
  bool is_conditional = false;  // IF EXISTS or IF NOT EXISTS.
  bool is_cascade = false;
  Identity identity = Identity::kNone;
  bool needs_variable_length = false;  // SET STORAGE other than PLAIN.
  char replica_identity = 0;           // As in pg_class.relreplident.
  char trigger_mode = 'O';             // As in pg_trigger.tgenabled.
  bool is_enabled = false;
  ColumnDefinition* column = nullptr;
  Constraint* constraint = nullptr;
  Expression* expression = nullptr;
  std::span<Option> options;
};

// Also ALTER INDEX, VIEW, SEQUENCE, TYPE and DOMAIN, where they share these actions.
struct AlterTableStatement : StatementOf<StatementKind::kAlterTable> {
  ObjectKind object_kind = ObjectKind::kTable;
  QualifiedName table;
  bool if_exists = false;
  std::span<AlterTableAction> actions;
};

// An object of any kind. A schema or database is `name.name`. For kColumn and kConstraint, `name` is the
// table.
struct ObjectName {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  std::string_view member;  // The column or constraint.
};

struct RenameStatement : StatementOf<StatementKind::kRename> {
  ObjectName object;
  std::string_view new_name;
  bool if_exists = false;
};

struct SetSchemaStatement : StatementOf<StatementKind::kSetSchema> {
  ObjectName object;
  std::string_view new_schema;
  bool if_exists = false;
};

// Of a schema, type or database. Relations use AlterTableAction::Kind::kSetOwner.
struct AlterOwnerStatement : StatementOf<StatementKind::kAlterOwner> {
  ObjectName object;
  std::string_view owner;  // Empty for CURRENT_USER.
};

struct DropStatement : StatementOf<StatementKind::kDrop> {
  ObjectKind object_kind =
      ObjectKind::kTable;  // kTable, kIndex, kView, kSequence, kSchema, kType or kDomain.
  std::span<QualifiedName> names;
  bool if_exists = false;
  bool is_cascade = false;
  bool is_concurrent = false;
};

struct TruncateStatement : StatementOf<StatementKind::kTruncate> {
  std::span<QualifiedName> tables;
  bool restarts_identity = false;
  bool is_cascade = false;
};

struct CommentStatement : StatementOf<StatementKind::kComment> {
  ObjectName object;
  std::string_view comment;  // Empty removes it.
};

// VACUUM and ANALYZE.
struct VacuumStatement : StatementOf<StatementKind::kVacuum> {
  struct Table {
    QualifiedName name;
    NameList columns;
  };
  bool is_vacuum = false;
  bool is_analyze = false;
  std::span<Table> tables;  // Empty: all.
};

struct ReindexStatement : StatementOf<StatementKind::kReindex> {
  ObjectName object;  // kIndex, kTable, kSchema or kDatabase.
  bool is_concurrent = false;
};

}  // namespace tusker::sql::ast
