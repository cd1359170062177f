#include "storage/journal/journal_recovery.h"

#include <absl/container/btree_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "common/units.h"
#include "storage/format/read_confirmation.h"

namespace tusker::storage {
namespace {

constexpr std::string_view kSegmentSuffix = ".segment";
constexpr size_t kReadChunkBytes = kMiB;
// More than this is no bad sector, but a device that fails.
constexpr size_t kMaxUnreadableBlockCount = 16;

struct Candidate {
  SegmentFile segment;
  std::string path;
  // Of the first batch written since the file was last recycled. Lower numbers in the file are stale.
  uint64_t first_number = 0;
  absl::btree_set<uint64_t> unreadable_offsets;  // Of blocks for which a read has failed.
  absl::btree_set<uint64_t> invalid_offsets;     // At which repeated reads have found no current batch.
};

// Returns fewer bytes at the file's end, and none after an error.
std::string ReadBytes(io::File& file, uint64_t offset, size_t byte_count) {
  const io::AlignedBuffer buffer(byte_count);
  return {buffer.data(), file.Read(offset, {buffer.data(), byte_count}).value_or(0)};
}

class SegmentReader {
 public:
  SegmentReader(uint64_t salt, uint32_t current_key_id, absl::FunctionRef<bool()> check_device)
      : salt_(salt), current_key_id_(current_key_id), check_device_(check_device) {}

  // The result is valid until the next call.
  std::vector<Batch> ReadCurrentBatches(Candidate& candidate) {
    return ScanSegment(Read(candidate, candidate.segment.size_bytes), salt_, candidate.first_number,
                       [&](size_t offset) { return RereadBatch(candidate, offset); });
  }

  // Returns zero if the file holds no batch.
  uint64_t FindFirstNumber(Candidate& candidate) {
    if (const auto header = ParseBatchHeader(Read(candidate, kBatchAlignment), salt_)) return header->number;
    const std::vector<Batch> batches = ReadCurrentBatches(candidate);
    return batches.empty() ? 0 : batches.front().header.number;
  }

  // True if a read error hides what may be a batch at `offset`, with a number above `last_number`.
  bool MayHideBatch(Candidate& candidate, uint64_t offset, uint64_t last_number) {
    if (candidate.unreadable_offsets.empty() || *candidate.unreadable_offsets.rbegin() < offset) return false;
    const auto header = ParseBatchHeader(Read(candidate, offset + kBatchAlignment).substr(offset), salt_);
    if (candidate.unreadable_offsets.contains(offset)) return true;
    return header.has_value() && header->number > last_number &&
           *candidate.unreadable_offsets.lower_bound(offset) < offset + GetBatchBytes(header->payload_bytes);
  }

  bool HasKnownBlock() const { return known_block_.file != nullptr; }
  // Not OK if any header that has been read was of an unknown format.
  const absl::Status& GetFormatStatus() const { return format_status_; }
  const absl::Status& GetReadStatus() const { return read_status_; }
  const std::vector<std::pair<uint64_t, uint64_t>>& GetUnreadableBlocks() const { return unreadable_blocks_; }

 private:
  // The first block of a segment with a valid header, as it was read before.
  struct KnownBlock {
    std::shared_ptr<io::File> file;
    std::string bytes;
  };

  bool CheckDevice() const {
    if (known_block_.file == nullptr) return check_device_();
    return ReadBytes(*known_block_.file, 0, kBatchAlignment) == known_block_.bytes;
  }

