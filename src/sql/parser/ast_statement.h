// Statements, and the syntax tree of those that a session runs itself. Schema changes are in ast_ddl.h.
#pragma once

#include "common/check.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql::ast {

enum class StatementKind : uint8_t {
  kQuery,
  kUnsupported,
  kTransaction,
  kSet,
  kSetTransaction,
  kSetConstraints,
  kShow,
  kDiscard,
  kPrepare,
  kExecute,
  kDeallocate,
  kDeclareCursor,
  kFetch,
  kCloseCursor,
  kExplain,
  kLockTable,
  kListen,
  kCheckpoint,
  kCopy,
  kAlterDatabaseSet,
  // From here on, see ast_ddl.h.
  kCreateTable,
  kCreateTableAs,
  kCreateIndex,
  kCreateView,
  kCreateSchema,
  kCreateEnum,
  kAlterEnum,
  kCreateType,
  kCreateSequence,
  kAlterSequence,
  kAlterTable,
  kRename,
  kSetSchema,
  kAlterOwner,
  kDrop,
  kTruncate,
  kComment,
  kVacuum,
  kReindex,
  // See ast_routine.h.
  kCreateRoutine,
  kAlterRoutine,
  kDo,
  kCall,
  kCreateTrigger,
  kAlterTrigger,
  // See ast_extension.h.
  kExtension,
  // See ast_role.h.
  kRole,
  kGrant,
  kGrantRole,
  kPolicy,
};

struct Statement {
  StatementKind kind = StatementKind::kUnsupported;
  // PostgreSQL's command tag without a row count, such as "INSERT" or "CREATE TABLE". A static string.
  std::string_view command_tag;
  // This statement's part of the parsed text, which it points into. Empty for a nested statement.
  std::string_view text;

  template <typename T>
  const T& As() const {
    TUSKER_CHECK(kind == T::kKind);
    return static_cast<const T&>(*this);
  }
};

template <StatementKind statement_kind>
struct StatementOf : Statement {
  static constexpr StatementKind kKind = statement_kind;
  StatementOf() { kind = statement_kind; }
};

// An option of COPY, EXPLAIN, VACUUM, a sequence or WITH (...), under the name that PostgreSQL's grammar
// gives it, whichever syntax was used.
struct Option {
  std::string_view name;
  bool has_value = false;
  std::string_view value;    // Numbers as text; Booleans as "true" or "false"; * as "*".
  NameList names;            // A list value: FORCE_QUOTE (a, b), OWNED BY t.c.
  TypeName* type = nullptr;  // AS type. `value` has its unqualified name.
  int location = -1;
};

// True without a value. Throws 42601 unless the value is true, false, on, off, 1 or 0.
bool GetBooleanOption(const Option& option);

// SELECT, VALUES, INSERT, UPDATE or DELETE.
struct QueryStatement : StatementOf<StatementKind::kQuery> {
  Query* query = nullptr;
};

// Valid PostgreSQL that Tusker lacks. Running it is ThrowNotSupported(feature). It is not an error of the
// parser, because the statements before it in the same text must run.
struct UnsupportedStatement : StatementOf<StatementKind::kUnsupported> {
  std::string_view feature;
};

enum class IsolationLevel : uint8_t {
  kUnspecified,
  kReadUncommitted,
  kReadCommitted,
  kRepeatableRead,
  kSerializable,
};
enum class Choice : uint8_t { kUnspecified, kNo, kYes };

struct TransactionModes {
  IsolationLevel isolation = IsolationLevel::kUnspecified;
  Choice read_only = Choice::kUnspecified;
  Choice deferrable = Choice::kUnspecified;
};

struct TransactionStatement : StatementOf<StatementKind::kTransaction> {
  enum class Action : uint8_t { kBegin, kCommit, kRollback, kSavepoint, kRelease, kRollbackTo };
  Action action = Action::kBegin;
  TransactionModes modes;
  std::string_view savepoint_name;
  bool is_chained = false;
};

