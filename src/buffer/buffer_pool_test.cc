#include "buffer/buffer_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>
#include <set>
#include <thread>

#include "buffer/mini_transaction.h"
#include "buffer/overflow.h"
#include "buffer/space_limit.h"
#include "buffer/testing/test_pool.h"
#include "common/error.h"
#include "io/fiber.h"
#include "io/system_loop.h"

namespace tusker::buffer {
namespace {

using page::PageId;

constexpr size_t kValueOffset = 100;

class BufferPoolTest : public testing::Test {
 protected:
  BufferPool& GetPool() { return test_pool_.GetPool(); }

  void WriteNumber(PageId page_id, uint64_t number) {
    MiniTransaction mini_transaction(GetPool());
    mini_transaction.WriteValue<uint64_t>(mini_transaction.Latch(page_id), kValueOffset, number);
  }
  uint64_t ReadNumber(PageId page_id, AccessHint hint = AccessHint::kNormal) {
    uint64_t number = 0;
    GetPool().ReadPage(
        page_id, [&](const char* page) { number = Load<uint64_t>(page + kValueOffset); }, hint);
    return number;
  }
  // Makes pages 1 to `page_count` hot. Every `stride`-th id is used, between others that are read once.
  void HeatPages(PageId page_count, PageId stride) {
    for (PageId page_id = 1; page_id <= page_count * stride; ++page_id) ReadNumber(page_id);
    for (int round = 0; round < 30; ++round) {
      for (PageId index = 1; index <= page_count; ++index) ReadNumber(index * stride);
    }
  }
  PageId CountCached(PageId page_count, PageId stride) {
    PageId cached_count = 0;
    for (PageId index = 1; index <= page_count; ++index) cached_count += GetPool().IsCached(index * stride);
    return cached_count;
  }
  // Returns once the fiber has parked or ended.
  void StartFiber(io::Task body) {
    fibers_.Spawn(loop_thread_.GetLoop(), std::move(body));
    io::RunOnFiber(loop_thread_.GetLoop(), [] {});
  }

