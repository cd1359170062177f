// Gets described statements from the plan cache, and describes those that are missing or out of date.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// A BindContext with the storage of its search path.
struct SessionBindContext {
  explicit SessionBindContext(ActiveSession& session);
  SessionBindContext(const SessionBindContext&) = delete;

  std::vector<Oid> search_path;
  BindContext context;
};

// Parses and describes one statement. A type of 0 in `declared_types` is inferred. Takes no lock.
std::shared_ptr<PreparedStatement> PrepareStatement(ActiveSession& session, std::string_view text,
                                                    std::span<const Oid> declared_types);
// The same for Parse and PREPARE. If a schema change of one of the statement's tables may be running, calls
// `lock_tables`, and describes the statement under those locks. Returns null if `lock_tables` returns false.
// With `is_unnamed`, a statement that has literals instead of parameters shares its plans with the statements
// that differ only in those.
std::shared_ptr<PreparedStatement> PrepareClientStatement(
    ActiveSession& session, std::string_view text, std::span<const Oid> declared_types, bool is_unnamed,
    absl::FunctionRef<bool(const TableLockList&)> lock_tables);
// Returns the cached utility statement without parameters that has this text, or null.
std::shared_ptr<PreparedStatement> FindUtilityStatement(ActiveSession& session, std::string_view text);

// Turns the key of a ScannedStatement into that of its template in the plan cache.
void ExtendTemplateKey(ActiveSession& session, std::string& key);
// The query whose parameters are the statement's, or null.
const ast::Query* FindInnerQuery(const ast::Statement& statement);

}  // namespace tusker::sql
