// The binder proper. Internal: see binder.h. Its methods are in the files that the comments below name.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "common/check.h"
#include "common/error.h"
#include "sql/binder/binder.h"
#include "sql/binder/scope.h"
#include "sql/functions/cast.h"
#include "sql/functions/resolve.h"

namespace tusker::sql {

inline constexpr int kAccessShareLock = 1;
inline constexpr int kRowShareLock = 2;
inline constexpr int kRowExclusiveLock = 3;

[[noreturn]] void ThrowFormattedErrorAt(int location, SqlState state, fmt::string_view format,
                                        fmt::format_args arguments);

template <typename... Arguments>
[[noreturn]] void ThrowAt(int location, SqlState state, fmt::format_string<Arguments...> format,
                          Arguments&&... arguments) {
  ThrowFormattedErrorAt(location, state, format, fmt::make_format_args(arguments...));
}

// Gives `location` to an error of `action` that has none.
template <typename Action>
decltype(auto) RunAtLocation(int location, Action action) {
  try {
    return action();
  } catch (Error& error) {
    if (error.query_offset < 0) error.query_offset = location;
    throw;
  }
}

// Structural equality. `is_equivalent` decides for two parameters with different numbers and for two
// different subqueries.
bool CompareExpressions(
    const BoundExpression& left, const BoundExpression& right,
    absl::FunctionRef<bool(const BoundExpression&, const BoundExpression&)> is_equivalent);

// Until it is converted, a string literal, NULL or parameter has type unknown. Convert makes a new node, and
// every path that puts an expression into the tree converts it or calls ResolveUnknown.
class StatementBinder {
 public:
  StatementBinder(const BindContext& context, const BindOptions& options, BoundStatement& statement);

  // statement_binder.cc
  void BindStatement(const ast::Query& query);
  BoundExpression* BindStandalone(const ast::Expression& expression, const ExpressionRequest& request);
  // bind_modification.cc
  BoundExpression* BindDefault(const Column& column);

 private:
  friend class RoutineBinder;

  using Expressions = std::vector<BoundExpression*>;
  using Kind = ExpressionKind;

  // Makes a new scope current until the end of the block.
  class ScopeGuard {
   public:
    explicit ScopeGuard(StatementBinder& binder, bool sees_outer_names = true);
    ~ScopeGuard() { binder_.scope_ = previous_; }

   private:
    StatementBinder& binder_;
    Scope* previous_;
    Scope scope_;
  };

  struct QueryOptions {
    bool keeps_unknown = false;  // The caller converts the outputs.
    CteEntry* cte = nullptr;     // The query is that of this entry of WITH RECURSIVE.
  };

  struct ResolvedCall {
    ResolvedFunction resolved;
    Expressions arguments;
  };

  struct ModificationTarget {
    const Table* named_table = nullptr;    // The table or view that the statement names.
    BoundFrom* item = nullptr;             // The stored table.
    VisibleRelation relation;              // The columns of `named_table`. Only computed ones are `merged`.
    BoundExpression* condition = nullptr;  // A view's WHERE.
  };

  // Operands that are evaluated once although they occur several times: pairs of variable and value.
  using Bindings = std::vector<std::pair<uint32_t, BoundExpression*>>;

  template <typename T>
  std::span<T> CopyArray(const std::vector<T>& items) {
    const std::span<T> copy = arena_.NewArray<T>(items.size());
    std::copy(items.begin(), items.end(), copy.begin());
    return copy;
  }
  const ClauseRules& GetRules(const Scope& scope) const {
    return kClauseRules[static_cast<size_t>(scope.clause)];
  }

  // statement_binder.cc
  BoundExpression* MakeNode(Kind kind, Type type, std::initializer_list<BoundExpression*> arguments);
  BoundExpression* CopyNode(const BoundExpression& original) { return arena_.New<BoundExpression>(original); }
  BoundExpression* MakeReference(ColumnId id, int location = -1);
  BoundExpression* MakeInteger(Oid type, int64_t value);
  ColumnId AddColumn(std::string_view name, Type type, ColumnRole role, const BoundFrom* from = nullptr);
  void AddRelation(const Table& table, int lock_mode);
  // Does nothing inside a view, which has the privileges of its owner.
  void RequirePrivileges(const Table& table, uint16_t privileges);
  void RequireModificationPrivileges(const ModificationTarget& target, const BoundModification& modification);
  bool UsesColumn(const BoundExpression& expression, const Scope& scope, std::optional<ColumnRole> role = {});
  bool IsEquivalent(const BoundExpression* left, const BoundExpression* right);
  bool IsEquivalent(std::span<BoundExpression* const> left, std::span<BoundExpression* const> right);
  bool IsEquivalent(std::span<const BoundSortKey> left, std::span<const BoundSortKey> right);
  std::string GetTypeName(Oid type) { return FormatTypeName(type, &context_.functions); }
  void FinishParameters();

