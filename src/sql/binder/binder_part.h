// Internal: see binder.h.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "common/check.h"
#include "sql/binder/bind_error.h"
#include "sql/binder/binder.h"
#include "sql/binder/scope.h"
#include "sql/functions/cast.h"
#include "sql/functions/resolve.h"

namespace tusker::sql {

class StatementBinder;

inline constexpr int kAccessShareLock = 1;
inline constexpr int kRowShareLock = 2;
inline constexpr int kRowExclusiveLock = 3;

// Structural equality. `is_equivalent` decides for two parameters with different numbers and for two
// different subqueries.
bool CompareExpressions(
    const BoundExpression& left, const BoundExpression& right,
    absl::FunctionRef<bool(const BoundExpression&, const BoundExpression&)> is_equivalent);

// What all parts of one StatementBinder share.
struct BindState {
  BindContext context;  // Its search path is the view's while a view is being bound.
  BindOptions options;
  BoundStatement& statement;
  memory::Arena syntax_arena = MakeSyntaxArena(context);  // For views, defaults and index expressions.
  Scope* scope = nullptr;
  std::vector<const Table*> views;  // Being bound, outermost first.
  // How many of `views` enclose the policy that is being bound. They decide its role, but not what it means.
  size_t policy_view_count = 0;

  // The view whose own text is being bound, or null.
  const Table* GetBoundView() const { return views.size() > policy_view_count ? views.back() : nullptr; }
  std::vector<ColumnOrigin> origins = std::vector<ColumnOrigin>(statement.columns.size());  // By ColumnId.
  std::vector<std::pair<const BoundQuery*, const ast::Query*>> subquery_syntax;
};

// The base of the classes that each bind one area of the grammar. It makes nodes and columns in the current
// scope. The grammar is recursive, so the parts call each other, through `binder_`.
//
// Until it is converted, a string literal, NULL or parameter has type unknown. Convert makes a new node, and
// every path that puts an expression into the tree converts it or calls ResolveUnknown.
class BinderPart {
 public:
  BinderPart(StatementBinder& binder, BindState& state) : binder_(binder), state_(state) {}
  BinderPart(const BinderPart&) = delete;

 protected:
  using Expressions = std::vector<BoundExpression*>;
  using Kind = ExpressionKind;

  // Makes a new scope current until the end of the block.
  class ScopeGuard {
   public:
    explicit ScopeGuard(BinderPart& binder, bool sees_outer_names = true);
    ~ScopeGuard() { binder_.scope_ = previous_; }

   private:
    BinderPart& binder_;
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
    // The columns that a view's query reads. That needs no SELECT privilege or policy, so they do not count
    // as referenced until the statement is authorized.
    std::vector<ColumnId> view_inputs;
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

  BoundExpression* MakeNode(Kind kind, Type type, std::initializer_list<BoundExpression*> arguments);
  BoundExpression* CopyNode(const BoundExpression& original) { return arena_.New<BoundExpression>(original); }
  BoundExpression* MakeReference(ColumnId id, int location = -1);
  BoundExpression* MakeInteger(Oid type, int64_t value);
  ColumnId AddColumn(std::string_view name, Type type, ColumnRole role, const BoundFrom* from = nullptr);
  void AddRelation(const Table& table, int lock_mode);
  // Whether the text being bound is that of a view without security_invoker.
  bool HasViewOwnerRights() const;
  // Does nothing in such a view.
  void RequirePrivileges(const Table& table, uint16_t privileges);
  bool UsesColumn(const BoundExpression& expression, const Scope& scope, std::optional<ColumnRole> role = {});
  bool IsEquivalent(const BoundExpression* left, const BoundExpression* right);
  bool IsEquivalent(std::span<BoundExpression* const> left, std::span<BoundExpression* const> right);
  bool IsEquivalent(std::span<const BoundSortKey> left, std::span<const BoundSortKey> right);
  std::string GetTypeName(Oid type) { return FormatTypeName(type, &context_.functions); }

  StatementBinder& binder_;
  BindState& state_;
  BindContext& context_ = state_.context;
  BindOptions& options_ = state_.options;
  BoundStatement& statement_ = state_.statement;
  memory::Arena& arena_ = statement_.arena;
  Scope*& scope_ = state_.scope;
  std::vector<ColumnOrigin>& origins_ = state_.origins;
};

}  // namespace tusker::sql
