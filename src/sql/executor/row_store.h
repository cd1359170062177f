#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "memory/accountant.h"
#include "sql/table/spill_file.h"

namespace tusker::sql {

// An append-only sequence of byte strings with any number of readers, which may run between appends. Past the
// accountant's operator budget it moves its records to a spill file. Every method may park. For rows of
// values, see row_codec.h.
class RowStore {
 public:
  // Reads records in any order. Sequential reads, and seeks near the last record, are fast.
  class Reader {
   public:
    explicit Reader(RowStore& store) : store_(store) {}

    // Requires `index` to be below the record count. The result is valid until the reader's next call, also
    // if the store is cleared or spills.
    std::string_view Read(uint64_t index);
    void ReleaseMemory() { chunk_.reset(); }

   private:
    struct Chunk;
    friend class RowStore;

    RowStore& store_;
    std::shared_ptr<const Chunk> chunk_;
    uint64_t generation_ = 0;
  };

  // Clear `is_swappable` if the store must stay intact after a statement that uses it has failed.
  RowStore(SpillSpace& space, memory::Accountant& accountant, bool is_swappable = true)
      : space_(space), accountant_(accountant), is_swappable_(is_swappable) {}

  void Append(std::string_view record) { AppendParts({&record, 1}); }
  // Appends one record.
  void AppendParts(std::span<const std::string_view> parts);
  uint64_t GetRecordCount() const { return record_count_; }
  int64_t GetTotalBytes() const { return total_bytes_; }
  void Clear();

  // For an owner that spills only to free memory. A disk that is short or fails is no error for these.
  // Moves the records to the file, if they fit.
  void TrySpill();
  // Appends one record with little memory, however long it is. Returns false, without it, if it does not fit.
  [[nodiscard]] bool TryAppendSpilled(std::span<const std::string_view> parts);

 private:
  using Chunk = Reader::Chunk;

  struct ChunkLocation {
    uint64_t first_index;
    std::shared_ptr<Chunk> chunk;  // Null if it was spilled.
    SpillFile::Extent extent;
  };

  // Runs `write`, which adds about `byte_count` to the file. Returns false if the disk has not taken them.
  bool TryWrite(int64_t byte_count, absl::FunctionRef<void()> write);
  void AddChunk(size_t record_bytes);
  void SpillChunks();
  void AppendToFile(std::span<const std::string_view> parts, size_t record_bytes);
  std::shared_ptr<const Chunk> LoadChunk(uint64_t index);

  SpillSpace& space_;
  memory::Accountant& accountant_;
  const bool is_swappable_;
  std::vector<ChunkLocation> chunks_;
  size_t spilled_count_ = 0;  // A prefix of chunks_.
  int64_t resident_bytes_ = 0;
  int64_t total_bytes_ = 0;
  uint64_t record_count_ = 0;
  uint64_t generation_ = 0;     // Counts the calls of Clear.
  int64_t optional_bytes_ = 0;  // What TryWrite may write before it looks at the disk again.
  bool is_spilling_ = false;    // During TryWrite.
  std::unique_ptr<SpillFile> file_;
};

}  // namespace tusker::sql