  // bind_conversion.cc
  BoundExpression* BindLiteral(const ast::Expression& syntax);
  BoundExpression* BindParameter(const ast::Expression& syntax);
  BoundExpression* MakeLiteralParameter(uint32_t literal_index, bool is_negated, BoundExpression* constant);
  BoundExpression* ConvertUnknown(const BoundExpression& expression, Type target);
  BoundExpression* TryConvert(BoundExpression* expression, Type target, CastContext cast_context);
  BoundExpression* Convert(BoundExpression* expression, Type target,
                           CastContext cast_context = CastContext::kImplicit);
  BoundExpression* ConvertToBoolean(BoundExpression* expression, std::string_view construct);
  BoundExpression* ConvertToCount(BoundExpression* expression, std::string_view construct);
  BoundExpression* ConvertForAssignment(BoundExpression* expression, Type target,
                                        std::string_view column_name);
  BoundExpression* ResolveUnknown(BoundExpression* expression);
  BoundExpression* AcceptAnyType(BoundExpression* expression);
  Type ConvertToCommonType(std::span<BoundExpression*> expressions, std::string_view construct);
  void CheckComparable(const BoundExpression& expression, std::string_view operator_kind);

  // bind_name.cc
  BoundExpression* BindColumn(const ast::Expression& syntax);
  BoundExpression* UseColumn(const VisibleColumn& column, int location);
  BoundExpression* FindColumnInRelation(const VisibleRelation& relation, std::string_view name, int location);
  BoundExpression* FindColumnInScope(const Scope& scope, std::string_view name, int location);
  const VisibleRelation* FindRelation(ast::NameList names, int location);
  const VisibleRelation& GetRelation(ast::NameList names, int location);
  BoundExpression* MakeWholeRow(const VisibleRelation& relation, int location);
  void ReserveWitness(BoundFrom& item);
  void AddWitness(BoundFrom& item);
  BoundExpression* PropagateOuterJoinNull(const VisibleRelation& relation, BoundExpression* value);
  bool ExpandStar(const ast::Expression& syntax, std::vector<BoundOutput>& outputs);
  BoundExpression* MakeRow(const std::vector<BoundOutput>& fields);
  const BoundExpression* FindRecordShape(const BoundExpression& expression);
  BoundExpression* MakeField(BoundExpression* record, const BoundExpression& shape, size_t index);
  BoundExpression* BindField(const ast::Expression& syntax);
  std::vector<std::string_view> GetSelectableFieldNames(const BoundExpression& shape) const;
  BoundExpression* SelectNamedField(BoundExpression* record, const BoundExpression& shape, size_t index);

  // bind_expression.cc
  BoundExpression* Bind(const ast::Expression& syntax);
  BoundExpression* BindByKind(const ast::Expression& syntax);
  BoundExpression* BindIn(Clause clause, const ast::Expression& syntax);
  BoundExpression* BindCondition(Clause clause, const ast::Expression* syntax, std::string_view construct);
  Expressions BindAll(ast::ExpressionList list);
  Expressions BindExpandingStars(ast::ExpressionList list);
  BoundExpression* BindTest(const ast::Expression& syntax);
  BoundExpression* MakeNullTest(BoundExpression* operand, bool is_negated);
  BoundExpression* BindCase(const ast::Expression& syntax);
  BoundExpression* BindCast(const ast::Expression& syntax);
  BoundExpression* BindCollate(const ast::Expression& syntax);
  BoundExpression* BindArray(const ast::Expression& syntax, std::optional<Type> target);
  BoundExpression* BindRow(const ast::Expression& syntax);
  BoundExpression* BindSubscript(const ast::Expression& syntax);
  BoundExpression* ConvertSubscript(BoundExpression* subscript);
  BoundExpression* BindSubquery(const ast::Expression& syntax);
  BoundQuery* BindSubqueryBody(const ast::Expression& syntax);
  BoundExpression* MakeScalarSubquery(BoundQuery* query);
  void RejectSetCalls(const BoundExpression& expression, std::string_view construct);

