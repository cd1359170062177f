#include "archive/object_store.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "common/units.h"
#include "io/fiber.h"
#include "io/sync.h"
#include "io/system_loop.h"

namespace tusker::archive {
namespace {

// A lease blocks every other open of its file, as an unreachable file server does.
TEST(ObjectStoreTest, AHungArchiveDoesNotDelayLocalFiles) {
  std::string directory = testing::TempDir() + "/archive-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const int descriptor = open((directory + "/object").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  ASSERT_EQ(fcntl(descriptor, F_SETSIG, SIGURG), 0);
  ASSERT_EQ(fcntl(descriptor, F_SETLEASE, F_WRLCK), 0);
  const ObjectStore store(OpenBackend(io::GetSystemDisk(), {directory}), "");
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    constexpr int kCallCount = 100;
    int finished_count = 0;
    io::FiberGroup calls;
    for (int index = 0; index < kCallCount; ++index)
      calls.Spawn(thread.GetLoop(), [&] { finished_count += store.HasObject("object") ? 1 : 0; });
    io::SleepFor(50 * kMillisecond);
    EXPECT_TRUE(io::GetSystemDisk().ListDirectory(directory).ok());
    EXPECT_EQ(finished_count, 0);
    close(descriptor);
    calls.Join();
    EXPECT_EQ(finished_count, kCallCount);
  });
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace tusker::archive
