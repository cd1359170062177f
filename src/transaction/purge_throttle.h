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

  static constexpr Backlog kSlack{.page_count = 1024, .transaction_count = 10'000};

  // Purge has done all that the snapshots allow.
  void Reset() { is_catching_up_ = false; }

  // After a pass that has left work. Returns true if writers must wait.
  bool Update(Backlog backlog) {
    const Backlog ceiling{backlog.page_count + kSlack.page_count,
                          backlog.transaction_count + kSlack.transaction_count};
    if (!is_catching_up_) limit_ = ceiling;
    is_catching_up_ = true;
    limit_ = {std::min(limit_.page_count, ceiling.page_count),
              std::min(limit_.transaction_count, ceiling.transaction_count)};
    return backlog.page_count > limit_.page_count && backlog.transaction_count > limit_.transaction_count;
  }

 private:
  bool is_catching_up_ = false;
  Backlog limit_;
};

}  // namespace tusker::transaction
