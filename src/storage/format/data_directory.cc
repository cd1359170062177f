#include "storage/format/data_directory.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cstring>

#include "common/checksum.h"
#include "common/log.h"
#include "common/status.h"
#include "common/units.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

// Each copy is: uint32 checksum of the rest, a length-prefixed NodeIdentity, padding.
constexpr size_t kCopyBytes = 512;
constexpr size_t kCopyCount = 3;
constexpr size_t kCopyChunkBytes = kMiB;
constexpr size_t kMaxNameBytes = 255;
constexpr size_t kConcurrentCheckCount = 16;

std::string EncodeIdentityFile(const NodeIdentity& identity) {
  std::string copy(sizeof(uint32_t), '\0');
  AppendLengthPrefixed(copy, Encode(identity));
  copy.resize(kCopyBytes);
  Store<uint32_t>(copy.data(), ComputeChecksum(std::string_view(copy).substr(sizeof(uint32_t))));
  std::string contents;
  for (size_t index = 0; index < kCopyCount; ++index) contents += copy;
  return contents;
}

absl::StatusOr<NodeIdentity> ReadIdentity(const io::Environment& environment, const std::string& path,
                                          const std::string& node_name) {
  const auto contents = io::ReadFile(environment.disk, path + "/identity");
  if (contents.ok()) {
    if (auto identity = DecodeIdentityFile(*contents)) return *identity;
    return absl::DataLossError(fmt::format("{}/identity is damaged or has an unknown format", path));
  }
  if (!absl::IsNotFound(contents.status())) return contents.status();
  const auto segments = environment.disk.ListDirectory(GetJournalDirectory(path));
  if (segments.ok() && !segments->empty()) {
    return absl::DataLossError(fmt::format(
        "{} has a journal but no identity file; empty the directory to rebuild the node from its peers",
        path));
  }
  return NodeIdentity{kFormatVersion, node_name, environment.random.GenerateUint64()};
}

// A header that is unreadable or damaged says nothing about the format. The next scrub rewrites it.
absl::Status CheckPageFile(io::Disk& disk, const std::string& path, KeyCheck check_key) {
  const auto file = disk.Open(path, {.direct = true});
  const io::AlignedBuffer buffer(io::kDirectIoAlignment);
  if (!file.ok() || (*file)->Read(0, {buffer.data(), buffer.size()}).value_or(0) < sizeof(PageFileHeader)) {
    return check_key(path, std::nullopt);
  }
  const auto header = Load<PageFileHeader>(buffer.data());
  if (header.checksum != header.ComputeChecksum()) return check_key(path, std::nullopt);
  TUSKER_RETURN_IF_ERROR(CheckFileFormat(path, {header.format_version}));
  return check_key(path, header.key_id);
}

absl::Status CheckPageFiles(io::Disk& disk, const std::string& directory, KeyCheck check_key) {
  const absl::StatusOr<std::vector<std::string>> listing = disk.ListDirectory(directory);
  if (!listing.ok()) return absl::IsNotFound(listing.status()) ? absl::OkStatus() : listing.status();
  const std::vector<std::string>& names = *listing;
  absl::Status status;
  io::ForEachConcurrently(names.size(), kConcurrentCheckCount, [&](size_t index) {
    if (names[index].ends_with(".pages") || names[index].ends_with(".run"))
      status.Update(CheckPageFile(disk, directory + "/" + names[index], check_key));
  });
  return status;
}

}  // namespace

std::optional<NodeIdentity> DecodeIdentityFile(std::string_view contents) {
  for (; contents.size() >= kCopyBytes; contents.remove_prefix(kCopyBytes)) {
    ByteReader reader(contents.substr(0, kCopyBytes));
    const auto checksum = reader.Read<uint32_t>();
    if (checksum == ComputeChecksum(reader.GetRemaining()))
      return Decode<NodeIdentity>(reader.ReadLengthPrefixed());
  }
  return std::nullopt;
}

std::string GetRunFileName(VolumeId volume_id, uint64_t file_number) {
  return fmt::format("{}-{:016x}.run", volume_id, file_number);
}

