#include "agent/compute_files.h"

#include <algorithm>

#include "control/state_file.h"

namespace tusker::agent {
namespace {

// The directory, the lock file and the first lines of the log.
constexpr size_t kOverheadBytes = 64 * kKiB;

absl::Status IgnoreNotFound(const absl::Status& status) {
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace

std::string GetConfigPath(const std::string& directory) { return directory + "/config"; }
std::string GetStartConfigPath(const std::string& directory) { return directory + "/start-config"; }
std::string GetLogPath(const std::string& directory) { return directory + "/log"; }

absl::Status SaveConfig(io::Disk& disk, const control::ComputeConfig& config) {
  const std::string record = control::EncodeState(control::ComputeConfig{.assignment = config.assignment});
  TUSKER_RETURN_IF_ERROR(disk.CreateDirectories(config.directory));
  return io::ReplaceFile(disk, GetConfigPath(config.directory), record);
}

absl::Status WriteStartConfig(io::Disk& disk, const control::ComputeConfig& config) {
  const std::string record = control::EncodeState(config);
  TUSKER_ASSIGN_OR_RETURN(const auto file, disk.Open(GetStartConfigPath(config.directory), {.create = true}));
  TUSKER_RETURN_IF_ERROR(file->Write(0, record));
  return file->Truncate(record.size());
}

absl::Status RemoveComputeDirectory(io::Disk& disk, const std::string& directory) {
  const absl::StatusOr<std::vector<std::string>> names = disk.ListDirectory(directory);
  TUSKER_RETURN_IF_ERROR(IgnoreNotFound(names.status()));
  for (const std::string& name : names.value_or(std::vector<std::string>()))
    TUSKER_RETURN_IF_ERROR(IgnoreNotFound(disk.Remove(directory + "/" + name)));
  TUSKER_RETURN_IF_ERROR(IgnoreNotFound(disk.Remove(directory)));
  // Also if the directory was absent, since this step may be the one that failed in an earlier call.
  return disk.SyncDirectory(directory.substr(0, directory.rfind('/')));
}

absl::Status CheckDirectoryIsWritable(io::Disk& disk, const std::string& directory,
                                      const control::Assignment& assignment) {
  TUSKER_ASSIGN_OR_RETURN(const auto file, disk.OpenTemporary(directory));
  return file->WriteDurably(0, std::string(2 * Encode(assignment).size() + kOverheadBytes, 'x'));
}

absl::StatusOr<std::string> ReadLastLogLines(io::Disk& disk, const std::string& directory,
                                             size_t max_line_count) {
  // Bounds the reply. The log of release 0.1.0, which never rotated, can have any size.
  constexpr uint64_t kMaxBytesPerFile = 2 * kMiB;
  std::string text;
  for (const char* suffix : {"", ".1"}) {
    const auto file = disk.Open(GetLogPath(directory) + suffix, {});
    TUSKER_RETURN_IF_ERROR(IgnoreNotFound(file.status()));
    if (!file.ok()) continue;
    TUSKER_ASSIGN_OR_RETURN(const uint64_t size_bytes, (*file)->GetSize());
    std::string tail(std::min(size_bytes, kMaxBytesPerFile), '\0');
    TUSKER_ASSIGN_OR_RETURN(const size_t read_bytes, (*file)->Read(size_bytes - tail.size(), tail));
    tail.resize(read_bytes);
    const bool is_partial = size_bytes > kMaxBytesPerFile;
    text.insert(0, tail, is_partial ? tail.find('\n') + 1 : 0);
    if (is_partial || static_cast<size_t>(std::count(text.begin(), text.end(), '\n')) >= max_line_count)
      break;
  }
  text.erase(text.rfind('\n') + 1);  // The last line may still be being written.
  size_t offset = text.size();
  for (size_t line_count = 0; line_count < max_line_count && offset > 0; ++line_count)
    offset = offset == 1 ? 0 : text.rfind('\n', offset - 2) + 1;
  return text.substr(offset);
}

}  // namespace tusker::agent
