#include "sql/session/query_planning.h"

#include <algorithm>

#include "common/units.h"
#include "sql/binder/bind_error.h"
#include "sql/binder/variables.h"
#include "sql/parser/parser.h"
#include "sql/planner/plan_node.h"
#include "sql/session/database.h"
#include "sql/session/replica_eligibility.h"
#include "sql/session/sandbox.h"

namespace tusker::sql {
namespace {

// Shows the literals as $1, $2 and so on.
std::string MakeTemplateText(std::string_view key) {
  std::string text;
  int literal_count = 0;
  for (size_t index = 0; index < key.size(); ++index) {
    if (key[index] != '\0') {
      text.push_back(key[index]);
    } else {
      text += fmt::format("${}", ++literal_count);
      ++index;
    }
  }
  return text;
}

// Chooses among the cached plans of a statement, for one execution.
class PlanSelector {
 public:
  PlanSelector(ActiveSession& session, std::span<const Value> parameters, const PreparedConstants& constants)
      : session_(session), parameters_(parameters), constants_(&constants) {}
  // For a template, each of whose plans makes its own parameters from the literals, in `arena`.
  PlanSelector(ActiveSession& session, std::span<const Literal> literals, memory::Arena& arena)
      : session_(session), literals_(literals), arena_(&arena) {}

  // Returns null if the statement has to be planned.
  std::shared_ptr<const CachedPlan> FindPlan(const PreparedStatement& statement) {
    if (!IsPlanningAllowed(session_)) return nullptr;
    ThreadStatementCache& thread_cache = session_.data.database.GetPlanCache().GetThreadCache();
    std::shared_ptr<const CachedPlan> last_plan = thread_cache.FindPlan(statement);
    if (last_plan != nullptr && last_plan->Matches(literals_) &&
        IsSuitable(*last_plan, last_plan->plan.ChecksEstimates()))
      return last_plan;
    std::shared_ptr<const CachedPlan> plan = SearchPlans(statement, last_plan.get());
    return plan != nullptr ? thread_cache.StorePlan(statement, std::move(plan)) : nullptr;
  }

  void StorePlan(PreparedStatement& statement, const std::shared_ptr<CachedPlan>& plan) {
    // Sessions that miss at the same moment all plan. Their copies must not evict the plans for other
    // parameters.
    if (SearchPlans(statement, nullptr) != nullptr) return;
    if (checks_estimates_) plan->plan.EnableEstimateChecks();
    for (const auto& old : statement.FindPlans(literals_)) {
      if (IsSuitable(*old, /*checks_estimates=*/false)) plan->plan.TryAbsorb(old->plan);
    }
    statement.StorePlan(plan);
    session_.data.database.GetPlanCache().EnforceBudget();
  }

  // Those of the plan that FindPlan returned.
  std::span<const Value> GetParameters() const { return parameters_; }
  // After FindPlan returned null: what the stale plan for these parameters has observed.
  double GetObservedCost() const { return observed_cost_; }

 private:
  std::shared_ptr<const CachedPlan> SearchPlans(const PreparedStatement& statement,
                                                const CachedPlan* rejected_plan) {
    const PreparedStatement::PlanList plans = statement.FindPlans(literals_);
    checks_estimates_ = std::any_of(plans.begin(), plans.end(),
                                    [](const auto& plan) { return plan->plan.ChecksEstimates(); });
    for (const auto& plan : plans) {
      // A plan without checks would attract the parameters that made another one expensive.
      if (checks_estimates_) plan->plan.EnableEstimateChecks();
      if (plan.get() != rejected_plan && IsSuitable(*plan, checks_estimates_)) return plan;
    }
    return nullptr;
  }

  bool IsSuitable(const CachedPlan& cached, bool checks_estimates) {
    const Plan& plan = cached.plan;
    if (constants_ != nullptr && !constants_->values.empty() &&
        plan.GetStatement().session_constants != constants_->values)
      return false;
    if (!LockAndValidate(session_, cached)) return false;
    if (arena_ != nullptr)
      parameters_ = plan.GetStatement().literal_template.MakeParameters(literals_, session_.context, *arena_);
    if (!plan.AcceptsParameters(parameters_, session_.context) ||
        (checks_estimates && !plan.AreEstimatesCurrent(parameters_, session_.context)))
      return false;
    if (!plan.IsStale(session_.data.database.GetCatalog())) return true;
    observed_cost_ = std::max(observed_cost_, plan.GetObservedCost());
    return false;
  }

