#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/table/external_sort.h"
#include "transaction/transaction.h"

namespace tusker::sql {

// Inserts many entries into some trees, each tree in key order. Entries that already arrive in that order are
// inserted in batches as they come. The others go through the external sorter and are inserted by Finish.
//
// An entry never reaches a later tree before the entries that were added earlier have reached the first tree.
class TreeLoader {
 public:
  struct Duplicate {
    size_t tree_index;
    transaction::Entry entry;
    uint64_t tag;
  };

  enum class Tagging : uint8_t { kNone, kTagged };

  // `report_duplicate` gets an entry whose key is already present, and must throw.
  TreeLoader(ExecutionContext& context, const std::vector<transaction::TreeId>& trees, Tagging tagging,
             std::function<void(const Duplicate&)> report_duplicate);

  // Of two entries with the same key, the one with the higher `tag` is reported. Tags are below 2^40, and 0
  // unless kTagged.
  void Add(size_t tree_index, std::string_view key, transaction::RowView row, uint64_t tag = 0);
  void Finish();

 private:
  struct Item {
    uint32_t key_bytes;
    uint32_t row_bytes;
    uint64_t tag;
  };
  struct Batch {
    transaction::TreeId tree;
    bool uses_sorter = false;
    std::string last_key;
    std::string bytes;  // The key and the row of each item.
    std::vector<Item> items;
  };

  void AddToSorter(size_t tree_index, std::string_view key, std::string_view row, uint64_t tag);
  void SwitchToSorter(size_t tree_index);
  void AddToBatch(Batch& batch, std::string_view key, std::string_view row, uint64_t tag);
  void ListEntries(const Batch& batch);
  void FlushBatches();

  transaction::Transaction& transaction_;
  std::function<void(const Duplicate&)> report_duplicate_;
  const size_t tag_bytes_;
  memory::Reservation reservation_;
  std::vector<Batch> batches_;
  size_t batched_bytes_ = 0;
  std::vector<transaction::Entry> entries_;
  ExternalSorter sorter_;
  std::string sort_key_;  // The tree's index if there are several, the key, and the tag if there is one.
};

}  // namespace tusker::sql
