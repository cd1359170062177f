#include "storage/runs/compactor.h"

#include <absl/cleanup/cleanup.h>

#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/runs/run_lookup.h"

namespace tusker::storage {
namespace {

// Against the rate of merges. With the defaults, dense folds take up to a fifth of a core.
constexpr double kDenseByteCost = 6;

bool IsDiskNearlyFull(const StoreResources& resources) {
  const absl::StatusOr<io::DiskSpace> space = resources.disk.GetSpace(resources.directory);
  return space.ok() && std::cmp_less_equal(space->free_bytes, resources.options.reserve_bytes);
}

}  // namespace

void Compactor::RequestReview() {
  if (request_count_++ > 0) return;
  resources_.store.fibers.StartOn(resources_.workers.GetLoop(files_.GetVolume().volume_id),
                                  [compactor = shared_from_this()] { compactor->ReviewUntilIdle(); });
}

void Compactor::RecordDeltaReads(page::PageId page_id, size_t read_count) {
  if (read_count > 0 &&
      files_.AddDeltaReads(files_.GetVolume().partitioning.GetPartitionIndex(page_id), read_count))
    RequestReview();
}

// The newest runs come first, because they remain in the lists of the most partitions.
void Compactor::BuildFilters() {
  if (files_.GetRunCount() < resources_.store.options.runs.min_run_count_for_filters) return;
  const std::vector<RunFilePointer> runs = files_.CopyLayout().runs;
  for (auto run = runs.rbegin(); run != runs.rend() && !IsCancelled(); ++run) (*run)->BuildFilter();
}

bool Compactor::RequestDensePass(bool requires_idle) {
  const uint64_t sequence = requires_idle ? files_.GetLastSequence() : UINT64_MAX;
  if (requires_idle && idle_pass_sequence_.exchange(sequence) == sequence) return false;
  if (!IsWorthDensePass(resources_.store.options.runs, files_.CopyLayout())) return false;
  requested_pass_sequence_ = sequence;
  RequestReview();
  return true;
}

bool Compactor::UpdateDensePass() {
  const uint64_t requested_sequence = requested_pass_sequence_.exchange(0);
  if (requested_sequence != 0) {
    pass_sequence_ = requested_sequence;
    constraints_.dense_partition_index = 0;
  }
  if (files_.GetLastSequence() > pass_sequence_) constraints_.dense_partition_index.reset();
  return requested_sequence != 0;
}

void Compactor::WaitForRunCountBelow(size_t run_count) {
  while (files_.GetRunCount() >= run_count && request_count_ > 0 &&
         resources_.store.fibers.Sleep(resources_.store.options.retry_delay_ns / 4)) {
  }
}

void Compactor::StopMerging() {
  is_stopped_ = true;
  WaitForRunCountBelow(0);
}

void Compactor::ReviewUntilIdle() {
  FiberScope& fibers = resources_.store.fibers;
  uint64_t reviewed_count = 0;
  bool needs_plan = false;
  ++resources_.review_count;
  while (!fibers.IsStopping()) {
    if (const uint64_t count = request_count_; std::exchange(reviewed_count, count) != count) {
      constraints_.failed_file_numbers.clear();
      constraints_.failed_partition_indexes.clear();
      needs_plan = true;
    }
    // A plan stays in `constraints_` until here, because PlanMerge may have a layout from before its end.
    for (const auto& [plan, status] : std::exchange(finished_merges_, {})) {
      // A merge from before the space was low may have failed for the space that others took.
      const bool has_failed = !status.ok() && (plan->runs_alone || !is_space_low_);
      if (has_failed && plan->is_fold)
        constraints_.failed_partition_indexes.insert(plan->partition_indexes.front());
      if (has_failed && !plan->is_fold)
        constraints_.failed_file_numbers.insert(plan->inputs.back()->GetRecord().number);
      constraints_.running_plans.erase(plan);
      needs_plan = true;
    }
    if (UpdateDensePass()) needs_plan = true;
    RemoveReleasedFiles();
    const bool has_counted = CountNextPartition();
    if (needs_plan) BuildFilters();
    if (needs_plan || has_counted) needs_plan = !StartMerges();
    const bool has_work =
        needs_plan || has_counted || !constraints_.running_plans.empty() || files_.HasReleasedFiles();
    if (uint64_t count = reviewed_count; !has_work && request_count_.compare_exchange_strong(count, 0)) break;
    if (has_work && finished_merges_.empty() && !(has_counted && is_stopped_))
      merge_finished_.WaitUntil(fibers.GetNowNs() + resources_.store.options.retry_delay_ns);
  }
  --resources_.review_count;
  if (const auto listener = listener_.lock()) listener->HandleCompaction();
}

bool Compactor::StartMerges() {
  const int max_count = resources_.store.options.runs.max_concurrent_merges;
  constraints_.is_space_low = is_space_low_;
  while (!IsCancelled()) {
    std::optional<MergePlan> next_plan = PlanMerge(files_.GetVolume(), files_.CopyLayout(), constraints_);
    if (!next_plan.has_value()) {
      if (constraints_.running_plans.empty()) constraints_.dense_partition_index.reset();
      break;
    }
    // The outputs of further merges could take the space that the journal needs to release their inputs.
    if ((!constraints_.running_plans.empty() || files_.HasSupersededFiles()) &&
        IsDiskNearlyFull(resources_.store))
      break;
    if (++resources_.merge_count > max_count) {
      --resources_.merge_count;
      // To bound the fibers that wait, a volume without a backlog leaves the merge to its next checkpoint or
      // scrub.
      return resources_.review_count > resources_.store.options.max_concurrent_tasks && !HasBacklog();
    }
    if (next_plan->compression == Compression::kDense)
      constraints_.dense_partition_index = uint64_t{next_plan->partition_indexes.front()} + 1;
    next_plan->runs_alone = constraints_.is_space_low;
    const auto plan =
        constraints_.running_plans.insert(constraints_.running_plans.end(), *std::move(next_plan));
    resources_.store.fibers.Start([this, owner = shared_from_this(), plan] {
      const absl::Status status = resources_.workers.Call([&] { return ExecuteMerge(*plan); });
      --resources_.merge_count;
      if (!status.ok()) CountRarePath("run_merge_failed");
      if (!status.ok() && !absl::IsCancelled(status)) ++resources_.counters.failed_merge_count;
      if (!status.ok() && !IsRecoverableStoreError(status)) resources_.fail(status);
      // An idle volume has no checkpoint that would release the inputs.
      if (const auto listener = listener_.lock();
          listener != nullptr && plan->compression == Compression::kDense)
        listener->HandleCompaction();
      finished_merges_.emplace_back(plan, status);
      merge_finished_.NotifyAll();
    });
  }
  return true;
}

absl::Status Compactor::ExecuteMerge(const MergePlan& plan) {
  RunCounters& counters = resources_.counters;
  counters.overdue_fold_count += plan.IsOverdue() ? 1 : 0;
  const absl::Cleanup end_fold = [&] { counters.overdue_fold_count -= plan.IsOverdue() ? 1 : 0; };
  // A merge has one write in flight. Unless it is overdue or there is a backlog, it also pauses for as long
  // as each write took, so it yields most when the journal and the misses keep the disk busy.
  RunWriter writer(files_.GetVolume(), [&](int64_t byte_count, int64_t duration_ns) {
    (plan.is_fold ? counters.fold_written_bytes : counters.merge_written_bytes) += byte_count;
    if (!HasBacklog() && !plan.IsOverdue()) resources_.store.fibers.Sleep(duration_ns);
    const double speedup = ComputeMergeSpeedup(resources_.store.options.runs, plan, files_.GetRunCount());
    const double cost = plan.compression == Compression::kDense ? kDenseByteCost : 1;
    resources_.merge_rate.Pace(static_cast<int64_t>(static_cast<double>(byte_count) * cost / speedup));
  });
  const auto list_files = [&](uint32_t partition_index) { return files_.ListFiles(partition_index); };
  const auto is_cancelled = [&] { return IsCancelled(); };
  const auto report_damage = [&](page::PageId page_id) {
    if (const auto listener = listener_.lock()) listener->HandleDamagedPage(page_id);
  };
  TUSKER_RETURN_IF_ERROR(
      MergeRuns({files_.GetVolume(), cache_, list_files, is_cancelled, report_damage}, plan, writer));
  TUSKER_ASSIGN_OR_RETURN(const RunFilePointer output,
                          writer.FinishFile(plan.is_fold ? 0 : plan.sequence, plan.compression));
  files_.ApplyMerge(plan, output);
  CountRarePath(plan.is_fold ? "partition_folded" : "runs_merged");
  if (plan.compression == Compression::kDense) CountRarePath("partition_made_dense");
  ++(plan.is_fold ? counters.fold_count : counters.merge_count);
  return absl::OkStatus();
}

bool Compactor::CountNextPartition() {
  const auto uncounted = files_.FindUncountedPartition();
  if (!uncounted.has_value()) return false;
  const auto [index, sequence] = *uncounted;
  const Partitioning& partitioning = files_.GetVolume().partitioning;
  uint32_t page_count = 0;
  bool is_complete = true;
  const absl::Status status = ScanPages(
      files_.ListFiles(index), {partitioning.GetFirstPageId(index), partitioning.GetEndPageId(index)},
      [&](std::span<RunCursor* const> cursors) {
        const RunEntryKind kind = cursors.front()->GetEntry().kind;
        page_count += kind != RunEntryKind::kBlank ? 1 : 0;
        return is_complete = kind != RunEntryKind::kUnknown;
      });
  if (!status.ok() || !is_complete) return false;
  files_.SetPageCount(index, sequence, page_count);
  return true;
}

// The next start removes a file that survives a failure here, or a power loss.
void Compactor::RemoveReleasedFiles() {
  for (const RunFileRecord& record : files_.TakeRemovableFiles()) {
    const std::string path = files_.GetVolume().GetFilePath(record);
    resources_.store.fibers
        .CallOnLogThread([&] { return resources_.reclaimer.RemoveFile(path, GetRunFileBytes(record)); })
        .IgnoreError();
  }
}

}  // namespace tusker::storage
