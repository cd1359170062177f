#include "sql/executor/row_store.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>

#include "common/encoding.h"
#include "common/error.h"
#include "io/fiber.h"
#include "memory/swappable_buffer.h"

namespace tusker::sql {
namespace {

constexpr int64_t kMinChunkBytes = 1 * kKiB;
constexpr int64_t kMaxChunkBytes = 128 * kKiB;
// Fits a block of a spill file, with its header.
constexpr int64_t kPieceBytes = 30 * kKiB;
// While spilling, chunks grow beyond that only to keep their list short.
constexpr int64_t kSpilledChunkDivisor = 1024;
constexpr int64_t kDiskCheckIntervalBytes = kMiB;
// Small stores are common, and are not worth the accountant's shared counters.
constexpr int64_t kUnchargedBytes = 4 * kKiB;

}  // namespace

// Records grow from the front of `bytes`, and their end offsets from the back.
struct RowStore::Reader::Chunk {
  explicit Chunk(memory::Accountant& accountant) : reservation(accountant, memory::Consumer::kOperators) {}

  void Allocate(size_t byte_count, bool is_swappable) {
    bytes = std::make_unique_for_overwrite<char[]>(byte_count);
    size_bytes = byte_count;
    if (is_swappable) swappable_bytes.Mark({bytes.get(), byte_count});
  }
  char* GetOffsetAddress(size_t position) const { return bytes.get() + size_bytes - 4 * (position + 1); }
  size_t GetBegin(size_t position) const {
    return position == 0 ? 0 : Load<uint32_t>(GetOffsetAddress(position - 1));
  }
  bool HasRoomFor(size_t record_bytes) const {
    return GetBegin(record_count) + record_bytes + 4 * (record_count + 1) <= size_bytes;
  }

