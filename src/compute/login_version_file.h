// The login version that the controller has given a compute while its agent did not answer. The agent's own
// file lacks that version, so without this one a restart of the host would bring back the replaced password.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>

#include "io/sync.h"

namespace tusker::compute {

// Thread-safe.
class LoginVersionFile {
 public:
  explicit LoginVersionFile(const std::string& directory) : path_(directory + "/login-version") {}

  // Zero if none is stored.
  uint64_t LoadVersion();
  // Parks. On success, `version` or a higher one is durable.
  absl::Status RaiseVersion(uint64_t version);

 private:
  const std::string path_;
  io::FiberMutex mutex_;
  uint64_t stored_version_ = 0;  // Guarded by mutex_.
};

}  // namespace tusker::compute
