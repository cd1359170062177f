// The writer's connection to one storage node: connects, attaches, streams the log and records what the node
// acknowledges. Loop thread only.
#pragma once

#include <deque>
#include <memory>

#include "rpc/channel.h"
#include "storage_protocol/messages.h"
#include "volume/frame_compressor.h"
#include "volume/lifetime.h"
#include "volume/log_buffer.h"
#include "volume/options.h"
#include "volume/read/read_link.h"

namespace tusker::volume {

// What every link of a volume sends.
struct LogStream {
  // A time on the writer's clock, made unique.
  uint64_t TakeToken() { return last_token = std::max<uint64_t>(last_token + 1, GetNowNs()); }
  int64_t GetNowNs() const { return environment.GetClock().GetMonotonicNs(); }

  const io::Environment environment;
  const QuorumVolumeOptions& options;
  LogBuffer& buffer;
  const storage::Epoch epoch;
  Lsn released_lsn = 0;  // The log is sent through here.
  Lsn commit_point = 0;
  bool is_member_catching_up = false;
  bool halves_catch_up_rate = false;
  int64_t catch_up_bytes_per_second = 0;
  uint64_t last_token = 0;
  uint64_t required_token = 0;                         // Every node is asked for a reply at least this fresh.
  std::deque<CompressedFrame> compressed_frames = {};  // Of released log that a link may yet send. Ascending.
};

class NodeLink final : public ReadLink {
 public:
  // Calls may destroy other links, but not the calling one.
  class Owner {
   public:
    virtual storage::AttachRequest MakeAttachRequest(uint64_t boot_id, bool creates_copy) = 0;
    virtual bool HasTrustedQuorum() const = 0;
    // The link has attached or disconnected, or the node's trust has changed.
    virtual void OnLinkChange(NodeLink& link) = 0;
    virtual void OnAcknowledgement(const NodeLink& link) = 0;
    virtual void OnHigherEpoch() = 0;
    // Any other message from the node.
    virtual void OnNotice(const rpc::Message& message) = 0;

   protected:
    ~Owner() = default;
  };

  // What the node has reported on the current connection, and so during one boot.
  struct Session {
    bool is_attached = false;
    uint64_t boot_id = 0;
    storage::Trust trust = storage::Trust::kEmpty;
    Lsn flushed_lsn = 0;
    Lsn received_lsn = 0;
    uint64_t echoed_token = 0;
    uint64_t attach_token = 0;  // Taken after the boot id was seen.
    bool is_admission_sent = false;
    Lsn admission_lsn = 0;
    bool is_catching_up = false;
    std::optional<Lsn> lagging_follower_lsn;
    bool needs_commit_point = false;
    storage::NodeLoad load;
    // The frames between these are sent again, before any new one.
    Lsn resend_lsn = 0;
    Lsn resend_end_lsn = 0;
  };

  NodeLink(LogStream& stream, Owner& owner, storage::Member member);
  ~NodeLink() override { Close(); }

  const storage::Member& GetMember() const { return member_; }
  const Session& GetSession() const { return session_; }
  bool IsTrusted() const { return session_.trust == storage::Trust::kTrusted; }
  // Requires an attached link.
  rpc::Channel& GetChannel() { return *channel_; }
  Lsn GetSentLsn() const { return sent_lsn_; }
  bool IsAwaitingReply() const { return reply_deadline_ns_ != io::kNoDeadline; }
  rpc::Channel* GetReadChannel() override { return session_.is_attached ? channel_.get() : nullptr; }

  // Does nothing if there is a connection.
  void Connect();
  // Forgets the session, and reconnects after a delay.
  void Disconnect() override;
  void Close();
  // Like Close, but tells the node to delete its copy, and returns the open channel or null. A node that is
  // behind would lose that message if its next acknowledgement met a closed socket.
  std::shared_ptr<rpc::Channel> Retire();

  // Sends the released log, as far as the socket takes it.
  void SendLog();
  // Also sends the commit point if no frame carries it.
  void SendCommitPoint();
  void SendAdmission(Lsn required_lsn);
  // Repeats the Attach, which gives the node the current list of peers.
  void SendPeers();
  // Reconnects, probes or resends if the node is not making progress.
  void CheckProgress();

  uint8_t set_mask = 0;  // See storage::GetSetMask.
  // Its flushed LSN when the current interval of the LagLimiter began, if it lagged then.
  std::optional<Lsn> lag_start_lsn;

 private:
  template <typename Request>
  void CallForState(const Request& request, void (NodeLink::*on_state)(const storage::CopyState&));
  void OnInspected(const storage::CopyState& state);
  void OnAttached(const storage::CopyState& state);
  void OnMessage(const rpc::Message& message);
  void OnAcknowledgement(const storage::AcknowledgementMessage& message);
  void UpdateReadTarget();
  int64_t ChooseReconnectDelayNs();
  bool HasSocketRoom();
  void StartResend(bool has_dropped_frames);
  // Sends the frame from `lsn`, which then advances past it. It ends by `end_lsn`, and is empty only if that
  // equals `lsn`.
  void SendFrame(Lsn& lsn, Lsn end_lsn);

  LogStream& stream_;
  Owner& owner_;
  const storage::Member& member_ = target->member;

  std::shared_ptr<rpc::Channel> channel_;
  uint64_t connection_number_ = 0;
  int64_t connect_time_ns_ = 0;
  int64_t reconnect_delay_ns_ = 0;
  int timeout_count_ = 0;        // Since the link was last attached.
  bool is_unreachable_ = false;  // The latest attempt to connect got no answer from the node's machine.
  io::TimerId reconnect_timer_;

  Session session_;
  Lsn sent_lsn_ = 0;
  Lsn sent_commit_point_ = 0;
  bool needs_empty_frame_ = false;  // To tell the node where the stream or the commit point is.
  bool needs_reply_ = false;
  bool needs_peers_ = false;  // They changed while the Attach was in flight.
  uint64_t reply_request_token_ = 0;
  int64_t reply_deadline_ns_ = io::kNoDeadline;
  int64_t progress_time_ns_ = 0;  // When the node last had everything, or received more.
  int64_t probe_time_ns_ = 0;
  int64_t resend_time_ns_ = 0;
  int resend_count_ = 0;  // Since the node last received more.
  Lifetime lifetime_;
};

}  // namespace tusker::volume
