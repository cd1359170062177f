#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "common/process_metrics.h"
#include "common/status.h"
#include "io/blocking.h"
#include "io/disk.h"
#include "io/disk_ring.h"
#include "io/fiber.h"
#include "io/fiber_set.h"
#include "io/linking_disk.h"
#include "io/remote_disk.h"

namespace tusker::io {
namespace {

constexpr size_t kMaxTransferBytes = size_t{1} << 30;
constexpr mode_t kFileMode = 0600;

// Returns the system call's result, or a negated errno.
int64_t CallBlocking(BlockingPoolKind pool, absl::FunctionRef<int64_t()> system_call) {
  int64_t result;
  RunBlocking(
      [&] {
        do result = system_call();
        while (result < 0 && errno == EINTR);
        if (result < 0) result = -errno;
      },
      pool);
  return result;
}

int64_t Execute(BlockingPoolKind pool, absl::FunctionRef<void(io_uring_sqe*)> prepare,
                absl::FunctionRef<int64_t()> system_call) {
  Fiber* const fiber = Fiber::GetCurrent();
  auto* const loop = fiber != nullptr ? dynamic_cast<SystemLoop*>(&fiber->GetLoop()) : nullptr;
  DiskRing* const ring = loop != nullptr && pool == BlockingPoolKind::kLocal ? loop->GetDiskRing() : nullptr;
  if (ring == nullptr) return CallBlocking(pool, system_call);
  const int result = ring->Execute(prepare);
  // These say nothing about the disk: the kernel lacked a request, memory or a worker thread, or a signal
  // arrived, and nothing was transferred. The system call waits for the resource instead.
  const bool is_transient = result == -EAGAIN || result == -EINTR || result == -ECANCELED;
  return is_transient ? CallBlocking(pool, system_call) : result;
}

absl::Status ConvertResult(int64_t result, const char* operation, const std::string& path) {
  if (result >= 0) return absl::OkStatus();
  const auto error_number = static_cast<int>(-result);
  absl::Status status = MakeErrnoStatus(error_number, operation + (" " + path));
  // Abseil maps a medium error (ENODATA) to the code of a full disk, and a lost device to that of a missing
  // file. They get the code of EIO.
  const bool is_device_error =
      error_number == ENODATA || (absl::IsNotFound(status) && error_number != ENOENT);
  return is_device_error ? absl::Status(absl::ErrnoToStatusCode(EIO), status.message()) : status;
}

// Linux reports it from 6.1 on, and only for some file systems.
size_t QueryDirectReadAlignment(int descriptor) {
  struct statx attributes {};
  const bool is_known =
      statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_DIOALIGN, &attributes) == 0 &&
      (attributes.stx_mask & STATX_DIOALIGN) != 0 && attributes.stx_dio_offset_align != 0;
  return is_known ? std::min<size_t>(attributes.stx_dio_offset_align, kDirectIoAlignment)
                  : kDirectIoAlignment;
}

class SystemFile final : public File {
 public:
  SystemFile(int descriptor, std::string path, bool is_direct, BlockingPoolKind pool)
      : descriptor_(descriptor),
        path_(std::move(path)),
        is_direct_(is_direct),
        read_alignment_(is_direct ? QueryDirectReadAlignment(descriptor) : kDirectIoAlignment),
        pool_(pool) {}
  // Closing a remote file, like reading its size, asks its server.
  ~SystemFile() override {
    if (pool_ == BlockingPoolKind::kLocal) {
      close(descriptor_);
    } else {
      StartBlocking([descriptor = descriptor_] { close(descriptor); }, pool_);
    }
  }

  size_t GetReadAlignment() const override { return read_alignment_; }
  bool IsDirect() const override { return is_direct_; }

  absl::StatusOr<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    size_t read_bytes = 0;
    while (read_bytes < buffer.size()) {
      char* const destination = buffer.data() + read_bytes;
      const size_t length = std::min(buffer.size() - read_bytes, kMaxTransferBytes);
      const int64_t result = Execute(
          pool_,
          [&](io_uring_sqe* entry) {
            io_uring_prep_read(entry, descriptor_, destination, length, offset + read_bytes);
          },
          [&] { return pread(descriptor_, destination, length, offset + read_bytes); });
      TUSKER_RETURN_IF_ERROR(ConvertResult(result, "read", path_));
      read_bytes += result;
      // A direct read cannot continue from the unaligned end of a file.
      if (result == 0 || (is_direct_ && result % read_alignment_ != 0)) break;
    }
    return read_bytes;
  }

  absl::Status Write(uint64_t offset, std::string_view bytes) override { return WriteAll(offset, bytes, 0); }
  absl::Status WriteDurably(uint64_t offset, std::string_view bytes) override {
    const int64_t start_ns = GetMonotonicNs();
    absl::Status status = WriteAll(offset, bytes, RWF_DSYNC);
    RecordLatency(Latency::kJournalFlush,
                  GetMonotonicNs() - start_ns);  // A storage node's only caller is its journal.
    return status;
  }

