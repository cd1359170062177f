#include "storage/runs/run_index.h"

namespace tusker::storage {
namespace {

constexpr size_t kGroupBytes = 256;
constexpr size_t kCountOffset = sizeof(page::PageId);

}  // namespace

bool IndexBlockBuilder::TryAdd(const RunEntry& entry) {
  char encoded[3 * kMaxVarintBytes];
  const auto encode_entry = [&]() -> size_t {
    const uint64_t difference = entry.lsn - previous_.lsn;
    char* end = StoreVarint(encoded, entry.page_id - previous_.page_id);
    end = StoreVarint(end, entry.byte_count << 2 | static_cast<uint64_t>(entry.kind));
    return StoreVarint(end, difference << 1 ^ (0 - (difference >> 63))) - encoded;
  };
  size_t encoded_bytes = encode_entry();
  if (used_bytes_ + encoded_bytes > bytes_.size()) {
    if (bytes_.size() == sizeof(Block)) return false;
    bytes_.resize(bytes_.size() + kGroupBytes);
    char* const group = &bytes_[bytes_.size() - kGroupBytes];
    Store<page::PageId>(group, entry.page_id);
    used_bytes_ = StoreVarint(group + kCountOffset + 1, entry.offset) - bytes_.data();
    previous_ = {.page_id = entry.page_id};
    encoded_bytes = encode_entry();
  }
  std::memcpy(&bytes_[used_bytes_], encoded, encoded_bytes);
  used_bytes_ += encoded_bytes;
  ++bytes_[bytes_.size() - kGroupBytes + kCountOffset];
  previous_ = entry;
  return true;
}

std::optional<RunEntry> IndexBlockReader::SeekEntry(page::PageId page_id) {
  const auto starts_after_page = [&](size_t group_index) {
    return Load<page::PageId>(later_groups_.data() + group_index * kGroupBytes) > page_id;
  };
  if (size_t high = later_groups_.size() / kGroupBytes; high > 0 && !starts_after_page(0)) {
    size_t low = 0;
    while (high - low > 1) {
      const size_t middle = (low + high) / 2;
      (starts_after_page(middle) ? high : low) = middle;
    }
    OpenGroup(low);
  }
  while (!has_entry_ || entry_.page_id < page_id) {
    if (remaining_count_ == 0 && later_groups_.size() >= kGroupBytes) OpenGroup(0);
    has_entry_ = ReadEntry();
    if (!has_entry_) return std::nullopt;
  }
  return entry_;
}

void IndexBlockReader::OpenGroup(size_t group_index) {
  group_ = ByteReader(later_groups_.substr(group_index * kGroupBytes, kGroupBytes));
  later_groups_.remove_prefix((group_index + 1) * kGroupBytes);
  entry_ = {.page_id = group_.Read<page::PageId>()};
  remaining_count_ = group_.Read<uint8_t>();
  entry_.offset = group_.ReadVarint();
  has_entry_ = false;
}

bool IndexBlockReader::ReadEntry() {
  if (remaining_count_ == 0) return false;
  --remaining_count_;
  entry_.page_id += group_.ReadVarint();
  entry_.offset += entry_.byte_count;
  const uint64_t length_and_kind = group_.ReadVarint();
  entry_.byte_count = length_and_kind >> 2;
  entry_.kind = static_cast<RunEntryKind>(length_and_kind & 3);
  const uint64_t zigzag = group_.ReadVarint();
  entry_.lsn += zigzag >> 1 ^ (0 - (zigzag & 1));
  return group_.IsValid();
}

}  // namespace tusker::storage
