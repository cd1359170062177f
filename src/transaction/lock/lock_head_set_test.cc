#include "transaction/lock/lock_head_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace tusker::transaction {
namespace {

TEST(LockHeadSetTest, MatchesAModelWhileItGrowsAndShrinks) {
  std::vector<LockHead> heads(300);
  for (size_t index = 0; index < heads.size(); ++index)
    heads[index].name = {index / 2, index % 2 == 0 ? LockKind::kRow : LockKind::kAdvisory};
  std::vector<bool> is_present(heads.size());
  std::mt19937 random(1);
  LockHeadSet set;
  for (int step = 0; step < 12'000; ++step) {
    const size_t index = random() % heads.size();
    ASSERT_EQ(set.Find(heads[index].name), is_present[index] ? &heads[index] : nullptr);
    const bool is_filling = step / 3000 % 2 == 0;
    if (is_present[index] == is_filling) continue;
    is_filling ? set.Insert(&heads[index]) : set.Remove(&heads[index]);
    is_present[index] = is_filling;
    int visited_count = 0;
    set.ForEach([&](LockHead&) { ++visited_count; });
    ASSERT_EQ(visited_count, std::count(is_present.begin(), is_present.end(), true));
  }
}

}  // namespace
}  // namespace tusker::transaction
