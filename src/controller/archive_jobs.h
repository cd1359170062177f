#pragma once

#include <functional>
#include <map>

#include "archive/monitored_backend.h"
#include "io/fiber.h"
#include "io/sync.h"

namespace tusker::controller {

// Reads of the archive that can outlast an API request. Each runs on a fiber of its own and changes nothing.
// Only a request that waits for a job gets its result, so nothing follows from one whose client has given up.
template <typename Value>
class ArchiveJobs {
 public:
  using Work = std::function<absl::StatusOr<Value>(const std::shared_ptr<archive::Backend>&)>;
  struct Poll {
    std::optional<absl::StatusOr<Value>> result;  // Absent while the job runs.
    bool has_progressed = false;                  // The archive has answered one of its reads meanwhile.
  };

  ArchiveJobs(std::shared_ptr<archive::Backend> backend, int64_t outage_timeout_ns)
      : backend_(std::move(backend)), outage_timeout_ns_(outage_timeout_ns) {}

  // Starts `work`, unless the job of `key` exists, and parks for at most `timeout_ns`. A result is returned
  // once.
  Poll PollJob(const std::string& key, int64_t timeout_ns, Work work) {
    const std::shared_ptr<Job> job = jobs_.contains(key) ? jobs_.at(key) : StartJob(key, std::move(work));
    const uint64_t read_count = job->backend->GetCompletedReadCount();
    job->poll_deadline_ns = io::GetMonotonicNs() + timeout_ns;
    if (!job->finished.WaitUntil(job->poll_deadline_ns))
      return {std::nullopt, job->backend->GetCompletedReadCount() > read_count};
    RemoveJob(key, job);
    return {job->result};
  }

 private:
  // A job that nobody has polled for this long is cancelled.
  static constexpr int64_t kAbandonmentTimeoutNs = 15 * kSecond;

  struct Job {
    std::shared_ptr<archive::MonitoredBackend> backend;
    int64_t poll_deadline_ns = 0;
    absl::StatusOr<Value> result;
    io::Event finished;
    io::Event removed;
  };

  std::shared_ptr<Job> StartJob(const std::string& key, Work work) {
    auto job = jobs_[key] = std::make_shared<Job>();
    job->backend = std::make_shared<archive::MonitoredBackend>(backend_, outage_timeout_ns_);
    io::EventLoop::GetCurrent()->SpawnFiber([job, work = std::move(work)] {
      job->result = work(job->backend);
      job->finished.Set();
    });
    io::EventLoop::GetCurrent()->SpawnFiber([this, key, job] {
      while (!job->removed.WaitUntil(job->poll_deadline_ns + kAbandonmentTimeoutNs)) {
        if (io::GetMonotonicNs() >= job->poll_deadline_ns + kAbandonmentTimeoutNs) RemoveJob(key, job);
      }
    });
    return job;
  }

  void RemoveJob(const std::string& key, const std::shared_ptr<Job>& job) {
    if (job->removed.IsSet()) return;
    job->backend->Cancel();
    job->removed.Set();
    jobs_.erase(key);
  }

  const std::shared_ptr<archive::Backend> backend_;
  const int64_t outage_timeout_ns_;
  std::map<std::string, std::shared_ptr<Job>> jobs_;
};

}  // namespace tusker::controller
