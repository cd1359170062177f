// Enforces statement_timeout and the idle timeouts. A session only stores its deadline. It schedules a check
// when none is due by then, which is about once per timeout period however many statements it runs.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <mutex>
#include <utility>

#include "io/event_loop.h"

namespace tusker::sql {

class Database;
struct SessionData;

// Thread-safe. The destructor waits for `loop`, which must still be running.
class TimeoutService {
 public:
  TimeoutService(Database& database, io::EventLoop& loop) : database_(database), loop_(loop) {}
  ~TimeoutService();

  // Replaces the session's check at `old_check_ns`. Zero stands for no check, in both times.
  void MoveCheck(uint32_t process_id, int64_t old_check_ns, int64_t new_check_ns);

 private:
  void RunChecks();
  void CheckSession(SessionData& session, int64_t now_ns);

  Database& database_;
  io::EventLoop& loop_;
  io::TimerId timer_;  // Used only on the loop.

  std::mutex mutex_;
  absl::btree_set<std::pair<int64_t, uint32_t>> checks_;  // Guarded by mutex_.
};

}  // namespace tusker::sql
