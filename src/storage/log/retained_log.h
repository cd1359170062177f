// The committed log of one volume that a node keeps on its disk after a checkpoint: one contiguous range of
// LSNs, in files that are named by their first LSN. Copies that lag read it. Nothing depends on it for
// durability, so any part that is damaged, or that a full disk refuses, is dropped with all log before it.
// The archive may still need it, so a read waits while the whole device fails or misreads. See also
// IsGuaranteed.
//
// A sliced volume does depend on it, from the LSN of RequireFrom on. That part is never dropped. It can have
// gaps, whose readers turn to another node until they are repaired.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <vector>

#include "storage/format/data_directory.h"
#include "storage/log/log_chunk.h"
#include "storage/options.h"
#include "storage/scheduling/semaphore.h"
#include "storage/scheduling/space_reclaimer.h"
#include "storage/scheduling/worker_pool.h"

namespace tusker::storage {

// What the retained logs of a node share.
struct RetentionResources {
  io::Disk& disk;
  FiberScope& fibers;
  WorkerPool& workers;  // Copy and checksum the chunks.
  SpaceReclaimer& reclaimer;
  RetentionOptions options;
  std::string data_directory;
  DataKeys keys;
  // These files are not recycled, because their old chunks would stay behind the new ones.
  const absl::btree_set<std::string>& old_key_paths;
  std::string directory = GetLogDirectory(data_directory);
  int64_t file_bytes = 0;  // Of all files.
  uint64_t written_bytes = 0;
  // While `has_room_for_holds`, these volumes keep their log after these LSNs beyond the limits of `options`,
  // and every volume keeps all of it until `startup_hold_deadline_ns`.
  absl::btree_map<VolumeId, Lsn> archived_lsns;
  absl::btree_map<VolumeId, Lsn> idle_archived_lsns;  // Of volumes that had no unarchived log.
  int64_t startup_hold_deadline_ns = 0;
  bool has_room_for_holds = true;
  int64_t guaranteed_log_bytes = INT64_MAX;  // See DiskBudget::ComputeGuaranteedLogBytes.

  // After which the volume keeps its log for the archive, if it does.
  std::optional<Lsn> FindArchivedLsn(VolumeId volume_id) const;
};

struct LogFileInfo {
  Lsn start_lsn = 0;
  uint64_t size_bytes = 0;
};
using LogFilesByVolume = absl::btree_map<VolumeId, std::vector<LogFileInfo>>;

// The files of each volume, oldest first. Parks.
absl::StatusOr<LogFilesByVolume> ListLogFiles(io::Disk& disk, const std::string& directory);

// Calls `check_key` for each file, with its first header. A file has the chunks of one boot, and so of
// one key. Parks.
absl::Status CheckLogFileKeys(const RetentionResources& resources, KeyCheck check_key);

// Log thread only. Every method that is not const parks, and any number of fibers may call them.
class RetainedLog {
 public:
  struct Range {
    Lsn first_lsn = 0;
    Lsn end_lsn = 0;

    bool Contains(Lsn lsn) const { return first_lsn <= lsn && lsn < end_lsn; }
  };

  RetainedLog(RetentionResources& resources, VolumeId volume_id)
      : resources_(resources), volume_id_(volume_id) {}

  // Takes over the files of an earlier boot, without reading them. Call it first. Never parks.
  void AdoptFiles(const std::vector<LogFileInfo>& files);

  Range GetRange();
  // Whole entries from `start_lsn`, which must be an entry boundary, to the end of its chunk, and further
  // chunks within `max_bytes`. Fails with kOutOfRange if that LSN is not retained, or no longer.
  absl::StatusOr<std::string> Read(Lsn start_lsn, size_t max_bytes = 0);

  // Writes consecutive committed frames as one chunk, except for the part that this boot has written. If they
  // do not touch the retained range, they replace it. Fails with kResourceExhausted on a full disk.
  absl::Status Append(Lsn start_lsn, std::vector<SharedBytes> frames);
  // Durably writes committed entries as a file of their own, which hides the file before it from
  // `start_lsn` on. So each later intact chunk of that one gets a file too. No Append may be waiting for its
  // Sync.
  absl::Status Replace(Lsn start_lsn, const SharedBytes& entries);
  // Makes the appended log durable, and closes its file.
  absl::Status Sync();

