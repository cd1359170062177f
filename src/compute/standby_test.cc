#include "compute/standby.h"

#include <gtest/gtest.h>

namespace tusker::compute {
namespace {

TEST(StandbyTest, SharingLoadOutlastsTheShrinkThatItCauses) {
  control::Assignment assignment;
  assignment.min_units = 1;
  assignment.max_units = 64;
  assignment.min_replicas = 3;
  EXPECT_FALSE(ShouldShareLoad(assignment, 47, /*is_sharing_load=*/false));
  EXPECT_TRUE(ShouldShareLoad(assignment, 48, /*is_sharing_load=*/false));
  EXPECT_TRUE(ShouldShareLoad(assignment, 48 / 4, /*is_sharing_load=*/true));
  EXPECT_FALSE(ShouldShareLoad(assignment, 32 / 4, /*is_sharing_load=*/true));
  assignment.min_units = 16;
  EXPECT_FALSE(ShouldShareLoad(assignment, 16, /*is_sharing_load=*/true));
}

}  // namespace
}  // namespace tusker::compute