  // A misread batch would count as damage or, at the journal's end, as a torn write that nobody has relied
  // on. Returns true if `buffer_` now has the batch.
  bool RereadBatch(Candidate& candidate, uint64_t offset) {
    if (!read_status_.ok() || candidate.invalid_offsets.contains(offset)) return false;
    io::File& file = *candidate.segment.file;
    const auto read_batch = [&] {
      std::string bytes = ReadBytes(file, offset, kBatchAlignment);
      if (const auto header = ParseBatchHeader(bytes, salt_);
          header.has_value() && header->number >= candidate.first_number &&
          offset + GetBatchBytes(header->payload_bytes) <= candidate.segment.size_bytes) {
        bytes = ReadBytes(file, offset, GetBatchBytes(header->payload_bytes));
      }
      if (!ParseBatch(bytes, 0, salt_, candidate.first_number).has_value())
        return ReadAttempt{.content_hash = HashBytes(bytes)};
      std::ranges::copy(bytes, buffer_.data() + offset);
      InspectHeader(candidate, offset);
      return ReadAttempt{.is_intact = true};
    };
    const RereadResult result = RereadUntilConfirmed(read_batch, [this] { return CheckDevice(); });
    if (result == RereadResult::kInvalid) candidate.invalid_offsets.insert(offset);
    if (result == RereadResult::kInconclusive) {
      read_status_ = absl::UnavailableError(
          fmt::format("the disk cannot read the journal: reads of {} at offset {} fail or differ",
                      candidate.path, offset));
    }
    return result == RereadResult::kIntact;
  }

  // Of the block at `offset` in `buffer_`.
  void InspectHeader(Candidate& candidate, uint64_t offset) {
    const std::string_view block(buffer_.data() + offset, kBatchAlignment);
    const std::optional<BatchHeader> header = ParseBatchHeader(block, salt_);
    if (!header.has_value()) return;
    format_status_.Update(CheckFileFormat(candidate.path, {header->format_version, header->flags}));
    if (header->key_id != current_key_id_) candidate.segment.has_old_key = true;
    if (offset == 0 && candidate.segment.size_bytes >= kBatchAlignment)
      known_block_ = {candidate.segment.file, std::string(block)};
  }

  // One bad sector fails a whole read, so the read is then repeated for each block.
  void ReadChunk(Candidate& candidate, uint64_t offset, std::span<char> chunk) {
    const absl::StatusOr<size_t> result =
        read_status_.ok() ? candidate.segment.file->Read(offset, chunk) : size_t{0};
    if (!result.ok() && chunk.size() > kBatchAlignment) {
      for (size_t start = 0; start < chunk.size(); start += kBatchAlignment)
        ReadChunk(candidate, offset + start, chunk.subspan(start, kBatchAlignment));
      return;
    }
    const size_t read_bytes = result.value_or(0);
    std::memset(chunk.data() + read_bytes, 0, chunk.size() - read_bytes);
    if (result.ok() || !candidate.unreadable_offsets.insert(offset).second) return;
    if (current_key_id_ != 0) candidate.segment.has_old_key = true;  // The block may have any key.
    LogError("offset {}: {}", offset, result.status().ToString());
    unreadable_blocks_.emplace_back(candidate.segment.file_number, offset);
    if (unreadable_blocks_.size() > kMaxUnreadableBlockCount)
      read_status_ =
          absl::UnavailableError("the disk cannot read the journal: " + GetStatusMessage(result.status()));
  }

  // Unreadable blocks come back as zeros.
  std::string_view Read(Candidate& candidate, size_t byte_count) {
    byte_count = (byte_count + kBatchAlignment - 1) / kBatchAlignment * kBatchAlignment;
    if (buffer_.size() < byte_count) buffer_ = io::AlignedBuffer(byte_count);
    for (size_t offset = 0; offset < byte_count; offset += kReadChunkBytes) {
      ReadChunk(candidate, offset, {buffer_.data() + offset, std::min(kReadChunkBytes, byte_count - offset)});
    }
    for (size_t offset = 0; offset < byte_count; offset += kBatchAlignment) InspectHeader(candidate, offset);
    return {buffer_.data(), byte_count};
  }

