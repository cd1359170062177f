// The stored form of a row: an array of nullable byte strings.
//
//   uint16   column count in the low 14 bits; log2 of the offset width (1, 2 or 4 bytes) in the high 2
//   offsets  for each column, the end of its bytes in the data, shifted left by one; the low bit marks NULL
//   data
//
// The empty string is the row without columns.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/encoding.h"
#include "memory/string_reservation.h"
#include "transaction/types.h"

namespace tusker::transaction {

inline constexpr size_t kMaxRowColumnCount = (size_t{1} << 14) - 1;
inline constexpr size_t kMaxRowBytes = size_t{1} << 30;

// Does not own the bytes, which must come from RowBuilder. Columns are not aligned.
class RowView {
 public:
  RowView() = default;
  explicit RowView(std::string_view bytes) : bytes_(bytes) {
    if (bytes.empty()) return;
    const auto header = Load<uint16_t>(bytes.data());
    column_count_ = header & kMaxRowColumnCount;
    width_shift_ = header >> 14;
  }

  // True if `prefix`, the first bytes of a row, holds all of the columns below `column_count`.
  static bool HasColumns(std::string_view prefix, size_t column_count);

  std::string_view GetBytes() const { return bytes_; }
  // Columns from this index on are missing: they were added after the row was written.
  size_t GetColumnCount() const { return column_count_; }

  // Both require column_index < GetColumnCount(). A NULL column is empty.
  bool IsNull(size_t column_index) const { return (LoadOffset(column_index) & 1) != 0; }
  std::string_view GetColumn(size_t column_index) const {
    const uint32_t begin = column_index == 0 ? 0 : LoadOffset(column_index - 1) >> 1;
    return {bytes_.data() + 2 + (column_count_ << width_shift_) + begin,
            (LoadOffset(column_index) >> 1) - begin};
  }

  // Offsets in the row. They need only its bytes before GetDataOffset().
  size_t GetDataOffset() const { return 2 + (column_count_ << width_shift_); }
  size_t GetColumnEnd(size_t column_index) const { return GetDataOffset() + (LoadOffset(column_index) >> 1); }

 private:
  uint32_t LoadOffset(size_t column_index) const {
    const char* offset = bytes_.data() + 2 + (column_index << width_shift_);
    if (width_shift_ == 0) return Load<uint8_t>(offset);
    return width_shift_ == 1 ? Load<uint16_t>(offset) : Load<uint32_t>(offset);
  }

  std::string_view bytes_;
  uint32_t column_count_ = 0;
  uint32_t width_shift_ = 0;
};

struct Entry {
  std::string_view key;
  RowView row;
};

// Builds rows column by column. Reuse one builder: it keeps its buffers.
class RowBuilder {
 public:
  void Reset() {
    data_.clear();
    offsets_.clear();
  }
  void AddNull() { offsets_.push_back(data_.size() << 1 | 1); }
  void AddColumn(std::string_view bytes) {
    data_.append(bytes);
    EndColumn();
  }
  // Requires column_index < row.GetColumnCount().
  void CopyColumn(RowView row, size_t column_index) {
    row.IsNull(column_index) ? AddNull() : AddColumn(row.GetColumn(column_index));
  }
  // To encode a column in place: append its bytes to GetColumnBuffer(), then call EndColumn().
  std::string& GetColumnBuffer() { return data_; }
  void EndColumn() { offsets_.push_back(data_.size() << 1); }

  // Valid until the next Finish. Throws 54000 above kMaxRowBytes.
  RowView Finish();
  // Where Finish writes.
  std::string& GetRowBuffer() { return row_; }

 private:
  std::string data_;
  std::vector<uint64_t> offsets_;
  std::string row_;
};

// Appends at least 13 bytes that differ among the versions of one key. They are the same on every
// node and for as long as the version exists. `version` is from RowBuffer or Cursor.
void AppendVersionNumber(std::string_view version, std::string& output);

// Owns the row that a point read returns. Reuse one buffer: it keeps its capacity.
class RowBuffer {
 public:
  RowView GetRow() const { return RowView(std::string_view(bytes_).substr(row_offset_)); }
  // For AppendVersionNumber. Requires a row.
  std::string_view GetVersion() const { return {bytes_.data(), row_offset_}; }

 private:
  friend class Transaction;

  memory::StringReservation reservation_;
  std::string bytes_;
  size_t row_offset_ = 0;
};

// Compares the bytes of the columns in `columns`. A missing column differs from any stored one.
bool AreColumnsEqual(RowView left, RowView right, ColumnMask columns);

}  // namespace tusker::transaction
