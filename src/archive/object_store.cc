#include "archive/object_store.h"

#include <fmt/core.h>
#include <lz4.h>

#include "common/check.h"
#include "common/checksum.h"
#include "common/units.h"

namespace tusker::archive {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kHeaderBytes = 3 * sizeof(uint32_t);
constexpr size_t kMaxCompressionRatio = 255;  // Of LZ4.
constexpr int kMaxReadAttemptCount = 3;
// The archive leaves the smaller of these free.
constexpr uint64_t kReservedDiskBytes = 4 * kGiB;
constexpr uint64_t kReservedDiskDivisor = 10;

absl::Status MakeObjectError(std::string_view key, std::string_view problem) {
  return absl::DataLossError(fmt::format("archive object {} is {}", key, problem));
}

uint32_t ComputeObjectChecksum(std::string_view key, std::string_view bytes) {
  return ComputeChecksum(bytes.substr(sizeof(uint32_t)), HashBytes(key));
}

}  // namespace

std::string EncodeObject(std::string_view key, std::string_view contents) {
  TUSKER_CHECK(contents.size() <= LZ4_MAX_INPUT_SIZE);
  const int content_bytes = static_cast<int>(contents.size());
  const int capacity = LZ4_compressBound(content_bytes);
  std::string bytes(sizeof(uint32_t), '\0');
  Append<uint32_t>(bytes, kFormatVersion);
  Append<uint32_t>(bytes, content_bytes);
  bytes.resize(kHeaderBytes + capacity);
  bytes.resize(kHeaderBytes +
               LZ4_compress_default(contents.data(), bytes.data() + kHeaderBytes, content_bytes, capacity));
  Store<uint32_t>(bytes.data(), ComputeObjectChecksum(key, bytes));
  return bytes;
}

absl::StatusOr<std::string> DecodeObject(std::string_view key, std::string_view bytes) {
  ByteReader reader(bytes);
  const auto checksum = reader.Read<uint32_t>();
  const auto version = reader.Read<uint32_t>();
  const auto content_bytes = reader.Read<uint32_t>();
  if (!reader.IsValid() || checksum != ComputeObjectChecksum(key, bytes))
    return MakeObjectError(key, "damaged");
  if (version != kFormatVersion)
    return MakeObjectError(
        key, fmt::format("of format {}, but this release reads format {}", version, kFormatVersion));
  const std::string_view block = reader.GetRemaining();
  if (block.size() > INT32_MAX ||
      content_bytes > std::min<size_t>(block.size() * kMaxCompressionRatio, LZ4_MAX_INPUT_SIZE))
    return MakeObjectError(key, "damaged");
  std::string contents(content_bytes, '\0');
  if (LZ4_decompress_safe(block.data(), contents.data(), static_cast<int>(block.size()),
                          static_cast<int>(content_bytes)) != std::ssize(contents))
    return MakeObjectError(key, "damaged");
  return contents;
}

absl::Status ObjectStore::MakeDamageError(const std::string& name) const {
  return MakeObjectError(GetKey(name), "damaged");
}

absl::Status ObjectStore::WriteObject(const std::string& name, std::string_view contents) const {
  TUSKER_ASSIGN_OR_RETURN(const io::DiskSpace space,
                          disk_.GetSpace(archive_directory_ + "/" + kCatalogPrefix));
  if (space.free_bytes < std::min(kReservedDiskBytes, space.total_bytes / kReservedDiskDivisor))
    return absl::ResourceExhaustedError(
        fmt::format("the archive's disk has only {} MiB free", space.free_bytes / kMiB));
  const std::string bytes = EncodeObject(GetKey(name), contents);
  if (absl::Status status = io::ReplaceFile(disk_, GetPath(name), bytes); !absl::IsNotFound(status))
    return status;
  // If the archive was unmounted during the write, the directory would be created on another file system.
  TUSKER_RETURN_IF_ERROR(disk_.GetSpace(archive_directory_ + "/" + kCatalogPrefix).status());
  TUSKER_RETURN_IF_ERROR(disk_.CreateDirectories(archive_directory_ + "/" + prefix_));
  TUSKER_RETURN_IF_ERROR(disk_.SyncDirectory(archive_directory_));
  return io::ReplaceFile(disk_, GetPath(name), bytes);
}

absl::StatusOr<std::string> ObjectStore::ReadObject(const std::string& name) const {
  for (int attempt_count = 1;; ++attempt_count) {
    const absl::StatusOr<std::string> bytes = io::ReadFile(disk_, GetPath(name));
    if (absl::IsNotFound(bytes.status())) return MakeObjectError(GetKey(name), "missing");
    absl::StatusOr<std::string> contents = bytes.ok() ? DecodeObject(GetKey(name), *bytes) : bytes.status();
    if (contents.ok() || attempt_count == kMaxReadAttemptCount) return contents;
  }
}

absl::StatusOr<std::vector<std::string>> ObjectStore::ListObjects() const {
  if (auto names = disk_.ListDirectory(GetPath("")); !absl::IsNotFound(names.status())) return names;
  TUSKER_RETURN_IF_ERROR(disk_.GetSpace(archive_directory_ + "/" + kCatalogPrefix).status());
  return std::vector<std::string>();
}

absl::Status ObjectStore::RemoveObject(const std::string& name) const {
  const absl::Status status = disk_.Remove(GetPath(name));
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

absl::Status ObjectStore::RemoveAllObjects() const {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListObjects());
  for (const std::string& name : names) TUSKER_RETURN_IF_ERROR(RemoveObject(name));
  return RemoveObject("");
}

ObjectStore OpenVolumeStore(io::Disk& disk, const std::string& archive_directory, uint64_t volume_id) {
  return {disk, archive_directory, fmt::format("{:016x}", volume_id)};
}

}  // namespace tusker::archive
