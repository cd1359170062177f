#include "storage/pages/page_store.h"

#include "common/fault_injection.h"

namespace tusker::storage {

void RemoveFileInSteps(StoreResources& resources, const std::string& path) {
  const uint64_t step_bytes = resources.options.runs.reclaim_step_bytes;
  const std::unique_ptr<io::File> file = resources.disk.Open(path, {}).value_or(nullptr);
  resources.disk.Remove(path).IgnoreError();
  // A truncation would also destroy the contents under any other name of the file.
  if (file == nullptr || (!file->IsUnlinked() && !IsMutationEnabled("truncate_shared_file"))) return;
  for (uint64_t size_bytes = file->GetSize().value_or(0); size_bytes > step_bytes;) {
    size_bytes -= step_bytes;
    const int64_t start_ns = resources.fibers.GetNowNs();
    if (!file->Truncate(size_bytes).ok()) break;
    if (!resources.fibers.Sleep(std::max(kDeletionPauseNs, resources.fibers.GetNowNs() - start_ns))) break;
  }
}

}  // namespace tusker::storage
