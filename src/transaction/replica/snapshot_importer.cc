#include "transaction/replica/snapshot_importer.h"

#include "common/fault_injection.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kImportTimeoutNs = 250 * kMillisecond;
constexpr int64_t kReleaseIntervalNs = 100 * kMillisecond;
constexpr int64_t kInterruptionIntervalNs = kMillisecond;

}  // namespace

SnapshotImporter::SnapshotImporter(volume::ReplicaVolume& volume, std::function<void()> interrupt_readers)
    : volume_(volume), interrupt_readers_(std::move(interrupt_readers)) {
  if (!IsMutationEnabled("ignore_revocation")) volume_.SetDisconnectionHandler([this] { RevokeSnapshots(); });
}

void SnapshotImporter::Import(Callback callback) {
  waiting_callbacks_.push_back(std::move(callback));
  if (!std::exchange(is_requesting_, true))
    io::EventLoop::GetCurrent()->SpawnFiber([this] { ServeWaitingCallbacks(); });
}

void SnapshotImporter::ServeWaitingCallbacks() {
  while (!waiting_callbacks_.empty()) {
    // A request that has been sent may miss a commit that a later caller knows of.
    std::vector<Callback> callbacks = std::exchange(waiting_callbacks_, {});
    const std::shared_ptr<const ImportedSnapshot> snapshot = RequestSnapshot();
    if (IsMutationEnabled("join_sent_snapshot_request"))
      std::ranges::move(std::exchange(waiting_callbacks_, {}), std::back_inserter(callbacks));
    for (Callback& callback : callbacks) callback(snapshot);
  }
  is_requesting_ = false;
}

std::shared_ptr<ImportedSnapshot> SnapshotImporter::RequestSnapshot() {
  const std::shared_ptr<rpc::Channel> writer = volume_.GetWriterChannel();
  if (writer == nullptr) return nullptr;
  auto snapshot = std::make_shared<ImportedSnapshot>();
  snapshot->stream_number = stream_number_;
  entries_.push_back({next_number_++, snapshot});
  if (!std::exchange(is_releasing_, true))
    io::EventLoop::GetCurrent()->SpawnFiber([this] { ReleasePeriodically(); });
  const int64_t deadline_ns = io::GetMonotonicNs() + kImportTimeoutNs;
  auto exported = writer->Call(ExportSnapshot{next_number_ - 1, FindOldestUsedNumber()}, kImportTimeoutNs);
  // A writer without a lease may have been fenced. Reconnecting locates its successor.
  if (absl::IsUnavailable(exported.status())) writer->Close();
  if (!exported.ok()) return nullptr;
  static_cast<ExportedSnapshot&>(*snapshot) = *std::move(exported);
  const bool is_applied =
      IsMutationEnabled("read_before_applying") || volume_.WaitForCommitPoint(snapshot->lsn, deadline_ns);
  return is_applied && !snapshot->is_revoked ? snapshot : nullptr;
}

uint64_t SnapshotImporter::FindOldestUsedNumber() {
  while (!entries_.empty() && entries_.front().snapshot.expired()) entries_.pop_front();
  return entries_.empty() ? next_number_ : entries_.front().number;
}

void SnapshotImporter::ReleasePeriodically() {
  do {
    io::SleepFor(kReleaseIntervalNs);
    const ReleaseSnapshots release{FindOldestUsedNumber()};
    if (const std::shared_ptr<rpc::Channel> writer = volume_.GetWriterChannel()) writer->Send(release);
  } while (!entries_.empty());
  is_releasing_ = false;
}

void SnapshotImporter::RevokeSnapshots() {
  ++stream_number_;
  for (const Entry& entry : entries_) {
    if (const auto snapshot = entry.snapshot.lock()) snapshot->is_revoked = true;
  }
  for (; FindOldestUsedNumber() != next_number_; io::SleepFor(kInterruptionIntervalNs)) interrupt_readers_();
}

}  // namespace tusker::transaction
