// Appends redo and reads pages directly on the volume. Every page that storage returns must equal, byte for
// byte, a committed version that is at least as new as the one requested.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tests/simulation/workload.h"

namespace tusker::simulation {

struct PageWorkloadOptions {
  size_t page_count = 8;
  page::PageId page_id_stride = 100;  // A leaf of the page map covers 512 ids.
  int64_t max_write_bytes = 400;
  int64_t max_think_time_ns = 20 * kMillisecond;
  bool is_memory_short = false;  // The accountant has nothing to spare for the log buffer.
};

class PageWorkload final : public Workload {
 public:
  explicit PageWorkload(Cluster& cluster, const PageWorkloadOptions& options = {})
      : Workload(cluster), options_(options) {}

  // Appends `count` mini-transactions, requests their flush and returns the last LSN. Never parks. Each is
  // acknowledged when the commit point passes it.
  page::Lsn Append(Writer& writer, size_t count = 1);
  // Reads and verifies about half of the pages in one bulk read. Call it on a fiber of the writer.
  void ReadPagesInBulk(Writer& writer);

 private:
  // Maps the LSN of each version of a page to its hash.
  using PageVersions = std::map<page::Lsn, uint64_t>;

  struct WriterState final : volume::VolumeListener {
    WriterState(PageWorkload& workload, Writer& owner)
        : cluster(workload.cluster_), history(workload.history_), writer(owner) {}
    void OnCommitPoint(page::Lsn commit_point) override;

    const Cluster& cluster;
    CommitHistory& history;
    Writer& writer;
    std::vector<std::string> pages;
    std::vector<PageVersions> versions;
    std::deque<CommitId> unacknowledged_commits;
  };

  bool Recover(Writer& writer, CommitId required) override;
  void StartClients(Writer& writer) override;

  page::PageId GetPageId(size_t page_index) const { return 1 + page_index * options_.page_id_stride; }
  void AppendMiniTransaction(WriterState& state);
  std::optional<std::string> ReadPage(Writer& writer, size_t page_index, page::Lsn min_lsn) const;
  void VerifyPage(const WriterState& state, size_t page_index, const std::string& image,
                  page::Lsn min_lsn) const;
  static page::Lsn GetMinReadLsn(const WriterState& state, size_t page_index);
  void RunAppender(WriterState& state);
  void RunReader(WriterState& state);

  const PageWorkloadOptions options_;
  std::map<size_t, WriterState> states_;  // By writer index.
  // For each commit, the index and the new hash of each page that it changed.
  std::vector<std::vector<std::pair<size_t, uint64_t>>> page_hashes_{1};
};

}  // namespace tusker::simulation
