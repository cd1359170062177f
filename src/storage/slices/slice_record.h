// The durable state of one copy of a slice: slices/VOLUME_ID-INDEX.slice, a checksum and then the record.
#pragma once

#include "absl/status/statusor.h"
#include "storage/journal/records.h"
#include "storage/runs/run_root.h"

namespace tusker::storage {

struct SliceId {
  VolumeId volume_id = 0;
  uint32_t slice_index = 0;

  static std::optional<SliceId> ParseFileName(std::string_view name);
  std::string GetFileName() const;
  // Takes the place of a volume id in the names of the copy's page files. It is part of the format.
  VolumeId GetStoreId() const;
};

inline std::string GetSlicesDirectory(const std::string& data_directory) {
  return data_directory + "/slices";
}

struct SliceRecord {
  // A later release sets a bit here if it stores something that this one must not ignore.
  uint32_t required_features = 0;
  uint64_t lineage_id = 0;
  LogSummary known_log;    // The newest committed log that the node knew. It has a slice map.
  Lsn checkpoint_lsn = 0;  // The pages under the root include all redo through here.
  Epoch checkpoint_epoch;
  // Of the pages that can be ahead of the checkpoint: those from peers, and those of a failed checkpoint.
  Lsn max_fetched_lsn = 0;
  StoreRoot root;
  std::optional<RunRoot> runs;     // Only on disk. In memory it is `root.runs`.
  PageCopyProgress copy_progress;  // It describes `root`, and `max_fetched_lsn` covers it.
  TUSKER_FIELDS(required_features, lineage_id, known_log, checkpoint_lsn, checkpoint_epoch, max_fetched_lsn,
                root, runs, copy_progress)
};

using SliceRecords = std::vector<std::pair<uint32_t, SliceRecord>>;  // With their slice indexes.

std::string EncodeSliceRecord(const SliceId& id, SliceRecord record);

// Fails with kDataLoss for damage, and with kFailedPrecondition for the record of a later release.
absl::StatusOr<SliceRecord> DecodeSliceRecord(const SliceId& id, std::string_view bytes);

}  // namespace tusker::storage
