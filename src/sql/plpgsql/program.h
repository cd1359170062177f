// A compiled routine or DO block. Everything lives in one arena and is immutable, so threads share it.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "sql/binder/variables.h"
#include "sql/expression/compiled_expression.h"

namespace tusker::sql::plpgsql {

// An index into Program::variables.
using Slot = int;
inline constexpr Slot kNoSlot = -1;
inline constexpr Slot kFoundSlot = 0;

// An SQL statement, or "SELECT expression", with the variables whose names occur in it.
struct Fragment {
  std::string_view text;
  std::span<const StatementVariable> variables;  // With their declared types.
  std::span<const Slot> slots;                   // Parallel to `variables`.
  // The variables of a table's row type that it may use whole, as in r.* or f(r), and not only as r.field.
  std::span<const Slot> whole_row_slots;
  bool has_dynamic_variables = false;
  // Set for an expression that needs no plan. Its parameters are `variables`.
  const CompiledExpression* compiled = nullptr;
  Type compiled_type;
  RowShape compiled_fields;  // If the type is record and they are known.
  // The array variables that `compiled` uses other than by reading their elements or dimensions, or
  // as `appended_slot`.
  std::span<const Slot> whole_array_slots;
  // Set if `compiled` appends `appended_element` to the array variable in `appended_slot`.
  Slot appended_slot = kNoSlot;
  const CompiledExpression* appended_element = nullptr;
};

using FragmentList = std::span<const Fragment* const>;

// A parameter has a table's OID, whereas a declaration in the body has its name.
enum class TableReference : uint8_t { kOid, kQualifiedName, kUnqualifiedName };

// The table from which a variable's type was copied.
struct TypeSource {
  Oid table_oid = 0;
  std::string_view schema_name;
  std::string_view table_name;
  std::string_view column_name;  // Empty for the row type.
  TableReference reference = TableReference::kOid;
  uint32_t tree_id = 0;  // A rewrite or TRUNCATE replaces it. 0 for a view.
  int64_t dropped_column_count = 0;
  uint32_t conversion_count = 0;
  std::span<const int> column_indexes;  // Of the fields of the row type.
};

struct Variable {
  bool HasTableRowType() const { return source != nullptr && source->column_name.empty(); }

