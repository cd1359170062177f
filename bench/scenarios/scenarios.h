// The scenarios of `tusker bench`. Each throws std::runtime_error if it cannot run.
#pragma once

#include <string>
#include <vector>

#include "bench/report.h"
#include "bench/target.h"

namespace tusker::bench {

struct Scenario {
  const char* name;
  const char* description;
  Report (*run)(const BenchOptions&);
  // The values of --variant, the default first.
  std::vector<std::string> variants;
};

std::vector<Scenario> ListScenarios();

Report RunOnSale(const BenchOptions& options);
Report RunPresale(const BenchOptions& options);
Report RunRateSearch(const BenchOptions& options);
Report RunWriteScaling(const BenchOptions& options);
Report RunReadScaling(const BenchOptions& options);
Report RunWarming(const BenchOptions& options);
Report RunShrink(const BenchOptions& options);
Report RunGrowth(const BenchOptions& options);
Report RunOscillation(const BenchOptions& options);
Report RunPeriodicJob(const BenchOptions& options);
Report RunPressure(const BenchOptions& options);
Report RunSizes(const BenchOptions& options);
Report RunCompare(const BenchOptions& options);
Report RunFleet(const BenchOptions& options);

}  // namespace tusker::bench
