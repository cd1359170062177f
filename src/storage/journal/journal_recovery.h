// Reads a journal directory after a restart.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "common/data_keys.h"
#include "io/disk.h"
#include "storage/journal/journal_format.h"

namespace tusker::storage {

// This file exists while segments are being copied back after their removal.
inline constexpr char kRestorationMarkerName[] = "restoring";

struct SegmentFile {
  uint64_t file_number = 0;
  uint64_t size_bytes = 0;
  uint64_t last_batch_number = 0;
  std::shared_ptr<io::File> file;  // Stays open, so that a switch of segments needs no system call.
  // It has a batch that the current key has not encrypted, so it is neither extended nor recycled.
  bool has_old_key = false;
};

struct RecoveredJournal {
  std::vector<SegmentFile> live_segments;  // Oldest first.
  std::vector<SegmentFile> free_segments;
  BatchHeader last_header;  // Its number is zero if there is no batch.
  uint64_t end_offset = 0;  // In the last live segment.
  // A batch that was once durable is unreadable. A torn final batch is not damage.
  bool is_damaged = false;
  bool may_lack_several_batches = false;
  bool needs_new_segment = false;  // What follows `end_offset` may be unreadable batches.
  std::vector<std::pair<uint64_t, uint64_t>> unreadable_blocks;  // Each a file number and an offset.
};

using BatchVisitor = absl::FunctionRef<void(const Batch&)>;

std::string GetSegmentPath(const std::string& directory, uint64_t file_number);

// Visits the readable live batches in order, and makes them durable. Refuses a journal of an unknown format,
// or with a live batch whose key is missing. Fails with kUnavailable if many blocks are unreadable, or if the
// device misreads. `check_device` is for RereadUntilConfirmed, until an intact batch can serve instead.
// Parks.
absl::StatusOr<RecoveredJournal> RecoverJournal(io::Disk& disk, const std::string& directory, uint64_t salt,
                                                BatchVisitor visit, absl::FunctionRef<bool()> check_device,
                                                const DataKeys& keys = {});

}  // namespace tusker::storage
