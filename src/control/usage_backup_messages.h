// How an agent keeps a second copy of its host's usage, and returns it to an etcd that has lost it.
#pragma once

#include "control/controller_messages.h"

namespace tusker::control {

// The first rpc::Channel::GetPeerVersion whose controllers answer these calls.
inline constexpr uint16_t kUsageBackupPeerVersion = 5;

struct UsageReports {
  std::vector<UsageReport> reports;
  TUSKER_FIELDS(reports)
};

// Agent to controller. The reply has the same reports, with their `stored_bytes`.
struct AddStoredBytes {
  static constexpr uint16_t kType = 198;
  using Reply = UsageReports;

  std::vector<UsageReport> reports;
  TUSKER_FIELDS(reports)
};

struct UsageBackupPosition {
  int64_t sequence = 0;  // etcd has the contents of the host's files up to this one.
  int64_t retention_hours = 0;
  TUSKER_FIELDS(sequence, retention_hours)
};

// Agent to controller. Records `reports`, and then raises the host's position to `sequence`. Changes nothing
// unless that position is `previous_sequence`.
struct RestoreUsage {
  static constexpr uint16_t kType = 199;
  using Reply = UsageBackupPosition;

  std::string host;
  int64_t previous_sequence = 0;
  int64_t sequence = 0;
  std::vector<UsageReport> reports;
  TUSKER_FIELDS(host, previous_sequence, sequence, reports)
};

}  // namespace tusker::control
