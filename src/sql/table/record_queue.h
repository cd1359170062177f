#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <string_view>

#include "sql/table/spill_file.h"

namespace tusker::sql {

// An append-only list of byte strings that spills to disk when it is long.
class RecordQueue {
 public:
  RecordQueue(SpillSpace& space, memory::Accountant& accountant)
      : space_(space), accountant_(accountant), reservation_(accountant, memory::Consumer::kOperators) {}

  void Append(std::string_view record);
  // In order. `visit` must not append to this queue.
  void VisitRecords(absl::FunctionRef<void(std::string_view)> visit);

 private:
  static constexpr size_t kMaxMemoryBytes = 256 * kKiB;

  SpillSpace& space_;
  memory::Accountant& accountant_;
  memory::Reservation reservation_;
  std::string records_;              // The first records, each with its length.
  std::unique_ptr<SpillFile> file_;  // The others.
};

}  // namespace tusker::sql