  absl::Status Sync() override {
    return ConvertResult(
        Execute(
            pool_,
            [&](io_uring_sqe* entry) { io_uring_prep_fsync(entry, descriptor_, IORING_FSYNC_DATASYNC); },
            [&] { return fdatasync(descriptor_); }),
        "fdatasync", path_);
  }

  absl::Status Allocate(uint64_t offset, uint64_t byte_count) override {
    return ConvertResult(CallBlocking(pool_,
                                      [&] {
                                        errno = posix_fallocate(descriptor_, offset, byte_count);
                                        return errno == 0 ? 0 : -1;
                                      }),
                         "fallocate", path_);
  }

  absl::Status PunchHole(uint64_t offset, uint64_t byte_count) override {
    constexpr int kMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    return ConvertResult(
        CallBlocking(pool_, [&] { return fallocate(descriptor_, kMode, offset, byte_count); }),
        "punch a hole in", path_);
  }

  absl::Status Truncate(uint64_t size_bytes) override {
    return ConvertResult(CallBlocking(pool_, [&] { return ftruncate(descriptor_, size_bytes); }), "truncate",
                         path_);
  }

  absl::StatusOr<uint64_t> GetSize() override {
    TUSKER_ASSIGN_OR_RETURN(const struct statx attributes, ReadAttributes(STATX_SIZE));
    return attributes.stx_size;
  }

  bool IsUnlinked() override {
    const absl::StatusOr<struct statx> attributes = ReadAttributes(STATX_NLINK);
    return attributes.ok() && (attributes->stx_mask & STATX_NLINK) != 0 && attributes->stx_nlink == 0;
  }

 private:
  // Not fstat: from Linux 6.13 on, a query of the file's times makes its next write update the inode.
  absl::StatusOr<struct statx> ReadAttributes(unsigned int mask) const {
    struct statx attributes {};
    const auto read_attributes = [&] { return statx(descriptor_, "", AT_EMPTY_PATH, mask, &attributes); };
    if (pool_ == BlockingPoolKind::kRemote) {
      TUSKER_RETURN_IF_ERROR(ConvertResult(CallBlocking(pool_, read_attributes), "stat", path_));
    } else if (read_attributes() != 0) {
      return ConvertResult(-errno, "stat", path_);
    }
    return attributes;
  }

  absl::Status WriteAll(uint64_t offset, std::string_view bytes, int flags) {
    while (!bytes.empty()) {
      const iovec vector{const_cast<char*>(bytes.data()), std::min(bytes.size(), kMaxTransferBytes)};
      const int64_t result = Execute(
          pool_,
          [&](io_uring_sqe* entry) { io_uring_prep_writev2(entry, descriptor_, &vector, 1, offset, flags); },
          [&] { return pwritev2(descriptor_, &vector, 1, offset, flags); });
      TUSKER_RETURN_IF_ERROR(ConvertResult(result == 0 ? -EIO : result, "write", path_));
      bytes.remove_prefix(result);
      offset += result;
    }
    return absl::OkStatus();
  }

  const int descriptor_;
  const std::string path_;
  const bool is_direct_;
  const size_t read_alignment_;
  const BlockingPoolKind pool_;
};

class SystemDisk final : public LinkingDisk {
 public:
  explicit SystemDisk(BlockingPoolKind pool) : pool_(pool) {}

  absl::StatusOr<std::unique_ptr<File>> Open(const std::string& path, OpenOptions options) override {
    const int flags = (options.read_only ? O_RDONLY : O_RDWR) | O_CLOEXEC | (options.create ? O_CREAT : 0) |
                      (options.exclusive ? O_EXCL : 0);
    const int64_t descriptor = CallBlocking(pool_, [&] { return open(path.c_str(), flags, kFileMode); });
    TUSKER_RETURN_IF_ERROR(ConvertResult(descriptor, "open", path));
    // Fails on file systems without direct I/O, where the file stays buffered.
    const bool is_direct = options.direct && fcntl(static_cast<int>(descriptor), F_SETFL, O_DIRECT) == 0;
    if (options.direct) flock(static_cast<int>(descriptor), LOCK_SH | LOCK_NB);  // For WaitForEarlierWrites.
    return std::make_unique<SystemFile>(descriptor, path, is_direct, pool_);
  }

