// Reads pages as of a replica's applied LSN, from storage nodes that may be ahead of it. Loop thread only.
#pragma once

#include <map>

#include "volume/read/bulk_reader.h"
#include "volume/read/dedicated_reader.h"
#include "volume/replica/messages.h"

namespace tusker::volume {

// For one epoch of the writer. Its destructor fails the reads in flight.
class ReplicaPageReader {
 public:
  // The fallback of `bulk_reader` must fail the read.
  ReplicaPageReader(const io::Environment& environment, const QuorumVolumeOptions& options,
                    BulkReader& bulk_reader, const LogPosition& position, page::Lsn applied_lsn);
  ~ReplicaPageReader();

  // Also reconnects, so call it periodically.
  void SetNodes(const LogPosition& position);
  const ReadTargets& GetPageTargets() const { return slice_targets_.empty() ? targets_ : slice_targets_; }
  bool IsConnected() const { return reader_.IsConnected(); }

  // `callback` gets the page as of the applied LSN at the time of its call.
  void ReadPage(page::PageId page_id, Volume::ReadCallback callback);
  void ReadPagesInBulk(std::vector<Volume::PageRead> reads);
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

  Reads::key_type AddRead(page::PageId page_id, Volume::ReadCallback callback);
  page::Lsn GetMinLsn() const;
  void StartSingleRead(const Reads::key_type& key);
  void HandleImage(const Reads::key_type& key, std::string received_image);
  void FinishRead(Reads::iterator entry, const absl::Status& status);

  const QuorumVolumeOptions& options_;
  BulkReader& bulk_reader_;
  const ReaderIdentity identity_;
  page::Lsn applied_lsn_;
  ReadTargets targets_;
  ReadTargets slice_targets_;
  Reads reads_;
  uint64_t read_count_ = 0;
  PageReader unroutable_reads_;  // Has no link, so its reads fail after commit_timeout_ns.
  DedicatedReader reader_;
  Lifetime lifetime_;
};

}  // namespace tusker::volume
