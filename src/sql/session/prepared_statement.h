// Statements and plans that sessions share.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/spin_lock.h"
#include "memory/arena.h"
#include "sql/parser/ast_statement.h"
#include "sql/planner/plan.h"
#include "sql/session/session_client.h"

namespace tusker::sql {

namespace plpgsql {
struct Program;
}  // namespace plpgsql

std::vector<ResultColumn> DescribeOutputs(const BoundStatement& statement);

// A plan with what a session needs to run it. Immutable.
struct CachedPlan {
  CachedPlan(std::unique_ptr<BoundStatement> statement, const BindContext& context, Catalog& catalog,
             const PlanOptions& options);

  bool Matches(std::span<const Literal> literals) const {
    return literals.empty() || plan.GetStatement().literal_template.Matches(literals);
  }

  Plan plan;
  const bool is_for_one_snapshot;  // Avoids indexes that are newer than that of PlanOptions::reader.
  const uint64_t catalog_version;
  const std::vector<ResultColumn> columns;
  const std::string_view command_tag;
};

// The values that a prepared query's literals keep until the definitions that it uses or its search path
// change.
struct PreparedConstants {
  std::vector<SessionConstant> values;
  uint64_t definition_hash = 0;  // Equal on every compute of the database.
  TUSKER_FIELDS(values, definition_hash)
};

struct TableLockRequest {
  bool operator==(const TableLockRequest&) const = default;

  Oid table_oid = 0;
  int lock_mode = 1;  // As in BoundRelation.
};
using TableLockList = absl::InlinedVector<TableLockRequest, 2>;

// The text of a statement, what Describe says about it, and its plans. The public fields are immutable once
// the statement is shared. The methods are thread-safe.
class PreparedStatement {
 public:
  enum class Kind : uint8_t {
    kEmpty,
    kQuery,     // SELECT, INSERT, UPDATE or DELETE, with $n.
    kTemplate,  // Stands for all queries that differ only in literals. `text` is for display.
    kUtility,   // Everything else.
    kDeferred,  // Only `text` and the declared `parameter_types` are known. See deferred_statements.h.
  };

  static int64_t EstimateBytes(size_t text_bytes);

  // May park for memory.
  PreparedStatement(memory::Accountant& accountant, std::string_view statement_text,
                    std::string_view search_path_setting);
  // `reserved` has EstimateBytes.
  PreparedStatement(memory::Accountant& accountant, memory::Reservation reserved,
                    std::string_view statement_text, std::string_view search_path_setting);

  using PlanList = absl::InlinedVector<std::shared_ptr<const CachedPlan>, 4>;
  // The plans whose pinned literals equal `literals`, whatever their catalog version, newest first.
  PlanList FindPlans(std::span<const Literal> literals) const;
  // Also removes the plans that are stale or of another catalog version, and the oldest one if there are too
  // many.
  void StorePlan(std::shared_ptr<const CachedPlan> plan);
  // Unless they are of `kept_catalog_version`.
  void DropPlans(std::optional<uint64_t> kept_catalog_version = std::nullopt);
  // Makes the statement private if there are any. May park for memory.
  void SetConstants(PreparedConstants new_constants);
  // Before the statement is shared. May park for memory.
  void SetEnumConstants(PreparedConstants new_constants);

  Kind kind = Kind::kEmpty;
  const uint32_t id;  // Unique in the process, and not zero.
  bool returns_rows = false;
  bool uses_template = false;     // kQuery without $n: it runs the plans of the template of its text.
  bool is_private = false;        // Belongs to one session, and may keep constants that depend on it.
  bool may_set_password = false;  // Of a compiled routine.
  memory::Reservation reservation;
  const std::string text;
  const std::string search_path;
  std::vector<Oid> parameter_types;
  // Parallel to parameter_types, with 0 for each type that was inferred. Empty if none was.
  std::vector<Oid> declared_types;
  std::vector<ResultColumn> columns;  // kQuery.
  TableLockList table_locks;          // Of the relations that the description depends on.
  memory::Arena arena;
  PreparedConstants constants;  // kQuery. Empty unless is_private.
  // kQuery. Its enum literals keep these values through a label's renaming, while the tables that it uses
  // have enum_table_hash.
  std::vector<SessionConstant> enum_constants;
  const ast::Statement* syntax = nullptr;  // kUtility. In `arena`.
  // Set for a statement of a routine, which has no description: its columns are those of its current plan.
  const StatementVariables* variables = nullptr;
  const plpgsql::Program* program =
      nullptr;  // Set if this entry of the cache is a compiled routine. In `arena`.

  // The newest catalog version against which the description above is known to hold.
  std::atomic<uint64_t> described_version{0};
  std::atomic<uint64_t> enum_table_hash{0};
  std::atomic<uint32_t> last_use_epoch{0};

 private:
  static constexpr size_t kMaxPlanCount = 16;

  mutable SpinLock lock_;
  std::vector<std::shared_ptr<const CachedPlan>> plans_;  // Guarded by lock_.
};

}  // namespace tusker::sql
