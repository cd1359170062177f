#include "compute/standby.h"

#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// Listing them delays the writer's commits by about 50 us.
constexpr size_t kFramesPerListing = 4096;
constexpr int64_t kListingIntervalNs = 25 * kMillisecond;
// The interval instead while the writer has loaded this many pages since the previous sweep began. A pool of
// 30 GB then takes about three seconds.
constexpr int64_t kShortListingIntervalNs = kMillisecond;
constexpr int64_t kMinLoadedCountForShortInterval = 16384;
constexpr int64_t kSweepIntervalNs = 250 * kMillisecond;
constexpr int64_t kReportIntervalNs = 100 * kMillisecond;
constexpr int64_t kCallTimeoutNs = kSecond;
constexpr size_t kMaxReadsPerStep = 128;
constexpr int64_t kReadPollIntervalNs = 200 * kMicrosecond;
// Above this rate the standby skips the pages that the writer has used only once, or it would double the
// reads of the storage nodes.
constexpr int64_t kMaxStableEvictionsPerSecond = 2000;

}  // namespace

void AnswerStandbyCall(rpc::Channel& channel, const rpc::Message& message, buffer::BufferPool& pool,
                       absl::FunctionRef<int(const control::CacheDemand&)> exchange_size) {
  rpc::AnswerCall<control::ListCache>(channel, message, [&](const control::ListCache& request) {
    const buffer::PoolStatistics statistics = pool.GetStatistics();
    control::CacheListing listing{exchange_size(request.demand), statistics.eviction_count};
    listing.loaded_page_count = statistics.read_count + statistics.bulk_read_count;
    std::vector<buffer::RankedPage> pages;
    listing.next_frame_index =
        buffer::ListCachedPages(pool, request.first_frame_index, kFramesPerListing, pages);
    for (const buffer::RankedPage& page : pages) listing.pages.emplace_back(page.page_id, page.frequency);
    return listing;
  });
}

bool ShouldShareLoad(const control::Assignment& assignment, int writer_units, bool is_sharing_load) {
  if (4 * writer_units >= 3 * assignment.max_units) return true;
  return is_sharing_load && writer_units > assignment.min_units &&
         2 * writer_units * (assignment.min_replicas + 1) > assignment.max_units;
}

Standby::Standby(const io::Environment& environment, const control::ComputeConfig& config,
                 volume::ReplicaVolume& volume, buffer::BufferPool& pool, control::AgentClient& agent,
                 std::function<control::CacheDemand(int)> follow_size)
    : database_id_(config.assignment.database_id),
      volume_(volume),
      pool_(pool),
      agent_(agent),
      follow_size_(std::move(follow_size)),
      mirror_(pool),
      agents_(environment, config.cluster_key),
      writer_units_(config.initial_units) {
  SetAssignment(config.assignment);
  // Otherwise another process could take the port on which this one is to serve. Connections are dropped.
  if (auto listener = environment.network.Listen(environment.loop, config.listen_address, {},
                                                 [](std::unique_ptr<io::Stream>) {});
      listener.ok())
    port_reservation_ = *std::move(listener);
  volume_.StartFollowing(mirror_, [this] { return LocateWriter(); });
  fibers_.Spawn(environment.loop, [this] { MirrorCachePeriodically(); });
  fibers_.Spawn(environment.loop, [this] { ReportStatePeriodically(); });
}

void Standby::SetAssignment(const control::Assignment& assignment) {
  assignment_ = assignment;
  if (assignment.replica) writer_agent_address_ = assignment.replica->writer_agent_address;
}

void Standby::StopFollowing() {
  stop_requested_.Set();
  port_reservation_.reset();
  volume_.StopFollowing();
  agents_.CloseChannels();
  fibers_.Join();
}

void Standby::Promote(volume::QuorumVolume& successor) {
  const page::Lsn applied_lsn = volume_.GetCommitPoint();
  volume_.CatchUpForPromotion(successor.GetLogPosition());
  pool_.ReplaceVolume(successor);
  LogInfo("promoted with {} MiB of cached pages, after a lag of {} bytes",
          pool_.GetStatistics().resident_bytes / kMiB,
          static_cast<int64_t>(volume_.GetCommitPoint() - applied_lsn));
}

