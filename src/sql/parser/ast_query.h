// The syntax tree of SELECT, VALUES, INSERT, UPDATE and DELETE.
#pragma once

#include "sql/parser/ast_expression.h"

namespace tusker::sql::ast {

struct Target {
  Expression* expression = nullptr;
  std::string_view alias;
};

struct ColumnDeclaration {
  std::string_view name;
  TypeName type;
};

enum class FromKind : uint8_t { kTable, kSubquery, kFunctions, kJoin };

struct FromItem {
  FromKind kind = FromKind::kTable;
  std::string_view alias;
  NameList column_aliases;
  bool is_lateral = false;

  QualifiedName table;     // kTable.
  Query* query = nullptr;  // kSubquery.

  ExpressionList calls;  // kFunctions. More than one only with ROWS FROM.
  bool has_ordinality = false;
  std::span<ColumnDeclaration> column_declarations;

  JoinKind join_kind = JoinKind::kInner;
  bool is_natural = false;
  FromItem* left = nullptr;
  FromItem* right = nullptr;
  Expression* condition = nullptr;
  NameList using_columns;
  std::string_view using_alias;
};

struct Cte {
  std::string_view name;
  NameList column_aliases;
  Materialization materialization = Materialization::kDefault;
  Query* query = nullptr;
  int location = -1;
};

struct LockingClause {
  RowLockStrength strength = RowLockStrength::kUpdate;
  RowLockWait wait = RowLockWait::kWait;
  std::span<QualifiedName> tables;  // Empty: all.
};

// One key of CREATE INDEX or of ON CONFLICT.
struct IndexElement {
  std::string_view column;  // Empty if the key is `expression`.
  Expression* expression = nullptr;
  std::string_view collation;
  std::string_view operator_class;
  bool is_descending = false;
  bool nulls_first = false;  // With the direction's default applied.
};

// A column of INSERT's list (without a value), or of SET. SET (a, b) = (x, y) arrives as a = x, b = y.
// Whether an element of Assignment::subscripts selects the field `text`.
inline bool IsFieldStep(const Expression* step) {
  return step->kind == ExpressionKind::kField && step->arguments.empty();
}

struct Assignment {
  std::string_view column;
  Expression* value = nullptr;
  ExpressionList subscripts;  // SET column[subscript].field = value. See IsFieldStep.
  // SET (a, b) = (SELECT ...): `value` is the subquery, which must give `source_count` columns.
  int source_index = -1;
  int source_count = 0;
  int location = -1;
};

struct OnConflict {
  bool is_update = false;
  std::span<IndexElement> index_elements;
  Expression* index_predicate = nullptr;
  std::string_view constraint_name;
  std::span<Assignment> assignments;
  Expression* condition = nullptr;
  int location = -1;
};

enum class QueryKind : uint8_t { kSelect, kValues, kSetOperation, kInsert, kUpdate, kDelete };
enum class Overriding : uint8_t { kNone, kUserValue, kSystemValue };

struct Query {
  QueryKind kind = QueryKind::kSelect;
  std::span<Cte> ctes;
  bool is_recursive = false;

  std::span<Target> targets;  // The select list, or RETURNING.
  std::span<FromItem*> from;  // Also UPDATE's FROM and DELETE's USING.
  Expression* where = nullptr;

  // kSelect.
  bool is_distinct = false;  // False with DISTINCT ON.
  ExpressionList distinct_on;
  ExpressionList group_by;
  bool has_empty_grouping_set = false;  // GROUP BY ().
  Expression* having = nullptr;
  std::span<Window> windows;

  std::span<ExpressionList> rows;  // kValues.

  // kSetOperation.
  SetOperator set_operator = SetOperator::kUnion;
  bool is_all = false;
  Query* left = nullptr;
  Query* right = nullptr;

  // kSelect, kValues, kSetOperation.
  std::span<SortKey> order_by;
  Expression* offset = nullptr;
  Expression* limit = nullptr;
  bool with_ties = false;
  std::span<LockingClause> locking;

  // kInsert, kUpdate, kDelete.
  FromItem* target = nullptr;
  std::span<Assignment> assignments;
  Query* source = nullptr;  // Null for DEFAULT VALUES.
  Overriding overriding = Overriding::kNone;
  OnConflict* on_conflict = nullptr;

  bool IsModification() const { return kind >= QueryKind::kInsert; }
};

}  // namespace tusker::sql::ast
