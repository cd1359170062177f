// Blocking file access for command-line code, which reports failures as std::runtime_error.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <stdexcept>
#include <string>
#include <string_view>

#include "common/status.h"

namespace tusker::admin {

inline void ThrowOnError(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(GetStatusMessage(status));
}
template <typename T>
T ThrowOnError(absl::StatusOr<T> result) {
  ThrowOnError(result.status());
  return *std::move(result);
}

std::string ReadTextFile(const std::string& path);
// Atomic, with mode 0600. Creates missing directories.
void WritePrivateFile(const std::string& path, std::string_view contents);
// 32 random bytes in hexadecimal.
void CreateSecretFileIfMissing(const std::string& path);
// The TOML for a program's --config, from an object of its flags.
std::string FormatConfigFile(const nlohmann::json& flags);

// Waits for an exclusive lock on a directory. Child processes do not inherit it.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::string& path);
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

 private:
  const int descriptor_;
};

}  // namespace tusker::admin
