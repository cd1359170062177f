// What a compute leaves in its directory while its agent is down, in case it ends before the agent returns.
#pragma once

#include <string>

#include "control/agent_messages.h"

namespace tusker::control {

struct UnreportedUsage {
  ComputeReport report;
  int64_t time_us = 0;
  TUSKER_FIELDS(report, time_us)
};

inline std::string GetUnreportedUsagePath(const std::string& directory) { return directory + "/usage"; }

}  // namespace tusker::control
