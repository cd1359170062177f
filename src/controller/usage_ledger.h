#pragma once

#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "control/usage_backup_messages.h"
#include "controller/etcd_client.h"

namespace tusker::controller {

inline constexpr int64_t kMicrosecondsPerHour = 3600 * kSecond / kMicrosecond;

// One database in one hour.
struct UsageEntry {
  control::DatabaseId database_id = 0;
  std::string database_name;
  uint64_t stored_bytes = 0;  // The largest sample of one copy.
  uint64_t unit_milliseconds = 0;
  uint64_t replica_unit_milliseconds = 0;  // A part of `unit_milliseconds`.
  // See control::UsageReport.
  int64_t compute_start_time_us = 0;
  uint64_t base_unit_milliseconds = 0;
  uint64_t base_replica_unit_milliseconds = 0;
  TUSKER_FIELDS(database_id, database_name, stored_bytes, unit_milliseconds, replica_unit_milliseconds,
                compute_start_time_us, base_unit_milliseconds, base_replica_unit_milliseconds)
};

// The hourly usage of each database, for billing. It is in etcd, under a key for each shard of names, hour
// and meter, so a report rewrites only its own host's keys. Values only grow, so any controller may write,
// and may repeat a write. Each function parks.
class UsageLedger {
 public:
  using Visitor = std::function<void(int64_t hour, const UsageEntry&)>;

  UsageLedger(EtcdClient& etcd, io::Clock& clock, int retention_days)
      : etcd_(etcd), clock_(clock), retention_hours_(24 * int64_t{retention_days}) {}

  absl::Status RecordUnitSeconds(const std::vector<control::UsageReport>& reports);
  // Also deletes the hours that are past the retention period.
  absl::Status RecordStoredBytes(const std::vector<UsageEntry>& entries);

  absl::StatusOr<control::UsageReports> AddStoredBytes(std::vector<control::UsageReport> reports);
  absl::StatusOr<control::UsageBackupPosition> RestoreUsage(const control::RestoreUsage& request);

  // Visits the sum of all meters for each database and each hour from `first_hour` to before `end_hour`. The
  // hours of one name come in order. An empty `database_name` selects every database. Fails with
  // kInvalidArgument if `first_hour` is no longer kept.
  absl::Status ReadUsage(const std::string& database_name, int64_t first_hour, int64_t end_hour,
                         const Visitor& visit);

  // Of the writes by this process. Never parks.
  uint64_t GetChangeCount() const { return change_count_; }

 private:
  using Key = std::tuple<uint32_t, int64_t, uint64_t>;  // The shard, the hour and the meter.
  using EntriesByKey = std::map<Key, std::vector<UsageEntry>>;

  absl::StatusOr<int64_t> ReadFirstKeptHour(int64_t current_hour);
  absl::Status CheckHourIsKept(int64_t hour);
  absl::Status DeleteExpiredHours(int64_t current_hour);
  absl::Status MergeEntries(const EntriesByKey& entries_by_key);
  absl::Status MergeIntoKey(const Key& key, const std::vector<UsageEntry>& entries);
  absl::Status ReadHours(uint32_t shard, int64_t first_hour, int64_t end_hour, const Visitor& visit);
  int64_t GetCurrentHour() const { return clock_.GetWallTimeUs() / kMicrosecondsPerHour; }

  EtcdClient& etcd_;
  io::Clock& clock_;
  const int64_t retention_hours_;
  int64_t last_cleanup_hour_ = 0;
  uint64_t change_count_ = 0;
};

}  // namespace tusker::controller
