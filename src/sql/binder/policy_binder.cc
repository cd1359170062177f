#include "sql/binder/policy_binder.h"

#include "sql/binder/statement_binder.h"
#include "sql/catalog/row_security.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

// The arguments are the result of the policy and the error message.
Value RequirePolicy(const FunctionCall& /*call*/, const Value* arguments) {
  if (!arguments[0].IsTrue())
    throw Error(sqlstate::kInsufficientPrivilege, std::string(arguments[1].GetBytes()));
  return arguments[0];
}
constexpr Function kRequirePolicy =
    DefineScalar("require_policy", {oid::kBool, oid::kText}, oid::kBool, RequirePolicy).NonStrict().Stable();

}  // namespace

Oid PolicyBinder::GetRoleOid() const {
  return HasViewOwnerRights() ? kOwnerRoleOid : GetCurrentRoleOid(context_.functions);
}

bool PolicyBinder::AppliesPolicies(const Table& table) const {
  return table.has_row_security && !binder_.IsRewriting() && context_.defined_view == nullptr &&
         MustApplyPolicies(*context_.catalog, table, GetRoleOid(), context_.functions);
}

BoundExpression* PolicyBinder::BindCondition(BoundFrom& item, std::string_view query_text) {
  const ast::Query& query = *ParseQuery(query_text, state_.syntax_arena, context_.accountant);
  VisitExpression(*query.where, [&](const ast::Expression& node) {
    if (node.kind >= ast::ExpressionKind::kExists && std::ranges::count(expanded_tables_, item.table) > 0)
      ThrowError(sqlstate::kInvalidObjectDefinition,
                 "infinite recursion detected in policy for relation \"{}\"", item.table->name);
  });
  const ScopedAssignment tables(expanded_tables_, expanded_tables_);
  expanded_tables_.push_back(item.table);
  const ScopeGuard guard(*this, /*sees_outer_names=*/false);
  // A locking clause reaches tables of deeper scopes.
  if (item.column_count > 0) scope_->depth = origins_[item.first_column].depth;
  const ScopedAssignment view_count(state_.policy_view_count, state_.views.size());
  const ast::FromItem& source = *query.from[0];
  VisibleRelation& relation =
      scope_->relations.emplace_back(binder_.from_items.MakeVisible(item, source.column_aliases));
  relation.has_alias = !source.alias.empty();
  relation.name = relation.has_alias ? source.alias : source.table.name;
  return binder_.BindStoredCondition(*query.where);
}

BoundExpression* PolicyBinder::BindPolicies(BoundFrom& item, PolicyCommand command, Usage usage) {
  const auto apply_usage = [&](BoundExpression* condition, std::string_view policy_name) {
    if (usage == Usage::kFilter) return condition;
    const std::string message =
        fmt::format("new row violates row-level security policy{}{} for table \"{}\"",
                    policy_name.empty() ? "" : fmt::format(" \"{}\"", policy_name),
                    usage == Usage::kCheckExistingRow ? " (USING expression)" : "", item.table->name);
    BoundExpression* check =
        MakeNode(Kind::kFunction, oid::kBool,
                 {condition, MakeConstant(arena_, oid::kText, CopyBytes(arena_, message))});
    check->function = &kRequirePolicy;
    return check;
  };
  const PrivilegeChecker checker(*context_.catalog, context_.functions, GetRoleOid());
  const bool prefers_check = usage == Usage::kCheckNewRow && command != PolicyCommand::kSelect;
  Expressions permissive;
  Expressions required;
  for (const Policy& policy : item.table->policies) {
    const std::string& text =
        prefers_check && !policy.check_query.empty() ? policy.check_query : policy.using_query;
    if (text.empty() || (policy.command != command && policy.command != PolicyCommand::kAll) ||
        std::ranges::none_of(policy.role_oids, [&](Oid oid) { return checker.HasRole(oid); }))
      continue;
    BoundExpression* condition = BindCondition(item, text);
    if (policy.is_permissive) {
      permissive.push_back(condition);
    } else {
      required.push_back(apply_usage(condition, policy.name));
    }
  }
  if (permissive.empty()) return apply_usage(MakeInteger(oid::kBool, 0), "");
  BoundExpression* any_permissive =
      permissive.size() == 1 ? permissive[0] : MakeExpression(arena_, Kind::kOr, oid::kBool, permissive);
  required.insert(usage == Usage::kFilter ? required.end() : required.begin(),
                  apply_usage(any_permissive, ""));
  return MakeConjunction(arena_, required);
}

void PolicyBinder::RestrictRows(BoundFrom& item, PolicyCommand command) {
  if (!AppliesPolicies(*item.table)) return;
  statement_.has_hidden_rows = true;
  item.condition =
      MakeConjunction(arena_, std::array{item.condition, BindPolicies(item, command, Usage::kFilter)});
}

void PolicyBinder::RestrictModification(BoundModification& modification, bool reads_rows) {
  BoundFrom& target = *modification.target;
  if (!AppliesPolicies(*target.table)) return;
  const auto bind_check = [&](PolicyCommand command, Usage usage) {
    return MakeConjunction(
        arena_, std::array{BindPolicies(target, command, usage),
                           reads_rows ? BindPolicies(target, PolicyCommand::kSelect, usage) : nullptr});
  };
  bool is_update = modification.kind == ModificationKind::kUpdate;
  if (modification.kind == ModificationKind::kInsert) {
    modification.insert_check = bind_check(PolicyCommand::kInsert, Usage::kCheckNewRow);
  } else {
    RestrictRows(target, is_update ? PolicyCommand::kUpdate : PolicyCommand::kDelete);
    if (reads_rows) RestrictRows(target, PolicyCommand::kSelect);
  }
  if (BoundOnConflict* conflict = modification.on_conflict; conflict != nullptr && conflict->is_update) {
    // The check comes first, so that a function in the condition never receives a hidden row.
    conflict->condition = MakeConjunction(
        arena_,
        std::array{bind_check(PolicyCommand::kUpdate, Usage::kCheckExistingRow), conflict->condition});
    is_update = true;
  }
  if (is_update) modification.update_check = bind_check(PolicyCommand::kUpdate, Usage::kCheckNewRow);
}

}  // namespace tusker::sql
