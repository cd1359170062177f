#include "transaction/sampled_row.h"

#include <algorithm>

#include "transaction/version/version.h"

namespace tusker::transaction {

std::optional<RowView> SampledRow::Read(bool reads_overflow) {
  const std::string_view inline_row = entry_.value.substr(VersionHeader::kBytes);
  omitted_bytes_.clear();
  if (entry_.overflow.IsEmpty()) return RowView(inline_row);

  const size_t data_offset = RowView(inline_row).GetDataOffset();
  const bool has_inline_offsets = data_offset <= inline_row.size();
  if (!has_inline_offsets && !reads_overflow) return std::nullopt;
  std::string header;
  AppendBytes(0, data_offset, header);
  if (!has_inline_offsets && !IsUnchanged()) return std::nullopt;

  const RowView layout(header);
  builder_.Reset();
  omitted_bytes_.resize(layout.GetColumnCount());
  for (size_t index = 0, begin = data_offset; index < layout.GetColumnCount(); ++index) {
    const size_t end = layout.GetColumnEnd(index);
    const size_t byte_count = end - begin;
    if (layout.IsNull(index)) {
      builder_.AddNull();
    } else if (byte_count == 0 || end <= inline_row.size() ||
               (reads_overflow && byte_count <= kMaxOverflowValueBytes)) {
      AppendBytes(begin, byte_count, builder_.GetColumnBuffer());
      builder_.EndColumn();
    } else {
      builder_.AddNull();
      omitted_bytes_[index] = static_cast<uint32_t>(byte_count);
    }
    begin = end;
  }
  if (reads_overflow && !IsUnchanged()) return std::nullopt;
  return builder_.Finish();
}

void SampledRow::AppendBytes(size_t offset, size_t byte_count, std::string& output) const {
  const std::string_view inline_row = entry_.value.substr(VersionHeader::kBytes);
  const std::string_view inline_part = inline_row.substr(std::min(offset, inline_row.size()), byte_count);
  output.append(inline_part);
  const size_t overflow_bytes = byte_count - inline_part.size();
  if (overflow_bytes == 0) return;
  output.resize(output.size() + overflow_bytes);
  buffer::ReadOverflow(tree_.GetPool(), entry_.overflow, std::span(output).last(overflow_bytes),
                       offset + inline_part.size() - inline_row.size());
}

// No snapshot protects the overflow value, so its pages may have been reused.
bool SampledRow::IsUnchanged() const {
  std::string value;
  buffer::OverflowReference overflow;
  return tree_.Get(entry_.key, value, &overflow) && overflow == entry_.overflow && value == entry_.value;
}

}  // namespace tusker::transaction
