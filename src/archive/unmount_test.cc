#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <functional>

#include "archive/object_store.h"
#include "io/sync.h"
#include "io/system_loop.h"

namespace tusker::archive {
namespace {

// Calls `before_open` when the first file is opened, and `after_open` when that has succeeded or failed.
class RemountingDisk final : public io::Disk {
 public:
  std::function<void()> before_open = [] {};
  std::function<void()> after_open = [] {};

  absl::StatusOr<std::unique_ptr<io::File>> Open(const std::string& path, io::OpenOptions options) override {
    std::exchange(before_open, [] {})();
    auto file = disk_.Open(path, options);
    std::exchange(after_open, [] {})();
    return file;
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
  absl::Status Remove(const std::string& path) override { return disk_.Remove(path); }
  absl::Status SyncDirectory(const std::string& path) override { return disk_.SyncDirectory(path); }
  absl::StatusOr<io::DiskSpace> GetSpace(const std::string& path) override {
    return disk_.GetSpace(path).ok() ? absl::StatusOr<io::DiskSpace>(io::DiskSpace{UINT64_MAX, UINT64_MAX})
                                     : absl::NotFoundError(path);
  }

 private:
  io::Disk& disk_ = io::GetSystemDisk();
};

TEST(UnmountTest, AWriteCreatesNoDirectory) {
  const std::string directory = testing::TempDir() + "unmounted-archive-" + std::to_string(getpid());
  std::filesystem::create_directories(directory + "/" + kCatalogPrefix);
  RemountingDisk disk;
  disk.before_open = [&] { std::filesystem::remove_all(directory); };
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    EXPECT_TRUE(
        absl::IsNotFound(OpenVolumeStore(OpenBackend(disk, {directory}), 1).WriteObject("name", "contents")));
  });
  EXPECT_EQ(std::filesystem::remove_all(directory), 0);
}

TEST(UnmountTest, AnObjectIsFoundIfTheArchiveIsMountedDuringItsRead) {
  const std::string directory = testing::TempDir() + "remounted-archive-" + std::to_string(getpid());
  std::filesystem::create_directories(directory + "/" + kCatalogPrefix);
  RemountingDisk disk;
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    const std::shared_ptr<Backend> backend = OpenBackend(disk, {directory});
    ASSERT_TRUE(backend->WriteBytes("volume/name", "contents").ok());
    disk.before_open = [&] { std::filesystem::rename(directory, directory + ".unmounted"); };
    disk.after_open = [&] { std::filesystem::rename(directory + ".unmounted", directory); };
    EXPECT_EQ(backend->FindBytes("volume/name").value_or(std::nullopt), "contents");
  });
  std::filesystem::remove_all(directory);
}

TEST(UnmountTest, ARemovalFailsUntilTheArchiveIsMounted) {
  const std::string directory = testing::TempDir() + "missing-archive-" + std::to_string(getpid());
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    const std::shared_ptr<Backend> backend = OpenBackend(io::GetSystemDisk(), {directory});
    EXPECT_TRUE(absl::IsUnavailable(backend->RemoveKey("volume/name")));
    std::filesystem::create_directories(directory + "/" + kCatalogPrefix);
    EXPECT_TRUE(backend->RemoveKey("volume/name").ok());
  });
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace tusker::archive
