#include "bench/load/monitor.h"

#include "admin/process_info.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int64_t kStatusIntervalNs = 100 * kMillisecond;
constexpr int64_t kMemoryIntervalNs = 10 * kMillisecond;
constexpr char kStatusQuery[] =
    "SELECT units, resize_state, resize_reason, buffer_pool_bytes, working_set_bytes, memory_cap_bytes, "
    "page_hits, "
    "page_misses, unit_seconds, buffer_pool_limit_bytes, clock_timestamp() FROM tusker_status";
constexpr char kPeakUnitsQuery[] =
    "SELECT coalesce(max(new_units), 1) FROM tusker_resize_history WHERE resized_at >= $1";

}  // namespace

Monitor::Monitor(const Target& target, const std::vector<int>& client_pids)
    : target_(target),
      client_pids_(client_pids),
      compute_pid_(target.GetComputePid()),
      status_thread_([this] { PollStatus(); }),
      memory_thread_([this] { SampleMemory(); }) {}

Monitor::~Monitor() {
  is_stopping_ = true;
  status_thread_.join();
  memory_thread_.join();
}

void Monitor::PollStatus() {
  while (!is_stopping_) {
    try {
      Connection connection(target_.GetUrl());
      compute_pid_ = target_.GetComputePid();
      for (bool is_first = true; !is_stopping_; is_first = false) {
        RecordStatus(connection, is_first);
        io::SleepFor(kStatusIntervalNs);
        // The session survives a move to another process.
        if (compute_pid_ != 0 && !admin::ReadProcessInfo(compute_pid_)) break;
      }
    } catch (const std::runtime_error& error) {
      const auto* sql_error = dynamic_cast<const SqlError*>(&error);
      if (sql_error != nullptr && sql_error->sqlstate == "42P01") return;  // The server is not Tusker.
      io::SleepFor(kStatusIntervalNs);
    }
  }
}

void Monitor::RecordStatus(Connection& connection, bool is_new_process) {
  std::unique_lock lock(mutex_);
  const int64_t memory_bytes = std::exchange(unchecked_memory_bytes_, 0);
  lock.unlock();
  const QueryResult status = connection.Execute(kStatusQuery);
  lock.lock();
  // Samples that were taken while the query ran may belong to a later size, so they wait for the next poll.
  const int64_t deferred_memory_bytes =
      std::exchange(deferred_memory_bytes_, std::exchange(unchecked_memory_bytes_, 0));
  current_.units = static_cast<int>(status.GetInteger(0, 0));
  current_.max_units = std::max(current_.max_units, current_.units);
  current_.resize_state = status.GetText(0, 1);
  current_.resize_reason = status.GetText(0, 2);
  current_.buffer_pool_bytes = status.GetInteger(0, 3);
  current_.working_set_bytes = status.GetInteger(0, 4);
  current_.memory_cap_bytes = status.GetInteger(0, 5);
  const int64_t hit_count = status.GetInteger(0, 6) - std::exchange(last_hit_count_, status.GetInteger(0, 6));
  const int64_t miss_count =
      status.GetInteger(0, 7) - std::exchange(last_miss_count_, status.GetInteger(0, 7));
  const double total_unit_seconds = std::atof(status.GetText(0, 8));
  const double unit_seconds = total_unit_seconds - std::exchange(last_unit_seconds_, total_unit_seconds);
  const Poll first_poll =
      std::exchange(polls_[0], std::exchange(polls_[1], {status.GetText(0, 10), status.GetInteger(0, 5)}));
  // A crash can lose the latest counts.
  if (is_new_process || hit_count < 0 || miss_count < 0) {
    polls_[0] = {};
    return;
  }
  current_.page_hit_count += hit_count;
  current_.page_miss_count += miss_count;
  current_.unit_seconds += unit_seconds;
  const auto compare_with_cap = [&](int64_t sample_bytes, const Poll& preceding_poll) {
    int64_t cap_bytes = std::max({preceding_poll.cap_bytes, polls_[0].cap_bytes, polls_[1].cap_bytes});
    if (sample_bytes > cap_bytes) {
      // The size may have risen and fallen again between two polls.
      const UnitScale scale{status.GetInteger(0, 9) / std::max(2, current_.units)};
      lock.unlock();
      const QueryResult peak = connection.ExecuteUnnamed(kPeakUnitsQuery, {preceding_poll.time});
      cap_bytes = std::max(cap_bytes, scale.GetMemoryCapBytes(static_cast<int>(peak.GetInteger())));
      lock.lock();
    }
    current_.max_cap_fraction = std::max(current_.max_cap_fraction,
                                         static_cast<double>(sample_bytes) / static_cast<double>(cap_bytes));
  };
  compare_with_cap(memory_bytes, polls_[0]);
  compare_with_cap(deferred_memory_bytes, first_poll.time.empty() ? polls_[0] : first_poll);
}

void Monitor::SampleMemory() {
  for (; !is_stopping_; io::SleepFor(kMemoryIntervalNs)) {
    // Under the lock, so that a sample is never compared with caps that were both read after it.
    const std::lock_guard lock(mutex_);
    const int64_t memory_bytes = admin::ReadMemoryBytes(compute_pid_);
    current_.max_memory_bytes = std::max(current_.max_memory_bytes, memory_bytes);
    unchecked_memory_bytes_ = std::max(unchecked_memory_bytes_, memory_bytes);
  }
}

ServerSecond Monitor::TakeSecond() {
  std::unique_lock lock(mutex_);
  ServerSecond second = current_;
  current_.max_units = current_.units;
  current_.page_hit_count = current_.page_miss_count = current_.max_memory_bytes = 0;
  current_.unit_seconds = current_.max_cap_fraction = 0;
  lock.unlock();

  std::multimap<std::string, int> pids = target_.ListNodePids();
  pids.emplace("compute", compute_pid_);
  for (const int pid : client_pids_) pids.emplace("client", pid);
  const int64_t now_ns = io::GetMonotonicNs();
  const double interval_seconds =
      static_cast<double>(now_ns - std::exchange(last_take_ns_, now_ns)) / kSecond;
  const double stolen_cpu_seconds = ReadStolenCpuSeconds();
  second.stolen_cpu_seconds =
      stolen_cpu_seconds - std::exchange(last_stolen_cpu_seconds_, stolen_cpu_seconds);
  const auto add_increments = [&](const SystemCounters& counters, SystemCounters& last_counters) {
    for (const auto& [name, value] : counters)
      second.io[name] += value - std::exchange(last_counters.try_emplace(name, value).first->second, value);
  };
  add_increments(ReadDiskCounters(), last_disk_counters_);
  for (const auto& [role, pid] : pids) {
    if (role == "storage") add_increments(ReadStorageCounters(pid), last_storage_counters_[pid]);
    const std::optional<admin::ProcessInfo> process = admin::ReadProcessInfo(pid);
    if (!process) continue;
    const bool is_control = role == "etcd" || role == "controller" || role == "agent";
    second.cpu_cores[is_control ? "control" : role] +=
        (process->cpu_seconds - std::exchange(last_cpu_seconds_[pid], process->cpu_seconds)) /
        interval_seconds;
    if (role == "gateway")
      second.max_gateway_memory_bytes =
          std::max(second.max_gateway_memory_bytes, admin::ReadMemoryBytes(pid));
  }
  return second;
}

}  // namespace tusker::bench
