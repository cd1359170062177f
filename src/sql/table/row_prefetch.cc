#include "sql/table/row_prefetch.h"

#include <algorithm>

#include "btree/prefetch.h"
#include "sql/expression/execution_context.h"
#include "sql/table/foreign_key.h"

namespace tusker::sql {

void PrefetchIndexEntry(buffer::BufferPool& pool, const IndexProgram& index, std::string_view table_key,
                        std::span<const Value> row) {
  if (!index.index->is_ready || index.index->is_unbuilt || index.is_inverted || index.predicate != nullptr)
    return;
  std::string key;
  for (size_t position = 0; position < index.keys.size(); ++position) {
    const int column = index.index->keys[position].column_index;
    if (column < 0 || row[column].GetExternalSize() > kMaxKeyBytes) return;
    AppendKey(index.keys[position].representation, row[column], index.keys[position].order, key);
  }
  btree::PrefetchPath(btree::Tree(pool, index.index->tree_id), key.append(table_key));
}

void PrefetchParent(buffer::BufferPool& pool, ExecutionContext& context, const Constraint& foreign_key,
                    std::span<const Value> row) {
  std::vector<Value> values;
  for (const int column : foreign_key.columns) {
    if (row[column].IsNull() || row[column].GetExternalSize() > kMaxKeyBytes) return;
    values.push_back(row[column]);
  }
  // The parent is not locked yet. If its tree has been replaced, the prefetch is only useless.
  const std::shared_ptr<const CatalogSnapshot> snapshot = context.catalog.GetSnapshot();
  const Table* parent = snapshot->FindTable(foreign_key.referenced_table_oid);
  const Index* index = parent != nullptr ? parent->FindIndex(foreign_key.index_oid) : nullptr;
  if (index == nullptr) return;
  std::string key;
  EncodeKeyPrefix(*index, foreign_key.referenced_columns, values, key);
  btree::PrefetchPath(btree::Tree(pool, index->tree_id), key);
}

}  // namespace tusker::sql
