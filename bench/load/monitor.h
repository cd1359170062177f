#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "bench/load/connection.h"
#include "bench/load/system_counters.h"
#include "bench/target.h"

namespace tusker::bench {

// The server during one second. Zero where the server is not Tusker, or not on this machine.
struct ServerSecond {
  int units = 0;      // At the end of the second.
  int max_units = 0;  // The largest size that was seen in it.
  std::string resize_state;
  std::string resize_reason;
  int64_t buffer_pool_bytes = 0;
  int64_t working_set_bytes = 0;
  int64_t memory_cap_bytes = 0;
  int64_t page_hit_count = 0;
  int64_t page_miss_count = 0;
  double unit_seconds = 0;
  int64_t max_memory_bytes = 0;  // From /proc, every 10 ms.
  double max_cap_fraction = 0;   // Of a sample, over the largest cap between the polls around it.
  int64_t max_gateway_memory_bytes = 0;
  std::map<std::string, double> cpu_cores;  // By tier.
  double stolen_cpu_seconds = 0;            // Of this machine, for any server.
  SystemCounters io;                        // See ReadDiskCounters and ReadStorageCounters.
};

// Watches a database from outside, on threads of its own.
class Monitor {
 public:
  Monitor(const Target& target, const std::vector<int>& client_pids);
  ~Monitor();

  // Returns what happened since the previous call.
  ServerSecond TakeSecond();

 private:
  struct Poll {
    std::string time;
    int64_t cap_bytes = 0;
  };

  void PollStatus();
  void RecordStatus(Connection& connection, bool is_new_process);
  void SampleMemory();

  const Target& target_;
  const std::vector<int> client_pids_;
  std::atomic<bool> is_stopping_{false};
  std::atomic<int> compute_pid_{0};
  std::map<int, double> last_cpu_seconds_;
  std::map<int, SystemCounters> last_storage_counters_;  // By pid.
  SystemCounters last_disk_counters_;
  double last_stolen_cpu_seconds_ = 0;
  int64_t last_take_ns_ = 0;
  std::array<Poll, 2> polls_;  // The last two. Used only by status_thread_.

  std::mutex mutex_;
  ServerSecond current_;
  int64_t unchecked_memory_bytes_ = 0;  // The largest sample since the last status.
  int64_t deferred_memory_bytes_ = 0;   // The largest sample during the last status query.
  int64_t last_hit_count_ = 0;
  int64_t last_miss_count_ = 0;
  double last_unit_seconds_ = 0;

  std::thread status_thread_;
  std::thread memory_thread_;
};

}  // namespace tusker::bench
