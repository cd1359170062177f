// What the nodes of a syntax tree mean. The binder fills this in if BindContext::bindings is set. Its names
// and values live as long as the BoundStatement.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "sql/binder/bound_expression.h"
#include "sql/catalog/descriptors.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql {

// A column that an item of FROM shows. A join without an alias is the item only of its merged columns.
struct ItemColumn {
  const ast::FromItem* item = nullptr;
  uint32_t position = 0;
};

struct TableColumn {
  const Table* table = nullptr;
  int index = 0;
};

struct NameBindings {
  template <typename T>
  using ExpressionMap = absl::flat_hash_map<const ast::Expression*, T>;

  // Consecutive columns of an item. With a `table`, they are its first columns that are not dropped.
  struct ColumnRange {
    const Table* table = nullptr;
    size_t column_count = 0;
  };

  struct Item {
    std::string_view name;
    std::vector<std::string_view> column_names;
    std::vector<ColumnRange> ranges;  // They cover all columns.
    size_t merged_count = 0;          // Of a join with USING or NATURAL.
  };

  // The first conversion of a node's value.
  struct Conversion {
    Oid source_type = 0;
    Oid target_type = 0;
    Value value;                // Of a string literal, in `target_type`.
    bool is_ambiguous = false;  // Another use of the node converts it to another type.
  };

  // Whether USING or NATURAL merges the columns of the join's sides that have this name.
  bool IsMerged(const ast::FromItem& join, std::string_view name) const {
    if (!join.is_natural) return std::ranges::count(join.using_columns, name) > 0;
    return std::ranges::count(items.at(join.left).column_names, name) > 0 &&
           std::ranges::count(items.at(join.right).column_names, name) > 0;
  }

  absl::flat_hash_map<const ast::FromItem*, Item> items;
  ExpressionMap<ItemColumn> columns;
  ExpressionMap<const ast::FromItem*> whole_rows;
  // A field of a table's row type, or a column of EXCLUDED or of the table of a standalone expression.
  ExpressionMap<TableColumn> fields;
  ExpressionMap<std::vector<ItemColumn>> stars;
  ExpressionMap<const Table*> expanded_rows;  // record.*, if the record has a table's row type.
  ExpressionMap<std::string_view> variables;  // The first name of the variable that the node starts with.
  ExpressionMap<uint32_t> output_indexes;     // Keys of ORDER BY and its like that name an output.
  ExpressionMap<Oid> routine_oids;
  ExpressionMap<BoundExpression*> bound_nodes;  // Before any conversion.
  ExpressionMap<Conversion> conversions;
  ExpressionMap<std::string_view> operator_extensions;  // The name of the extension that defines it.
  absl::flat_hash_map<const ast::QualifiedName*, const ast::FromItem*> locked_items;
  absl::flat_hash_map<const ast::Query*, size_t> inserted_column_counts;
  absl::flat_hash_set<Oid> grouped_table_oids;  // Grouping by their primary key makes other columns usable.

  absl::flat_hash_map<const BoundExpression*, const ast::Expression*> syntax_nodes;  // For `conversions`.
};

}  // namespace tusker::sql
