#include "io/resolver.h"

#include <gtest/gtest.h>

namespace tusker::io {
namespace {

TEST(ResolverTest, RecognizesLoopbackWithoutResolving) {
  for (const char* address : {"127.0.0.1:1", "127.9.9.9:1", "localhost:1", "[::1]:1", "[::ffff:127.0.0.1]:1"})
    EXPECT_TRUE(IsLoopbackAddress(address)) << address;
  for (const char* address : {"0.0.0.0:1", "[::]:1", "[::ffff:10.0.0.127]:1", "127.0.0.1.test:1",
                              "localhost.test:1", "127.0.0.1:1@host.test:1", "127.0.0.1", "127.0.0.1:65536"})
    EXPECT_FALSE(IsLoopbackAddress(address)) << address;
}

}  // namespace
}  // namespace tusker::io
