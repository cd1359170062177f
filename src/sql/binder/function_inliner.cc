#include "sql/binder/function_inliner.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/binder/stored_definition.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/functions/cast.h"

namespace tusker::sql {
namespace {

using Kind = ExpressionKind;

// Nested calls multiply the size of an expression. Calls past either limit stay calls.
constexpr int kMaxBodyCount = 16;
constexpr int kMaxBodyNodeCount = 200;

class FunctionInliner {
 public:
  FunctionInliner(const BindContext& context, BoundStatement& statement)
      : context_(context), statement_(statement), arena_(statement.arena) {}

  BoundExpression* InlineCalls(BoundExpression* expression) {
    io::CheckStackDepth();
    std::vector<BoundExpression*> arguments;
    for (BoundExpression* argument : expression->arguments) arguments.push_back(InlineCalls(argument));
    if (!std::ranges::equal(arguments, expression->arguments)) expression = CopyNode(*expression, arguments);
    if (expression->kind != Kind::kFunction || expression->function->routine == nullptr) return expression;
    const Routine& routine = *context_.catalog->FindRoutine(expression->function->routine->oid);
    const BoundStatement* body = CanInline(routine, *expression) ? BindBody(routine, *expression) : nullptr;
    return body != nullptr ? ReplaceCall(routine, *expression, *body) : expression;
  }

 private:
  bool CanInline(const Routine& routine, const BoundExpression& call) const {
    const auto is_unsupported = [](RoutineType type) {
      return type.oid == oid::kRecord || type.domain_oid != 0 || type.oid == oid::kVoid ||
             IsPolymorphicType(type.oid);
    };
    return body_count_ < kMaxBodyCount && std::ranges::count(active_oids_, routine.oid) == 0 &&
           !call.function->routine->has_ascii_collation && !is_unsupported(routine.result_type) &&
           std::ranges::none_of(routine.GetInputTypes(), is_unsupported) && CanExecute(routine);
  }

  // A missing privilege is an error only if the statement reaches the call.
  bool CanExecute(const Routine& routine) const {
    try {
      PrivilegeChecker(*context_.catalog, context_.functions).RequireExecution(routine);
      return true;
    } catch (const Error& error) {
      if (error.sqlstate != sqlstate::kInsufficientPrivilege) throw;
      return false;
    }
  }

  // Returns null if the body cannot replace the call.
  const BoundStatement* BindBody(const Routine& routine, const BoundExpression& call) {
    BindContext context = context_;
    if (routine.body_form != RoutineBodyForm::kString) context.search_path = {};
    std::unique_ptr<BoundStatement> body = BindInlinableBody(call, context);
    if (body == nullptr || body->has_session_constants || !body->relations.empty()) return nullptr;
    int node_count = 0;
    const auto prevents_inlining = [&](const BoundExpression& node) {
      return ++node_count > kMaxBodyNodeCount ||
             (!routine.has_current_spellings && HasEarlierSpellings(node.type.oid));
    };
    const BoundExpression& result = *body->query->outputs[0].expression;
    if (ContainsExpression(result, prevents_inlining) ||
        (routine.volatility != Volatility::kVolatile && IsVolatile(result)) ||
        (result.kind == Kind::kCast && !result.is_explicit &&
         !FindCast(result.arguments[0]->type, result.type, CastContext::kAssignment).has_value()))
      return nullptr;
    ++body_count_;
    // The copy of the body points to its constants and functions.
    return arena_.New<std::unique_ptr<BoundStatement>>(std::move(body))->get();
  }

  // A kLet evaluates each argument once, as the call does.
  BoundExpression* ReplaceCall(const Routine& routine, const BoundExpression& call,
                               const BoundStatement& body) {
    std::vector<BoundExpression*> variables;
    for (const BoundExpression* argument : call.arguments) {
      variables.push_back(MakeExpression(arena_, Kind::kVariable, argument->type, {}));
      variables.back()->index = statement_.variable_count++;
    }
    const uint32_t first_body_variable = statement_.variable_count;
    statement_.variable_count += body.variable_count;
    active_oids_.push_back(routine.oid);
    BoundExpression* result =
        InlineCalls(CopyBody(*body.query->outputs[0].expression, variables, first_body_variable));
    active_oids_.pop_back();
    if (routine.is_strict && !variables.empty()) {
      std::vector<BoundExpression*> branches;
      for (BoundExpression* variable : variables) {
        branches.push_back(MakeExpression(arena_, Kind::kIsNull, oid::kBool, {&variable, 1}));
        branches.push_back(MakeConstant(arena_, call.type, Value::Null()));
      }
      branches.push_back(result);
      result = MakeExpression(arena_, Kind::kCase, call.type, branches);
    }
    for (size_t index = variables.size(); index-- > 0;) {
      result = MakeExpression(arena_, Kind::kLet, call.type, std::array{call.arguments[index], result});
      result->index = variables[index]->index;
    }
    return result;
  }

  BoundExpression* CopyBody(const BoundExpression& node, std::span<BoundExpression* const> parameters,
                            uint32_t first_variable) {
    io::CheckStackDepth();
    if (node.kind == Kind::kParameter) return parameters[node.index / kNamesPerRoutineParameter];
    std::vector<BoundExpression*> arguments;
    for (const BoundExpression* argument : node.arguments)
      arguments.push_back(CopyBody(*argument, parameters, first_variable));
    BoundExpression* copy = CopyNode(node, arguments);
    copy->location = -1;
    if (node.kind == Kind::kLet || node.kind == Kind::kVariable) copy->index += first_variable;
    return copy;
  }

  BoundExpression* CopyNode(const BoundExpression& node, std::span<BoundExpression* const> arguments) {
    auto* copy = arena_.New<BoundExpression>(node);
    copy->arguments = arena_.NewArray<BoundExpression*>(arguments.size());
    std::ranges::copy(arguments, copy->arguments.begin());
    return copy;
  }

  const BindContext& context_;
  BoundStatement& statement_;
  memory::Arena& arena_;
  std::vector<Oid> active_oids_;  // Of the routines whose bodies are being inlined.
  int body_count_ = 0;
};

}  // namespace

bool HasEarlierSpellings(Oid type) {
  const Oid base = IsArrayType(type) ? GetElementType(type) : type;
  return base == oid::kInterval || base == oid::kTime || base == oid::kTimetz;
}

BoundExpression* InlineFunctions(BoundExpression* expression, const BindContext& context,
                                 BoundStatement& statement) {
  return FunctionInliner(context, statement).InlineCalls(expression);
}

}  // namespace tusker::sql
