#include "io/disk.h"

#include <cstdlib>
#include <filesystem>

#include "common/check.h"
#include "common/status.h"

namespace tusker::io {

absl::Status SyncAncestorDirectories(Disk& disk, const std::string& path) {
  std::error_code error;
  std::filesystem::path directory = std::filesystem::weakly_canonical(std::filesystem::absolute(path), error);
  if (error) return MakeErrnoStatus(error.value(), "resolve " + path);
  while (directory.has_relative_path()) {
    directory = directory.parent_path();
    const absl::Status status = disk.SyncDirectory(directory);
    // EACCES and EROFS give the first, and EINVAL the second.
    if (!absl::IsPermissionDenied(status) && !absl::IsInvalidArgument(status)) TUSKER_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> ReadFile(Disk& disk, const std::string& path) {
  TUSKER_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, disk.Open(path, {.read_only = true}));
  TUSKER_ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSize());
  std::string contents(size_bytes, '\0');
  TUSKER_ASSIGN_OR_RETURN(const size_t read_bytes, file->Read(0, contents));
  contents.resize(read_bytes);
  return contents;
}

absl::Status ReplaceFile(Disk& disk, const std::string& path, std::string_view contents) {
  const std::string temporary_path = path + ".tmp";
  TUSKER_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, disk.Open(temporary_path, {.create = true}));
  TUSKER_RETURN_IF_ERROR(file->Truncate(0));
  TUSKER_RETURN_IF_ERROR(file->Write(0, contents));
  TUSKER_RETURN_IF_ERROR(file->Sync());
  TUSKER_RETURN_IF_ERROR(disk.Rename(temporary_path, path));
  const std::string directory = std::filesystem::path(path).parent_path();
  return disk.SyncDirectory(directory.empty() ? "." : directory);
}

AlignedBuffer::AlignedBuffer(size_t size_bytes) : size_bytes_(size_bytes) {
  void* memory = nullptr;
  TUSKER_CHECK(posix_memalign(&memory, kDirectIoAlignment, size_bytes) == 0);
  bytes_.reset(static_cast<char*>(memory));
}

void AlignedBuffer::Deleter::operator()(char* bytes) const { std::free(bytes); }

}  // namespace tusker::io
