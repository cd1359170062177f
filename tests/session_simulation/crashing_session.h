// A gateway's view of one session, joined to a compute's ProtocolSession that is lost at random points. One
// seed replays a run.
#pragma once

#include <memory>
#include <optional>
#include <random>
#include <string>

#include "gateway/session_copy.h"
#include "gateway/session_tracker.h"
#include "sql/session/database.h"

namespace tusker::simulation {

class CrashingSession {
 public:
  struct TurnFaults {
    bool expires_request = false;  // The first message has waited in a queue beyond its statement_timeout.
    bool discards_output = false;  // The quorum is lost, if the output depends on it.
    bool sends_early_replies = false;
  };

  CrashingSession(sql::Database& database, std::mt19937_64& random);
  ~CrashingSession();

  // Returns the summary of the replies, or nothing if the session has ended. The first of `crash_count`
  // crashes follows a random number of the messages in `input`, and loses the latest replies. The others lose
  // the replies of a resumption.
  std::optional<std::string> Exchange(std::string_view input, int crash_count = 0);

  // The steps of an exchange, for callers that interleave them.

  // Whole messages. They wait for RunTurn.
  void SendInput(std::string_view input);
  // Runs at most `max_input_bytes` of them. Does nothing while the session waits for a lock.
  void RunTurn(TurnFaults faults, size_t max_input_bytes = SIZE_MAX);
  void DeliverReplies(size_t reply_count);
  // Loses the input and the replies that are on their way. Returns false if the session has ended.
  bool ResumeOnNextCompute();

  // The gateway has hung until the lease of its link has lapsed, and now continues.
  void LapseLease();
  // Without a request, moves the session as its copy if both sides allow that. Returns false if they do not.
  bool TryMoveAsCopy();

  bool HasWork() const;
  bool IsWaitingForLock() const;
  // Parks until the lock has been granted.
  void FinishLockWait();
  size_t GetUndeliveredCount() const;
  bool IsClosed() const;
  std::string TakeOutput() { return std::exchange(client_output_, {}); }

 private:
  class ComputeSession;

  void StartCompute();

  sql::Database& database_;
  std::mt19937_64& random_;
  const uint32_t process_id_;
  uint64_t compute_id_ = 0;
  gateway::StatePool pool_{pgwire::kMaxSessionStateBytes};
  gateway::SessionCopy copy_{pool_};
  gateway::SessionTracker tracker_;
  std::unique_ptr<ComputeSession> compute_;
  std::string client_output_;
};

}  // namespace tusker::simulation
