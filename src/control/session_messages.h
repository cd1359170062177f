// An operator's calls about a database's sessions: controller to agent, and agent to compute.
#pragma once

#include "control/agent_messages.h"

namespace tusker::control {

struct SessionDescription {
  uint32_t pid = 0;
  std::string user_name;
  std::string application_name;
  std::string state;
  std::string wait;  // TYPE:EVENT.
  int64_t state_change_us = 0;
  int64_t transaction_start_us = 0;  // Zero if none is open.
  std::vector<uint32_t> blocking_pids;
  std::string statement_text;  // Without its constants.
  TUSKER_FIELDS(pid, user_name, application_name, state, wait, state_change_us, transaction_start_us,
                blocking_pids, statement_text)
};

struct SessionList {
  std::vector<SessionDescription> sessions;
  uint64_t total_count = 0;
  int64_t time_us = 0;  // On the compute's clock.
  TUSKER_FIELDS(sessions, total_count, time_us)
};

// Those that block others come first, and idle ones last.
struct ListSessions {
  static constexpr uint16_t kType = 167;
  using Reply = SessionList;

  DatabaseId database_id = 0;
  uint32_t max_count = 0;
  TUSKER_FIELDS(database_id, max_count)
};

// Cancels a session's statement. Fails with kNotFound if there is no such session.
struct SignalSession {
  static constexpr uint16_t kType = 168;
  using Reply = Acknowledgement;

  DatabaseId database_id = 0;
  uint32_t pid = 0;
  bool terminates = false;
  TUSKER_FIELDS(database_id, pid, terminates)
};

// Controller to agent. Kills the compute, which the agent then restarts. A repeated call has no effect.
struct RestartCompute {
  static constexpr uint16_t kType = 169;
  using Reply = Acknowledgement;

  DatabaseId database_id = 0;
  std::string request_id;
  TUSKER_FIELDS(database_id, request_id)
};

}  // namespace tusker::control
