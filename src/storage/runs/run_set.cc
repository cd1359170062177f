#include "storage/runs/run_set.h"

#include <algorithm>

#include "common/fault_injection.h"

namespace tusker::storage {

uint64_t Partition::EstimateFoldBytes(const RunOptions& options) const {
  uint64_t byte_count = options.write_bytes;  // A smaller file costs as much as one write.
  for (const RunFilePointer& base : bases) byte_count += 2 * base->GetRecord().directory_offset;
  return byte_count;
}

std::vector<RunFilePointer> RunLayout::ListFiles(const RunVolume& volume, uint32_t partition_index,
                                                 std::optional<page::PageId> page_id) const {
  std::vector<RunFilePointer> files;
  const auto position = partitions.find(partition_index);
  if (position == partitions.end()) return files;
  const Partition& partition = position->second;
  const uint64_t first_page_id = volume.partitioning.GetFirstPageId(partition_index);
  const uint64_t end_page_id = volume.partitioning.GetEndPageId(partition_index);
  const auto add_file = [&](const RunFilePointer& file) {
    if (!page_id.has_value() || file->MayContain(*page_id)) files.push_back(file);
  };
  files.reserve(runs.size() + partition.bases.size());
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    const RunFileRecord& record = (*run)->GetRecord();
    if (record.sequence <= partition.folded_sequence) break;
    if (record.last_page_id >= first_page_id && record.first_page_id < end_page_id) add_file(*run);
  }
  std::ranges::for_each(partition.bases, add_file);
  return files;
}

std::vector<RunFilePointer> RunLayout::ListAllFiles() const {
  std::vector<RunFilePointer> files = runs;
  for (const auto& [index, partition] : partitions)
    files.insert(files.end(), partition.bases.begin(), partition.bases.end());
  return files;
}

RunSet::RunSet(const RunVolume& volume, const StoreRoot& root)
    : volume_(volume), page_id_limit_(root.page_id_limit) {
  if (root.runs == nullptr) return;
  const auto make_file = [&](const RunFileRecord& record) {
    auto file = std::make_shared<RunFile>(volume, record, volume.resources.store.cache.AllocateNamespaceId());
    file->is_published = true;
    return file;
  };
  for (const RunFileRecord& record : root.runs->runs) layout_.runs.push_back(make_file(record));
  for (const PartitionRecord& record : root.runs->partitions) {
    Partition& partition = layout_.partitions[record.index];
    partition = {{}, record.folded_sequence, record.page_count, record.uncounted_sequence};
    for (const RunFileRecord& base : record.bases) partition.bases.push_back(make_file(base));
  }
  layout_.last_sequence = root.runs->last_sequence;
  max_lsn_ = root.runs->max_lsn;
  UpdateRunCount();
}

RunSet::~RunSet() { volume_.resources.counters.run_count -= run_count_; }

void RunSet::UpdateRunCount() {
  volume_.resources.counters.run_count += layout_.runs.size() - run_count_.exchange(layout_.runs.size());
}

RunLayout RunSet::CopyLayout() const {
  const std::lock_guard lock(mutex_);
  return layout_;
}

std::vector<RunFilePointer> RunSet::ListFiles(uint32_t partition_index) const {
  const std::lock_guard lock(mutex_);
  return layout_.ListFiles(volume_, partition_index);
}

std::vector<RunFilePointer> RunSet::ListFilesOfPage(page::PageId page_id) const {
  const std::lock_guard lock(mutex_);
  return layout_.ListFiles(volume_, volume_.partitioning.GetPartitionIndex(page_id), page_id);
}

bool RunSet::AddDeltaReads(uint32_t partition_index, uint64_t read_count) {
  const RunOptions& options = volume_.resources.store.options.runs;
  const std::lock_guard lock(mutex_);
  const auto position = layout_.partitions.find(partition_index);
  if (position == layout_.partitions.end()) return false;
  Partition& partition = position->second;
  const uint64_t fold_bytes = partition.EstimateFoldBytes(options);
  const uint64_t previous_bytes = partition.delta_read_count * options.folded_bytes_per_delta_read;
  partition.delta_read_count += read_count;
  return partition.delta_read_count * options.folded_bytes_per_delta_read / fold_bytes >
         previous_bytes / fold_bytes;
}

std::optional<uint32_t> RunSet::FindPartition(uint64_t partition_index) const {
  if (volume_.partitioning.GetFirstPageId(partition_index) >= kPageIdLimit) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto position = layout_.partitions.lower_bound(partition_index);
  return position != layout_.partitions.end() ? std::optional(position->first) : std::nullopt;
}

uint64_t RunSet::GetLastSequence() const {
  const std::lock_guard lock(mutex_);
  return layout_.last_sequence;
}

uint64_t RunSet::GetPageIdLimit() const {
  const std::lock_guard lock(mutex_);
  return page_id_limit_;
}

void RunSet::AddFiles(std::span<const RunFilePointer> files, std::span<const uint32_t> image_partitions) {
  const std::lock_guard lock(mutex_);
  for (const RunFilePointer& file : files) {
    const RunDirectory& directory = *file->ReadDirectory().value();  // A new file has it in memory.
    for (const PartitionUsage& usage : directory.partitions)
      layout_.partitions.try_emplace(usage.index, Partition{.folded_sequence = layout_.last_sequence});
    for (const IndexBlockRecord& block : directory.index_blocks) max_lsn_ = std::max(max_lsn_, block.max_lsn);
    page_id_limit_ = std::max(page_id_limit_, uint64_t{file->GetRecord().last_page_id} + 1);
    if (file->GetRecord().sequence == 0) {
      layout_.partitions[directory.partitions.front().index].bases.push_back(file);
    } else {
      layout_.runs.push_back(file);
    }
  }
  ++layout_.last_sequence;
  for (const uint32_t index : image_partitions)
    layout_.partitions[index].uncounted_sequence = layout_.last_sequence;
  UpdateRunCount();
  ++change_count_;
}

