#include "sql/catalog/view_aliases.h"

#include <algorithm>

namespace tusker::sql {

size_t GetAliasPosition(const Table& table, int column_index) {
  return std::count_if(table.columns.begin(), table.columns.begin() + column_index,
                       [](const Column& column) { return !column.is_dropped; });
}

std::string_view& ExtendColumnAliases(ast::FromItem& item, const Table& table, int column_index,
                                      memory::Arena& arena) {
  if (item.alias.empty()) item.alias = item.table.name;
  const size_t position = GetAliasPosition(table, column_index);
  if (position < item.column_aliases.size()) return item.column_aliases[position];
  const ast::NameList aliases = arena.NewArray<std::string_view>(position + 1);
  size_t alias_count = 0;
  for (int index = 0; index <= column_index; ++index) {
    if (!table.columns[index].is_dropped) aliases[alias_count++] = table.columns[index].name;
  }
  std::copy(item.column_aliases.begin(), item.column_aliases.end(), aliases.begin());
  item.column_aliases = aliases;
  return aliases.back();
}

}  // namespace tusker::sql