  TestPool test_pool_{1024};
  io::LoopThread loop_thread_{"test"};
  io::FiberGroup fibers_;
};

TEST_F(BufferPoolTest, EvictedPagesReadBack) {
  test_pool_.Resize(64);
  for (PageId page_id = 1; page_id < 2000; ++page_id) WriteNumber(page_id, page_id);
  for (PageId page_id = 1; page_id < 2000; ++page_id) ASSERT_EQ(ReadNumber(page_id), page_id);
  EXPECT_EQ(GetPool().GetStatistics().allocated_bytes, 64 * 8 * kKiB);
}

TEST_F(BufferPoolTest, ALongChangeIsLoggedAsAnImageOnlyIfThatIsAllowedAndShorter) {
  test_pool_.Resize(64);
  volume::MemoryVolume& volume = test_pool_.GetVolume();
  std::vector<std::string> contents(3, std::string(7000, 'a'));
  std::ranges::generate(contents[2], std::mt19937(1));
  for (PageId index = 0; index < contents.size(); ++index) {
    volume.SetImagesAllowed(index > 0);
    const page::Lsn start_lsn = volume.GetAppendedLsn();
    MiniTransaction mini_transaction(GetPool());
    mini_transaction.WriteValue<uint64_t>(mini_transaction.Latch(20), kValueOffset, index);
    mini_transaction.Apply(mini_transaction.Latch(10 + index),
                           page::Operation::Write(kValueOffset, contents[index]));
    EXPECT_EQ(mini_transaction.Commit() - start_lsn < 200, index == 1);
  }
  for (PageId page_id = 100; page_id < 2000; ++page_id) WriteNumber(page_id, page_id);
  for (PageId index = 0; index < contents.size(); ++index) {
    ASSERT_FALSE(GetPool().IsCached(10 + index));
    GetPool().ReadPage(10 + index, [&](const char* page) {
      EXPECT_TRUE(std::string_view(page + kValueOffset, 7000) == contents[index]);
    });
  }
  EXPECT_EQ(ReadNumber(20), 2);
}

TEST_F(BufferPoolTest, MissesOnOnePageShareOneRead) {
  test_pool_.GetVolume().SetReadsPaused(true);
  for (int index = 0; index < 20; ++index) StartFiber([&] { ReadNumber(5); });
  test_pool_.GetVolume().SetReadsPaused(false);
  fibers_.Join();
  EXPECT_EQ(test_pool_.GetVolume().GetReadCount(), 1);
}

TEST_F(BufferPoolTest, DelayedReadDuringShrinkCannotReplaceNewerPage) {
  WriteNumber(5000, 1);
  test_pool_.Flush();
  test_pool_.Crash();
  for (PageId page_id = 1; page_id < 1000; ++page_id) ReadNumber(page_id);
  test_pool_.GetVolume().SetReadsPaused(true);
  ASSERT_TRUE(GetPool().Prefetch(5000));
  StartFiber([&] { WriteNumber(5000, 2); });
  EXPECT_EQ(test_pool_.Resize(64).status, ShrinkResult::Status::kPagesLatched);
  test_pool_.GetVolume().SetReadsPaused(false);
  fibers_.Join();
  test_pool_.Flush();
  EXPECT_EQ(test_pool_.Resize(64).status, ShrinkResult::Status::kDone);
  EXPECT_EQ(ReadNumber(5000), 2U);
}

TEST_F(BufferPoolTest, StalledQuorumBlocksWritersButNotReaders) {
  test_pool_.Resize(128);
  test_pool_.GetVolume().SetStalled(true);
  std::atomic<PageId> written_count = 0;
  StartFiber([&] {
    for (PageId page_id = 1; page_id <= 500; written_count = page_id++) WriteNumber(page_id, page_id);
  });
  EXPECT_LE(written_count, 65U);
  for (PageId page_id = 1000; page_id < 3000; ++page_id) ASSERT_EQ(ReadNumber(page_id), 0U);
  for (PageId page_id = 1; page_id <= written_count; ++page_id) ASSERT_EQ(ReadNumber(page_id), page_id);
  test_pool_.GetVolume().SetStalled(false);
  fibers_.Join();
  EXPECT_EQ(ReadNumber(500), 500U);
}

TEST_F(BufferPoolTest, LostQuorumFailsWaitingWriter) {
  test_pool_.GetVolume().SetStalled(true);
  StartFiber([&] {
    EXPECT_THROW(for (PageId page_id = 1; page_id < 2000; ++page_id) WriteNumber(page_id, 1), Error);
  });
  test_pool_.GetVolume().SetQuorumState(volume::QuorumState::kLost);
  fibers_.Join();
}

TEST_F(BufferPoolTest, ShrinkWaitsForQuorumAndThenFinishes) {
  for (PageId page_id = 1; page_id < 1024; ++page_id) ReadNumber(page_id);
  test_pool_.GetVolume().SetStalled(true);
  for (PageId page_id = 600; page_id < 1000; ++page_id) WriteNumber(page_id, page_id);
  const ShrinkResult result = test_pool_.Resize(128);
  EXPECT_EQ(result.status, ShrinkResult::Status::kAwaitingQuorum);
  EXPECT_EQ(result.uncommitted_page_count, 400);
  EXPECT_LT(GetPool().GetStatistics().allocated_bytes, 600 * 8 * kKiB);
  for (PageId page_id = 600; page_id < 1000; ++page_id) ASSERT_EQ(ReadNumber(page_id), page_id);
  test_pool_.GetVolume().SetStalled(false);
  EXPECT_EQ(test_pool_.Resize(128).status, ShrinkResult::Status::kDone);
  for (PageId page_id = 600; page_id < 1000; ++page_id) ASSERT_EQ(ReadNumber(page_id), page_id);
}

TEST_F(BufferPoolTest, ShrinkKeepsHotPages) {
  HeatPages(100, 10);
  EXPECT_EQ(test_pool_.Resize(128).status, ShrinkResult::Status::kDone);
  EXPECT_EQ(CountCached(100, 10), 100U);
  EXPECT_LE(test_pool_.GetAccountant().GetUsedBytes(), 130 * 8 * kKiB);
}

TEST_F(BufferPoolTest, ScanAndOneTimeReadsLeaveHotPagesCached) {
  HeatPages(700, 1);
  for (PageId page_id = 10000; page_id < 20000; ++page_id) ReadNumber(page_id, AccessHint::kScan);
  for (PageId page_id = 20000; page_id < 30000; ++page_id) ReadNumber(page_id);
  EXPECT_EQ(CountCached(700, 1), 700U);
}

TEST_F(BufferPoolTest, VersionIsNotReusedAfterChunkRelease) {
  for (PageId page_id = 1; page_id <= 1000; ++page_id) ReadNumber(page_id);
  const OptimisticPage page = GetPool().FindPage(1000);
  test_pool_.Resize(64);
  test_pool_.Resize(1024);
  for (PageId page_id = 2000; page_id < 5000; ++page_id) {
    ReadNumber(page_id);
    ASSERT_FALSE(page.IsUnchanged());
  }
}

TEST_F(BufferPoolTest, GivesWayToOtherConsumersAndGrowsBack) {
  test_pool_.GetAccountant().SetCap(12 * kMiB, 12 * kMiB);
  HeatPages(100, 10);
  {
    memory::Reservation sort(test_pool_.GetAccountant(), memory::Consumer::kOperators);
    ASSERT_TRUE(sort.TryGrowOrReclaim(8 * kMiB));
    EXPECT_LE(GetPool().GetStatistics().allocated_bytes, 2 * kMiB);
    EXPECT_EQ(CountCached(100, 10), 100U);
  }
  HeatPages(100, 20);
  EXPECT_EQ(GetPool().GetStatistics().allocated_bytes, 8 * kMiB);
}

TEST(BufferPoolReclaimTest, YieldsHalfOfItsMinimumOnlyToWaiter) {
  volume::MemoryVolume volume;
  memory::Accountant accountant(20 * kMiB);
  BufferPool pool(volume, accountant);
  for (PageId page_id = 1; page_id < 2000; ++page_id) pool.FindPage(page_id);
  memory::Reservation input(accountant, memory::Consumer::kLinks);
  input.Grow(9 * kMiB);
  memory::Reservation statement(accountant, memory::Consumer::kParser);
  EXPECT_FALSE(statement.TryGrowOrReclaim(4 * kMiB));
  EXPECT_EQ(pool.GetStatistics().allocated_bytes, 8 * kMiB);
  statement.Grow(4 * kMiB);
  for (PageId page_id = 1; page_id < 2000; ++page_id) pool.FindPage(page_id);
  EXPECT_EQ(pool.GetStatistics().allocated_bytes, 4 * kMiB);
}

TEST(BufferPoolGrowthTest, ChunkIsResidentBeforeItsFirstReadCompletes) {
  constexpr PageId kPageCount = 8 * kMiB / page::kPageBytes;
  volume::MemoryVolume volume;
  memory::Accountant accountant;
  BufferPool pool(volume, accountant);
  const char* pool_data = pool.FindPage(1).data;
  for (PageId page_id = 2; page_id <= kPageCount; ++page_id)
    pool_data = std::min(pool_data, pool.FindPage(page_id).data);
  ASSERT_EQ(pool.GetStatistics().allocated_bytes, 8 * kMiB);
  const int64_t chunk_charge_bytes = accountant.GetUsedBytes(memory::Consumer::kBufferPool) / 4;

  volume.SetReadsPaused(true);
  EXPECT_TRUE(pool.Prefetch(kPageCount + 1, AccessHint::kScan));
  EXPECT_EQ(accountant.GetUsedBytes(memory::Consumer::kBufferPool), 5 * chunk_charge_bytes);
  EXPECT_EQ(accountant.GetFaultingBytes(), 0);
  unsigned char residency = 0;
  EXPECT_EQ(mincore(const_cast<char*>(pool_data) + 8 * kMiB, 1, &residency), 0);
  EXPECT_EQ(residency & 1, 1);
  volume.SetReadsPaused(false);
}

TEST(BufferPoolGrowthTest, DoesNotGrowIntoReleasedMemoryThatIsStillResident) {
  volume::MemoryVolume volume;
  memory::Accountant accountant(52 * kMiB);
  BufferPool pool(volume, accountant);
  accountant.SetMeasuredBytes(49 * kMiB);
  for (PageId page_id = 1; page_id < 2000; ++page_id) pool.FindPage(page_id);
  EXPECT_EQ(pool.GetStatistics().allocated_bytes, 8 * kMiB);
  accountant.SetMeasuredBytes(20 * kMiB);
  for (PageId page_id = 1; page_id < 2000; ++page_id) pool.FindPage(page_id);
  EXPECT_EQ(pool.GetStatistics().allocated_bytes, 16 * kMiB);
}

TEST_F(BufferPoolTest, FreedPagesAreReusedAndZeroed) {
  std::set<PageId> page_ids;
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < 5000; ++index) {
      MiniTransaction mini_transaction(GetPool());
      const LatchedPage page = mini_transaction.AllocatePage();
      ASSERT_TRUE(page_ids.insert(page.page_id).second);
      ASSERT_EQ(Load<uint64_t>(page.data + kValueOffset), 0U);
      mini_transaction.WriteValue<uint64_t>(page, kValueOffset, 1);
    }
    for (const PageId page_id : std::exchange(page_ids, {})) MiniTransaction(GetPool()).FreePage(page_id);
    test_pool_.ExpectReplayMatchesPool();
    test_pool_.Crash();
  }
  EXPECT_EQ(GetAllocatedPageCount(GetPool()), 5000U);
}

