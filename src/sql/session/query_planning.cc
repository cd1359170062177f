#include "sql/session/query_planning.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/encoding.h"
#include "common/units.h"
#include "sql/binder/bind_error.h"
#include "sql/binder/variables.h"
#include "sql/parser/ast_ddl.h"
#include "sql/parser/parser.h"
#include "sql/planner/plan_node.h"
#include "sql/session/database.h"
#include "sql/session/outdated_index_rebuilder.h"
#include "sql/session/routines/routine_statements.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// The described_version of a statement whose description does not depend on the catalog.
constexpr uint64_t kAnyVersion = UINT64_MAX;

// The last byte of a key keeps the two kinds apart.
std::string MakePreparedKey(ActiveSession& session, std::string_view text,
                            std::span<const Oid> declared_types) {
  const std::string_view search_path = session.data.settings->search_path;
  std::string key;
  key.reserve(text.size() + declared_types.size_bytes() + search_path.size() + 16);
  AppendLengthPrefixed(key, text);
  AppendLengthPrefixed(key, search_path);
  for (const Oid type : declared_types) Append<Oid>(key, type);
  key.push_back('P');
  return key;
}

void ExtendTemplateKey(ActiveSession& session, std::string& key) {
  const std::string_view search_path = session.data.settings->search_path;
  key.append(search_path);
  Append<uint32_t>(key, search_path.size());
  key.push_back('T');
}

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

// The query whose parameters are the statement's, or null.
const ast::Query* FindInnerQuery(const ast::Statement& statement) {
  switch (statement.kind) {
    case ast::StatementKind::kQuery:
      return statement.As<ast::QueryStatement>().query;
    case ast::StatementKind::kDeclareCursor:
      return statement.As<ast::DeclareCursorStatement>().query;
    case ast::StatementKind::kCreateTableAs:
      return statement.As<ast::CreateTableAsStatement>().query;
    case ast::StatementKind::kCall:
      return statement.As<ast::CallStatement>().query;
    case ast::StatementKind::kExplain:
      return FindInnerQuery(*statement.As<ast::ExplainStatement>().statement);
    default:
      return nullptr;
  }
}

// Covers the changes after which PostgreSQL analyzes a prepared statement again.
uint64_t HashDefinitions(ActiveSession& session, const BoundStatement& statement) {
  const CatalogSnapshot& catalog = *statement.catalog;
  uint64_t hash = HashBytes(
      Encode(catalog.ResolveSearchPath(session.data.settings->search_path, session.context.GetUserName())));
  for (const BoundRelation& relation : statement.relations) {
    if (relation.table->kind == TableKind::kVirtual) continue;
    hash = HashBytes(Encode(*relation.table), hash);
    if (const TableStatistics* statistics = catalog.FindStatistics(relation.table->oid))
      hash = HashBytes(Encode(*statistics), hash);
  }
  return hash;
}

// Leaves out the stored expressions, which the renaming of an enum's label rewrites.
uint64_t HashTableLayouts(const BoundStatement& statement) {
  uint64_t hash = 0;
  for (const BoundRelation& relation : statement.relations) {
    const Table& table = *relation.table;
    if (table.kind == TableKind::kVirtual) continue;
    std::vector<Oid> oids = {table.oid, table.tree_id};
    for (const Column& column : table.columns) oids.push_back(column.is_dropped ? 0 : column.type_oid);
    for (const Index& index : table.indexes) oids.push_back(index.oid);
    for (const Constraint& constraint : table.constraints) oids.push_back(constraint.oid);
    hash = HashBytes(Encode(oids), hash);
    if (const TableStatistics* statistics = statement.catalog->FindStatistics(table.oid))
      hash = HashBytes(Encode(*statistics), hash);
  }
  return hash;
}

// What a description, or the error in its place, was derived from.
struct DescriptionSource {
  uint64_t catalog_version = 0;
  TableLockList table_locks;
};

TableLockList ListTableLocks(std::span<const BoundRelation> relations) {
  TableLockList locks;
  for (const BoundRelation& relation : relations) {
    if (relation.table->kind != TableKind::kVirtual)
      locks.push_back({relation.table->oid, relation.lock_mode});
  }
  return locks;
}

