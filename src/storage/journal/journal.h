// The write-ahead journal that all volumes of a node share. One batch is in flight at a time, so only the
// final batch can be torn. Loop thread only.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "storage/journal/journal_recovery.h"
#include "storage/log/shared_bytes.h"
#include "storage/options.h"
#include "storage/scheduling/fiber_scope.h"
#include "storage/scheduling/sharing_detector.h"
#include "storage/scheduling/spare_rate_limiter.h"

namespace tusker::storage {

class Journal {
 public:
  // Receives the number of the batch that holds the record.
  using DurableCallback = absl::AnyInvocable<void(uint64_t batch_number)>;
  struct Callbacks {
    std::function<void()> on_space_change;  // A segment has been opened, or IsDiskFull has changed.
    std::function<void(const absl::Status&)> on_failure;  // The journal has stopped for good.
    // Optional. Removes a segment's file, instead of the disk.
    std::function<absl::Status(const std::string& path, uint64_t size_bytes)> remove_file;
    std::function<bool()> is_space_reserved;  // Optional. While it is true, no segment is prewritten.
  };

  Journal(io::Disk& disk, FiberScope& fibers, const JournalOptions& options, std::string directory,
          uint64_t salt, RecoveredJournal recovered, Callbacks callbacks, DataKeys keys = {});

  // The payload is `head` followed by `tail`. The records of one volume become durable, and their callbacks
  // run, in order. Callbacks never run inside this call, nor once the node is stopping.
  void Append(RecordType type, VolumeId volume_id, std::string head, SharedBytes tail = {},
              DurableCallback on_durable = nullptr);

  // Has the next batch restore the live segments that another program has removed. Never parks.
  void CheckSegments();

  // Declares that recovery needs no batch before `batch_number`.
  void Release(uint64_t batch_number);

  // The last batch of the oldest segments that must be released to leave at most `live_bytes`, or zero.
  uint64_t FindLastBatchBeyond(int64_t live_bytes) const;
  int64_t GetLiveBytes() const {
    return static_cast<int64_t>(live_segments_.size()) * options_.segment_bytes;
  }
  int64_t GetFileBytes() const;
  int64_t GetQueuedBytes() const { return queued_bytes_; }
  uint64_t GetBatchCount() const { return batch_count_; }
  uint64_t GetWrittenBytes() const { return written_bytes_; }
  // The duration of the last two writes. A record waits for the one in flight, and for its own.
  int64_t GetRecentWriteNs() const { return last_write_ns_ + previous_write_ns_; }
  // For any thread.
  SpareRateLimiter& GetSpareRateLimiter() { return spare_rate_; }
  bool IsDiskFull() const { return is_disk_full_; }
  bool HasPrewrittenSpare() const { return !free_segments_.empty() && IsPrewritten(free_segments_.back()); }
  // The disk has left the current batch unfinished for longer than a working one takes.
  bool IsStalled() const;
  // One write has been in progress for so long that the disk counts as failed. A full disk does not.
  bool IsHung() const;

 private:
  struct QueuedRecord {
    RecordType type;
    VolumeId volume_id;
    std::string head;
    SharedBytes tail;
    DurableCallback on_durable;

    int64_t GetBytes() const { return kRecordHeaderBytes + head.size() + tail.view.size(); }
  };

  void WriteQueuedRecords();
  void TakeFairBatch(std::vector<QueuedRecord>& records);
  uint32_t CountPayloadBytes(const std::vector<QueuedRecord>& records) const;
  // Fills `buffer_`, except for the header.
  BatchHeader EncodeBatch(const std::vector<QueuedRecord>& records);
  // Retries while the disk is full. Returns false if the journal has stopped.
  bool WriteBatch(const std::vector<QueuedRecord>& records, bool ends_segment);
  absl::Status TryWriteBatch(BatchHeader& header, bool ends_segment);
  bool NeedsNextSegment(size_t batch_bytes) const;
  void StartNextSegmentIfIdle();
  // Returns a free segment, or a new one that has no file yet. Only `prefers_prewritten` takes a prewritten
  // one.
  SegmentFile TakeSegment(bool prefers_prewritten);
  // Leaves no file after a failure.
  absl::Status CreateFile(SegmentFile& segment);
  bool HasUnlinkedSegment() const;
  // Copies each live segment that has lost its name to a new file of that name.
  absl::Status RestoreUnlinkedSegments();
  absl::Status OpenNextSegment();
  void RemoveSegment(SegmentFile& segment);
  void RecycleSegments();
  bool HasExcessSegments(int64_t unused_count) const;
  void RemoveExcessSegments();
  void StartPrewriteIfNeeded();
  absl::Status PrewriteSegment(SegmentFile& segment);
  bool IsPrewritten(const SegmentFile& segment) const {
    return static_cast<int64_t>(segment.size_bytes) >= options_.segment_bytes;
  }
  void AddFreeSegment(const SegmentFile& segment);

  io::Disk& disk_;
  FiberScope& fibers_;
  const JournalOptions options_;
  const std::string directory_;
  const uint64_t salt_;
  const Callbacks callbacks_;
  const DataKeys keys_;

  std::vector<QueuedRecord> queue_;
  int64_t queued_bytes_ = 0;
  SharingDetector sharing_{10 * kSecond};
  bool is_writing_ = false;
  std::optional<int64_t> batch_start_time_ns_;  // Set while a batch is being written.
  std::optional<int64_t> write_start_time_ns_;  // The same for each attempt.
  io::AlignedBuffer buffer_;

  std::deque<SegmentFile> live_segments_;  // The last one is being written.
  std::deque<SegmentFile> free_segments_;  // Prewritten ones are at the back.

  uint64_t offset_;
  bool needs_new_segment_;
  // Above that of every file since the start, so that no pending removal has the name of a new file.
  uint64_t next_file_number_ = 1;
  BatchHeader last_header_;
  uint64_t first_live_number_;

  bool is_prewriting_ = false;
  bool is_trimming_ = false;
  bool is_restoration_due_ = false;
  int64_t next_check_ns_ = 0;  // Of the names of the older live segments.
  int64_t unused_segment_count_ =
      0;  // The fewest free segments since RemoveExcessSegments last went to sleep.
  bool is_disk_full_ = false;
  uint64_t batch_count_ = 0;
  uint64_t written_bytes_ = 0;
  SpareRateLimiter spare_rate_{fibers_};
  int64_t last_write_end_ns_ = 0;
  int64_t last_write_ns_ = 0;
  int64_t previous_write_ns_ = 0;  // Zero if the journal was idle between the two.
};

}  // namespace tusker::storage
