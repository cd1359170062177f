// Temporary files for operators whose data does not fit in their memory budget.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "common/cipher.h"
#include "common/units.h"
#include "io/disk.h"
#include "memory/accountant.h"

namespace tusker::sql {

// Where a process spills, and how much it may. Thread-safe. `directory` must exist.
struct SpillSpace {
  io::Disk& disk;
  std::string directory;
  int64_t quota_bytes = 32 * kGiB;
  std::atomic<int64_t> used_bytes{0};
  std::atomic<int> file_count{0};
  std::atomic<int64_t> read_count{0};
};

// How much more a file of `file_bytes` may take whose owner could do without it. That leaves room for the
// operators that have to spill, and for other such files.
int64_t GetOptionalSpillBytes(const SpillSpace& space, int64_t file_bytes);

// An operator may always hold this much, waiting for it if need be.
inline constexpr int64_t kMinOperatorBytes = 256 * kKiB;

// How much an operator that now holds `held_bytes` may hold in all before it spills. The operators of a
// process together stay within three budgets, plus kMinOperatorBytes each. So a statement with many of them
// does not end up waiting for memory that it holds itself.
int64_t GetOperatorLimitBytes(const memory::Accountant& accountant, int64_t held_bytes);

// An append-only sequence of records in an unnamed file, which is created by the first write. Every method
// may park. Throws 53400 past the quota, 53100 on a full disk and 58030 on other I/O errors.
class SpillFile {
 public:
  // The records between two results of Flush.
  struct Extent {
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };

  // A writer and each reader buffer one block. A record larger than this has a block of its own.
  static constexpr size_t kBlockBytes = 32 * kKiB;

  SpillFile(SpillSpace& space, memory::Accountant& accountant);
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  // Appends one record of two parts.
  void Append(std::string_view key, std::string_view payload);
  // Writes and frees the buffer. Returns the offset at which the next record will start.
  uint64_t Flush();
  int64_t GetWrittenBytes() const { return static_cast<int64_t>(size_bytes_); }

 private:
  friend class SpillReader;

  void WriteBlock();

  SpillSpace& space_;
  memory::Accountant& accountant_;
  memory::Reservation reservation_;
  std::unique_ptr<io::File> file_;
  std::string block_;
  uint64_t size_bytes_ = 0;
  std::unique_ptr<const Cipher> cipher_;  // Created with `file_`, from a key that is never stored.
  uint64_t last_nonce_ = 0;
};

// Reads the records of an extent in order. `file` must outlive it.
class SpillReader {
 public:
  SpillReader(SpillFile& file, SpillFile::Extent extent);

  // Returns false at the end. The key and the payload are valid until the next call.
  bool Next();
  std::string_view GetKey() const { return key_; }
  std::string_view GetPayload() const { return payload_; }

 private:
  void ReadBlock();
  void ReadBytes(size_t buffer_offset, size_t byte_count);

  SpillFile& file_;
  SpillFile::Extent extent_;  // What has not been read from the file.
  memory::Reservation reservation_;
  std::string block_;
  std::string_view remaining_;
  std::string_view key_;
  std::string_view payload_;
};

}  // namespace tusker::sql
