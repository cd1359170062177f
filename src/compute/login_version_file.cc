#include "compute/login_version_file.h"

#include "common/log.h"
#include "control/state_file.h"

namespace tusker::compute {
namespace {

struct StoredLoginVersion {
  uint64_t version = 0;
  TUSKER_FIELDS(version)
};

}  // namespace

uint64_t LoginVersionFile::LoadVersion() {
  const auto stored = control::LoadState<StoredLoginVersion>(path_);
  if (!stored.ok() && !absl::IsNotFound(stored.status()))
    LogError("cannot read the login version: {}", GetStatusMessage(stored.status()));
  return stored.value_or(StoredLoginVersion()).version;
}

absl::Status LoginVersionFile::RaiseVersion(uint64_t version) {
  const std::lock_guard lock(mutex_);
  if (version <= stored_version_) return absl::OkStatus();
  TUSKER_RETURN_IF_ERROR(
      io::ReplaceFile(io::GetSystemDisk(), path_, control::EncodeState(StoredLoginVersion{version})));
  stored_version_ = version;
  return absl::OkStatus();
}

}  // namespace tusker::compute
