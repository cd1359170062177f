#include "btree/tree.h"

#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <random>
#include <thread>
#include <vector>

#include "btree/cursor.h"
#include "btree/entry_editor.h"
#include "btree/range_estimate.h"
#include "buffer/testing/test_pool.h"
#include "page/slotted_page.h"

namespace tusker::btree {
namespace {

using Model = std::map<std::string, std::string>;

std::string MakeKey(uint64_t number) {
  std::string key;
  AppendBigEndian<uint64_t>(key, number);
  return key;
}

class TreeTest : public testing::Test {
 protected:
  TreeTest() {
    buffer::MiniTransaction mini_transaction(test_pool_.GetPool());
    root_page_ = Tree::Create(mini_transaction);
  }

  Tree GetTree() { return {test_pool_.GetPool(), root_page_}; }
  page::PageId GetPageCount() { return buffer::GetAllocatedPageCount(test_pool_.GetPool()); }

  Model ReadAll() {
    Model content;
    Cursor cursor(GetTree());
    for (bool is_valid = cursor.SeekToFirst(); is_valid; is_valid = cursor.Next()) {
      EXPECT_TRUE(content.empty() || content.rbegin()->first < cursor.GetEntry().key);
      content.emplace_hint(content.end(), cursor.GetEntry().key, cursor.GetEntry().value);
    }
    return content;
  }

  void ExpectSeeksMatch(const Model& model, const std::string& key) {
    Cursor cursor(GetTree());
    const auto expect_walk = [&](bool is_valid, auto expected, auto end, bool is_forward) {
      for (int step = 0; step < 4; ++step, ++expected) {
        ASSERT_EQ(is_valid, expected != end);
        if (!is_valid) return;
        ASSERT_TRUE(cursor.GetEntry().key == expected->first && cursor.GetEntry().value == expected->second);
        is_valid = is_forward ? cursor.Next() : cursor.Previous();
      }
    };
    expect_walk(cursor.SeekAtOrAfter(key), model.lower_bound(key), model.end(), true);
    expect_walk(cursor.SeekAfter(key), model.upper_bound(key), model.end(), true);
    expect_walk(cursor.SeekAtOrBefore(key), std::make_reverse_iterator(model.upper_bound(key)), model.rend(),
                false);
    expect_walk(cursor.SeekBefore(key), std::make_reverse_iterator(model.lower_bound(key)), model.rend(),
                false);
  }

