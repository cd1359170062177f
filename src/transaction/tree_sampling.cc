#include "btree/cursor.h"
#include "btree/range_estimate.h"
#include "io/fiber.h"
#include "transaction/engine.h"
#include "transaction/engine_core.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

double Engine::EstimateEntryCount(TreeId tree, KeyRange range) {
  return btree::EstimateEntryCount(btree::Tree(core_->pool, tree), range.lower, range.upper);
}

void Engine::SampleRows(TreeId tree, std::string_view first_key,
                        absl::FunctionRef<bool(std::string_view row)> visit) {
  // Bounds the search through deleted and large rows.
  constexpr int kMaxSkippedCount = 256;
  btree::Cursor cursor(btree::Tree(core_->pool, tree), buffer::AccessHint::kScan);
  int skipped_count = 0;
  for (bool has_entry = cursor.SeekAtOrAfter(first_key); has_entry && skipped_count < kMaxSkippedCount;
       has_entry = cursor.Next()) {
    const btree::Entry& entry = cursor.GetEntry();
    if (VersionHeader::Decode(entry.value.data()).Has(VersionHeader::kDeleted) || !entry.overflow.IsEmpty()) {
      ++skipped_count;
    } else if (!visit(entry.value.substr(VersionHeader::kBytes))) {
      return;
    } else {
      skipped_count = 0;
    }
    io::YieldIfNeeded();
  }
}

}  // namespace tusker::transaction