// SET and RESET. SET TIME ZONE, SET NAMES and SET SCHEMA arrive under their settings' names.
struct SetStatement : StatementOf<StatementKind::kSet> {
  enum class Action : uint8_t { kSet, kReset, kResetAll, kFromCurrent };  // SET ... TO DEFAULT is kReset.
  Action action = Action::kSet;
  bool is_local = false;
  std::string_view name;  // In lower case.
  NameList values;
  // The values joined with ", ". For search_path, each is quoted as an identifier where it needs that.
  std::string_view value;
};

// SET TRANSACTION, and SET SESSION CHARACTERISTICS AS TRANSACTION.
struct SetTransactionStatement : StatementOf<StatementKind::kSetTransaction> {
  bool is_session_default = false;
  TransactionModes modes;
};

struct SetConstraintsStatement : StatementOf<StatementKind::kSetConstraints> {
  std::span<QualifiedName> constraints;  // Empty: ALL.
  bool is_deferred = false;
};

struct ShowStatement : StatementOf<StatementKind::kShow> {
  std::string_view name;  // In lower case; "all" for SHOW ALL.
};

struct DiscardStatement : StatementOf<StatementKind::kDiscard> {
  enum class Scope : uint8_t { kAll, kPlans, kSequences, kTemporary };
  Scope scope = Scope::kAll;
};

struct PrepareStatement : StatementOf<StatementKind::kPrepare> {
  std::string_view name;
  std::span<TypeName> parameter_types;
  QueryStatement* statement = nullptr;
  std::string_view query_text;  // What follows AS. It parses to `statement`.
};

struct ExecuteStatement : StatementOf<StatementKind::kExecute> {
  std::string_view name;
  ExpressionList arguments;
};

struct DeallocateStatement : StatementOf<StatementKind::kDeallocate> {
  std::string_view name;  // Empty: ALL.
};

struct DeclareCursorStatement : StatementOf<StatementKind::kDeclareCursor> {
  std::string_view name;
  bool is_binary = false;
  bool with_hold = false;
  Choice scroll = Choice::kUnspecified;
  Query* query = nullptr;
};

// FETCH and MOVE.
struct FetchStatement : StatementOf<StatementKind::kFetch> {
  enum class Direction : uint8_t { kForward, kBackward, kAbsolute, kRelative };
  static constexpr int64_t kAllRows = INT64_MAX;
  std::string_view name;
  bool is_move = false;
  Direction direction = Direction::kForward;
  int64_t count = 1;
};

struct CloseCursorStatement : StatementOf<StatementKind::kCloseCursor> {
  std::string_view name;  // Empty: ALL.
};

struct ExplainStatement : StatementOf<StatementKind::kExplain> {
  std::span<Option> options;  // analyze, verbose, costs, format, ...
  Statement* statement = nullptr;
};

struct LockTableStatement : StatementOf<StatementKind::kLockTable> {
  std::span<QualifiedName> tables;
  int mode = 8;  // PostgreSQL's numbering, from 1 (ACCESS SHARE) to 8 (ACCESS EXCLUSIVE).
  bool is_nowait = false;
};

struct ListenStatement : StatementOf<StatementKind::kListen> {
  enum class Action : uint8_t { kListen, kUnlisten, kNotify };
  Action action = Action::kListen;
  std::string_view channel;  // Empty: UNLISTEN *.
  std::string_view payload;
};

struct CheckpointStatement : StatementOf<StatementKind::kCheckpoint> {};

// From STDIN or to STDOUT. Server files and programs are an UnsupportedStatement.
struct CopyStatement : StatementOf<StatementKind::kCopy> {
  bool is_from = false;
  QualifiedName table;
  NameList columns;
  Query* query = nullptr;  // COPY (query) TO; then there is no `table`.
  Expression* where = nullptr;
  std::span<Option> options;  // format, delimiter, null, header, quote, escape, force_quote, freeze, ...
};

struct AlterDatabaseSetStatement : StatementOf<StatementKind::kAlterDatabaseSet> {
  std::string_view database;
  SetStatement* setting = nullptr;
  std::span<Option> options;  // Instead of `setting`: connection_limit, allow_connections, ...
};

}  // namespace tusker::sql::ast
