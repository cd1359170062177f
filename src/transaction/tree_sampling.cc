#include "btree/cursor.h"
#include "btree/range_estimate.h"
#include "buffer/space_limit.h"
#include "common/checksum.h"
#include "io/fiber.h"
#include "transaction/engine.h"
#include "transaction/engine_core.h"
#include "transaction/sampled_row.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

double Engine::EstimateEntryCount(TreeId tree, KeyRange range) {
  return btree::EstimateEntryCount(btree::Tree(core_->pool, tree), range.lower, range.upper);
}

void Engine::SampleRows(TreeId tree, std::string_view first_key,
                        absl::FunctionRef<bool(SampledRow& row)> visit) {
  // Bounds the search through deleted rows.
  constexpr int kMaxSkippedCount = 256;
  btree::Cursor cursor(btree::Tree(core_->pool, tree), buffer::AccessHint::kScan);
  SampledRow row(btree::Tree(core_->pool, tree));
  int skipped_count = 0;
  for (bool has_entry = cursor.SeekAtOrAfter(first_key); has_entry && skipped_count < kMaxSkippedCount;
       has_entry = cursor.Next()) {
    const btree::Entry& entry = cursor.GetEntry();
    row.Reset(entry);
    if (VersionHeader::Decode(entry.value.data()).Has(VersionHeader::kDeleted)) {
      ++skipped_count;
    } else if (!visit(row)) {
      return;
    } else {
      skipped_count = 0;
    }
    io::YieldIfNeeded();
  }
}

int64_t Engine::EstimateOverflowPageCount(TreeId tree_id) {
  // A sample can miss a few very large values, so a small tree is read whole.
  constexpr int64_t kMaxScannedLeafCount = 2048;
  constexpr int kSampledLeafCount = 512;
  const btree::Tree tree(core_->pool, tree_id);
  const btree::SizeEstimate size = tree.EstimateSize();
  btree::Cursor cursor(tree, buffer::AccessHint::kScan);
  int64_t page_count = 0;
  const auto add_entry = [&] {
    page_count += static_cast<int64_t>(buffer::CountOverflowPages(cursor.GetEntry().overflow));
    io::YieldIfNeeded();
  };
  if (size.leaf_count <= kMaxScannedLeafCount) {
    for (bool has_entry = cursor.SeekToFirst(); has_entry; has_entry = cursor.Next()) add_entry();
    return page_count;
  }
  for (int index = 0; index < kSampledLeafCount; ++index) {
    io::InterruptionScope::CheckInterruption();
    for (bool has_entry = cursor.SeekAtOrAfter(tree.SampleKey(HashInteger(index))); has_entry;
         has_entry = !cursor.IsAtEndOfLeaf() && cursor.Next())
      add_entry();
  }
  return page_count * size.leaf_count / kSampledLeafCount;
}

int64_t Engine::CountUsedBytes() { return buffer::GetSpaceLimit(core_->pool).CountUsedBytes(core_->pool); }

}  // namespace tusker::transaction
