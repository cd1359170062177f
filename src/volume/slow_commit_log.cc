#include "volume/slow_commit_log.h"

#include <algorithm>

#include "common/log.h"

namespace tusker::volume {
namespace {

// These also go to the process's log, which outlives the compute.
constexpr int64_t kMinLoggedDurationNs = 250 * kMillisecond;

int64_t GetEndSecond(const SlowCommit& commit) { return commit.end_time_us / (kSecond / kMicrosecond); }

}  // namespace

void SlowCommitLog::Add(SlowCommit commit) {
  int64_t remaining_ns = commit.total_ns;
  for (int64_t* part_ns :
       {&commit.send_wait_ns, &commit.node_wait_ns, &commit.journal_write_ns, &commit.compute_pause_ns}) {
    *part_ns = std::clamp<int64_t>(*part_ns, 0, remaining_ns);
    remaining_ns -= *part_ns;
  }
  bool is_logged = commit.total_ns >= kMinLoggedDurationNs;
  {
    const std::lock_guard lock(mutex_);
    if (!commits_.empty() && GetEndSecond(commits_.back()) == GetEndSecond(commit)) {
      if (commits_.back().total_ns >= commit.total_ns) return;
      is_logged = is_logged && commits_.back().total_ns < kMinLoggedDurationNs;
      commits_.pop_back();
    }
    if (commits_.size() == kMaxEntryCount) commits_.erase(commits_.begin());
    commits_.push_back(commit);
  }
  if (!is_logged) return;
  LogInfo(
      "slow commit: total_ms={} send_wait_ms={} compute_pause_ms={} transfer_ms={} node={} node_wait_ms={} "
      "node_wait_reason={} journal_write_ms={} log_bytes={} bulk_bytes={}",
      commit.total_ns / kMillisecond, commit.send_wait_ns / kMillisecond,
      commit.compute_pause_ns / kMillisecond, commit.GetTransferNs() / kMillisecond, commit.node_name,
      commit.node_wait_ns / kMillisecond, commit.node_wait_reason, commit.journal_write_ns / kMillisecond,
      commit.log_bytes, commit.bulk_bytes);
}

std::vector<SlowCommit> SlowCommitLog::ListCommits() const {
  const std::lock_guard lock(mutex_);
  return commits_;
}

}  // namespace tusker::volume
