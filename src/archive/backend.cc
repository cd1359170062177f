#include "archive/backend.h"

#include <fmt/core.h>

#include <mutex>
#include <set>

#include "archive/s3/s3_backend.h"
#include "common/units.h"
#include "io/remote_disk.h"

namespace tusker::archive {
namespace {

// The archive leaves the smaller of these free, because storage nodes may share its disk.
constexpr uint64_t kReservedDiskBytes = 4 * kGiB;
constexpr uint64_t kReservedDiskDivisor = 10;
constexpr size_t kMaxSyncedDirectoryCount = 16'384;

class DirectoryBackend final : public Backend {
 public:
  DirectoryBackend(io::Disk& disk, std::string directory)
      : disk_(io::GetRemoteDisk(disk)), directory_(std::move(directory)) {}

  absl::Status CreateCatalog() override { return disk_.CreateDirectories(GetPath(kCatalogPrefix)); }

  absl::Status WriteBytes(const std::string& key, std::string_view bytes) override {
    TUSKER_ASSIGN_OR_RETURN(const io::DiskSpace space, GetCatalogSpace());
    // The catalog is small, and the entry of a purged database is what lets its objects be deleted.
    if (!key.starts_with(kCatalogPrefix) &&
        space.free_bytes < std::min(kReservedDiskBytes, space.total_bytes / kReservedDiskDivisor))
      return absl::ResourceExhaustedError(
          fmt::format("the archive's disk has only {} MiB free", space.free_bytes / kMiB));
    const std::string directory = GetPath(key.substr(0, key.rfind('/')));
    if (absl::Status status = io::ReplaceFile(disk_, GetPath(key), bytes); !absl::IsNotFound(status))
      return status.ok() ? SyncParentOnce(directory) : status;
    // If the archive was unmounted during the write, the directory would be created on another file system.
    TUSKER_RETURN_IF_ERROR(GetCatalogSpace().status());
    TUSKER_RETURN_IF_ERROR(disk_.CreateDirectories(directory));
    return io::ReplaceFile(disk_, GetPath(key), bytes);
  }

  absl::StatusOr<std::optional<std::string>> FindBytes(const std::string& key) override {
    return FindPath([&] { return io::ReadFile(disk_, GetPath(key)); });
  }

  absl::StatusOr<bool> HasKey(const std::string& key) override {
    TUSKER_ASSIGN_OR_RETURN(const auto file, FindPath([&] { return disk_.Open(GetPath(key), {}); }));
    return file.has_value();
  }

  absl::StatusOr<ListingPage> ListPage(const ListingRequest& request) override {
    const std::string directory = GetPath(request.prefix);
    TUSKER_ASSIGN_OR_RETURN(auto names, FindPath([&] { return disk_.ListDirectory(directory); }));
    ListingPage page{std::move(names).value_or(std::vector<std::string>())};
    std::erase_if(page.names,
                  [&](const std::string& name) { return !name.starts_with(request.name_prefix); });
    return page;
  }

  absl::Status RemoveKey(const std::string& key) override {
    const auto remove_file = [&]() -> absl::StatusOr<bool> {
      TUSKER_RETURN_IF_ERROR(disk_.Remove(GetPath(key)));
      return true;
    };
    return FindPath(remove_file).status();
  }

  absl::Status RemovePrefix(const std::string& prefix) override {
    TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(prefix));
    for (const std::string& name : names) TUSKER_RETURN_IF_ERROR(RemoveKey(prefix + name));
    return RemoveKey(prefix);
  }

 private:
  std::string GetPath(const std::string& key) const { return directory_ + "/" + key; }
  // Fails if the archive is not mounted.
  absl::StatusOr<io::DiskSpace> GetCatalogSpace() {
    absl::StatusOr<io::DiskSpace> space = disk_.GetSpace(GetPath(kCatalogPrefix));
    if (!absl::IsNotFound(space.status())) return space;
    return absl::NotFoundError(
        GetStatusMessage(space.status()) +
        "; mount the archive or, only if it is new or lost for good, create that directory");
  }
  // A path that `access` does not find is absent only if the archive is mounted. It may have been mounted
  // after the first attempt, so a second one follows the check.
  template <typename Access, typename Value = typename std::invoke_result_t<Access>::value_type>
  absl::StatusOr<std::optional<Value>> FindPath(Access access) {
    absl::StatusOr<Value> result = access();
    for (int attempt_count = 1; absl::IsNotFound(result.status()); ++attempt_count) {
      if (const absl::Status status = GetCatalogSpace().status(); !status.ok())
        return absl::UnavailableError(status.message());
      if (attempt_count == 2) return std::optional<Value>();
      result = access();
    }
    if (!result.ok()) return result.status();
    return std::optional(*std::move(result));
  }

  // The process that created `directory` may have ended before it synced the parent.
  absl::Status SyncParentOnce(const std::string& directory) {
    if (const std::lock_guard lock(mutex_); synced_directories_.contains(directory)) return absl::OkStatus();
    TUSKER_RETURN_IF_ERROR(disk_.SyncDirectory(directory.substr(0, directory.rfind('/'))));
    const std::lock_guard lock(mutex_);
    if (synced_directories_.size() == kMaxSyncedDirectoryCount) synced_directories_.clear();
    synced_directories_.insert(directory);
    return absl::OkStatus();
  }

  std::mutex mutex_;
  std::set<std::string> synced_directories_;  // Guarded by `mutex_`.
  io::Disk& disk_;
  const std::string directory_;
};

}  // namespace

absl::StatusOr<std::vector<std::string>> Backend::ListNames(const std::string& prefix,
                                                            const std::string& name_prefix) {
  ListingRequest request{prefix, name_prefix};
  std::vector<std::string> names;
  for (std::set<std::string> tokens; tokens.insert(request.continuation_token).second;) {
    TUSKER_ASSIGN_OR_RETURN(ListingPage page, ListPage(request));
    std::ranges::move(page.names, std::back_inserter(names));
    if (page.continuation_token.empty()) return names;
    request.continuation_token = std::move(page.continuation_token);
  }
  return absl::UnavailableError(fmt::format("the listing of \"{}\" repeats a continuation token", prefix));
}

std::shared_ptr<Backend> OpenBackend(io::Disk& disk, const storage::ArchiveLocation& location) {
  if (location.path.starts_with(kS3Scheme)) return OpenS3Backend(location);
  return std::make_shared<DirectoryBackend>(disk, location.path);
}

}  // namespace tusker::archive
