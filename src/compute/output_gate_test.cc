#include "compute/output_gate.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "volume/testing/memory_volume.h"

namespace tusker::compute {
namespace {

TEST(OutputGateTest, OutlastsTheTimeoutOfAStalledVolume) {
  constexpr int64_t kTimeoutNs = 100 * kMillisecond;
  volume::MemoryVolume volume;
  volume.SetQuorumState(volume::QuorumState::kStalled);
  OutputGate gate;
  gate.AddRequirements(volume.GetCommitPoint() + 1, /*needs_read_lease=*/false, /*has_commit=*/true);
  const int64_t start_ns = io::GetMonotonicNs();
  while (gate.Decide(volume, kTimeoutNs) == OutputGate::Decision::kHold) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  EXPECT_GE(io::GetMonotonicNs() - start_ns, kTimeoutNs + 250 * kMillisecond);

  OutputGate later_gate;
  later_gate.AddRequirements(volume.GetCommitPoint() + 1, /*needs_read_lease=*/false, /*has_commit=*/true);
  volume.SetQuorumState(volume::QuorumState::kLost);
  EXPECT_EQ(later_gate.Decide(volume, kTimeoutNs), OutputGate::Decision::kDiscard);
}

}  // namespace
}  // namespace tusker::compute