  int64_t GetFileBytes() const { return file_bytes_; }
  // The same if only the archive keeps the oldest file, and otherwise zero.
  int64_t GetHeldBytes() const {
    return !required_lsn_.has_value() && !files_.empty() && IsOldestFileHeld() ? file_bytes_ : 0;
  }
  // Keeps the log after `lsn`, whatever its age and the node's total, until the next call or Unpin.
  void PinFrom(Lsn lsn) { pinned_lsn_ = lsn; }
  void Unpin() { pinned_lsn_ = UINT64_MAX; }
  // Keeps the log after `lsn` in any case. A lower LSN than that of an earlier call has no effect.
  void RequireFrom(Lsn lsn) { required_lsn_ = std::max(lsn, required_lsn_.value_or(0)); }
  // True if even a full disk keeps the part that the archive lacks.
  bool IsGuaranteed() const {
    return file_bytes_ <= resources_.guaranteed_log_bytes &&
           resources_.FindArchivedLsn(volume_id_).has_value();
  }
  // With `is_redundant`, enough peers keep the log, and its guarantee does not apply.
  bool CanRemoveOldestFile(int64_t min_age_ns, bool is_redundant = false) const;
  // True if the archive may still need it. Requires a file.
  bool IsOldestFileUnarchived() const;
  // Returns false unless CanRemoveOldestFile.
  bool RemoveOldestFile(int64_t min_age_ns, bool is_redundant = false);
  // Removes every file durably, and makes later appends do nothing. After an error the node must stop: a
  // later copy of the volume would adopt the files, whose log need not be its own.
  absl::Status Delete();

 private:
  struct Chunk {
    LogChunkHeader header;
    uint64_t offset = 0;
  };
  struct File : LogFileInfo {
    int64_t write_time_ns = 0;
    std::optional<std::vector<Chunk>> chunks;  // Absent until a file of an earlier boot is first used.

    Lsn GetEndLsn() const { return chunks->empty() ? start_lsn : chunks->back().header.GetEndLsn(); }
  };

  std::string GetPath(Lsn start_lsn) const;
  bool MayOldestFileExceed(Lsn lsn) const;
  bool IsOldestFileHeld() const { return resources_.has_room_for_holds && IsOldestFileUnarchived(); }
  void AddFileBytes(int64_t byte_count);

  // Returns true once `parse` has accepted `byte_count` bytes at `offset` of the file that starts at
  // `file_lsn`. With `rereads`, it returns false only for damage. On a worker.
  bool ReadValidBytes(Lsn file_lsn, uint64_t offset, size_t byte_count,
                      absl::FunctionRef<bool(std::string_view)> parse, bool rereads) const;

  // These two need `mutex_` unless their file is indexed. They then do not use it after they have parked.
  Range LoadRange();
  std::optional<std::string> ReadChunks(File& file, Lsn start_lsn, size_t max_bytes, bool rereads);

  // These need `mutex_`.
  void IndexChunks(File& file);
  absl::Status WriteChunk(Lsn start_lsn, std::span<const SharedBytes> frames);
  absl::Status WriteChunkFile(Lsn start_lsn, const SharedBytes& entries);
  // Writes the readable log after `end_lsn` of the file that has `start_lsn` to new files.
  absl::Status MoveChunksAfter(Lsn start_lsn, Lsn end_lsn);
  absl::Status StartFile(Lsn start_lsn);
  absl::Status CloseOutput();
  // Makes the next chunk start a file at `start_lsn`, and removes the files that are in its way.
  absl::Status RestartAt(Lsn start_lsn);
  void RemoveFile(const File& file);
  void RemoveFiles(size_t count);

  RetentionResources& resources_;
  const VolumeId volume_id_;
  Semaphore mutex_{1};
  std::deque<File> files_;
  int64_t file_bytes_ = 0;
  Lsn pinned_lsn_ = UINT64_MAX;
  std::optional<Lsn> required_lsn_;
  // This boot has written the log from here to its end, without an error.
  Lsn written_start_lsn_ = UINT64_MAX;
  bool is_deleted_ = false;
  absl::Status removal_status_;

  // Of the next chunk in the last file. Absent if that is of an earlier boot, whose tail may be torn.
  std::optional<uint64_t> output_offset_;
  std::unique_ptr<io::File> output_;
  bool is_directory_sync_needed_ = false;
};

}  // namespace tusker::storage
