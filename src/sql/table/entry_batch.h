#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "transaction/transaction.h"

namespace tusker::sql {

// Entries for one tree that are inserted together. Each has a tag, which breaks ties between equal keys.
class EntryBatch {
 public:
  struct Item {
    uint64_t key_prefix;  // The first eight bytes, big-endian.
    uint32_t offset;
    uint32_t key_bytes;
    uint32_t row_bytes;
    uint32_t tag;
  };

  // Tags must ascend.
  void Add(std::string_view key, std::string_view row, uint32_t tag);
  // Inserts the entries in key order. Returns the first whose key is a duplicate, or null.
  const Item* Insert(transaction::Transaction& transaction, transaction::TreeId tree);
  void Clear();

  // An upper bound of the memory that the entries take.
  size_t GetBytes() const {
    return 2 * (bytes_.size() + items_.size() * (sizeof(Item) + sizeof(transaction::Entry)));
  }
  std::string_view GetKey(const Item& item) const { return {bytes_.data() + item.offset, item.key_bytes}; }
  transaction::RowView FindRow(uint32_t tag) const;

 private:
  transaction::RowView GetRow(const Item& item) const {
    return transaction::RowView({bytes_.data() + item.offset + item.key_bytes, item.row_bytes});
  }

  std::string bytes_;
  std::vector<Item> items_;
  std::vector<transaction::Entry> entries_;
  bool is_ascending_ = true;  // Strictly.
};

}  // namespace tusker::sql
