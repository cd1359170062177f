// The reads that a ReadSet has merged into ranges. They tell whether a change in such a range is of a key
// that was read. All transactions together keep up to 1/32 of the memory cap.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tusker::transaction {

struct EngineCore;

// Never parks or throws.
class MergedReads {
 public:
  explicit MergedReads(EngineCore& core) : core_(core) {}
  MergedReads(const MergedReads&) = delete;
  MergedReads& operator=(const MergedReads&) = delete;
  ~MergedReads() { Release(); }

  // False once a record has found no memory. It has none from then on.
  bool IsComplete() const { return is_complete_; }
  // Returns where to write a record, or null if it is not complete.
  char* AllocateRecord(size_t record_bytes);
  // Each has whole records.
  const std::vector<std::string>& GetBlocks() const { return blocks_; }

 private:
  void Release();

  EngineCore& core_;
  std::vector<std::string> blocks_;
  int64_t charged_bytes_ = 0;
  bool is_complete_ = true;
};

}  // namespace tusker::transaction
