// A copy of what a session is doing, for readers on other threads.
#pragma once

#include <string>
#include <string_view>

#include "io/wait_event.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

inline constexpr size_t kMaxQueryTextBytes = 1024;

struct ActivityRow {
  SettingsPointer settings;
  ActivityState state = ActivityState::kIdle;  // Active also while its request or reply waits in the server.
  io::WaitEvent wait_event = io::WaitEvent::kNone;
  bool is_request_queued = false;  // Its statement has not begun, so the last one is another.
  uint32_t statement_id = 0;       // Of the last statement.
  int64_t backend_start_us = 0;
  int64_t state_change_us = 0;
  int64_t transaction_start_us = 0;
  int64_t statement_start_us = 0;
  std::string statement_text;  // Of the running statement.
};

// Call it from Database::VisitSession.
ActivityRow ReadActivity(SessionData& session);

std::string_view GetStateName(ActivityState state);

// Cuts at a character boundary. `text` may itself have been cut anywhere after kMaxQueryTextBytes.
std::string_view TruncateQuery(std::string_view text);

}  // namespace tusker::sql