  memory::Reservation reservation;
  std::unique_ptr<char[]> bytes;
  memory::SwappableBuffer swappable_bytes;
  size_t size_bytes = 0;
  uint64_t first_index = 0;
  size_t record_count = 0;
};

std::string_view RowStore::Reader::Read(uint64_t index) {
  if (chunk_ == nullptr || generation_ != store_.generation_ ||
      index - chunk_->first_index >= chunk_->record_count) {
    chunk_.reset();  // A chunk may be one long record.
    chunk_ = store_.LoadChunk(index);
    generation_ = store_.generation_;
  }
  const size_t position = index - chunk_->first_index;
  const size_t begin = chunk_->GetBegin(position);
  return {chunk_->bytes.get() + begin, chunk_->GetBegin(position + 1) - begin};
}

void RowStore::AppendParts(std::span<const std::string_view> parts) {
  size_t record_bytes = 0;
  for (const std::string_view part : parts) record_bytes += part.size();
  if (is_spilling_ && record_bytes > kPieceBytes) return AppendToFile(parts, record_bytes);
  // The last chunk has been spilled if an exception has ended AddChunk.
  if (spilled_count_ == chunks_.size() || !chunks_.back().chunk->HasRoomFor(record_bytes))
    AddChunk(record_bytes);
  Chunk& chunk = *chunks_.back().chunk;
  const size_t begin = chunk.GetBegin(chunk.record_count);
  char* position = chunk.bytes.get() + begin;
  for (const std::string_view part : parts) position = std::copy(part.begin(), part.end(), position);
  Store<uint32_t>(chunk.GetOffsetAddress(chunk.record_count++), begin + record_bytes);
  ++record_count_;
}

// As a chunk of its own, in pieces that each fit a block of the file.
void RowStore::AppendToFile(std::span<const std::string_view> parts, size_t record_bytes) {
  SpillChunks();
  char end_offset[4];
  Store<uint32_t>(end_offset, record_bytes);
  const uint64_t begin_offset = file_->Flush();
  file_->Append({end_offset, sizeof end_offset}, {});
  for (const std::string_view part : parts) {
    for (size_t offset = 0; offset < part.size(); offset += kPieceBytes)
      file_->Append({}, part.substr(offset, kPieceBytes));
  }
  chunks_.push_back({record_count_, nullptr, {begin_offset, file_->Flush()}});
  ++spilled_count_;
  ++record_count_;
}

bool RowStore::TryWrite(int64_t byte_count, absl::FunctionRef<void()> write) {
  if (byte_count > optional_bytes_) {
    optional_bytes_ = std::min(GetOptionalSpillBytes(space_, file_ != nullptr ? file_->GetWrittenBytes() : 0),
                               byte_count + kDiskCheckIntervalBytes);
    if (byte_count > optional_bytes_) return false;
  }
  optional_bytes_ -= byte_count;
  is_spilling_ = true;
  const absl::Cleanup stop_spilling = [this] { is_spilling_ = false; };
  try {
    write();
    return true;
  } catch (const Error& error) {
    if (error.sqlstate != sqlstate::kConfigurationLimitExceeded && error.sqlstate != sqlstate::kDiskFull &&
        error.sqlstate != sqlstate::kIoError) {
      throw;
    }
    return false;
  }
}

void RowStore::TrySpill() {
  if (resident_bytes_ > kUnchargedBytes) TryWrite(resident_bytes_, [this] { SpillChunks(); });
}

bool RowStore::TryAppendSpilled(std::span<const std::string_view> parts) {
  size_t record_bytes = sizeof(uint32_t);
  for (const std::string_view part : parts) record_bytes += part.size();
  return TryWrite(static_cast<int64_t>(record_bytes), [&] { AppendParts(parts); });
}

void RowStore::Clear() {
  chunks_.clear();
  file_.reset();
  spilled_count_ = 0;
  resident_bytes_ = 0;
  total_bytes_ = 0;
  record_count_ = 0;
  ++generation_;
}

void RowStore::AddChunk(size_t record_bytes) {
  const int64_t size_bytes =
      std::max(static_cast<int64_t>(record_bytes) + 4,
               is_spilling_ ? std::clamp(total_bytes_ / kSpilledChunkDivisor, kPieceBytes, kMaxChunkBytes)
                            : std::clamp(total_bytes_ / 2, kMinChunkBytes, kMaxChunkBytes));
  auto chunk = std::make_shared<Chunk>(accountant_);
  if (total_bytes_ + size_bytes > kUnchargedBytes &&
      (is_spilling_ || resident_bytes_ + size_bytes > GetOperatorLimitBytes(accountant_, resident_bytes_) ||
       !chunk->reservation.TryGrowOrReclaim(size_bytes))) {
    SpillChunks();
    chunk->reservation.Grow(size_bytes);
  }
  chunk->Allocate(size_bytes, is_swappable_);
  chunk->first_index = record_count_;
  chunks_.push_back({record_count_, std::move(chunk)});
  resident_bytes_ += size_bytes;
  total_bytes_ += size_bytes;
}

void RowStore::SpillChunks() {
  if (file_ == nullptr) file_ = std::make_unique<SpillFile>(space_, accountant_);
  for (; spilled_count_ < chunks_.size(); ++spilled_count_) {
    ChunkLocation& location = chunks_[spilled_count_];
    location.extent.begin_offset = file_->Flush();
    const Chunk& chunk = *location.chunk;
    file_->Append({chunk.GetOffsetAddress(chunk.record_count - 1), 4 * chunk.record_count},
                  {chunk.bytes.get(), chunk.GetBegin(chunk.record_count)});
    location.extent.end_offset = file_->Flush();
    location.chunk.reset();
  }
  resident_bytes_ = 0;
}

std::shared_ptr<const RowStore::Chunk> RowStore::LoadChunk(uint64_t index) {
  const ChunkLocation& location =
      *std::prev(std::partition_point(chunks_.begin(), chunks_.end(), [&](const ChunkLocation& chunk) {
        return chunk.first_index <= index;
      }));
  if (location.chunk != nullptr) return location.chunk;
  SpillReader reader(*file_, location.extent);
  reader.Next();
  const std::string_view offsets = reader.GetKey();
  // The offset of the last record comes first.
  const size_t records_bytes = Load<uint32_t>(offsets.data());
  auto chunk = std::make_shared<Chunk>(accountant_);
  chunk->reservation.Grow(static_cast<int64_t>(records_bytes + offsets.size()));
  chunk->Allocate(records_bytes + offsets.size(), is_swappable_);
  std::copy(offsets.begin(), offsets.end(), chunk->bytes.get() + records_bytes);
  chunk->first_index = location.first_index;
  chunk->record_count = offsets.size() / 4;
  char* position = std::ranges::copy(reader.GetPayload(), chunk->bytes.get()).out;
  while (reader.Next()) position = std::ranges::copy(reader.GetPayload(), position).out;
  return chunk;
}

}  // namespace tusker::sql
