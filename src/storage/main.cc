// tusker-storage: one storage node.
#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "archive/s3/s3_client.h"
#include "common/check.h"
#include "common/log.h"
#include "common/status.h"
#include "io/scheduler_hints.h"
#include "service/data_key_flag.h"
#include "service/metrics.h"
#include "service/program.h"
#include "service/signals.h"
#include "storage/format/data_directory.h"
#include "storage/storage_node.h"

#ifdef TUSKER_HAS_JEMALLOC
#include <jemalloc/jemalloc.h>
#endif

const char* malloc_conf = tusker::storage::kAllocatorConfiguration;

namespace tusker::storage {
namespace {

struct Flags {
  StorageNodeOptions node;
  // Polling saves a wake-up of about 40 us for each request, and costs up to a core. It is off because
  // commits were no faster with it on a shared disk. Try it where a node has its own core and a disk that is
  // faster than a wake-up. See journal/commit-latency.md.
  int64_t poll_us = 0;
  std::string cluster_key_path;
  service::MetricsOptions metrics_options;
};

void AddMebibytesFlag(CLI::App& app, const std::string& name, int64_t& bytes, int64_t min_mib,
                      const std::string& description) {
  app.add_option_function<int64_t>(
         name, [&bytes](int64_t mib) { bytes = mib * kMiB; }, description)
      ->default_str(std::to_string(bytes / kMiB))
      ->check(CLI::Range(min_mib, kMiB));
}

// Beside the log thread, each role gets half of the CPUs. More than this many threads would only wait for the
// disk.
int ChooseThreadCount() {
  constexpr int kMaxThreadCount = 8;
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? std::clamp(CPU_COUNT(&cpus) / 2, 1, kMaxThreadCount)
                                                       : kMaxThreadCount;
}

Flags ParseFlags(int argument_count, char** arguments) {
  Flags flags;
  StorageNodeOptions& node = flags.node;
  CLI::App app("A Tusker storage node", "tusker-storage");
  app.add_option("--name", node.name, "The node's name in the memberships of its volumes")->required();
  app.add_option("--listen", node.listen_address, "host:port for writers, peers and the controller")
      ->required();
  app.add_option("--data-dir", node.data_directory, "The directory of the journal and the pages")->required();
  app.add_option("--cluster-key-file", flags.cluster_key_path, "The file with the cluster key")->required();
  service::AddDataKeyFlag(app, node.data_keys);
  service::AddMetricsFlags(app, flags.metrics_options);
  node.page_thread_count = node.background_thread_count = ChooseThreadCount();
  app.add_option("--page-threads", node.page_thread_count, "Threads that serve page reads")
      ->capture_default_str()
      ->check(CLI::Range(0, 64));
  app.add_option("--background-threads", node.background_thread_count,
                 "Threads for checkpoints, repair and scrubbing")
      ->capture_default_str()
      ->check(CLI::Range(0, 64));
  app.add_option("--max-delta-bytes", node.max_delta_bytes,
                 "A page gets a new image when its stored redo exceeds this")
      ->capture_default_str()
      ->check(CLI::Range(0, 8000));
  AddMebibytesFlag(app, "--redo-memory-mib", node.redo_memory_bytes, 8,
                   "Memory for redo that awaits a checkpoint");
  AddMebibytesFlag(app, "--page-cache-mib", node.page_cache_bytes, 1, "Memory for stored pages");
  AddMebibytesFlag(app, "--journal-mib", node.journal.target_bytes, 64,
                   "The size at which the journal is recycled");
  AddMebibytesFlag(app, "--retained-log-mib", node.retention.max_bytes, 0,
                   "Disk space for checkpointed log, from which lagging copies catch up");
  int64_t retained_log_seconds = node.retention.max_age_ns / kSecond;
  app.add_option("--retained-log-seconds", retained_log_seconds, "How long that log is kept")
      ->capture_default_str()
      ->check(CLI::Range(0, 365 * 24 * 3600));
  AddMebibytesFlag(app, "--shared-log-mib-per-second", node.shared_log_bytes_per_second, 1,
                   "The guaranteed rate of one volume's log while others commit");
  AddMebibytesFlag(app, "--catch-up-log-mib-per-second", node.catch_up_log_bytes_per_second, 1,
                   "The guaranteed rate of one volume's log while one of its copies lags");
  AddMebibytesFlag(app, "--repair-mib-per-second", node.repair_bytes_per_second, 1,
                   "The rate of copying from peers");
  AddMebibytesFlag(app, "--scrub-mib-per-second", node.scrub_bytes_per_second, 1, "The rate of scrubbing");
  int64_t scrub_interval_hours = 24;
  app.add_option("--scrub-interval-hours", scrub_interval_hours, "The time between scrubs; 0 disables them")
      ->capture_default_str()
      ->check(CLI::Range(0, 24 * 365));
  app.add_option("--poll-us", flags.poll_us, "Poll instead of sleeping while the mean idle period is shorter")
      ->capture_default_str()
      ->check(CLI::Range(0, 10000));
  service::ParseFlags(app, argument_count, arguments);

  node.scrub_interval_ns = scrub_interval_hours * 3600 * kSecond;
  node.SetRedoMemory(node.redo_memory_bytes);
  node.retention.max_age_ns = retained_log_seconds * kSecond;
  return flags;
}

// Two processes on one journal would destroy it. The lock lasts as long as the process.
absl::Status LockDataDirectory(const std::string& path) {
  TUSKER_RETURN_IF_ERROR(io::GetSystemDisk().CreateDirectories(path));
  TUSKER_RETURN_IF_ERROR(io::SyncAncestorDirectories(io::GetSystemDisk(), path));
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return MakeErrnoStatus(errno, "open " + path);
  if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
  return absl::FailedPreconditionError("another process is using " + path);
}

std::vector<service::Sample> CollectSamples(const StorageNode& node, const std::string& data_directory) {
  NodeStatus status = node.GetStatus({});
  uint64_t lagging_count = 0;
  uint64_t max_lag_bytes = 0;
  for (const LaggingCopy& copy : status.lagging_copies) {
    lagging_count += copy.is_lagging && copy.has_writer ? 1 : 0;
    max_lag_bytes = std::max(max_lag_bytes, copy.lag_bytes);
  }
  status.counters.insert(status.counters.end(), {{"volumes", status.volume_count},
                                                 {"trusted_volumes", status.trusted_volume_count},
                                                 {"empty_volumes", status.empty_volume_count},
                                                 {"lagging_volumes", lagging_count},
                                                 {"max_lag_bytes", max_lag_bytes},
                                                 {"journal_bytes", status.journal_bytes},
                                                 {"stored_bytes", status.stored_bytes},
                                                 {"disk_full", status.is_disk_full}});
  std::vector<service::Sample> samples;
  for (const auto& [name, value] : status.counters) {
    samples.push_back({"tusker_storage_" + name, static_cast<double>(value)});
  }
  samples.push_back(
      {.name = "tusker_storage_flush_seconds", .histogram = GetLatencyHistogram(Latency::kJournalFlush)});
  service::AddDiskSamples(data_directory, samples);
  archive::AddS3Samples(samples);
  return samples;
}

// Each arena keeps what it has freed for a minute, and they peak at different times. So a thread returns that
// memory early while the process is above `limit_bytes`.
void StartAllocatorPurge([[maybe_unused]] size_t limit_bytes) {
#ifdef TUSKER_HAS_JEMALLOC
  std::thread([limit_bytes] {
    for (uint64_t epoch = 0;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
      size_t resident_bytes = 0;
      size_t value_bytes = sizeof resident_bytes;
      TUSKER_CHECK(mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch) == 0);
      TUSKER_CHECK(mallctl("stats.resident", &resident_bytes, &value_bytes, nullptr, 0) == 0);
      static_assert(MALLCTL_ARENAS_ALL == 4096);
      if (resident_bytes > limit_bytes)
        TUSKER_CHECK(mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0) == 0);
    }
  }).detach();
#endif
}