TEST_F(BufferPoolTest, OverflowValuesRoundTripAndAreReused) {
  test_pool_.Resize(128);
  std::mt19937_64 random(1);
  for (const size_t size : {17'000'000, 1, 8168, 8169, 16340, 16341, 16'695'392, 16'695'393, 100'000}) {
    std::string value(size, 'v');
    for (size_t offset = 0; offset < size; offset += 1 + random() % 999)
      value[offset] = static_cast<char>(random());
    PendingOverflow pending(GetPool(), value);
    MiniTransaction mini_transaction(GetPool());
    const OverflowReference reference = pending.Attach(mini_transaction);
    mini_transaction.Commit();
    for (const size_t length : {size, size / 2}) {
      std::string copy(length, '\0');
      ReadOverflow(GetPool(), reference, copy);
      ASSERT_TRUE(copy == value.substr(0, length)) << size;
    }
    FreeOverflow(mini_transaction, reference);
  }
  EXPECT_LE(GetAllocatedPageCount(GetPool()), 17'000'000U / 8170 + 2);
}

TEST_F(BufferPoolTest, OverflowValueInterruptedByCrashIsReclaimed) {
  const std::string value(500'000, 'v');
  for (size_t surviving_count = 0; surviving_count < 20; ++surviving_count) {
    PendingOverflow(GetPool(), value);  // NOLINT(bugprone-unused-raii): it is never attached.
    test_pool_.Crash(std::min(surviving_count, test_pool_.GetVolume().GetTailCount()));
  }
  EXPECT_LE(GetAllocatedPageCount(GetPool()), 62U);
}

TEST_F(BufferPoolTest, AbandonedOverflowValuesDoNotCountTowardTheQuota) {
  const std::string value(1'000'000, 'v');
  {
    const PendingOverflow first(GetPool(), value);
    const PendingOverflow second(GetPool(), value);
    GetSpaceLimit(GetPool()).SetQuota(500'000);
    EXPECT_THROW(GetSpaceLimit(GetPool()).RequireSpace(GetPool()), Error);
  }
  EXPECT_NO_THROW(GetSpaceLimit(GetPool()).RequireSpace(GetPool()));
}

TEST_F(BufferPoolTest, TheQuotaHoldsAfterACrashWhileTheFreeListLasts) {
  const auto write_value = [&](size_t byte_count) {
    PendingOverflow pending(GetPool(), std::string(byte_count, 'v'));
    MiniTransaction mini_transaction(GetPool());
    return pending.Attach(mini_transaction);
  };
  for (const OverflowReference& reference :
       {write_value(1'000'000), write_value(1'000'000), write_value(100'000)}) {
    MiniTransaction mini_transaction(GetPool());
    FreeOverflow(mini_transaction, reference);
  }
  test_pool_.Crash(test_pool_.GetVolume().GetTailCount());
  SpaceLimit& limit = GetSpaceLimit(GetPool());
  limit.SetQuota(10 * page::kPageBytes);
  for (int page_count = 0; page_count <= 10; ++page_count) {
    EXPECT_NO_THROW(limit.RequireSpace(GetPool()));
    write_value(5000);
  }
  EXPECT_THROW(limit.RequireSpace(GetPool()), Error);
}

// Transfers between pages keep their sum, whatever is evicted, moved or released meanwhile.
TEST_F(BufferPoolTest, ConcurrentTransfersAndResizes) {
  constexpr PageId kPageCount = 600;
  std::atomic<int> running_count = 4;
  std::vector<std::thread> threads;
  for (int seed = running_count; seed > 0; --seed) {
    threads.emplace_back([&, seed] {
      std::mt19937_64 random(seed);
      for (int step = 0; step < 15000; ++step) {
        const PageId first = 1 + random() % (step % 2 == 0 ? 3 : kPageCount - 1);
        const PageId second = first + 1 + random() % (kPageCount - first);
        GetPool().Prefetch(1 + random() % kPageCount);
        MiniTransaction mini_transaction(GetPool());
        for (const PageId page_id : {first, second}) {
          const LatchedPage page = mini_transaction.Latch(page_id);
          mini_transaction.WriteValue<int64_t>(
              page, kValueOffset, Load<int64_t>(page.data + kValueOffset) + (page_id == first ? -7 : 7));
        }
      }
      --running_count;
    });
  }
  for (std::mt19937_64 random(0); running_count > 0; io::SleepFor(100 * kMicrosecond)) {
    test_pool_.Resize(64 + random() % kPageCount);
    test_pool_.GetAccountant().Reclaim(random() % kMiB);
  }
  for (std::thread& thread : threads) thread.join();
  uint64_t sum = 0;
  for (PageId page_id = 1; page_id <= kPageCount; ++page_id) sum += ReadNumber(page_id);
  EXPECT_EQ(sum, 0U);
}

}  // namespace
}  // namespace tusker::buffer
