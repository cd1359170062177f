#include "resizing/history_keeper.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "common/checksum.h"
#include "common/error.h"
#include "common/log.h"

namespace tusker::resizing {
namespace {

constexpr int64_t kSaveIntervalUs = 10 * kSecond / kMicrosecond;
// An occasional query must not make an idle database write.
constexpr int64_t kMinUnsavedAccessCount = 10'000;
// Far longer than a gateway keeps a session that it cannot resume.
constexpr int64_t kResumptionPeriodNs = 300 * kSecond;

}  // namespace

HistoryKeeper::HistoryKeeper(io::EventLoop& loop, io::FiberGroup& fibers, buffer::BufferPool& pool,
                             const control::Assignment& assignment, int units)
    : loop_(loop),
      fibers_(fibers),
      pool_(pool),
      owner_{assignment.database_id, HashBytes(assignment.database_name)},
      inherited_(LoadUsageTotals(pool, owner_).value_or(UsageTotals{})),
      start_ns_(loop.GetClock().GetMonotonicNs()),
      units_(units),
      last_resize_ns_(loop.GetClock().GetMonotonicNs()),
      saved_(inherited_),
      is_save_requested_(inherited_.units != units || LoadHistoryOwner(pool) != owner_) {
  const int64_t elapsed_us = std::max<int64_t>(loop.GetClock().GetWallTimeUs() - inherited_.time_us, 0);
  unit_seconds_ = inherited_.unit_seconds + static_cast<double>(inherited_.units * elapsed_us) / 1e6;
}

void HistoryKeeper::Start() { StartFiber(); }

void HistoryKeeper::AddEvent(int old_units, int new_units, std::string reason) {
  {
    const std::lock_guard lock(mutex_);
    const int64_t now_ns = loop_.GetClock().GetMonotonicNs();
    unit_seconds_ = GetUnitSeconds(now_ns);
    last_resize_ns_ = now_ns;
    units_ = new_units;
    if (events_.size() == kMaxHistoryEventCount) events_.pop_front();
    events_.push_back({loop_.GetClock().GetWallTimeUs(), old_units, new_units, std::move(reason)});
  }
  unsaved_event_count_ = std::min(unsaved_event_count_ + 1, kMaxHistoryEventCount);
  StartFiber();
}

void HistoryKeeper::SaveIfDue() {
  if (std::abs(loop_.GetClock().GetWallTimeUs() - saved_.time_us) < kSaveIntervalUs) return;
  const UsageTotals totals = GetTotals();
  if (totals.page_hits + totals.page_misses - saved_.page_hits - saved_.page_misses < kMinUnsavedAccessCount)
    return;
  is_save_requested_ = true;
  StartFiber();
}

double HistoryKeeper::GetUnitSeconds(int64_t now_ns) const {
  return unit_seconds_ + units_ * static_cast<double>(now_ns - last_resize_ns_) / kSecond;
}

UsageTotals HistoryKeeper::GetTotals() const {
  const buffer::PoolStatistics pool = pool_.GetStatistics();
  const std::lock_guard lock(mutex_);
  return {.time_us = loop_.GetClock().GetWallTimeUs(),
          .units = units_,
          .unit_seconds = GetUnitSeconds(loop_.GetClock().GetMonotonicNs()),
          .page_hits = inherited_.page_hits + pool.hit_count,
          .page_misses = inherited_.page_misses + pool.miss_count,
          .resumable_units =
              loop_.GetClock().GetMonotonicNs() - start_ns_ < kResumptionPeriodNs ? GetStoredUnits() : 0};
}

std::vector<control::ResizeEvent> HistoryKeeper::GetHistory() const {
  const std::lock_guard lock(mutex_);
  return {events_.begin(), events_.end()};
}

void HistoryKeeper::StartFiber() {
  if (std::exchange(is_running_, true)) return;
  fibers_.Spawn(loop_, [this] {
    try {
      if (!is_loaded_) LoadEvents();
      while (std::exchange(is_save_requested_, false) || unsaved_event_count_ > 0) SaveNextEvent();
    } catch (const Error& error) {
      // The next event or save tries again.
      LogWarning("could not use the stored resize history: {}", error.message);
    }
    is_running_ = false;
  });
}

void HistoryKeeper::LoadEvents() {
  const std::vector<control::ResizeEvent> stored = LoadHistory(pool_, owner_);
  const std::lock_guard lock(mutex_);
  const auto kept_count =
      static_cast<ptrdiff_t>(std::min(stored.size(), kMaxHistoryEventCount - events_.size()));
  events_.insert(events_.begin(), stored.end() - kept_count, stored.end());
  is_loaded_ = true;
}

void HistoryKeeper::SaveNextEvent() {
  std::optional<control::ResizeEvent> event;
  if (unsaved_event_count_ > 0) {
    const std::lock_guard lock(mutex_);
    event = events_[events_.size() - unsaved_event_count_];
  }
  saved_ = GetTotals();
  SaveHistory(pool_, owner_, saved_, event ? &*event : nullptr);
  if (event) --unsaved_event_count_;
}

}  // namespace tusker::resizing
