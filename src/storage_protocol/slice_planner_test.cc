#include "storage_protocol/slice_planner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tusker::storage {
namespace {

TEST(SlicePlannerTest, CopiesFollowTheLogOutOfALostZone) {
  std::vector<SliceCandidate> candidates;
  for (const char* zone : {"a", "b", "c", "d"}) {
    for (int index = 0; index < 3; ++index)
      candidates.push_back({.node = {fmt::format("{}{}", zone, index), "", zone}, .can_take_copies = true});
  }
  const std::vector<std::string> old_zones = {"a", "a", "b", "b", "c", "c"};
  SliceStatus status;
  status.map = PlanFirstSliceMap(1, 4, old_zones, candidates).value();
  for (SliceCandidate& candidate : candidates) candidate.must_leave = candidate.node.zone == "a";

  for (const SlicePlacement& slice : PlanNextSliceMap(1, status, candidates, old_zones).slices)
    EXPECT_TRUE(slice.moves.empty());
  const SliceMap map = PlanNextSliceMap(1, status, candidates, {"d", "d", "b", "b", "c", "c"});
  EXPECT_EQ(ValidateSliceMap(map), absl::OkStatus());
  for (const SlicePlacement& slice : map.slices) {
    ASSERT_EQ(slice.moves.size(), 2);
    for (const SliceMove& move : slice.moves) {
      EXPECT_TRUE(move.source_name.starts_with('a'));
      EXPECT_TRUE(move.destination_name.starts_with('d'));
    }
  }
}

}  // namespace
}  // namespace tusker::storage
