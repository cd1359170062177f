// Runs routed requests on a replica, one at a time, in a session that no client owns.
#pragma once

#include <atomic>
#include <functional>

#include "compute/job.h"
#include "compute/protocol_session.h"
#include "io/sync.h"
#include "io/wait_event.h"
#include "memory/account.h"

namespace tusker::compute {

// The writer has to run a read again that a replica gives up. So the replica's attempt counts as at most this
// fraction of its statement_timeout.
inline constexpr int64_t kTimeoutPerReplicaTime = 10;

class ReplicaRead final : public Job {
 public:
  // `on_finish` runs on the worker, as the last step of Run.
  ReplicaRead(sql::Database& database, pgwire::SessionId id, std::function<void()> on_finish);
  ~ReplicaRead();

  uint32_t GetSessionId() override { return id_; }
  // Whether its session can be reused for `state`.
  bool HasState(std::string_view state) const { return session_ != nullptr && state_ == state; }
  // The arguments are those of control::RunRead.
  void Prepare(std::string state, std::string request, bool describes_statement);
  void Run() override;
  // The replies through ReadyForQuery. Empty if the writer has to run the request.
  std::string TakeOutput();
  // Whether those replies have the error of a statement_timeout.
  bool HasTimedOut() const { return has_timed_out_; }

  // Both may be called while it runs. Zero: none, or not known yet.
  int64_t GetStatementTimeoutNs() const { return statement_timeout_ns_; }
  io::WaitEvent GetWaitEvent() const { return wait_event_; }

 private:
  class Session;

  // Throws if the writer has to run the request.
  void RunRequest();

  sql::Database& database_;
  const pgwire::SessionId id_;
  const std::function<void()> on_finish_;
  memory::Account account_;
  memory::Reservation output_reservation_;
  std::unique_ptr<Session> session_;
  bool needs_new_session_ = true;
  bool describes_statement_ = false;
  bool has_timed_out_ = false;
  std::atomic<int64_t> statement_timeout_ns_{0};
  std::atomic<io::WaitEvent> wait_event_{io::WaitEvent::kNone};
  std::string state_;
  std::string request_;
  std::string output_;
};

}  // namespace tusker::compute
