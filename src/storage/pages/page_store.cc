#include "storage/pages/page_store.h"

#include "storage/scheduling/space_reclaimer.h"

namespace tusker::storage {

void RemoveFileInSteps(StoreResources& resources, const std::string& path) {
  constexpr uint64_t kStepBytes = 4 * kMiB;
  const std::unique_ptr<io::File> file = resources.disk.Open(path, {}).value_or(nullptr);
  resources.disk.Remove(path).IgnoreError();
  if (file == nullptr || !CanTruncateRemovedFile(*file)) return;
  for (uint64_t size_bytes = file->GetSize().value_or(0); size_bytes > kStepBytes;) {
    size_bytes -= kStepBytes;
    const int64_t start_ns = resources.fibers.GetNowNs();
    if (!file->Truncate(size_bytes).ok()) break;
    if (!resources.fibers.Sleep(std::max(kDeletionPauseNs, resources.fibers.GetNowNs() - start_ns))) break;
  }
}

}  // namespace tusker::storage
