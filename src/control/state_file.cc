#include "control/state_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace tusker::control {

absl::Status CheckFormatVersion(const std::string& path, io::Disk& disk) {
  const absl::StatusOr<std::string> record = io::ReadFile(disk, path);
  const absl::Status status = record.ok() ? io::UnsealRecord(*record).status() : absl::OkStatus();
  if (!absl::IsFailedPrecondition(status)) return absl::OkStatus();
  return absl::FailedPreconditionError(path + ": " + GetStatusMessage(status));
}

absl::Status LockFile(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return MakeErrnoStatus(errno, "open " + path);
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(descriptor, F_SETLK, &lock) == 0) return absl::OkStatus();
  close(descriptor);
  return absl::AlreadyExistsError(path + " is locked by process " + std::to_string(FindLockHolder(path)));
}

int FindLockHolder(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  const bool is_locked = fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(descriptor);
  return is_locked ? lock.l_pid : 0;
}

}  // namespace tusker::control
