#include "sql/catalog/shared_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tusker::sql {
namespace {

TEST(SharedMapTest, EveryCopyKeepsItsOwnEntries) {
  using Entries = std::vector<std::pair<int, int>>;
  std::mt19937 random(1);
  SharedMap<int, int> map;
  std::map<int, int> model;
  std::vector<std::pair<SharedMap<int, int>, Entries>> versions;
  for (int step = 0; step < 40000; ++step) {
    const int key = static_cast<int>(random() % 1500);
    const int* found = map.Find(key);
    ASSERT_EQ(found == nullptr ? -1 : *found, model.contains(key) ? model[key] : -1);
    if (step < 20000 && random() % 3 != 0) {
      map.Put(key, model[key] = step);
    } else {
      map.Erase(key);
      model.erase(key);
    }
    if (step % 500 == 0) versions.emplace_back(map, Entries(model.begin(), model.end()));
  }
  for (const auto& [version, expected] : versions)
    EXPECT_EQ(Entries(version.begin(), version.end()), expected);
}

}  // namespace
}  // namespace tusker::sql
