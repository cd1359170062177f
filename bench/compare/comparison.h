// Runs the same work on Tusker and on the PostgreSQL peer, alternately, and reports the ratios.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/compare/postgresql_peer.h"
#include "bench/report.h"
#include "bench/target.h"

namespace tusker::bench {

enum class SystemKind { kTusker, kPeer, kSingleCopyPeer };

struct System {
  SystemKind kind;
  std::string name;
  std::string url;
};

// What one run did: transactions or rows.
struct Work {
  double count = 0;
  double count_per_second = 0;
};

class Comparison {
 public:
  Comparison(const BenchOptions& options, Report& report);

  const BenchOptions& GetOptions() const { return options_; }
  Report& GetReport() const { return report_; }
  // The length of one timed run.
  int GetRunSeconds() const;

  // Runs `prepare` on both databases, the peer's with a single copy.
  void Prepare(const std::function<void(const System&)>& prepare);
  // Runs `run` on each system in turn, for three rounds, and adds the figure `name`.
  void Measure(const std::string& name, const std::vector<SystemKind>& kinds,
               const std::function<Work(const System&)>& run);
  // Readies a system for a run.
  System Select(SystemKind kind);

 private:
  struct CpuSeconds {
    double server = 0;  // Tusker's compute and gateways.
    double storage = 0;
  };

  CpuSeconds ReadCpuSeconds(SystemKind kind) const;

  const BenchOptions& options_;
  Report& report_;
  const Target target_;
  PostgreSqlPeer peer_;
};

// The groups of cases.
void CompareWrites(Comparison& comparison);
void CompareReads(Comparison& comparison);
void CompareHotRows(Comparison& comparison);
void CompareBulkWork(Comparison& comparison);
void CompareSysbench(Comparison& comparison);
void CompareOnSale(Comparison& comparison);

}  // namespace tusker::bench
