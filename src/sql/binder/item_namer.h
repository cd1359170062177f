// Internal: see definition_rewriter.h.
#pragma once

#include <absl/container/node_hash_map.h>

#include <string_view>
#include <vector>

#include "memory/arena.h"
#include "sql/binder/name_bindings.h"
#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

using NameSet = absl::flat_hash_set<std::string_view>;

// Chooses the aliases of a definition's FROM items and of their columns, for a `target` catalog that may
// differ from the `source` of its bindings. No item hides another, a column keeps its name, and a new column
// captures no name.
class ItemNamer {
 public:
  // `reserved_names` are those that the definition uses without a qualifier.
  ItemNamer(const NameBindings& bindings, const CatalogSnapshot& source, const CatalogSnapshot& target,
            NameSet reserved_names, memory::Arena& arena);

  // Call these around the children of each query. EnterQuery edits the query's items.
  // With `uses_current_names`, its tables and their columns take their names in the target catalog.
  void EnterQuery(ast::Query& query, bool uses_current_names);
  void LeaveQuery();

  // Gives a join without an alias one for its merged columns.
  std::string_view GetQualifier(const ast::FromItem* item);
  std::string_view GetColumnName(ItemColumn column) const;
  // Whether the item has columns that its bindings lack.
  bool HasNewColumns(const ast::FromItem* item) const;
  // `base`, with a number if that is needed to differ from `used_names` and from the reserved names.
  std::string_view MakeUniqueName(std::string_view base, const NameSet& used_names) const;

 private:
  struct NamedColumn {
    std::string_view name;
    std::string_view default_name;  // Without the item's list of aliases.
    int bound_position = -1;        // -1 for a new column.
  };
  struct NamedItem {
    ast::FromItem* syntax = nullptr;
    std::string_view name;
    std::vector<NamedColumn> columns;
    std::vector<std::string_view> bound_column_names;  // By position in the bindings.
  };

  void NameItem(ast::FromItem& item, bool is_target, bool uses_current_name = false);
  std::string_view ChooseItemName(const ast::FromItem& item, const NameBindings::Item& bound,
                                  bool uses_current_name);
  std::vector<NamedColumn> ListColumns(const NameBindings::Item& bound) const;
  std::vector<NamedColumn> ListJoinColumns(ast::FromItem& join, const NameBindings::Item& bound);
  void ResolveNameConflicts(const ast::FromItem& item, std::vector<NamedColumn>& columns) const;
  bool IsCallRenamed(const ast::Expression* call) const;
  void SetAliases(ast::FromItem& item, const NameBindings::Item& bound, const NamedItem& named) const;

  const NameBindings& bindings_;
  const CatalogSnapshot& source_;
  const CatalogSnapshot& target_;
  const NameSet reserved_names_;
  memory::Arena& arena_;
  absl::flat_hash_set<const ast::FromItem*> expanded_items_;   // A * covers one of their columns.
  absl::flat_hash_set<const ast::FromItem*> whole_row_items_;  // Their name alone stands for their row.
  NameSet column_names_;  // Of all items. A column would hide a whole row of the same name.
  NameSet target_column_names_;
  absl::node_hash_map<const ast::FromItem*, NamedItem> items_;
  NameSet visible_names_;                              // Of the items of the enclosing queries.
  std::vector<std::vector<std::string_view>> levels_;  // What each of those queries has added.
};

}  // namespace tusker::sql
