#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "bench/load/load_run.h"

namespace tusker::bench {

// To three decimals.
double RoundFigure(double value);

// The CPU time of each tier, the page misses and the disk traffic for each transaction that completed in a
// range of seconds.
nlohmann::ordered_json DescribeTransactionCost(const LoadResult& result, int first_second, int end_second);

// What a scenario found: figures, checks and a timeline.
class Report {
 public:
  explicit Report(const std::string& scenario_name);

  // A number is rounded to three decimals.
  void AddFigure(const std::string& name, nlohmann::ordered_json value);
  void AddLatencies(const std::string& name, const Histogram& latencies);
  // A failed check fails the run. Checks are about answers and promises; a missed speed target is only a
  // figure.
  void AddCheck(const std::string& name, bool has_passed, const std::string& detail);
  // Adds the usual figures, the timeline, and the checks for wrong answers and the memory cap.
  void AddLoad(const LoadResult& result);
  // Checks that no connection closed and no transaction failed, except with one of `expected_codes`.
  void CheckNoFailures(const LoadResult& result, const std::set<std::string>& expected_codes = {});
  // For a scenario with several loads. Of the checks with one name, it keeps the first that failed, or else
  // the last.
  void MergeChecks(const Report& other);

  bool HasPassed() const;
  // Prints text or JSON. With --report FILE.html it also writes that page, FILE.svg and FILE.json.
  void Publish(const BenchOptions& options) const;

 private:
  std::string FormatText() const;

  nlohmann::ordered_json document_;
};

}  // namespace tusker::bench