void RunSet::ApplyMerge(const MergePlan& plan, const RunFilePointer& output) {
  const std::lock_guard lock(mutex_);
  ++change_count_;
  if (plan.is_fold) {
    Partition& partition = layout_.partitions[plan.partition_indexes.front()];
    // Base files that were added after the plan have higher page ids than the output.
    for (const RunFilePointer& input : plan.inputs) {
      if (std::erase(partition.bases, input) > 0) SupersedeFile(input);
    }
    if (output != nullptr) partition.bases.insert(partition.bases.begin(), output);
    partition.folded_sequence = plan.sequence;
    partition.delta_read_count = 0;
    // Deltas may have filled blank pages.
    partition.uncounted_sequence = layout_.last_sequence;
    return;
  }
  std::vector<RunFilePointer>& runs = layout_.runs;
  if (output != nullptr) runs.insert(std::ranges::find(runs, plan.inputs.front()), output);
  for (const RunFilePointer& input : plan.inputs) {
    std::erase(runs, input);
    SupersedeFile(input);
  }
  UpdateRunCount();
}

void RunSet::SupersedeFile(RunFilePointer file) {
  if (file->is_published && !IsMutationEnabled("remove_run_before_publication")) {
    superseded_files_.emplace_back(change_count_, std::move(file));
  } else {
    released_files_.push_back(std::move(file));
  }
}

std::optional<std::pair<uint32_t, uint64_t>> RunSet::FindUncountedPartition() {
  const std::lock_guard lock(mutex_);
  auto position = layout_.partitions.upper_bound(last_counted_index_);
  for (size_t count = 0; count < layout_.partitions.size(); ++count, ++position) {
    if (position == layout_.partitions.end()) position = layout_.partitions.begin();
    if (position->second.uncounted_sequence == 0) continue;
    last_counted_index_ = position->first;
    return std::pair(position->first, position->second.uncounted_sequence);
  }
  return std::nullopt;
}

void RunSet::SetPageCount(uint32_t partition_index, uint64_t uncounted_sequence, uint32_t page_count) {
  const std::lock_guard lock(mutex_);
  Partition& partition = layout_.partitions[partition_index];
  if (partition.uncounted_sequence == uncounted_sequence) partition.uncounted_sequence = 0;
  if (std::exchange(partition.page_count, page_count) != page_count) ++change_count_;
}

StoreRoot RunSet::MakeRoot(uint64_t& change_count) {
  const auto publish_file = [](RunFile& file) {
    file.is_published = true;
    return file.GetRecord();
  };
  const std::lock_guard lock(mutex_);
  change_count = change_count_;
  RunRoot runs{
      .partitioning = volume_.partitioning, .last_sequence = layout_.last_sequence, .max_lsn = max_lsn_};
  StoreRoot root{.page_id_limit = page_id_limit_};
  for (const RunFilePointer& run : layout_.runs) runs.runs.push_back(publish_file(*run));
  runs.partitions.reserve(layout_.partitions.size());
  for (const auto& [index, partition] : layout_.partitions) {
    runs.partitions.push_back(
        {index, {}, partition.folded_sequence, partition.page_count, partition.uncounted_sequence});
    for (const RunFilePointer& base : partition.bases)
      runs.partitions.back().bases.push_back(publish_file(*base));
    root.block_count += partition.page_count;
  }
  root.runs = std::make_shared<const RunRoot>(std::move(runs));
  return root;
}

void RunSet::MarkFlushed(uint64_t change_count) {
  const std::lock_guard lock(mutex_);
  flushed_change_count_ = change_count;
}

void RunSet::ReleaseSupersededFiles() {
  const std::lock_guard lock(mutex_);
  auto file = superseded_files_.begin();
  for (; file != superseded_files_.end() && file->first <= flushed_change_count_; ++file)
    released_files_.push_back(std::move(file->second));
  superseded_files_.erase(superseded_files_.begin(), file);
}

bool RunSet::HasSupersededFiles() const {
  const std::lock_guard lock(mutex_);
  return !superseded_files_.empty();
}

uint64_t RunSet::ComputeSupersededBytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t byte_count = 0;
  for (const auto& [change_count, file] : superseded_files_) byte_count += GetRunFileBytes(file->GetRecord());
  return byte_count;
}

std::vector<RunFileRecord> RunSet::TakeRemovableFiles() {
  std::vector<RunFileRecord> records;
  std::vector<RunFilePointer> files;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  for (RunFilePointer& file : released_files_) {
    // The layout no longer has the file, so a count of one cannot rise.
    if (file.use_count() > 1) continue;
    records.push_back(file->GetRecord());
    files.push_back(std::move(file));
  }
  std::erase(released_files_, nullptr);
  return records;
}

std::vector<RunFileRecord> RunSet::ListAllRecords() const {
  std::vector<RunFileRecord> records;
  const std::lock_guard lock(mutex_);
  for (const RunFilePointer& file : layout_.ListAllFiles()) records.push_back(file->GetRecord());
  for (const auto& [change_count, file] : superseded_files_) records.push_back(file->GetRecord());
  for (const RunFilePointer& file : released_files_) records.push_back(file->GetRecord());
  return records;
}

bool RunSet::HasReleasedFiles() const {
  const std::lock_guard lock(mutex_);
  return !released_files_.empty();
}

}  // namespace tusker::storage
