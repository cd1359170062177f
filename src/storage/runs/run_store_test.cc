#include "storage/runs/run_store.h"

#include <filesystem>
#include <fstream>
#include <numeric>

#include "io/parallel.h"
#include "storage/format/data_directory.h"
#include "storage/testing/local_nodes.h"
#include "storage/testing/page_model.h"

namespace tusker::storage {
namespace {

constexpr VolumeId kVolumeId = 3;
constexpr page::PageId kPageCount = 512;

void IgnoreProgress(int64_t, double) {}

class RunStoreTest : public testing::Test {
 protected:
  explicit RunStoreTest(int64_t cache_bytes = 128 * page::kPageBytes) : cache_(cache_bytes) {}

  // Merges run on other threads than `body`.
  void RunWithStore(absl::FunctionRef<void()> body) {
    io::RunOnFiber(thread_.GetLoop(), [&] {
      OpenStore({});
      body();
      fibers_.Join();
      store_.reset();
    });
  }

  void OpenStore(StoreRoot root) {
    store_.emplace(run_resources_, kVolumeId, kLineageId, std::move(root),
                   [] { return std::weak_ptr<CompactionListener>(); });
  }

  // Follows the last merge, and precedes a restart.
  StoreRoot PublishAndReopen() {
    StoreRoot root = Publish();
    OpenStore(root);
    return root;
  }

  // As an idle volume does. The first Unload may start a dense pass instead.
  StoreRoot PublishAndUnload() {
    Publish();
    store_->Unload();
    StoreRoot root = Publish();
    store_->Unload();
    EXPECT_FALSE(store_->IsLoaded());
    OpenStore(root);
    return root;
  }

  StoreRoot Publish() {
    store_->Flush().value();
    fibers_.Join();
    StoreRoot root = store_->Flush().value();
    store_->FreeSupersededSpace();
    fibers_.Join();
    return root;
  }

  void WriteRun(page::PageId page_count, RunStore::UpdateSource make_update) {
    std::vector<page::PageId> page_ids(page_count);
    std::iota(page_ids.begin(), page_ids.end(), 0);
    ASSERT_TRUE(store_->WriteRun(page_ids, make_update, IgnoreProgress).value().empty());
  }

  void WriteRedo(page::PageId page_count, size_t record_bytes) {
    WriteRun(page_count, [&](page::PageId page_id) { return model_.MakeRedo(page_id, 1, record_bytes); });
  }

  void ExpectModelPages() {
    auto next_page = model_.GetImages().begin();
    io::ForEachConcurrently(model_.GetImages().size(), 32, [&](size_t) {
      const auto& [page_id, expected] = *next_page++;
      const absl::StatusOr<BlockPointer> image = store_->Read(page_id, nullptr);
      ASSERT_EQ(image.status(), absl::OkStatus());
      ASSERT_TRUE((*image)->GetView() == expected.GetView()) << "page " << page_id;
    });
  }

  uint64_t MeasureFileBytes() const {
    uint64_t byte_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(directory_.GetPath()))
      byte_count += file.file_size();
    return byte_count;
  }

  void DamageByte(const RunFileRecord& record, uint64_t offset) const {
    std::fstream file(directory_.GetPath() + "/" + GetRunFileName(kVolumeId, record.number));
    const int byte = file.seekg(static_cast<int64_t>(offset)).peek();
    ASSERT_TRUE(file.seekp(static_cast<int64_t>(offset)).put(static_cast<char>(~byte)).flush());
  }

