#include "transaction/purge/dead_ranges.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "common/fault_injection.h"

namespace tusker::transaction {
namespace {

// These bound the cache at about 200 KiB.
constexpr size_t kMaxRangesPerSlot = 4;
constexpr size_t kMaxExtentCount = 8;
constexpr size_t kMaxKeyBytes = 128;

constexpr uint32_t kMinRunEntryCount = 3 * DeadRanges::kReportInterval;
// Inserts take the slot's lock while it has a range, so one that no scan uses is dropped.
constexpr uint32_t kMaxUnusedInsertCount = 100'000;

Snapshot GetLater(const Snapshot& left, const Snapshot& right) {
  return {std::max(left.lsn, right.lsn), std::max(left.id_limit, right.id_limit)};
}

}  // namespace

std::optional<std::string> DeadRanges::Advance(TreeId tree, std::string_view key, const Snapshot& snapshot,
                                               DeadRun& run) {
  Slot& slot = GetSlot(tree);
  if (key.size() > kMaxKeyBytes || (!slot.has_ranges.load() && run.entry_count < kMinRunEntryCount))
    return {};
  const std::lock_guard lock(slot.lock);
  for (Range& range : slot.ranges) {
    if (range.version == run.range_version && key > range.extents.back().upper) Extend(slot, range, key, run);
  }
  const Extent* longest_extent = nullptr;
  bool is_in_range = false;
  for (Range& range : slot.ranges) {
    if (range.tree != tree || key < range.lower || key > range.extents.back().upper) continue;
    is_in_range = true;
    range.unused_insert_count = 0;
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
  return longest_extent->upper;
}

std::optional<std::string> DeadRanges::Retreat(TreeId tree, std::string_view key, const Snapshot& snapshot,
                                               DeadRun& run) {
  Slot& slot = GetSlot(tree);
  if (!slot.has_ranges.load()) return {};
  const std::lock_guard lock(slot.lock);
  for (Range& range : slot.ranges) {
    if (range.tree != tree || key <= range.lower) continue;
    for (const Extent& extent : range.extents) {
      if (!extent.IsDeadFor(snapshot, run)) break;
      if (extent.upper < key) continue;
      range.unused_insert_count = 0;
      extent.AddTo(run);
      return range.lower;
    }
  }
  return {};
}

void DeadRanges::RemoveOwnDeletes(TransactionId owner) {
  for (Slot& slot : slots_) {
    if (!slot.has_ranges.load()) continue;
    const std::lock_guard lock(slot.lock);
    std::erase_if(slot.ranges, [&](const Range& range) { return range.extents.back().owner == owner; });
    slot.has_ranges.store(!slot.ranges.empty());
  }
}

void DeadRanges::Extent::AddTo(DeadRun& run) const {
  run.oldest_reader = GetLater(run.oldest_reader, oldest_reader);
  run.has_own_delete |= owner != 0;
}

// The run has read every entry from the range's end to `key` during the range's current version.
void DeadRanges::Extend(Slot& slot, Range& range, std::string_view key, const DeadRun& run) {
  TransactionId owner = range.extents.back().owner;
  if (owner != 0 && owner != run.reader) return;
  if (run.has_own_delete) owner = run.reader;
  const bool is_limited = range.insert_limit && *range.insert_limit < key;
  Extent extent{std::string(is_limited ? *range.insert_limit : key),
                GetLater(run.oldest_reader, range.extents.back().oldest_reader), owner};
  if (range.extents.size() == kMaxExtentCount) {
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
}

void DeadRanges::AddRange(Slot& slot, TreeId tree, std::string_view key, DeadRun& run) {
  if (slot.ranges.size() == kMaxRangesPerSlot) {
    slot.ranges.erase(std::min_element(
        slot.ranges.begin(), slot.ranges.end(),
        [](const Range& left, const Range& right) { return left.entry_count < right.entry_count; }));
  }
  run.range_version = ++slot.last_version;
  // `key` itself may have been inserted again since the scan read it, so the range starts just above it.
  const std::string lower = std::string(key) + '\0';
  slot.ranges.push_back({.tree = tree, .lower = lower, .extents = {{lower}}, .version = run.range_version});
  slot.has_ranges.store(true);
}

void DeadRanges::ShrinkRanges(Slot& slot, TreeId tree, std::string_view first_key,
                              std::string_view last_key) {
  const std::lock_guard lock(slot.lock);
  for (Range& range : slot.ranges) {
    ++range.unused_insert_count;
    if (range.tree != tree || last_key < range.lower) continue;
    // A prefix of the key is a valid bound too.
    const std::string_view key =
        std::max<std::string_view>(first_key.substr(0, kMaxKeyBytes + 1), range.lower);
    if (key >= range.extents.back().upper) {
      if (!range.insert_limit || key < *range.insert_limit) range.insert_limit = key;
      continue;
    }
    while (range.extents.size() > 1 && range.extents[range.extents.size() - 2].upper >= key)
      range.extents.pop_back();
    range.extents.back().upper = key;
    range.insert_limit.reset();
    range.version = ++slot.last_version;
  }
  if (std::erase_if(slot.ranges, [](const Range& range) {
        return range.unused_insert_count > kMaxUnusedInsertCount;
      }) != 0) {
    slot.has_ranges.store(!slot.ranges.empty());
  }
}

}  // namespace tusker::transaction
