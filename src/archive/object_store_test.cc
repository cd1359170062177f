#include "archive/object_store.h"

#include <absl/strings/escaping.h>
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

// The format is permanent. This object was built with Python's `cryptography`.
TEST(ObjectStoreTest, AStoredObjectOfFormat2NeedsItsKeyAndItsName) {
  const DataKeys keys =
      DataKeys::Parse("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f").value();
  const std::string bytes = absl::HexStringToBytes(
      "9d7266a3020000000500000099503b02f64b07582151210f1f9b88fc0088a5c013df2a7455cb6465666768696a6b6c6d6e6f70"
      "717273");
  EXPECT_EQ(DecodeObject("volume/name", bytes, keys).value_or(""), "a row");
  EXPECT_TRUE(absl::IsFailedPrecondition(DecodeObject("volume/name", bytes).status()));
  EXPECT_TRUE(absl::IsDataLoss(DecodeObject("volume/other", bytes, keys).status()));
  EXPECT_EQ(DecodeObject("volume/name", EncodeObject("volume/name", "a row"), keys).value_or(""), "a row");
}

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
      calls.Spawn(thread.GetLoop(), [&] { finished_count += store.HasObject("object").value() ? 1 : 0; });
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
