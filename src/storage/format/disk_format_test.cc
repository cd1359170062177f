// A node refuses a directory in which any file has an unknown format, and changes nothing in it.
#include "storage/format/disk_format.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <map>

#include "common/checksum.h"
#include "page/redo.h"
#include "storage/format/data_directory.h"
#include "storage/journal/journal_recovery.h"
#include "storage/journal/records.h"
#include "storage/testing/local_nodes.h"

namespace tusker::storage {
namespace {

constexpr VolumeId kVolumeId = 5;

std::string MakeFramePayload(EntryKind kind, std::string_view body) {
  std::string payload = Encode(FrameRecord{});
  Append<uint32_t>(payload, MakeEntryHeader(kind, body.size()));
  return payload.append(body);
}

class DiskFormatTest : public testing::Test {
 protected:
  DiskFormatTest() { salt_ = OpenDataDirectory(environment_, GetPath(), "node").value(); }

  const std::string& GetPath() const { return directory_.GetPath(); }

  void WriteFile(const std::string& path, std::string_view contents) {
    ASSERT_EQ(io::ReplaceFile(environment_.disk, path, contents), absl::OkStatus());
  }

  // A segment with a valid batch, and then a batch of one record.
  void WriteJournal(BatchHeader header, RecordType type = RecordType::kNothing,
                    std::string_view payload = {}) {
    std::string segment(2 * kBatchAlignment, '\0');
    BatchHeader first_header{.number = 1, .first_live_number = 1};
    SealBatch(segment.data(), first_header, salt_);
    char* const batch = segment.data() + kBatchAlignment;
    payload.copy(StoreRecordHeader(batch + sizeof header, type, kVolumeId, payload.size()), payload.size());
    header.payload_bytes = kRecordHeaderBytes + payload.size();
    header.number = 2;
    header.first_live_number = 1;
    header.previous_checksum = first_header.header_checksum;
    SealBatch(batch, header, salt_);
    WriteFile(GetSegmentPath(GetJournalDirectory(GetPath()), 1), segment);
  }

  // No volume owns the file, so a node that starts removes it.
  void WritePageFile(PageFileHeader header, bool is_intact = true) {
    header.checksum = header.ComputeChecksum() + (is_intact ? 0 : 1);
    std::string contents(page::kPageBytes, '\0');
    Store<PageFileHeader>(contents.data(), header);
    WriteFile(GetPagesDirectory(GetPath()) + "/" + GetPageFileName(kVolumeId), contents);
  }

  absl::Status StartAndStopNode() {
    absl::Status status;
    io::RunOnFiber(thread_.GetLoop(), [&] {
      const auto node = StorageNode::Start(environment_, {.name = "node",
                                                          .listen_address = "127.0.0.1:0",
                                                          .data_directory = GetPath(),
                                                          .cluster_key = "key"});
      status = node.status();
      if (node.ok()) (*node)->Stop();
    });
    return status;
  }

  std::map<std::string, std::string> ReadAllFiles() {
    std::map<std::string, std::string> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(GetPath())) {
      files[entry.path()] = entry.is_directory() ? "" : io::ReadFile(environment_.disk, entry.path()).value();
    }
    return files;
  }

  void ExpectRefusal(const std::string& expected_message) {
    const std::map<std::string, std::string> files = ReadAllFiles();
    const absl::Status status = StartAndStopNode();
    EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(expected_message));
    EXPECT_TRUE(ReadAllFiles() == files);
  }

  const TemporaryDirectory directory_;
  io::LoopThread thread_{"node"};
  const io::Environment environment_ = io::MakeSystemEnvironment(thread_.GetLoop());
  uint64_t salt_ = 0;
};

TEST_F(DiskFormatTest, AcceptsTheCurrentFormat) {
  WriteJournal({}, RecordType::kFrame,
               MakeFramePayload(EntryKind::kMarker, Encode(EpochStart{.redo_version = page::kRedoVersion})));
  WritePageFile({});
  EXPECT_EQ(StartAndStopNode(), absl::OkStatus());
}

TEST_F(DiskFormatTest, RefusesANewerIdentityFile) {
  std::string copy = io::ReadFile(environment_.disk, GetPath() + "/identity").value().substr(0, 512);
  constexpr size_t kVersionOffset = 9;  // After the checksum and two length prefixes.
  ASSERT_EQ(copy[kVersionOffset], kFormatVersion);
  copy[kVersionOffset] = kFormatVersion + 1;
  Store<uint32_t>(copy.data(), ComputeChecksum(std::string_view(copy).substr(sizeof(uint32_t))));
  WriteFile(GetPath() + "/identity", copy + copy + copy);
  WritePageFile({});
  ExpectRefusal("/identity has storage format 5, but this release reads formats 1 to 4");
}

TEST_F(DiskFormatTest, RefusesAnUnknownBatchHeader) {
  WritePageFile({});
  WriteJournal({.format_version = 5});
  ExpectRefusal("/000001.segment has storage format 5, but this release reads formats 1 to 4");
  WriteJournal({.flags = 4});
  ExpectRefusal("/000001.segment has format flags 0x4");
  WriteJournal({.key_id = 7});
  ExpectRefusal("/000001.segment is encrypted with key 7");
}

TEST_F(DiskFormatTest, RefusesAnUnknownRecordEntryOrRedoVersion) {
  const EpochStart newer_marker{.redo_version = page::kRedoVersion + 1};
  const std::pair<RecordType, std::string> records[] = {
      {RecordType{200}, ""},
      {RecordType::kFrame, MakeFramePayload(EntryKind{15}, "entry")},
      {RecordType::kFrame, MakeFramePayload(EntryKind::kMarker, Encode(newer_marker))},
      {RecordType::kVolume, Encode(VolumeRecord{.checkpoint = {.history = {newer_marker}}})}};
  WritePageFile({});
  for (const auto& [type, payload] : records) {
    WriteJournal({}, type, payload);
    ExpectRefusal("has a record type, log entry or redo version that this release cannot read");
  }
}

TEST_F(DiskFormatTest, RefusesAnUnknownPageFile) {
  WritePageFile({.format_version = 5});
  ExpectRefusal("/5.pages has storage format 5, but this release reads formats 1 to 4");
  WritePageFile({.key_id = 7});
  ExpectRefusal("/5.pages is encrypted with key 7");
}

TEST_F(DiskFormatTest, DoesNotTakeADamagedPageFileHeaderForANewerFormat) {
  WritePageFile({.format_version = 5}, /*is_intact=*/false);
  EXPECT_EQ(StartAndStopNode(), absl::OkStatus());
}

}  // namespace
}  // namespace tusker::storage
