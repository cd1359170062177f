#include "volume/volume.h"

#include "common/error.h"
#include "volume/read/bulk_window.h"

namespace tusker::volume {

Error MakeQuorumLostError() {
  return Error(sqlstate::kSystemError, "the storage quorum is unavailable")
      .WithDetail("Fewer than four of the six storage nodes accept writes. The transaction was not saved.");
}

void ThrowIfUnwritable(QuorumState state) {
  if (state == QuorumState::kLost) throw MakeQuorumLostError();
  if (state == QuorumState::kFenced) {
    throw Error(sqlstate::kCrashShutdown, "another compute node has taken over this database");
  }
}

void Volume::ReadPagesInBulk(std::vector<PageRead> reads) {
  for (PageRead& read : reads) ReadPage(read.page_id, read.min_lsn, std::move(read.callback));
}

int64_t Volume::GetBulkWindowPageCount() const { return BulkWindow::kMinPageCount; }

}  // namespace tusker::volume
