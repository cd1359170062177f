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

TEST(MountTableTest, ADirectoryThatIsBoundOntoItselfIsNoMountPoint) {
  const std::string mounts_path = testing::TempDir() + "bind_mounts_" + std::to_string(getpid());
  std::ofstream(mounts_path) << "a / ext4 ro 0 0\na /mnt/unmounted ext4 rw 0 0\n"
                                "b /mnt/backups nfs ro 0 0\nb /mnt/backups nfs rw 0 0\n"
                                "b /mnt/backups/unmounted nfs rw 0 0\n"
                                "a /mnt/late ext4 rw 0 0\nc /mnt/late nfs rw 0 0\n";
  EXPECT_FALSE(IsMountPoint("/mnt/unmounted", mounts_path.c_str()));
  EXPECT_FALSE(IsMountPoint("/mnt/backups/unmounted", mounts_path.c_str()));
  EXPECT_TRUE(IsMountPoint("/mnt/backups", mounts_path.c_str()));
  EXPECT_TRUE(IsMountPoint("/mnt/late", mounts_path.c_str()));
  std::filesystem::remove(mounts_path);
}

}  // namespace
}  // namespace tusker::archive