  buffer::TestPool test_pool_{256};
  page::PageId root_page_;
};

TEST_F(TreeTest, RandomInsertsKeepLeavesThreeQuartersFull) {
  constexpr size_t kValueBytes = 86;
  constexpr size_t kCellBytes = page::SlottedPage::GetStoredBytes(sizeof(uint64_t), kValueBytes);
  std::mt19937_64 random(1);
  Model model;
  while (model.size() < 10'000) {
    const auto& [key, value] = *model.emplace(MakeKey(random()), std::string(kValueBytes, 'v')).first;
    GetTree().Put(key, value);
  }
  EXPECT_GT(model.size() * kCellBytes * 100 / (GetPageCount() * page::kPageBytes), 75);
  test_pool_.ExpectReplayMatchesPool();
  EXPECT_TRUE(ReadAll() == model);
}

struct Shape {
  size_t key_count;
  size_t max_key_prefix_bytes;
  size_t max_value_bytes;
};

class RandomTreeTest : public TreeTest, public testing::WithParamInterface<Shape> {};

TEST_P(RandomTreeTest, MatchesModelAcrossResizesAndCrashes) {
  const Shape shape = GetParam();
  std::mt19937_64 random(shape.key_count);
  Model model;
  const auto make_key = [&] {
    const uint64_t number = random() % shape.key_count;
    return std::string(number % 3 * shape.max_key_prefix_bytes / 2, 'k') + MakeKey(number).substr(number % 5);
  };
  for (int round = 0; round < 8; ++round) {
    const uint64_t erase_percent = round % 4 < 2 ? 20 : 90;
    for (size_t step = 0; step < shape.key_count; ++step) {
      const std::string key = make_key();
      if (random() % 100 < erase_percent) {
        ASSERT_EQ(GetTree().Erase(key) != 0, model.erase(key) == 1);
      } else {
        std::string& value = model[key];
        const size_t max_value_bytes = std::min(shape.max_value_bytes, kMaxEntryBytes - key.size());
        if (random() % 2 == 0) value.insert(random() % (value.size() + 1), random() % 9, 'i');
        if (random() % 2 == 0) value.erase(random() % (value.size() + 1), random() % 9);
        if (value.empty() || value.size() > max_value_bytes || random() % 4 == 0) {
          value.resize(random() % (max_value_bytes + 1), static_cast<char>(random()));
        }
        if (!value.empty()) value[random() % value.size()] = static_cast<char>(random());
        GetTree().Put(key, value);
      }
      if (step % 16 == 0) {
        ASSERT_NO_FATAL_FAILURE(ExpectSeeksMatch(model, make_key()));
      }
      if (step % 512 == 0) test_pool_.Resize(64 + random() % 512);
    }
    test_pool_.ExpectReplayMatchesPool();
    test_pool_.Crash();
    ASSERT_TRUE(ReadAll() == model);
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, RandomTreeTest,
                         testing::Values(Shape{12000, 0, 60}, Shape{4000, 600, 400},
                                         Shape{700, kMaxKeyBytes - 8, 100},
                                         Shape{600, 2000, kMaxEntryBytes}));

TEST_F(TreeTest, AscendingInsertsFillLeaves) {
  const std::string value(86, 'v');  // 100 bytes with the key and the slot.
  for (uint64_t number = 0; number < 8100; ++number) GetTree().Put(MakeKey(number), value);
  EXPECT_LE(GetPageCount(), 103U);
  EXPECT_NEAR(GetTree().EstimateSize().entry_count, 8100, 800);
  EXPECT_NEAR(GetTree().EstimatePosition(MakeKey(2025)), 0.25, 0.02);
}

TEST_F(TreeTest, CountsShortRangesExactlyAndLongOnesApproximately) {
  constexpr uint64_t kEntryCount = 50'000;
  for (uint64_t number = 0; number < kEntryCount; ++number)
    GetTree().Put(MakeKey(number), std::string(86, 'v'));
  EXPECT_EQ(EstimateEntryCount(GetTree(), MakeKey(7), MakeKey(7)), 0);
  EXPECT_EQ(EstimateEntryCount(GetTree(), MakeKey(900), MakeKey(7)), 0);
  for (uint64_t first = 0; first + 70 < kEntryCount; first += 37)
    ASSERT_EQ(EstimateEntryCount(GetTree(), MakeKey(first), MakeKey(first + 70)), 70) << first;
  EXPECT_EQ(EstimateEntryCount(GetTree(), MakeKey(kEntryCount - 50), ""), 50);
  EXPECT_NEAR(EstimateEntryCount(GetTree(), MakeKey(100), MakeKey(20'100)), 20'000, 2000);
  EXPECT_NEAR(EstimateEntryCount(GetTree(), "", ""), kEntryCount, 5000);
}

TEST_F(TreeTest, InterleavedAscendingRunsFillLeaves) {
  const std::string value(86, 'v');
  for (uint64_t number = 0; number < 16200; ++number)
    GetTree().Put(MakeKey((number % 4 << 32) + number), value);
  EXPECT_LE(GetPageCount(), 215U);
}

TEST_F(TreeTest, DescendingMaximalKeysKeepTreeSmall) {
  for (uint64_t number = 500; number > 0; --number) {
    GetTree().Put(std::string(kMaxKeyBytes - 8, 'k') + MakeKey(number), "");
  }
  EXPECT_EQ(ReadAll().size(), 500U);
  EXPECT_LE(GetPageCount(), 1500U);
}

TEST_F(TreeTest, SmallUpdateLogsFewBytes) {
  std::string value(1000, 'v');
  const page::Lsn start_lsn = GetTree().Put("key", value);
  value[2] = 'a';
  value[700] = 'b';
  value.insert(900, "inserted");
  EXPECT_LT(GetTree().Put("key", value) - start_lsn, 64U);
}

TEST_F(TreeTest, InsertSortedStopsAtExistingKey) {
  std::vector<std::string> keys;
  for (uint64_t number = 0; number < 5000; ++number) keys.push_back(MakeKey(number));
  std::vector<Entry> entries;
  for (const std::string& key : keys) entries.push_back({key, "value"});
  GetTree().Put(keys[4000], "old");
  EXPECT_EQ(GetTree().InsertSorted(entries), 4000U);
  EXPECT_EQ(GetTree().InsertSorted(std::span(entries).subspan(4001)), 999U);
  const Model content = ReadAll();
  EXPECT_EQ(content.size(), 5000U);
  EXPECT_EQ(content.at(keys[4000]), "old");
}

TEST_F(TreeTest, QueueReusesPages) {
  const std::string value(900, 'v');
  for (uint64_t number = 0; number < 20000; ++number) {
    GetTree().Put(MakeKey(number), value);
    if (number >= 100) GetTree().Erase(MakeKey(number - 100));
  }
  EXPECT_LE(GetPageCount(), 30U);
}

TEST_F(TreeTest, DropFreesEveryPageAcrossCrashes) {
  const auto fill = [&] {
    for (uint64_t number = 0; number < 2000; ++number) {
      const std::string key = std::string(500, 'k') + MakeKey(number);
      if (number % 50 > 10) {
        GetTree().Put(key, "value");
        continue;
      }
      buffer::PendingOverflow overflow(test_pool_.GetPool(), std::string(10000, 'o'));
      EntryEditor editor(GetTree(), key);
      while (!editor.Reserve(1, /*has_overflow=*/true)) {
      }
      editor.Put("v", overflow.Attach(editor.GetMiniTransaction()));
    }
  };
  fill();
  const page::PageId page_count = GetPageCount();
  test_pool_.Flush();
  while (!GetTree().DropSomePages(20)) test_pool_.Crash(test_pool_.GetVolume().GetTailCount() / 2);
  EXPECT_TRUE(ReadAll().empty());
  fill();
  EXPECT_EQ(GetPageCount(), page_count);
}

TEST_F(TreeTest, CursorContinuesAfterItsLeafIsFreed) {
  for (uint64_t number = 0; number < 3000; ++number) GetTree().Put(MakeKey(number), std::string(100, 'v'));
  Cursor cursor(GetTree());
  ASSERT_TRUE(cursor.SeekAtOrAfter(MakeKey(1000)));
  for (uint64_t number = 500; number < 2500; ++number) GetTree().Erase(MakeKey(number));
  ASSERT_TRUE(cursor.Next());
  EXPECT_EQ(cursor.GetEntry().key, MakeKey(2500));
  ASSERT_TRUE(cursor.Previous());
  EXPECT_EQ(cursor.GetEntry().key, MakeKey(499));
}

// Each writer owns the keys of one residue. Residue 0 never changes, so every scan must see all of it.
TEST_F(TreeTest, ConcurrentWritersScansAndResizes) {
  constexpr uint64_t kResidueCount = 5;
  constexpr uint64_t kKeysPerResidue = 600;
  const auto make_key = [](uint64_t number) { return std::string(200, 'k') + MakeKey(number); };
  std::vector<Model> models(kResidueCount);
  for (uint64_t index = 0; index < kKeysPerResidue; index += 20) {
    GetTree().Put(make_key(index * kResidueCount), "fixed");
    models[0][make_key(index * kResidueCount)] = "fixed";
  }
  std::atomic<uint64_t> running_writer_count = kResidueCount - 1;
  std::vector<std::thread> threads;
  for (uint64_t residue = 1; residue < kResidueCount; ++residue) {
    threads.emplace_back([&, residue] {
      std::mt19937_64 random(residue);
      Model& model = models[residue];
      std::string value;
      for (int step = 0; step < 12000; ++step) {
        const std::string key = make_key(random() % kKeysPerResidue * kResidueCount + residue);
        const bool exists = GetTree().Get(key, value);
        EXPECT_TRUE(exists ? model.count(key) == 1 && model[key] == value : model.count(key) == 0);
        if (random() % 100 < (step / 2000 % 2 == 0 ? 10U : 97U)) {
          GetTree().Erase(key);
          model.erase(key);
        } else {
          GetTree().Put(key, model[key] = std::string(random() % 900, static_cast<char>(random())));
        }
      }
      --running_writer_count;
    });
  }
  for (const bool is_forward : {true, false}) {
    threads.emplace_back([&, is_forward] {
      while (running_writer_count > 0) {
        Cursor cursor(GetTree());
        size_t fixed_count = 0;
        for (bool is_valid = is_forward ? cursor.SeekToFirst() : cursor.SeekToLast(); is_valid;
             is_valid = is_forward ? cursor.Next() : cursor.Previous()) {
          const std::string_view value = cursor.GetEntry().value;
          fixed_count += value == "fixed";
          EXPECT_TRUE(value == "fixed" || value.empty() || value.find_first_not_of(value[0]) == value.npos);
        }
        EXPECT_EQ(fixed_count, kKeysPerResidue / 20);
      }
    });
  }
  for (std::mt19937_64 random(0); running_writer_count > 0;) {
    test_pool_.Resize(64 + random() % 400);
    std::this_thread::sleep_for(std::chrono::microseconds(300));
  }
  for (std::thread& thread : threads) thread.join();
  for (uint64_t residue = 1; residue < kResidueCount; ++residue) models[0].merge(models[residue]);
  EXPECT_TRUE(ReadAll() == models[0]);
  test_pool_.ExpectReplayMatchesPool();
}

}  // namespace
}  // namespace tusker::btree
