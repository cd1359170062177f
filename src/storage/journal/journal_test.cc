#include "storage/journal/journal.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "io/fiber.h"
#include "storage/format/data_directory.h"
#include "storage/testing/local_nodes.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kSalt = 42;
constexpr JournalOptions kOptions{.segment_bytes = 8 * kBatchAlignment,
                                  .target_bytes = 32 * kBatchAlignment,
                                  .max_batch_bytes = 4 * kBatchAlignment,
                                  .prewrite_after_batch_count = INT64_MAX};

using Payloads = std::vector<std::string>;

// A journal between one recovery and the next crash.
class Boot {
 public:
  Boot(io::EventLoop& loop, const std::string& directory, const JournalOptions& options) : fibers_(loop) {
    const auto visit = [&](const Batch& batch) {
      EXPECT_TRUE(VisitRecords(batch.payload, [&](const JournalRecord& record) {
        if (record.type == RecordType::kFrame) payloads.emplace_back(record.payload);
      }));
    };
    const auto recovered = RecoverJournal(io::GetSystemDisk(), directory, kSalt, visit, [] { return true; });
    is_damaged = recovered->is_damaged;
    journal.emplace(io::GetSystemDisk(), fibers_, options, directory, kSalt, *recovered,
                    Journal::Callbacks{[] {}, [](const absl::Status& error) { FAIL() << error; }});
  }
  ~Boot() {
    fibers_.RequestStop();
    fibers_.Join();
  }

  // Returns the batch number.
  uint64_t Write(std::string payload, VolumeId volume_id = 1) {
    uint64_t batch_number = 0;
    io::Event written;
    journal->Append(RecordType::kFrame, volume_id, std::move(payload), {}, [&](uint64_t number) {
      batch_number = number;
      written.Set();
    });
    written.Wait();
    return batch_number;
  }

  Payloads payloads;
  bool is_damaged = false;
  std::optional<Journal> journal;

 private:
  FiberScope fibers_;
};

class JournalTest : public testing::Test {
 protected:
  void RunBoot(absl::FunctionRef<void(Boot&)> body, const JournalOptions& options = kOptions) {
    io::RunOnFiber(thread_.GetLoop(), [&] {
      Boot boot(thread_.GetLoop(), directory_.GetPath(), options);
      body(boot);
    });
  }
  void WriteBatches(const Payloads& payloads) {
    RunBoot([&](Boot& boot) {
      for (const std::string& payload : payloads) boot.Write(payload);
    });
  }
  void ExpectRecovery(const Payloads& expected_payloads, bool is_damage_expected) {
    RunBoot([&](Boot& boot) {
      EXPECT_EQ(boot.payloads, expected_payloads);
      EXPECT_EQ(boot.is_damaged, is_damage_expected);
    });
  }
  void DamageBatch(uint64_t file_number, size_t block_index, size_t byte_offset) {
    FlipBit(GetSegmentPath(directory_.GetPath(), file_number), block_index * kBatchAlignment + byte_offset);
  }

  const TemporaryDirectory directory_;
  io::LoopThread thread_{"journal"};
};

TEST_F(JournalTest, RecoversRecordsAcrossBootsAndSegments) {
  const Payloads first = {"a", std::string(20000, 'b'), std::string(100000, 'c'), "d"};
  WriteBatches(first);
  WriteBatches({"e"});
  Payloads expected = first;
  expected.emplace_back("e");
  ExpectRecovery(expected, false);
}

TEST_F(JournalTest, DropsATornFinalBatchAndAppendsInItsPlace) {
  WriteBatches({"a", std::string(10000, 'b')});
  DamageBatch(1, 2, 0);
  ExpectRecovery({"a"}, false);
  WriteBatches({"c", "d"});
  ExpectRecovery({"a", "c", "d"}, false);
}

TEST_F(JournalTest, IgnoresASegmentWhoseOnlyBatchWasTorn) {
  WriteBatches({"a", std::string(30000, 'b')});
  DamageBatch(2, 3, 0);
  // The batch that replaces it fits in the first segment, so two files claim its number.
  WriteBatches({"c", "d"});
  ExpectRecovery({"a", "c", "d"}, false);
}

