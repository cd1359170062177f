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
  CrashingSession(sql::Database& database, std::mt19937_64& random);
  ~CrashingSession();

  // Returns the summary of the replies, or nothing if the session has ended. The first of `crash_count`
  // crashes follows a random number of the messages in `input`, and loses the latest replies. The others lose
  // the replies of a resumption.
  std::optional<std::string> Exchange(std::string_view input, int crash_count = 0);

 private:
  class ComputeSession;

  void DeliverReplies(size_t reply_count);
  bool ResumeOnNextCompute();

  sql::Database& database_;
  std::mt19937_64& random_;
  const uint32_t process_id_;
  gateway::StatePool pool_{pgwire::kMaxSessionStateBytes};
  gateway::SessionCopy copy_{pool_};
  gateway::SessionTracker tracker_;
  std::unique_ptr<ComputeSession> compute_;
  std::string client_output_;
};

}  // namespace tusker::simulation
