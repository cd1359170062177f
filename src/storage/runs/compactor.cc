#include "storage/runs/compactor.h"

#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/runs/run_lookup.h"

namespace tusker::storage {
namespace {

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
      if (!status.ok() && plan->is_fold)
        constraints_.failed_partition_indexes.insert(plan->partition_indexes.front());
      if (!status.ok() && !plan->is_fold)
        constraints_.failed_file_numbers.insert(plan->inputs.back()->GetRecord().number);
      constraints_.running_plans.erase(plan);
      needs_plan = true;
    }
    RemoveReleasedFiles();
    const bool has_counted = CountNextPartition();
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
  while (!IsCancelled()) {
    std::optional<MergePlan> next_plan = PlanMerge(files_.GetVolume(), files_.CopyLayout(), constraints_);
    if (!next_plan.has_value()) break;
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
    const auto plan =
        constraints_.running_plans.insert(constraints_.running_plans.end(), *std::move(next_plan));
    resources_.store.fibers.Start([this, owner = shared_from_this(), plan] {
      const absl::Status status = resources_.workers.Call([&] { return ExecuteMerge(*plan); });
      --resources_.merge_count;
      if (!status.ok()) CountRarePath("run_merge_failed");
      if (!status.ok() && !IsRecoverableStoreError(status)) resources_.fail(status);
      finished_merges_.emplace_back(plan, status);
      merge_finished_.NotifyAll();
    });
  }
  return true;
}

absl::Status Compactor::ExecuteMerge(const MergePlan& plan) {
  // A merge has one transfer in flight. Without a backlog it also pauses for as long as each write took, so
  // it yields most when the journal and the misses keep the disk busy.
  RunWriter writer(files_.GetVolume(), [&](int64_t, int64_t duration_ns) {
    if (!HasBacklog()) resources_.store.fibers.Sleep(duration_ns);
  });
  const auto list_files = [&](uint32_t partition_index) { return files_.ListFiles(partition_index); };
  const auto is_cancelled = [&] { return IsCancelled(); };
  const auto report_damage = [&](page::PageId page_id) {
    if (const auto listener = listener_.lock()) listener->HandleDamagedPage(page_id);
  };
  TUSKER_RETURN_IF_ERROR(
      MergeRuns({files_.GetVolume(), cache_, list_files, is_cancelled, report_damage}, plan, writer));
  TUSKER_ASSIGN_OR_RETURN(const RunFilePointer output, writer.FinishFile(plan.is_fold ? 0 : plan.sequence));
  files_.ApplyMerge(plan, output);
  CountRarePath(plan.is_fold ? "partition_folded" : "runs_merged");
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
  for (const RunFileRecord& record : files_.TakeRemovableFiles())
    resources_.store.disk.Remove(files_.GetVolume().GetFilePath(record)).IgnoreError();
}

}  // namespace tusker::storage
