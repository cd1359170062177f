// Streams a writer's committed log to its replicas, and never waits for one. Loop thread only.
#pragma once

#include <functional>
#include <list>

#include "memory/accountant.h"
#include "rpc/server.h"
#include "volume/lifetime.h"
#include "volume/options.h"
#include "volume/replica/messages.h"

namespace tusker::volume {

class LogPublisher {
 public:
  using MessageHandler = std::function<void(rpc::Channel&, const rpc::Message&)>;
  // Keeps the writer's further log within a replica's redo version. Returns false while log that is not
  // committed exceeds it.
  using RedoVersionLimiter = std::function<bool(uint32_t redo_version)>;

  LogPublisher(const io::Environment& environment, const QuorumVolumeOptions& options,
               memory::Accountant& accountant, std::function<LogPosition()> get_position,
               RedoVersionLimiter limit_redo_version)
      : environment_(environment),
        options_(options),
        accountant_(accountant),
        get_position_(std::move(get_position)),
        limit_redo_version_(std::move(limit_redo_version)) {}

  // See QuorumVolume::ListenForReplicas.
  absl::StatusOr<std::string> Listen(const std::string& address, MessageHandler on_message);

  bool HasSubscribers() const { return !subscribers_.empty(); }
  // `frame` has committed. While there are subscribers, each frame starts where the last one ended.
  void PublishFrame(storage::Lsn start_lsn, std::string_view frame);

 private:
  struct Subscriber {
    std::shared_ptr<rpc::Channel> channel;
    memory::Reservation backlog;  // Covers the bytes that the socket has not taken.
    int64_t progress_time_ns = 0;
  };

  void Subscribe(rpc::Channel& channel, std::string_view payload);
  // Drops the message if the subscriber's backlog is full, or if the accountant has no memory for it.
  void SendIfRoom(Subscriber& subscriber, rpc::MessageType type, std::string_view payload);
  void FlushPendingFrame();
  void SendHeartbeats();

  const io::Environment environment_;
  const QuorumVolumeOptions& options_;
  memory::Accountant& accountant_;
  const std::function<LogPosition()> get_position_;
  const RedoVersionLimiter limit_redo_version_;
  std::unique_ptr<rpc::Server> server_;
  std::list<Subscriber> subscribers_;  // Oldest first.
  storage::Lsn pending_start_lsn_ = 0;
  std::string pending_frame_;
  io::TimerId flush_timer_;
  io::TimerId heartbeat_timer_;
  Lifetime lifetime_;
};

}  // namespace tusker::volume
