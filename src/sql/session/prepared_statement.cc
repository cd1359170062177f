#include "sql/session/prepared_statement.h"

#include <algorithm>
#include <mutex>

#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {
namespace {

std::atomic<uint32_t> last_statement_id{0};

std::string_view GetCommandTag(const BoundQuery& query) {
  if (query.modification == nullptr) return "SELECT";
  switch (query.modification->kind) {
    case ModificationKind::kInsert:
      return "INSERT 0";
    case ModificationKind::kUpdate:
      return "UPDATE";
    default:
      return "DELETE";
  }
}

memory::Reservation ReserveStatement(memory::Accountant& accountant, size_t text_bytes) {
  memory::Reservation reservation(accountant, memory::Consumer::kPlans);
  // The text is also part of the cache's key. The constant covers the cache's slot and a typical description.
  reservation.Grow(static_cast<int64_t>(sizeof(PreparedStatement) + 2 * text_bytes + 512));
  return reservation;
}

}  // namespace

std::vector<ResultColumn> DescribeOutputs(const BoundStatement& statement) {
  std::vector<ResultColumn> columns;
  columns.reserve(statement.query->visible_count);
  for (const BoundOutput& output : statement.query->outputs.first(statement.query->visible_count)) {
    const Type type = output.expression->type.oid == oid::kUnknown ? oid::kText : output.expression->type;
    columns.push_back(
        {std::string(output.name), type, output.table_oid, output.column_number, GetTypeLength(type.oid)});
  }
  return columns;
}

CachedPlan::CachedPlan(std::unique_ptr<BoundStatement> statement, const BindContext& context,
                       Catalog& catalog, transaction::Transaction* reader)
    : plan(std::move(statement), context, catalog, reader),
      is_for_one_snapshot(reader != nullptr),
      catalog_version(context.catalog->GetVersion()),
      columns(DescribeOutputs(plan.GetStatement())),
      command_tag(GetCommandTag(*plan.GetStatement().query)) {}

PreparedStatement::PreparedStatement(memory::Accountant& accountant, std::string_view statement_text,
                                     std::string_view search_path_setting)
    : id(++last_statement_id),
      reservation(ReserveStatement(accountant, statement_text.size())),
      text(statement_text),
      search_path(search_path_setting),
      arena(accountant, memory::Consumer::kPlans) {}

std::shared_ptr<const CachedPlan> PreparedStatement::FindPlan(std::span<const Literal> literals) const {
  const std::lock_guard lock(lock_);
  for (const auto& plan : plans_) {
    if (plan->Matches(literals)) return plan;
  }
  return nullptr;
}

void PreparedStatement::StorePlan(std::shared_ptr<const CachedPlan> plan, std::span<const Literal> literals) {
  // Swaps the old plan into the argument, which is destroyed after the lock is released.
  const std::lock_guard lock(lock_);
  auto slot =
      std::find_if(plans_.begin(), plans_.end(), [&](const auto& old) { return old->Matches(literals); });
  if (slot == plans_.end()) slot = plans_.size() < kMaxPlanCount ? plans_.emplace(slot) : slot - 1;
  slot->swap(plan);
}

void PreparedStatement::DropPlans() {
  std::vector<std::shared_ptr<const CachedPlan>> dropped_plans;
  const std::lock_guard lock(lock_);
  dropped_plans.swap(plans_);
}

}  // namespace tusker::sql
