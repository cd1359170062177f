#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "memory/arena.h"
#include "sql/binder/bound_query.h"
#include "sql/binder/literal_template.h"
#include "sql/functions/routine_signature.h"

namespace tusker::sql {

class CatalogSnapshot;

struct BoundColumn {
  std::string_view name;  // For EXPLAIN.
  Type type;
  const BoundFrom* from = nullptr;  // The item that defines it, if any.
  bool is_referenced = false;       // Some expression reads it.
  bool is_named = false;            // Some expression reads it other than as part of a whole row.
  bool has_ascii_collation = false;
  bool has_type_collation = false;  // It is a table's column without a COLLATE.
};

// A table, view or sequence that the statement names, directly or through a view.
struct BoundRelation {
  const Table* table = nullptr;
  int lock_mode = 1;  // PostgreSQL's numbering: 1 ACCESS SHARE, 2 ROW SHARE, 3 ROW EXCLUSIVE.
};

struct BoundRoutineCall {
  Oid routine_oid = 0;
  int location = -1;  // -1 inside a view or a default.
};

// The value of a literal that depends on the session, the clock or the labels of an enum.
struct SessionConstant {
  bool operator==(const SessionConstant&) const = default;

  int location = -1;
  Oid type = 0;
  std::string stored_value;  // See EncodeStored.
  TUSKER_FIELDS(location, type, stored_value)
};

// Owns a bound tree, and points to nothing of the syntax tree or the text. The planner may change it and
// allocate from its arena. After that it is immutable, and threads may share it.
struct BoundStatement {
  BoundStatement() = default;
  BoundStatement(memory::Accountant& accountant, memory::Consumer consumer)
      : arena(accountant, consumer), column_reservation(std::in_place, accountant, consumer) {}

  ColumnId AddColumn(std::string_view name, Type type) {
    columns.push_back({name, type});
    return static_cast<ColumnId>(columns.size() - 1);
  }

  // Restricts the plan to statements in which the literal behind `parameter` has the same text.
  // Requires parameter.is_literal.
  void PinLiteral(const BoundExpression& parameter) { literal_template.PinParameter(parameter.index); }

  memory::Arena arena;
  std::optional<memory::Reservation> column_reservation;  // For `columns`, when there are many.
  std::shared_ptr<const CatalogSnapshot> catalog;         // Keeps the descriptors alive.

  BoundQuery* query = nullptr;                // Null for standalone expressions.
  std::vector<BoundExpression*> expressions;  // Standalone expressions, in the order they were bound.

  std::vector<BoundColumn> columns;  // By ColumnId.
  uint32_t variable_count = 0;
  std::vector<Type> parameter_types;     // Of $n, or of the literals that became parameters.
  std::vector<BoundRelation> relations;  // Each once, with its strongest mode.
  std::vector<BoundRoutineCall> routine_calls;
  LiteralTemplate literal_template;

  const Function* procedure = nullptr;  // Of the query of a CALL.
  bool has_modification = false;        // Also in a CTE.
  bool has_row_locks = false;
  bool has_ascii_names = false;  // See BindingRules::kAsciiNames.
  bool has_hidden_rows = false;  // Policies restrict one of its scans.
  // A constant depends on the session or the clock, as 'now'::timestamptz and '12:00'::timestamptz do. A
  // prepared statement keeps such a constant, but other sessions and later statements must not get its plan.
  bool has_session_constants = false;
  std::vector<SessionConstant> session_constants;  // Those of the statement's own text.
  std::vector<SessionConstant> enum_constants;     // Likewise. Ordered by their conversion.
  // For a statement of a routine, the query's outputs. For an expression of one, the fields of its record.
  RowShape result_fields;
};

}  // namespace tusker::sql
