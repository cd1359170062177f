#include "archive/restore_point.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "io/sync.h"
#include "io/system_loop.h"
#include "page/operation.h"
#include "page/redo.h"

namespace tusker::archive {
namespace {

constexpr int64_t kMinuteUs = 60'000'000;

std::string MakeCommitEntry(int64_t time_us) {
  std::string time;
  Append<int64_t>(time, time_us);
  char body[64];
  char* end = page::EncodeOperation(body, page::Operation::Write(page::kPageHeaderBytes, time));
  end = page::EncodeOperation(end, page::Operation::Write(100, "x"));
  std::string redo;
  page::AppendRecord(redo, {7, 1, {body, end}});
  std::string entry;
  Append<uint32_t>(entry, storage::MakeEntryHeader(storage::EntryKind::kRedo, redo.size()));
  return entry + redo;
}

// Positions count commits, and times are in minutes.
class RestorePointTest : public testing::Test {
 protected:
  RestorePointTest() { std::filesystem::create_directories(directory_ + "/" + kCatalogPrefix); }
  ~RestorePointTest() override { std::filesystem::remove_all(directory_); }

  Position MakePosition(uint64_t commit_count, uint64_t generation = 1) const {
    return {generation, 0, commit_count * entry_bytes_};
  }
  void WriteObject(const std::string& name, const std::string& contents) {
    io::RunOnFiber(thread_.GetLoop(),
                   [&] { ASSERT_EQ(store_.WriteObject(name, contents), absl::OkStatus()); });
  }
  std::string WriteLog(Position start, const std::vector<int64_t>& times, int64_t unit_us = kMinuteUs,
                       uint64_t nonce = 0) {
    LogObject log{start, start, std::ranges::max(times) * unit_us, nonce};
    std::string frame;
    for (const int64_t time : times) frame += MakeCommitEntry(time * unit_us);
    log.end.lsn += frame.size();
    WriteObject(log.FormatName(), frame);
    return log.FormatName();
  }
  // The start and the end of each, in minutes.
  std::string DescribeRanges() {
    std::string text;
    io::RunOnFiber(thread_.GetLoop(), [&] {
      const auto ranges = VolumeIndex::Load(store_).value().ListRestorableRanges(store_);
      for (const VolumeIndex::TimeRange& range : ranges.value())
        text += std::to_string(range.start_time_us / kMinuteUs) + "-" +
                std::to_string(range.end_time_us / kMinuteUs) + " ";
    });
    return text;
  }
  void WriteImage(Position start, uint64_t min_commit_count, int64_t minute) {
    WriteObject(ImageObject{start, min_commit_count * entry_bytes_, minute * kMinuteUs}.FormatName(),
                Encode(Manifest()));
  }
  // The commit counts at the image and at the end, or the error's code.
  std::string DescribePoint(int64_t time_us, std::optional<Position> volume_end = {}) {
    absl::StatusOr<RestorePoint> point;
    io::RunOnFiber(thread_.GetLoop(), [&] { point = FindRestorePoint(store_, time_us, volume_end); });
    if (!point.ok()) return absl::StatusCodeToString(point.status().code());
    return std::to_string(point->image.start.lsn / entry_bytes_) + "-" +
           std::to_string(point->end_lsn / entry_bytes_);
  }

