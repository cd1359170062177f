#include "transaction/version/undo_record.h"

#include <algorithm>

#include "common/check.h"

namespace tusker::transaction {
namespace {

constexpr size_t kFixedBytes = 19;

size_t CountCommonPrefix(std::string_view left, std::string_view right) {
  const size_t limit = std::min(left.size(), right.size());
  size_t count = 0;
  while (count + 8 <= limit && Load<uint64_t>(&left[count]) == Load<uint64_t>(&right[count])) count += 8;
  while (count < limit && left[count] == right[count]) ++count;
  return count;
}

size_t CountCommonSuffix(std::string_view left, std::string_view right) {
  const size_t limit = std::min(left.size(), right.size());
  size_t count = 0;
  while (count + 8 <= limit &&
         Load<uint64_t>(&left[left.size() - count - 8]) == Load<uint64_t>(&right[right.size() - count - 8])) {
    count += 8;
  }
  while (count < limit && left[left.size() - count - 1] == right[right.size() - count - 1]) ++count;
  return count;
}

}  // namespace

UndoRecord UndoRecord::Decode(std::string_view bytes) {
  TUSKER_CHECK(bytes.size() >= kFixedBytes);
  UndoRecord record;
  record.flags = Load<uint8_t>(bytes.data() + kFlagsOffset);
  record.writer = LoadUint48(bytes.data() + 3);
  record.previous_record = LoadUint48(bytes.data() + 9);
  record.tree = Load<TreeId>(bytes.data() + 15);
  ByteReader reader(bytes.substr(kFixedBytes));
  record.command = reader.ReadVarint();
  record.key = reader.ReadLengthPrefixed();
  if (record.Has(kHasPrevious)) {
    const std::string_view header = reader.ReadBytes(VersionHeader::kBytes);
    TUSKER_CHECK(reader.IsValid());
    record.previous_header = VersionHeader::Decode(header.data());
    record.prefix_bytes = reader.ReadVarint();
    record.suffix_bytes = reader.ReadVarint();
    record.previous_middle = reader.ReadLengthPrefixed();
  }
  if (record.Has(kReplacesOverflow)) record.previous_overflow = reader.Read<buffer::OverflowReference>();
  TUSKER_CHECK(reader.IsValid());
  return record;
}

size_t UndoRecord::Encode(char* destination) const {
  Store<uint8_t>(destination + kFlagsOffset, flags);
  StoreUint48(destination + 3, writer);
  StoreUint48(destination + 9, previous_record);
  Store<TreeId>(destination + 15, tree);
  char* position = StoreLengthPrefixed(StoreVarint(destination + kFixedBytes, command), key);
  if (Has(kHasPrevious)) {
    previous_header.Encode(position);
    position = StoreVarint(position + VersionHeader::kBytes, prefix_bytes);
    position = StoreLengthPrefixed(StoreVarint(position, suffix_bytes), previous_middle);
  }
  if (Has(kReplacesOverflow)) {
    Store<buffer::OverflowReference>(position, previous_overflow);
    position += sizeof previous_overflow;
  }
  Store<uint16_t>(destination, position - destination);
  return position - destination;
}

void UndoRecord::SetPreviousValue(std::string_view previous_value, std::string_view new_row) {
  flags |= kHasPrevious;
  previous_header = VersionHeader::Decode(previous_value.data());
  std::string_view previous_row = previous_value.substr(VersionHeader::kBytes);
  prefix_bytes = CountCommonPrefix(previous_row, new_row);
  previous_row.remove_prefix(prefix_bytes);
  suffix_bytes = CountCommonSuffix(previous_row, new_row.substr(prefix_bytes));
  previous_middle = previous_row.substr(0, previous_row.size() - suffix_bytes);
}

void UndoRecord::RestorePreviousValue(std::string& value, buffer::OverflowReference& overflow) const {
  const size_t middle_offset = VersionHeader::kBytes + prefix_bytes;
  TUSKER_CHECK(Has(kHasPrevious) && middle_offset + suffix_bytes <= value.size());
  previous_header.Encode(value.data());
  value.replace(middle_offset, value.size() - middle_offset - suffix_bytes, previous_middle);
  if (Has(kReplacesOverflow)) overflow = previous_overflow;
}

}  // namespace tusker::transaction