  const uint64_t salt_;
  const uint32_t current_key_id_;
  const absl::FunctionRef<bool()> check_device_;
  KnownBlock known_block_;
  io::AlignedBuffer buffer_;
  absl::Status format_status_;
  absl::Status read_status_;
  std::vector<std::pair<uint64_t, uint64_t>> unreadable_blocks_;
};

// Sorted by first batch number.
absl::StatusOr<std::vector<Candidate>> OpenSegments(io::Disk& disk, const std::string& directory,
                                                    SegmentReader& reader) {
  const auto names = disk.ListDirectory(directory);
  if (!names.ok()) return names.status();
  std::vector<Candidate> candidates;
  for (const std::string& name : *names) {
    if (name == kRestorationMarkerName) {
      return absl::DataLossError(
          fmt::format("{} is incomplete: the node stopped while it restored segments that another program "
                      "had removed; empty the data directory to rebuild the node from its peers",
                      directory));
    }
    Candidate candidate;
    const char* suffix =
        std::from_chars(name.data(), name.data() + name.size(), candidate.segment.file_number).ptr;
    if (suffix != kSegmentSuffix) continue;
    candidate.path = directory + "/" + name;
    auto file = disk.Open(candidate.path, {.direct = true});
    if (!file.ok()) return file.status();
    candidate.segment.file = *std::move(file);
    const auto size_bytes = candidate.segment.file->GetSize();
    if (!size_bytes.ok()) return size_bytes.status();
    candidate.segment.size_bytes = *size_bytes;
    candidate.first_number = reader.FindFirstNumber(candidate);
    candidates.push_back(std::move(candidate));
  }
  // A file that looked unused before any header was known is checked again, against that header.
  for (Candidate& candidate : candidates) {
    if (candidate.first_number != 0 || !reader.HasKnownBlock()) break;
    candidate.invalid_offsets.clear();
    candidate.first_number = reader.FindFirstNumber(candidate);
  }
  std::stable_sort(candidates.begin(), candidates.end(), [](const Candidate& left, const Candidate& right) {
    return left.first_number < right.first_number;
  });
  return candidates;
}

// Returns the index of the first segment to replay, and sets the first batch to replay. A file counts only
// once one of its batches is intact: a torn batch can leave a valid header whose number was then reused.
size_t FindReplayStart(std::vector<Candidate>& candidates, SegmentReader& reader,
                       uint64_t& first_live_number) {
  first_live_number = 0;
  size_t index = candidates.size();
  while (index > 0 && candidates[index - 1].first_number != 0) {
    Candidate& candidate = candidates[--index];
    if (first_live_number != 0 && candidate.first_number > first_live_number) continue;
    const std::vector<Batch> batches = reader.ReadCurrentBatches(candidate);
    if (batches.empty()) continue;
    if (first_live_number == 0) first_live_number = batches.back().header.first_live_number;
    if (candidate.first_number <= first_live_number) break;
  }
  return index;
}

// No later batch exposes the loss of the final ones. They would follow the last readable batch, or start a
// segment that looks unused, unless that batch rules it out.
void CheckForHiddenBatches(std::vector<Candidate>& candidates, SegmentReader& reader,
                           RecoveredJournal& journal) {
  const uint64_t last_number = journal.last_header.number;
  uint64_t max_batch_count = 0;
  bool may_hide_batches = false;
  for (Candidate& candidate : candidates) {
    const SegmentFile& segment = candidate.segment;
    max_batch_count += segment.size_bytes / kBatchAlignment + 1;
    if (segment.last_batch_number != 0 ? segment.last_batch_number != last_number
                                       : journal.last_header.continues_segment != 0)
      continue;
    if (reader.MayHideBatch(candidate, segment.last_batch_number != 0 ? journal.end_offset : 0, last_number))
      may_hide_batches = true;
  }
  if (!may_hide_batches) return;
  CountRarePath("journal_damage_found");
  journal.is_damaged = journal.may_lack_several_batches = journal.needs_new_segment = true;
  // The hidden numbers are not used again. The gap also shows the damage to a recovery that comes before
  // every volume has recorded it.
  journal.last_header.number += max_batch_count;
  journal.last_header.continues_segment = 0;
}

// The checksum of `batch` is valid, so a failure is no damage.
absl::Status VisitDecryptedBatch(const std::string& path, const Batch& batch, const DataKeys& keys,
                                 BatchVisitor visit) {
  const BatchHeader& header = batch.header;
  TUSKER_RETURN_IF_ERROR(keys.CheckKeyId(path, header.key_id));
  std::string buffer;
  const auto records = keys.OpenEnvelope(header.key_id, header.number, batch.payload, buffer);
  if (!records.has_value()) {
    return absl::FailedPreconditionError(fmt::format(
        "key {} of --data-key-file does not decrypt batch {} of {}", header.key_id, header.number, path));
  }
  visit({header, *records, batch.end_offset});
  return absl::OkStatus();
}

// After a crash of the process, the last batch can be readable and yet not durable. If its sync had failed,
// another sync alone would succeed without writing it.
absl::Status MakeLastBatchDurable(io::File& file, BatchHeader header, std::string_view payload,
                                  uint64_t end_offset, uint64_t salt) {
  const io::AlignedBuffer batch(GetBatchBytes(payload.size()));
  std::ranges::copy(payload, batch.data() + sizeof(BatchHeader));
  SealBatch(batch.data(), header, salt);
  const absl::Status status = file.Write(end_offset - batch.size(), {batch.data(), batch.size()});
  // A copy-on-write file system may have no room. A direct read has not come from the page cache.
  if (!absl::IsResourceExhausted(status) || !file.IsDirect()) TUSKER_RETURN_IF_ERROR(status);
  return file.Sync();
}

}  // namespace

std::string GetSegmentPath(const std::string& directory, uint64_t file_number) {
  return fmt::format("{}/{:06}{}", directory, file_number, kSegmentSuffix);
}

absl::StatusOr<RecoveredJournal> RecoverJournal(io::Disk& disk, const std::string& directory, uint64_t salt,
                                                BatchVisitor visit, absl::FunctionRef<bool()> check_device,
                                                const DataKeys& keys) {
  SegmentReader reader(salt, keys.GetCurrentId(), check_device);
  auto candidates = OpenSegments(disk, directory, reader);
  if (!candidates.ok()) return candidates.status();
  uint64_t expected_number = 0;
  const size_t start_index = FindReplayStart(*candidates, reader, expected_number);

  RecoveredJournal journal;
  io::File* last_file = nullptr;
  std::string last_payload;
  absl::Status key_status;
  for (size_t index = 0; index < candidates->size(); ++index) {
    Candidate& candidate = (*candidates)[index];
    for (const Batch& batch :
         index < start_index ? std::vector<Batch>() : reader.ReadCurrentBatches(candidate)) {
      if (batch.header.number < expected_number) continue;
      last_payload = batch.payload;
      const bool is_first = journal.last_header.number == 0;
      if (batch.header.number != expected_number ||
          (!is_first && batch.header.previous_checksum != journal.last_header.header_checksum)) {
        CountRarePath("journal_damage_found");
        if (journal.is_damaged || batch.header.number != expected_number + 1)
          journal.may_lack_several_batches = true;
        journal.is_damaged = true;
      }
      if (key_status.ok()) key_status = VisitDecryptedBatch(candidate.path, batch, keys, visit);
      expected_number = batch.header.number + 1;
      journal.last_header = batch.header;
      journal.end_offset = batch.end_offset;
      candidate.segment.last_batch_number = batch.header.number;
      last_file = candidate.segment.file.get();
    }
    const bool is_live = candidate.segment.last_batch_number != 0;
    (is_live ? journal.live_segments : journal.free_segments).push_back(candidate.segment);
  }
  const BatchHeader last_header = journal.last_header;
  CheckForHiddenBatches(*candidates, reader, journal);

  if (!reader.GetFormatStatus().ok()) return reader.GetFormatStatus();
  TUSKER_RETURN_IF_ERROR(key_status);
  TUSKER_RETURN_IF_ERROR(reader.GetReadStatus());
  if (!journal.live_segments.empty() && journal.live_segments.back().has_old_key)
    journal.needs_new_segment = true;
  journal.unreadable_blocks = reader.GetUnreadableBlocks();

  if (last_file != nullptr)
    TUSKER_RETURN_IF_ERROR(
        MakeLastBatchDurable(*last_file, last_header, last_payload, journal.end_offset, salt));
  // The newest file's name may not be durable either.
  if (absl::Status status = disk.SyncDirectory(directory); !status.ok()) return status;
  return journal;
}

}  // namespace tusker::storage
