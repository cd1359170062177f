#include "storage/runs/merge_policy.h"

#include <algorithm>
#include <cmath>

#include "common/checksum.h"

namespace tusker::storage {
namespace {

constexpr int64_t kMaxFoldsPerVolume = 2;  // Those that are overdue may take all slots of the node.
constexpr size_t kMaxInputCount = 16;
// A run is rewritten alone once folds have left less than this fraction of it.
constexpr uint64_t kMinLiveDivisor = 8;
// A partition is folded as if it had at least this fraction of its pages. So a small volume has only runs.
constexpr uint32_t kMinFoldedPageDivisor = 4;
// Fewer freed pages than this fraction of a partition cause no fold.
constexpr uint32_t kMinFreedPageDivisor = 32;
// From this fraction of max_entries_per_page on, a tier is merged if that is cheaper than the folds.
constexpr double kEntryCountUrgencyForMerges = 0.75;
// A dense pass rewrites a partition if more than this fraction of its bytes are not dense,
constexpr uint64_t kDensePassDivisor = 8;
// and a run if more than this fraction of it is garbage.
constexpr uint64_t kDensePassGarbageDivisor = 4;
// While space is low, a partition is folded at this fraction of its usual amount of redo.
constexpr double kLowSpaceFoldDivisor = 8;
// Rewrites of shared files leave this fraction of the database's size free. Its size limit needs an eighth.
constexpr uint64_t kWriteHeadroomDivisor = 6;
// The rate of merges doubles with each such fraction of max_run_count beyond a quarter of it.
constexpr double kSpeedupDoublingFraction = 1.0 / 32;

uint64_t SumFileBytes(std::span<const RunFilePointer> files, bool is_dense) {
  uint64_t byte_count = 0;
  for (const RunFilePointer& file : files) {
    if (file->GetRecord().is_dense == is_dense) byte_count += file->GetRecord().directory_offset;
  }
  return byte_count;
}

struct UnsharingSpace {
  uint64_t available_bytes = 0;  // Above kUnsharingFloor.
  uint64_t rotation_bytes = 0;   // What a key rotation requires of those.
};

class MergePlanner {
 public:
  MergePlanner(const RunVolume& volume, const RunLayout& layout, const MergeConstraints& constraints)
      : volume_(volume),
        options_(volume.resources.store.options),
        layout_(layout),
        constraints_(constraints) {
    for (const RunFilePointer& run : layout.runs)
      live_bytes_.push_back(AddUsage(*run, garbage_bytes_.emplace_back()));
    for (const auto& [index, partition] : layout.partitions) {
      extra_base_count_ += std::max<size_t>(partition.bases.size(), 1) - 1;
      if (ComputeEntryCountUrgency(index, partition) >= kEntryCountUrgencyForMerges && CanFold(index))
        avoidable_fold_bytes_ += partition.EstimateFoldBytes(options_.runs);
    }
    // A miss may have to read an index block of each run without a filter.
    const size_t unfiltered_count = std::ranges::count(layout.runs, false, &RunFile::HasFilter);
    has_many_runs_ = layout.runs.size() >= options_.runs.min_run_count_for_tiers ||
                     unfiltered_count >= options_.runs.max_entries_per_page;
  }

  std::optional<MergePlan> PlanRunMerge() const {
    for (size_t index = 0; index < layout_.runs.size(); ++index) {
      if (IsAvailable(index) && NeedsRewrite(index)) return MakeRunPlan(index, index + 1);
    }
    // The merge of a tier frees little, and needs room for a copy of its runs.
    if (constraints_.is_space_low && layout_.runs.size() < options_.runs.max_run_count / 2)
      return std::nullopt;
    for (size_t end = layout_.runs.size(); end > 1; --end) {
      if (const size_t first = FindFirstInput(end); first != end) return MakeRunPlan(first, end);
    }
    return std::nullopt;
  }

