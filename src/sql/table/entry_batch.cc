#include "sql/table/entry_batch.h"

#include <algorithm>

#include "common/check.h"

namespace tusker::sql {

void EntryBatch::Add(std::string_view key, std::string_view row, uint32_t tag) {
  if (is_ascending_ && !items_.empty()) is_ascending_ = GetKey(items_.back()) < key;
  items_.push_back({0, static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(key.size()),
                    static_cast<uint32_t>(row.size()), tag});
  bytes_.append(key).append(row);
}

const EntryBatch::Item* EntryBatch::Insert(transaction::Transaction& transaction, transaction::TreeId tree) {
  if (!is_ascending_) {
    for (Item& item : items_) {
      char prefix[sizeof item.key_prefix] = {};
      GetKey(item).copy(prefix, sizeof prefix);
      item.key_prefix = LoadBigEndian<uint64_t>(prefix);
    }
    std::sort(items_.begin(), items_.end(), [&](const Item& left, const Item& right) {
      if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
      const int order = GetKey(left).compare(GetKey(right));
      return order != 0 ? order < 0 : left.tag < right.tag;
    });
  }
  entries_.clear();
  for (const Item& item : items_) {
    if (!is_ascending_ && !entries_.empty() && entries_.back().key == GetKey(item)) return &item;
    entries_.push_back({GetKey(item), GetRow(item)});
  }
  const size_t inserted_count = entries_.empty() ? 0 : transaction.InsertSorted(tree, entries_);
  return inserted_count < items_.size() ? &items_[inserted_count] : nullptr;
}

void EntryBatch::Clear() {
  bytes_.clear();
  items_.clear();
  is_ascending_ = true;
}

transaction::RowView EntryBatch::FindRow(uint32_t tag) const {
  const auto item =
      std::find_if(items_.begin(), items_.end(), [&](const Item& each) { return each.tag == tag; });
  TUSKER_CHECK(item != items_.end());
  return GetRow(*item);
}

}  // namespace tusker::sql
