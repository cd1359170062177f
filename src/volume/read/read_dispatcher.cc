#include "volume/read/read_dispatcher.h"

#include "common/fault_injection.h"

namespace tusker::volume {
namespace {

// Receiving, decrypting and verifying a page takes about 10 us, so this keeps a reader's thread half idle.
constexpr int64_t kReadsPerSecondPerReader = 50'000;
// This many consecutive reads go to one reader, so that a statement's prefetches share a wake-up and a write.
constexpr int64_t kRunLength = 16;

}  // namespace

void ReadDispatcher::ReadPage(page::PageId page_id, page::Lsn min_lsn, Volume::ReadCallback callback) {
  const int64_t read_index = interval_read_count_.fetch_add(1, std::memory_order_relaxed);
  PageReader* reader = &shared_reader_;
  if (const int active_count = active_count_.load(std::memory_order_acquire); active_count > 0) {
    DedicatedReader* dedicated = readers_[read_index / kRunLength % active_count].get();
    if (!dedicated->IsConnected()) dedicated = readers_.front().get();
    if (dedicated->IsConnected()) reader = &dedicated->GetReader();
  }
  if (read_index == 0) environment_.loop.Post(lifetime_.Guard([this] { StartInterval(); }));
  reader->Submit({page_id, min_lsn, std::move(callback), &commit_point_});
}

void ReadDispatcher::SetCommitLinks(ReadLinks links) {
  targets_.clear();
  for (const std::shared_ptr<ReadLink>& link : links) targets_.push_back(link->target);
  shared_reader_.SetLinks(std::move(links));
}

void ReadDispatcher::SetSliceMap(const storage::SliceMap& map) {
  if (!map.is_serving) return;
  const ReadTargets previous_targets = std::exchange(slice_targets_, {});
  for (const storage::Member& node : map.nodes) {
    const uint64_t slice_mask = map.GetMemberMask(node.name);
    if (slice_mask == 0) continue;
    if (const auto previous = std::ranges::find(previous_targets, node, &ReadTarget::member);
        previous != previous_targets.end()) {
      slice_targets_.push_back(*previous);
    } else {
      ReadTarget& target = *slice_targets_.emplace_back(std::make_shared<ReadTarget>(node));
      target.slice_count = map.slices.size();
      target.is_trusted = true;
      target.received_lsn = UINT64_MAX;  // A copy that is behind waits for the log, or refuses the read.
    }
    slice_targets_.back()->slice_mask = slice_mask;
  }
}

// Only commit connections measure their round trips.
void ReadDispatcher::EstimateSliceRoundTrips() {
  for (const std::shared_ptr<ReadTarget>& slice_target : slice_targets_) {
    for (const std::shared_ptr<ReadTarget>& target : targets_) {
      if (target->member.zone == slice_target->member.zone &&
          target->min_round_trip_ns < slice_target->min_round_trip_ns)
        slice_target->min_round_trip_ns = target->min_round_trip_ns.load();
    }
  }
}

void ReadDispatcher::StartInterval() {
  if (timer_.sequence != 0) return;
  interval_start_ns_ = environment_.GetClock().GetMonotonicNs();
  timer_ =
      environment_.loop.RunAfter(options_.monitor_interval_ns, lifetime_.Guard([this] { FinishInterval(); }));
}

void ReadDispatcher::FinishInterval() {
  timer_ = {};
  const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
  const int64_t reads_per_second =
      interval_read_count_.exchange(0) * kSecond / std::max<int64_t>(1, now_ns - interval_start_ns_);
  const int needed_count = reads_per_second < options_.dedicated_reads_per_second
                               ? 0
                               : static_cast<int>(std::min<int64_t>(
                                     kMaxReaderCount, 1 + reads_per_second / kReadsPerSecondPerReader));
  int reader_count = active_count_;
  if (needed_count >= reader_count || now_ns - last_needed_ns_ >= options_.node_timeout_ns) {
    reader_count = needed_count;
    last_needed_ns_ = now_ns;
  }
  SetReaderCount(reader_count);
  if (reader_count > 0) StartInterval();
}

void ReadDispatcher::SetReaderCount(int reader_count) {
  EstimateSliceRoundTrips();
  for (int index = 0; index < reader_count; ++index) {
    if (readers_[index] == nullptr) {
      CountRarePath("dedicated_reader_started");
      const io::Environment environment{
          options_.start_read_loop ? options_.start_read_loop() : environment_.loop, environment_.network,
          environment_.disk, environment_.random};
      readers_[index] =
          std::make_unique<DedicatedReader>(environment, options_, epoch_, lineage_id_, shared_reader_);
    }
    readers_[index]->SetTargets(slice_targets_.empty() ? targets_ : slice_targets_);
  }
  // The reads of a reader that loses its connections go to `shared_reader_`.
  const int previous_count = active_count_.exchange(reader_count, std::memory_order_release);
  for (int index = reader_count; index < previous_count; ++index) readers_[index]->SetTargets({});
}

void ReadDispatcher::StartClose() {
  if (lifetime_.HasEnded()) return;
  lifetime_.End();
  environment_.loop.CancelTimer(timer_);
  active_count_ = 0;
  shared_reader_.Close();
  for (const auto& reader : readers_) {
    if (reader == nullptr) break;
    if (&reader->GetLoop() == &environment_.loop) {
      reader->Close();
    } else {
      reader->GetLoop().Post([&reader] { reader->Close(); });
    }
  }
}

void ReadDispatcher::FinishClose() {
  for (const auto& reader : readers_) {
    if (reader != nullptr && &reader->GetLoop() != &environment_.loop)
      io::RunOnFiber(reader->GetLoop(), [] {});
  }
}

}  // namespace tusker::volume