absl::StatusOr<std::string> Standby::LocateWriter() {
  if (writer_agent_address_.empty()) return absl::UnavailableError("the writer's host has not registered");
  TUSKER_ASSIGN_OR_RETURN(
      const control::ReplicaStreamLocation location,
      agents_.Call(writer_agent_address_, control::OpenReplicaStream{database_id_}, kCallTimeoutNs));
  return location.address;
}

void Standby::MirrorCachePeriodically() {
  control::ListCache request;
  int64_t next_sizing_ns = 0;
  // The writer's `loaded_page_count` at the start of this sweep, and of the previous one.
  int64_t sweep_loaded_count = 0;
  int64_t previous_loaded_count = 0;
  for (int64_t delay_ns = 0; !stop_requested_.WaitUntil(io::GetMonotonicNs() + delay_ns);) {
    const std::shared_ptr<rpc::Channel> writer = volume_.GetWriterChannel();
    absl::StatusOr<control::CacheListing> listing;
    if (writer != nullptr && volume_.CanReadPages()) listing = writer->Call(request, kCallTimeoutNs);
    if (listing.ok() && std::exchange(writer_units_, listing->units) != listing->units) next_sizing_ns = 0;
    is_sharing_load_ = ShouldShareLoad(assignment_, writer_units_, is_sharing_load_);
    if (io::GetMonotonicNs() >= next_sizing_ns) {
      next_sizing_ns = io::GetMonotonicNs() + kListingIntervalNs;
      request.demand = follow_size_(writer_units_);
    }
    mirror_.SetKeepsUsedPages(request.demand.working_set_bytes > 0);
    delay_ns = kListingIntervalNs;
    if (!listing.ok()) continue;
    if (request.first_frame_index == 0)
      previous_loaded_count = std::exchange(sweep_loaded_count, listing->loaded_page_count);
    // A writer that keeps evicting would be listed at the short interval for good. A new writer counts from
    // zero.
    const int64_t loaded_count = std::abs(listing->loaded_page_count - previous_loaded_count);
    if (!mirror_.IsWarm() || (is_writer_cache_stable_ && loaded_count >= kMinLoadedCountForShortInterval))
      delay_ns = kShortListingIntervalNs;
    const int64_t read_count = MirrorPages(*listing);
    request.first_frame_index = listing->next_frame_index;
    if (request.first_frame_index == 0) {
      FinishSweep(listing->eviction_count);
      delay_ns = kSweepIntervalNs;
    }
    if (read_count > (mirror_.IsWarm() ? std::ssize(listing->pages) / 4 : 0)) delay_ns = 0;
  }
}

int64_t Standby::MirrorPages(const control::CacheListing& listing) {
  std::vector<buffer::RankedPage> listed_pages;
  for (const auto& [page_id, frequency] : listing.pages) listed_pages.push_back({page_id, frequency});
  std::ranges::sort(listed_pages, {}, &buffer::RankedPage::page_id);
  int64_t read_count = 0;
  for (std::span<const buffer::RankedPage> pages = listed_pages;
       !pages.empty() && !stop_requested_.IsSet();) {
    const size_t room = std::min(pool_.CountBulkReadRoom(), kMaxReadsPerStep);
    read_count += static_cast<int64_t>(mirror_.MirrorPages(pages, is_writer_cache_stable_ ? 0 : 2, room));
    room == 0 ? io::SleepFor(kReadPollIntervalNs) : io::Yield();
  }
  return read_count;
}

void Standby::FinishSweep(int64_t writer_eviction_count) {
  // The rest of the listing was skipped, and its pages would be evicted.
  if (stop_requested_.IsSet()) return;
  mirror_.FinishSweep();
  const int64_t now_ns = io::GetMonotonicNs();
  const int64_t duration_ms = (now_ns - std::exchange(sweep_time_ns_, now_ns)) / kMillisecond;
  const int64_t eviction_count =
      writer_eviction_count - writer_eviction_count_.value_or(writer_eviction_count);
  is_writer_cache_stable_ = eviction_count <= kMaxStableEvictionsPerSecond * duration_ms / 1000;
  writer_eviction_count_ = writer_eviction_count;
}

void Standby::ReportStatePeriodically() {
  do agent_.ReportReplicaState({.is_warm = mirror_.IsWarm(), .is_writer_silent = volume_.IsWriterSilent()});
  while (!stop_requested_.WaitUntil(io::GetMonotonicNs() + kReportIntervalNs));
}

}  // namespace tusker::compute
