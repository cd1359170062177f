// Statements that change the catalog: CREATE, ALTER, DROP, TRUNCATE, COMMENT, ANALYZE, VACUUM and REINDEX.
// Also LOCK and SET CONSTRAINTS.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "common/error.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

namespace ast {
struct Statement;
}  // namespace ast

class SchemaChange;
struct ExecutionContext;
struct StatementVariables;

using InternalChange = std::function<void(SchemaChange&)>;

// What a schema change needs from its session.
class DdlSession {
 public:
  struct Parameters {
    std::span<const Oid> types;
    std::span<const Value> values;
    const StatementVariables* variables = nullptr;  // In a routine, in place of `types`.
  };

  // For CREATE TABLE AS.
  virtual Parameters GetParameters() const { return {}; }
  virtual void SetRowCount(uint64_t /*row_count*/) {}
  // True after BEGIN, and within a query string of several statements.
  virtual bool IsInTransactionBlock() const = 0;
  // Whether a commit would commit no other statement.
  virtual bool IsOnlyStatement() const { return !IsInTransactionBlock(); }
  // Whether an open cursor or portal of the session reads the table.
  virtual bool IsReadByCursor(Oid /*table_oid*/) const { return false; }
  // Severity WARNING if the SQLSTATE's class is not 00, 42 or 2B, and otherwise NOTICE.
  virtual void SendNotice(Error notice) = 0;
  // For CREATE INDEX CONCURRENTLY, outside a block only: commits the transaction, begins another one and a
  // statement in it, and returns its context. The statement is not rerun after this call.
  virtual ExecutionContext& CommitAndBegin() = 0;
  // For ALTER DATABASE ... SET. Throws if SET would. Returns the setting's canonical name.
  virtual std::string ValidateSetting(const std::string& name, const std::string& value) = 0;
  // Null except in the session that migrates the catalog, whose REINDEX then runs this instead.
  virtual const InternalChange* FindInternalChange() { return nullptr; }

 protected:
  ~DdlSession() = default;
};

// Takes its own locks, refuses a read-only transaction, and returns the command tag. Throws 0A000 for a
// statement that is not listed above. May ask for a rerun like any statement.
std::string ExecuteDdl(ExecutionContext& context, DdlSession& session, const ast::Statement& statement);

}  // namespace tusker::sql
