#include "gateway/send_queue.h"

#include "common/units.h"

namespace tusker::gateway {
namespace {

constexpr int64_t kTimeSliceNs = 100 * kMicrosecond;

}  // namespace

void SendQueue::AddSession(control::DatabaseId database_id, pgwire::SessionId session_id,
                           bool is_in_transaction) {
  ScheduleSending();
  if (is_in_transaction) return sessions_in_transaction_.push_back(session_id);
  const auto [entry, is_new] = sessions_by_database_.try_emplace(database_id);
  if (is_new) database_turns_.push_back(database_id);
  entry->second.push_back(session_id);
}

void SendQueue::ScheduleSending() {
  if (std::exchange(is_scheduled_, true)) return;
  // A task that is deferred from a posted task follows those that this iteration's handlers defer.
  loop_.Post([this] { loop_.Defer([this] { SendForTimeSlice(); }); });
}

void SendQueue::SendForTimeSlice() {
  is_scheduled_ = false;
  for (const pgwire::SessionId id : sessions_in_transaction_) send_output_(id);
  sessions_in_transaction_.clear();

  io::Clock& clock = loop_.GetClock();
  const int64_t deadline_ns = clock.GetMonotonicNs() + kTimeSliceNs;
  while (!database_turns_.empty()) {
    const auto entry = sessions_by_database_.find(database_turns_.front());
    const pgwire::SessionId id = entry->second.front();
    entry->second.pop_front();
    database_turns_.pop_front();
    if (entry->second.empty()) {
      sessions_by_database_.erase(entry);
    } else {
      database_turns_.push_back(entry->first);
    }
    send_output_(id);
    if (!database_turns_.empty() && clock.GetMonotonicNs() > deadline_ns) return ScheduleSending();
  }
}

}  // namespace tusker::gateway
