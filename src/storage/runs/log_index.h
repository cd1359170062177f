// An experimental layout: redo stays in a log, in LSN order, and the deltas of a run are only references to
// it.
//
//   reference piece: varint (decoded length << 4 | 14), varint stored length, varint base LSN,
//                    (varint LSN - the previous one, varint log offset, varint length)...
//
// The log stands in for a retained log with a checksum for each record, so its writes are not counted. It is
// a temporary file: the layout can be measured, but survives no restart. See journal/storage-run-files.md.
#pragma once

#include "storage/runs/run_file.h"

namespace tusker::storage {

class IndexedLog {
 public:
  explicit IndexedLog(StoreResources& resources) : resources_(resources) {}

  // The checkpoint's calls. The second takes records that the last call of the first has appended.
  absl::Status AppendRecords(std::vector<LoggedRecord> records);
  void AppendReferencePiece(std::string& pieces, std::span<const LoggedRecord> records) const;

  // Replaces each reference piece by a delta piece, and returns the number of disk reads.
  absl::StatusOr<size_t> ResolveReferences(std::string& pieces, ReadWindow& window);

 private:
  StoreResources& resources_;
  std::unique_ptr<io::File> file_;
  uint64_t file_bytes_ = 0;
  absl::flat_hash_map<const char*, uint64_t> offsets_;  // By the address of a record's body.
};

}  // namespace tusker::storage