  std::optional<MergePlan> PlanFold() const {
    std::optional<uint32_t> best_index;
    std::pair<uint64_t, double> best_rank;
    for (const auto& [index, partition] : layout_.partitions) {
      // The publication of each fold takes space, so those that return the most come first.
      const std::pair rank(constraints_.is_space_low ? EstimateFreedBytes(index, partition) : 0,
                           ComputeFoldUrgency(index, partition));
      if (rank.second < 1 || rank < best_rank || !CanFold(index)) continue;
      if (constraints_.is_space_low && IsPartitionShared(index)) continue;
      best_rank = rank;
      best_index = index;
    }
    if (!best_index.has_value()) return std::nullopt;
    MergePlan plan = MakeFoldPlan(*best_index, Compression::kFast, best_rank.second);
    if (!plan.IsOverdue() &&
        std::ranges::count_if(constraints_.running_plans, &MergePlan::is_fold) >= kMaxFoldsPerVolume)
      return std::nullopt;
    return plan;
  }

  std::optional<MergePlan> PlanDenseMerge() const {
    if (!constraints_.dense_partition_index.has_value() ||
        std::ranges::count(constraints_.running_plans, Compression::kDense, &MergePlan::compression) > 0)
      return std::nullopt;
    for (const auto& [index, partition] : layout_.partitions) {
      if (index >= *constraints_.dense_partition_index && CanFold(index) &&
          IsWorthDenseFold(index, partition) && !IsPartitionShared(index))
        return MakeFoldPlan(index, Compression::kDense, 1);
    }
    for (size_t index = 0; index < layout_.runs.size(); ++index) {
      const uint64_t file_bytes = layout_.runs[index]->GetRecord().directory_offset;
      if (IsAvailable(index) && garbage_bytes_[index] > file_bytes / kDensePassGarbageDivisor &&
          !layout_.runs[index]->IsShared())
        return MakeRunPlan(index, index + 1);
    }
    return std::nullopt;
  }

  uint64_t EstimateGarbageBytes() const {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < layout_.runs.size(); ++index) {
      if (NeedsRewrite(index) && !layout_.runs[index]->IsShared()) byte_count += garbage_bytes_[index];
    }
    for (const auto& [index, partition] : layout_.partitions) {
      const uint64_t freed_bytes = EstimateFreedBytes(index, partition);
      if (freed_bytes > 0 && !IsPartitionShared(index)) byte_count += freed_bytes;
    }
    return byte_count;
  }

 private:
  MergePlan MakeFoldPlan(uint32_t index, Compression compression, double urgency) const {
    return {true, layout_.ListFiles(volume_, index), {index}, layout_.last_sequence, compression, urgency};
  }

  // Judges by the oldest file, which has most of the pages.
  bool IsPartitionShared(uint32_t index) const {
    const std::vector<RunFilePointer>& bases = layout_.partitions.at(index).bases;
    if (!bases.empty()) return bases.front()->IsShared();
    const std::vector<RunFilePointer> runs = layout_.ListFiles(volume_, index);
    return !runs.empty() && runs.back()->IsShared();
  }

  // Each owner of a shared file writes its own replacement, as in a key rotation. Those wait for room.
  bool IsRewriteDue(const RunFile& file) const {
    if (!file.needs_rewrite) return false;
    if (!unsharing_space_.has_value()) {
      const StoreResources& store = volume_.resources.store;
      unsharing_space_ = {DiskBudget(store.disk, store.directory).GetAvailableBytes(kUnsharingFloor),
                          EstimateRotationRoomBytes()};
    }
    // A file with the current key has a damaged index, whose repair needs only the floor.
    const bool has_old_key = file.GetRecord().key_id != options_.data_keys.GetCurrentId();
    return unsharing_space_->available_bytes > (has_old_key ? unsharing_space_->rotation_bytes : 0) ||
           !file.IsShared();
  }

