#include "sql/table/external_sort.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/error.h"

namespace tusker::sql {
namespace {

using Records = std::vector<std::pair<std::string, std::string>>;

Records MakeRecords(size_t record_count, size_t max_key_bytes, int alphabet_size) {
  std::mt19937 random(record_count);
  Records records;
  for (size_t index = 0; index < record_count; ++index) {
    std::string key(random() % (max_key_bytes + 1), '\0');
    for (char& byte : key) byte = static_cast<char>(random() % alphabet_size);
    records.emplace_back(key, std::to_string(index));
  }
  return records;
}

class ExternalSortTest : public testing::Test {
 protected:
  void ExpectStableSort(Records records, int64_t limit, bool expects_spill) {
    ExternalSorter sorter(space_, accountant_);
    sorter.SetLimit(limit);
    for (const auto& [key, payload] : records) sorter.Add(key, payload);
    sorter.Finish();
    EXPECT_EQ(sorter.HasSpilled(), expects_spill);
    std::stable_sort(records.begin(), records.end(),
                     [](const auto& left, const auto& right) { return left.first < right.first; });
    records.resize(std::min<size_t>(records.size(), limit));
    for (const auto& [key, payload] : records) {
      ASSERT_TRUE(sorter.Next());
      ASSERT_EQ(sorter.GetKey(), key);
      ASSERT_EQ(sorter.GetPayload(), payload);
    }
    if (limit == ExternalSorter::kNoLimit) {
      EXPECT_FALSE(sorter.Next());
    }
  }

  memory::Accountant accountant_{4 * kMiB};
  SpillSpace space_{io::GetSystemDisk(), testing::TempDir()};
};

TEST_F(ExternalSortTest, SortsInMemory) {
  for (const int alphabet_size : {1, 2, 256}) {
    for (const size_t record_count : {0, 1, 50, 3000}) {
      ExpectStableSort(MakeRecords(record_count, 30, alphabet_size), ExternalSorter::kNoLimit, false);
    }
  }
}

TEST_F(ExternalSortTest, MergesInSeveralPassesAndReleasesResources) {
  ExpectStableSort(MakeRecords(300'000, 20, 3), ExternalSorter::kNoLimit, true);
  EXPECT_EQ(accountant_.GetUsedBytes(), 0);
  EXPECT_EQ(space_.used_bytes, 0);
}

TEST_F(ExternalSortTest, SortsRecordsLargerThanABlock) {
  ExpectStableSort(MakeRecords(40, 100'000, 2), ExternalSorter::kNoLimit, true);
}

TEST_F(ExternalSortTest, KeepsOnlyTheLimit) {
  for (const int64_t limit : {0, 1, 10, 500}) ExpectStableSort(MakeRecords(100'000, 6, 4), limit, false);
  ExpectStableSort(MakeRecords(100'000, 6, 4), 40'000, true);
}

TEST_F(ExternalSortTest, FailsPastTheQuota) {
  space_.quota_bytes = 100 * kKiB;
  EXPECT_THROW(ExpectStableSort(MakeRecords(100'000, 20, 3), ExternalSorter::kNoLimit, true), Error);
  EXPECT_EQ(space_.used_bytes, 0);
}

}  // namespace
}  // namespace tusker::sql
