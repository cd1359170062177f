#include "archive/mount_table.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace tusker::archive {
namespace {

TEST(MountTableTest, FindsAConfiguredMountThatIsMissing) {
  const std::string stem = testing::TempDir() + "mount_table_" + std::to_string(getpid());
  const std::string fstab_path = stem + ".fstab";
  const std::string mounts_path = stem + ".mounts";
  std::ofstream(fstab_path)
      << "# Comment\na / ext4 rw 0 1\nb /mnt/backups/ nfs rw 0 0\nc /data ext4 rw 0 2\n";
  std::ofstream(mounts_path) << "a / ext4 rw 0 0\nc /data ext4 rw 0 0\n";
  const auto find_missing = [&](const char* path) {
    return FindMissingMount(path, fstab_path.c_str(), mounts_path.c_str());
  };
  EXPECT_EQ(find_missing("/mnt/backups"), "/mnt/backups/");
  EXPECT_EQ(find_missing("/mnt//backups/archive"), "/mnt/backups/");
  EXPECT_EQ(find_missing("/mnt/backups2"), std::nullopt);
  EXPECT_EQ(find_missing("/data/archive"), std::nullopt);
  EXPECT_TRUE(IsMountPoint("/data/", mounts_path.c_str()));
  EXPECT_FALSE(IsMountPoint("/data/archive", mounts_path.c_str()));
  EXPECT_FALSE(IsMountPoint("/mnt/backups", mounts_path.c_str()));
  for (const std::string& path : {fstab_path, mounts_path}) std::filesystem::remove(path);
}

}  // namespace
}  // namespace tusker::archive
