#include "bench/compare/postgresql_peer.h"

#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "bench/load/connection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/random.h"

namespace tusker::bench {
namespace {

constexpr int kReceiverCount = 5;
constexpr int64_t kStartTimeoutNs = 60 * kSecond;

// One worker for each statement, as in Tusker. The rest favors PostgreSQL: rare checkpoints, and no JIT for
// short statements.
constexpr const char* kSettings[] = {"listen_addresses=127.0.0.1",
                                     "unix_socket_directories=",
                                     "max_connections=1100",
                                     "shared_buffers=1GB",
                                     "effective_cache_size=16GB",
                                     "work_mem=32MB",
                                     "maintenance_work_mem=256MB",
                                     "random_page_cost=1.1",
                                     "wal_buffers=64MB",
                                     "min_wal_size=2GB",
                                     "max_wal_size=6GB",
                                     "wal_keep_size=1GB",
                                     "checkpoint_timeout=30min",
                                     "jit=off",
                                     "max_parallel_workers_per_gather=0",
                                     "max_parallel_maintenance_workers=0",
                                     "log_min_error_statement=fatal"};

// pg_receivewal keeps every finished segment. It renames files meanwhile, so a failure waits for the next
// pass.
void RemoveFinishedSegments(const std::stop_token& stop_token, const std::string& directory) {
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(std::chrono::seconds(1))) {
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      if (entry->is_regular_file(error) && entry->path().extension() != ".partial")
        std::filesystem::remove(entry->path(), error);
    }
  }
}

}  // namespace

std::string FindPostgreSqlBinDirectory() {
  if (const char* directory = std::getenv("TUSKER_PEER_BIN_DIR")) return directory;
  for (int version = 30; version >= 15; --version) {
    std::string directory = fmt::format("/usr/lib/postgresql/{}/bin", version);
    if (std::filesystem::exists(directory + "/postgres")) return directory;
  }
  throw std::runtime_error(
      "no PostgreSQL server is installed; set TUSKER_PEER_BIN_DIR to the directory of one");
}

PostgreSqlPeer::TemporaryDirectory::TemporaryDirectory()
    : path(std::filesystem::temp_directory_path() / "tusker-peer-XXXXXX") {
  if (mkdtemp(path.data()) == nullptr) throw std::runtime_error("cannot create " + path);
  GiveToUnprivilegedUser(path);
}

PostgreSqlPeer::TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

PostgreSqlPeer::PostgreSqlPeer(int port, std::string server_cpus, std::string storage_cpus)
    : bin_directory_(FindPostgreSqlBinDirectory()), storage_cpus_(std::move(storage_cpus)) {
  const std::string password = fmt::format("{:x}", io::GetSystemRandom().GenerateUint64());
  const std::string password_path = directory_.path + "/password";
  std::ofstream(password_path) << password;
  GiveToUnprivilegedUser(password_path);
  url_ = fmt::format("postgresql://peer:{}@127.0.0.1:{}/postgres", password, port);
  const std::string data_directory = directory_.path + "/data";
  ChildProcess({bin_directory_ + "/initdb", "--pgdata", data_directory, "--username=peer", "--pwfile",
                password_path, "--auth=scram-sha-256", "--locale=C", "--encoding=UTF8"},
               {.is_unprivileged = true})
      .Wait();
  std::vector<std::string> arguments = {bin_directory_ + "/postgres", "-D", data_directory, "-p",
                                        std::to_string(port)};
  for (const char* setting : kSettings) arguments.insert(arguments.end(), {"-c", setting});
  server_.emplace(arguments, ChildOptions{std::move(server_cpus), /*is_unprivileged=*/true});
  WaitForResult("SELECT 1", "1");
}

void PostgreSqlPeer::SetReplicated(bool is_replicated) {
  if (is_replicated == !receivers_.empty()) return;
  Connection connection(url_);
  connection.Execute(
      fmt::format("ALTER SYSTEM SET synchronous_standby_names = '{}'", is_replicated ? "ANY 3 (*)" : ""));
  connection.Execute("SELECT pg_reload_conf()");
  const std::string copies = directory_.path + "/copies";
  segment_remover_.reset();
  receivers_.clear();
  std::filesystem::remove_all(copies);
  for (int index = 0; is_replicated && index < kReceiverCount; ++index) {
    const std::string directory = fmt::format("{}/{}", copies, index);
    std::filesystem::create_directories(directory);
    receivers_.emplace_back(std::vector<std::string>{bin_directory_ + "/pg_receivewal", "--synchronous",
                                                     "--directory", directory, "--dbname", url_},
                            ChildOptions{storage_cpus_});
  }
  if (is_replicated) {
    segment_remover_.emplace(RemoveFinishedSegments, copies);
    connection.Execute("SELECT pg_logical_emit_message(false, 'start', ''), pg_switch_wal()");
  }
  WaitForResult("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'",
                std::to_string(receivers_.size()));
}

double PostgreSqlPeer::ReadStorageCpuSeconds() const {
  double cpu_seconds = 0;
  for (const ChildProcess& receiver : receivers_) cpu_seconds += ReadProcessTreeCpuSeconds(receiver.GetPid());
  return cpu_seconds;
}

void PostgreSqlPeer::WaitForResult(const std::string& query, const std::string& expected_text) const {
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kStartTimeoutNs; io::GetMonotonicNs() < deadline_ns;
       io::SleepFor(50 * kMillisecond)) {
    try {
      if (Connection(url_).Execute(query).GetText() == expected_text) return;
    } catch (const SqlError&) {
      // The server is still starting.
    }
  }
  throw std::runtime_error(fmt::format("PostgreSQL did not answer \"{}\" with {}:\n{}", query, expected_text,
                                       server_->ReadOutput()));
}

}  // namespace tusker::bench
