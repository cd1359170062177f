#include "bench/compare/comparison.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {

Report RunCompare(const BenchOptions& options) {
  if (options.local_cluster && !options.local_cluster->GetSettings().round_trip_ms.empty())
    throw std::runtime_error("the cluster has --round-trip-ms, which would not apply to PostgreSQL's links");
  Report report("compare");
  Comparison comparison(options, report);
  const auto is_selected = [&](const char* variant) {
    return options.variant == "all" || options.variant == variant;
  };
  if (is_selected("write")) CompareWrites(comparison);
  if (is_selected("read")) CompareReads(comparison);
  if (is_selected("hot-row")) CompareHotRows(comparison);
  if (is_selected("bulk")) CompareBulkWork(comparison);
  if (is_selected("sysbench")) CompareSysbench(comparison);
  // Not part of "all": a second 4 GB database would double the disk space.
  if (options.variant == "onsale") CompareOnSale(comparison);
  return report;
}

}  // namespace tusker::bench
