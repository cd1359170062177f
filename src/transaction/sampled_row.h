#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "btree/tree.h"
#include "transaction/row.h"

namespace tusker::transaction {

// The entry that Engine::SampleRows is visiting. Reading it costs a few pages, whatever the size of its
// values.
class SampledRow {
 public:
  // A larger value is omitted unless it is in the leaf.
  static constexpr size_t kMaxOverflowValueBytes = 1024;

  explicit SampledRow(const btree::Tree& tree) : tree_(tree) {}
  // `entry` must stay valid during Read.
  void Reset(const btree::Entry& entry) { entry_ = entry; }

  // Returns the row with NULL for each omitted value, valid until the next call. Without `reads_overflow`,
  // all values outside the leaf are omitted. Returns nothing if the columns' offsets are among those, or if
  // the row has changed meanwhile. May park.
  std::optional<RowView> Read(bool reads_overflow);
  // The size of the value that Read has omitted, or zero.
  uint32_t GetOmittedBytes(size_t column_index) const {
    return column_index < omitted_bytes_.size() ? omitted_bytes_[column_index] : 0;
  }

 private:
  void AppendBytes(size_t offset, size_t byte_count, std::string& output) const;
  bool IsUnchanged() const;

  btree::Tree tree_;
  btree::Entry entry_;
  RowBuilder builder_;
  std::vector<uint32_t> omitted_bytes_;
};

}  // namespace tusker::transaction
