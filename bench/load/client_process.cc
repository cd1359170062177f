#include "bench/load/client_process.h"

#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <thread>

#include "common/units.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

// Across a network, opening a session mostly waits for its 18 round trips.
constexpr int kConnectorThreadCount = 8;
constexpr int kMinConnectorCpuCount = 2;
constexpr int64_t kPollDurationNs = 200 * kMicrosecond;
constexpr int64_t kOverdueDelayNs = kSecond;
constexpr int64_t kConnectorPollIntervalNs = 20 * kMillisecond;
constexpr int64_t kPollIntervalNs = 2 * kMillisecond;
constexpr double kProbesPerTransaction = 0.01;

// Of the CPUs that the user has set aside for the clients, each process takes one for its transactions. Linux
// would otherwise often wake two on the same CPU. If enough CPUs are left over, sessions are opened there.
struct CpuPlan {
  CpuPlan(int process_index, int process_count) {
    sched_getaffinity(0, sizeof all_cpus, &all_cpus);
    transaction_cpus = connector_cpus = all_cpus;
    const int cpu_count = CPU_COUNT(&all_cpus);
    has_own_cpu = cpu_count >= process_count && cpu_count < sysconf(_SC_NPROCESSORS_ONLN);
    for (int cpu = 0, index = 0; has_own_cpu && cpu < CPU_SETSIZE; ++cpu) {
      if (!CPU_ISSET(cpu, &all_cpus)) continue;
      if (index != process_index) CPU_CLR(cpu, &transaction_cpus);
      if (index++ < process_count && cpu_count >= process_count + kMinConnectorCpuCount)
        CPU_CLR(cpu, &connector_cpus);
    }
  }

  bool has_own_cpu;
  cpu_set_t all_cpus;
  cpu_set_t transaction_cpus;
  cpu_set_t connector_cpus;
};

class ClientProcess {
 public:
  explicit ClientProcess(const ClientAssignment& assignment)
      : assignment_(assignment),
        cpus_(assignment.process_index, assignment.plan.process_count),
        share_index_(assignment.plan.machine_index * assignment.plan.process_count +
                     assignment.process_index),
        share_count_(assignment.plan.machine_count * assignment.plan.process_count),
        random_((uint64_t{assignment.plan.seed} << 32) + share_index_ + 1) {}

