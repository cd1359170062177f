// One process of the open-loop load generator.
#pragma once

#include <atomic>
#include <bitset>
#include <span>

#include "bench/load/histogram.h"
#include "bench/load/workload.h"

namespace tusker::bench {

// Transactions by the second of their intended start, which is also where their latency counts from.
struct ClientSecond {
  Histogram reads;
  Histogram writes;
  Histogram dispatch_delays;
  Histogram probes;
  uint32_t error_count;
  uint32_t completed_count;               // Successes by the second of their end.
  std::bitset<1000> commit_milliseconds;  // Those in which a write succeeded.
};

// In shared memory. Only the client process writes it.
struct ClientReport {
  struct ErrorCount {
    char code[16];  // A SQLSTATE, "crash_rollback", "wrong_answer", "too_late" or "not_started".
    char first_message[240];
    uint64_t count;
  };

  std::atomic<bool> is_ready;  // The first phase's sessions are open.
  std::atomic<int> open_session_count;
  uint64_t used_session_count;
  uint64_t disconnect_count;
  uint64_t idle_disconnect_count;
  uint64_t tls_session_count;
  int64_t last_connect_ns;
  Histogram connect_latencies;  // Until the session's statements are prepared.
  ErrorCount errors[32];
};

// In shared memory. Only the parent writes it.
struct LoadControl {
  std::atomic<int64_t> start_ns;  // Zero until every process is ready.
  std::atomic<bool> is_stopping;
};

struct ClientAssignment {
  const std::string& url;
  const LoadPlan& plan;
  Workload& workload;
  int process_index;
  const LoadControl& control;
  ClientReport& report;
  std::span<ClientSecond> seconds;
};

// Call it in a forked child. Exits the process.
[[noreturn]] void RunClientProcess(const ClientAssignment& assignment);

}  // namespace tusker::bench
