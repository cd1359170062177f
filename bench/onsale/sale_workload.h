// What the variants of `tusker bench onsale` need from the workload of any --style.
#pragma once

#include <memory>
#include <string>

#include "bench/report.h"

namespace tusker::bench {

class SaleWorkload : public Workload {
 public:
  // Runs just before the load, on one machine.
  virtual void PrepareDatabase(const std::string& /*url*/) {}
  // Queries that read the hot set.
  virtual std::string GetPrewarmSql() const = 0;
  // Adds the latency of each statement, from its sending to its result.
  virtual void AddLatencyFigures(const LoadResult& result, Report& report) const = 0;
  // Compares the database with what the clients were told.
  virtual void CheckResults(const std::string& url, Report& report) const = 0;
};

// The peak and the largest size of a run: the flags, or else the defaults of its style and scale.
struct SaleParameters {
  explicit SaleParameters(const BenchOptions& options);

  double rate;
  int session_count;
  int min_units = 1;
  int max_units = 64;
};

// Loads the data of `options.style` unless an earlier run did, and returns its workload.
std::unique_ptr<SaleWorkload> PrepareSale(const std::string& url, const BenchOptions& options,
                                          double transaction_count);

}  // namespace tusker::bench
