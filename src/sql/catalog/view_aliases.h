#pragma once

#include <span>
#include <string_view>

#include "memory/arena.h"
#include "sql/catalog/descriptors.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql {

// A view's text keeps the names under which it first saw a table and its columns, as aliases of its FROM
// item.

// The position of a column among those that are not dropped, which is its position in an alias list.
size_t GetAliasPosition(const Table& table, int column_index);

// Makes `item`, which reads `table`, name its columns explicitly up to and including `column_index`. Returns
// that column's alias.
std::string_view& ExtendColumnAliases(ast::FromItem& item, const Table& table, int column_index,
                                      memory::Arena& arena);

}  // namespace tusker::sql
