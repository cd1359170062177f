// Decides when writers must wait for purge.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tusker::transaction {

// Writers wait only while purge runs without a pause and still loses ground by both measures of its backlog.
// A bulk change adds pages but no transactions, and its purge lets transactions pile up while pages are
// freed; neither should slow others down. Nor does an old snapshot, under which purge pauses.
class PurgeThrottle {
 public:
  struct Backlog {
    int64_t page_count = 0;         // Of all undo logs.
    int64_t transaction_count = 0;  // That have settled since the oldest one that purge has not passed.
  };

  // Undo takes only storage, so a peak may run ahead of purge for minutes. The rate of writes grows with the
  // size.
  static constexpr int64_t kSlackPagesPerPoolPage = 4;
  static constexpr int64_t kSlackTransactionCount = 10'000;

  // Purge has done all that the snapshots allow.
  void Reset() { is_catching_up_ = false; }

  // After a pass that has left work. Returns true if writers must wait.
  bool Update(Backlog backlog, int64_t pool_page_count) {
    if (!is_catching_up_) lowest_ = backlog;
    is_catching_up_ = true;
    lowest_ = {std::min(lowest_.page_count, backlog.page_count),
               std::min(lowest_.transaction_count, backlog.transaction_count)};
    return backlog.page_count > lowest_.page_count + kSlackPagesPerPoolPage * pool_page_count &&
           backlog.transaction_count > lowest_.transaction_count + kSlackTransactionCount;
  }

 private:
  bool is_catching_up_ = false;
  Backlog lowest_;  // Since purge last paused.
};

}  // namespace tusker::transaction
