// The order of every queue whose clients may give up (journal/overload-policy.md).
//
// A FIFO queue that is longer than its clients' timeout serves only work that is about to be abandoned, and
// the retries keep it that long. So once clients abandon queued work, items that have used a large part of
// that timeout are deferred behind the newer ones. Nothing is refused, and without abandonment the order is
// FIFO.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <utility>

#include "common/check.h"
#include "common/spin_lock.h"
#include "common/units.h"

namespace tusker {

// Learns the clients' timeout from how long their abandoned work had been queued. Thread-safe.
class TimeoutEstimator {
 public:
  // A client that closes sooner did not intend to wait for its reply.
  static constexpr int64_t kMinWaitNs = 20 * kMillisecond;
  // Fewer abandonments than this, in the current and the previous window, are not an overload.
  static constexpr int64_t kMinSampleCount = 8;
  static constexpr int64_t kWindowNs = kSecond;

  void RecordAbandonment(int64_t wait_ns, int64_t now_ns) {
    if (wait_ns < kMinWaitNs) return;
    const std::lock_guard lock(lock_);
    const int64_t index = now_ns / kWindowNs;
    Window& window = windows_[index % windows_.size()];
    if (window.index != index) window = {.index = index};
    ++window.sample_count;
    window.total_wait_ns += wait_ns;
  }

  // Nothing while the clients wait for their replies.
  std::optional<int64_t> EstimateTimeoutNs(int64_t now_ns) {
    // For the comparison of policies. 0 keeps FIFO order, and another value is assumed as the timeout.
    static const char* const fixed_timeout_ms = std::getenv("TUSKER_FIXED_TIMEOUT_MS");
    if (fixed_timeout_ms != nullptr) {
      const int64_t timeout_ns = std::atoll(fixed_timeout_ms) * kMillisecond;
      return timeout_ns > 0 ? std::optional(timeout_ns) : std::nullopt;
    }
    const std::lock_guard lock(lock_);
    Window total;
    for (const Window& window : windows_) {
      if (window.index < now_ns / kWindowNs - 1) continue;
      total.sample_count += window.sample_count;
      total.total_wait_ns += window.total_wait_ns;
    }
    if (total.sample_count < kMinSampleCount) return std::nullopt;
    return total.total_wait_ns / total.sample_count;
  }

 private:
  struct Window {
    int64_t index = 0;
    int64_t sample_count = 0;
    int64_t total_wait_ns = 0;
  };

  SpinLock lock_;  // Guards windows_.
  std::array<Window, 2> windows_;
};

// `Queue` is a FIFO queue with the methods of ListQueue. Its items need no timestamp, since they age by
// generations. Not thread-safe.
template <typename Queue>
class OverloadQueue {
 public:
  // The oldest deferred item gets one turn in this many, so that none waits forever.
  static constexpr int kOldestTurnInterval = 8;
  // An item is deferred after one to two generations. A transaction may have to queue several times.
  static constexpr int64_t kGenerationsPerTimeout = 16;

  explicit OverloadQueue(TimeoutEstimator& estimator) : estimator_(estimator) {}

  size_t GetSize() const { return deferred_count_ + aging_.GetSize() + newest_.GetSize(); }
  bool IsEmpty() const { return GetSize() == 0; }
  // Push or append new items here.
  Queue& GetTail() { return newest_; }

  // Requires a queue that is not empty.
  auto Pop(int64_t now_ns) -> decltype(std::declval<Queue>().Pop()) {
    TUSKER_CHECK(!IsEmpty());
    if (now_ns >= next_check_ns_) AdvanceGenerations(now_ns);
    Queue& timely = aging_.IsEmpty() ? newest_ : aging_;
    was_oldest_turn_ = deferred_count_ > 0 && ++turn_count_ >= kOldestTurnInterval;
    if (!was_oldest_turn_ && !timely.IsEmpty()) return timely.Pop();
    --deferred_count_;
    if (!was_oldest_turn_) return std::find_if_not(deferred_.rbegin(), deferred_.rend(), std::mem_fn(&Queue::IsEmpty))->Pop();
    turn_count_ = 0;
    return std::ranges::find_if_not(deferred_, &Queue::IsEmpty)->Pop();
  }
  // The last item was abandoned, and has cost nothing. Otherwise such items would accumulate.
  void RefundTurn() {
    if (was_oldest_turn_) turn_count_ = kOldestTurnInterval;
  }

  // Removes and returns the items for which `predicate` holds, the oldest first. The others keep their age.
  template <typename Predicate>
  Queue ExtractIf(const Predicate& predicate) {
    Queue extracted;
    const auto extract_from = [&](Queue& generation) {
      Queue items = generation.ExtractIf(predicate);
      extracted.Append(items);
    };
    std::ranges::for_each(deferred_, extract_from);
    deferred_count_ -= extracted.GetSize();
    extract_from(aging_);
    extract_from(newest_);
    return extracted;
  }

 private:
  static constexpr int64_t kMaxCheckIntervalNs = 50 * kMillisecond;

  void AdvanceGenerations(int64_t now_ns) {
    const std::optional<int64_t> timeout_ns = estimator_.EstimateTimeoutNs(now_ns);
    const int64_t generation_ns = timeout_ns ? *timeout_ns / kGenerationsPerTimeout : kMaxCheckIntervalNs;
    if (now_ns - generation_start_ns_ >= generation_ns) {
      generation_start_ns_ = now_ns;
      for (size_t index = 1; index < deferred_.size(); ++index) deferred_[index - 1].Append(deferred_[index]);
      if (timeout_ns) {
        deferred_count_ += aging_.GetSize();
        deferred_.back().Append(aging_);
      }
      aging_.Append(newest_);
    }
    next_check_ns_ = std::min(generation_start_ns_ + generation_ns, now_ns + kMaxCheckIntervalNs);
  }

  TimeoutEstimator& estimator_;
  Queue newest_;
  Queue aging_;  // Its items were queued before generation_start_ns_.
  size_t deferred_count_ = 0;
  int64_t next_check_ns_ = 0;
  int turn_count_ = 0;  // Since that of the oldest item.
  bool was_oldest_turn_ = false;
  int64_t generation_start_ns_ = 0;
  // The turns that the timely items leave go to the last of these. The first has all older generations.
  std::array<Queue, kGenerationsPerTimeout * 3 / 4> deferred_;
};

// A FIFO queue that owns its items.
template <typename Item>
class ListQueue {
 public:
  size_t GetSize() const { return items_.size(); }
  bool IsEmpty() const { return items_.empty(); }
  void Push(Item item) { items_.push_back(std::move(item)); }
  Item Pop() {
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }
  // Empties `other`.
  void Append(ListQueue& other) { items_.splice(items_.end(), other.items_); }

 private:
  std::list<Item> items_;
};

}  // namespace tusker