  // bind_operator.cc
  std::string_view GetUnqualifiedName(ast::NameList names, int location, std::string_view object_kind);
  ResolvedFunction FindOperator(std::string_view name, Oid left, Oid right, int location);
  ResolvedFunction FindPredicate(std::string_view name, Oid left, Oid right, int location);
  BoundExpression* MakeOperator(std::string_view name, BoundExpression* left, BoundExpression* right,
                                int location);
  BoundExpression* MakeRowComparison(std::string_view name, const BoundExpression& left,
                                     const BoundExpression& right, int location);
  BoundExpression* MakeDistinctTest(BoundExpression* left, BoundExpression* right, int location);
  BoundExpression* MakeJunction(Kind kind, const Expressions& conditions);
  BoundExpression* MakeNot(BoundExpression* condition, bool is_negated = true);
  BoundExpression* MakeReusable(BoundExpression* operand, Bindings& bindings);
  BoundExpression* ApplyBindings(const Bindings& bindings, BoundExpression* body);
  BoundExpression* BindOperator(const ast::Expression& syntax);
  BoundExpression* BindBetween(const ast::Expression& syntax);
  BoundExpression* BindInList(const ast::Expression& syntax);
  BoundExpression* BindArrayComparison(const ast::Expression& syntax);
  BoundExpression* BindSubqueryComparison(const ast::Expression& syntax);

  // bind_call.cc
  BoundExpression* BindCall(const ast::Expression& syntax);
  BoundExpression* BindResolvedCall(const ast::Expression& syntax, ResolvedCall call);
  BoundExpression* BindValueFunction(const ast::Expression& syntax);
  Expressions BindCallArguments(std::string_view name, const ast::Expression& syntax);
  ResolvedCall ResolveCall(std::string_view name, Expressions arguments, int location);
  BoundExpression* MakeCall(std::string_view name, Expressions arguments, int location = -1);
  BoundExpression* MakeScalarCall(const ResolvedCall& call);
  BoundExpression* BindAggregate(const ast::Expression& syntax, ResolvedCall call);
  BoundExpression* BindSetCall(const ast::Expression& syntax, const ResolvedCall& call);
  BoundSetCall AddSetCallColumns(const ResolvedCall& call, ColumnRole role, const BoundFrom* from);
  std::span<BoundSortKey> BindSortKeys(std::span<const ast::SortKey> keys);

  // bind_window.cc
  BoundExpression* BindWindowCall(const ast::Expression& syntax, const ResolvedCall& call);
  ast::Window ExpandWindow(const ast::Window& syntax, size_t visible_window_count);
  BoundWindow BindWindow(const ast::Window& syntax);
  BoundFrameEdge BindFrameEdge(const ast::FrameEdge& syntax, BoundWindow& window);

  // bind_from.cc
  BoundFrom* BindFromList(std::span<ast::FromItem* const> items, BoundFrom* leftmost = nullptr);
  BoundFrom* BindFromItem(const ast::FromItem& syntax, Namespace& names);
  BoundFrom* BindNamedItem(const ast::FromItem& syntax, Namespace& names);
  BoundFrom* BindView(const Table& view);
  BoundFrom* BindFunctions(const ast::FromItem& syntax, Namespace& names);
  BoundFrom* BindJoin(const ast::FromItem& syntax, Namespace& names);
  std::vector<VisibleColumn> MergeJoinColumns(const ast::FromItem& syntax, const VisibleRelation& left,
                                              const VisibleRelation& right, BoundFrom& join);
  const Table& GetTable(const ast::QualifiedName& name);
  BoundFrom* NewFrom(FromKind kind, std::string_view alias);
  BoundFrom* MakeTableItem(const Table& table, std::string_view alias);
  BoundFrom* MakeSubqueryItem(BoundQuery* query, std::string_view alias);
  BoundFrom* MakeJoin(BoundFrom* left, BoundFrom* right);
  void AddOutputColumn(BoundFrom& item, std::string_view name, Type type, const BoundOutput* output);
  VisibleRelation MakeVisible(BoundFrom& item, ast::NameList column_aliases = {});
  void CheckNameConflicts(const Namespace& left, const Namespace& right);

