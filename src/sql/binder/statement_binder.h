// Internal: see binder.h.
#pragma once

#include "sql/binder/assignment_path.h"
#include "sql/binder/call_binder.h"
#include "sql/binder/cte_binder.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/grouping_binder.h"
#include "sql/binder/json_record_binder.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/name_resolver.h"
#include "sql/binder/operator_binder.h"
#include "sql/binder/policy_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/set_function_inliner.h"
#include "sql/binder/target_binder.h"
#include "sql/binder/type_converter.h"
#include "sql/binder/window_binder.h"

namespace tusker::sql {

// Binds one statement, or standalone expressions, with its parts.
class StatementBinder : BindState, BinderPart {
 public:
  StatementBinder(const BindContext& bind_context, const BindOptions& bind_options, BoundStatement& result);

  void BindStatement(const ast::Query& query);
  BoundExpression* BindStandalone(const ast::Expression& expression, const ExpressionRequest& request);
  // For text that the catalog stores. It does not depend on the search path, and a routine that it calls need
  // no longer be IMMUTABLE.
  BoundExpression* BindStored(std::string_view text, const ExpressionRequest& request);
  // The same for a condition, in the current scope. Inlines its simple SQL functions.
  BoundExpression* BindStoredCondition(const ast::Expression& condition);

  TypeConverter types{*this, state_};
  NameResolver names{*this, state_};
  ExpressionBinder expressions{*this, state_};
  OperatorBinder operators{*this, state_};
  CallBinder calls{*this, state_};
  WindowBinder windows{*this, state_};
  FromBinder from_items{*this, state_};
  QueryBinder queries{*this, state_};
  GroupingBinder grouping{*this, state_};
  CteBinder ctes{*this, state_};
  JsonRecordBinder json_records{*this, state_};
  TargetBinder targets{*this, state_};
  ModificationBinder modifications{*this, state_};
  AssignmentPathBinder assignment_paths{*this, state_};
  RoutineBinder routines{*this, state_};
  PolicyBinder policies{*this, state_};
  SetFunctionInliner set_functions{*this, state_};

  // Whether the text is that of a stored expression or view.
  bool IsBindingDefinition() const {
    return is_stored_ || !views.empty() || set_functions.IsBindingStandardBody();
  }
  // Whether the statement is bound only for its BindContext::bindings, also inside a view that it reads.
  bool IsRewriting() const { return is_rewriting_; }

 private:
  void CheckImmutable(BoundExpression& expression, std::string_view construct) const;

  bool is_stored_ = false;
  const SearchPath session_search_path_ = context_.search_path;
  const bool is_rewriting_ = context_.bindings != nullptr;
};

}  // namespace tusker::sql
