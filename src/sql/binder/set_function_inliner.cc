#include "sql/binder/set_function_inliner.h"

#include "io/fiber.h"
#include "sql/binder/function_inliner.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/privileges.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

// Also ends the inlining of a recursive function. Further calls stay calls.
constexpr size_t kMaxCandidateCount = 16;

bool DependsOnSpellings(BoundQuery& query) {
  io::CheckStackDepth();
  bool is_found = false;
  VisitQueryExpressions(query, [&](BoundExpression*& expression) {
    is_found |= ContainsExpression(*expression, [](const BoundExpression& node) {
      return node.kind == ExpressionKind::kCast && HasEarlierSpellings(node.type.oid);
    });
  });
  VisitNestedQueries(query, [&](BoundQuery& nested) { is_found |= DependsOnSpellings(nested); });
  return is_found;
}

// Only the call checks the domains of its result.
bool HasDomain(RowShape fields) {
  return std::ranges::any_of(fields,
                             [](const RowField& field) { return field.type.domain != oid::kInvalid; });
}

}  // namespace

// A call that reads no column has the same rows for a changed row anyway.
void SetFunctionInliner::AddCandidate(BoundFrom& item) {
  const BoundSetCall& call = item.calls[0];
  if (item.calls.size() > 1 || item.has_ordinality || call.function == nullptr ||
      call.function->routine == nullptr || candidates_.size() == kMaxCandidateCount)
    return;
  bool reads_column = false;
  for (const BoundExpression* argument : call.arguments)
    VisitColumns(*argument, [&](ColumnId) { reads_column = true; });
  if (reads_column) candidates_.push_back(&item);
}

void SetFunctionInliner::InlineCalls(SearchPath session_search_path) {
  if ((!statement_.has_row_locks && !statement_.has_modification) || binder_.IsRewriting() ||
      context_.defined_view != nullptr || options_.is_for_description)
    return;
  const ScopedAssignment options(options_, BindOptions());
  // Binding a body can add candidates.
  for (size_t index = 0; index < candidates_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    BoundFrom& item = *candidates_[index];
    const Routine& routine = *context_.catalog->FindRoutine(item.calls[0].function->routine->oid);
    if (!CanInline(routine, item.calls[0])) continue;
    const ScopedAssignment is_standard(is_binding_standard_body_,
                                       routine.body_form != RoutineBodyForm::kString);
    const ScopedAssignment search_path(context_.search_path,
                                       is_binding_standard_body_ ? SearchPath() : session_search_path);
    const size_t candidate_count = candidates_.size();
    BoundQuery* body = nullptr;
    try {
      PrivilegeChecker(*context_.catalog, context_.functions).RequireExecution(routine);
      body = BindBody(routine, item);
    } catch (const Error& error) {
      // The call reports such an error, if the statement reaches it.
      if (!IsDefinitionError(error)) throw;
    }
    if (body == nullptr) {
      candidates_.resize(candidate_count);
      continue;
    }
    item.kind = FromKind::kSubquery;
    item.query = body;
    item.calls = {};
  }
}

BoundExpression* SetFunctionInliner::BindParameter(const ast::Expression& syntax) {
  if (parameters_.empty() || !state_.views.empty()) return nullptr;
  if (syntax.kind == ast::ExpressionKind::kParameter && syntax.integer >= 1 &&
      syntax.integer <= std::ssize(parameters_))
    return binder_.names.UseColumn(parameters_[syntax.integer - 1], -1);
  const ast::NameList names = syntax.names;
  if (syntax.kind != ast::ExpressionKind::kColumn || names.size() != 2) return nullptr;
  const auto parameter = std::ranges::find(parameters_, names[0], &VisibleColumn::name);
  if (parameter == parameters_.end() || parameter->merged->type.oid != oid::kRecord ||
      binder_.names.FindRelation(names.first(1), -1) != nullptr)
    return nullptr;
  const BoundExpression* shape = binder_.names.FindRecordShape(*parameter->merged);
  for (size_t index = 0; shape != nullptr && index < shape->arguments.size(); ++index) {
    if (shape->field_names[index] == names[1])
      return binder_.names.MakeField(binder_.names.UseColumn(*parameter, -1), *shape, index);
  }
  return nullptr;
}

bool SetFunctionInliner::CanInline(const Routine& routine, const BoundSetCall& call) {
  // Each use of a parameter evaluates its argument.
  const auto is_repeatable = [](const BoundExpression* argument) {
    return !IsVolatile(*argument) && !ContainsExpression(*argument, [](const BoundExpression& node) {
      return node.subquery != nullptr;
    });
  };
  return routine.language == RoutineLanguage::kSql && routine.returns_set && !routine.is_strict &&
         routine.volatility != Volatility::kVolatile && !routine.is_security_definer &&
         routine.settings.empty() && routine.result_type.domain_oid == 0 &&
         !HasDomain(call.function->routine->result_fields) && routine.has_current_name_collations &&
         !call.function->routine->has_ascii_collation && call.function->routine->rules == context_.rules &&
         std::ranges::all_of(call.arguments, is_repeatable);
}

// The parameters are the columns of a relation with the routine's name, in a root scope around the body.
// Returns null if the body cannot replace the call.
BoundQuery* SetFunctionInliner::BindBody(const Routine& routine, const BoundFrom& item) {
  const auto statements = ParseStatements(routine.body, state_.syntax_arena, context_.accountant);
  if (statements.size() != 1 || statements[0]->kind != ast::StatementKind::kQuery) return nullptr;
  const ast::Query& syntax = *statements[0]->As<ast::QueryStatement>().query;
  if (syntax.IsModification()) return nullptr;

  const BoundSetCall& call = item.calls[0];
  std::vector<VisibleColumn> parameters;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!IsInputMode(parameter.mode)) continue;
    TUSKER_CHECK(parameters.size() < call.arguments.size());
    parameters.push_back({.name = parameter.name, .merged = call.arguments[parameters.size()]});
  }
  const ScopedAssignment current_parameters(parameters_, std::span(parameters));
  const ScopeGuard guard(*this, /*sees_outer_names=*/false);
  scope_->depth = origins_[item.first_column].depth + 1;
  scope_->relations.push_back({.name = routine.name, .columns = parameters_, .has_alias = true});

  // The call refuses row locks, since the function is not volatile.
  const ScopedAssignment has_row_locks(statement_.has_row_locks, false);
  BoundQuery* body = binder_.queries.BindQuery(syntax);
  if (statement_.has_row_locks || (!routine.has_current_spellings && DependsOnSpellings(*body)))
    return nullptr;
  return ConvertOutputs(*body, item) ? body : nullptr;
}

bool SetFunctionInliner::ConvertOutputs(BoundQuery& body, const BoundFrom& item) {
  if (body.visible_count != item.column_count) return false;
  for (uint32_t index = 0; index < item.column_count; ++index) {
    BoundExpression*& output = body.outputs[index].expression;
    const Type type = statement_.columns[item.first_column + index].type;
    if (type.oid == oid::kRecord) return false;
    BoundExpression* converted = binder_.types.Convert(output, type, CastContext::kAssignment);
    // The conversion would precede these steps, and PostgreSQL does not merge such a body anyway.
    if (converted != output && (body.is_distinct || body.distinct_on_count > 0 || !body.order_by.empty()))
      return false;
    output = converted;
  }
  return true;
}

}  // namespace tusker::sql
