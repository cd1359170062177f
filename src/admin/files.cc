#include "admin/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "io/disk.h"
#include "io/random.h"

namespace tusker::admin {

std::string ReadTextFile(const std::string& path) {
  std::ifstream file(path);
  if (!file) ThrowOnError(MakeErrnoStatus(errno, "open " + path));
  return {std::istreambuf_iterator<char>(file), {}};
}

void WritePrivateFile(const std::string& path, std::string_view contents) {
  ThrowOnError(io::GetSystemDisk().CreateDirectories(std::filesystem::path(path).parent_path()));
  ThrowOnError(io::ReplaceFile(io::GetSystemDisk(), path, contents));
}

void CreateSecretFileIfMissing(const std::string& path) {
  if (!std::filesystem::exists(path))
    WritePrivateFile(path, EncodeHex(io::GetSystemRandom().GenerateBytes(kSha256Bytes)) + "\n");
}

std::string FormatConfigFile(const nlohmann::json& flags) {
  std::string toml;  // JSON's strings, integers and arrays are valid TOML.
  for (const auto& [key, value] : flags.items()) toml += key + " = " + value.dump() + "\n";
  return toml;
}

DirectoryLock::DirectoryLock(const std::string& path)
    : descriptor_(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (descriptor_ >= 0 && flock(descriptor_, LOCK_EX) == 0) return;
  const absl::Status status = MakeErrnoStatus(errno, "lock " + path);
  if (descriptor_ >= 0) close(descriptor_);
  ThrowOnError(status);
}

DirectoryLock::~DirectoryLock() { close(descriptor_); }

}  // namespace tusker::admin