  const uint64_t entry_bytes_ = MakeCommitEntry(0).size();
  const std::string directory_ = testing::TempDir() + "archive-" + std::to_string(getpid());
  io::LoopThread thread_{"test"};
  const ObjectStore store_ = OpenVolumeStore(OpenBackend(io::GetSystemDisk(), {directory_}), 1);
};

TEST_F(RestorePointTest, AnImageExpiresAfterAnotherWithTheSameStart) {
  const Position start = MakePosition(1);
  std::vector<std::string> names;
  for (const uint64_t nonce : {1, 2}) {
    const std::string pages_name = PagesObject{start, nonce}.FormatName();
    names = {ImageObject{start, start.lsn, static_cast<int64_t>(nonce) * kMinuteUs, nonce}.FormatName(),
             pages_name};
    WriteObject(pages_name, "");
    WriteObject(names[0], Encode(Manifest{.object_names = {pages_name}}));
  }
  names.push_back(PagesObject{start, /*nonce=*/3}.FormatName());  // Of an image in progress.
  WriteObject(names.back(), "");
  io::RunOnFiber(thread_.GetLoop(), [&] {
    const VolumeIndex index = VolumeIndex::Load(store_).value();
    EXPECT_EQ(index.FindNextExpiryTimeUs(0), 2 * kMinuteUs);
    EXPECT_EQ(index.RemoveObjectsBefore(store_, 2 * kMinuteUs - 1), absl::OkStatus());
    EXPECT_EQ(VolumeIndex::Load(store_).value().GetNames(), index.GetNames());
    EXPECT_EQ(index.RemoveObjectsBefore(store_, 2 * kMinuteUs), absl::OkStatus());
    EXPECT_EQ(VolumeIndex::Load(store_).value().GetNames(), names);
    EXPECT_EQ(VolumeIndex::Load(store_).value().FindNextExpiryTimeUs(0), std::nullopt);
  });
}

TEST_F(RestorePointTest, EndsBeforeTheFirstLaterCommit) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 20});
  WriteLog(MakePosition(0), {10, 20, 30});  // Of a second archiver.
  WriteLog(MakePosition(2), {30, 40, 50});
  WriteImage(MakePosition(2), 4, 35);  // Its node's clock is slow.
  EXPECT_EQ(DescribePoint(20 * kMinuteUs - 1), "0-1");
  EXPECT_EQ(DescribePoint(20 * kMinuteUs), "0-2");
  EXPECT_EQ(DescribePoint(36 * kMinuteUs), "0-3");
  EXPECT_EQ(DescribePoint(45 * kMinuteUs), "2-4");
  EXPECT_EQ(DescribePoint(50 * kMinuteUs), "2-5");
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "2-5");
  EXPECT_EQ(DescribePoint(60 * kMinuteUs), "OUT_OF_RANGE");
  EXPECT_EQ(DescribePoint(60 * kMinuteUs, MakePosition(6)), "OUT_OF_RANGE");
  EXPECT_EQ(DescribePoint(60 * kMinuteUs, MakePosition(5)), "2-5");
}

TEST_F(RestorePointTest, DoesNotJoinLogOfAnotherEpochAtTheSameLsn) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 20});
  WriteLog(MakePosition(2, 2), {30, 40});
  EXPECT_EQ(DescribePoint(35 * kMinuteUs), "OUT_OF_RANGE");
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "OUT_OF_RANGE");
  WriteImage(MakePosition(2, 2), 2, 28);
  EXPECT_EQ(DescribePoint(35 * kMinuteUs), "2-3");
  EXPECT_EQ(DescribePoint(25 * kMinuteUs, MakePosition(4, 2)), "OUT_OF_RANGE");
}

TEST_F(RestorePointTest, LatestEndsAtAGapButNotAtALostObject) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 20});
  WriteLog(MakePosition(4), {50});
  WriteObject(EndMarker{MakePosition(5)}.FormatName(), "");
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "OUT_OF_RANGE");
  WriteObject(GapMarker{MakePosition(2)}.FormatName(), "");
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "0-2");
  EXPECT_EQ(DescribePoint(30 * kMinuteUs), "OUT_OF_RANGE");
  WriteImage(MakePosition(4), 5, 55);
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "4-5");
  WriteLog(MakePosition(7), {80});
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "OUT_OF_RANGE");
  WriteObject(GapMarker{MakePosition(6)}.FormatName(), "");  // The object that ended there is lost.
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "OUT_OF_RANGE");
}

TEST_F(RestorePointTest, APurgeMarkerShowsThatNoCommitFollowed) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 20});
  WriteObject(PurgeMarker{MakePosition(2), 30 * kMinuteUs}.FormatName(), "");
  EXPECT_EQ(DescribePoint(25 * kMinuteUs), "0-2");
  EXPECT_EQ(DescribePoint(35 * kMinuteUs), "OUT_OF_RANGE");
  WriteObject(PurgeMarker{MakePosition(3), kLatestTimeUs}.FormatName(), "");
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "OUT_OF_RANGE");
  WriteLog(MakePosition(2), {40});
  EXPECT_EQ(DescribePoint(45 * kMinuteUs), "0-3");
}

