#include "bench/load/load_run.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "bench/load/client_process.h"
#include "bench/load/shared_memory.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int64_t kPollIntervalNs = 10 * kMillisecond;
constexpr int64_t kReadyTimeoutNs = 300 * kSecond;
constexpr int64_t kFinishTimeoutNs = 120 * kSecond;
constexpr int kLinesPerHeader = 40;

// The client processes, and the memory that they report in.
class Clients {
 public:
  Clients(const Target& target, const LoadPlan& plan, Workload& workload)
      : second_count_(plan.GetDurationSeconds() + 1),
        reports_(plan.process_count),
        seconds_(plan.process_count * second_count_) {
    std::fflush(nullptr);
    for (int index = 0; index < plan.process_count; ++index) {
      const int pid = fork();
      if (pid < 0) throw std::runtime_error("cannot start a client process");
      if (pid == 0) {
        RunClientProcess({plan.session_url.empty() ? target.GetUrl() : plan.session_url,
                          plan,
                          workload,
                          index,
                          control_[0],
                          reports_[index],
                          {&seconds_[index * second_count_], second_count_}});
      }
      pids_.push_back(pid);
    }
  }

  ~Clients() {
    for (const int pid : pids_) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
  }

  const std::vector<int>& GetPids() const { return pids_; }

  void WaitUntilReady() const {
    const int64_t deadline_ns = io::GetMonotonicNs() + kReadyTimeoutNs;
    for (size_t index = 0; index < reports_.size(); ++index) {
      for (const ClientReport& report = reports_[index]; !report.is_ready; io::SleepFor(kPollIntervalNs)) {
        if (report.errors[0].count > 0)
          throw std::runtime_error(fmt::format("cannot open a session: {}", report.errors[0].first_message));
        if (io::GetMonotonicNs() > deadline_ns) throw std::runtime_error("the sessions did not open in time");
      }
    }
  }

  void Start(int64_t start_ns) { control_->start_ns = start_ns; }

  void Finish() {
    control_->is_stopping = true;
    const int64_t deadline_ns = io::GetMonotonicNs() + kFinishTimeoutNs;
    while (!pids_.empty()) {
      int status = 0;
      if (waitpid(pids_.back(), &status, WNOHANG) != 0) {
        pids_.pop_back();
        if (status != 0)
          throw std::runtime_error(fmt::format("a client process ended with wait status {}", status));
      } else if (io::GetMonotonicNs() > deadline_ns) {
        throw std::runtime_error(fmt::format("transactions were still running {} s after the load ended",
                                             kFinishTimeoutNs / kSecond));
      } else {
        io::SleepFor(kPollIntervalNs);
      }
    }
  }

  int CountOpenSessions() const {
    int count = 0;
    for (size_t index = 0; index < reports_.size(); ++index) count += reports_[index].open_session_count;
    return count;
  }

  // While the load runs, this misses the transactions that are still in flight.
  void ReadSecond(size_t second_index, Second& second) const {
    second.reads = second.writes = second.dispatch_delays = second.probes = {};
    second.completed_count = second.error_count = 0;
    for (size_t index = 0; index < reports_.size(); ++index) {
      const ClientSecond& client = seconds_[index * second_count_ + second_index];
      second.reads.Merge(client.reads);
      second.dispatch_delays.Merge(client.dispatch_delays);
      second.writes.Merge(client.writes);
      second.probes.Merge(client.probes);
      second.completed_count += client.completed_count;
      second.error_count += client.error_count;
      second.commit_milliseconds |= client.commit_milliseconds;
    }
  }

  void ReadTotals(LoadResult& result) const {
    for (size_t index = 0; index < reports_.size(); ++index) {
      result.disconnect_count += reports_[index].disconnect_count;
      result.idle_disconnect_count += reports_[index].idle_disconnect_count;
      result.tls_session_count += reports_[index].tls_session_count;
      result.last_connect_delay_ns =
          std::max(result.last_connect_delay_ns, reports_[index].last_connect_ns - result.start_ns);
      result.connect_latencies.Merge(reports_[index].connect_latencies);
      result.used_session_count += reports_[index].used_session_count;
      for (const ClientReport::ErrorCount& error : reports_[index].errors) {
        if (error.count == 0) continue;
        result.errors[error.code].count += error.count;
        result.errors[error.code].first_message = error.first_message;
      }
    }
  }

 private:
  const size_t second_count_;
  SharedArray<LoadControl> control_;
  SharedArray<ClientReport> reports_;
  SharedArray<ClientSecond> seconds_;
  std::vector<int> pids_;
};

void PrintSecond(int index, const Second& second) {
  static constexpr char kFormat[] = "{:>4} {:<9}{:>9}{:>8}{:>8}{:>9}{:>7}{:>6}{:>9}{:>8}{:>7}{:>6}  {}\n";
  if (index % kLinesPerHeader == 0) {
    fmt::print(stderr, kFormat, "s", "phase", "sessions", "txn/s", "p50 ms", "p99 ms", "errors", "units",
               "pool MiB", "set MiB", "hit %", "cores", "resize");
  }
  const ServerSecond& server = second.server;
  const Histogram latencies = second.GetAllLatencies();
  const auto compute = server.cpu_cores.find("compute");
  fmt::print(stderr, kFormat, index, second.phase, second.session_count, second.completed_count,
             fmt::format("{:.2f}", latencies.GetQuantileMs(0.5)),
             fmt::format("{:.2f}", latencies.GetQuantileMs(0.99)), second.error_count, server.units,
             server.buffer_pool_bytes / kMiB, server.working_set_bytes / kMiB,
             fmt::format("{:.1f}", GetHitPercent(server)),
             compute == server.cpu_cores.end() ? "-" : fmt::format("{:.1f}", compute->second),
             server.resize_state);
}

}  // namespace

