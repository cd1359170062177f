#include "transaction/replica/snapshot_exporter.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "io/fiber.h"
#include "rpc/server.h"
#include "transaction/engine_core.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kReviewIntervalNs = 250 * kMillisecond;
constexpr int64_t kSilenceTimeoutNs = 2 * kSecond;
constexpr int64_t kMaxHoldNs = 10 * kSecond;
// Exports within this time share one registration, which bounds the length of the registry's list.
constexpr int64_t kHoldSharingNs = 10 * kMillisecond;
constexpr int64_t kLeaseTimeoutNs = 200 * kMillisecond;

}  // namespace

SnapshotExporter::SnapshotExporter(Engine& engine, CatalogVersionFinder find_catalog_version)
    : core_(*engine.core_), find_catalog_version_(std::move(find_catalog_version)) {}

void SnapshotExporter::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  rpc::AnswerCall<ExportSnapshot>(
      channel, message, [this, &channel](const ExportSnapshot& request) { return Export(channel, request); });
  if (message.type != ReleaseSnapshots::kType) return;
  if (const auto release = Decode<ReleaseSnapshots>(message.payload))
    ReleaseHolds(channel, release->oldest_used_number);
}

SnapshotExporter::Replica& SnapshotExporter::ReleaseHolds(rpc::Channel& channel,
                                                          uint64_t oldest_used_number) {
  auto entry = std::ranges::find(replicas_, &channel, [](const auto& each) { return each.first.get(); });
  if (entry == replicas_.end()) {
    if (replicas_.empty()) ScheduleReview();
    entry = replicas_.emplace(entry, channel.shared_from_this(), Replica());
  }
  Replica& replica = entry->second;
  replica.message_time_ns = io::GetMonotonicNs();
  while (!replica.holds.empty() && replica.holds.front().last_number < oldest_used_number)
    replica.holds.pop_front();
  return replica;
}

ExportedSnapshot SnapshotExporter::TakeSnapshot(Replica& replica, uint64_t number) {
  ScopedSnapshot snapshot(core_.snapshots);
  core_.snapshots.Take(snapshot, /*min_lsn=*/0);
  if (replica.holds.empty() || replica.message_time_ns - replica.holds.back().start_ns > kHoldSharingNs) {
    Hold& hold = replica.holds.emplace_back(core_.snapshots);
    if (!IsMutationEnabled("export_without_hold")) core_.snapshots.Copy(hold.snapshot, snapshot);
    hold.start_ns = replica.message_time_ns;
  }
  replica.holds.back().last_number = number;

  // What the last export saw is still visible.
  ExportedSnapshot exported{snapshot.lsn, std::min(snapshot.id_limit, core_.transactions.GetNextId())};
  auto& ranges = exported.invisible_ranges;
  replica.last_export.invisible_ranges.emplace_back(replica.last_export.id_limit, exported.id_limit);
  for (const auto& [begin, end] : replica.last_export.invisible_ranges) {
    core_.transactions.VisitUnfinishedIds({begin, end}, snapshot.lsn, [&](IdRange range) {
      if (ranges.empty() || ranges.back().second != range.begin) ranges.emplace_back(range.begin, 0);
      ranges.back().second = range.end;
    });
  }
  if (IsMutationEnabled("export_unfinished_as_visible")) ranges.clear();
  return replica.last_export = exported;
}

absl::StatusOr<ExportedSnapshot> SnapshotExporter::Export(rpc::Channel& channel,
                                                          const ExportSnapshot& request) {
  std::vector<uint32_t> locked_partitions = core_.table_locks.ListStrongPartitions();
  ExportedSnapshot snapshot = TakeSnapshot(ReleaseHolds(channel, request.oldest_used_number), request.number);
  volume::Volume& volume = core_.volume;
  const std::optional<uint64_t> catalog_version = find_catalog_version_(snapshot.lsn);
  if (!catalog_version) return absl::AbortedError("the catalog has changed since the snapshot");
  snapshot.catalog_version = *catalog_version;
  snapshot.locked_partitions = std::move(locked_partitions);
  snapshot.wall_time_us = io::EventLoop::GetCurrent()->GetClock().GetWallTimeUs();
  if (!IsMutationEnabled("export_without_lease") && !volume.HasReadLease() &&
      !volume.WaitForReadLease(io::GetMonotonicNs() + kLeaseTimeoutNs))
    return absl::UnavailableError("the writer has no read lease");
  return snapshot;
}

void SnapshotExporter::ScheduleReview() {
  io::EventLoop::GetCurrent()->RunAfter(kReviewIntervalNs, lifetime_.Guard([this] { RevokeExpiredHolds(); }));
}

void SnapshotExporter::RevokeExpiredHolds() {
  const int64_t now_ns = io::GetMonotonicNs();
  replicas_.remove_if([&](const auto& entry) {
    const auto& [channel, replica] = entry;
    if (replica.holds.empty() || channel->IsClosed()) return true;
    const int64_t silence_ns = now_ns - replica.message_time_ns;
    const int64_t hold_ns = now_ns - replica.holds.front().start_ns;
    if (silence_ns < kSilenceTimeoutNs && hold_ns < kMaxHoldNs) return false;
    LogWarning("revoking a replica's snapshots: the oldest is {} ms old, and its last message {} ms",
               hold_ns / kMillisecond, silence_ns / kMillisecond);
    ++revocation_count_;
    if (!IsMutationEnabled("release_without_revocation")) channel->Close();
    return true;
  });
  if (!replicas_.empty()) ScheduleReview();
}

}  // namespace tusker::transaction