void Describe(ActiveSession& session, PreparedStatement& prepared, std::span<const Oid> declared_types,
              DescriptionSource& source) {
  memory::Accountant& accountant = session.data.database.GetAccountant();
  const auto statements = ParseStatements(prepared.text, prepared.arena, &accountant);
  if (statements.size() > 1) {
    ThrowError(sqlstate::kSyntaxError, "cannot insert multiple commands into a prepared statement");
  }
  prepared.parameter_types.assign(declared_types.begin(), declared_types.end());
  prepared.described_version = kAnyVersion;
  if (statements.empty()) return;
  prepared.kind = PreparedStatement::Kind::kUtility;
  prepared.syntax = statements[0];
  const ast::Query* query = FindInnerQuery(*statements[0]);
  if (query == nullptr) return;

  RequireUsableTransaction(session, nullptr);
  const SessionBindContext bind(session);
  source.catalog_version = bind.context.catalog->GetVersion();
  std::unique_ptr<BoundStatement> bound;
  std::vector<BoundRelation> relations;
  try {
    bound = BindQuery(
        *query, bind.context,
        {.allows_parameters = true, .parameter_types = declared_types, .relations_on_error = &relations});
  } catch (const Error& error) {
    if (IsDefinitionError(error)) source.table_locks = ListTableLocks(relations);
    throw;
  }
  prepared.table_locks = ListTableLocks(bound->relations);
  prepared.reservation.Grow(static_cast<int64_t>(prepared.table_locks.capacity() * sizeof(TableLockRequest)));
  prepared.parameter_types.clear();
  for (const Type type : bound->parameter_types) prepared.parameter_types.push_back(type.oid);
  if (!std::ranges::equal(declared_types, prepared.parameter_types)) {
    prepared.declared_types.assign(declared_types.begin(), declared_types.end());
    prepared.declared_types.resize(prepared.parameter_types.size());
  }
  prepared.described_version = bind.context.catalog->GetVersion();
  prepared.is_private = bound->has_session_constants;
  if (bound->procedure != nullptr) {
    prepared.columns = DescribeRowFields(bound->procedure->routine->result_fields);
    prepared.returns_rows = !prepared.columns.empty();
  }
  if (statements[0]->kind != ast::StatementKind::kQuery) return;
  prepared.kind = PreparedStatement::Kind::kQuery;
  prepared.returns_rows = bound->query->modification == nullptr || bound->query->modification->has_returning;
  prepared.columns = DescribeOutputs(*bound);
  prepared.syntax = nullptr;
  std::destroy_at(&prepared.arena);  // Reset would keep a block.
  std::construct_at(&prepared.arena, accountant, memory::Consumer::kPlans);
  if (!bound->session_constants.empty())
    prepared.SetConstants({bound->session_constants, HashDefinitions(session, *bound)});
  // A rollback could give the value of an uncommitted label to another label.
  if (!bound->enum_constants.empty() &&
      std::ranges::count(session.block.GetScope().catalog.GetChanges(), CatalogChange::Kind::kEnum,
                         &CatalogChange::kind) == 0)
    prepared.SetEnumConstants({bound->enum_constants, HashTableLayouts(*bound)});
}

// Whether reading an input as `source` and casting it to `target` equals reading it as `target`.
bool PreservesInput(Oid source, Oid target) {
  if (source == target) return true;
  if (IsArrayType(source) && IsArrayType(target))
    return PreservesInput(GetElementType(source), GetElementType(target));
  if (IsIntegerType(source))
    return IsIntegerType(target) || target == oid::kNumeric || target == oid::kFloat8;
  if (source == oid::kJson) return target == oid::kJsonb || target == oid::kText;
  return (source == oid::kText || source == oid::kVarchar) &&
         (target == oid::kText || target == oid::kVarchar);
}

// Throws 40001 if the schema that `plan` has locked gives an undeclared parameter another type than the one
// as which its value in `parameters` was read, unless both types read it alike.
void RequireCurrentParameterTypes(ActiveSession& session, const PreparedStatement& statement,
                                  const CachedPlan& plan, std::span<const Value> parameters) {
  if (statement.declared_types.empty() ||
      statement.described_version.load(std::memory_order_relaxed) == plan.catalog_version)
    return;
  const auto current = PrepareStatement(session, statement.text, statement.declared_types);
  for (size_t index = 0; index < parameters.size(); ++index) {
    if (parameters[index].IsNull() ||
        PreservesInput(statement.parameter_types[index], current->parameter_types[index]))
      continue;
    throw Error(sqlstate::kSerializationFailure,
                fmt::format("a concurrent schema change has changed the type of parameter ${} to {}",
                            index + 1, FormatTypeName(current->parameter_types[index], &session.context)))
        .WithHint("Retry the transaction.");
  }
}