  // The outputs of concurrent rewrites, and the free space without which the database refuses writes.
  uint64_t EstimateRotationRoomBytes() const {
    uint64_t page_count = 0;
    for (const auto& [index, partition] : layout_.partitions) {
      const auto usage = unfolded_usage_.find(index);
      const uint64_t entry_count = usage != unfolded_usage_.end() ? usage->second.entry_count : 0;
      page_count += std::min(partition.page_count + entry_count, volume_.partitioning.GetPageCapacity(index));
    }
    uint64_t total_bytes = 0;
    uint64_t largest_bytes = 0;
    for (const RunFilePointer& file : layout_.ListAllFiles()) {
      total_bytes += GetRunFileBytes(file->GetRecord());
      largest_bytes = std::max(largest_bytes, GetRunFileBytes(file->GetRecord()));
    }
    return std::min(total_bytes, largest_bytes * options_.runs.max_concurrent_merges) +
           page_count * volume_.partitioning.slice_count * page::kPageBytes / kWriteHeadroomDivisor;
  }

  bool IsWorthDenseFold(uint32_t index, const Partition& partition) const {
    const auto usage = unfolded_usage_.find(index);
    const uint64_t other_bytes = SumFileBytes(partition.bases, /*is_dense=*/false) +
                                 (usage != unfolded_usage_.end() ? usage->second.byte_count : 0);
    return other_bytes > (other_bytes + SumFileBytes(partition.bases, /*is_dense=*/true)) / kDensePassDivisor;
  }

  // Returns the bytes of the run that no fold has taken, and adds the others to `garbage_bytes`.
  uint64_t AddUsage(RunFile& run, uint64_t& garbage_bytes) {
    const absl::StatusOr<const RunDirectory*> directory = run.ReadDirectory();
    if (!directory.ok()) return GetRunFileBytes(run.GetRecord());
    uint64_t live_bytes = 0;
    for (const PartitionUsage& usage : (*directory)->partitions) {
      const auto partition = layout_.partitions.find(usage.index);
      if (partition == layout_.partitions.end() ||
          partition->second.folded_sequence >= run.GetRecord().sequence) {
        garbage_bytes += usage.byte_count;
        continue;
      }
      PartitionUsage& total = unfolded_usage_[usage.index];
      total.byte_count += usage.byte_count;
      total.entry_count += usage.entry_count;
      total.freed_page_count += usage.freed_page_count;
      live_bytes += usage.byte_count;
    }
    return live_bytes;
  }

  bool IsAvailable(size_t index) const {
    const RunFilePointer& run = layout_.runs[index];
    return !constraints_.failed_file_numbers.contains(run->GetRecord().number) &&
           std::ranges::none_of(constraints_.running_plans, [&](const MergePlan& plan) {
             return !plan.is_fold && std::ranges::count(plan.inputs, run) > 0;
           });
  }

  bool NeedsRewrite(size_t index) const {
    const RunFile& run = *layout_.runs[index];
    const uint64_t file_bytes = run.GetRecord().directory_offset;
    if (constraints_.is_space_low && garbage_bytes_[index] > file_bytes / kDensePassGarbageDivisor &&
        !run.IsShared())
      return true;
    return IsRewriteDue(run) || live_bytes_[index] == 0 ||
           file_bytes > kMinLiveDivisor * live_bytes_[index] + options_.runs.write_bytes;
  }

  // A run must be wholly inside or outside of what a fold takes.
  bool IsSplitByFold(size_t first, size_t end) const {
    return std::ranges::any_of(constraints_.running_plans, [&](const MergePlan& plan) {
      return plan.is_fold && layout_.runs[first]->GetRecord().sequence <= plan.sequence &&
             plan.sequence < layout_.runs[end - 1]->GetRecord().sequence;
    });
  }