  absl::StatusOr<std::unique_ptr<File>> OpenTemporary(const std::string& directory) override {
    std::string path = directory + "/temporary-XXXXXX";
    const int64_t descriptor = CallBlocking(pool_, [&] {
      const int result = mkostemp(path.data(), O_CLOEXEC);
      if (result >= 0) unlink(path.c_str());
      return result;
    });
    TUSKER_RETURN_IF_ERROR(ConvertResult(descriptor, "create a temporary file in", directory));
    return std::make_unique<SystemFile>(descriptor, path, false, pool_);
  }

  absl::Status CreateDirectories(const std::string& path) override {
    std::error_code error;
    int created_count = 0;
    RunBlocking(
        [&] {
          std::filesystem::path directory = path.ends_with('/') ? path.substr(0, path.size() - 1) : path;
          for (; directory.has_relative_path() && !std::filesystem::exists(directory, error);
               directory = directory.parent_path())
            ++created_count;
          std::filesystem::create_directories(path, error);
        },
        pool_);
    TUSKER_RETURN_IF_ERROR(ConvertResult(-error.value(), "create directory", path));
    std::string parent = path + "/..";
    if (created_count == 0) {
      // An earlier call may have ended before its sync.
      const absl::Status status = SyncDirectory(parent);
      return absl::IsPermissionDenied(status) || absl::IsInvalidArgument(status) ? absl::OkStatus() : status;
    }
    for (; created_count > 0; --created_count, parent += "/..") TUSKER_RETURN_IF_ERROR(SyncDirectory(parent));
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    RunBlocking(
        [&] {
          std::filesystem::directory_iterator entry(path, error);
          for (; !error && entry != std::filesystem::end(entry); entry.increment(error)) {
            names.push_back(entry->path().filename());
          }
        },
        pool_);
    TUSKER_RETURN_IF_ERROR(ConvertResult(-error.value(), "list", path));
    std::sort(names.begin(), names.end());
    return names;
  }

  absl::Status Rename(const std::string& old_path, const std::string& new_path) override {
    return ConvertResult(CallBlocking(pool_, [&] { return rename(old_path.c_str(), new_path.c_str()); }),
                         "rename", old_path);
  }

  absl::Status Link(const std::string& existing_path, const std::string& new_path) override {
    return ConvertResult(CallBlocking(pool_, [&] { return link(existing_path.c_str(), new_path.c_str()); }),
                         "link", existing_path);
  }

  absl::StatusOr<uint64_t> CountLinks(const std::string& path) override {
    struct statx attributes {};
    const auto read_attributes = [&] { return statx(AT_FDCWD, path.c_str(), 0, STATX_NLINK, &attributes); };
    TUSKER_RETURN_IF_ERROR(ConvertResult(CallBlocking(pool_, read_attributes), "stat", path));
    return attributes.stx_nlink;
  }

  absl::Status Remove(const std::string& path) override {
    return ConvertResult(CallBlocking(pool_, [&] { return std::remove(path.c_str()); }), "remove", path);
  }

  absl::Status SyncDirectory(const std::string& path) override {
    return ConvertResult(CallBlocking(pool_,
                                      [&] {
                                        const int descriptor =
                                            open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
                                        if (descriptor < 0) return -1;
                                        const int result = fsync(descriptor);
                                        const int error_number = errno;
                                        close(descriptor);
                                        errno = error_number;
                                        return result;
                                      }),
                         "fsync", path);
  }

  absl::StatusOr<DiskSpace> GetSpace(const std::string& path) override {
    struct statvfs attributes {};
    TUSKER_RETURN_IF_ERROR(ConvertResult(
        CallBlocking(pool_, [&] { return statvfs(path.c_str(), &attributes); }), "statvfs", path));
    return DiskSpace{attributes.f_blocks * attributes.f_frsize, attributes.f_bavail * attributes.f_frsize};
  }

 private:
  const BlockingPoolKind pool_;
};

}  // namespace

// A request in flight refers to its open file description, whose lock therefore outlasts the process too.
absl::Status WaitForEarlierWrites(const std::string& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::end(entry); entry.increment(error)) {
    const std::string path = entry->path();
    const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
    if (descriptor < 0) continue;  // This process cannot write it either.
    const int error_number = TEMP_FAILURE_RETRY(flock(descriptor, LOCK_EX)) == 0 ? 0 : errno;
    close(descriptor);
    TUSKER_RETURN_IF_ERROR(ConvertResult(-error_number, "lock", path));
  }
  return error == std::errc::no_such_file_or_directory ? absl::OkStatus()
                                                       : ConvertResult(-error.value(), "list", directory);
}

Disk& GetSystemDisk() {
  static auto* const disk = new SystemDisk(BlockingPoolKind::kLocal);
  return *disk;
}

Disk& GetRemoteDisk(Disk& disk) {
  static auto* const remote_disk = new SystemDisk(BlockingPoolKind::kRemote);
  return &disk == &GetSystemDisk() ? *remote_disk : disk;
}

}  // namespace tusker::io
