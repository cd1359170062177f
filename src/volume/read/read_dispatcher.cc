#include "volume/read/read_dispatcher.h"

#include "common/fault_injection.h"

namespace tusker::volume {
namespace {

// Receiving, decrypting and verifying a page takes about 10 us, so this keeps a reader's thread half idle.
constexpr int64_t kReadsPerSecondPerReader = 50'000;
// This many consecutive reads go to one reader, so that a statement's prefetches share a wake-up and a write.
constexpr int64_t kRunLength = 16;
// Their latencies limit the window of bulk reads.
constexpr int64_t kTimedReadsPerInterval = 512;

}  // namespace

ReadDispatcher::ReadDispatcher(const io::Environment& environment, const QuorumVolumeOptions& options,
                               const storage::Epoch& epoch, uint64_t lineage_id,
                               const std::atomic<page::Lsn>& commit_point)
    : environment_(environment),
      options_(options),
      epoch_(epoch),
      lineage_id_(lineage_id),
      commit_point_(commit_point),
      shared_reader_(environment, options, epoch, lineage_id, nullptr),
      scaler_(environment, options, kReadsPerSecondPerReader,
              std::bind_front(&ReadDispatcher::SetReaderCount, this)),
      bulk_reader_(
          environment, options, [this] { return GetPageTargets(); },
          [this](Volume::PageRead read) { StartSingleRead(scaler_.CountReads(1), std::move(read)); }) {}

void ReadDispatcher::ReadPage(page::PageId page_id, page::Lsn min_lsn, Volume::ReadCallback callback) {
  const int64_t read_index = scaler_.CountReads(1);
  if (read_index < kTimedReadsPerInterval) {
    callback = [this, start_ns = environment_.GetClock().GetMonotonicNs(),
                on_page = std::move(callback)](absl::StatusOr<std::string_view> image) mutable {
      bulk_reader_.RecordForegroundLatency(BulkWindow::Foreground::kMiss,
                                           environment_.GetClock().GetMonotonicNs() - start_ns);
      on_page(std::move(image));
    };
  }
  StartSingleRead(read_index, {page_id, min_lsn, std::move(callback)});
}

void ReadDispatcher::StartSingleRead(int64_t read_index, Volume::PageRead read) {
  PageReader* reader = &shared_reader_;
  if (const int active_count = active_count_.load(std::memory_order_acquire); active_count > 0) {
    DedicatedReader* dedicated = readers_[read_index / kRunLength % active_count].get();
    if (!dedicated->IsConnected()) dedicated = readers_.front().get();
    if (dedicated->IsConnected()) reader = &dedicated->GetReader();
  }
  reader->Submit({read.page_id, read.min_lsn, std::move(read.callback), &commit_point_});
}

void ReadDispatcher::SetCommitLinks(ReadLinks links) {
  targets_.clear();
  for (const std::shared_ptr<ReadLink>& link : links) targets_.push_back(link->target);
  shared_reader_.SetLinks(std::move(links));
}

void ReadDispatcher::SetSliceMap(const storage::SliceMap& map) {
  if (!map.is_serving) return;
  slice_routing_ = MakeSliceRouting(map);
  slice_targets_ = MakeSliceTargets(slice_routing_, slice_targets_);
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

void ReadDispatcher::SetReaderCount(int reader_count) {
  EstimateSliceRoundTrips();
  for (int index = 0; index < reader_count; ++index) {
    if (readers_[index] == nullptr) {
      CountRarePath("dedicated_reader_started");
      readers_[index] = std::make_unique<DedicatedReader>(scaler_.StartReaderLoop(), options_, epoch_,
                                                          lineage_id_, shared_reader_);
    }
    readers_[index]->SetTargets(GetPageTargets());
  }
  // The reads of a reader that loses its connections go to `shared_reader_`.
  const int previous_count = active_count_.exchange(reader_count, std::memory_order_release);
  for (int index = reader_count; index < previous_count; ++index) readers_[index]->SetTargets({});
}

void ReadDispatcher::StartClose() {
  if (std::exchange(is_closed_, true)) return;
  scaler_.Close();
  active_count_ = 0;
  shared_reader_.Close();
  bulk_reader_.StartClose();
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
  bulk_reader_.FinishClose();
  for (const auto& reader : readers_) {
    if (reader != nullptr && &reader->GetLoop() != &environment_.loop)
      io::RunOnFiber(reader->GetLoop(), [] {});
  }
}

}  // namespace tusker::volume
