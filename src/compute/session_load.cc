#include "compute/session_load.h"

#include "sql/session/session_data.h"

namespace tusker::compute {

autoscaler::SessionLoad MeasureSessionLoad(sql::Database& database, const volume::Volume& volume,
                                           int64_t period_ns) {
  const int64_t start_time_us = io::GetSystemClock().GetWallTimeUs() - period_ns / kMicrosecond;
  autoscaler::SessionLoad load{.has_unfinished_work =
                                   volume.GetCommitPoint() < volume.GetAppendedLsn() ||
                                   volume.GetQuorumState() != volume::QuorumState::kAvailable};
  for (const uint32_t process_id : database.ListProcessIds()) {
    if (load.has_unfinished_work) break;
    database.VisitSession(process_id, [&](sql::SessionData& session) {
      const std::lock_guard lock(session.activity.lock);
      if (session.activity.state_change_us < start_time_us) return;
      ++load.session_count;
      load.has_unfinished_work = session.activity.state != sql::ActivityState::kIdle;
    });
  }
  return load;
}

}  // namespace tusker::compute
