#include "transaction/write_pacing.h"

#include <algorithm>

#include "common/checksum.h"
#include "transaction/engine_core.h"
#include "transaction/transaction.h"
#include "volume/pacing/bulk_pacer.h"

namespace tusker::transaction {

using volume::BulkPacer;

// An idle session has only seven bits to spare for its count.
constexpr int64_t kWrittenUnitBytes = 4 * kKiB;
static_assert((BulkPacer::kMinBulkBytes + BulkPacer::kQuantumBytes) / kWrittenUnitBytes < 1 << 7);

void BackgroundPacer::Pace(size_t byte_count) {
  unpaced_bytes_ += static_cast<int64_t>(byte_count);
  if (unpaced_bytes_ < BulkPacer::kQuantumBytes) return;
  const int64_t quantum_bytes = std::exchange(unpaced_bytes_, 0);
  if (BulkPacer* pacer = volume_.GetBulkPacer()) {
    pacer->Pace(quantum_bytes, [this] {
      return signal_.IsStopped() ? BulkPacer::Priority::kInterrupted : BulkPacer::Priority::kNormal;
    });
  }
}

// A concurrent index build or a procedure commits without waiting, and so remains a bulk writer.
void Transaction::StartPacing() {
  SessionState& session = GetSession();
  if (session.written_unit_count_ != 0 && session.GetDependencyLsn() <= core_.volume.GetCommitPoint())
    session.written_unit_count_ = 0;
  written_bytes_ = session.written_unit_count_ * kWrittenUnitBytes;
}

void Transaction::PaceWrite(size_t byte_count) {
  SessionState& session = GetSession();
  // PendingOverflow has paced the rest of a larger value.
  written_bytes_ += std::min<size_t>(byte_count, BulkPacer::kMinBulkBytes);
  if (written_bytes_ < BulkPacer::kMinBulkBytes + BulkPacer::kQuantumBytes) return;
  const int64_t quantum_bytes = written_bytes_ - BulkPacer::kMinBulkBytes;
  written_bytes_ = BulkPacer::kMinBulkBytes;
  BulkPacer* pacer = core_.volume.GetBulkPacer();
  if (pacer == nullptr) return;
  pacer->Pace(quantum_bytes, [&] {
    if (session.GetInterruption() != Interruption::kNone) return BulkPacer::Priority::kInterrupted;
    const std::vector<uint32_t> holder_ids =
        core_.locks.ListAwaitedHolders(/*includes_transaction_locks=*/true);
    return std::ranges::count(holder_ids, session.GetSessionId()) != 0 ? BulkPacer::Priority::kBlocksOthers
                                                                       : BulkPacer::Priority::kNormal;
  });
}

void Transaction::RecordCommitForPacing() {
  SessionState& session = GetSession();
  BulkPacer* pacer = core_.volume.GetBulkPacer();
  if (pacer != nullptr && written_bytes_ < BulkPacer::kMinBulkBytes)
    pacer->RecordForegroundCommit(written_bytes_ - session.written_unit_count_ * kWrittenUnitBytes);
  // Pseudo-random rounding keeps the sum over many small transactions right.
  session.written_unit_count_ = (written_bytes_ + HashInteger(id_) % kWrittenUnitBytes) / kWrittenUnitBytes;
}

}  // namespace tusker::transaction
