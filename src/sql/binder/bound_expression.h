// Typed expressions: the output of the binder, and the input of the planner and the expression compiler.
// Nodes live in the statement's arena. A node may have several parents, so rewrite by copying.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

struct Function;
struct BoundQuery;

// An index into BoundStatement::columns. It is unique in the whole statement, so a correlated or LATERAL
// reference is simply a kColumn whose id is defined outside the query that holds it.
using ColumnId = uint32_t;

// Every implicit conversion is present as a kCast, and no node has type unknown. BETWEEN, LIKE, row
// comparisons, simple CASE, USING, IS NOT TRUE and the like arrive as combinations of these kinds.
enum class ExpressionKind : uint8_t {
  kConstant,   // `value`.
  kParameter,  // Number `index`, from 0. See `is_literal`.
  kColumn,     // `index` is a ColumnId. Results of aggregates, windows and set functions are columns too.
  kFunction,   // `function` of `arguments`. Operators are functions.
  kCast,       // arguments[0] converted to `type`, by FindCast. May be a no-op. See `is_explicit`.
  kAnd,        // Two or more arguments, none of them a kAnd.
  kOr,
  kNot,
  kIsNull,
  kIsNotNull,
  kIsTrue,  // Never null.
  kIsFalse,
  kIsDistinct,  // `function` is the equality operator.
  kNullIf,      // `function` is the equality operator.
  kCoalesce,
  kGreatest,  // All arguments have the result's type. Nulls are ignored.
  kLeast,
  kCase,      // Condition, result, condition, result, ..., then the ELSE result, which is always present.
  kLet,       // Evaluates arguments[0] once, then returns arguments[1], in which kVariable `index` reads it.
  kVariable,  // `index` is less than BoundStatement::variable_count.
  kInList,    // function(arguments[0], arguments[i]) for any i > 0. NOT IN is a kNot of this.
  kAnyArray,  // function(arguments[0], element) for any element of the array arguments[1].
  kAllArray,
  kArray,      // ARRAY[arguments]. The arguments have the element type, or all have the array type.
  kSubscript,  // arguments[0][arguments[1]][arguments[2]]...; the subscripts are int4.
  kSlice,      // arguments[0][arguments[1]:arguments[2]]...; an omitted bound is INT32_MIN or INT32_MAX.
  kRow,        // ROW(arguments), of type record. `field_names` is parallel to `arguments`.

  // These have a `subquery`.
  kExists,
  kScalarSubquery,  // Null without a row; 21000 with more than one.
  kArraySubquery,
  // True if, for any row, function(arguments[0], output 0). With several arguments, `functions` holds the
  // equality operator of each, and the results are combined with AND.
  kAnySubquery,
  kAllSubquery,  // Always one argument.
};

// All collations order by bytes, and differ only in whether letters outside ASCII have case and classes. Of
// two operands, the one with the higher value decides. kImplicitDefault replaces the "C" of type name.
enum class CollationKind : uint8_t {
  kDefault,
  kImplicitDefault,
  kImplicitAscii,
  kExplicitDefault,
  kExplicitAscii
};

struct BoundExpression {
  ExpressionKind kind = ExpressionKind::kConstant;
  // kCast: written by the user, so a string that is too long is truncated instead of refused.
  // kRow: written as a row constructor.
  bool is_explicit = false;
  // kParameter: stands for a literal of the text, and `value` is that of the statement being bound. A plan
  // may use it for estimates. If the plan is right only for that value, call BoundStatement::PinLiteral.
  bool is_literal = false;
  CollationKind collate_clause = CollationKind::kDefault;  // Only the binder reads it, to choose functions.
  uint32_t index = 0;
  int location = -1;  // Byte offset into the statement text, or -1.
  Type type;
  std::span<BoundExpression*> arguments;
  Value value;
  const Function* function = nullptr;
  BoundQuery* subquery = nullptr;
  union {
    const Function* const* functions = nullptr;  // kAnySubquery: one per argument, also if there is one.
    const std::string_view* field_names;         // kRow.
  };
};

BoundExpression* MakeConstant(memory::Arena& arena, Type type, Value value);
BoundExpression* MakeColumn(memory::Arena& arena, Type type, ColumnId id);
// Copies `arguments`.
BoundExpression* MakeExpression(memory::Arena& arena, ExpressionKind kind, Type type,
                                std::span<BoundExpression* const> arguments);
// Flattens nested kAnd and skips null pointers. Returns null if no condition is left.
BoundExpression* MakeConjunction(memory::Arena& arena, std::span<BoundExpression* const> conditions);

// Either may be null. Each call of a user-defined function has a Function of its own.
bool IsSameFunction(const Function* left, const Function* right);

// Structural equality. Subqueries are equal only to themselves.
bool IsSameExpression(const BoundExpression& left, const BoundExpression& right);

// Whether `predicate` holds for `expression` or a descendant. Does not enter subqueries.
bool ContainsExpression(const BoundExpression& expression,
                        absl::FunctionRef<bool(const BoundExpression&)> predicate);

// Calls `visit` for every column reference, including the outer columns of subqueries.
void VisitColumns(const BoundExpression& expression, absl::FunctionRef<void(ColumnId)> visit);

// Enters subqueries.
bool IsVolatile(const BoundExpression& expression);

}  // namespace tusker::sql
