// Finds a member that takes log about as fast as the volume commits it, and so never closes its gap.
#pragma once

#include <map>
#include <string>

#include "storage_protocol/types.h"

namespace tusker::volume {

class CatchUpMonitor {
 public:
  using LsnsByMember = std::map<std::string, storage::Lsn>;

  explicit CatchUpMonitor(int64_t interval_ns) : interval_ns_(interval_ns) {}

  bool IsSampleDue(int64_t now_ns) const { return now_ns >= next_sample_ns_; }

  // `flushed_lsns` are those of the members that are catching up.
  void AddSample(int64_t now_ns, storage::Lsn commit_point, LsnsByMember flushed_lsns) {
    const storage::Lsn committed_bytes = commit_point - commit_point_;
    for (const auto& [name, lsn] : flushed_lsns) {
      const auto previous = flushed_lsns_.find(name);
      if (previous == flushed_lsns_.end() || lsn < previous->second) continue;
      const storage::Lsn flushed_bytes = lsn - previous->second;
      // Half the rate would not help a slower member, and one slow disk must not slow the commits further.
      if (2 * flushed_bytes > committed_bytes && 4 * flushed_bytes < 5 * committed_bytes &&
          lsn + committed_bytes / kMinLagDivisor < commit_point)
        needs_half_rate_ = true;
    }
    next_sample_ns_ = now_ns + interval_ns_;
    commit_point_ = commit_point;
    flushed_lsns_ = std::move(flushed_lsns);
  }

  // Call it while no member is catching up.
  void Reset() {
    flushed_lsns_.clear();
    needs_half_rate_ = false;
  }

  bool NeedsHalfRate() const { return needs_half_rate_; }

 private:
  // Of one interval's log. A member that reports the lag of the archive or of slices trails by less.
  static constexpr storage::Lsn kMinLagDivisor = 50;

  const int64_t interval_ns_;
  int64_t next_sample_ns_ = 0;
  storage::Lsn commit_point_ = 0;
  LsnsByMember flushed_lsns_;
  bool needs_half_rate_ = false;
};

}  // namespace tusker::volume