TEST_F(RestorePointTest, SkipsAnImageThatFollowsALaterCommit) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 20});
  WriteImage(MakePosition(2), 2, 12);  // Its node's clock is slow.
  WriteLog(MakePosition(2), {30});
  EXPECT_EQ(DescribePoint(15 * kMinuteUs), "0-1");
  EXPECT_EQ(DescribePoint(25 * kMinuteUs), "2-2");
}

TEST_F(RestorePointTest, RefusesATimeThatTheClockPassedTwice) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 500});
  WriteLog(MakePosition(2), {30});
  EXPECT_EQ(DescribePoint(10 * kMinuteUs), "0-1");
  EXPECT_EQ(DescribePoint(20 * kMinuteUs), "FAILED_PRECONDITION");
  EXPECT_EQ(DescribePoint(40 * kMinuteUs), "FAILED_PRECONDITION");
}

TEST_F(RestorePointTest, NoticesAStepBackWithinOneObject) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 500, 30});
  EXPECT_EQ(DescribePoint(40 * kMinuteUs), "FAILED_PRECONDITION");
}

TEST_F(RestorePointTest, AClockMarkerBoundsTheTimeOfItsCommits) {
  WriteImage(MakePosition(0), 0, 0);
  WriteObject(ClockMarker{MakePosition(2), 21 * kMinuteUs}.FormatName(), "");
  WriteLog(MakePosition(0), {10, 500});
  EXPECT_EQ(DescribePoint(10 * kMinuteUs), "0-1");
  EXPECT_EQ(DescribePoint(20 * kMinuteUs), "FAILED_PRECONDITION");
  EXPECT_EQ(DescribePoint(21 * kMinuteUs), "0-2");
  EXPECT_EQ(DescribePoint(25 * kMinuteUs, MakePosition(2)), "0-2");
  WriteLog(MakePosition(2), {30, 50});
  EXPECT_EQ(DescribePoint(25 * kMinuteUs), "0-2");
  EXPECT_EQ(DescribePoint(40 * kMinuteUs), "0-3");
}

TEST_F(RestorePointTest, RefusesATimeThatASmallStepRepeats) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {100, 110, 120}, /*unit_us=*/1);
  WriteLog(MakePosition(3), {115, 130}, /*unit_us=*/1);
  EXPECT_EQ(DescribePoint(112), "0-2");
  EXPECT_EQ(DescribePoint(117), "FAILED_PRECONDITION");
  EXPECT_EQ(DescribePoint(125), "0-4");
}

TEST_F(RestorePointTest, ATimingMarkerShowsAStepThatTheNamesHide) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 20, 30});
  WriteLog(MakePosition(3), {40});
  WriteObject(TimingMarker{MakePosition(6), 22 * kMinuteUs}.FormatName(), "");
  WriteLog(MakePosition(4), {22, 50}, kMinuteUs, LogObject::MakeNonce(LogObject::kHasTimingMarker, 1));
  EXPECT_EQ(DescribePoint(15 * kMinuteUs), "0-1");
  EXPECT_EQ(DescribePoint(25 * kMinuteUs), "FAILED_PRECONDITION");
}

TEST_F(RestorePointTest, RefusesOnlyTheTimesThatASkewAffects) {
  WriteImage(MakePosition(0), 0, 0);
  WriteObject(TimingMarker{MakePosition(2), 10 * kMinuteUs, {.ahead_us = 2 * kMinuteUs}}.FormatName(), "");
  WriteLog(MakePosition(0), {10, 20});
  WriteObject(TimingMarker{MakePosition(4), 30 * kMinuteUs, {.behind_us = 2 * kMinuteUs}}.FormatName(), "");
  WriteLog(MakePosition(2), {30, 40});
  EXPECT_EQ(DescribePoint(17 * kMinuteUs), "0-1");
  EXPECT_EQ(DescribePoint(19 * kMinuteUs), "FAILED_PRECONDITION");
  EXPECT_EQ(DescribePoint(20 * kMinuteUs), "0-2");
  EXPECT_EQ(DescribePoint(30 * kMinuteUs), "0-3");
  EXPECT_EQ(DescribePoint(31 * kMinuteUs), "FAILED_PRECONDITION");
  EXPECT_EQ(DescribePoint(33 * kMinuteUs), "0-3");
}