Histogram Second::GetAllLatencies() const {
  Histogram latencies = reads;
  latencies.Merge(writes);
  return latencies;
}

void Second::AddTransactions(const Second& other) {
  completed_count += other.completed_count;
  error_count += other.error_count;
  reads.Merge(other.reads);
  writes.Merge(other.writes);
  dispatch_delays.Merge(other.dispatch_delays);
  probes.Merge(other.probes);
}

void LoadResult::AddMachine(const LoadResult& other) {
  for (size_t index = 0; index < seconds.size(); ++index) {
    seconds[index].session_count += other.seconds.at(index).session_count;
    seconds[index].AddTransactions(other.seconds[index]);
  }
  for (const auto& [code, error] : other.errors)
    errors[code] = {errors[code].count + error.count, error.first_message};
  disconnect_count += other.disconnect_count;
  used_session_count += other.used_session_count;
  connect_latencies.Merge(other.connect_latencies);
  idle_disconnect_count += other.idle_disconnect_count;
  tls_session_count += other.tls_session_count;
  last_connect_delay_ns = std::max(last_connect_delay_ns, other.last_connect_delay_ns);
}

int LoadResult::FindLongestCommitGapMs(int first_second) const {
  int longest_gap_ms = 0;
  int gap_ms = 0;
  for (size_t index = first_second; index < seconds.size(); ++index) {
    const auto& has_commit = seconds[index].commit_milliseconds;
    for (size_t millisecond = 0; millisecond < has_commit.size(); ++millisecond) {
      gap_ms = has_commit[millisecond] ? 0 : gap_ms + 1;
      longest_gap_ms = std::max(longest_gap_ms, gap_ms);
    }
  }
  return longest_gap_ms;
}

Second LoadResult::Merge(int first_second, int end_second) const {
  Second sum;
  first_second = std::max(first_second, 0);
  end_second = std::min(end_second, static_cast<int>(seconds.size()));
  for (int index = first_second; index < end_second; ++index) {
    const Second& second = seconds[index];
    sum.session_count = std::max(sum.session_count, second.session_count);
    sum.AddTransactions(second);
    ServerSecond& server = sum.server;
    server.units = second.server.units;
    server.max_units = std::max(server.max_units, second.server.max_units);
    server.page_hit_count += second.server.page_hit_count;
    server.page_miss_count += second.server.page_miss_count;
    server.unit_seconds += second.server.unit_seconds;
    server.max_memory_bytes = std::max(server.max_memory_bytes, second.server.max_memory_bytes);
    server.max_cap_fraction = std::max(server.max_cap_fraction, second.server.max_cap_fraction);
    server.max_gateway_memory_bytes =
        std::max(server.max_gateway_memory_bytes, second.server.max_gateway_memory_bytes);
    server.stolen_cpu_seconds += second.server.stolen_cpu_seconds;
    for (const auto& [name, value] : second.server.io) server.io[name] += value;
    for (const auto& [tier, cores] : second.server.cpu_cores)
      server.cpu_cores[tier] += cores / (end_second - first_second);
  }
  return sum;
}

std::pair<double, int> LoadResult::FindWorstWindow(int window_seconds, int first_second,
                                                   int end_second) const {
  end_second = std::min(end_second, static_cast<int>(seconds.size()));
  std::pair<double, int> worst(0, first_second);
  for (int index = first_second; index == first_second || index + window_seconds <= end_second; ++index) {
    const double p99_ms =
        Merge(index, std::min(index + window_seconds, end_second)).GetAllLatencies().GetQuantileMs(0.99);
    if (p99_ms > worst.first) worst = {p99_ms, index};
  }
  return worst;
}

double GetHitPercent(const ServerSecond& server) {
  const int64_t access_count = server.page_hit_count + server.page_miss_count;
  return access_count == 0
             ? 100
             : 100.0 * static_cast<double>(server.page_hit_count) / static_cast<double>(access_count);
}

LoadResult RunLoad(const Target& target, const LoadPlan& plan, Workload& workload,
                   const SecondObserver& observer) {
  Clients clients(target, plan, workload);
  Monitor monitor(target, clients.GetPids());
  clients.WaitUntilReady();
  const int64_t start_ns = plan.choose_start_ns ? plan.choose_start_ns() : io::GetMonotonicNs();
  clients.Start(start_ns);
  io::SleepFor(std::max<int64_t>(0, start_ns - io::GetMonotonicNs()));
  monitor.TakeSecond();

  LoadResult result;
  result.start_ns = start_ns;
  for (int index = 0; index < plan.GetDurationSeconds(); ++index) {
    io::SleepFor(start_ns + (index + 1) * kSecond - io::GetMonotonicNs());
    Second& second =
        result.seconds.emplace_back(Second{plan.GetPhase(index).name, clients.CountOpenSessions()});
    second.server = monitor.TakeSecond();
    clients.ReadSecond(index, second);
    PrintSecond(index, second);
    if (observer && !observer(index, second)) break;
  }
  clients.Finish();
  for (size_t index = 0; index < result.seconds.size(); ++index)
    clients.ReadSecond(index, result.seconds[index]);
  clients.ReadTotals(result);
  return result;
}

int ChooseProcessCount(const BenchOptions& options, int session_count, double rate) {
  if (options.process_count > 0) return options.process_count;
  session_count /= options.machine_count;
  rate /= options.machine_count;
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  const int desired_count =
      std::max({2, (session_count + 3499) / 3500, static_cast<int>(std::ceil(rate / 7000))});
  // Whatever the CPUs, a process stays well under the limit of open files.
  return std::max({2, std::min(desired_count, CPU_COUNT(&cpus)), (session_count + 14999) / 15000});
}

}  // namespace tusker::bench
