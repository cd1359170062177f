#include "storage/journal/journal.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstring>

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "storage/format/data_directory.h"
#include "storage/scheduling/disk_probe.h"
#include "storage/scheduling/rate_limiter.h"

namespace tusker::storage {
namespace {

constexpr int64_t kPrewriteChunkBytes = 64 * kKiB;
constexpr int64_t kMaxSpareCount = 3;
constexpr int64_t kSlowWriteNs = 200 * kMillisecond;
constexpr int64_t kStalledWriteNs = 2 * kSecond;
constexpr int64_t kSegmentCheckIntervalNs = 10 * kMillisecond;

}  // namespace

Journal::Journal(io::Disk& disk, FiberScope& fibers, const JournalOptions& options, std::string directory,
                 uint64_t salt, RecoveredJournal recovered, Callbacks callbacks, DataKeys keys)
    : disk_(disk),
      fibers_(fibers),
      options_(options),
      directory_(std::move(directory)),
      salt_(salt),
      callbacks_(std::move(callbacks)),
      keys_(std::move(keys)),
      live_segments_(recovered.live_segments.begin(), recovered.live_segments.end()),
      offset_(recovered.end_offset),
      needs_new_segment_(recovered.needs_new_segment),
      last_header_(recovered.last_header),
      first_live_number_(std::max<uint64_t>(1, recovered.last_header.first_live_number)) {
  for (const auto* segments : {&recovered.live_segments, &recovered.free_segments}) {
    for (const SegmentFile& segment : *segments) {
      next_file_number_ = std::max(next_file_number_, segment.file_number + 1);
    }
  }
  for (const SegmentFile& segment : recovered.free_segments) AddFreeSegment(segment);
}

void Journal::Append(RecordType type, VolumeId volume_id, std::string head, SharedBytes tail,
                     DurableCallback on_durable) {
  if (fibers_.IsStopping()) return;
  queue_.push_back({type, volume_id, std::move(head), std::move(tail), std::move(on_durable)});
  if (type == RecordType::kFrame) sharing_.RecordUse(volume_id, fibers_.GetNowNs());
  queued_bytes_ += queue_.back().GetBytes();
  if (!std::exchange(is_writing_, true)) fibers_.StartDeferred([this] { WriteQueuedRecords(); });
}

void Journal::Release(uint64_t batch_number) {
  batch_number = std::min(batch_number, last_header_.number + 1);
  if (batch_number <= first_live_number_) return;
  first_live_number_ = batch_number;
  // A segment can be overwritten only once a durable header says that it is dead.
  if (!is_writing_ && live_segments_.size() > 1 && live_segments_.front().last_batch_number < batch_number) {
    Append(RecordType::kNothing, 0, {});
  }
}

uint64_t Journal::FindLastBatchBeyond(int64_t live_bytes) const {
  const size_t kept_count = std::max<int64_t>(1, live_bytes / options_.segment_bytes);
  if (live_segments_.size() <= kept_count) return 0;
  return live_segments_[live_segments_.size() - kept_count - 1].last_batch_number;
}

int64_t Journal::GetFileBytes() const {
  int64_t file_bytes = 0;
  for (const auto* segments : {&live_segments_, &free_segments_}) {
    for (const SegmentFile& segment : *segments) file_bytes += segment.size_bytes;
  }
  return file_bytes;
}

void Journal::WriteQueuedRecords() {
  std::vector<QueuedRecord> records;
  while (!queue_.empty()) {
    TakeFairBatch(records);
    batch_start_time_ns_ = fibers_.GetNowNs();
    if (last_header_.continues_segment != 0 && NeedsNextSegment(GetBatchBytes(CountPayloadBytes(records)))) {
      CountRarePath("journal_segment_ended_early");
      std::vector<QueuedRecord> empty_batch;
      empty_batch.push_back({RecordType::kNothing, 0});
      if (!WriteBatch(empty_batch, /*ends_segment=*/true)) return;
    }
    if (!WriteBatch(records, /*ends_segment=*/false)) return;
    batch_start_time_ns_.reset();
    for (QueuedRecord& record : records) {
      queued_bytes_ -= record.GetBytes();
      if (record.on_durable) record.on_durable(last_header_.number);
    }
    records.clear();
    RecycleSegments();
    StartPrewriteIfNeeded();
    if (queue_.empty()) StartNextSegmentIfIdle();
  }
  is_writing_ = false;
}

// While the last batch does not continue its segment, a read error in any spare may hide the next one.
void Journal::StartNextSegmentIfIdle() {
  if (last_header_.continues_segment == 0 && HasPrewrittenSpare() &&
      std::cmp_greater(options_.segment_bytes, kBatchAlignment))
    Append(RecordType::kNothing, 0, {});
}

bool Journal::IsStalled() const {
  return batch_start_time_ns_ && fibers_.GetNowNs() - *batch_start_time_ns_ > kStalledWriteNs;
}

bool Journal::IsHung() const {
  return write_start_time_ns_ && fibers_.GetNowNs() - *write_start_time_ns_ > kHungWriteNs;
}

// Under a backlog each volume gets an equal share of the batch, so a bulk load delays others by one batch.
void Journal::TakeFairBatch(std::vector<QueuedRecord>& records) {
  const int64_t max_share_bytes =
      sharing_.IsShared(fibers_.GetNowNs()) ? options_.max_batch_share_bytes : INT64_MAX;
  if (queued_bytes_ <= std::min(options_.max_batch_bytes, max_share_bytes)) {
    records.swap(queue_);
    return;
  }
  absl::btree_map<VolumeId, int64_t> taken_bytes;
  for (const QueuedRecord& record : queue_) taken_bytes[record.volume_id] = 0;
  const int64_t share_bytes =
      std::min(max_share_bytes, options_.max_batch_bytes / static_cast<int64_t>(taken_bytes.size()));
  int64_t total_bytes = 0;
  std::vector<QueuedRecord> remaining;
  for (QueuedRecord& record : queue_) {
    int64_t& volume_bytes = taken_bytes[record.volume_id];
    if (volume_bytes > share_bytes || total_bytes > 2 * options_.max_batch_bytes) {
      remaining.push_back(std::move(record));
      continue;
    }
    volume_bytes += record.GetBytes();
    total_bytes += record.GetBytes();
    records.push_back(std::move(record));
  }
  queue_.swap(remaining);
}

uint32_t Journal::CountPayloadBytes(const std::vector<QueuedRecord>& records) const {
  uint32_t byte_count = DataKeys::GetTrailerBytes(keys_.GetCurrentId());
  for (const QueuedRecord& record : records) byte_count += record.GetBytes();
  return byte_count;
}

BatchHeader Journal::EncodeBatch(const std::vector<QueuedRecord>& records) {
  BatchHeader header;
  header.number = last_header_.number + 1;
  header.first_live_number = first_live_number_;
  header.previous_checksum = last_header_.header_checksum;
  header.key_id = keys_.GetCurrentId();
  header.payload_bytes = CountPayloadBytes(records);
  const size_t batch_bytes = GetBatchBytes(header.payload_bytes);
  if (buffer_.size() < batch_bytes) buffer_ = io::AlignedBuffer(std::bit_ceil(batch_bytes));

  char* const payload = buffer_.data() + sizeof(BatchHeader);
  char* position = payload;
  for (const QueuedRecord& record : records) {
    position =
        StoreRecordHeader(position, record.type, record.volume_id, record.GetBytes() - kRecordHeaderBytes);
    position = std::copy(record.head.begin(), record.head.end(), position);
    position = std::copy(record.tail.view.begin(), record.tail.view.end(), position);
  }
  keys_.SealEnvelope(header.number, payload, position - payload);
  return header;
}

bool Journal::WriteBatch(const std::vector<QueuedRecord>& records, bool ends_segment) {
  BatchHeader header = EncodeBatch(records);
  const size_t batch_bytes = GetBatchBytes(header.payload_bytes);
  while (!fibers_.IsStopping()) {
    const int64_t start_ns = fibers_.GetNowNs();
    write_start_time_ns_ = start_ns;
    const absl::Status status = TryWriteBatch(header, ends_segment);
    write_start_time_ns_.reset();
    const int64_t elapsed_ns = fibers_.GetNowNs() - start_ns;
    previous_write_ns_ = start_ns - last_write_end_ns_ < kMillisecond ? last_write_ns_ : 0;
    last_write_ns_ = elapsed_ns;
    last_write_end_ns_ = start_ns + elapsed_ns;
    spare_rate_.RecordJournalWrite(header.payload_bytes, elapsed_ns);
    if (elapsed_ns > kSlowWriteNs) {
      LogWarning("a journal write of {} bytes at offset {} took {} ms", batch_bytes, offset_,
                 elapsed_ns / kMillisecond);
    }
    if (status.ok()) {
      if (std::exchange(is_disk_full_, false)) {
        LogInfo("the journal accepts writes again");
        callbacks_.on_space_change();
      }
      last_header_ = header;
      ++batch_count_;
      offset_ += batch_bytes;
      written_bytes_ += batch_bytes;
      SegmentFile& segment = live_segments_.back();
      segment.last_batch_number = header.number;
      segment.size_bytes = std::max(segment.size_bytes, offset_);
      return !fibers_.IsStopping();
    }
    if (!absl::IsResourceExhausted(status)) {
      CountRarePath("journal_write_failed");
      callbacks_.on_failure(status);
      return false;
    }
    CountRarePath("journal_disk_full");
    if (!std::exchange(is_disk_full_, true)) {
      LogWarning("acknowledgements are suspended: {}", status.ToString());
      callbacks_.on_space_change();
    }
    fibers_.Sleep(options_.disk_full_retry_ns);
  }
  return false;
}

bool Journal::NeedsNextSegment(size_t batch_bytes) const {
  if (live_segments_.empty() || needs_new_segment_) return true;
  // A batch that is larger than a segment extends an unused one.
  if (offset_ == 0) return false;
  // Extending a file costs a second flush, of its metadata, so a prewritten spare is used as soon as it
  // exists.
  return std::cmp_greater(offset_ + batch_bytes, options_.segment_bytes) ||
         (last_header_.continues_segment == 0 && HasPrewrittenSpare());
}

absl::Status Journal::TryWriteBatch(BatchHeader& header, bool ends_segment) {
  const size_t batch_bytes = GetBatchBytes(header.payload_bytes);
  if (!ends_segment && NeedsNextSegment(batch_bytes)) TUSKER_RETURN_IF_ERROR(OpenNextSegment());
  // A next batch that does not fit costs a second write, so there must be room for a larger one than this.
  const size_t next_batch_bytes = batch_bytes / kBatchAlignment * 3 / 2 * kBatchAlignment;
  header.continues_segment =
      !ends_segment && IsPrewritten(live_segments_.back()) &&
      std::cmp_less_equal(offset_ + batch_bytes + next_batch_bytes, options_.segment_bytes);
  SealBatch(buffer_.data(), header, salt_);
  io::File& file = *live_segments_.back().file;
  TUSKER_RETURN_IF_ERROR(file.WriteDurably(offset_, {buffer_.data(), batch_bytes}));
  // There can be dozens of older segments, so a busy journal does not check them for each batch.
  if (fibers_.GetNowNs() < next_check_ns_ && !is_restoration_due_ && !file.IsUnlinked())
    return absl::OkStatus();
  next_check_ns_ = fibers_.GetNowNs() + kSegmentCheckIntervalNs;
  return RestoreUnlinkedSegments();
}

bool Journal::HasUnlinkedSegment() const {
  return std::ranges::any_of(live_segments_,
                             [](const SegmentFile& segment) { return segment.file->IsUnlinked(); });
}

void Journal::CheckSegments() {
  if (HasUnlinkedSegment() && !std::exchange(is_restoration_due_, true)) Append(RecordType::kNothing, 0, {});
}

// A partial copy would pass for a shorter journal, so a marker makes a start fail meanwhile.
absl::Status Journal::RestoreUnlinkedSegments() {
  if (!HasUnlinkedSegment() && !is_restoration_due_) return absl::OkStatus();
  is_restoration_due_ = true;
  const std::string marker_path = directory_ + "/" + kRestorationMarkerName;
  // An attempt on a full disk may have left each of these files.
  TUSKER_RETURN_IF_ERROR(disk_.Open(marker_path, {.create = true}).status());
  TUSKER_RETURN_IF_ERROR(disk_.SyncDirectory(directory_));
  for (SegmentFile& segment : live_segments_) {
    if (!segment.file->IsUnlinked()) continue;
    const std::string path = GetSegmentPath(directory_, segment.file_number);
    CountRarePath("journal_segment_restored");
    LogError("another program has removed {}; restoring it from its open descriptor", path);
    TUSKER_ASSIGN_OR_RETURN(auto copy, disk_.Open(path, {.create = true, .direct = true}));
    TUSKER_RETURN_IF_ERROR(CopyFileContents(*segment.file, *copy));
    segment.file = std::move(copy);
  }
  TUSKER_RETURN_IF_ERROR(disk_.SyncDirectory(directory_));
  TUSKER_RETURN_IF_ERROR(disk_.Remove(marker_path));
  TUSKER_RETURN_IF_ERROR(disk_.SyncDirectory(directory_));
  is_restoration_due_ = false;
  return absl::OkStatus();
}

SegmentFile Journal::TakeSegment(bool prefers_prewritten) {
  if (free_segments_.empty() || (!prefers_prewritten && IsPrewritten(free_segments_.front()))) {
    return {.file_number = next_file_number_++};
  }
  SegmentFile segment = std::move(prefers_prewritten ? free_segments_.back() : free_segments_.front());
  prefers_prewritten ? free_segments_.pop_back() : free_segments_.pop_front();
  unused_segment_count_ = std::min<int64_t>(unused_segment_count_, std::ssize(free_segments_));
  return segment;
}

absl::Status Journal::CreateFile(SegmentFile& segment) {
  TUSKER_ASSIGN_OR_RETURN(segment.file, disk_.Open(GetSegmentPath(directory_, segment.file_number),
                                                   {.create = true, .exclusive = true, .direct = true}));
  absl::Status status = disk_.SyncDirectory(directory_);
  if (!status.ok()) RemoveSegment(segment);
  return status;
}

absl::Status Journal::OpenNextSegment() {
  SegmentFile segment = TakeSegment(true);
  if (segment.file == nullptr) TUSKER_RETURN_IF_ERROR(CreateFile(segment));
  if (segment.last_batch_number != 0) CountRarePath("journal_segment_recycled");
  segment.last_batch_number = last_header_.number;
  live_segments_.push_back(std::move(segment));
  offset_ = 0;
  needs_new_segment_ = false;
  callbacks_.on_space_change();
  return absl::OkStatus();
}

void Journal::RecycleSegments() {
  while (live_segments_.size() > 1 &&
         live_segments_.front().last_batch_number < last_header_.first_live_number) {
    AddFreeSegment(live_segments_.front());
    live_segments_.pop_front();
  }
  if (HasExcessSegments(std::ssize(free_segments_)) && !std::exchange(is_trimming_, true)) {
    fibers_.Start([this] { RemoveExcessSegments(); });
  }
}

bool Journal::HasExcessSegments(int64_t unused_count) const {
  return unused_count > kMaxSpareCount &&
         GetLiveBytes() + std::ssize(free_segments_) * options_.segment_bytes > options_.target_bytes;
}

// Deleting a file can stall the whole disk. So the journal keeps its segments up to its target size, and
// beyond that size for as long as a load keeps using them.
void Journal::RemoveExcessSegments() {
  while (HasExcessSegments(std::ssize(free_segments_))) {
    unused_segment_count_ = std::ssize(free_segments_);
    if (!fibers_.Sleep(options_.trim_delay_ns)) return;
    while (HasExcessSegments(unused_segment_count_)) {
      SegmentFile segment = std::move(free_segments_.front());
      free_segments_.pop_front();
      --unused_segment_count_;
      RemoveSegment(segment);
    }
  }
  is_trimming_ = false;
}

// The file is closed first, so that its blocks are freed by Remove, which parks, and not by the close, which
// blocks. A file that survives is found to be free by the next recovery.
void Journal::RemoveSegment(SegmentFile& segment) {
  if (std::exchange(segment.file, nullptr) == nullptr) return;
  const std::string path = GetSegmentPath(directory_, segment.file_number);
  (callbacks_.remove_file ? callbacks_.remove_file(path, segment.size_bytes) : disk_.Remove(path))
      .IgnoreError();
}

void Journal::AddFreeSegment(const SegmentFile& segment) {
  if (segment.has_old_key) {
    fibers_.StartDeferred([this, old_segment = segment]() mutable { RemoveSegment(old_segment); });
  } else if (IsPrewritten(segment)) {
    free_segments_.push_back(segment);
  } else {
    free_segments_.push_front(segment);
  }
}

// The number of spares grows with the journal's use, so that a busy node has seconds of reserve.
void Journal::StartPrewriteIfNeeded() {
  if (is_prewriting_ || (callbacks_.is_space_reserved && callbacks_.is_space_reserved()) ||
      static_cast<int64_t>(batch_count_) < options_.prewrite_after_batch_count)
    return;
  const int64_t used_count =
      (static_cast<int64_t>(written_bytes_) + options_.segment_bytes * 3 / 4) / options_.segment_bytes;
  const int64_t spare_count = IsPrewritten(live_segments_.back()) ? std::min(used_count, kMaxSpareCount) : 1;
  if (spare_count == 0 ||
      (std::ssize(free_segments_) >= spare_count && IsPrewritten(free_segments_.end()[-spare_count])))
    return;
  is_prewriting_ = true;
  fibers_.Start([this, segment = TakeSegment(false)]() mutable {
    const absl::Status status = PrewriteSegment(segment);
    if (status.ok()) {
      AddFreeSegment(segment);
      if (!is_writing_) StartNextSegmentIfIdle();
    } else if (absl::IsResourceExhausted(status)) {
      RemoveSegment(segment);
      fibers_.Sleep(10 * options_.disk_full_retry_ns);
    } else if (!fibers_.IsStopping()) {
      callbacks_.on_failure(status);
    }
    is_prewriting_ = false;
  });
}

// Fills what the file lacks of a whole segment. Its old batches are harmless, as in any recycled segment.
absl::Status Journal::PrewriteSegment(SegmentFile& segment) {
  if (segment.file == nullptr) TUSKER_RETURN_IF_ERROR(CreateFile(segment));
  const io::AlignedBuffer zeros(std::min(kPrewriteChunkBytes, options_.segment_bytes));
  std::memset(zeros.data(), 0, zeros.size());
  RateLimiter rate(fibers_, options_.prewrite_bytes_per_second);
  for (int64_t offset = segment.size_bytes / kBatchAlignment * kBatchAlignment;
       offset < options_.segment_bytes; offset += zeros.size()) {
    if (fibers_.IsStopping()) return absl::CancelledError("the node is stopping");
    const size_t byte_count = std::min<int64_t>(zeros.size(), options_.segment_bytes - offset);
    if (absl::Status status = segment.file->Write(offset, {zeros.data(), byte_count}); !status.ok())
      return status;
    rate.Pace(static_cast<int64_t>(byte_count));
  }
  if (absl::Status status = segment.file->Sync(); !status.ok()) return status;
  segment.size_bytes = options_.segment_bytes;
  return absl::OkStatus();
}

}  // namespace tusker::storage
