#include "archive/backend.h"

#include <fmt/core.h>

#include "archive/s3/s3_backend.h"
#include "common/units.h"
#include "io/remote_disk.h"

namespace tusker::archive {
namespace {

// The archive leaves the smaller of these free, because storage nodes may share its disk.
constexpr uint64_t kReservedDiskBytes = 4 * kGiB;
constexpr uint64_t kReservedDiskDivisor = 10;

class DirectoryBackend final : public Backend {
 public:
  DirectoryBackend(io::Disk& disk, std::string directory)
      : disk_(io::GetRemoteDisk(disk)), directory_(std::move(directory)) {}

  absl::Status CreateCatalog() override { return disk_.CreateDirectories(GetPath(kCatalogPrefix)); }

  absl::Status WriteBytes(const std::string& key, std::string_view bytes) override {
    TUSKER_ASSIGN_OR_RETURN(const io::DiskSpace space, GetCatalogSpace());
    if (space.free_bytes < std::min(kReservedDiskBytes, space.total_bytes / kReservedDiskDivisor))
      return absl::ResourceExhaustedError(
          fmt::format("the archive's disk has only {} MiB free", space.free_bytes / kMiB));
    if (absl::Status status = io::ReplaceFile(disk_, GetPath(key), bytes); !absl::IsNotFound(status))
      return status;
    // If the archive was unmounted during the write, the directory would be created on another file system.
    TUSKER_RETURN_IF_ERROR(GetCatalogSpace().status());
    TUSKER_RETURN_IF_ERROR(disk_.CreateDirectories(GetPath(key.substr(0, key.rfind('/')))));
    return io::ReplaceFile(disk_, GetPath(key), bytes);
  }

  absl::StatusOr<std::string> ReadBytes(const std::string& key) override {
    return io::ReadFile(disk_, GetPath(key));
  }

  bool HasKey(const std::string& key) override { return disk_.Open(GetPath(key), {}).ok(); }

  absl::StatusOr<std::vector<std::string>> ListNames(const std::string& prefix) override {
    if (auto names = disk_.ListDirectory(GetPath(prefix)); !absl::IsNotFound(names.status())) return names;
    TUSKER_RETURN_IF_ERROR(GetCatalogSpace().status());
    return std::vector<std::string>();
  }

  absl::Status RemoveKey(const std::string& key) override {
    const absl::Status status = disk_.Remove(GetPath(key));
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }

  absl::Status RemovePrefix(const std::string& prefix) override {
    TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(prefix));
    for (const std::string& name : names) TUSKER_RETURN_IF_ERROR(RemoveKey(prefix + name));
    return RemoveKey(prefix);
  }

 private:
  std::string GetPath(const std::string& key) const { return directory_ + "/" + key; }
  // Fails if the archive is not mounted.
  absl::StatusOr<io::DiskSpace> GetCatalogSpace() { return disk_.GetSpace(GetPath(kCatalogPrefix)); }

  io::Disk& disk_;
  const std::string directory_;
};

}  // namespace

std::shared_ptr<Backend> OpenBackend(io::Disk& disk, const storage::ArchiveLocation& location) {
  if (location.path.starts_with(kS3Scheme)) return OpenS3Backend(location);
  return std::make_shared<DirectoryBackend>(disk, location.path);
}

}  // namespace tusker::archive
