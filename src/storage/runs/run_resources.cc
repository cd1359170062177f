#include "storage/runs/run_resources.h"

#include "common/status.h"

namespace tusker::storage {

absl::StatusOr<std::shared_ptr<io::File>> OpenFileCache::OpenFile(uint64_t key,
                                                                  absl::FunctionRef<std::string()> get_path) {
  {
    const std::lock_guard lock(mutex_);
    if (const auto position = positions_.find(key); position != positions_.end()) {
      files_.splice(files_.begin(), files_, position->second);
      return files_.front().second;
    }
  }
  TUSKER_ASSIGN_OR_RETURN(std::shared_ptr<io::File> file, disk_.Open(get_path(), {.direct = true}));
  Files evicted;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  if (positions_.contains(key)) return file;
  positions_[key] = files_.emplace(files_.begin(), key, file);
  if (files_.size() > capacity_) {
    positions_.erase(files_.back().first);
    evicted.splice(evicted.end(), files_, std::prev(files_.end()));
  }
  return file;
}

void OpenFileCache::CloseFile(uint64_t key) {
  Files evicted;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  if (const auto position = positions_.extract(key)) evicted.splice(evicted.end(), files_, position.mapped());
}

std::vector<std::pair<std::string, uint64_t>> RunCounters::ListValues() const {
  return {{"runs", run_count},
          {"run_merges_total", merge_count},
          {"run_merge_written_bytes_total", merge_written_bytes},
          {"folds_total", fold_count},
          {"fold_written_bytes_total", fold_written_bytes},
          {"overdue_folds", overdue_fold_count},
          {"run_filter_bytes", filter_bytes},
          {"failed_merges_total", failed_merge_count},
          {"throttled_runs_total", throttled_run_count},
          {"run_page_reads_total", page_read_count},
          {"run_entry_reads_total", entry_read_count},
          {"run_long_page_reads_total", long_page_read_count}};
}

}  // namespace tusker::storage
