#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/error.h"
#include "sql/binder/binder.h"
#include "sql/catalog/privileges.h"
#include "sql/ddl/ddl.h"
#include "sql/expression/execution_context.h"
#include "sql/parser/ast_ddl.h"
#include "transaction/transaction.h"

namespace tusker::sql {

using transaction::TableLockMode;

// Keeps its catalog snapshot alive. It does not show later edits.
using TablePointer = std::shared_ptr<const Table>;

// The state of one DDL statement, and the locking rules that all of them share:
//
// - An object is locked by its OID. Whoever creates a dependent object holds at least ACCESS SHARE on what it
//   depends on, and dropping takes ACCESS EXCLUSIVE, so a drop sees every dependent.
// - A relation that a statement names is authorized before its lock is requested, and again once it is held.
// - A new name is locked by its hash until the commit.
// - A descriptor is replaced as a whole, so editing one takes a lock that excludes other editors, even when
//   the table lock (SHARE, for CREATE INDEX) does not.
class SchemaChange {
 public:
  SchemaChange(ExecutionContext& context, DdlSession& session);

  ExecutionContext& GetContext() const { return *context_; }
  transaction::Transaction& GetTransaction() const { return context_->transaction; }
  DdlSession& GetSession() const { return session_; }
  // Includes this statement's changes so far.
  std::shared_ptr<const CatalogSnapshot> GetCatalog() const { return context_->catalog.GetSnapshot(); }
  SearchPath GetSearchPath() const { return search_path_; }
  BindContext MakeBindContext() const;
  Oid AllocateOid() const { return context_->catalog.AllocateOid(); }
  void CommitAndBegin() { context_ = &session_.CommitAndBegin(); }
  void RequireNoTransactionBlock(std::string_view command) const;

  void SendNotice(SqlState state, std::string message) const {
    session_.SendNotice({state, std::move(message)});
  }
  // Throws the error, or with `is_conditional` sends it as a notice.
  void ThrowOrSkip(bool is_conditional, SqlState state, const std::string& message) const;

  // Repeats `resolve`, which locks what it finds but changes nothing, until no schema change has committed
  // during it. Its names then all refer to the objects that it locked.
  void RepeatUntilStable(absl::FunctionRef<void()> resolve) const;

  void Lock(Oid oid, TableLockMode mode) const { GetTransaction().LockTable(oid, mode); }
  // Throws 42501 unless the current role owns `table` or has one of `sufficient_privileges`.
  void Authorize(const Table& table, PrivilegeMask sufficient_privileges = 0) const;
  // Returns 0 if there is no such relation. Authorizes and locks the relation, or an index's table.
  Oid LockRelation(const ast::QualifiedName& name, TableLockMode mode,
                   PrivilegeMask sufficient_privileges = 0) const;
  // These throw unless the name is a user's relation, and 42809 unless it has kind `kind`. With `if_exists`
  // they send a notice and return null for a missing one.
  TablePointer OpenRelation(const ast::QualifiedName& name, TableLockMode mode, bool if_exists = false,
                            PrivilegeMask sufficient_privileges = 0) const;
  TablePointer OpenTable(const ast::QualifiedName& name, TableLockMode mode,
                         TableKind kind = TableKind::kTable, bool if_exists = false,
                         PrivilegeMask sufficient_privileges = 0) const;
  // Null if there is no such table.
  TablePointer FindTable(Oid oid) const;
  // Throws 42P01 if the table was dropped while the lock was awaited.
  TablePointer LockTable(Oid oid, TableLockMode mode) const;

  TablePointer PutTable(Table table) const;
  TablePointer EditTable(Oid oid, absl::FunctionRef<void(Table&)> edit) const;

  // Locks and returns the schema that `name` specifies, or the first of the search path. Throws 42501 unless
  // the current role may create in it. An unlogged relation is logged like any other, which only makes it
  // survive a crash.
  Oid OpenCreationSchema(const ast::QualifiedName& name,
                         ast::Persistence persistence = ast::Persistence::kPermanent) const;
  bool IsTemporary(Oid schema_oid) const;
  // For SET SCHEMA. Throws 0A000 if either is temporary.
  void RequirePermanentSchemas(Oid old_schema_oid, Oid new_schema_oid) const;
  Schema OpenSchema(std::string_view name, TableLockMode mode) const;
  // Empty if there is no such type.
  std::optional<UserType> FindAndLockUserType(const ast::QualifiedName& name, TableLockMode mode) const;
  UserType OpenUserType(const ast::QualifiedName& name, TableLockMode mode) const;
  // Resolves the type of a column, and keeps an enum from being dropped.
  Type OpenType(const ast::TypeName& name) const;

  // `scope_oid` is the schema of a relation or type, or 0 for the name of a schema.
  void LockName(Oid scope_oid, std::string_view name) const;
  // Throws 42P07 if a relation has the name, or with `if_not_exists` sends a notice and returns false.
  bool ClaimRelationName(Oid schema_oid, std::string_view name, bool if_not_exists = false) const;
  // Throws 42710 if an enum has the name. Tables and views share the namespace of types.
  void RequireUnusedTypeName(Oid schema_oid, std::string_view name) const;
  // As PostgreSQL does: table_detail_suffix, shortened to fit, with a number after it if the name is taken.
  std::string ChooseRelationName(const Table& table, std::string_view detail, std::string_view suffix) const;
  std::string ChooseConstraintName(const Table& table, std::string_view detail,
                                   std::string_view suffix) const;

 private:
  void CheckDatabase(const ast::QualifiedName& name) const;
  void RequireCreationPrivilege(bool is_temporary, std::string_view name) const;
  Oid OpenTemporarySchema() const;  // Creates it if needed.

  ExecutionContext* context_;
  DdlSession& session_;
  mutable std::vector<Oid> search_path_;  // OpenTemporarySchema extends it.
};

// "schema.name" or "name", as written.
std::string FormatWrittenName(const ast::QualifiedName& name);
// "table", "view" or "sequence".
std::string_view GetKindName(TableKind kind);
// Throws 42704.
const Constraint& GetConstraint(const Table& table, std::string_view name);

template <typename T>
T& GetByOid(std::vector<T>& objects, Oid oid) {
  for (T& object : objects) {
    if (object.oid == oid) return object;
  }
  TUSKER_UNREACHABLE();
}

template <typename Container, typename T>
bool Contains(const Container& container, const T& value) {
  return std::find(container.begin(), container.end(), value) != container.end();
}

}  // namespace tusker::sql
