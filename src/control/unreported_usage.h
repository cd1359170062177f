// What a compute leaves in its directory while its agent is silent, in case it ends before the agent returns.
#pragma once

#include <string>

#include "control/agent_messages.h"

namespace tusker::control {

// Each check by the agent wakes a compute, and a host has thousands of idle ones. A compute of more than one
// unit is checked several times a second.
inline constexpr int64_t kIdleCheckIntervalNs = 5 * kSecond;

struct UnreportedUsage {
  ComputeReport report;
  int64_t time_us = 0;
  TUSKER_FIELDS(report, time_us)
};

inline std::string GetUnreportedUsagePath(const std::string& directory) { return directory + "/usage"; }

}  // namespace tusker::control
