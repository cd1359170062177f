#include "storage/key_rotation.h"

#include "common/log.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

constexpr int64_t kCheckIntervalNs = kSecond;
// A rewrite can fail for a damaged page or a full disk, and then needs another scrub.
constexpr int64_t kRetryDelayNs = 60 * kSecond;

absl::Status ForgetRemovedFiles(NodeContext& context) {
  io::Disk& disk = context.environment.disk;
  absl::btree_set<std::string> remaining_paths;
  for (const auto get_directory : {GetJournalDirectory, GetPagesDirectory, GetLogDirectory}) {
    const std::string directory = get_directory(context.options.data_directory);
    TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListDirectory(directory));
    // No power loss may bring back a file whose key has been retired.
    TUSKER_RETURN_IF_ERROR(disk.SyncDirectory(directory));
    for (const std::string& name : names) {
      if (std::string path = fmt::format("{}/{}", directory, name); context.old_key_paths.contains(path))
        remaining_paths.insert(std::move(path));
    }
  }
  context.old_key_paths = std::move(remaining_paths);
  return absl::OkStatus();
}

absl::btree_set<VolumeId> ListStoresWithOldKeys(const NodeContext& context) {
  absl::btree_set<VolumeId> store_ids;
  for (const std::string_view path : context.old_key_paths) {
    if (const auto store_id = ParseRunFileVolume(path.substr(path.rfind('/') + 1)))
      store_ids.insert(*store_id);
  }
  return store_ids;
}

}  // namespace

absl::Status CheckAndRecordKey(NodeContext& context, const std::string& path,
                               std::optional<uint32_t> key_id) {
  const DataKeys& keys = context.options.data_keys;
  if (key_id.value_or(0) != keys.GetCurrentId()) context.old_key_paths.insert(path);
  return keys.CheckKeyId(path, key_id.value_or(0));
}

absl::Status CheckAndRecordKeys(NodeContext& context, const StoreRoot& root) {
  if (root.runs == nullptr) return absl::OkStatus();
  for (const RunFileRecord& file : root.runs->ListFiles()) {
    const std::string path =
        context.store_resources.directory + "/" + GetRunFileName(file.owner_id, file.number);
    context.old_key_paths.erase(path);
    TUSKER_RETURN_IF_ERROR(CheckAndRecordKey(context, path, file.key_id));
  }
  return absl::OkStatus();
}

void ReplaceFilesWithOldKeys(NodeContext& context, absl::FunctionRef<void(ShardFilter)> scrub_shards) {
  FiberScope& fibers = context.fibers;
  const uint32_t key_id = context.options.data_keys.GetCurrentId();
  LogInfo("replacing {} files that are not encrypted with key {}", context.old_key_paths.size(), key_id);
  for (int64_t scrub_time_ns = 0; !context.old_key_paths.empty();) {
    if (fibers.GetNowNs() >= scrub_time_ns) {
      if (scrub_time_ns != 0) LogInfo("{} is not yet replaced", *context.old_key_paths.begin());
      const absl::btree_set<VolumeId> store_ids = ListStoresWithOldKeys(context);
      scrub_shards([&](VolumeId store_id) { return store_ids.contains(store_id); });
      scrub_time_ns = fibers.GetNowNs() + kRetryDelayNs;
    }
    if (!fibers.Sleep(kCheckIntervalNs)) return;
    const size_t previous_count = context.old_key_paths.size();
    ForgetRemovedFiles(context).IgnoreError();  // The next check repeats it.
    if (context.old_key_paths.size() < previous_count) scrub_time_ns = fibers.GetNowNs() + kRetryDelayNs;
  }
  LogInfo("every file is encrypted with key {}", key_id);
}

}  // namespace tusker::storage
