#include "volume/log_buffer.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <optional>

#include "common/check.h"

namespace tusker::volume {

Lsn LogBuffer::Append(storage::EntryKind kind, std::string_view body) {
  const size_t entry_bytes = storage::kEntryHeaderBytes + body.size();
  std::optional<Chunk> new_chunk;  // Allocated, and freed if it is not needed after all, outside the lock.
  std::unique_lock lock(lock_);
  while (chunks_.empty() || chunks_.back().GetFreeBytes() < entry_bytes) {
    if (new_chunk.has_value()) {
      new_chunk->start_lsn = end_lsn_.load(std::memory_order_relaxed);
      chunks_.push_back(*std::move(new_chunk));
      break;
    }
    lock.unlock();
    new_chunk = AllocateChunk(entry_bytes);
    lock.lock();
  }
  Chunk& chunk = chunks_.back();
  char* destination = chunk.bytes.get() + chunk.size_bytes;
  Store<uint32_t>(destination, storage::MakeEntryHeader(kind, body.size()));
  std::memcpy(destination + storage::kEntryHeaderBytes, body.data(), body.size());
  chunk.size_bytes += entry_bytes;
  const Lsn end_lsn = chunk.start_lsn + chunk.size_bytes;
  end_lsn_.store(end_lsn, std::memory_order_release);
  return end_lsn;
}

LogBuffer::Chunk LogBuffer::AllocateChunk(size_t min_bytes) {
  const size_t capacity_bytes = std::max(chunk_bytes_, min_bytes);
  Chunk chunk{.reservation = {accountant_, memory::Consumer::kLog}};
  const bool is_short = !chunk.reservation.TryGrow(static_cast<int64_t>(capacity_bytes));
  if (is_short) chunk.reservation.ForceGrow(static_cast<int64_t>(capacity_bytes));
  if (is_short != IsMemoryShort()) is_memory_short_.store(is_short, std::memory_order_relaxed);
  chunk.bytes = std::make_unique_for_overwrite<char[]>(capacity_bytes);
  return chunk;
}

Lsn LogBuffer::SynchronizeEndLsn() {
  const std::lock_guard lock(lock_);
  return end_lsn_.load(std::memory_order_relaxed);
}

std::string_view LogBuffer::GetFrame(Lsn start_lsn, Lsn end_lsn) {
  const std::lock_guard lock(lock_);
  const auto chunk = std::partition_point(chunks_.begin(), chunks_.end(), [&](const Chunk& candidate) {
    return candidate.start_lsn + candidate.size_bytes <= start_lsn;
  });
  TUSKER_CHECK(chunk != chunks_.end() && chunk->start_lsn <= start_lsn);
  return std::string_view(chunk->bytes.get(), chunk->size_bytes)
      .substr(start_lsn - chunk->start_lsn, end_lsn - start_lsn);
}

void LogBuffer::Discard(Lsn lsn, bool includes_last_chunk) {
  if (!includes_last_chunk && lsn < start_lsn_ + chunk_bytes_ / 2) return;
  while (true) {
    std::optional<Chunk> discarded;  // Freed after the lock is released.
    const std::lock_guard lock(lock_);
    if (chunks_.size() <= (includes_last_chunk ? 0 : 1)) return;
    const Lsn chunk_end_lsn = chunks_.front().start_lsn + chunks_.front().size_bytes;
    if (chunk_end_lsn > lsn) return;
    discarded = std::move(chunks_.front());
    chunks_.pop_front();
    start_lsn_ = chunk_end_lsn;
  }
}

}  // namespace tusker::volume