TEST_F(JournalTest, ReportsDamageBeforeAValidBatchAndKeepsTheRest) {
  WriteBatches({"a", "b", "c", "d"});
  DamageBatch(1, 2, sizeof(BatchHeader) + 2);
  ExpectRecovery({"a", "b", "d"}, true);
  DamageBatch(1, 0, 20);
  ExpectRecovery({"b", "d"}, true);

  RunBoot([](Boot& boot) {
    boot.journal->Release(boot.Write("e"));
    boot.Write("f");
  });
  ExpectRecovery({"e", "f"}, false);
}

TEST_F(JournalTest, ReportsAMissingSegment) {
  WriteBatches(Payloads(20, "a"));
  std::filesystem::remove(GetSegmentPath(directory_.GetPath(), 1));
  ExpectRecovery(Payloads(12, "a"), true);
}

TEST_F(JournalTest, RecyclesSegmentsWithoutRevivingTheirBatches) {
  JournalOptions options = kOptions;
  options.prewrite_after_batch_count = 0;
  for (int round = 0; round < 10; ++round) {
    Payloads expected;
    RunBoot(
        [&](Boot& boot) {
          for (int index = 0; index < 20 + round; ++index) {
            expected = {std::string(index * 300, 'x') + std::to_string(round)};
            boot.journal->Release(boot.Write(expected.back()));
          }
          boot.Write(expected.emplace_back("last"));
          EXPECT_LE(boot.journal->GetFileBytes(), options.target_bytes + 3 * options.segment_bytes);
        },
        options);
    ExpectRecovery(expected, false);
  }
}

TEST_F(JournalTest, ShrinksToItsTargetSizeOnceTheExcessIsUnused) {
  JournalOptions options = kOptions;
  options.trim_delay_ns = kMillisecond;
  RunBoot(
      [&](Boot& boot) {
        for (int index = 0; index < 100; ++index) boot.Write("a");
        EXPECT_GT(boot.journal->GetFileBytes(), 3 * options.target_bytes);
        boot.journal->Release(boot.Write("b"));
        boot.Write("c");
        while (boot.journal->GetFileBytes() > options.target_bytes + options.segment_bytes)
          io::SleepFor(kMillisecond);
      },
      options);
  ExpectRecovery({"b", "c"}, false);
}

TEST_F(JournalTest, ABacklogOfOneVolumeDoesNotDelayAnother) {
  RunBoot([](Boot& boot) {
    for (int index = 0; index < 100; ++index)
      boot.journal->Append(RecordType::kFrame, 1, std::string(4000, 'x'));
    EXPECT_EQ(boot.Write("small", 2), 1);
    EXPECT_GT(boot.Write("after the backlog", 1), 10);
  });
}

TEST_F(JournalTest, LimitsAVolumesShareOfABatchOnceAnotherHasWritten) {
  JournalOptions options = kOptions;
  options.max_batch_share_bytes = 1000;
  RunBoot(
      [](Boot& boot) {
        const auto write_five_records = [&] {
          for (int index = 0; index < 4; ++index)
            boot.journal->Append(RecordType::kFrame, 1, std::string(600, 'x'));
          return boot.Write("last");
        };
        EXPECT_EQ(write_five_records(), 1);
        EXPECT_EQ(boot.Write("other volume", 2), 2);
        EXPECT_EQ(write_five_records(), 5);
      },
      options);
}

TEST(DataDirectoryTest, SurvivesADamagedIdentityCopyAndRefusesAnotherNode) {
  const TemporaryDirectory directory;
  io::LoopThread thread("test");
  const io::Environment environment = io::MakeSystemEnvironment(thread.GetLoop());
  const absl::StatusOr<uint64_t> salt = OpenDataDirectory(environment, directory.GetPath(), "first");
  ASSERT_EQ(salt.status(), absl::OkStatus());
  FlipBit(directory.GetPath() + "/identity", 12);
  EXPECT_EQ(OpenDataDirectory(environment, directory.GetPath(), "first"), salt);
  EXPECT_TRUE(
      absl::IsFailedPrecondition(OpenDataDirectory(environment, directory.GetPath(), "second").status()));

  ASSERT_EQ(io::ReplaceFile(environment.disk, directory.GetPath() + "/identity", "another format"),
            absl::OkStatus());
  EXPECT_FALSE(OpenDataDirectory(environment, directory.GetPath(), "first").ok());
  EXPECT_EQ(*io::ReadFile(environment.disk, directory.GetPath() + "/identity"), "another format");
}

}  // namespace
}  // namespace tusker::storage
