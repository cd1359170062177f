#include "transaction/row.h"

#include <algorithm>

#include "common/check.h"
#include "common/error.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

bool RowView::HasColumns(std::string_view prefix, size_t column_count) {
  const RowView row(prefix);
  column_count = std::min(column_count, row.GetColumnCount());
  return row.GetDataOffset() <= prefix.size() &&
         (column_count == 0 || row.GetColumnEnd(column_count - 1) <= prefix.size());
}

RowView RowBuilder::Finish() {
  TUSKER_CHECK(offsets_.size() <= kMaxRowColumnCount);
  if (offsets_.empty()) return {};
  if (data_.size() > kMaxRowBytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "row is too big: size {}, maximum size {}", data_.size(),
               kMaxRowBytes);
  }
  const size_t width_shift = data_.size() < 0x80 ? 0 : data_.size() < 0x8000 ? 1 : 2;
  row_.resize(2 + (offsets_.size() << width_shift) + data_.size());
  char* position = row_.data();
  Store<uint16_t>(position, offsets_.size() | width_shift << 14);
  position += 2;
  for (const uint64_t offset : offsets_) {
    if (width_shift == 0) {
      Store<uint8_t>(position, offset);
    } else if (width_shift == 1) {
      Store<uint16_t>(position, offset);
    } else {
      Store<uint32_t>(position, offset);
    }
    position += size_t{1} << width_shift;
  }
  std::memcpy(position, data_.data(), data_.size());
  return RowView(row_);
}

bool AreColumnsEqual(RowView left, RowView right, ColumnMask columns) {
  const size_t common_count = std::min(left.GetColumnCount(), right.GetColumnCount());
  const size_t total_count = std::max(left.GetColumnCount(), right.GetColumnCount());
  for (size_t index = 0; index < total_count; ++index) {
    if ((columns & GetColumnBit(index)) == 0) continue;
    if (index >= common_count || left.IsNull(index) != right.IsNull(index) ||
        left.GetColumn(index) != right.GetColumn(index)) {
      return false;
    }
  }
  return true;
}

// A transaction's first version of an entry links to its command, and each further one to a new undo record.
void AppendVersionNumber(std::string_view version, std::string& output) {
  constexpr size_t kFieldBytes = 6;
  const VersionHeader header = VersionHeader::Decode(version.data());
  const auto append_field = [&](uint64_t value) {
    AppendBigEndian<uint64_t>(output, value);
    output.erase(output.size() - sizeof value, sizeof value - kFieldBytes);
  };
  append_field(header.writer);
  output += static_cast<char>(header.Has(VersionHeader::kHasPrevious));
  append_field(header.link);
  output += version.substr(VersionHeader::kBytes);  // For pending increments.
}

}  // namespace tusker::transaction
