// The syntax tree of expressions. Nodes and their strings live in the arena given to the parser. Identifiers
// are already folded to lower case and truncated to 63 bytes.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/parser/clause_kinds.h"

namespace tusker::sql::ast {

struct Expression;
struct Query;

using NameList = std::span<std::string_view>;
using ExpressionList = std::span<Expression*>;

// Every `location` is a byte offset into the parsed text, or -1.
struct QualifiedName {
  std::string_view database;
  std::string_view schema;  // Empty if not qualified.
  std::string_view name;
  int location = -1;
};

// Standard spellings arrive under their internal names: integer is pg_catalog.int4.
struct TypeName {
  QualifiedName name;
  std::span<int32_t> modifiers;  // As PostgreSQL's typmodin functions take them.
  bool is_array = false;
  int dimension_count = 0;  // As written. It is not a part of the type.
};

struct SortKey {
  Expression* expression = nullptr;
  bool is_descending = false;
  bool nulls_first = false;  // With the direction's default applied.
};

struct FrameEdge {
  FrameEdgeKind kind = FrameEdgeKind::kCurrentRow;
  Expression* offset = nullptr;
};

struct Window {
  std::string_view name;       // In a WINDOW clause, the name defined. In OVER name, the name used.
  std::string_view base_name;  // (base_name ORDER BY ...).
  ExpressionList partition_by;
  std::span<SortKey> order_by;
  bool has_frame = false;
  FrameMode frame_mode = FrameMode::kRange;
  FrameEdge frame_start{FrameEdgeKind::kUnboundedPreceding};
  FrameEdge frame_end;
  FrameExclusion frame_exclusion = FrameExclusion::kNone;
  int location = -1;
};

// What only calls of aggregates and window functions have.
struct CallOptions {
  bool is_star = false;
  bool is_distinct = false;
  bool is_within_group = false;
  std::span<SortKey> order_by;
  Expression* filter = nullptr;
  Window* over = nullptr;
  bool is_procedure = false;  // The call is that of a CALL statement, and has none of the above.
};

enum class ExpressionKind : uint8_t {
  kNull,
  kBoolean,    // `integer` is 0 or 1.
  kInteger,    // `integer`.
  kNumber,     // `text`: a decimal, or an integer that does not fit in int4. May start with a minus sign.
  kString,     // `text`.
  kParameter,  // $`integer`.
  kColumn,     // `names`: [[schema.]table.]column.
  kStar,       // `names` is the qualifier, and may be empty.
  kDefault,
  kCall,  // `names` and `arguments`; `call` may be null. For `text`, see kRoutineOidPrefix in deparser.h.
  // CURRENT_DATE and the like: `text` is the keyword in lower case, `integer` the precision or -1.
  kValueFunction,
  kNamedArgument,  // `text` => arguments[0].
  kOperator,       // `names` ([schema.]operator) with one argument (prefix) or two. LIKE is ~~.
  kAnyArray,       // arguments[0] `names` ANY (arguments[1]).
  kAllArray,
  kAnd,
  kOr,
  kNot,
  // These honor `is_negated`.
  kIsNull,
  kIsTrue,
  kIsFalse,
  kIsUnknown,
  kIsDistinct,
  kIn,       // arguments[0] IN (the other arguments).
  kBetween,  // Operand, lower bound, upper bound.
  kBetweenSymmetric,

  kNullIf,
  kCoalesce,
  kGreatest,
  kLeast,
  kCase,        // Condition, result, ..., then the ELSE result, which is a kNull if omitted.
  kSimpleCase,  // The operand, then as for kCase.
  kCast,        // arguments[0]::`type`.
  kCollate,     // arguments[0] COLLATE `names`.
  kArray,
  kRow,
  kSubscript,  // arguments[0][arguments[1]]...
  kSlice,      // arguments[0][arguments[1]:arguments[2]]...; an omitted bound is a null pointer.
  kField,      // (arguments[0]).`text`; `text` is empty for (arguments[0]).*.
  // These have a `query`.
  kExists,
  kScalarSubquery,
  kArraySubquery,
  kAnySubquery,  // arguments[0] `names` ANY (query). IN is = ANY.
  kAllSubquery,
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kNull;
  bool is_negated = false;
  uint8_t variadic_position = 0;  // kCall: where the elements of VARIADIC ARRAY[...] start, from 1; or 0.
  int location = -1;
  ExpressionList arguments;
  NameList names;
  std::string_view text;
  union {
    int64_t integer = 0;
    TypeName* type;
    CallOptions* call;
    Query* query;
  };
};

}  // namespace tusker::sql::ast