  const TemporaryDirectory directory_;
  io::LoopThread thread_{"store"};
  FiberScope fibers_{thread_.GetLoop()};
  BlockCache cache_;
  StorageNodeOptions options_{
      .runs = {.pages_per_partition = 128, .write_bytes = 16 * kKiB, .max_open_file_count = 8}};
  StoreResources resources_{io::GetSystemDisk(), fibers_, cache_, options_, directory_.GetPath()};
  WorkerPool workers_{thread_.GetLoop(), 2, "background"};
  RunResources run_resources_{resources_, workers_, io::GetSystemRandom(),
                              [](const absl::Status& error) { FAIL() << error; }};
  std::optional<RunStore> store_;
  PageModel model_;
};

TEST_F(RunStoreTest, PagesAreCorrectDuringMergesAndRandomUpdatesTakeFewWrites) {
  RunWithStore([&] {
    std::mt19937_64 generator(1);
    for (int round = 0; round < 40; ++round) {
      WriteRun(kPageCount, [&](page::PageId page_id) -> std::optional<PageUpdate> {
        const size_t count = page_id % 200 == 0 ? 50 : generator() % 6;
        return count == 0 ? std::nullopt : std::optional(model_.MakeRedo(page_id, count, 115));
      });
      if (round % 13 == 3) ExpectModelPages();
    }
    EXPECT_EQ(PublishAndUnload().block_count, kPageCount);
    ExpectModelPages();
    EXPECT_LT(resources_.written_bytes, 6 * model_.GetLogBytes());
    EXPECT_LT(MeasureFileBytes(), kPageCount * page::kPageBytes);
  });
}

TEST_F(RunStoreTest, WritingARunReadsNothing) {
  RunWithStore([&] {
    for (int round = 0; round < 2; ++round) WriteRedo(kPageCount, 10);  // Base files, and a run.
    PublishAndReopen();
    resources_.read_count = 0;
    WriteRedo(kPageCount, 10);
    fibers_.Join();
    EXPECT_EQ(resources_.read_count, 1);  // The compactor reads the first run's directory.
  });
}

class UncachedRunStoreTest : public RunStoreTest {
 protected:
  UncachedRunStoreTest() : RunStoreTest(/*cache_bytes=*/0) {}
};

TEST_F(UncachedRunStoreTest, AListingReadsTheIndexOfARunOnceForAllPartitions) {
  options_.runs.pages_per_partition = 16;
  RunWithStore([&] {
    // After the last page, the others go to a run instead of base files.
    WriteRun(kPageCount, [&](page::PageId page_id) {
      return page_id + 1 == kPageCount ? std::optional(model_.MakeRedo(page_id, 1, 10)) : std::nullopt;
    });
    WriteRedo(kPageCount, 10);
    PublishAndReopen();
    resources_.read_count = 0;
    EXPECT_EQ(store_->ListPagesAfter(0, 0, SIZE_MAX).value().size(), kPageCount);
    EXPECT_LT(resources_.read_count, 10);
  });
}

// The deltas of a merge lose their image if that is in a page file which is converted meanwhile.
TEST_F(RunStoreTest, AMergeReportsNoDamageInAPartitionThatAFoldHasTakenOver) {
  RunWithStore([&] {
    model_.MakeRedo(0, 1, 10);  // The store gets only the later redo.
    WriteRedo(1, 10);
    const StoreRoot root = PublishAndReopen();
    options_.max_delta_bytes = 0;
    const RunVolume volume{run_resources_, kVolumeId, kLineageId, root.runs->partitioning};
    const RunSet files(volume, root);
    const MergePlan plan{.inputs = files.ListFiles(0), .partition_indexes = {0}, .sequence = 1};
    for (const bool is_folded : {false, true}) {
      int list_count = 0;
      bool has_damage = false;
      const auto list_files = [&](uint32_t) {
        return ++list_count > 1 && is_folded ? std::vector<RunFilePointer>() : plan.inputs;
      };
      RunWriter writer(volume, [](int64_t, int64_t) {});
      const absl::Status status = MergeRuns({volume, store_->GetCache(), list_files, [] { return false; },
                                             [&](page::PageId) { has_damage = true; }},
                                            plan, writer);
      EXPECT_EQ(status.ok(), is_folded) << status;
      EXPECT_EQ(has_damage, !is_folded);
    }
  });
}

TEST_F(RunStoreTest, MissesFoldOnlyThePartitionThatTheyRead) {
  RunWithStore([&] {
    for (int round = 0; round < 7; ++round) WriteRedo(kPageCount, 40);
    EXPECT_EQ(PublishAndReopen().runs->runs.size(), 6);
    const RunCounters& counters = run_resources_.counters;
    EXPECT_EQ(counters.fold_count + counters.merge_count, 0);
    const auto count_reads = [&](page::PageId first_page_id, page::PageId end_page_id) {
      const uint64_t previous_count = counters.entry_read_count;
      for (page::PageId page_id = first_page_id; page_id < end_page_id; ++page_id)
        EXPECT_TRUE(store_->Read(page_id, nullptr).ok());
      fibers_.Join();
      return counters.entry_read_count - previous_count;
    };
    count_reads(0, 128);
    EXPECT_EQ(counters.fold_count, 1);
    EXPECT_EQ(count_reads(0, 128), 128);
    EXPECT_EQ(count_reads(128, 129), 7);
    EXPECT_EQ(counters.fold_count + counters.merge_count, 1);
    ExpectModelPages();
  });
}

// As on a node that takes over the reads of one that has failed.
TEST_F(RunStoreTest, TheFirstMissesAfterManyUnreadRunsTakeABoundedNumberOfReads) {
  options_.runs.folded_bytes_per_delta_read = 0;
  RunWithStore([&] {
    RunCounters& counters = run_resources_.counters;
    for (int round = 0; round < 70; ++round) {
      WriteRedo(kPageCount, 40);
      fibers_.Join();
      counters.entry_read_count = 0;
      for (page::PageId page_id = 0; page_id < kPageCount; page_id += 128) {
        EXPECT_TRUE(store_->Read(page_id, nullptr).ok());
        EXPECT_LE(counters.entry_read_count.exchange(0), options_.runs.max_entries_per_page + 1);
      }
    }
    ExpectModelPages();
  });
}

TEST_F(UncachedRunStoreTest, FiltersKeepAMissFromReadingTheIndexOfEachRun) {
  constexpr page::PageId kRunCount = 30;
  options_.runs.write_bytes = 4 * kKiB;
  options_.runs.folded_bytes_per_delta_read = 0;
  RunWithStore([&] {
    const auto write_sparse_run = [&](page::PageId remainder) {
      WriteRun(kPageCount, [&](page::PageId page_id) {
        return page_id % kRunCount == remainder ? std::optional(model_.MakeRedo(page_id, 1, 400))
                                                : std::nullopt;
      });
      fibers_.Join();
    };
    WriteRedo(kPageCount, 10);
    for (page::PageId remainder = 0; remainder < kRunCount - 1; ++remainder) write_sparse_run(remainder);
    PublishAndReopen();
    write_sparse_run(kRunCount - 1);
    EXPECT_EQ(run_resources_.counters.run_count, kRunCount);
    resources_.read_count = 0;
    ExpectModelPages();
    // An index block and an entry each, of the base file and of one run.
    EXPECT_LT(resources_.read_count, 5 * kPageCount);

    // Without memory for filters, merges keep the runs few.
    options_.page_cache_bytes = 0;
    PublishAndReopen();
    write_sparse_run(0);
    EXPECT_LT(run_resources_.counters.run_count, options_.runs.max_entries_per_page);
    EXPECT_EQ(run_resources_.counters.filter_bytes, 0);
    ExpectModelPages();
  });
}

TEST_F(RunStoreTest, NewPagesAreWrittenOnceUntilTheirFilesExceedTheLimit) {
  options_.runs.max_extra_base_count = 6;
  RunWithStore([&] {
    for (page::PageId page_count = 32; page_count <= kPageCount; page_count += 32) {
      WriteRun(page_count, [&](page::PageId page_id) {
        return page_id + 32 < page_count ? std::nullopt : std::optional(model_.MakeRedo(page_id, 9, 99));
      });
      if (page_count != kPageCount / 2) continue;
      EXPECT_EQ(PublishAndReopen().runs->ListFiles().size(), 8);
      EXPECT_EQ(resources_.written_bytes, MeasureFileBytes());
    }
    EXPECT_LE(PublishAndReopen().runs->ListFiles().size(), 4 + 6);
    ExpectModelPages();
  });
}

TEST_F(RunStoreTest, AnIdleVolumeBecomesDenseOnceAndReleasesItsMemory) {
  RunWithStore([&] {
    for (int round = 0; round < 4; ++round) WriteRedo(kPageCount, 40);
    EXPECT_GT(cache_.GetReservedBytes(), 0);
    const std::vector<RunFileRecord> files = PublishAndUnload().runs->ListFiles();
    EXPECT_EQ(files.size(), 4);
    EXPECT_TRUE(std::ranges::all_of(files, &RunFileRecord::is_dense));
    EXPECT_EQ(cache_.GetReservedBytes(), 0);
    const uint64_t fold_count = run_resources_.counters.fold_count;
    WriteRedo(1, 10);
    PublishAndUnload();
    EXPECT_EQ(run_resources_.counters.fold_count, fold_count);
    ExpectModelPages();
  });
}

TEST_F(RunStoreTest, FreedPagesReturnTheirSpaceAndKeepTheirLsn) {
  RunWithStore([&] {
    for (int round = 0; round < 8; ++round) WriteRedo(kPageCount, 900);
    const Lsn lsn = model_.GetLogBytes() + 1;
    WriteRun(kPageCount, [&](page::PageId page_id) { return MakeImage(page_id, lsn, /*is_blank=*/true); });
    EXPECT_EQ(PublishAndUnload().block_count, 0);
    EXPECT_LT(MeasureFileBytes(), 64 * kKiB);
    EXPECT_EQ(page::GetPageLsn(store_->Read(7, nullptr).value()->bytes), lsn);
    EXPECT_EQ(store_->ListPagesAfter(lsn - 1, 100, SIZE_MAX).value().size(), kPageCount - 100);
    EXPECT_TRUE(store_->ListPagesAfter(lsn, 0, SIZE_MAX).value().empty());
    store_->DeleteFiles();
    EXPECT_EQ(MeasureFileBytes(), 0);
  });
}

TEST_F(RunStoreTest, ImagesFromPeersAreSortedUpToTheHighestPageId) {
  RunWithStore([&] {
    for (const page::PageId page_id : {UINT32_MAX, 5U, 70'000U})
      store_->Update(std::vector{MakeImage(page_id, 9)}, CachePolicy::kNoFill, IgnoreProgress).value();
    EXPECT_EQ(PublishAndUnload().block_count, 3);
    EXPECT_EQ(store_->ListPagesAfter(0, 0, 10).value(), (std::vector<page::PageId>{5, 70'000, UINT32_MAX}));
    EXPECT_EQ(page::GetPageLsn(store_->Read(UINT32_MAX, nullptr).value()->bytes), 9);
  });
}

TEST_F(RunStoreTest, ADamagedIndexBlockNeverExposesAnOlderPage) {
  options_.runs.folded_bytes_per_delta_read = 0;  // So that the damaged run stays.
  RunWithStore([&] {
    WriteRedo(20, 10);
    WriteRedo(10, 10);
    const RunFileRecord run = PublishAndReopen().runs->runs.back();
    DamageByte(run, run.directory_offset);
    ExpectModelPages();  // The directory has a second copy.
    PublishAndReopen();
    DamageByte(run, run.directory_offset - 1);
    EXPECT_TRUE(absl::IsDataLoss(store_->Read(9, nullptr).status()));
    EXPECT_TRUE(store_->Read(10, nullptr).ok());
    EXPECT_TRUE(absl::IsDataLoss(store_->CheckLeafIntact(0)));
    EXPECT_EQ(store_->ListLostPages(0, 100).value().size(), 10);
    WriteRun(10, [&](page::PageId page_id) {
      return PageUpdate{page_id, CopyBlock(model_.GetImages().at(page_id).bytes)};
    });
    EXPECT_TRUE(store_->ListLostPages(0, 100).value().empty());
    ExpectModelPages();
  });
}

TEST_F(RunStoreTest, ADamagedIndexBlockOfASliceLosesOnlyPagesOfTheSlice) {
  RunWithStore([&] {
    OpenStore({.runs = MakeEmptyRunRoot(options_.runs, 64, 1)});
    for (const page::PageId page_id : {1022, 65 * 512})
      store_->Update(std::vector{MakeImage(page_id, 9)}, CachePolicy::kNoFill, IgnoreProgress).value();
    const RunFileRecord run = PublishAndReopen().runs->runs.back();
    DamageByte(run, run.directory_offset - 1);
    EXPECT_TRUE(absl::IsDataLoss(store_->Read(1022, nullptr).status()));
    EXPECT_EQ(store_->ListLostPages(0, 100).value(), (std::vector<page::PageId>{1022, 1023, 65 * 512}));
  });
}

TEST_F(RunStoreTest, EachRunOfABacklogLowersTheLogRate) {
  options_.runs.max_run_count = 8;
  RunWithStore([&] {
    WriteRedo(1, 10);
    store_->StopMerging();
    for (size_t run_count = 2; run_count <= options_.runs.max_run_count; ++run_count) {
      const int64_t previous_rate = store_->GetMaxLogBytesPerSecond();
      WriteRedo(1, 10);
      EXPECT_EQ(store_->GetMaxLogBytesPerSecond() < previous_rate, run_count > 4);
    }
    PublishAndReopen();
    WriteRedo(1, 10);
    fibers_.Join();
    EXPECT_EQ(store_->GetMaxLogBytesPerSecond(), INT64_MAX);
  });
}

}  // namespace
}  // namespace tusker::storage
