// A volume as a replica sees it: the writer's committed log, and pages as of the LSN that it has applied.
#pragma once

#include <functional>
#include <optional>

#include "rpc/server.h"
#include "volume/replica/replica_page_reader.h"

namespace tusker::volume {

// The pages that a replica keeps current. Called on the volume's loop, and must not park.
class ReplicaCache {
 public:
  // Applies one mini-transaction to the pages that are cached.
  virtual void ApplyRedo(std::string_view redo, page::Lsn end_lsn) = 0;
  // Evicts every page, because the log that would update them is unavailable.
  virtual void Clear() = 0;

 protected:
  ~ReplicaCache() = default;
};

// Its commit point is the applied LSN, which never exceeds the writer's commit point. It promises nothing to
// the storage nodes, and so cannot disturb a writer. The methods that Volume lacks are for the environment's
// loop, and the object lives as long as that.
class ReplicaVolume final : public Volume {
 public:
  // Parks, and returns the result of the writer's QuorumVolume::ListenForReplicas.
  using WriterLocator = std::function<absl::StatusOr<std::string>()>;

  // Needs neither `options.generation` nor `options.members`.
  ReplicaVolume(const io::Environment& environment, QuorumVolumeOptions options);

  // Follows the writer and its successors.
  void StartFollowing(ReplicaCache& cache, WriterLocator locate_writer);
  // `handler` runs before each new connection to a writer, and may park. Until it returns, page reads fail
  // and no log is applied.
  void SetDisconnectionHandler(std::function<void()> handler) { on_disconnection_ = std::move(handler); }
  // Fails the reads in flight. Never parks.
  void StopFollowing();
  // After StopFollowing. Brings the cache to the commit point of `successor`, the writer that this process
  // has opened, or else clears it. Parks for at most about half of node_timeout_ns.
  void CatchUpForPromotion(const LogPosition& successor);

  // Null unless the writer has answered on the present connection.
  std::shared_ptr<rpc::Channel> GetWriterChannel() const;
  bool CanReadPages() const { return reader_.has_value() && reader_->IsConnected(); }
  // A writer has been followed, and five of its heartbeats are missing.
  bool IsWriterSilent() const;
  // From the last commit point that the writer has sent.
  int64_t GetLagBytes() const { return static_cast<int64_t>(position_.commit_point - GetCommitPoint()); }

  // The page is as of the applied LSN, whatever `min_lsn` is. Fails after a quarter of node_timeout_ns.
  void ReadPage(page::PageId page_id, page::Lsn min_lsn, ReadCallback callback) override;
  void ReadPagesInBulk(std::vector<PageRead> reads) override;
  int64_t GetBulkWindowPageCount() const override { return bulk_reader_.GetWindowPageCount(); }
  bool WaitForCommitPoint(page::Lsn lsn, int64_t deadline_ns) override;
  bool HasLogSpace() const override { return false; }
  void WaitForLogSpace() override;
  page::Lsn Append(std::string_view redo) override;
  void RequestFlush(page::Lsn /*lsn*/) override {}
  void SetLogBufferLimit(int64_t /*limit_bytes*/) override {}
  // Only the writer holds a lease.
  bool HasReadLease() override { return false; }
  void RequestReadLease() override {}
  bool WaitForReadLease(int64_t /*deadline_ns*/) override { return false; }
  void AddListener(VolumeListener* listener) override;
  void RemoveListener(VolumeListener* listener) override;

 private:
  void MaintainConnection(const WriterLocator& locate_writer);
  void CountSilence();
  void Disconnect();
  void HandleMessage(const rpc::Message& message);
  // Clears the cache unless the log of `position` continues the applied one.
  void AdoptPosition(const LogPosition& position);
  void ResetToCommitPoint();
  void SetAppliedLsn(page::Lsn lsn);
  // `frame` starts at the applied LSN.
  void ApplyFrame(std::string_view frame);
  // Parks. Fetches the log through the commit point of `position_`, or else clears the cache. Disconnect
  // cancels it.
  void CatchUp(int64_t deadline_ns);
  // Parks. Returns committed log from the applied LSN on, or nothing.
  std::string FetchFrame(const storage::Member& node);

  const io::Environment environment_;
  QuorumVolumeOptions options_;
  rpc::ChannelPool storage_nodes_;
  ReplicaCache* cache_ = nullptr;
  std::function<void()> on_disconnection_;
  LogPosition position_;    // Its history is empty until a writer has answered.
  BulkReader bulk_reader_;  // Its threads outlive each `reader_`.
  std::optional<ReplicaPageReader> reader_;
  bool is_following_ = false;
  std::shared_ptr<rpc::Channel> writer_;
  uint64_t connection_number_ = 0;
  bool has_writer_answered_ = false;
  bool is_catching_up_ = false;
  int64_t message_time_ns_ = 0;  // Or that of the attempt to connect.
  int missed_heartbeat_count_ = 0;

  std::mutex mutex_;
  io::ConditionVariable applied_lsn_changed_;
  std::vector<VolumeListener*> listeners_;  // Guarded by mutex_.
};

}  // namespace tusker::volume
