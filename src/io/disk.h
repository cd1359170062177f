// Files. Every call parks the calling fiber until it is done, so concurrent I/O takes several fibers.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tusker::io {

// Alignment of the offsets, lengths and buffers of direct I/O.
inline constexpr size_t kDirectIoAlignment = 4096;

// A full disk gives kResourceExhausted, and a missing file kNotFound. No error of a device gives either.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer bytes than requested only at the end of the file.
  virtual absl::StatusOr<size_t> Read(uint64_t offset, std::span<char> buffer) = 0;
  virtual absl::Status Write(uint64_t offset, std::string_view bytes) = 0;
  // Makes the writes that have completed durable (fdatasync).
  virtual absl::Status Sync() = 0;
  // Write and Sync in one round trip to the kernel. Guarantees durability of this write only.
  virtual absl::Status WriteDurably(uint64_t offset, std::string_view bytes) = 0;
  virtual absl::Status Allocate(uint64_t offset, uint64_t byte_count) = 0;
  // Returns the range's blocks to the file system, and keeps the file's size. The range then reads as zeros.
  virtual absl::Status PunchHole(uint64_t offset, uint64_t byte_count) = 0;
  virtual absl::Status Truncate(uint64_t size_bytes) = 0;
  virtual absl::StatusOr<uint64_t> GetSize() = 0;
  // A divisor of kDirectIoAlignment that suffices for the offsets and lengths of direct reads. Never parks.
  virtual size_t GetReadAlignment() const { return kDirectIoAlignment; }
  // True if the file bypasses the page cache. Never parks.
  virtual bool IsDirect() const { return false; }
  // True if the file has no name in any directory, so that its contents vanish when it is closed.
  virtual bool IsUnlinked() { return false; }
};

struct OpenOptions {
  bool create = false;
  bool exclusive = false;  // With `create`: fails with kAlreadyExists if the name is in use.
  bool read_only = false;
  bool direct = false;  // Bypasses the page cache, where the file system can.
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;  // Available to this user.
};

// Creating, renaming and removing are durable only after SyncDirectory.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual absl::StatusOr<std::unique_ptr<File>> Open(const std::string& path, OpenOptions options) = 0;
  // An unnamed file that vanishes when it is closed or the process dies.
  virtual absl::StatusOr<std::unique_ptr<File>> OpenTemporary(const std::string& directory) = 0;
  // Durable, unlike the other changes: it syncs the parent of `path`, and of each directory that it creates.
  virtual absl::Status CreateDirectories(const std::string& path) = 0;
  // Sorted names, without the directory.
  virtual absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) = 0;
  virtual absl::Status Rename(const std::string& old_path, const std::string& new_path) = 0;
  // Removes a file or an empty directory.
  virtual absl::Status Remove(const std::string& path) = 0;
  virtual absl::Status SyncDirectory(const std::string& path) = 0;
  // Of the file system that holds `path`.
  virtual absl::StatusOr<DiskSpace> GetSpace(const std::string& path) = 0;
};

// Uses io_uring where the kernel allows it, and otherwise a thread pool.
Disk& GetSystemDisk();

// An io_uring write can complete after its process has been killed. This blocks the thread until no such
// write is in flight to a file of `directory` that was opened with `direct`, and no process has one open that
// way.
absl::Status WaitForEarlierWrites(const std::string& directory);

// Makes the names that lead to the directory `path` durable, whoever has created them. Skips the ancestors
// that this user cannot read, or whose file system cannot sync them.
absl::Status SyncAncestorDirectories(Disk& disk, const std::string& path);

absl::StatusOr<std::string> ReadFile(Disk& disk, const std::string& path);
// Replaces the file atomically and durably.
absl::Status ReplaceFile(Disk& disk, const std::string& path, std::string_view contents);

// Uninitialized memory for direct I/O.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size_bytes);

  char* data() const { return bytes_.get(); }
  size_t size() const { return size_bytes_; }

 private:
  struct Deleter {
    void operator()(char* bytes) const;
  };
  std::unique_ptr<char, Deleter> bytes_;
  size_t size_bytes_ = 0;
};

}  // namespace tusker::io