  // The start of the longest range of runs before `end` that is worth merging, or else `end`.
  size_t FindFirstInput(size_t end) const {
    const RunOptions& options = options_.runs;
    const bool has_backlog = layout_.runs.size() >= options.max_run_count / 2;
    size_t best_first = end;
    uint64_t newer_bytes = 0;
    for (size_t count = 1; count <= std::min(end, kMaxInputCount); ++count) {
      const size_t first = end - count;
      if (!IsAvailable(first) || IsSplitByFold(first, end)) break;
      // A smaller file costs as much as one write.
      const uint64_t byte_count = std::max<uint64_t>(live_bytes_[first], options.write_bytes);
      // The oldest run of a tier may be half as large again as the mean of the others.
      const bool is_tier =
          count >= options.runs_per_tier && 2 * (options.runs_per_tier - 1) * byte_count <= 3 * newer_bytes;
      newer_bytes += byte_count;
      const uint64_t checkpoint_count = layout_.runs[end - 1]->GetRecord().sequence -
                                        (first > 0 ? layout_.runs[first - 1]->GetRecord().sequence : 0);
      const bool is_tiny = newer_bytes == count * options.write_bytes;
      const bool is_worthwhile = checkpoint_count >= options.runs_in_first_tier &&
                                 (has_many_runs_ || avoidable_fold_bytes_ >= 2 * newer_bytes);
      if ((is_tier && (is_tiny || is_worthwhile)) || (has_backlog && count == options.runs_per_tier))
        best_first = first;
    }
    return best_first;
  }

  MergePlan MakeRunPlan(size_t first, size_t end) const {
    MergePlan plan{.sequence = layout_.runs[end - 1]->GetRecord().sequence};
    for (size_t index = end; index-- > first;) plan.inputs.push_back(layout_.runs[index]);
    for (const auto& [index, partition] : layout_.partitions) {
      if (partition.folded_sequence < plan.sequence) plan.partition_indexes.push_back(index);
    }
    return plan;
  }

  bool CanFold(uint32_t index) const {
    return !constraints_.failed_partition_indexes.contains(index) &&
           std::ranges::none_of(constraints_.running_plans, [&](const MergePlan& plan) {
             return plan.is_fold && plan.partition_indexes.front() == index;
           });
  }

  // A fold is due from 1 on: for the amount of redo or of base files, for the cost of misses, or because it
  // would free half of the partition.
  double ComputeFoldUrgency(uint32_t index, const Partition& partition) const {
    const bool needs_rewrite =
        std::ranges::any_of(partition.bases, [&](const RunFilePointer& base) { return IsRewriteDue(*base); });
    double urgency = needs_rewrite ? 1 : 0;
    if (partition.bases.size() > 1)
      urgency = std::max(urgency, static_cast<double>(extra_base_count_) /
                                      static_cast<double>(options_.runs.max_extra_base_count + 1));
    const auto usage = unfolded_usage_.find(index);
    if (usage == unfolded_usage_.end()) return urgency;
    const auto page_capacity = static_cast<uint32_t>(volume_.partitioning.GetPageCapacity(index));
    if (!constraints_.is_space_low) {
      const uint64_t read_bytes = partition.delta_read_count * options_.runs.folded_bytes_per_delta_read;
      const uint64_t fold_bytes = partition.EstimateFoldBytes(options_.runs) + usage->second.byte_count;
      urgency =
          std::max({urgency, static_cast<double>(read_bytes) / static_cast<double>(fold_bytes),
                    ComputeEntryCountUrgency(index, partition) * (1 + DrawJitter(index, partition) / 5)});
    }
    const double max_bytes = (0.5 + DrawJitter(index, partition)) *
                             static_cast<double>(options_.max_delta_bytes) /
                             (constraints_.is_space_low ? kLowSpaceFoldDivisor : 1) *
                             std::max(partition.page_count, page_capacity / kMinFoldedPageDivisor);
    return std::max({urgency, static_cast<double>(usage->second.byte_count) / std::max(max_bytes, 1.0),
                     ComputeFreedPageUrgency(index, partition, usage->second)});
  }

  // From 0 to 1. Under uniform writes, all partitions would otherwise be due at once.
  static double DrawJitter(uint32_t index, const Partition& partition) {
    return static_cast<double>(HashInteger(partition.folded_sequence << 32 | index) % 1024) / 1024;
  }

