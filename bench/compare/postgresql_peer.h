// The PostgreSQL server that Tusker is compared with. Like Tusker, it commits on four of six copies: its own,
// and any three of five pg_receivewal processes. Failures throw std::runtime_error.
#pragma once

#include <list>
#include <optional>
#include <string>
#include <thread>

#include "bench/compare/child_process.h"

namespace tusker::bench {

// TUSKER_PEER_BIN_DIR, or else the newest of /usr/lib/postgresql/*/bin.
std::string FindPostgreSqlBinDirectory();

// Keeps its files in a new directory under TMPDIR, which should be on the same disk as the cluster's.
class PostgreSqlPeer {
 public:
  // The server runs on `server_cpus`, and the other copies on `storage_cpus`.
  PostgreSqlPeer(int port, std::string server_cpus, std::string storage_cpus);

  const std::string& GetUrl() const { return url_; }
  // Starts or stops the five other copies. They are off at first.
  void SetReplicated(bool is_replicated);

  double ReadServerCpuSeconds() const { return ReadProcessTreeCpuSeconds(server_->GetPid()); }
  double ReadStorageCpuSeconds() const;

 private:
  struct TemporaryDirectory {
    TemporaryDirectory();
    ~TemporaryDirectory();
    std::string path;
  };

  void WaitForResult(const std::string& query, const std::string& expected_text) const;

  const std::string bin_directory_;
  const std::string storage_cpus_;
  const TemporaryDirectory directory_;
  std::string url_;
  std::optional<ChildProcess> server_;
  std::list<ChildProcess> receivers_;
  std::optional<std::jthread> segment_remover_;
};

}  // namespace tusker::bench
