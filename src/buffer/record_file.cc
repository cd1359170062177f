#include "buffer/record_file.h"

#include <algorithm>

#include "common/error.h"
#include "common/units.h"

namespace tusker::buffer {
namespace {

// A chunk is an overflow value that starts with the reference to its predecessor.
constexpr size_t kChunkHeaderBytes = sizeof(OverflowReference);
constexpr size_t kMaxChunkBytes = 128 * kKiB;

// The content of the root page, after the page header. All zeros without a file.
struct Root {
  uint64_t owner_id;  // Zero unless the file is finished.
  OverflowReference last_chunk;
};
constexpr size_t kOwnerOffset = page::kPageHeaderBytes + offsetof(Root, owner_id);
constexpr size_t kLastChunkOffset = page::kPageHeaderBytes + offsetof(Root, last_chunk);

Root ReadRoot(BufferPool& pool, page::PageId root_page) {
  Root root{};
  pool.ReadBytes(root_page, page::kPageHeaderBytes, {reinterpret_cast<char*>(&root), sizeof root},
                 AccessHint::kScan);
  return root;
}

OverflowReference ReadPredecessor(BufferPool& pool, const OverflowReference& chunk) {
  char header[kChunkHeaderBytes];
  ReadOverflow(pool, chunk, header);
  return Load<OverflowReference>(header);
}

void WriteOwner(BufferPool& pool, page::PageId root_page, uint64_t owner_id) {
  MiniTransaction mini_transaction(pool, Admission::kAdmitted);
  mini_transaction.WriteValue<uint64_t>(mini_transaction.Latch(root_page), kOwnerOffset, owner_id);
}

}  // namespace

void InvalidateRecordFile(BufferPool& pool, page::PageId root_page) { WriteOwner(pool, root_page, 0); }

void RemoveRecordFile(BufferPool& pool, page::PageId root_page) {
  const Root root = ReadRoot(pool, root_page);
  if (root.owner_id != 0) InvalidateRecordFile(pool, root_page);
  for (OverflowReference chunk = root.last_chunk; !chunk.IsEmpty();) {
    const OverflowReference predecessor = ReadPredecessor(pool, chunk);
    MiniTransaction mini_transaction(pool);
    const LatchedPage latched_root = mini_transaction.Latch(root_page);
    FreeOverflow(mini_transaction, std::exchange(chunk, predecessor));
    mini_transaction.WriteValue<OverflowReference>(latched_root, kLastChunkOffset, predecessor);
  }
}

RecordFileWriter::RecordFileWriter(BufferPool& pool, page::PageId root_page)
    : pool_(pool), root_page_(root_page), chunk_(kChunkHeaderBytes, '\0') {
  InvalidateRecordFile(pool_, root_page_);
  RemoveRecordFile(pool_, root_page_);
}

void RecordFileWriter::Append(std::string_view record) {
  max_record_bytes_ = std::max(max_record_bytes_, record.size());
  char length[sizeof(uint32_t)];
  Store<uint32_t>(length, record.size());
  AppendBytes({length, sizeof length});
  AppendBytes(record);
}

void RecordFileWriter::Finish(uint64_t owner_id) {
  if (chunk_.size() > kChunkHeaderBytes) WriteChunk();
  WriteOwner(pool_, root_page_, owner_id);
}

void RecordFileWriter::AppendBytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t byte_count = std::min(bytes.size(), kMaxChunkBytes - chunk_.size());
    chunk_.append(bytes.substr(0, byte_count));
    bytes.remove_prefix(byte_count);
    if (chunk_.size() == kMaxChunkBytes) WriteChunk();
  }
}

void RecordFileWriter::WriteChunk() {
  PendingOverflow pending(pool_, chunk_);
  MiniTransaction mini_transaction(pool_);
  const LatchedPage root = mini_transaction.Latch(root_page_);
  const OverflowReference chunk = pending.Attach(mini_transaction);
  mini_transaction.WriteValue<OverflowReference>(root, kLastChunkOffset, chunk);
  chunk_.resize(kChunkHeaderBytes);
  Store<OverflowReference>(chunk_.data(), chunk);
}

RecordFileReader::RecordFileReader(BufferPool& pool, page::PageId root_page, uint64_t owner_id)
    : pool_(pool) {
  const Root root = ReadRoot(pool, root_page);
  if (root.owner_id != owner_id) return;
  for (OverflowReference chunk = root.last_chunk; !chunk.IsEmpty(); chunk = ReadPredecessor(pool, chunk))
    unread_chunks_.push_back(chunk);
}

std::string RecordFileReader::Read() {
  const uint32_t byte_count = ReadLength();
  std::string record;
  record.reserve(byte_count);
  ReadBytes(byte_count, &record);
  return record;
}

void RecordFileReader::Skip() { ReadBytes(ReadLength(), nullptr); }

uint32_t RecordFileReader::ReadLength() {
  std::string length;
  ReadBytes(sizeof(uint32_t), &length);
  return Load<uint32_t>(length.data());
}

void RecordFileReader::ReadBytes(size_t byte_count, std::string* output) {
  while (byte_count > 0) {
    if (IsAtEnd()) ThrowError(sqlstate::kDataCorrupted, "a record file lacks {} bytes", byte_count);
    if (offset_ == chunk_.size()) {
      std::string chunk(unread_chunks_.back().byte_count, '\0');
      ReadOverflow(pool_, unread_chunks_.back(), chunk);
      unread_chunks_.pop_back();
      chunk_ = std::move(chunk);
      offset_ = kChunkHeaderBytes;
    }
    const size_t piece_bytes = std::min(byte_count, chunk_.size() - offset_);
    if (output != nullptr) output->append(chunk_, offset_, piece_bytes);
    offset_ += piece_bytes;
    byte_count -= piece_bytes;
  }
}

}  // namespace tusker::buffer