TEST_F(RestorePointTest, ASkewReachesNoFurtherThanTheNextCorrectCommit) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10, 20});
  WriteObject(TimingMarker{MakePosition(3), 30 * kMinuteUs, {60 * kMinuteUs, 60 * kMinuteUs}}.FormatName(),
              "");
  WriteLog(MakePosition(2), {30});
  WriteLog(MakePosition(3), {40, 50});
  EXPECT_EQ(DescribePoint(15 * kMinuteUs), "0-1");
  EXPECT_EQ(DescribePoint(25 * kMinuteUs), "FAILED_PRECONDITION");
  EXPECT_EQ(DescribePoint(45 * kMinuteUs), "0-4");
}

TEST_F(RestorePointTest, RefusesATimeThatAClockWhichWasAheadHasShownToo) {
  WriteImage(MakePosition(0), 0, 0);
  WriteObject(ClockMarker{MakePosition(2), 11 * kMinuteUs}.FormatName(), "");
  WriteLog(MakePosition(0), {70, 80});
  EXPECT_EQ(DescribePoint(75 * kMinuteUs, MakePosition(2)), "FAILED_PRECONDITION");
  EXPECT_EQ(DescribePoint(85 * kMinuteUs, MakePosition(2)), "0-2");
}

TEST_F(RestorePointTest, AMissingClockMarkerIsNotTakenForACorrectClock) {
  WriteImage(MakePosition(0), 0, 0);
  WriteLog(MakePosition(0), {10});
  WriteLog(MakePosition(1), {500}, kMinuteUs, LogObject::MakeNonce(LogObject::kHasClockMarker, 1));
  EXPECT_EQ(DescribePoint(30 * kMinuteUs), "DATA_LOSS");
  EXPECT_EQ(DescribeRanges(), "0-10 ");
  WriteObject(EndMarker{MakePosition(2)}.FormatName(), "");
  EXPECT_EQ(DescribePoint(kLatestTimeUs), "0-2");
}

TEST_F(RestorePointTest, AnIncompleteImageIsNeitherChosenNorListed) {
  const auto write_incomplete_image = [&](uint64_t commit_count, int64_t minute) {
    const Position start = MakePosition(commit_count);
    WriteObject(ImageObject{start, start.lsn, minute * kMinuteUs}.FormatName(),
                Encode(Manifest{.object_names = {PagesObject{start}.FormatName()}}));
  };
  write_incomplete_image(1, 11);
  WriteLog(MakePosition(1), {20});
  WriteImage(MakePosition(2), 2, 21);
  WriteLog(MakePosition(2), {30});
  write_incomplete_image(3, 31);
  const std::string last_name = WriteLog(MakePosition(3), {40});
  EXPECT_EQ(DescribeRanges(), "21-40 ");
  EXPECT_EQ(DescribePoint(15 * kMinuteUs), "OUT_OF_RANGE");
  EXPECT_EQ(DescribePoint(35 * kMinuteUs), "2-3");
  WriteObject(DamageMarker{last_name}.FormatName(), "");
  EXPECT_EQ(DescribeRanges(), "21-30 ");
}

TEST_F(RestorePointTest, AnUnmountedArchiveIsNotAnEmptyOne) {
  std::filesystem::remove_all(directory_);
  io::RunOnFiber(thread_.GetLoop(), [&] {
    EXPECT_FALSE(store_.HasObject("name").ok());
    EXPECT_FALSE(store_.FindStruct<Manifest>("name").ok());
    EXPECT_FALSE(store_.ListObjects().ok());
  });
}

TEST(ObjectFormatTest, DetectsEveryDamagedByteAndAWrongName) {
  const std::string contents(1000, 'x');
  const std::string bytes = EncodeObject("key", contents);
  EXPECT_LT(bytes.size(), contents.size() / 10);
  EXPECT_EQ(DecodeObject("key", bytes).value_or(""), contents);
  EXPECT_FALSE(DecodeObject("other", bytes).ok());
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_FALSE(DecodeObject("key", damaged).ok());
    EXPECT_FALSE(DecodeObject("key", bytes.substr(0, index)).ok());
  }
}

}  // namespace
}  // namespace tusker::archive