  [[noreturn]] void Run() {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_TIMERSLACK, 1000);
    io::PreallocateDescriptorTable();
    for (int index = 0; index < kConnectorThreadCount; ++index) {
      std::thread([this] { OpenSessions(/*is_fallback=*/false); }).detach();
    }
    std::thread([this] { OpenSessions(/*is_fallback=*/true); }).detach();
    sched_setaffinity(0, sizeof(cpu_set_t), &cpus_.transaction_cpus);
    // Waking a sleeping virtual CPU takes about 40 us, which would count as the server's latency.
    if (cpus_.has_own_cpu) loop_.SetPolling(kPollDurationNs);
    loop_.SpawnFiber([this] { GenerateArrivals(); });
    loop_.Run();
    std::_Exit(0);
  }

 private:
  struct Session {
    std::unique_ptr<Connection> connection;
    bool is_idle = false;
    bool is_used = false;
  };
  struct Arrival {
    int64_t time_ns;
    bool is_probe;
  };

  double GetTimeSeconds(int64_t time_ns) const {
    const int64_t start_ns = assignment_.control.start_ns;
    return start_ns == 0 ? 0 : static_cast<double>(time_ns - start_ns) / kSecond;
  }

  ClientSecond& GetSecond(int64_t time_ns) const {
    return assignment_.seconds[std::min<size_t>(GetTimeSeconds(time_ns), assignment_.seconds.size() - 1)];
  }

  int GetTargetSessionCount(int64_t delay_ns = 0) const {
    const int total_count =
        assignment_.plan.GetSessionCount(std::max(0.0, GetTimeSeconds(io::GetMonotonicNs() - delay_ns)));
    return (total_count + share_count_ - 1 - share_index_) / share_count_;
  }

  // SCRAM costs libpq 4 to 7 ms of CPU, which must not delay the transactions of other sessions. Only
  // SCHED_IDLE gives way at once, but it starves on a busy machine. So a fallback thread opens the sessions
  // that are overdue, including those that a starved thread has claimed. The surplus is closed.
  void OpenSessions(bool is_fallback) {
    pthread_setname_np(pthread_self(), "connector");
    if (!is_fallback) sched_setaffinity(0, sizeof(cpu_set_t), &cpus_.connector_cpus);
    const sched_param no_priority{};
    sched_setscheduler(0, is_fallback ? SCHED_BATCH : SCHED_IDLE, &no_priority);
    while (true) {
      int count = claimed_session_count_;
      if ((is_fallback ? connected_session_count_ >= GetTargetSessionCount(kOverdueDelayNs)
                       : count >= GetTargetSessionCount()) ||
          !claimed_session_count_.compare_exchange_strong(count, count + 1)) {
        io::SleepFor(kConnectorPollIntervalNs);
        continue;
      }
      try {
        const int64_t start_ns = io::GetMonotonicNs();
        auto connection = std::make_unique<Connection>(assignment_.url);
        for (const auto& [name, sql] : assignment_.workload.ListStatements()) connection->Prepare(name, sql);
        if (const int timeout_ms = assignment_.plan.statement_timeout_ms; timeout_ms > 0)
          connection->Execute("SET statement_timeout = " + std::to_string(timeout_ms));
        if (++connected_session_count_ > GetTargetSessionCount()) {
          --connected_session_count_;
          --claimed_session_count_;
          continue;
        }
        loop_.Post([this, connection = std::move(connection),
                    latency_ns = io::GetMonotonicNs() - start_ns]() mutable {
          assignment_.report.connect_latencies.Add(latency_ns);
          assignment_.report.last_connect_ns = io::GetMonotonicNs();
          assignment_.report.tls_session_count += PQsslInUse(connection->GetHandle());
          AddSession(std::move(connection));
        });
      } catch (const SqlError& error) {
        loop_.Post([this, error] { CountError(error.sqlstate, error.what()); });
        --claimed_session_count_;
        io::SleepFor(100 * kMillisecond);
      }
    }
  }

  void AddSession(std::unique_ptr<Connection> connection) {
    const size_t index = sessions_.size();
    connection->AttachToLoop(loop_, [this, index] {
      loop_.Post([this, index] {
        if (!sessions_[index].is_idle) return;
        ++assignment_.report.idle_disconnect_count;
        DropSession(index);
      });
    });
    sessions_.push_back({std::move(connection)});
    ++assignment_.report.open_session_count;
    loop_.StartFiber([this, index] { ServeArrivals(index); });
  }

  void DropSession(size_t index) {
    sessions_[index] = {};
    --assignment_.report.open_session_count;
    ++assignment_.report.disconnect_count;
    --connected_session_count_;
    --claimed_session_count_;
  }

  void GenerateArrivals() {
    while (assignment_.report.open_session_count < GetTargetSessionCount()) io::SleepFor(kPollIntervalNs);
    assignment_.report.is_ready = true;
    while (assignment_.control.start_ns == 0) io::SleepFor(kPollIntervalNs);

    // A Poisson process with a changing rate, by thinning one at the highest rate.
    const LoadPlan& plan = assignment_.plan;
    double max_rate = 1000;
    for (const Phase& phase : plan.phases) max_rate = std::max({max_rate, phase.start_rate, phase.end_rate});
    const double probe_ratio = assignment_.workload.HasProbes() ? kProbesPerTransaction : 0;
    std::exponential_distribution<double> gap_seconds(max_rate * (1 + probe_ratio) / share_count_);
    std::bernoulli_distribution is_probe(probe_ratio / (1 + probe_ratio));
    for (double time = 0;
         (time += gap_seconds(random_)) < plan.GetDurationSeconds() && !assignment_.control.is_stopping;) {
      const bool arrives = std::uniform_real_distribution<double>(0, max_rate)(random_) < plan.GetRate(time);
      const int64_t arrival_ns = assignment_.control.start_ns + static_cast<int64_t>(time * kSecond);
      const int64_t delay_ns = arrival_ns - io::GetMonotonicNs();
      if (delay_ns > (arrives ? 0 : 10 * kMillisecond)) io::SleepFor(delay_ns);
      if (arrives) Dispatch({arrival_ns, is_probe(random_)});
    }
    for (; running_count_ > 0 || !arrivals_.empty() || !assignment_.control.is_stopping;
         io::SleepFor(kPollIntervalNs)) {
      ExpireArrivals();
    }
    loop_.Stop();
  }

  void Dispatch(Arrival arrival) {
    GetSecond(arrival.time_ns).dispatch_delays.Add(io::GetMonotonicNs() - arrival.time_ns);
    arrivals_.push_back(arrival);
    while (!idle_indexes_.empty()) {
      const size_t index = idle_indexes_.front();
      idle_indexes_.pop_front();
      if (std::exchange(sessions_[index].is_idle, false))
        return loop_.StartFiber([this, index] { ServeArrivals(index); });
    }
    ExpireArrivals();
    io::YieldIfNeeded();
  }

  void ExpireArrivals() {
    const int64_t max_delay_ns = assignment_.plan.max_queue_delay_ns;
    for (; !arrivals_.empty() && io::GetMonotonicNs() - arrivals_.front().time_ns > max_delay_ns;
         arrivals_.pop_front()) {
      if (arrivals_.front().is_probe) continue;
      GetSecond(arrivals_.front().time_ns).reads.Add(max_delay_ns);
      ++GetSecond(arrivals_.front().time_ns).error_count;
      CountError("not_started", "no session became free in time");
    }
  }

  void ServeArrivals(size_t index) {
    ++running_count_;
    Connection& connection = *sessions_[index].connection;
    while (!arrivals_.empty() && connection.IsOpen()) {
      const Arrival arrival = arrivals_.front();
      arrivals_.pop_front();
      assignment_.report.used_session_count += !std::exchange(sessions_[index].is_used, true);
      RunTransaction({connection, random_, index, GetTimeSeconds(arrival.time_ns), assignment_.process_index},
                     arrival);
    }
    --running_count_;
    if (!connection.IsOpen()) return DropSession(index);
    sessions_[index].is_idle = true;
    idle_indexes_.push_back(index);
  }

  void RunTransaction(TransactionContext context, Arrival arrival) {
    bool has_succeeded = false;
    try {
      arrival.is_probe ? assignment_.workload.RunProbe(context)
                       : assignment_.workload.RunTransaction(context);
      has_succeeded = true;
    } catch (const SqlError& error) {
      // A conflict has the same SQLSTATE, and must still fail a run that expects a crash.
      const std::string_view message = error.what();
      const bool is_crash_rollback =
          error.sqlstate == "40001" && message.find("compute process ended") != std::string_view::npos;
      CountError(is_crash_rollback ? "crash_rollback" : error.sqlstate, message);
    } catch (const WrongAnswer& error) {
      CountError("wrong_answer", error.what());
    }
    const int64_t end_ns = io::GetMonotonicNs();
    ClientSecond& second = GetSecond(arrival.time_ns);
    if (arrival.is_probe) {
      second.probes.Add(end_ns - arrival.time_ns);
    } else {
      (context.is_write ? second.writes : second.reads).Add(end_ns - arrival.time_ns);
      if (has_succeeded && context.is_write)
        GetSecond(end_ns).commit_milliseconds.set((end_ns - assignment_.control.start_ns) % kSecond /
                                                  kMillisecond);
      if (const int timeout_ms = assignment_.plan.statement_timeout_ms;
          has_succeeded && timeout_ms > 0 && end_ns - arrival.time_ns > timeout_ms * kMillisecond) {
        CountError("too_late", "the transaction succeeded after the timeout");
        has_succeeded = false;
      }
      ++(has_succeeded ? GetSecond(end_ns).completed_count : second.error_count);
    }
    try {
      if (context.connection.IsInTransaction()) context.connection.Execute("ROLLBACK");
    } catch (const SqlError& error) {
      CountError(error.sqlstate, error.what());
    }
  }

  void CountError(const std::string& code, std::string_view message) {
    for (ClientReport::ErrorCount& entry : assignment_.report.errors) {
      if (entry.count == 0) {
        code.copy(entry.code, sizeof entry.code - 1);
        message.substr(0, message.find('\n')).copy(entry.first_message, sizeof entry.first_message - 1);
      }
      if (code != entry.code) continue;
      ++entry.count;
      return;
    }
  }

  const ClientAssignment& assignment_;
  const CpuPlan cpus_;
  const int share_index_;  // Among the client processes of all machines.
  const int share_count_;
  io::SystemLoop loop_;
  std::mt19937_64 random_;
  std::atomic<int> claimed_session_count_{0};  // Open, or being opened.
  std::atomic<int> connected_session_count_{0};
  std::vector<Session> sessions_;
  std::deque<size_t> idle_indexes_;  // Used in turn, so that every session takes part.
  std::deque<Arrival> arrivals_;
  int running_count_ = 0;
};

}  // namespace

void RunClientProcess(const ClientAssignment& assignment) { ClientProcess(assignment).Run(); }

}  // namespace tusker::bench
