// The client machines of one run. They meet in two tables of the database under test, so they need no port
// or credential of their own, and a run works on PostgreSQL too. Nothing is exchanged during the load.
#pragma once

#include <string>
#include <vector>

namespace tusker::bench {

// Every method blocks, and throws std::runtime_error if the other machines do not arrive in time.
class MachineGroup {
 public:
  // Offers `job` until `machine_count - 1` other machines have joined. The leader has the index 0.
  static MachineGroup Lead(const std::string& url, int machine_count, const std::string& job);
  static MachineGroup Join(const std::string& url);

  int GetMachineIndex() const { return machine_index_; }
  const std::string& GetJob() const { return job_; }

  // Waits until every machine has called it. Returns the common start on this machine's monotonic clock. It
  // is derived from the server's clock, so the machines' own clocks need not agree.
  int64_t AgreeOnStart() const;

  void SendResult(std::string_view result) const;
  // For the leader: the results of the other machines.
  std::vector<std::string> CollectResults() const;

 private:
  MachineGroup(std::string url, std::string run_id, int machine_index, std::string job)
      : url_(std::move(url)),
        run_id_(std::move(run_id)),
        machine_index_(machine_index),
        job_(std::move(job)) {}

  std::string url_;
  std::string run_id_;  // Random, so that a straggler of an earlier run cannot take part in this one.
  int machine_index_;
  std::string job_;
};

}  // namespace tusker::bench
