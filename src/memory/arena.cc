#include "memory/arena.h"

#include <algorithm>

#include "memory/swappable_buffer.h"

namespace tusker::memory {
namespace {

constexpr size_t kMaxBlockBytes = size_t{256} << 10;

}  // namespace

Arena::~Arena() { ReleaseBlocks(/*keep_first=*/false); }

char* Arena::AllocateResident(size_t byte_count) {
  byte_count = (byte_count + 7) & ~size_t{7};
  if (byte_count > static_cast<size_t>(limit_ - position_)) AddBlock(byte_count);
  if (blocks_ == nullptr || blocks_->swappable_buffer == nullptr) return Allocate(byte_count);
  limit_ -= byte_count;
  blocks_->swappable_buffer->Truncate(limit_);
  return limit_;
}

void Arena::AddBlock(size_t byte_count) {
  const size_t min_size_bytes = std::clamp(block_bytes_, kFirstBlockBytes, kMaxBlockBytes);
  const bool is_swappable = std::max(byte_count, min_size_bytes) >= SwappableBuffer::kMinBytes &&
                            reservation_ && reservation_->GetConsumer() == Consumer::kOperators;
  const size_t header_bytes = sizeof(Block) + (is_swappable ? sizeof(Cleanup) + sizeof(SwappableBuffer) : 0);
  const size_t size_bytes = std::max(byte_count + header_bytes, min_size_bytes);
  if (reservation_) reservation_->Grow(static_cast<int64_t>(size_bytes));
  try {
    blocks_ = new (::operator new(size_bytes)) Block{blocks_, size_bytes};
  } catch (...) {
    if (reservation_) reservation_->Shrink(static_cast<int64_t>(size_bytes));
    throw;
  }
  block_bytes_ += size_bytes;
  position_ = reinterpret_cast<char*>(blocks_ + 1);
  limit_ = reinterpret_cast<char*>(blocks_) + size_bytes;
  if (!is_swappable) return;
  auto* const buffer = New<SwappableBuffer>();
  blocks_->swappable_buffer = buffer;
  buffer->Mark({reinterpret_cast<char*>(blocks_), size_bytes});  // Its first page stays.
}

void Arena::ReleaseBlocks(bool keep_first) {
  for (; cleanups_ != nullptr; cleanups_ = cleanups_->previous) cleanups_->destroy(cleanups_ + 1);
  const size_t old_block_bytes = block_bytes_;
  while (blocks_ != nullptr && !(keep_first && block_bytes_ == kFirstBlockBytes)) {
    block_bytes_ -= blocks_->size_bytes;
    ::operator delete(std::exchange(blocks_, blocks_->previous));
  }
  position_ = blocks_ != nullptr ? reinterpret_cast<char*>(blocks_ + 1) : nullptr;
  limit_ = blocks_ != nullptr ? reinterpret_cast<char*>(blocks_) + blocks_->size_bytes : nullptr;
  if (reservation_) reservation_->Shrink(static_cast<int64_t>(old_block_bytes - block_bytes_));
}

}  // namespace tusker::memory