void Run(int argument_count, char** arguments) {
  Flags flags = ParseFlags(argument_count, arguments);
  service::InitializeProcess(flags.node.name);
  flags.node.cluster_key = service::ExitOnError(service::ReadSecretFile(flags.cluster_key_path));
  flags.node.on_failure = [](const absl::Status&) { std::_Exit(1); };
  service::ExitOnError(LockDataDirectory(flags.node.data_directory));
  for (const auto get_directory : {GetJournalDirectory, GetPagesDirectory, GetLogDirectory})
    service::ExitOnError(io::WaitForEarlierWrites(get_directory(flags.node.data_directory)));

  io::SystemLoop loop;
  loop.SetPolling(flags.poll_us * kMicrosecond);
  io::RequestShortTimeSlice();
  // Everything that was acknowledged is durable, so there is nothing to save.
  const service::SignalWatcher signals(loop, {SIGTERM, SIGINT}, [](int) { std::_Exit(0); });
  StartAllocatorPurge(flags.node.page_cache_bytes + flags.node.redo_memory_bytes * 7 / 4);
  const io::Environment environment = io::MakeSystemEnvironment(loop);
  std::unique_ptr<StorageNode> node;
  std::unique_ptr<io::Listener> metrics_listener;
  loop.SpawnFiber([&] {
    node = service::ExitOnError(StorageNode::Start(environment, flags.node));
    flags.metrics_options.check_health = [&] {
      return node->GetStatus({}).is_disk_full ? absl::ResourceExhaustedError("the disk is full")
                                              : absl::OkStatus();
    };
    metrics_listener = service::ExitOnError(service::ServeMetrics(environment, flags.metrics_options, [&] {
      return CollectSamples(*node, flags.node.data_directory);
    }));
    LogInfo("serving {} volumes on {}", node->GetStatus({}).volume_count, node->GetAddress());
  });
  loop.Run();
}

}  // namespace
}  // namespace tusker::storage

int main(int argument_count, char** arguments) { tusker::storage::Run(argument_count, arguments); }