  // The mean number of a page's entries in runs, as a fraction of max_entries_per_page.
  double ComputeEntryCountUrgency(uint32_t index, const Partition& partition) const {
    const auto usage = unfolded_usage_.find(index);
    const bool is_uncounted = partition.page_count == 0 && partition.uncounted_sequence != 0;
    if (usage == unfolded_usage_.end() || is_uncounted) return 0;
    const auto page_capacity = static_cast<uint32_t>(volume_.partitioning.GetPageCapacity(index));
    const double page_count = std::max({partition.page_count, page_capacity / kMinFoldedPageDivisor, 1U});
    return usage->second.entry_count / page_count / static_cast<double>(options_.runs.max_entries_per_page);
  }

  double ComputeFreedPageUrgency(uint32_t index, const Partition& partition,
                                 const PartitionUsage& usage) const {
    const auto page_capacity = static_cast<uint32_t>(volume_.partitioning.GetPageCapacity(index));
    const double max_freed_count = std::max(partition.page_count, page_capacity / kMinFreedPageDivisor);
    return usage.freed_page_count / std::max(max_freed_count, 1.0);
  }

  // Zero unless the partition's freed pages make a fold due.
  uint64_t EstimateFreedBytes(uint32_t index, const Partition& partition) const {
    const auto position = unfolded_usage_.find(index);
    if (position == unfolded_usage_.end()) return 0;
    const PartitionUsage& usage = position->second;
    if (ComputeFreedPageUrgency(index, partition, usage) < 1) return 0;
    const uint64_t partition_bytes = usage.byte_count + SumFileBytes(partition.bases, /*is_dense=*/false) +
                                     SumFileBytes(partition.bases, /*is_dense=*/true);
    return partition_bytes * usage.freed_page_count / (usage.freed_page_count + partition.page_count);
  }

  const RunVolume& volume_;
  const StorageNodeOptions& options_;
  const RunLayout& layout_;
  const MergeConstraints& constraints_;
  // Of each run.
  std::vector<uint64_t> live_bytes_;
  std::vector<uint64_t> garbage_bytes_;
  size_t extra_base_count_ = 0;
  uint64_t avoidable_fold_bytes_ = 0;  // Of the partitions that are close to max_entries_per_page.
  bool has_many_runs_ = false;
  mutable std::optional<UnsharingSpace> unsharing_space_;  // Read on first use.
  absl::flat_hash_map<uint32_t, PartitionUsage> unfolded_usage_;
};

}  // namespace

uint64_t EstimateGarbageBytes(const RunVolume& volume, const RunLayout& layout) {
  const MergeConstraints constraints{.is_space_low = true};
  return MergePlanner(volume, layout, constraints).EstimateGarbageBytes();
}

std::optional<MergePlan> PlanMerge(const RunVolume& volume, const RunLayout& layout,
                                   const MergeConstraints& constraints) {
  if (constraints.is_space_low && !constraints.running_plans.empty()) return std::nullopt;
  const MergePlanner planner(volume, layout, constraints);
  std::optional<MergePlan> plan = planner.PlanRunMerge();
  if (!plan.has_value()) plan = planner.PlanFold();
  return plan.has_value() ? plan : planner.PlanDenseMerge();
}

double ComputeMergeSpeedup(const RunOptions& options, const MergePlan& plan, size_t run_count) {
  const double backlog = static_cast<double>(run_count) / static_cast<double>(options.max_run_count) - 0.25;
  return std::max(std::exp2(backlog / kSpeedupDoublingFraction), std::pow(plan.urgency, 4));
}

bool IsWorthDensePass(const RunOptions& options, const RunLayout& layout) {
  return std::cmp_greater(SumFileBytes(layout.ListAllFiles(), /*is_dense=*/false), 2 * options.write_bytes);
}

}  // namespace tusker::storage
