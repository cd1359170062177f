#include "admin/files.h"

#include <filesystem>
#include <fstream>

#include "io/disk.h"

namespace tusker::admin {

std::string ReadTextFile(const std::string& path) {
  std::ifstream file(path);
  if (!file) ThrowOnError(MakeErrnoStatus(errno, "open " + path));
  return {std::istreambuf_iterator<char>(file), {}};
}

void WritePrivateFile(const std::string& path, std::string_view contents) {
  std::filesystem::create_directories(std::filesystem::path(path).parent_path());
  ThrowOnError(io::ReplaceFile(io::GetSystemDisk(), path, contents));
}

}  // namespace tusker::admin
