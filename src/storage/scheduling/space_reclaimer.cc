#include "storage/scheduling/space_reclaimer.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

// Each one holds a descriptor. Further files are freed at once.
constexpr size_t kMaxRemovedFileCount = 128;

}  // namespace

// The open descriptor keeps the blocks allocated. If the process exits, the kernel frees them.
absl::Status SpaceReclaimer::RemoveFile(const std::string& path, uint64_t size_bytes) {
  std::unique_ptr<io::File> file;
  if (std::cmp_greater(size_bytes, step_bytes_) && !IsUrgent()) file = disk_.Open(path, {}).value_or(nullptr);
  TUSKER_RETURN_IF_ERROR(disk_.Remove(path));
  // A truncation would also destroy the contents under any other name of the file.
  if (file == nullptr || !file->IsUnlinked()) return absl::OkStatus();
  CountRarePath("file_freed_in_steps");
  removed_files_.push_back({std::move(file), size_bytes});
  if (removed_files_.size() == 1) fibers_.StartDeferred([this] { TruncateRemovedFiles(); });
  return absl::OkStatus();
}

bool SpaceReclaimer::IsUrgent() const {
  return removed_files_.size() >= kMaxRemovedFileCount || !budget_.CheckRoom(kPacedRemovalFloor).ok();
}

void SpaceReclaimer::TruncateRemovedFiles() {
  while (!removed_files_.empty() && !fibers_.IsStopping()) {
    RemovedFile& removed = removed_files_.front();
    const int64_t start_ns = fibers_.GetNowNs();
    removed.size_bytes -= std::min<uint64_t>(removed.size_bytes, step_bytes_);
    // After a failure, the close frees the rest.
    if (!removed.file->Truncate(removed.size_bytes).ok()) removed.size_bytes = 0;
    const int64_t pause_ns = step_bytes_ * kSecond / bytes_per_second_;
    if (!IsUrgent()) fibers_.Sleep(std::max(pause_ns, fibers_.GetNowNs() - start_ns));
    if (removed.size_bytes == 0) removed_files_.pop_front();
  }
}

}  // namespace tusker::storage
