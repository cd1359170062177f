// The steps of `onsale --variant bulk`: COPY, both kinds of index build, a backfill, a report, a clone, and a
// DELETE with its purge. They write a table of their own, so no row lock explains a delay of the on-sale.
#pragma once

#include <string>
#include <vector>

#include "bench/report.h"

namespace tusker::bench {

struct BulkStepResult {
  std::string name;
  int64_t start_ns = 0;  // On the monotonic clock.
  int64_t end_ns = 0;
  bool is_correct = false;
};

// Runs and checks every step, and sleeps for `gap_ns` before and after each. Blocks.
std::vector<BulkStepResult> RunBulkSteps(const Target& target, const BenchOptions& options, int64_t gap_ns);

// Compares the steps that ran during `load` with those on the idle database.
void AddBulkFigures(const std::vector<BulkStepResult>& idle_steps,
                    const std::vector<BulkStepResult>& peak_steps, const LoadResult& load, Report& report);

}  // namespace tusker::bench