  ActiveSession& session_;
  std::span<const Literal> literals_;
  memory::Arena* arena_ = nullptr;
  std::span<const Value> parameters_;
  const PreparedConstants* constants_ = nullptr;
  double observed_cost_ = 0;
  bool checks_estimates_ = false;
};

// Returns true if a table of the plan has new statistics. With one scan, the measured ranges already decide.
bool RefreshStatistics(ActiveSession& session, const Plan& plan) {
  // The smallest sample takes about half of this.
  constexpr double kMinCostPerTable = 1 * kMillisecond;
  constexpr double kSamplingShare = 0.1;
  const BoundStatement& statement = plan.GetStatement();
  if (plan.GetTree().scans.size() < 2) return false;
  const double cost_per_table = plan.GetExpectedCost() / static_cast<double>(statement.relations.size());
  if (cost_per_table < kMinCostPerTable) return false;
  StatisticsCache& cache = session.data.database.GetPlanCache().GetStatisticsCache();
  bool has_changed = false;
  for (const BoundRelation& relation : statement.relations) {
    if (relation.table->kind == TableKind::kTable)
      has_changed |= cache.Refresh(session.block.GetScope().context, *statement.catalog, *relation.table,
                                   cost_per_table * kSamplingShare);
  }
  return has_changed;
}

std::shared_ptr<CachedPlan> BindAndPlan(ActiveSession& session, const ast::Query& query,
                                        const BindOptions& bind_options, PlanOptions options) {
  TransactionScope& scope = session.block.GetScope();
  Database& database = session.data.database;
  memory::Arena arena(database.GetAccountant(), memory::Consumer::kPlans);
  for (bool has_refreshed = false;;) {
    SessionBindContext bind(session);
    if (bind_options.variables != nullptr) bind.context.rules = bind_options.variables->rules;
    std::unique_ptr<BoundStatement> bound;
    try {
      bound = BindQuery(query, bind.context, bind_options);
    } catch (const Error& error) {
      // The literals of a view are read with the newest catalog, which may have renamed what they name.
      if (IsDefinitionError(error) && bind.context.catalog->GetVersion() != scope.catalog.GetVersion())
        continue;
      throw;
    }
    LockRelations(session, *bound);
    if (bind.context.catalog->GetVersion() != scope.catalog.GetVersion()) continue;
    RequirePlanningAllowed(session, *bound);
    if (!bind_options.literals.empty())
      options.parameters =
          bound->literal_template.MakeParameters(bind_options.literals, session.context, arena);
    std::vector<std::shared_ptr<const TableStatistics>> statistics;
    for (const BoundRelation& relation : bound->relations) {
      if (auto sampled =
              database.GetPlanCache().GetStatisticsCache().Find(*bound->catalog, relation.table->oid))
        statistics.push_back(std::move(sampled));
    }
    options.statistics = statistics;
    auto plan = std::make_shared<CachedPlan>(std::move(bound), bind.context, database.GetCatalog(), options);
    if (!std::exchange(has_refreshed, true) && RefreshStatistics(session, plan->plan)) continue;
    if (options.reader != nullptr || plan->plan.CanRunIn(scope.transaction)) return plan;
    options.reader = &scope.transaction;
  }
}

std::shared_ptr<CachedPlan> ParseAndBuildPlan(ActiveSession& session, std::string_view text,
                                              const BindOptions& options, const PlanOptions& plan_options) {
  memory::Accountant& accountant = session.data.database.GetAccountant();
  memory::Arena arena(accountant, memory::Consumer::kParser);
  const auto statements = ParseStatements(text, arena, &accountant);
  if (statements.size() != 1) ThrowError(sqlstate::kSyntaxError, "syntax error: expected one statement");
  if (statements[0]->kind == ast::StatementKind::kCall && options.variables != nullptr)
    return BindAndPlan(session, *FindInnerQuery(*statements[0]), options, plan_options);
  if (statements[0]->kind != ast::StatementKind::kQuery) return nullptr;
  return BindAndPlan(session, *statements[0]->As<ast::QueryStatement>().query, options, plan_options);
}

}  // namespace

std::shared_ptr<const CachedPlan> AcquirePreparedPlan(ActiveSession& session, PreparedStatement& statement,
                                                      std::span<const Value> parameters) {
  const bool has_constants = !statement.constants.values.empty();
  const bool has_other_path =
      statement.variables == nullptr && statement.search_path != session.data.settings->search_path;
  if (has_other_path && !has_constants) {
    const auto sibling = PrepareStatement(session, statement.text, statement.parameter_types);
    std::shared_ptr<const CachedPlan> plan = AcquirePreparedPlan(session, *sibling, parameters);
    RequireSameColumns(statement, *plan);
    return plan;
  }
  PlanCache& cache = session.data.database.GetPlanCache();
  cache.MarkUsed(statement);
  PlanSelector selector(session, parameters, statement.constants);
  if (auto cached = has_other_path ? nullptr : selector.FindPlan(statement)) return cached;
  std::span<const SessionConstant> enum_constants = statement.enum_constants;
  const auto build_plan = [&](std::span<const SessionConstant> constants) {
    return ParseAndBuildPlan(session, statement.text,
                             {.allows_parameters = statement.variables == nullptr,
                              .parameter_types = statement.parameter_types,
                              .variables = statement.variables,
                              .session_constants = constants,
                              .enum_constants = enum_constants},
                             {.parameters = parameters, .observed_cost = selector.GetObservedCost()});
  };
  std::shared_ptr<CachedPlan> plan = build_plan(statement.constants.values);
  if (statement.enum_table_hash == kUnknownDefinitionHash)
    statement.enum_table_hash = HashTableLayouts(plan->plan.GetStatement());
  if (statement.constants.definition_hash == kUnknownDefinitionHash) {
    statement.constants.definition_hash = HashDefinitions(session, plan->plan.GetStatement());
    session.data.is_copy_outdated = true;
  }
  if (!enum_constants.empty() && HashTableLayouts(plan->plan.GetStatement()) != statement.enum_table_hash) {
    enum_constants = {};
    plan = build_plan(statement.constants.values);
    if (plan->plan.GetStatement().enum_constants == statement.enum_constants)
      statement.enum_table_hash = HashTableLayouts(plan->plan.GetStatement());
  }
  if (has_constants &&
      HashDefinitions(session, plan->plan.GetStatement()) != statement.constants.definition_hash) {
    // The session keeps the new values, and a replica's changes of it are dropped.
    if (session.data.database.GetEngine().IsReplica()) ThrowNeedsWriter();
    plan = build_plan({});
    const BoundStatement& bound = plan->plan.GetStatement();
    statement.SetConstants({bound.session_constants, HashDefinitions(session, bound)});
    session.data.is_copy_outdated = true;
  }
  if (statement.variables == nullptr) RequireSameColumns(statement, *plan);
  if (!plan->is_for_one_snapshot && !has_other_path &&
      (statement.is_private || !plan->plan.GetStatement().has_session_constants)) {
    selector.StorePlan(statement, plan);
  }
  return plan;
}

std::shared_ptr<const CachedPlan> AcquirePortalPlan(ActiveSession& session, const Portal& portal) {
  std::shared_ptr<const CachedPlan> plan = AcquirePreparedPlan(session, *portal.prepared, portal.parameters);
  // Parse may hold no lock. A named statement keeps its types through a schema change, as in PostgreSQL.
  if (portal.is_from_unnamed_statement)
    RequireCurrentParameterTypes(session, *portal.prepared, *plan, portal.parameters);
  return plan;
}

PlanWithParameters AcquireTemplatePlan(ActiveSession& session, std::string_view text,
                                       ScannedStatement& scanned, memory::Arena& arena) {
  PlanCache& cache = session.data.database.GetPlanCache();
  const size_t scanned_bytes = scanned.key.size();
  ExtendTemplateKey(session, scanned.key);
  std::shared_ptr<PreparedStatement> statement = cache.Find(scanned.key);
  PlanSelector selector(session, scanned.literals, arena);
  if (statement != nullptr) {
    session.last_statement_id = statement->id;
    if (auto plan = selector.FindPlan(*statement)) return {std::move(plan), selector.GetParameters()};
  }
  const std::shared_ptr<CachedPlan> plan = ParseAndBuildPlan(session, text, {.literals = scanned.literals},
                                                             {.observed_cost = selector.GetObservedCost()});
  if (plan == nullptr) return {};
  const BoundStatement& bound = plan->plan.GetStatement();
  PlanWithParameters result{plan,
                            bound.literal_template.MakeParameters(scanned.literals, session.context, arena)};
  if (plan->is_for_one_snapshot || bound.has_session_constants) return result;
  if (statement == nullptr) {
    statement = std::make_shared<PreparedStatement>(
        session.data.database.GetAccountant(),
        MakeTemplateText(std::string_view(scanned.key).substr(0, scanned_bytes)), "");
    statement->kind = PreparedStatement::Kind::kTemplate;
    session.last_statement_id = statement->id;
    cache.Insert(scanned.key, statement);
  }
  selector.StorePlan(*statement, plan);
  return result;
}

std::shared_ptr<const CachedPlan> BuildPlan(ActiveSession& session, const ast::Query& query,
                                            const BindOptions& options, std::span<const Value> parameters) {
  return BindAndPlan(session, query, options, {.parameters = parameters});
}

}  // namespace tusker::sql
