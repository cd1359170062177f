#include "storage/archiving/committed_log_reader.h"

#include <fmt/core.h>

#include "common/status.h"
#include "storage/copy/peer_service.h"

namespace tusker::storage {
namespace {

// For a node that is restarting. A longer wait would only widen the gap.
constexpr int64_t kPeerWaitTimeoutNs = 15 * kSecond;

}  // namespace

absl::StatusOr<bool> CommittedLogReader::CanReadFrom(VolumeCopy& volume_copy, Lsn start_lsn) {
  absl::Status status;
  if (start_lsn < volume_copy.GetStored().FindFirstReadableLsn())
    status = FetchFromPeers(volume_copy, start_lsn).status();
  // An archive that has nothing yet starts with an image instead of waiting.
  if (absl::IsUnavailable(status) && start_lsn != 0) {
    const int64_t now_ns = context_.fibers.GetNowNs();
    unavailable_since_ns_ = unavailable_since_ns_.value_or(now_ns);
    if (now_ns - *unavailable_since_ns_ < kPeerWaitTimeoutNs) return status;
  }
  unavailable_since_ns_.reset();
  return status.ok();
}

absl::StatusOr<std::vector<SharedBytes>> CommittedLogReader::Read(VolumeCopy& volume_copy, Lsn start_lsn,
                                                                  Lsn end_lsn) {
  auto parts = volume_copy.GetStored().ReadLog(start_lsn, end_lsn, context_.options.fetch_log_bytes);
  if (!absl::IsOutOfRange(parts.status())) return parts;
  TUSKER_ASSIGN_OR_RETURN(std::string frame, FetchFromPeers(volume_copy, start_lsn));
  frame.resize(std::min<size_t>(frame.size(), end_lsn - start_lsn));
  return std::vector{SharedBytes::Take(std::move(frame))};
}

absl::StatusOr<std::string> CommittedLogReader::FetchFromPeers(VolumeCopy& volume_copy, Lsn start_lsn) {
  const StoredVolume& stored = volume_copy.GetStored();
  const FetchLogRequest request{MakeReaderCredentials(stored.GetId(), stored.GetLog().GetHistory()),
                                start_lsn, static_cast<uint32_t>(context_.options.fetch_log_bytes)};
  const std::vector<Member> peers = volume_copy.GetPeers();
  absl::Status status = absl::OutOfRangeError(fmt::format("no copy retains the log at LSN {}", start_lsn));
  for (size_t attempt_count = 0; attempt_count < peers.size(); ++attempt_count, ++peer_index_) {
    const Member& peer = peers[peer_index_ % peers.size()];
    auto reply = context_.peers.Call(peer.address, request);
    if (reply.ok()) {
      auto frame = context_.background_workers.Call([&] { return TakeCommittedLog(start_lsn, *reply); });
      if (frame.ok() && !frame->empty()) return frame;
    } else if (!absl::IsOutOfRange(reply.status()) && !absl::IsNotFound(reply.status())) {
      status = absl::UnavailableError(fmt::format("this node lacks the log at LSN {}; {}: {}", start_lsn,
                                                  peer.name, GetStatusMessage(reply.status())));
    }
  }
  return status;
}

}  // namespace tusker::storage
