#include "sql/session/statement_preparation.h"

#include <algorithm>

#include "common/encoding.h"
#include "sql/binder/bind_error.h"
#include "sql/parser/ast_ddl.h"
#include "sql/parser/parser.h"
#include "sql/session/database.h"
#include "sql/session/plan_validation.h"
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

// What a description, or the error in its place, was derived from.
struct DescriptionSource {
  uint64_t catalog_version = 0;
  TableLockList table_locks;
};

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
  if (statements[0]->kind == ast::StatementKind::kUnsupported) {
    RequireUsableTransaction(session, nullptr);
    ThrowNotSupported(statements[0]->As<ast::UnsupportedStatement>().feature);  // Its parameters are unknown.
  }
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
    bound = BindQuery(*query, bind.context,
                      {.allows_parameters = true,
                       .parameter_types = declared_types,
                       .relations_on_error = &relations,
                       .is_for_description = true});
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
      std::ranges::count(session.block.GetScope().catalog.GetChanges(), CatalogChange::Kind::kUserType,
                         &CatalogChange::kind) == 0)
    prepared.SetEnumConstants({bound->enum_constants, HashTableLayouts(*bound)});
}

std::shared_ptr<PreparedStatement> FindOrDescribeStatement(ActiveSession& session, std::string_view text,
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

std::shared_ptr<PreparedStatement> PrepareUnnamedStatement(ActiveSession& session, std::string_view text,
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

void ExtendTemplateKey(ActiveSession& session, std::string& key) {
  const std::string_view search_path = session.data.settings->search_path;
  key.append(search_path);
  Append<uint32_t>(key, search_path.size());
  key.push_back('T');
}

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
    // As in PostgreSQL, the locks keep the description current until the transaction ends.
    if (!lock_tables(source.table_locks)) return nullptr;
    if (source.catalog_version == scope.catalog.GetVersion()) {
      if (failure) throw *std::move(failure);
      return prepared;
    }
    session.context.CheckInterrupts();
  }
}

std::shared_ptr<PreparedStatement> FindUtilityStatement(ActiveSession& session, std::string_view text) {
  std::shared_ptr<PreparedStatement> cached =
      session.data.database.GetPlanCache().Find(MakePreparedKey(session, text, {}));
  const bool is_usable = cached != nullptr && cached->kind == PreparedStatement::Kind::kUtility &&
                         cached->parameter_types.empty() && cached->described_version == kAnyVersion;
  return is_usable ? cached : nullptr;
}

}  // namespace tusker::sql
