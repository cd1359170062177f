#include "sql/executor/key_file.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/encoding.h"

namespace tusker::sql {
namespace {

constexpr size_t kBlockBytes = 4 * kKiB;

}  // namespace

uint64_t KeyFile::SetSortKey(std::string_view key) {
  const uint64_t hash = HashBytes(key);
  sort_key_.clear();
  AppendBigEndian<uint64_t>(sort_key_, hash);
  sort_key_ += key;
  return hash;
}

void KeyFile::Add(std::string_view key, std::string_view payload) {
  SetSortKey(key);
  sorter_.Add(sort_key_, payload);
}

void KeyFile::Finish() {
  size_t block_bytes = 0;
  uint64_t previous_hash = 0;
  for (sorter_.Finish(); sorter_.Next();) {
    state_.CheckInterruption();
    const auto hash = LoadBigEndian<uint64_t>(sorter_.GetKey().data());
    if (blocks_.empty() || (block_bytes >= kBlockBytes && hash != previous_hash)) {
      const uint64_t offset = file_.Flush();
      if (!blocks_.empty()) blocks_.back().extent.end_offset = offset;
      blocks_.push_back({hash, {offset, offset}});
      block_bytes = 0;
    }
    file_.Append(sorter_.GetKey(), sorter_.GetPayload());
    block_bytes += sorter_.GetKey().size() + sorter_.GetPayload().size();
    previous_hash = hash;
  }
  if (!blocks_.empty()) blocks_.back().extent.end_offset = file_.Flush();
  sorter_.Clear();
}

void KeyFile::CopyTo(KeyFile& target) {
  if (blocks_.empty()) return;
  for (reader_.emplace(file_, SpillFile::Extent{0, blocks_.back().extent.end_offset}); reader_->Next();) {
    state_.CheckInterruption();
    target.sorter_.Add(reader_->GetKey(), reader_->GetPayload());
  }
}

void KeyFile::Seek(std::string_view key) {
  const uint64_t hash = SetSortKey(key);
  const auto next_block = std::partition_point(blocks_.begin(), blocks_.end(),
                                               [&](const Block& block) { return block.first_hash <= hash; });
  reader_.emplace(file_, next_block == blocks_.begin() ? SpillFile::Extent() : std::prev(next_block)->extent);
}

bool KeyFile::Next() {
  while (reader_->Next()) {
    const int order = reader_->GetKey().compare(sort_key_);
    if (order >= 0) return order == 0;
  }
  return false;
}

}  // namespace tusker::sql
