// Runs a workload open-loop from several client processes, and collects its timeline.
#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "bench/load/histogram.h"
#include "bench/load/monitor.h"
#include "bench/load/workload.h"

namespace tusker::bench {

// Latencies are those of the transactions that were due to start in this second, failed ones included.
struct Second {
  std::string phase;
  int session_count = 0;
  uint64_t completed_count = 0;
  uint64_t error_count = 0;
  Histogram reads;
  Histogram writes;
  // How late the client noticed each arrival. It is part of the latencies, and is high when the client
  // saturates.
  Histogram dispatch_delays;
  Histogram probes;  // See Workload::RunProbe.
  ServerSecond server;
  std::bitset<1000> commit_milliseconds;  // Those in which a write of this machine succeeded.

  void AddTransactions(const Second& other);
  Histogram GetAllLatencies() const;
};

struct LoadResult {
  struct ErrorSummary {
    uint64_t count = 0;
    std::string first_message;
  };

  std::vector<Second> seconds;
  std::map<std::string, ErrorSummary> errors;  // By SQLSTATE, "wrong_answer", "too_late" or "not_started".
  uint64_t disconnect_count = 0;
  uint64_t used_session_count = 0;
  Histogram connect_latencies;
  uint64_t idle_disconnect_count = 0;  // The disconnects that no transaction saw.
  uint64_t tls_session_count = 0;
  int64_t last_connect_delay_ns = 0;  // From the start until the last session had opened.
  int64_t start_ns = 0;               // On this machine's monotonic clock.

  int GetSecondIndex(int64_t time_ns) const { return static_cast<int>((time_ns - start_ns) / kSecond); }
  // The longest time without a successful write, from `first_second` on.
  int FindLongestCommitGapMs(int first_second) const;
  // Adds what the clients of another machine saw during the same seconds.
  void AddMachine(const LoadResult& other);
  // Ranges of seconds exclude `end_second`, and are cut to the run.
  Second Merge(int first_second, int end_second) const;
  // The highest p99 of any `window_seconds` consecutive seconds, and the first of them.
  std::pair<double, int> FindWorstWindow(int window_seconds, int first_second = 0,
                                         int end_second = INT32_MAX) const;
};

// Percent. 100 if there was no access.
double GetHitPercent(const ServerSecond& server);

// Called at the end of each second, so it must return quickly. Returning false ends the load early.
using SecondObserver = std::function<bool(int second_index, const Second& second)>;

// Prints a line for each second on standard error. No other thread of the process may be at work when it is
// called, because it forks.
LoadResult RunLoad(const Target& target, const LoadPlan& plan, Workload& workload,
                   const SecondObserver& observer = {});

// --processes, or else one for each 3,500 sessions or 7,000 transactions/s, within the CPUs of this process.
int ChooseProcessCount(const BenchOptions& options, int session_count, double rate);

}  // namespace tusker::bench
