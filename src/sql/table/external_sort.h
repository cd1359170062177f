#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "memory/accountant.h"
#include "memory/swappable_buffer.h"
#include "sql/table/spill_file.h"

namespace tusker::sql {

// A stable sort of (key, payload) records by the bytes of the key. It holds at most the accountant's operator
// budget, which it reads again as it grows, and spills sorted runs beyond that. Every method may park.
//
//   for (...) sorter.Add(key, payload);
//   sorter.Finish();
//   while (sorter.Next()) Use(sorter.GetKey(), sorter.GetPayload());
class ExternalSorter {
 public:
  static constexpr int64_t kNoLimit = std::numeric_limits<int64_t>::max();

  // `check_interruption`, if not empty, is called regularly during Finish and spills, and may throw.
  ExternalSorter(SpillSpace& space, memory::Accountant& accountant,
                 std::function<void()> check_interruption = {});
  ~ExternalSorter();

  // Promises that at most `record_count` records will be read. Call it before the first Add.
  void SetLimit(int64_t record_count) { limit_ = record_count; }
  // False if a record with `key` would be past the limit, so that the caller need not build its payload.
  bool IsWithinLimit(std::string_view key) const { return !has_cutoff_ || key < cutoff_key_; }

  void Add(std::string_view key, std::string_view payload);
  void Finish();

  // Returns false at the end. The key and the payload are valid until the next call.
  bool Next();
  std::string_view GetKey() const { return key_; }
  std::string_view GetPayload() const { return payload_; }

  // Discards all records and the limit.
  void Clear();
  bool HasSpilled() const { return file_ != nullptr; }

 private:
  struct Record;
  struct Entry {
    uint64_t prefix;  // Eight bytes of the key, big-endian, from the depth that the sort has reached.
    const Record* record;
  };
  class RunMerger;

  void AppendEntry(std::string_view key, std::string_view payload);
  void ReserveRecord(size_t record_bytes);
  bool TryCharge(size_t byte_count);
  void ReleaseMemory();
  void SortEntries();
  void ApplyLimit();
  void SpillRun();
  void ReduceRunCount();
  void CheckInterruption() const;

  SpillSpace& space_;
  memory::Accountant& accountant_;
  std::function<void()> check_interruption_;
  memory::Reservation reservation_;
  int64_t held_bytes_ = 0;
  size_t max_record_bytes_ = 0;

  std::vector<Entry> entries_;
  struct Block {
    std::unique_ptr<char[]> bytes;
    memory::SwappableBuffer swappable_bytes;
  };
  std::list<Block> blocks_;
  char* block_position_ = nullptr;
  size_t block_free_bytes_ = 0;

  int64_t limit_ = kNoLimit;
  bool has_cutoff_ = false;
  std::string cutoff_key_;

  std::unique_ptr<SpillFile> file_;
  std::vector<SpillFile::Extent> runs_;
  std::unique_ptr<RunMerger> merger_;

  size_t read_index_ = 0;
  std::string_view key_;
  std::string_view payload_;
};

}  // namespace tusker::sql
