#include "volume/volume.h"

#include "common/error.h"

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

}  // namespace tusker::volume
