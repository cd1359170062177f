// Drops the temporary schemas of sessions that have ended, in the background.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "common/units.h"
#include "io/event_loop.h"
#include "io/sync.h"

namespace tusker::sql {

class Database;

// Thread-safe. It has a fiber only while a schema is scheduled.
class TemporarySchemaReaper {
 public:
  // The schemas that exist at the start belong to sessions of an earlier compute. This is how long those have
  // to arrive.
  static constexpr int64_t kAdoptionTimeoutNs = 30 * kSecond;

  TemporarySchemaReaper(Database& database, io::EventLoop& loop);
  ~TemporarySchemaReaper();

  void ScheduleDrop(std::string schema_name, int64_t delay_ns = 0);
  // Cancels the drop. Returns false if it is too late, or if another session has the schema.
  bool Adopt(const std::string& schema_name);
  // Makes every scheduled drop due now. Call it once no further session can arrive.
  void EndAdoption();
  // Parks until every scheduled drop has ended.
  void WaitUntilIdle();

 private:
  void DropScheduledSchemas();
  bool TryDropSchema(const std::string& schema_name);

  Database& database_;
  io::EventLoop& loop_;
  std::mutex mutex_;  // Guards the members from here to is_stopping_.
  io::ConditionVariable changed_;
  std::map<std::string, int64_t> due_times_ns_;  // By schema name.
  std::string dropping_name_;
  bool is_running_ = false;
  bool is_stopping_ = false;
  io::FiberGroup fiber_;
};

}  // namespace tusker::sql
