#include "archive/mount_table.h"

#include <mntent.h>

#include <array>
#include <filesystem>
#include <map>
#include <memory>

namespace tusker::archive {
namespace {

// With a final slash, so that a prefix is an ancestor.
std::string NormalizeDirectory(const std::string& path) {
  return (std::filesystem::path(path) / "").lexically_normal();
}

// The source of the topmost mount, by mount point. Empty if the table cannot be read.
std::map<std::string, std::string> ListMounts(const char* table_path) {
  std::map<std::string, std::string> sources;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent(table_path, "re"), endmntent);
  mntent entry{};
  std::array<char, 8192> buffer{};
  while (table != nullptr && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr)
    sources[NormalizeDirectory(entry.mnt_dir)] = entry.mnt_fsname;
  return sources;
}

}  // namespace

bool IsMountPoint(const std::string& path, const char* mounts_path) {
  const auto mounts = ListMounts(mounts_path);
  const auto mount = mounts.find(NormalizeDirectory(path));
  if (mount == mounts.end()) return false;
  // systemd's ReadWritePaths binds a directory onto itself, also if its own file system is not mounted. Such
  // a mount has the source of the enclosing one, which is the last ancestor in key order.
  for (auto other = std::make_reverse_iterator(mount); other != mounts.rend(); ++other) {
    if (mount->first.starts_with(other->first)) return other->second != mount->second;
  }
  return true;
}

std::optional<std::string> FindMissingMount(const std::string& path, const char* fstab_path,
                                            const char* mounts_path) {
  const auto mounted = ListMounts(mounts_path);
  for (const auto& [directory, source] : ListMounts(fstab_path)) {
    if (directory != "/" && NormalizeDirectory(path).starts_with(directory) && !mounted.contains(directory))
      return directory;
  }
  return std::nullopt;
}

}  // namespace tusker::archive
