#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <vector>

#include "control/assignment.h"
#include "io/event_loop.h"
#include "pgwire/link.h"

namespace tusker::gateway {

// Decides the order in which clients are sent their output. A send costs ten times what a read does, so this
// is where a saturated gateway queues. Sessions in a transaction go first, because they may hold locks. The
// others are served for a time slice in each iteration of the loop, with the databases taking turns.
class SendQueue {
 public:
  // `send_output` must accept the id of a session that has ended.
  SendQueue(io::EventLoop& loop, std::function<void(pgwire::SessionId)> send_output)
      : loop_(loop), send_output_(std::move(send_output)) {}

  // Queues a session, which is served after the links have been flushed.
  void AddSession(control::DatabaseId database_id, pgwire::SessionId session_id, bool is_in_transaction);

 private:
  void ScheduleSending();
  void SendForTimeSlice();

  io::EventLoop& loop_;
  const std::function<void(pgwire::SessionId)> send_output_;
  std::vector<pgwire::SessionId> sessions_in_transaction_;
  absl::flat_hash_map<control::DatabaseId, std::deque<pgwire::SessionId>> sessions_by_database_;
  std::deque<control::DatabaseId> database_turns_;  // The keys of sessions_by_database_.
  bool is_scheduled_ = false;
};

}  // namespace tusker::gateway
