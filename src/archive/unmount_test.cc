#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "archive/object_store.h"
#include "io/sync.h"
#include "io/system_loop.h"

namespace tusker::archive {
namespace {

// The archive's directory vanishes when the first file is opened.
class UnmountingDisk final : public io::Disk {
 public:
  explicit UnmountingDisk(std::string directory) : directory_(std::move(directory)) {}

  absl::StatusOr<std::unique_ptr<io::File>> Open(const std::string& path, io::OpenOptions options) override {
    if (!std::exchange(is_unmounted_, true)) std::filesystem::remove_all(directory_);
    return disk_.Open(path, options);
  }
  absl::StatusOr<std::unique_ptr<io::File>> OpenTemporary(const std::string& directory) override {
    return disk_.OpenTemporary(directory);
  }
  absl::Status CreateDirectories(const std::string& path) override { return disk_.CreateDirectories(path); }
  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    return disk_.ListDirectory(path);
  }
  absl::Status Rename(const std::string& old_path, const std::string& new_path) override {
    return disk_.Rename(old_path, new_path);
  }
  absl::Status Link(const std::string& existing_path, const std::string& new_path) override {
    return disk_.Link(existing_path, new_path);
  }
  absl::Status Remove(const std::string& path) override { return disk_.Remove(path); }
  absl::Status SyncDirectory(const std::string& path) override { return disk_.SyncDirectory(path); }
  absl::StatusOr<io::DiskSpace> GetSpace(const std::string& path) override {
    return disk_.GetSpace(path).ok() ? absl::StatusOr<io::DiskSpace>(io::DiskSpace{UINT64_MAX, UINT64_MAX})
                                     : absl::NotFoundError(path);
  }

 private:
  io::Disk& disk_ = io::GetSystemDisk();
  const std::string directory_;
  bool is_unmounted_ = false;
};

TEST(UnmountTest, AWriteCreatesNoDirectory) {
  const std::string directory = testing::TempDir() + "unmounted-archive-" + std::to_string(getpid());
  std::filesystem::create_directories(directory + "/" + kCatalogPrefix);
  UnmountingDisk disk(directory);
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    EXPECT_TRUE(
        absl::IsNotFound(OpenVolumeStore(OpenBackend(disk, {directory}), 1).WriteObject("name", "contents")));
  });
  EXPECT_EQ(std::filesystem::remove_all(directory), 0);
}

}  // namespace
}  // namespace tusker::archive
