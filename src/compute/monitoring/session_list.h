#pragma once

#include "control/session_messages.h"
#include "sql/session/database.h"

namespace tusker::compute {

// Answers control::ListSessions. It needs no session, worker or memory reservation.
control::SessionList ListSessions(sql::Database& database, size_t max_count);

}  // namespace tusker::compute
