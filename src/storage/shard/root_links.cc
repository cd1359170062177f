#include "storage/shard/root_links.h"

#include "common/check.h"
#include "io/linking_disk.h"
#include "io/parallel.h"
#include "storage/format/data_directory.h"
#include "storage/pages/page_store.h"

namespace tusker::storage {
namespace {

constexpr size_t kConcurrentLinkCount = 4;

}  // namespace

absl::StatusOr<StoreRoot> LinkRootFiles(StoreResources& resources, StoreRoot root, VolumeId owner_id) {
  TUSKER_CHECK(!root.HasPageFile());
  if (root.runs == nullptr) return root;
  RunRoot runs = *root.runs;
  std::vector<RunFileRecord*> files;
  files.reserve(runs.runs.size() + runs.partitions.size());
  for (RunFileRecord& run : runs.runs) files.push_back(&run);
  for (PartitionRecord& partition : runs.partitions) {
    for (RunFileRecord& base : partition.bases) files.push_back(&base);
  }
  const auto get_path = [&](VolumeId id, const RunFileRecord& file) {
    return resources.directory + "/" + GetRunFileName(id, file.number);
  };
  absl::Status status;
  io::ForEachConcurrently(files.size(), kConcurrentLinkCount, [&](size_t index) {
    RunFileRecord& file = *files[index];
    TUSKER_CHECK(file.owner_id != owner_id);
    if (!status.ok()) return;
    const absl::Status link_status =
        io::LinkFile(resources.disk, get_path(file.owner_id, file), get_path(owner_id, file));
    if (link_status.ok()) file.owner_id = owner_id;
    status.Update(link_status);
  });
  if (!status.ok()) {
    for (const RunFileRecord* file : files) {
      if (file->owner_id == owner_id) RemoveFileInSteps(resources, get_path(owner_id, *file));
    }
    return status;
  }
  root.runs = std::make_shared<const RunRoot>(std::move(runs));
  return root;
}

}  // namespace tusker::storage
