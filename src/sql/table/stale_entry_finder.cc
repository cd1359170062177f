#include "sql/table/stale_entry_finder.h"

#include <algorithm>

#include "common/units.h"
#include "sql/table/key_codec.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

// These reads only find the entry of a locked row.
constexpr transaction::ReadOptions kUnrecordedRead =
    transaction::MakeLatestRead(transaction::ReadProtection::kUnobserved);
constexpr int64_t kMinCacheBytes = 16 * kKiB;
constexpr int64_t kMaxCacheBytes = 8 * kMiB;

int64_t MeasureEntry(const std::pair<const std::string, std::string>& entry) {
  constexpr size_t kNodeBytes = 112;
  return static_cast<int64_t>(kNodeBytes + entry.first.size() + entry.second.size());
}

}  // namespace

bool HasIndexEntry(transaction::Transaction& transaction, transaction::TreeId index_tree,
                   std::string_view entry_key, std::string_view table_key) {
  transaction::RowBuffer entry;
  return transaction.Get(index_tree, entry_key, entry,
                         transaction::MakeLatestRead(transaction::ReadProtection::kRowLock)) &&
         GetTableKey(entry_key, entry.GetRow().GetColumn(kLocatorField)) == table_key;
}

transaction::RowView EncodeReverseEntry(std::string_view entry_key, transaction::RowBuilder& builder) {
  builder.Reset();
  builder.AddColumn(entry_key);
  return builder.Finish();
}

std::optional<std::string> ReadReverseEntry(transaction::Transaction& transaction,
                                            transaction::TreeId reverse_tree, std::string_view table_key) {
  transaction::RowBuffer entry;
  if (!transaction.Get(reverse_tree, table_key, entry, kUnrecordedRead)) return std::nullopt;
  return std::string(entry.GetRow().GetColumn(0));
}

std::optional<std::string> StaleEntryFinder::FindEntryKey(std::string_view table_key) {
  auto entry = entry_keys_.find(table_key);
  // Another transaction may have changed the row between the last scan and the caller's lock.
  if (entry == entry_keys_.end() || !HasIndexEntry(transaction_, tree_, entry->second, table_key)) {
    const int64_t cache_bytes = std::clamp(8 * reservation_.GetBytes(), kMinCacheBytes, kMaxCacheBytes);
    if (reservation_.GetBytes() == 0) reservation_.Grow(cache_bytes);
    const bool has_grown = reservation_.TryGrowOrReclaim(cache_bytes - reservation_.GetBytes());
    LoadEntries(table_key, has_grown ? cache_bytes : reservation_.GetBytes());
    entry = entry_keys_.find(table_key);
  }
  return entry != entry_keys_.end() ? std::optional(entry->second) : std::nullopt;
}

void StaleEntryFinder::LoadEntries(std::string_view first_table_key, int64_t max_bytes) {
  entry_keys_.clear();
  int64_t size_bytes = 0;
  bool is_full = false;
  transaction::Cursor cursor;
  for (cursor.Open(transaction_, tree_, {}, kUnrecordedRead); cursor.Next();) {
    transaction_.CheckInterruption();
    const std::string_view table_key = GetTableKey(cursor.GetKey(), cursor.GetRow().GetColumn(kLocatorField));
    if (table_key < first_table_key || (is_full && table_key > entry_keys_.rbegin()->first)) continue;
    const auto [entry, is_new] = entry_keys_.emplace(table_key, cursor.GetKey());
    size_bytes += is_new ? MeasureEntry(*entry) : 0;
    for (; size_bytes > max_bytes && entry_keys_.size() > 1; is_full = true) {
      size_bytes -= MeasureEntry(*entry_keys_.rbegin());
      entry_keys_.erase(std::prev(entry_keys_.end()));
    }
  }
}

}  // namespace tusker::sql
