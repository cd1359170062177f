#include "storage/pages/page_store.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <random>
#include <set>

#include "storage/format/data_directory.h"
#include "storage/testing/local_nodes.h"

namespace tusker::storage {
namespace {

constexpr VolumeId kVolumeId = 3;
constexpr uint64_t kLineageId = 5;

PageImage MakeImage(page::PageId page_id, Lsn lsn) {
  std::shared_ptr<Block> block = CopyBlock(GetZeroBlock()->bytes);
  page::SetPageLsn(block->bytes, lsn);
  page::SetPageChecksum(block->bytes, kLineageId, page_id);
  return {page_id, block};
}

class PageStoreTest : public testing::Test {
 protected:
  void RunOnFiber(io::Task body) { io::RunOnFiber(thread_.GetLoop(), std::move(body)); }
  std::string GetPath() const { return directory_.GetPath() + "/" + GetPageFileName(kVolumeId); }

  static void ExpectPages(PageStore& store, const std::map<page::PageId, Lsn>& expected_lsns) {
    for (const auto& [page_id, lsn] : expected_lsns) {
      const auto image = store.Read(page_id, CachePolicy::kFill);
      ASSERT_EQ(image.status(), absl::OkStatus());
      ASSERT_EQ(page::GetPageLsn((*image)->bytes), lsn) << "page " << page_id;
    }
  }

  const TemporaryDirectory directory_;
  io::LoopThread thread_{"store"};
  FiberScope fibers_{thread_.GetLoop()};
  BlockCache cache_{16 * page::kPageBytes};
  StoreResources resources_{io::GetSystemDisk(), fibers_, cache_, directory_.GetPath(), 2};
};

TEST_F(PageStoreTest, ThePublishedRootSurvivesLaterWrites) {
  RunOnFiber([&] {
    std::mt19937_64 generator(1);
    StoreRoot published_root;
    std::map<page::PageId, Lsn> published_lsns;
    Lsn lsn = 0;
    for (int boot = 0; boot < 12; ++boot) {
      PageStore store(resources_, kVolumeId, kLineageId, published_root);
      ASSERT_NO_FATAL_FAILURE(ExpectPages(store, published_lsns));
      std::map<page::PageId, Lsn> lsns = published_lsns;
      for (int round = 0; round < 5; ++round) {
        // The ids span several leaves and directories.
        std::vector<PageImage> images;
        for (page::PageId page_id = generator() % 8; page_id < 100; page_id += 1 + generator() % 8) {
          const page::PageId spread_id = page_id % 5 * 200000 + page_id / 5 * 100;
          images.push_back(MakeImage(spread_id, lsns[spread_id] = ++lsn));
        }
        ASSERT_EQ(store.Write(images, CachePolicy::kFill), absl::OkStatus());
        ASSERT_NO_FATAL_FAILURE(ExpectPages(store, lsns));
        if (generator() % 2 == 0) continue;
        const StoreRoot root = *store.Flush();
        if (generator() % 4 == 0) continue;  // As if the journal had not taken the root.
        published_root = root;
        published_lsns = lsns;
        store.FreeSupersededSlots();
        if (generator() % 2 == 0) store.Unload();
      }
    }
    EXPECT_LT(std::filesystem::file_size(GetPath()), 400 * page::kPageBytes);
  });
}

TEST_F(PageStoreTest, ListsThePagesThatChanged) {
  RunOnFiber([&] {
    PageStore store(resources_, kVolumeId, kLineageId, {});
    const std::vector images = {MakeImage(1, 10), MakeImage(2, 30), MakeImage(600, 10), MakeImage(9000, 40)};
    ASSERT_EQ(store.Write(images, CachePolicy::kNoFill), absl::OkStatus());
    EXPECT_EQ(*store.ListPagesAfter(10, 0, 10), (std::vector<page::PageId>{2, 9000}));
    PageStore reopened(resources_, kVolumeId, kLineageId, *store.Flush());
    EXPECT_EQ(*reopened.ListPagesAfter(10, 0, 10), (std::vector<page::PageId>{2, 9000}));
    EXPECT_EQ(*reopened.ListPagesAfter(0, 2, 2), (std::vector<page::PageId>{2, 600}));
  });
}

TEST_F(PageStoreTest, DetectsAFlippedBitInAPageALeafOrADirectory) {
  RunOnFiber([&] {
    PageStore store(resources_, kVolumeId, kLineageId, {});
    ASSERT_EQ(store.Write(std::vector{MakeImage(1, 10)}, CachePolicy::kNoFill), absl::OkStatus());
    const StoreRoot root = *store.Flush();
    for (uint64_t slot = 1; slot <= 3; ++slot) {
      for (const size_t offset : {size_t{0}, page::kChecksumOffset, page::kPageBytes - 1}) {
        FlipBit(GetPath(), slot * page::kPageBytes + offset);
        EXPECT_TRUE(absl::IsDataLoss(
            PageStore(resources_, kVolumeId, kLineageId, root).Read(1, CachePolicy::kFill).status()));
        FlipBit(GetPath(), slot * page::kPageBytes + offset);
      }
    }
    EXPECT_TRUE(PageStore(resources_, kVolumeId, kLineageId, root).Read(1, CachePolicy::kFill).ok());
    EXPECT_FALSE(PageStore(resources_, kVolumeId, kLineageId + 1, root).Read(1, CachePolicy::kFill).ok());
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
