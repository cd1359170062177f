#include "volume/read/bulk_reader.h"

#include "common/fault_injection.h"

namespace tusker::volume {
namespace {

// One thread receives and decodes about 45,000 densely compressed pages a second. At its limit the rate must
// still call for another.
constexpr int64_t kPagesPerSecondPerReader = 30'000;

}  // namespace

BulkReader::BulkReader(const io::Environment& environment, const QuorumVolumeOptions& options,
                       std::function<ReadTargets()> get_targets, ReadFallback fallback)
    : loop_(environment.loop),
      options_(options),
      get_targets_(std::move(get_targets)),
      fallback_(std::move(fallback)),
      scaler_(environment, options, kPagesPerSecondPerReader,
              std::bind_front(&BulkReader::SetReaderCount, this)) {}

void BulkReader::ReadPages(const ReaderIdentity& identity, std::vector<Volume::PageRead> reads) {
  if (reads.empty()) return;
  scaler_.CountReads(std::ssize(reads));
  if (const int active_count = active_count_.load(std::memory_order_acquire); active_count > 0) {
    BatchReader* reader = readers_[submission_count_++ % active_count].get();
    if (!reader->IsConnected()) reader = readers_.front().get();
    if (reader->IsConnected()) return reader->Submit(identity, std::move(reads));
  }
  for (Volume::PageRead& read : reads) fallback_(std::move(read));
}

void BulkReader::SetReaderCount(int reader_count) {
  for (int index = 0; index < reader_count; ++index) {
    if (readers_[index] == nullptr) {
      CountRarePath("batch_reader_started");
      readers_[index] =
          std::make_unique<BatchReader>(scaler_.StartReaderLoop(), options_, window_, fallback_);
    }
    readers_[index]->SetTargets(get_targets_());
  }
  const int previous_count = active_count_.exchange(reader_count, std::memory_order_release);
  for (int index = reader_count; index < previous_count; ++index) readers_[index]->SetTargets({});
}

void BulkReader::StartClose() {
  if (std::exchange(is_closed_, true)) return;
  scaler_.Close();
  active_count_ = 0;
  for (const auto& reader : readers_) {
    if (reader == nullptr) break;
    if (&reader->GetLoop() == &loop_) {
      reader->Close();
    } else {
      reader->GetLoop().Post([&reader] { reader->Close(); });
    }
  }
}

void BulkReader::FinishClose() {
  for (const auto& reader : readers_) {
    if (reader != nullptr && &reader->GetLoop() != &loop_) io::RunOnFiber(reader->GetLoop(), [] {});
  }
}

}  // namespace tusker::volume
