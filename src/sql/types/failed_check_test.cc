#include <gtest/gtest.h>

#include <stdexcept>

#include "common/check.h"

namespace tusker::sql {
namespace {

TEST(FailedCheckTest, ThrowsInTheSqlLayer) { EXPECT_THROW(TUSKER_UNREACHABLE(), std::logic_error); }

TEST(FailedCheckDeathTest, AbortsInOtherLayers) {
  EXPECT_DEATH(FailCheck("false", "/home/src/sql/tusker/src/buffer/buffer_pool.cc", 1), "check failed");
}

}  // namespace
}  // namespace tusker::sql
