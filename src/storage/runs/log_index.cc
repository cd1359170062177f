#include "storage/runs/log_index.h"

#include <algorithm>
#include <deque>

#include "common/checksum.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kReferenceTag = 14;

}  // namespace

absl::Status IndexedLog::AppendRecords(std::vector<LoggedRecord> records) {
  if (file_ == nullptr) {
    TUSKER_ASSIGN_OR_RETURN(file_, resources_.disk.OpenTemporary(resources_.directory));
  }
  std::ranges::sort(records, {}, &LoggedRecord::lsn);
  offsets_.clear();
  std::string bytes;
  for (const LoggedRecord& record : records) {
    offsets_[record.redo.body.data()] = file_bytes_ + bytes.size();
    bytes += record.redo.body;
    Append<uint32_t>(bytes, ComputeChecksum(record.redo.body));
  }
  return file_->Write(std::exchange(file_bytes_, file_bytes_ + bytes.size()), bytes);
}

void IndexedLog::AppendReferencePiece(std::string& pieces, std::span<const LoggedRecord> records) const {
  std::string references;
  Lsn lsn = records.front().redo.previous_lsn;
  uint64_t decoded_bytes = 0;
  AppendVarint(references, lsn);
  for (const LoggedRecord& record : records) {
    AppendVarint(references, record.lsn - std::exchange(lsn, record.lsn));
    AppendVarint(references, offsets_.at(record.redo.body.data()));
    AppendVarint(references, record.redo.body.size());
    decoded_bytes += record.redo.body.size() + sizeof(uint32_t);
  }
  AppendVarint(pieces, decoded_bytes << 4 | kReferenceTag);
  AppendLengthPrefixed(pieces, references);
}

absl::StatusOr<size_t> IndexedLog::ResolveReferences(std::string& pieces, ReadWindow& window) {
  size_t read_count = 0;
  std::string resolved;
  for (ByteReader reader(pieces); !reader.IsAtEnd();) {
    const uint64_t header = reader.ReadVarint();
    ByteReader references(reader.ReadLengthPrefixed());
    if ((header & 15) != kReferenceTag) {
      AppendVarint(resolved, header);
      AppendLengthPrefixed(resolved, references.GetRemaining());
      continue;
    }
    std::deque<std::string> bodies;
    std::vector<LoggedRecord> records;
    for (Lsn lsn = references.ReadVarint(); !references.IsAtEnd();) {
      const Lsn previous_lsn = std::exchange(lsn, lsn + references.ReadVarint());
      const uint64_t offset = references.ReadVarint();
      const uint64_t body_bytes = references.ReadVarint();
      const uint64_t end_offset = offset + body_bytes + sizeof(uint32_t);
      if (offset < window.offset || end_offset > window.offset + window.byte_count) {
        window.offset = offset - offset % io::kDirectIoAlignment;
        const size_t read_bytes = AlignForDirectIo(end_offset) - window.offset;
        if (window.buffer.size() < read_bytes) window.buffer = io::AlignedBuffer(read_bytes);
        TUSKER_ASSIGN_OR_RETURN(window.byte_count,
                                file_->Read(window.offset, {window.buffer.data(), read_bytes}));
        resources_.CountRead(read_bytes);
        ++read_count;
      }
      const char* const body = window.buffer.data() + (offset - window.offset);
      if (Load<uint32_t>(body + body_bytes) != ComputeChecksum(bodies.emplace_back(body, body_bytes)))
        return absl::DataLossError("a record of the indexed log is damaged");
      records.push_back({lsn, {.previous_lsn = previous_lsn, .body = bodies.back()}});
    }
    if (!AppendDeltaPiece(resolved, records)) return absl::DataLossError("the references have a gap");
  }
  pieces = std::move(resolved);
  return read_count;
}

}  // namespace tusker::storage
