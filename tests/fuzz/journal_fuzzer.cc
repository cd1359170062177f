// Links: storage
//
// The input is read as a raw segment, and again as the payload of a batch with valid checksums, which lets
// the fuzzer reach the records and the frames inside them.
#include <cstring>

#include "common/check.h"
#include "storage/journal/records.h"
#include "storage/log/frame_log.h"
#include "storage/pages/redo_index.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kSalt = 1;

void RestoreLog(ReplayedVolume& volume) {
  std::atomic<int64_t> used_bytes{0};
  FrameLog log(volume.record->checkpoint, used_bytes);
  RedoIndex index(log.GetEndLsn(), used_bytes);
  for (auto& [start_lsn, replayed] : volume.frames) {
    if (start_lsn == log.GetEndLsn()) log.Append(SharedBytes::Take(std::move(replayed.bytes)));
  }
  log.Summarize(log.GetEndLsn());
  index.QueueFrames(log.Read(log.GetFirstLsn(), log.GetEndLsn(), SIZE_MAX));
  index.IndexThrough(log.GetEndLsn());
  for (const page::PageId page_id : index.ListPagesAfter(0, 0, 16)) {
    Block image{};
    std::ignore = ApplyRecords(image.bytes, index.TakeSnapshot(page_id).CollectRecordsAfter(0));
  }
}

void ReplaySegment(std::string_view segment) {
  ReplayedVolumes volumes;
  for (const Batch& batch : ScanSegment(segment, kSalt)) ReplayBatch(batch, volumes);
  for (auto& [volume_id, volume] : volumes) {
    if (volume.record.has_value()) RestoreLog(volume);
  }
}

}  // namespace
}  // namespace tusker::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker::storage;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  ReplaySegment(input);

  std::string segment(GetBatchBytes(size), '\0');
  input.copy(segment.data() + sizeof(BatchHeader), size);
  BatchHeader header{.payload_bytes = static_cast<uint32_t>(size), .number = 1};
  SealBatch(segment.data(), header, kSalt);
  TUSKER_CHECK(ScanSegment(segment, kSalt).size() == 1);
  ReplaySegment(segment);
  return 0;
}
