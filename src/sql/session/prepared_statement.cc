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
  reservation.Grow(PreparedStatement::EstimateBytes(text_bytes));
  return reservation;
}

}  // namespace

std::vector<ResultColumn> DescribeOutputs(const BoundStatement& statement) {
  std::vector<ResultColumn> columns;
  columns.reserve(statement.query->visible_count);
  for (const BoundOutput& output : statement.query->outputs.first(statement.query->visible_count)) {
    const Type type =
        output.expression->type.oid == oid::kUnknown ? oid::kText : output.expression->type.GetBase();
    columns.push_back(
        {std::string(output.name), type, output.table_oid, output.column_number, GetTypeLength(type.oid)});
  }
  return columns;
}

CachedPlan::CachedPlan(std::unique_ptr<BoundStatement> statement, const BindContext& context,
                       Catalog& catalog, const PlanOptions& options)
    : plan(std::move(statement), context, catalog, options),
      is_for_one_snapshot(options.reader != nullptr),
      catalog_version(context.catalog->GetVersion()),
      columns(DescribeOutputs(plan.GetStatement())),
      command_tag(GetCommandTag(*plan.GetStatement().query)) {}

int64_t PreparedStatement::EstimateBytes(size_t text_bytes) {
  // The text is also part of the cache's key. The constant covers the cache's slot and a typical description.
  return static_cast<int64_t>(sizeof(PreparedStatement) + 2 * text_bytes + 512);
}

PreparedStatement::PreparedStatement(memory::Accountant& accountant, std::string_view statement_text,
                                     std::string_view search_path_setting)
    : PreparedStatement(accountant, ReserveStatement(accountant, statement_text.size()), statement_text,
                        search_path_setting) {}

PreparedStatement::PreparedStatement(memory::Accountant& accountant, memory::Reservation reserved,
                                     std::string_view statement_text, std::string_view search_path_setting)
    : id(++last_statement_id),
      reservation(std::move(reserved)),
      text(statement_text),
      search_path(search_path_setting),
      arena(accountant, memory::Consumer::kPlans) {}

PreparedStatement::PlanList PreparedStatement::FindPlans(std::span<const Literal> literals) const {
  PlanList plans;
  const std::lock_guard lock(lock_);
  std::copy_if(plans_.begin(), plans_.end(), std::back_inserter(plans),
               [&](const auto& plan) { return plan->Matches(literals); });
  return plans;
}

void PreparedStatement::StorePlan(std::shared_ptr<const CachedPlan> plan) {
  // Receives the old list, which is destroyed after the lock is released.
  std::vector<std::shared_ptr<const CachedPlan>> plans = {std::move(plan)};
  const std::lock_guard lock(lock_);
  for (const auto& old : plans_) {
    if (plans.size() < kMaxPlanCount && old->catalog_version == plans[0]->catalog_version &&
        !old->plan.IsMarkedStale())
      plans.push_back(old);
  }
  plans.swap(plans_);
}

static int64_t MeasureConstants(std::span<const SessionConstant> constants) {
  size_t size_bytes = 0;
  for (const SessionConstant& constant : constants)
    size_bytes += sizeof constant + constant.stored_value.size();
  return static_cast<int64_t>(size_bytes);
}

void PreparedStatement::SetEnumConstants(PreparedConstants new_constants) {
  reservation.Grow(MeasureConstants(new_constants.values));
  enum_constants = std::move(new_constants.values);
  enum_table_hash = new_constants.definition_hash;
}

void PreparedStatement::SetConstants(PreparedConstants new_constants) {
  reservation.Grow(MeasureConstants(new_constants.values));
  reservation.Shrink(MeasureConstants(constants.values));
  constants = std::move(new_constants);
  is_private |= !constants.values.empty();
}

void PreparedStatement::DropPlans(std::optional<uint64_t> kept_catalog_version) {
  std::vector<std::shared_ptr<const CachedPlan>> dropped_plans;
  const std::lock_guard lock(lock_);
  if (!plans_.empty() && plans_[0]->catalog_version != kept_catalog_version) dropped_plans.swap(plans_);
}

}  // namespace tusker::sql
