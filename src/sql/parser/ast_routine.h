// The syntax tree of statements about functions, procedures and triggers.
#pragma once

#include <optional>

#include "sql/parser/ast_ddl.h"
#include "sql/parser/routine_kinds.h"

namespace tusker::sql::ast {

// A type, or table.column%TYPE.
struct RoutineType {
  TypeName name;  // With %TYPE, the table.
  std::string_view column;
};

struct RoutineParameter {
  std::string_view name;  // May be empty.
  RoutineType type;
  ParameterMode mode = ParameterMode::kIn;
  Expression* default_value = nullptr;
};

// What CREATE and ALTER can both specify.
struct RoutineAttributes {
  // volatility, strict, security, leakproof, cost, rows, parallel.
  std::span<Option> options;
  std::span<SetStatement*> settings;
};

struct CreateRoutineStatement : StatementOf<StatementKind::kCreateRoutine> {
  QualifiedName name;
  bool is_procedure = false;
  bool or_replace = false;
  std::span<RoutineParameter> parameters;
  std::optional<RoutineType> result_type;
  bool returns_set = false;
  std::string_view language;
  std::string_view body;  // BEGIN ATOMIC and RETURN arrive as the equivalent list of statements.
  RoutineBodyForm body_form = RoutineBodyForm::kString;
  RoutineAttributes attributes;
};

struct RoutineName {
  enum class Kind : uint8_t { kFunction, kProcedure, kAny };

  Kind kind = Kind::kAny;
  QualifiedName name;
  std::optional<std::span<RoutineParameter>> parameters;  // Without a list, the name must be unique.
};

enum class ObjectAction : uint8_t { kDrop, kRename, kSetSchema, kSetOwner, kComment, kSetAttributes };

// DROP, ALTER and COMMENT ON.
struct AlterRoutineStatement : StatementOf<StatementKind::kAlterRoutine> {
  ObjectAction action = ObjectAction::kDrop;
  std::span<RoutineName> routines;  // Several only for kDrop.
  std::string_view value;           // The new name, schema, owner or comment.
  RoutineAttributes attributes;
  bool if_exists = false;
  bool is_cascade = false;
};

struct DoStatement : StatementOf<StatementKind::kDo> {
  std::string_view language = "plpgsql";
  std::string_view body;
};

struct CallStatement : StatementOf<StatementKind::kCall> {
  // SELECT of the call, which has CallOptions::is_procedure. Its value is a record of the input arguments.
  Query* query = nullptr;
};

struct CreateTriggerStatement : StatementOf<StatementKind::kCreateTrigger> {
  std::string_view name;
  QualifiedName table;
  bool or_replace = false;
  uint8_t type = 0;  // Bits of trigger_type.
  NameList columns;  // UPDATE OF.
  Expression* condition = nullptr;
  QualifiedName function;
  NameList arguments;
};

// DROP, RENAME and COMMENT ON.
struct AlterTriggerStatement : StatementOf<StatementKind::kAlterTrigger> {
  ObjectAction action = ObjectAction::kDrop;
  std::string_view name;
  QualifiedName table;
  std::string_view value;  // The new name or comment.
  bool if_exists = false;
};

}  // namespace tusker::sql::ast