  std::string_view name;
  Type type;
  RowShape fields;          // Of a table's row type.
  bool is_dynamic = false;  // It takes the type and the fields of each value that is assigned to it.
  bool is_constant = false;
  bool is_not_null = false;
  bool is_cursor = false;
  bool has_ascii_collation = false;
  bool has_default_collation = false;  // Of a name, which otherwise has "C".
  const TypeSource* source = nullptr;  // Also null for NEW and OLD, whose table cannot change in a trigger.
  const Fragment* initializer = nullptr;
  const Fragment* cursor_query = nullptr;  // Of a bound cursor.
  std::span<const Slot> cursor_parameters;
};

// variable[.field][[subscript]...]
struct Target {
  Slot slot = kNoSlot;
  std::string_view field;
  FragmentList subscripts;
};

struct Query {
  const Fragment* fragment = nullptr;
  bool is_dynamic = false;  // EXECUTE: `fragment` computes the text.
  FragmentList arguments;   // Of USING, or of a bound cursor.
};

enum class StatementKind : uint8_t {
  kBlock,           // `declarations`, `body`; `branches` are the exception handlers.
  kAssign,          // targets[0] := expressions[0].
  kIf,              // `branches`.
  kCase,            // `branches`. With an operand, expressions[0] is stored in `slot` first.
  kLoop,            // `body`; for WHILE, expressions[0].
  kForInteger,      // `slot`, `body`; `expressions` are the first value, the last one and maybe the step.
  kForQuery,        // `targets`, `query`, `body`; `slot` is the bound cursor, if there is one.
  kForEach,         // `targets`, `body`; expressions[0] is stored in `slot`. `count` is that of SLICE.
  kExit,            // `label`; maybe expressions[0].
  kContinue,        // The same.
  kReturn,          // Maybe expressions[0].
  kReturnNext,      // Maybe expressions[0].
  kReturnQuery,     // `query`. Also the last statement of an SQL function that returns a set.
  kReturnFirstRow,  // `query`: the last statement of any other SQL routine that has a result.
  kRaise,    // `severity`, `text` with `expressions`, `condition`, `options`. With none of them, a re-raise.
  kAssert,   // The condition and maybe the message are `expressions`.
  kQuery,    // `query`; INTO `targets`.
  kPerform,  // `query`.
  kCall,     // `query`; `targets` has one element for each argument, with kNoSlot unless it is a variable.
  kDiagnostics,  // `targets`, and parallel to them the names of `options`.
  kOpen,         // `slot`, `query`.
  kFetch,        // `slot`, `direction`, `count` or expressions[0]; MOVE has no `targets`.
  kClose,        // `slot`.
  kCommit,
  kRollback,
};

enum class FetchDirection : uint8_t { kForward, kBackward, kAbsolute, kRelative };

struct Statement;

// A span cannot be declared for an incomplete element type.
using StatementList = std::span<const Statement* const>;

struct Branch {
  const Fragment* condition = nullptr;  // Null for ELSE and for a handler.
  // Of a handler: SQLSTATE codes, or empty strings for OTHERS.
  std::span<const std::string_view> error_codes;
  StatementList body;
};

struct Option {
  std::string_view name;  // In lower case.
  const Fragment* value = nullptr;
};

struct Statement {
  StatementKind kind = StatementKind::kBlock;
  int line_number = 0;
  std::string_view label;
  // Of a block with handlers: SQLSTATE. SQLERRM is the next one.
  Slot slot = kNoSlot;
  std::span<const Slot> declarations;
  std::span<const Target> targets;
  FragmentList expressions;
  Query query;
  StatementList body;
  std::span<const Branch> branches;
  std::span<const Option> options;
  std::string_view severity;   // Empty for EXCEPTION.
  std::string_view condition;  // A name or a SQLSTATE code.
  std::optional<std::string_view> text;
  int64_t count = 0;
  FetchDirection direction = FetchDirection::kForward;  // kBackward also stands for REVERSE.
  bool is_strict = false;                               // INTO STRICT.
  bool is_stacked = false;                              // GET STACKED DIAGNOSTICS.
  bool is_chained = false;                              // AND CHAIN.
};

struct Program {
  std::string_view description;  // For the context of errors: PL/pgSQL function f(integer).
  bool is_sql = false;
  bool is_trigger = false;
  bool has_table_types = false;   // A variable has a `source`.
  bool is_standard_body = false;  // See StatementVariables.
  std::span<const Variable> variables;
  std::span<const Slot> input_slots;
  std::span<const Slot> output_slots;
  // Null if only the parameters have been compiled. A routine with `settings` or SECURITY DEFINER resolves
  // the names of its body only after they have taken effect.
  const Statement* block = nullptr;
  VariableConflict conflict = VariableConflict::kError;

  Type result_type = oid::kVoid;  // Record for a trigger.
  bool returns_set = false;
  bool has_ascii_collation = false;    // Of the call's arguments, and so the default for variables.
  bool has_default_collation = false;  // Likewise.
  bool is_strict = false;
  bool is_volatile = true;
  bool is_security_definer = false;
  bool has_current_spellings = true;
  std::span<const std::pair<std::string_view, std::string_view>> settings;

  std::span<const Oid> dependency_oids;  // Of a standard body: the objects that a call locks first.
  Oid routine_oid = 0;
  std::span<const Type> argument_types;
  // Types and Fragment::compiled were resolved against these two.
  uint64_t catalog_version = 0;
  std::string_view search_path_setting;
};

}  // namespace tusker::sql::plpgsql