void LockRelations(transaction::Transaction& transaction, const BoundStatement& statement) {
  for (const BoundRelation& relation : statement.relations) {
    if (relation.table->kind == TableKind::kVirtual) continue;
    transaction.LockTable(relation.table->oid,
                          static_cast<transaction::TableLockMode>(relation.lock_mode - 1));
  }
}

bool LockAndValidate(ActiveSession& session, const CachedPlan& plan) {
  TransactionScope& scope = session.block.GetScope();
  if (plan.catalog_version != scope.catalog.GetVersion()) return false;
  LockRelations(scope.transaction, plan.plan.GetStatement());
  return plan.catalog_version == scope.catalog.GetVersion() && plan.plan.CanRunIn(scope.transaction);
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
    bind.context.ignores_routine_collations =
        bind_options.variables != nullptr && bind_options.variables->ignores_collations;
    std::unique_ptr<BoundStatement> bound;
    try {
      bound = BindQuery(query, bind.context, bind_options);
    } catch (const Error& error) {
      // The literals of a view are read with the newest catalog, which may have renamed what they name.
      if (IsDefinitionError(error) && bind.context.catalog->GetVersion() != scope.catalog.GetVersion())
        continue;
      throw;
    }
    LockRelations(scope.transaction, *bound);
    if (bind.context.catalog->GetVersion() != scope.catalog.GetVersion()) continue;
    database.GetOutdatedIndexRebuilder().RecordCaller(*bound, *session.data.settings, bind.search_path);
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

SessionBindContext::SessionBindContext(ActiveSession& session)
    : context{session.block.GetScope().catalog.GetSnapshot(),
              {},
              session.context,
              &session.data.database.GetAccountant()} {
  search_path =
      context.catalog->ResolveSearchPath(session.data.settings->search_path, session.context.GetUserName());
  context.search_path = search_path;
}

static std::shared_ptr<PreparedStatement> FindOrDescribeStatement(ActiveSession& session,
                                                                  std::string_view text,
                                                                  std::span<const Oid> declared_types,
                                                                  DescriptionSource& source) {
  PlanCache& cache = session.data.database.GetPlanCache();
  const bool is_shareable = text.size() + declared_types.size_bytes() <= PlanCache::kMaxSharedTextBytes;
  const std::string key = is_shareable ? MakePreparedKey(session, text, declared_types) : "";
  std::shared_ptr<PreparedStatement> cached = is_shareable ? cache.Find(key) : nullptr;
  if (cached != nullptr) {
    const uint64_t version = cached->described_version.load(std::memory_order_relaxed);
    if (version == kAnyVersion || version == session.block.GetScope().catalog.GetVersion()) {
      source = {version, cached->table_locks};
      return cached;
    }
  }
  ValidateUtf8(text);
  auto prepared = std::make_shared<PreparedStatement>(session.data.database.GetAccountant(), text,
                                                      session.data.settings->search_path);
  Describe(session, *prepared, declared_types, source);
  source.table_locks = prepared->table_locks;
  if (!is_shareable || prepared->is_private) return prepared;
  if (cached != nullptr && cached->columns == prepared->columns &&
      cached->parameter_types == prepared->parameter_types && cached->table_locks == prepared->table_locks &&
      cached->enum_constants == prepared->enum_constants) {
    cached->enum_table_hash = prepared->enum_table_hash.load();
    cached->described_version = prepared->described_version.load();
    return cached;
  }
  cache.Insert(key, prepared);
  return prepared;
}

static std::shared_ptr<PreparedStatement> PrepareUnnamedStatement(ActiveSession& session,
                                                                  std::string_view text,
                                                                  std::span<const Oid> declared_types,
                                                                  DescriptionSource& source) {
  ScannedStatement scanned;
  if (!declared_types.empty() || text.find("$1") != std::string_view::npos || !ScanLiterals(text, scanned) ||
      scanned.literals.empty()) {
    return FindOrDescribeStatement(session, text, declared_types, source);
  }
  ValidateUtf8(text);
  Database& database = session.data.database;
  auto prepared = std::make_shared<PreparedStatement>(database.GetAccountant(), text, "");
  ExtendTemplateKey(session, scanned.key);
  const std::shared_ptr<PreparedStatement> shared = database.GetPlanCache().Find(scanned.key);
  const auto plans = shared != nullptr ? shared->FindPlans(scanned.literals) : PreparedStatement::PlanList();
  const CachedPlan* plan = plans.empty() ? nullptr : plans[0].get();
  if (plan != nullptr && plan->catalog_version == session.block.GetScope().catalog.GetVersion()) {
    prepared->kind = PreparedStatement::Kind::kQuery;
    prepared->returns_rows = plan->plan.ReturnsRows();
    prepared->columns = plan->columns;
    source = {plan->catalog_version, ListTableLocks(plan->plan.GetStatement().relations)};
  } else {
    Describe(session, *prepared, {}, source);
    source.table_locks = prepared->table_locks;
  }
  prepared->uses_template = prepared->kind == PreparedStatement::Kind::kQuery;
  prepared->is_private = true;
  return prepared;
}

std::shared_ptr<PreparedStatement> PrepareStatement(ActiveSession& session, std::string_view text,
                                                    std::span<const Oid> declared_types) {
  DescriptionSource source;
  return FindOrDescribeStatement(session, text, declared_types, source);
}

std::shared_ptr<PreparedStatement> PrepareClientStatement(
    ActiveSession& session, std::string_view text, std::span<const Oid> declared_types, bool is_unnamed,
    absl::FunctionRef<bool(const TableLockList&)> lock_tables) {
  while (true) {
    DescriptionSource source;
    std::shared_ptr<PreparedStatement> prepared;
    std::optional<Error> failure;
    try {
      prepared = is_unnamed ? PrepareUnnamedStatement(session, text, declared_types, source)
                            : FindOrDescribeStatement(session, text, declared_types, source);
    } catch (Error& error) {
      if (source.table_locks.empty()) throw;
      failure = std::move(error);
    }
    if (source.table_locks.empty()) return prepared;
    RequireUsableTransaction(session, nullptr);
    TransactionScope& scope = session.block.GetScope();
    // RequireCurrentParameterTypes does not cover a utility statement, so the locks keep its types current.
    const bool needs_locks = (prepared != nullptr && prepared->kind == PreparedStatement::Kind::kUtility &&
                              !prepared->declared_types.empty()) ||
                             std::ranges::any_of(source.table_locks, [&](const TableLockRequest& lock) {
                               return scope.transaction.MayHaveStrongTableLock(lock.table_oid);
                             });
    if (needs_locks && !lock_tables(source.table_locks)) return nullptr;
    if (source.catalog_version == scope.catalog.GetVersion()) {
      if (failure) throw *std::move(failure);
      return prepared;
    }
    session.context.CheckInterrupts();
  }
}

void AcquireTableLocks(transaction::Transaction& transaction, const TableLockList& locks) {
  for (const TableLockRequest& lock : locks)
    transaction.LockTable(lock.table_oid, static_cast<transaction::TableLockMode>(lock.lock_mode - 1));
}

void RequireSameColumns(const PreparedStatement& statement, const CachedPlan& plan) {
  const auto is_same = [](const ResultColumn& left, const ResultColumn& right) {
    return left.type == right.type && left.name == right.name;
  };
  if (!std::equal(statement.columns.begin(), statement.columns.end(), plan.columns.begin(),
                  plan.columns.end(), is_same)) {
    // JDBC, asyncpg, postgres.js and Rails prepare the statement again only if they see this routine.
    throw Error(sqlstate::kFeatureNotSupported, "cached plan must not change result type")
        .WithRoutine("RevalidateCachedQuery");
  }
}

std::shared_ptr<PreparedStatement> FindUtilityStatement(ActiveSession& session, std::string_view text) {
  std::shared_ptr<PreparedStatement> cached =
      session.data.database.GetPlanCache().Find(MakePreparedKey(session, text, {}));
  const bool is_usable = cached != nullptr && cached->kind == PreparedStatement::Kind::kUtility &&
                         cached->parameter_types.empty() && cached->described_version == kAnyVersion;
  return is_usable ? cached : nullptr;
}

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
  if (!enum_constants.empty() && HashTableLayouts(plan->plan.GetStatement()) != statement.enum_table_hash) {
    enum_constants = {};
    plan = build_plan(statement.constants.values);
    if (plan->plan.GetStatement().enum_constants == statement.enum_constants)
      statement.enum_table_hash = HashTableLayouts(plan->plan.GetStatement());
  }
  if (has_constants &&
      HashDefinitions(session, plan->plan.GetStatement()) != statement.constants.definition_hash) {
    plan = build_plan({});
    const BoundStatement& bound = plan->plan.GetStatement();
    statement.SetConstants({bound.session_constants, HashDefinitions(session, bound)});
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
  if (portal.prepared == session.data.unnamed_statement)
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
