#include "storage/pages/slot_store.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <random>
#include <set>

#include "storage/format/data_directory.h"
#include "storage/testing/local_nodes.h"
#include "storage/testing/page_model.h"

namespace tusker::storage {
namespace {

constexpr VolumeId kVolumeId = 3;

class SlotStoreTest : public testing::Test {
 protected:
  void RunOnFiber(io::Task body) { io::RunOnFiber(thread_.GetLoop(), std::move(body)); }
  std::string GetPath() const { return directory_.GetPath() + "/" + GetPageFileName(kVolumeId); }
  uint64_t GetAllocatedBytes() const {
    struct stat attributes {};
    EXPECT_EQ(stat(GetPath().c_str(), &attributes), 0);
    return attributes.st_blocks * 512;
  }

  static void StoreUpdates(SlotStore& store, std::vector<PageUpdate> updates) {
    std::ranges::sort(updates, {}, &PageUpdate::page_id);
    std::map<uint32_t, std::vector<PageUpdate>> leaves;
    for (const PageUpdate& update : updates) leaves[update.page_id / kMapFanout].push_back(update);
    for (const auto& [leaf_index, leaf_updates] : leaves)
      ASSERT_TRUE(store.Update(leaf_updates, CachePolicy::kFill, [](int64_t, double) {}).value().empty());
  }

  static StoreRoot Publish(SlotStore& store) {
    StoreRoot root = store.Flush().value();
    store.FreeSupersededSpace();
    return root;
  }

  static void ExpectPages(SlotStore& store, const std::map<page::PageId, Lsn>& expected_lsns) {
    for (const auto& [page_id, lsn] : expected_lsns) {
      const auto image = store.Read(page_id, nullptr);
      ASSERT_EQ(image.status(), absl::OkStatus());
      ASSERT_EQ(page::GetPageLsn((*image)->bytes), lsn) << "page " << page_id;
    }
  }