std::optional<VolumeId> ParseRunFileVolume(std::string_view name) {
  VolumeId volume_id = 0;
  if (!name.ends_with(".run") || !absl::SimpleAtoi(std::string(name.substr(0, name.find('-'))), &volume_id))
    return std::nullopt;
  return volume_id;
}

absl::StatusOr<uint64_t> OpenDataDirectory(const io::Environment& environment, const std::string& path,
                                           const std::string& node_name, KeyCheck check_key) {
  if (node_name.empty() || node_name.size() > kMaxNameBytes) {
    return absl::InvalidArgumentError(fmt::format("the node name must have 1 to {} bytes", kMaxNameBytes));
  }
  const auto identity = ReadIdentity(environment, path, node_name);
  if (!identity.ok()) return identity.status();
  TUSKER_RETURN_IF_ERROR(CheckFileFormat(path + "/identity", {identity->format_version}));
  if (identity->node_name != node_name) {
    return absl::FailedPreconditionError(
        fmt::format("{} belongs to node \"{}\", not to \"{}\"", path, identity->node_name, node_name));
  }

  TUSKER_RETURN_IF_ERROR(CheckPageFiles(environment.disk, GetPagesDirectory(path), check_key));

  io::Disk& disk = environment.disk;
  absl::Status status = disk.CreateDirectories(GetJournalDirectory(path));
  if (status.ok()) status = disk.CreateDirectories(GetLogDirectory(path));
  if (status.ok()) status = disk.CreateDirectories(GetPagesDirectory(path));
  if (!status.ok()) return status;
  // This creates the file, or repairs a damaged copy.
  const std::string contents = EncodeIdentityFile(*identity);
  if (const auto stored = io::ReadFile(disk, path + "/identity"); stored.value_or("") != contents) {
    status = io::ReplaceFile(disk, path + "/identity", contents);
    if (stored.ok() && absl::IsResourceExhausted(status))
      status = absl::OkStatus();  // The next start repairs it.
  }
  if (status.ok()) status = disk.SyncDirectory(path);
  if (!status.ok()) return status;
  return identity->salt;
}

absl::Status SyncNamedFile(io::File& file, const std::string& path) {
  TUSKER_RETURN_IF_ERROR(file.Sync());
  if (!file.IsUnlinked()) return absl::OkStatus();
  LogError("another program has removed {} while it was being written", path);
  return absl::DataLossError(fmt::format("{} has been removed", path));
}

absl::Status CopyFileContents(io::File& source, io::File& destination) {
  const io::AlignedBuffer buffer(kCopyChunkBytes);
  for (uint64_t offset = 0;; offset += buffer.size()) {
    std::memset(buffer.data(), 0, buffer.size());
    TUSKER_ASSIGN_OR_RETURN(const size_t read_bytes, source.Read(offset, {buffer.data(), buffer.size()}));
    if (read_bytes == 0) return destination.Sync();
    const size_t block_count = (read_bytes + io::kDirectIoAlignment - 1) / io::kDirectIoAlignment;
    TUSKER_RETURN_IF_ERROR(destination.Write(offset, {buffer.data(), block_count * io::kDirectIoAlignment}));
  }
}

bool CanReadIdentity(io::Disk& disk, const std::string& path) {
  const auto file = disk.Open(path + "/identity", {.direct = true});
  if (!file.ok()) return false;
  const io::AlignedBuffer buffer(io::kDirectIoAlignment);
  const size_t read_bytes = (*file)->Read(0, {buffer.data(), buffer.size()}).value_or(0);
  return DecodeIdentityFile({buffer.data(), read_bytes}).has_value();
}

absl::Status RaiseFormatVersion(const io::Environment& environment, const std::string& path,
                                const std::string& node_name) {
  TUSKER_ASSIGN_OR_RETURN(NodeIdentity identity, ReadIdentity(environment, path, node_name));
  if (identity.format_version == kFormatVersion) return absl::OkStatus();
  LogInfo("migrating {} from storage format {} to {}", path, identity.format_version, kFormatVersion);
  identity.format_version = kFormatVersion;
  return io::ReplaceFile(environment.disk, path + "/identity", EncodeIdentityFile(identity));
}

}  // namespace tusker::storage