  // bind_select.cc
  BoundQuery* BindQuery(const ast::Query& syntax) { return BindQuery(syntax, QueryOptions()); }
  BoundQuery* BindQuery(const ast::Query& syntax, const QueryOptions& options);
  static void CheckOutputCount(size_t output_count);
  void BindSelect(const ast::Query& syntax, BoundQuery& query);
  void BindValues(const ast::Query& syntax, BoundQuery& query);
  void BindTargets(std::span<const ast::Target> targets, Clause clause);
  void SelectAllColumns(BoundQuery& query);
  uint32_t FindOrAddOutput(const ast::Expression& syntax, Clause clause, std::string_view construct,
                           const BoundQuery& query);
  std::vector<BoundOutputKey> BindOrderBy(const ast::Query& syntax, const BoundQuery& query);
  void BindDistinct(const ast::Query& syntax, std::vector<BoundOutputKey>& order_by, BoundQuery& query);
  void BindLimit(const ast::Query& syntax, BoundQuery& query);
  void BindLocking(const ast::Query& syntax, BoundQuery& query);
  void CheckLockable(const BoundQuery& query, const ast::LockingClause& clause);
  void LockItem(BoundQuery& query, BoundFrom* item, const ast::LockingClause& clause, bool is_nullable);
  void FinishQuery(BoundQuery& query, bool keeps_unknown);
  BoundQuery* WrapQuery(BoundQuery* query);
  BoundQuery* ConvertOutputs(BoundQuery* query, std::span<const Type> types);

  // bind_grouping.cc
  void BindGroupBy(const ast::Query& syntax, BoundQuery& query);
  void MoveSetCallToFrom(BoundQuery& query);
  void ApplyGrouping(BoundQuery& query);
  BoundExpression* RewriteGrouped(BoundExpression* expression);
  void CheckGrouped(ColumnId id, int location, bool is_in_subquery);

  // bind_cte.cc
  void BindWith(const ast::Query& syntax);
  void BindCte(CteEntry& entry);
  void SetCteColumns(CteEntry& entry, const BoundQuery& query);
  void SplitRecursiveQuery(CteEntry& entry, const BoundQuery& query);
  BoundFrom* BindCteReference(const ast::FromItem& syntax);
  void BindSetOperation(const ast::Query& syntax, CteEntry* cte, BoundQuery& query);

  // bind_json_records.cc
  BoundQuery* BindJsonRecords(const ast::FromItem& syntax);
  BoundExpression* ExtractJsonField(ColumnId object, std::string_view name, Type type);

  // bind_target.cc
  ModificationTarget BindModificationTarget(const ast::Query& syntax);
  void BindTargetView(const ast::Query& syntax, ModificationTarget& target);
  static uint32_t GetTargetColumn(const ModificationTarget& target, std::string_view name, int location);

  // bind_modification.cc
  void BindModification(const ast::Query& syntax, BoundQuery& query);
  static std::vector<uint32_t> GetInsertedColumns(const ast::Query& syntax, const ModificationTarget& target);
  void BindInsertSource(const ast::Query& syntax, const ModificationTarget& target, BoundQuery& query);
  Expressions BindInsertValues(const ast::Query& syntax, std::span<const uint32_t> columns,
                               BoundQuery& query);
  Expressions BindInsertQuery(const ast::Query& syntax, std::span<const uint32_t> columns, BoundQuery& query);
  BoundExpression* ConvertInsertedValue(const ast::Query& syntax, const Column& column,
                                        BoundExpression* value);
  std::span<BoundAssignment> BindAssignments(std::span<const ast::Assignment> assignments,
                                             const ModificationTarget& target);
  BoundExpression* BindAssignedValue(const ast::Assignment& assignment);
  BoundExpression* AssignElement(const ast::Assignment& assignment, BoundExpression* array,
                                 BoundExpression* value);
  BoundOnConflict* BindOnConflict(const ast::OnConflict& syntax, const ModificationTarget& target);
  std::vector<const Index*> InferArbiters(const ast::OnConflict& syntax, BoundFrom& target);

  BindContext context_;  // Its search path is the view's while a view is being bound.
  BindOptions options_;
  BoundStatement& statement_;
  memory::Arena& arena_;
  memory::Arena syntax_arena_;  // For views, defaults and index expressions.
  Scope* scope_ = nullptr;
  std::vector<const Table*> views_;    // Being bound, outermost first.
  std::vector<ColumnOrigin> origins_;  // By ColumnId.
  std::vector<std::pair<const BoundQuery*, const ast::Query*>> subquery_syntax_;
  std::vector<const BoundExpression*> untyped_parameters_;  // Where nothing suggested a type.
  std::vector<WholeRowFields> whole_rows_;
  std::vector<std::pair<const Column*, BoundExpression*>> defaults_;
};

// For the syntax trees of text that the catalog stores.
inline memory::Arena MakeSyntaxArena(const BindContext& context) {
  if (context.accountant == nullptr) return {};
  return {*context.accountant, memory::Consumer::kParser};
}

}  // namespace tusker::sql
