#include "archive/mount_table.h"

#include <mntent.h>

#include <array>
#include <filesystem>
#include <memory>
#include <set>

namespace tusker::archive {
namespace {

// With a final slash, so that a prefix is an ancestor.
std::string NormalizeDirectory(const std::string& path) {
  return (std::filesystem::path(path) / "").lexically_normal();
}

// Empty if the table cannot be read.
std::set<std::string> ListMountPoints(const char* table_path) {
  std::set<std::string> directories;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent(table_path, "re"), endmntent);
  mntent entry{};
  std::array<char, 8192> buffer{};
  while (table != nullptr && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr)
    directories.insert(NormalizeDirectory(entry.mnt_dir));
  return directories;
}

}  // namespace

bool IsMountPoint(const std::string& path, const char* mounts_path) {
  return ListMountPoints(mounts_path).contains(NormalizeDirectory(path));
}

std::optional<std::string> FindMissingMount(const std::string& path, const char* fstab_path,
                                            const char* mounts_path) {
  const std::set<std::string> mounted = ListMountPoints(mounts_path);
  for (const std::string& directory : ListMountPoints(fstab_path)) {
    if (directory != "/" && NormalizeDirectory(path).starts_with(directory) && !mounted.contains(directory))
      return directory;
  }
  return std::nullopt;
}

}  // namespace tusker::archive
