// The quorum logic of an open volume: the commit point, the read lease, readmission and membership changes.
// Loop thread only.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage_protocol/quorum.h"
#include "storage_protocol/slice_messages.h"
#include "volume/catch_up_monitor.h"
#include "volume/node_link.h"
#include "volume/opening.h"
#include "volume/pacing/bulk_pacer.h"
#include "volume/pacing/catch_up_rate.h"
#include "volume/replica/messages.h"
#include "volume/volume.h"

namespace tusker::volume {

using NodeLinks = std::vector<std::shared_ptr<NodeLink>>;

class Replicator final : public FrameCompressor::Output, private NodeLink::Owner {
 public:
  class Observer {
   public:
    // Precedes OnCommitPoint, while the buffer still holds that log.
    virtual void OnLogCommitted(Lsn start_lsn, Lsn end_lsn) = 0;
    // The acknowledgement of `last_link` has completed the quorum.
    virtual void OnCommitPoint(Lsn commit_point, const NodeLink& last_link) = 0;
    virtual void OnQuorumState(QuorumState state) = 0;
    // `is_renewal_complete` is true once for each RenewLease.
    virtual void OnLease(int64_t expiry_ns, bool is_renewal_complete) = 0;
    virtual void OnLinkChange() = 0;
    virtual void OnSliceMap(const storage::SliceMap& map) = 0;

   protected:
    ~Observer() = default;
  };

  // `buffer` must be empty, and start at the end of the chosen log.
  Replicator(const io::Environment& environment, const QuorumVolumeOptions& options, const Opening& opening,
             LogBuffer& buffer, Observer& observer);

  // Appends the marker and connects. Returns the LSN that must commit before the volume may serve.
  Lsn Start();
  // Parks while a confirmation of the generation is running.
  void Close();

  const NodeLinks& GetLinks() const { return links_; }
  const LogStream& GetStream() const { return stream_; }
  LogPosition GetLogPosition() const;
  BulkPacer::StorageLoad GetStorageLoad() const;
  // Returns LagLimiter::Interval::lagging_copy_bytes for the time since the last call.
  std::optional<int64_t> MeasureLaggingCopies();
  Lsn GetReleasedLsn() const override { return stream_.released_lsn; }
  void ReleaseFrames(Lsn lsn, std::vector<CompressedFrame> frames) override;
  // Log that has committed is kept for slower nodes only as long as the buffer is within this limit.
  void SetBufferLimit(int64_t limit_bytes) { buffer_limit_bytes_ = limit_bytes; }
  void RenewLease();
  void ChangeMembers(std::vector<storage::Member> members);
  void PublishAddress(std::string address);
  // Starts the monitor, which runs until the volume is idle.
  void RecordActivity();

 private:
  storage::AttachRequest MakeAttachRequest(uint64_t boot_id, bool creates_copy) override;
  bool HasTrustedQuorum() const override;
  void OnLinkChange(NodeLink& link) override;
  void OnAcknowledgement(const NodeLink& link) override;
  void OnHigherEpoch() override;
  void OnNotice(const rpc::Message& message) override;

  template <typename GetValue>
  storage::Votes CollectVotes(GetValue get_value) const;
  NodeLink* FindLink(std::string_view name) const;
  void CloseLinks();

  void UpdateCatchUpState();
  void UpdateCommitPoint(const NodeLink& last_link);
  // Sends the log through `lsn`, which must be the end of an entry.
  void Release(Lsn lsn);
  void DiscardSentLog();
  void DiscardLog(Lsn lsn, bool includes_last_chunk);
  void RequestFreshReplies();
  void UpdateFreshToken();
  bool IsAdmissionPending() const;
  void AdmitNodes();
  void StartConfirmation();

  void ChangeSliceMap(const storage::ChangeSliceMapRequest& request);
  void ScheduleCommitPointForSlices();

  void RecordAbsentMembersReturn();
  void AppendConfiguration(storage::Configuration configuration);
  void UpdateLinks();
  void SendPeers();
  void RetireLinks();
  bool IsMembershipChanging() const;
  void AdvanceMembership();

  void DiscountPause();
  void RunMonitor();
  void UpdateQuorumState();
  void SetQuorumState(QuorumState state);

  const QuorumVolumeOptions& options_;
  Observer& observer_;
  LogStream stream_;
  const Opening opening_;
  storage::History history_;  // Ends with this writer's epoch.
  NodeLinks links_;
  std::vector<std::shared_ptr<rpc::Channel>> retired_channels_;  // Oldest first. See NodeLink::Retire.
  CatchUpMonitor catch_up_monitor_{5 * options_.node_timeout_ns};
  CatchUpRate catch_up_rate_{options_.node_timeout_ns / 4};
  int64_t buffer_limit_bytes_;
  Lsn serving_lsn_ = 0;  // No lower LSN is a commit point.

  storage::Configuration configuration_;  // The last one appended.
  Lsn configuration_lsn_ = 0;
  Lsn slice_map_lsn_ = opening_.log.slice_map_lsn;  // Of the last one appended.
  bool is_commit_point_scheduled_ = false;
  std::string writer_address_;
  std::vector<storage::Member> desired_members_;  // Empty unless a change has yet to append its JOINT entry.

  // At these times, no higher epoch existed: by sufficient replies, and by the controller's confirmation.
  uint64_t fresh_token_ = 0;
  uint64_t confirmed_token_ = 0;
  std::optional<uint64_t> renewal_token_;
  bool is_confirming_ = false;
  int64_t next_confirmation_ns_ = 0;
  io::ConditionVariable confirmation_ended_;

  QuorumState state_ = QuorumState::kAvailable;
  int64_t progress_time_ns_ = 0;  // When the commit point last moved, or log last became outstanding.
  std::optional<int64_t> stall_start_ns_;
  bool is_monitoring_ = false;
  int64_t monitor_time_ns_ = 0;  // When it is due.
  bool was_active_ = false;
  Lifetime lifetime_;
};

}  // namespace tusker::volume
