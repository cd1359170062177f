// Reads pages as of a replica's applied LSN, from storage nodes that may be ahead of it. Loop thread only.
#pragma once

#include <map>

#include "volume/read/dedicated_reader.h"
#include "volume/replica/messages.h"

namespace tusker::volume {

// For one epoch of the writer. Its destructor fails the reads in flight.
class ReplicaPageReader {
 public:
  ReplicaPageReader(const io::Environment& environment, const QuorumVolumeOptions& options,
                    const LogPosition& position, page::Lsn applied_lsn);
  ~ReplicaPageReader();

  // Also reconnects, so call it periodically.
  void SetNodes(const std::vector<storage::Member>& nodes);
  bool IsConnected() const { return reader_.IsConnected(); }

  // `callback` gets the page as of the applied LSN at the time of its call.
  void ReadPage(page::PageId page_id, Volume::ReadCallback callback);
  // Call it for each mini-transaction, once the cache has applied it.
  void RecordRedo(std::string_view redo, page::Lsn end_lsn);
  // Finishes the reads whose pages were ahead.
  void SetAppliedLsn(page::Lsn lsn);

 private:
  struct QueuedRecord {
    page::Lsn previous_lsn;
    page::Lsn lsn;
    std::string body;
  };
  struct Read {
    Volume::ReadCallback callback;
    std::string image;                  // Empty until a node has answered.
    std::vector<QueuedRecord> records;  // Since the read began, until then.
    size_t record_bytes = 0;
  };
  // By page and sequence number.
  using Reads = std::map<std::pair<page::PageId, uint64_t>, Read>;

  void HandleReply(const Reads::key_type& key, const absl::StatusOr<std::string_view>& reply);
  void FinishRead(Reads::iterator entry, const absl::Status& status);

  const QuorumVolumeOptions& options_;
  page::Lsn applied_lsn_;
  ReadTargets targets_;
  Reads reads_;
  uint64_t read_count_ = 0;
  PageReader unroutable_reads_;  // Has no link, so its reads fail after commit_timeout_ns.
  DedicatedReader reader_;
};

}  // namespace tusker::volume
