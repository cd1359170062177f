#include "sql/table/record_queue.h"

#include "common/encoding.h"

namespace tusker::sql {

void RecordQueue::Append(std::string_view record) {
  if (records_.size() < kMaxMemoryBytes) {
    // Both may throw, and the queue outlives the statement, so they precede the change.
    records_.reserve(records_.size() + kMaxVarintBytes + record.size());
    const int64_t growth_bytes = static_cast<int64_t>(records_.capacity()) - reservation_.GetBytes();
    if (growth_bytes > 0) reservation_.Grow(growth_bytes);
    return AppendLengthPrefixed(records_, record);
  }
  if (file_ == nullptr) file_ = std::make_unique<SpillFile>(space_, accountant_);
  file_->Append({}, record);
}

void RecordQueue::VisitRecords(absl::FunctionRef<void(std::string_view)> visit) {
  for (ByteReader reader(records_); !reader.IsAtEnd();) visit(reader.ReadLengthPrefixed());
  if (file_ == nullptr) return;
  for (SpillReader reader(*file_, {0, file_->Flush()}); reader.Next();) visit(reader.GetPayload());
}

}  // namespace tusker::sql