  const TemporaryDirectory directory_;
  io::LoopThread thread_{"store"};
  FiberScope fibers_{thread_.GetLoop()};
  BlockCache cache_{16 * page::kPageBytes};
  const StorageNodeOptions options_;
  StoreResources resources_{io::GetSystemDisk(), fibers_, cache_, options_, directory_.GetPath()};
};

TEST_F(SlotStoreTest, RandomUpdatesTakeFewWritesAndAPageAtMostThreeReads) {
  RunOnFiber([&] {
    std::mt19937_64 generator(1);
    PageModel model;
    StoreRoot root;
    for (int round = 0; round < 60; ++round) {
      SlotStore store(resources_, kVolumeId, kLineageId, root);
      std::vector<PageUpdate> updates;
      for (page::PageId page_id = 0; page_id < kMapFanout; ++page_id) {
        if (const size_t count = generator() % 6) updates.push_back(model.MakeRedo(page_id, count, 115));
      }
      StoreUpdates(store, updates);
      root = Publish(store);
      if (round % 7 != 0) continue;
      ASSERT_TRUE(store.Read(0, nullptr).ok());  // Caches the leaves.
      for (const auto& [page_id, image] : model.GetImages()) {
        const uint64_t read_count_before = resources_.GetReadBlockCount();
        ASSERT_TRUE(store.Read(page_id, nullptr).value()->GetView() == image.GetView()) << "page " << page_id;
        ASSERT_LE(resources_.GetReadBlockCount() - read_count_before, 3);
      }
    }
    EXPECT_LT(resources_.GetWrittenBlockCount() * page::kPageBytes, 6 * model.GetLogBytes());
  });
}

TEST_F(SlotStoreTest, DetectsADamagedOrStaleDeltaBlock) {
  RunOnFiber([&] {
    PageModel model;
    SlotStore store(resources_, kVolumeId, kLineageId, {});
    const auto make_redo = [&] {
      return std::vector{model.MakeRedo(1, 1, 9), model.MakeRedo(2, 1, 9), model.MakeRedo(3, 1, 9)};
    };
    // Each writes a delta block and then a leaf, so the current deltas are in slot 3, and their predecessors
    // in 1.
    StoreUpdates(store, make_redo());
    StoreUpdates(store, make_redo());
    ASSERT_TRUE(store.Read(2, nullptr).ok());
    FlipBit(GetPath(), 3 * page::kPageBytes + 20);
    EXPECT_TRUE(absl::IsDataLoss(store.Read(2, nullptr).status()));

    const std::string stale_block =
        io::ReadFile(resources_.disk, GetPath())->substr(page::kPageBytes, page::kPageBytes);
    ASSERT_TRUE(
        resources_.disk.Open(GetPath(), {}).value()->WriteDurably(3 * page::kPageBytes, stale_block).ok());
    EXPECT_TRUE(absl::IsDataLoss(store.Read(2, nullptr).status()));
    EXPECT_EQ(*store.Update(make_redo(), CachePolicy::kFill, [](int64_t, double) {}),
              (std::vector<page::PageId>{1, 2, 3}));
  });
}

TEST_F(SlotStoreTest, TheFirstWriteReadsTheWholeMapOnlyWithoutAStoredBitmap) {
  RunOnFiber([&] {
    constexpr size_t kLeafCount = 200;
    std::map<page::PageId, Lsn> lsns;
    SlotStore first_store(resources_, kVolumeId, kLineageId, {});
    for (page::PageId page_id = 0; page_id < kLeafCount * kMapFanout; page_id += kMapFanout)
      StoreUpdates(first_store, {MakeImage(page_id, lsns[page_id] = 1)});
    StoreRoot root = Publish(first_store);
    const auto count_reads_of_first_write = [&] {
      const uint64_t read_count_before = resources_.GetReadBlockCount();
      SlotStore store(resources_, kVolumeId, kLineageId, root);
      StoreUpdates(store, {MakeImage(0, ++lsns[0])});
      const uint64_t block_count = std::exchange(root, Publish(store)).block_count;
      EXPECT_EQ(root.block_count, block_count);
      const uint64_t read_count = resources_.GetReadBlockCount() - read_count_before;
      ExpectPages(store, lsns);
      return read_count;
    };
    EXPECT_EQ(count_reads_of_first_write(), 3);
    root.bitmap_blocks.clear();  // As in format 1.
    EXPECT_GT(count_reads_of_first_write(), kLeafCount);
    FlipBit(GetPath(), root.bitmap_blocks[0].slot * page::kPageBytes);
    EXPECT_GT(count_reads_of_first_write(), kLeafCount);
    EXPECT_EQ(count_reads_of_first_write(), 3);
  });
}

TEST_F(SlotStoreTest, FreedPagesKeepTheirLsnAndTakeNoSpace) {
  RunOnFiber([&] {
    std::map<page::PageId, Lsn> lsns;
    SlotStore store(resources_, kVolumeId, kLineageId, {});
    for (const bool is_blank : {false, true}) {
      std::vector<PageUpdate> updates;
      for (page::PageId page_id = is_blank ? 10 : 0; page_id < 1000; ++page_id)
        updates.push_back(MakeImage(page_id, ++lsns[page_id], is_blank));
      StoreUpdates(store, updates);
      Publish(store);
      store.Unload();
    }
    EXPECT_GE(store.GetReclaimableBytes(), 990 * page::kPageBytes);
    for (std::optional<uint64_t> slot = 0; slot.has_value();) slot = store.PunchNextHole(*slot);
    EXPECT_LT(GetAllocatedBytes(), 40 * page::kPageBytes);
    ExpectPages(store, lsns);
  });
}

TEST_F(SlotStoreTest, ThePublishedRootSurvivesLaterWrites) {
  RunOnFiber([&] {
    std::mt19937_64 generator(1);
    StoreRoot published_root;
    std::map<page::PageId, Lsn> published_lsns;
    Lsn lsn = 0;
    for (int boot = 0; boot < 12; ++boot) {
      SlotStore store(resources_, kVolumeId, kLineageId, published_root);
      ASSERT_NO_FATAL_FAILURE(ExpectPages(store, published_lsns));
      std::map<page::PageId, Lsn> lsns = published_lsns;
      for (int round = 0; round < 5; ++round) {
        // The ids span several leaves and directories.
        std::vector<PageUpdate> images;
        for (page::PageId page_id = generator() % 8; page_id < 100; page_id += 1 + generator() % 8) {
          const page::PageId spread_id = page_id % 5 * 200000 + page_id / 5 * 100;
          images.push_back(MakeImage(spread_id, lsns[spread_id] = ++lsn));
        }
        StoreUpdates(store, images);
        ASSERT_NO_FATAL_FAILURE(ExpectPages(store, lsns));
        if (generator() % 2 == 0) continue;
        const StoreRoot root = *store.Flush();
        if (generator() % 4 == 0) continue;  // As if the journal had not taken the root.
        published_root = root;
        published_lsns = lsns;
        store.FreeSupersededSpace();
        if (generator() % 2 == 0) store.Unload();
      }
    }
    EXPECT_LT(std::filesystem::file_size(GetPath()), 400 * page::kPageBytes);
  });
}

TEST_F(SlotStoreTest, ListsThePagesThatChanged) {
  RunOnFiber([&] {
    SlotStore store(resources_, kVolumeId, kLineageId, {});
    const std::vector images = {MakeImage(1, 10), MakeImage(2, 30), MakeImage(600, 10), MakeImage(9000, 40)};
    StoreUpdates(store, images);
    EXPECT_EQ(*store.ListPagesAfter(10, 0, 10), (std::vector<page::PageId>{2, 9000}));
    SlotStore reopened(resources_, kVolumeId, kLineageId, *store.Flush());
    EXPECT_EQ(*reopened.ListPagesAfter(10, 0, 10), (std::vector<page::PageId>{2, 9000}));
    EXPECT_EQ(*reopened.ListPagesAfter(0, 2, 2), (std::vector<page::PageId>{2, 600}));
  });
}

TEST_F(SlotStoreTest, DetectsAFlippedBitInAPageALeafOrADirectory) {
  RunOnFiber([&] {
    SlotStore store(resources_, kVolumeId, kLineageId, {});
    StoreUpdates(store, {MakeImage(1, 10)});
    const StoreRoot root = *store.Flush();
    for (uint64_t slot = 1; slot <= 3; ++slot) {
      for (const size_t offset : {size_t{0}, page::kChecksumOffset, page::kPageBytes - 1}) {
        FlipBit(GetPath(), slot * page::kPageBytes + offset);
        EXPECT_TRUE(
            absl::IsDataLoss(SlotStore(resources_, kVolumeId, kLineageId, root).Read(1, nullptr).status()));
        FlipBit(GetPath(), slot * page::kPageBytes + offset);
      }
    }
    EXPECT_TRUE(SlotStore(resources_, kVolumeId, kLineageId, root).Read(1, nullptr).ok());
    EXPECT_FALSE(SlotStore(resources_, kVolumeId, kLineageId + 1, root).Read(1, nullptr).ok());
  });
}

TEST(BlockCacheTest, AStormOfReadsLeavesTheWrittenBlocks) {
  BlockCache cache(100 * page::kPageBytes);
  for (uint64_t block_id = 0; block_id < 75; ++block_id)
    cache.Insert({1, block_id}, GetZeroBlock(), BlockCache::kProtected);
  for (uint64_t block_id = 0; block_id < 1000; ++block_id)
    cache.Insert({2, block_id}, GetZeroBlock(), BlockCache::kProbationary);
  for (uint64_t block_id = 0; block_id < 75; ++block_id) EXPECT_NE(cache.Find({1, block_id}), nullptr);
  EXPECT_NE(cache.Find({2, 975}), nullptr);
  EXPECT_EQ(cache.Find({2, 974}), nullptr);
}

TEST(SlotAllocatorTest, NeverHandsOutAUsedSlotAndBoundsTheFile) {
  std::mt19937_64 generator(1);
  SlotAllocator allocator;
  std::set<uint32_t> used_slots;
  std::vector<uint32_t> slots;
  for (int round = 0; round < 5000; ++round) {
    const SlotAllocator::Run run = allocator.Allocate(1 + generator() % 64);
    for (uint32_t slot = run.first_slot; slot < run.first_slot + run.slot_count; ++slot) {
      ASSERT_TRUE(slot != 0 && used_slots.insert(slot).second);
      slots.push_back(slot);
    }
    while (slots.size() > 2000) {
      std::swap(slots[generator() % slots.size()], slots.back());
      allocator.Free(slots.back());
      used_slots.erase(slots.back());
      slots.pop_back();
    }
  }
  EXPECT_LT(allocator.GetSlotLimit(), 2000 * 5 / 4 + 128);
}

}  // namespace
}  // namespace tusker::storage
