// The storage tier without SQL: one writer and six nodes in this process, on the disk of TMPDIR. The Load
// benchmark with 4,096 MiB needs about 30 GB. docs/storage.md has the results.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "common/check.h"
#include "io/parallel.h"
#include "service/program.h"
#include "storage/testing/local_nodes.h"
#include "volume/testing/local_writer.h"

const char* malloc_conf = tusker::storage::kAllocatorConfiguration;

namespace tusker::volume {
namespace {

using page::Lsn;
using page::PageId;

constexpr storage::VolumeId kVolumeId = 1;
constexpr int64_t kTimeoutNs = 60 * kSecond;
constexpr size_t kPagesPerMiB = kMiB / page::kPageBytes;
constexpr size_t kHotPageCount = 300 * kPagesPerMiB;
// As many bytes of log as the peak of the on-sale benchmark, 8.5 MB/s.
constexpr int64_t kOnSaleCommitsPerSecond = 17000;
constexpr double kCpuLimitCores = 8;
constexpr int64_t kTrafficNs = 12 * kSecond;

double GetElapsedSeconds(int64_t start_ns) {
  return static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond;
}

double GetCpuSeconds(int scope = RUSAGE_SELF) {
  rusage usage{};
  getrusage(scope, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// Production proportions: 64 MiB for redo and cached pages, a fifth of the hot set.
storage::StorageNodeOptions MakeNodeOptions() {
  storage::StorageNodeOptions options{
      .page_thread_count = 2, .background_thread_count = 2, .page_cache_bytes = 24 * kMiB};
  options.SetRedoMemory(40 * kMiB);
  return options;
}

class Latencies {
 public:
  void Add(int64_t start_ns, int64_t end_ns) { samples_.emplace_back(start_ns, end_ns - start_ns); }

  void Report(benchmark::State& state, const std::string& name) const {
    if (samples_.empty()) return;
    std::vector<int64_t> all;
    std::map<int64_t, std::vector<int64_t>> seconds;
    for (const auto& [start_ns, latency_ns] : samples_) {
      all.push_back(latency_ns);
      seconds[(start_ns - samples_.front().first) / kSecond].push_back(latency_ns);
    }
    double worst_ms = 0;
    for (auto& [second, latencies] : seconds) worst_ms = std::max(worst_ms, GetQuantileMs(latencies, 0.99));
    state.counters[name + "_p50_ms"] = GetQuantileMs(all, 0.5);
    state.counters[name + "_p99_ms"] = GetQuantileMs(all, 0.99);
    state.counters[name + "_worst_1s_p99_ms"] = worst_ms;
  }

 private:
  static double GetQuantileMs(std::vector<int64_t>& latencies, double quantile) {
    const auto position = latencies.begin() + static_cast<ptrdiff_t>(quantile * (latencies.size() - 1));
    std::nth_element(latencies.begin(), position, latencies.end());
    return static_cast<double>(*position) / kMillisecond;
  }

  std::deque<std::pair<int64_t, int64_t>> samples_;
};

class Cluster final : public VolumeListener {
 public:
  explicit Cluster(QuorumVolumeOptions options = {},
                   const storage::StorageNodeOptions& node_options = MakeNodeOptions())
      : Cluster(std::make_shared<storage::LocalNodes>(storage::kMemberCount, node_options), kVolumeId,
                std::move(options)) {}

  Cluster(std::shared_ptr<storage::LocalNodes> shared_nodes, storage::VolumeId volume_id,
          QuorumVolumeOptions options)
      : nodes(std::move(shared_nodes)), options_(std::move(options)) {
    options_.volume_id = volume_id;
    options_.generation = 1;
    options_.members = nodes->GetMembers();
    options_.cluster_key = storage::LocalNodes::kClusterKey;
    options_.holds_assignment_lock = true;
    nodes->CreateVolume(volume_id);
    Open();
  }

  void Open() {
    TUSKER_CHECK(writer_.Open(options_, kTimeoutNs).ok());
    GetVolume().SetCpuLimit(kCpuLimitCores);
    GetVolume().AddListener(this);
  }

  Volume& GetVolume() { return writer_.GetVolume(); }
  double GetWriterCpuSeconds() {
    double cpu_seconds = 0;
    io::RunOnFiber(writer_.GetLoop(), [&] { cpu_seconds = GetCpuSeconds(RUSAGE_THREAD); });
    return cpu_seconds;
  }
  // Summed over the nodes.
  std::map<std::string, double> GetCounters() const {
    std::map<std::string, double> sums;
    for (size_t index = 0; index < storage::kMemberCount; ++index) {
      const storage::NodeStatus status = nodes->Call(index, storage::NodeStatusRequest{}).value();
      for (const auto& [name, value] : status.counters) sums[name] += static_cast<double>(value);
    }
    return sums;
  }
  void Flush() {
    TUSKER_CHECK(GetVolume().WaitForCommitPoint(GetVolume().GetAppendedLsn(), io::kNoDeadline));
  }

  void Load(size_t page_count) {
    const std::string content(8000, 'x');
    page_lsns_.resize(page_count);
    std::string redo;
    for (PageId page_id = 0; page_id < page_count; ++page_id) {
      redo.clear();
      page::AppendWriteRecord(redo, page_id, 0, page::kPageHeaderBytes, content, true);
      GetVolume().WaitForLogSpace();
      page_lsns_[page_id] = GetVolume().Append(redo);
    }
    Flush();
  }

  // Four records of about 125 bytes: 99% of them on a hot set of 300 MiB, whose first pages are the busiest.
  // With `is_uniform`, all pages of the hot set are equally busy, and no other page changes.
  Lsn AppendTransaction() {
    std::string redo;
    for (int index = 0; index < 4; ++index) {
      const double fraction = std::uniform_real_distribution<>()(generator_);
      const auto page_id = static_cast<PageId>(!is_uniform && generator_() % 100 == 0
                                                   ? fraction * page_lsns_.size()
                                                   : std::pow(fraction, is_uniform ? 1 : 5) *
                                                         std::min(kHotPageCount, page_lsns_.size()));
      redo.clear();
      page::AppendWriteRecord(redo, page_id, page_lsns_[page_id], 100 + generator_() % 7000,
                              std::string(105, 'y'));
      GetVolume().WaitForLogSpace();
      page_lsns_[page_id] = GetVolume().Append(redo);
    }
    return GetVolume().GetAppendedLsn();
  }

  // Open loop: latencies count from each operation's intended start.
  void RunTraffic(int64_t commits_per_second, int64_t reads_per_second, int64_t duration_ns) {
    const int64_t start_ns = io::GetMonotonicNs();
    int64_t commit_count = 0;
    int64_t read_count = 0;
    for (int64_t elapsed_ns = 0; elapsed_ns < duration_ns; elapsed_ns = io::GetMonotonicNs() - start_ns) {
      for (; commit_count < elapsed_ns * commits_per_second / kSecond; ++commit_count) {
        const Lsn lsn = AppendTransaction();
        const std::lock_guard lock(mutex_);
        waiting_commits_.emplace_back(lsn, start_ns + (commit_count + 1) * kSecond / commits_per_second);
      }
      GetVolume().RequestFlush(GetVolume().GetAppendedLsn());
      for (; read_count < elapsed_ns * reads_per_second / kSecond; ++read_count) {
        StartRead(start_ns + (read_count + 1) * kSecond / reads_per_second);
      }
      io::SleepFor(10 * kMicrosecond);
    }
    Flush();
    while (finished_read_count_ < started_read_count_) io::SleepFor(kMillisecond);
  }

  // Closed loop: keeps the writer's limit of reads in flight for as long as `is_running` is true.
  void RunReadStorm(const std::atomic<bool>& is_running) {
    constexpr int64_t kQueuedReadCount = 1024;
    for (; is_running; io::SleepFor(200 * kMicrosecond)) {
      while (started_read_count_ - finished_read_count_ < kQueuedReadCount) StartRead(io::GetMonotonicNs());
    }
    while (finished_read_count_ < started_read_count_) io::SleepFor(kMillisecond);
  }
  int64_t GetFinishedReadCount() const { return finished_read_count_; }

  void Report(benchmark::State& state) {
    const std::lock_guard lock(mutex_);
    commit_latencies_.Report(state, "commit");
    read_latencies_.Report(state, "read");
  }

  void ResetLatencies() {
    const std::lock_guard lock(mutex_);
    commit_latencies_ = {};
  }

  void WaitUntilCurrent(size_t index) {
    while (nodes->GetVolumeStatus(index, kVolumeId)
               .value_or(storage::VolumeStatus{.is_lagging = true})
               .is_lagging) {
      io::SleepFor(20 * kMillisecond);
    }
  }

  const std::shared_ptr<storage::LocalNodes> nodes;
  bool is_uniform = false;

 private:
  // Half of the reads are of hot pages, which have redo pending.
  void StartRead(int64_t intended_ns) {
    PageId page_id = 0;
    do {
      page_id = generator_() %
                (generator_() % 2 == 0 ? page_lsns_.size() : std::min(kHotPageCount, page_lsns_.size()));
    } while (page_lsns_[page_id] > GetVolume().GetCommitPoint());
    ++started_read_count_;
    GetVolume().ReadPage(
        page_id, page_lsns_[page_id],
        [this, intended_ns, lsn = page_lsns_[page_id]](absl::StatusOr<std::string_view> image) {
          TUSKER_CHECK(image.ok() && page::GetPageLsn(image->data()) >= lsn);
          const std::lock_guard lock(read_mutex_);
          read_latencies_.Add(intended_ns, io::GetMonotonicNs());
          ++finished_read_count_;
        });
  }

  void OnCommitPoint(Lsn commit_point) override {
    const int64_t now_ns = io::GetMonotonicNs();
    const std::lock_guard lock(mutex_);
    for (; !waiting_commits_.empty() && waiting_commits_.front().first <= commit_point;
         waiting_commits_.pop_front()) {
      commit_latencies_.Add(waiting_commits_.front().second, now_ns);
    }
  }

  QuorumVolumeOptions options_;
  std::mt19937_64 generator_{1};
  std::vector<Lsn> page_lsns_;
  int64_t started_read_count_ = 0;
  std::atomic<int64_t> finished_read_count_{0};
  std::mutex mutex_;
  std::deque<std::pair<Lsn, int64_t>> waiting_commits_;  // With their intended start.
  Latencies commit_latencies_;
  std::mutex read_mutex_;
  Latencies read_latencies_;
  LocalWriter writer_;
};

void SerialCommit(benchmark::State& state) {
  Cluster cluster;
  cluster.Load(1024);
  Latencies latencies;
  for (auto _ : state) {
    const int64_t start_ns = io::GetMonotonicNs();
    cluster.AppendTransaction();
    cluster.Flush();
    latencies.Add(start_ns, io::GetMonotonicNs());
  }
  latencies.Report(state, "commit");
}
BENCHMARK(SerialCommit)->Iterations(5000)->UseRealTime()->Unit(benchmark::kMillisecond);

// 10,000 commits/s under other limits of batching.
void Batching(benchmark::State& state) {
  constexpr int64_t kDurationNs = 2 * kSecond;
  Cluster cluster({.min_batch_interval_ns = state.range(0) * kMicrosecond,
                   .max_batch_interval_ns = state.range(0) * kMicrosecond,
                   .max_batches_in_flight = static_cast<int>(state.range(1))});
  cluster.Load(1024);
  cluster.RunTraffic(10000, 0, kSecond / 4);
  cluster.ResetLatencies();
  const double start_cpu_seconds = cluster.GetWriterCpuSeconds();
  for (auto _ : state) cluster.RunTraffic(10000, 0, kDurationNs);
  state.counters["writer_cores"] =
      (cluster.GetWriterCpuSeconds() - start_cpu_seconds) * kSecond / kDurationNs;
  cluster.Report(state);
}
BENCHMARK(Batching)
    ->ArgNames({"interval_us", "in_flight"})
    ->Args({0, 1})
    ->Args({0, 3})
    ->Args({0, 1000})
    ->Args({250, 8})
    ->Args({500, 8})
    ->Args({1000, 8})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

void Reopen(benchmark::State& state) {
  Cluster cluster;
  cluster.Load(64 * kPagesPerMiB);
  for (auto _ : state) cluster.Open();
}
BENCHMARK(Reopen)->Iterations(20)->UseRealTime()->Unit(benchmark::kMillisecond);

// Opens 1,000 of 3,000 volumes, 64 at a time, after all six nodes have restarted. Then restarts one node
// again.
void ColdStart(benchmark::State& state) {
  constexpr size_t kVolumeCount = 3000;
  constexpr size_t kOpenCount = 1000;  // Each takes 12 of this process's 20,000 descriptors.
  service::InitializeProcess("benchmark");
  storage::LocalNodes nodes(storage::kMemberCount, {});
  int64_t start_ns = io::GetMonotonicNs();
  nodes.CreateVolume(1, kVolumeCount);
  state.counters["create_s"] = GetElapsedSeconds(start_ns);
  for (size_t index = 0; index < storage::kMemberCount; ++index) {
    nodes.StopNode(index);
    nodes.StartNode(index);
  }
  memory::Accountant accountant;
  std::vector<std::unique_ptr<QuorumVolume>> volumes(kOpenCount);
  io::LoopThread thread("volume");
  const auto open_volume = [&](size_t index) {
    const QuorumVolumeOptions options{.volume_id = 1 + index,
                                      .generation = 1,
                                      .members = nodes.GetMembers(),
                                      .cluster_key = storage::LocalNodes::kClusterKey};
    volumes[index] =
        QuorumVolume::Open(io::MakeSystemEnvironment(thread.GetLoop()), accountant, options).value();
  };
  const auto wait_until_trusted = [&] {
    while (nodes.Call(0, storage::NodeStatusRequest{})->trusted_volume_count < kOpenCount)
      io::SleepFor(10 * kMillisecond);
  };
  for (auto _ : state)
    io::RunOnFiber(thread.GetLoop(), [&] { io::ForEachConcurrently(kOpenCount, 64, open_volume); });

  wait_until_trusted();
  nodes.StopNode(0);
  io::SleepFor(5 * kSecond);
  start_ns = io::GetMonotonicNs();
  nodes.StartNode(0);
  wait_until_trusted();
  state.counters["readmit_idle_s"] = GetElapsedSeconds(start_ns);
  io::RunOnFiber(thread.GetLoop(), [&] {
    for (const auto& volume : std::exchange(volumes, {})) volume->Close();
  });
}
BENCHMARK(ColdStart)->Iterations(1)->UseRealTime()->Unit(benchmark::kSecond);

// Then wipes one node, and rebuilds it under 10,000 commits/s.
void Load(benchmark::State& state) {
  Cluster cluster;
  for (auto _ : state) {
    int64_t start_ns = io::GetMonotonicNs();
    cluster.Load(state.range(0) * kPagesPerMiB);
    state.counters["load_mib_per_s"] = static_cast<double>(state.range(0)) / GetElapsedSeconds(start_ns);
    uint64_t fetched_page_count = 0;
    for (size_t index = 0; index < storage::kMemberCount; ++index) {
      fetched_page_count += cluster.nodes->GetCounter(index, "fetched_pages_total");
    }
    state.counters["pages_fetched_by_lagging_nodes"] = static_cast<double>(fetched_page_count);

    cluster.nodes->StopNode(0);
    cluster.nodes->WipeNode(0);
    cluster.nodes->StartNode(0);
    start_ns = io::GetMonotonicNs();
    std::atomic<bool> is_rebuilt{false};
    const std::jthread observer([&] {
      cluster.WaitUntilCurrent(0);
      state.counters["rebuild_s"] = GetElapsedSeconds(start_ns);
      is_rebuilt = true;
    });
    while (!is_rebuilt) cluster.RunTraffic(10000, 0, kSecond);
    const auto comparison = cluster.nodes->CompareCopies({0, 1, 2, 3, 4, 5}, kVolumeId);
    TUSKER_CHECK(comparison.ok() && comparison->differing_page_count == 0);
    state.counters["identical_pages"] = static_cast<double>(comparison->page_count);
  }
  cluster.Report(state);
}
BENCHMARK(Load)->ArgName("mib")->Arg(1024)->Arg(4096)->Iterations(1)->Unit(benchmark::kSecond);

enum Disturbance : int64_t { kNoDisturbance, kBulkLoad, kReadStorm, kDeletion };

// The latencies of a volume with 1,000 commits/s and 1,000 reads/s, while another on the same nodes is busy.
void Neighbor(benchmark::State& state) {
  constexpr int64_t kDurationNs = 8 * kSecond;
  constexpr size_t kBusyPageCount = 1024 * kPagesPerMiB;
  constexpr size_t kLoadStepPageCount = 256 * kPagesPerMiB;
  const int64_t disturbance = state.range(0);
  Cluster neighbor;
  neighbor.Load(256 * kPagesPerMiB);
  Cluster busy(neighbor.nodes, kVolumeId + 1, {});
  if (disturbance == kReadStorm || disturbance == kDeletion) busy.Load(kBusyPageCount);
  io::SleepFor(5 * kSecond);
  for (auto _ : state) {
    std::atomic<bool> is_running{true};
    const std::jthread disturber([&] {
      const int64_t start_ns = io::GetMonotonicNs();
      const Lsn start_lsn = busy.GetVolume().GetAppendedLsn();
      while (disturbance == kBulkLoad && is_running) busy.Load(kLoadStepPageCount);
      if (disturbance == kReadStorm) busy.RunReadStorm(is_running);
      for (size_t index = 0; disturbance == kDeletion && index < storage::kMemberCount; ++index) {
        TUSKER_CHECK(busy.nodes->Call(index, storage::DeleteVolumeRequest{kVolumeId + 1}).ok());
      }
      const double seconds = GetElapsedSeconds(start_ns);
      state.counters["busy_mib_per_s"] =
          static_cast<double>(busy.GetVolume().GetAppendedLsn() - start_lsn) / kMiB / seconds;
      state.counters["busy_reads_per_s"] = static_cast<double>(busy.GetFinishedReadCount()) / seconds;
    });
    neighbor.RunTraffic(1000, 1000, kDurationNs);
    is_running = false;
  }
  neighbor.Report(state);
}
BENCHMARK(Neighbor)
    ->ArgName("disturbance")
    ->DenseRange(kNoDisturbance, kDeletion)
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

// Uniform random updates of the hot set. Reports the bytes that the nodes write and read for each byte of
// log, and then their disk reads for each page that they serve.
void RandomUpdates(benchmark::State& state) {
  storage::StorageNodeOptions options = MakeNodeOptions();
  options.max_delta_bytes = state.range(1);
  Cluster cluster({}, options);
  cluster.is_uniform = true;
  cluster.Load(kHotPageCount);
  // Each period writes 6 KB of redo for each page, so the runs have reached their steady size after the
  // first.
  const int64_t period_ns = 480'000 * kSecond / state.range(0);
  cluster.RunTraffic(state.range(0), 0, options.max_delta_bytes > 0 ? period_ns : kSecond);
  cluster.ResetLatencies();

  const auto measure_counters = [&](int64_t reads_per_second, int64_t duration_ns) {
    std::map<std::string, double> increases;
    for (const auto& [name, value] : cluster.GetCounters()) increases[name] -= value;
    cluster.RunTraffic(reads_per_second == 0 ? state.range(0) : 0, reads_per_second, duration_ns);
    for (const auto& [name, value] : cluster.GetCounters()) increases[name] += value;
    return increases;
  };
  for (auto _ : state) {
    const int64_t start_ns = io::GetMonotonicNs();
    const double start_cpu_seconds = GetCpuSeconds();
    const auto counters = measure_counters(0, options.max_delta_bytes > 0 ? 2 * period_ns : period_ns / 2);
    const double log_bytes = counters.at("appended_log_bytes_total");
    state.counters["log_mb_per_s"] = log_bytes / 1e6 / GetElapsedSeconds(start_ns);
    state.counters["cores"] = (GetCpuSeconds() - start_cpu_seconds) / GetElapsedSeconds(start_ns);
    state.counters["write_ratio"] = counters.at("written_blocks_total") * page::kPageBytes / log_bytes;
    state.counters["read_ratio"] = counters.at("read_blocks_total") * page::kPageBytes / log_bytes;
    state.counters["blocks_per_write"] =
        counters.at("written_blocks_total") / counters.at("block_writes_total");
  }
  io::SleepFor(4 * kSecond);  // Lets the last checkpoint end.
  const auto counters = measure_counters(10000, kSecond);
  state.counters["reads_per_page"] = counters.at("block_reads_total") / counters.at("served_pages_total");
  state.counters["stored_mib"] =
      static_cast<double>(cluster.nodes->GetVolumeStatus(0, kVolumeId)->stored_bytes) / kMiB;
  cluster.Report(state);
  TUSKER_CHECK(cluster.nodes->CompareCopies({0, 1, 2, 3, 4, 5}, kVolumeId).value().differing_page_count == 0);
}
BENCHMARK(RandomUpdates)
    ->ArgNames({"commits", "max_delta_bytes"})
    ->ArgsProduct({{40000, kOnSaleCommitsPerSecond}, {0, 2000, 4000, 8000}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

enum Fault : int64_t { kNoFault, kZoneRestart, kPausedNode };

void Traffic(benchmark::State& state) {
  Cluster cluster;
  cluster.Load(1024 * kPagesPerMiB);
  io::SleepFor(3 * kSecond);
  const double start_cpu_seconds = GetCpuSeconds();
  for (auto _ : state) {
    const std::jthread injector([&, fault = state.range(2)] {
      io::SleepFor(kTrafficNs / 8);
      if (fault == kPausedNode) cluster.nodes->PauseNode(0);
      for (size_t index = 0; fault == kZoneRestart && index < 2; ++index) cluster.nodes->StopNode(index);
      io::SleepFor(kTrafficNs / 2);
      if (fault == kPausedNode) cluster.nodes->ResumeNode(0);
      for (size_t index = 0; fault == kZoneRestart && index < 2; ++index) cluster.nodes->StartNode(index);
      const int64_t return_ns = io::GetMonotonicNs();
      cluster.WaitUntilCurrent(0);
      if (fault == kZoneRestart) state.counters["catch_up_s"] = GetElapsedSeconds(return_ns);
    });
    cluster.RunTraffic(state.range(0), state.range(1), kTrafficNs);
  }
  state.counters["cores"] = (GetCpuSeconds() - start_cpu_seconds) * kSecond / kTrafficNs;
  cluster.Report(state);
}
BENCHMARK(Traffic)
    ->ArgNames({"commits", "reads", "fault"})
    ->Args({40000, 0, kNoFault})
    ->Args({40000, 50000, kNoFault})
    ->Args({kOnSaleCommitsPerSecond, 0, kNoFault})
    ->Args({kOnSaleCommitsPerSecond, 50000, kNoFault})
    ->Args({kOnSaleCommitsPerSecond, 1000, kZoneRestart})
    ->Args({kOnSaleCommitsPerSecond, 1000, kPausedNode})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace tusker::volume
