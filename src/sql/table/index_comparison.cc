#include "sql/table/index_comparison.h"

#include <algorithm>
#include <array>
#include <optional>

#include "common/checksum.h"
#include "sql/expression/execution_context.h"
#include "sql/table/table_builder.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using transaction::ReadView;
using transaction::RowView;

// Of a set of entries, in any order.
struct EntryDigest {
  void AddEntry(std::string_view key, RowView entry) {
    ++entry_count;
    hash_sum += HashBytes(entry.GetBytes(), HashBytes(key));
  }
  bool operator==(const EntryDigest&) const = default;

  uint64_t entry_count = 0;
  uint64_t hash_sum = 0;
};

// A comparison of the latest rows excludes their writers.
constexpr transaction::ReadProtection kProtection = transaction::ReadProtection::kTableLock;

class IndexComparer {
 public:
  IndexComparer(ExecutionContext& context, const Table& table, const Index& index)
      : context_(context), table_(table), index_(index) {}

  bool CanReproduceEntries() {
    return std::ranges::any_of(std::array{true, false}, [&](bool has_current_functions) {
      const std::optional<EntryDigest> digest = DigestRows(has_current_functions);
      return digest && (digest == DigestStoredEntries(/*requires_row=*/false) ||
                        digest == DigestStoredEntries(/*requires_row=*/true));
    });
  }

 private:
  // Empty if one of the first entries is not stored, which spares most scans under the wrong settings.
  std::optional<EntryDigest> DigestRows(bool has_current_functions) {
    constexpr uint64_t kProbedEntryCount = 256;
    Table definition = table_;
    for (Index& index : definition.indexes) index.has_current_functions = has_current_functions;
    EntryEncoder encoder(context_, definition, index_);
    EntryDigest digest;
    transaction::Cursor cursor;
    for (cursor.Open(context_.transaction, table_.tree_id, {},
                     {.view = ReadView::kLatest, .protection = kProtection, .is_bulk = true});
         cursor.Next();) {
      context_.functions.CheckInterrupts();
      if (!encoder.Encode(cursor.GetKey(), cursor.GetRow())) continue;
      if (digest.entry_count < kProbedEntryCount && !IsStored(encoder.entry)) return std::nullopt;
      digest.AddEntry(encoder.entry.key, encoder.entry.row);
    }
    return digest;
  }

  bool IsStored(const IndexEntry& entry) {
    return context_.transaction.Get(index_.tree_id, entry.key, found_row_,
                                    {.view = ReadView::kLatest, .protection = kProtection}) &&
           found_row_.GetRow().GetBytes() == entry.row.GetBytes();
  }

  EntryDigest DigestStoredEntries(bool requires_row) {
    EntryDigest digest;
    transaction::Cursor cursor;
    for (cursor.Open(context_.transaction, index_.tree_id, {},
                     {.view = ReadView::kLatest, .protection = kProtection, .is_bulk = true});
         cursor.Next();) {
      context_.functions.CheckInterrupts();
      const std::string_view table_key =
          GetTableKey(cursor.GetKey(), cursor.GetRow().GetColumn(kLocatorField));
      if (!requires_row ||
          context_.transaction.Get(table_.tree_id, table_key, found_row_,
                                   {.columns = 0, .view = ReadView::kLatest, .protection = kProtection}))
        digest.AddEntry(cursor.GetKey(), cursor.GetRow());
    }
    return digest;
  }

  ExecutionContext& context_;
  const Table& table_;
  const Index& index_;
  transaction::RowBuffer found_row_;
};

}  // namespace

bool CanReproduceEntries(ExecutionContext& context, const Table& table, const Index& index) {
  return IndexComparer(context, table, index).CanReproduceEntries();
}

}  // namespace tusker::sql
