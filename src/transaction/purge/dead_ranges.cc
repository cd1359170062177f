#include "transaction/purge/dead_ranges.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "common/fault_injection.h"

namespace tusker::transaction {
namespace {

constexpr size_t kMaxExtentCount = 8;
constexpr uint32_t kMinRunEntryCount = 3 * DeadRanges::kReportInterval;
// Inserts take the slot's lock while it has a range, so one that no scan uses is dropped.
constexpr uint32_t kMaxUnusedInsertCount = 100'000;

Snapshot GetLater(const Snapshot& left, const Snapshot& right) {
  return {std::max(left.lsn, right.lsn), std::max(left.id_limit, right.id_limit)};
}

}  // namespace

DeadRanges::DeadRanges(memory::Accountant& accountant, ShardedReservation& memory)
    : accountant_(accountant), memory_(memory) {
  accountant_.AddReclaimer(this, memory::Accountant::kShareReclaimOrder);
}

// Every slot gives way, so the ranges of dropped trees and purged entries do not stay at the others' expense.
int64_t DeadRanges::Reclaim(int64_t /*bytes*/) {
  const int64_t initial_bytes = total_bytes_;
  for (int64_t previous_bytes = INT64_MAX;
       total_bytes_ > GetBudgetBytes() && total_bytes_ < previous_bytes;) {
    previous_bytes = total_bytes_;
    for (Slot& slot : slots_) {
      const std::lock_guard lock(slot.lock);
      if (slot.ranges.size() > 1) EvictSmallRanges(slot);
    }
  }
  return std::max<int64_t>(initial_bytes - total_bytes_, 0);
}

DeadRanges::Window DeadRanges::FindWindow(Slot& slot, TreeId tree, std::string_view key) {
  Window window;
  for (auto entry = slot.ranges.upper_bound(std::pair(tree, key));
       window.size() < kWindowRangeCount && entry != slot.ranges.begin() && (--entry)->first.first == tree;)
    window.push_back(entry);
  return window;
}

std::optional<std::string> DeadRanges::Advance(TreeId tree, std::string_view key, const Snapshot& snapshot,
                                               DeadRun& run) {
  Slot& slot = GetSlot(tree);
  if (!slot.has_ranges.load() && run.entry_count < kMinRunEntryCount) return {};
  Reclaim(0);
  const std::lock_guard lock(slot.lock);
  const Window window = FindWindow(slot, tree, key);
  for (const RangeMap::iterator entry : window) {
    const Range& range = entry->second;
    if (range.version == run.range_version && key > range.extents.back().upper) Extend(slot, entry, key, run);
  }
  const Extent* longest_extent = nullptr;
  bool is_in_range = false;
  for (const RangeMap::iterator entry : window) {
    Range& range = entry->second;
    if (key > range.extents.back().upper) continue;
    is_in_range = range.is_used = true;
    // An extension starts at the upper bound, which the run must therefore read during this version.
    if (longest_extent == nullptr && key < range.extents.back().upper) run.range_version = range.version;
    for (const Extent& extent : range.extents) {
      if (!extent.IsDeadFor(snapshot, run)) break;
      if (extent.upper <= (longest_extent != nullptr ? std::string_view(longest_extent->upper) : key))
        continue;
      longest_extent = &extent;
      run.range_version = range.version;
    }
  }
  if (longest_extent == nullptr) {
    if (!is_in_range && run.entry_count >= kMinRunEntryCount) AddRange(slot, tree, key, run);
    return {};
  }
  CountRarePath("transaction.dead_range_skipped");
  longest_extent->AddTo(run);
  std::string bound = longest_extent->upper;
  // A later scan extends the predecessor over it, so that no run stays split into many ranges.
  if (++run.jump_count >= kWindowRangeCount && window.size() > 1) {
    EraseRange(slot, *std::ranges::min_element(
                         window, {}, [](RangeMap::iterator entry) { return entry->second.entry_count; }));
  }
  return bound;
}

std::optional<std::string> DeadRanges::Retreat(TreeId tree, std::string_view key, const Snapshot& snapshot,
                                               DeadRun& run) {
  Slot& slot = GetSlot(tree);
  if (!slot.has_ranges.load()) return {};
  const std::lock_guard lock(slot.lock);
  const Window window = FindWindow(slot, tree, key);
  for (auto entry = window.rbegin(); entry != window.rend(); ++entry) {
    auto& [start, range] = **entry;
    if (key == start.second) continue;
    for (const Extent& extent : range.extents) {
      if (!extent.IsDeadFor(snapshot, run)) break;
      if (extent.upper < key) continue;
      range.is_used = true;
      extent.AddTo(run);
      return start.second;
    }
  }
  return {};
}

void DeadRanges::RemoveOwnDeletes(TransactionId owner) {
  for (Slot& slot : slots_) {
    if (!slot.has_ranges.load()) continue;
    const std::lock_guard lock(slot.lock);
    EraseRanges(slot, [&](const Range& range) { return range.extents.back().owner == owner; });
  }
}

void DeadRanges::Extent::AddTo(DeadRun& run) const {
  run.oldest_reader = GetLater(run.oldest_reader, oldest_reader);
  run.has_own_delete |= owner != 0;
}

// The run has read every entry from the range's end to `key` during the range's current version.
void DeadRanges::Extend(Slot& slot, RangeMap::iterator entry, std::string_view key, const DeadRun& run) {
  Range& range = entry->second;
  TransactionId owner = range.extents.back().owner;
  if (owner != 0 && owner != run.reader) return;
  if (run.has_own_delete) owner = run.reader;
  const bool is_limited = range.insert_limit && *range.insert_limit < key;
  Extent extent{std::string(is_limited ? *range.insert_limit : key),
                GetLater(run.oldest_reader, range.extents.back().oldest_reader), owner};
  if (range.extents.back().owner != 0) {
    range.extents.pop_back();  // Its only reader has seen the longer one.
  } else if (range.extents.size() == kMaxExtentCount) {
    // Thinning at a position that varies like a binary counter keeps extents of exponentially growing age.
    const size_t age =
        std::min<size_t>(std::countr_zero(range.entry_count / kReportInterval), kMaxExtentCount - 2);
    range.extents.erase(range.extents.end() - 2 - age);
  }
  range.extents.push_back(std::move(extent));
  range.entry_count += kReportInterval;
  if (is_limited) {
    range.insert_limit.reset();
    range.version = ++slot.last_version;
  }
  UpdateCharge(entry);
}

void DeadRanges::AddRange(Slot& slot, TreeId tree, std::string_view key, DeadRun& run) {
  // `key` itself may have been inserted again since the scan read it, so the range starts just above it.
  const std::string lower = std::string(key) + '\0';
  const auto [entry, is_new] = slot.ranges.try_emplace({tree, lower}, Range{.extents = {{lower}}});
  if (!is_new) return;
  run.range_version = entry->second.version = ++slot.last_version;
  UpdateCharge(entry);
  slot.has_ranges.store(true);
}

// Erases the smaller half.
void DeadRanges::EvictSmallRanges(Slot& slot) {
  std::vector<uint64_t> entry_counts;
  for (const auto& [start, range] : slot.ranges) entry_counts.push_back(range.entry_count);
  size_t remaining_count = entry_counts.size() / 2;
  const auto median = entry_counts.begin() + static_cast<ptrdiff_t>(remaining_count);
  std::ranges::nth_element(entry_counts, median);
  EraseRanges(slot, [&](const Range& range) {
    if (range.entry_count > *median || (range.entry_count == *median && remaining_count == 0)) return false;
    if (remaining_count > 0) --remaining_count;
    return true;
  });
}

DeadRanges::RangeMap::iterator DeadRanges::EraseRange(Slot& slot, RangeMap::iterator entry) {
  // These enter the windows of keys whose inserts they have not learned of.
  auto earlier = entry;
  for (size_t count = 0; count < kWindowRangeCount && earlier != slot.ranges.begin() &&
                         (--earlier)->first.first == entry->first.first;
       ++count) {
    earlier->second.version = ++slot.last_version;
    earlier->second.insert_limit.reset();
  }
  Charge(-entry->second.charged_bytes);
  const auto next = slot.ranges.erase(entry);
  if (slot.ranges.empty()) slot.has_ranges.store(false);
  return next;
}

void DeadRanges::EraseRanges(Slot& slot, absl::FunctionRef<bool(Range&)> should_erase) {
  for (auto entry = slot.ranges.begin(); entry != slot.ranges.end();)
    entry = should_erase(entry->second) ? EraseRange(slot, entry) : std::next(entry);
}

void DeadRanges::UpdateCharge(RangeMap::iterator entry) {
  Range& range = entry->second;
  size_t bytes = 2 * sizeof *entry + entry->first.second.size() + range.extents.capacity() * sizeof(Extent) +
                 (range.insert_limit ? range.insert_limit->size() : 0);
  for (const Extent& extent : range.extents) bytes += extent.upper.size();
  Charge(static_cast<int64_t>(bytes) - range.charged_bytes);
  range.charged_bytes = static_cast<int64_t>(bytes);
}

void DeadRanges::Charge(int64_t bytes) {
  if (bytes == 0) return;
  total_bytes_ += bytes;
  memory_.Add(bytes);
}

void DeadRanges::ShrinkRanges(Slot& slot, TreeId tree, std::string_view first_key,
                              std::string_view last_key) {
  const std::lock_guard lock(slot.lock);
  const Window window = FindWindow(slot, tree, first_key);
  const auto end = slot.ranges.upper_bound(std::pair(tree, last_key));
  for (auto entry = window.empty() ? slot.ranges.upper_bound(std::pair(tree, first_key)) : window.back();
       entry != end; ++entry) {
    Range& range = entry->second;
    const std::string_view key = std::max<std::string_view>(first_key, entry->first.second);
    if (key < range.extents.back().upper) {
      while (range.extents.size() > 1 && range.extents[range.extents.size() - 2].upper >= key)
        range.extents.pop_back();
      range.extents.back().upper = key;
      range.insert_limit.reset();
      range.version = ++slot.last_version;
    } else if (!range.insert_limit || key < *range.insert_limit) {
      range.insert_limit = key;
    } else {
      continue;
    }
    UpdateCharge(entry);
  }
  if (++slot.insert_count < kMaxUnusedInsertCount) return;
  slot.insert_count = 0;
  EraseRanges(slot, [](Range& range) { return !std::exchange(range.is_used, false); });
}

}  // namespace tusker::transaction
