#include "storage/data_directory.h"

#include <fmt/core.h>

#include "common/checksum.h"
#include "storage/journal_format.h"

namespace tusker::storage {
namespace {

// Each copy is: uint32 checksum of the rest, a length-prefixed NodeIdentity, padding.
constexpr size_t kCopyBytes = 512;
constexpr size_t kCopyCount = 3;
constexpr size_t kMaxNameBytes = 255;

struct NodeIdentity {
  uint32_t format_version = 0;
  std::string node_name;
  uint64_t salt = 0;
  TUSKER_FIELDS(format_version, node_name, salt)
};

std::string EncodeIdentityFile(const NodeIdentity& identity) {
  std::string copy(sizeof(uint32_t), '\0');
  AppendLengthPrefixed(copy, Encode(identity));
  copy.resize(kCopyBytes);
  Store<uint32_t>(copy.data(), ComputeChecksum(std::string_view(copy).substr(sizeof(uint32_t))));
  std::string contents;
  for (size_t index = 0; index < kCopyCount; ++index) contents += copy;
  return contents;
}

std::optional<NodeIdentity> DecodeIdentityFile(std::string_view contents) {
  for (; contents.size() >= kCopyBytes; contents.remove_prefix(kCopyBytes)) {
    ByteReader reader(contents.substr(0, kCopyBytes));
    const auto checksum = reader.Read<uint32_t>();
    if (checksum == ComputeChecksum(reader.GetRemaining()))
      return Decode<NodeIdentity>(reader.ReadLengthPrefixed());
  }
  return std::nullopt;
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

}  // namespace

absl::StatusOr<uint64_t> OpenDataDirectory(const io::Environment& environment, const std::string& path,
                                           const std::string& node_name) {
  if (node_name.empty() || node_name.size() > kMaxNameBytes) {
    return absl::InvalidArgumentError(fmt::format("the node name must have 1 to {} bytes", kMaxNameBytes));
  }
  const auto identity = ReadIdentity(environment, path, node_name);
  if (!identity.ok()) return identity.status();
  if (identity->format_version != kFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("{} has storage format {}, but this release reads format {}", path,
                    identity->format_version, kFormatVersion));
  }
  if (identity->node_name != node_name) {
    return absl::FailedPreconditionError(
        fmt::format("{} belongs to node \"{}\", not to \"{}\"", path, identity->node_name, node_name));
  }

  io::Disk& disk = environment.disk;
  absl::Status status = disk.CreateDirectories(GetJournalDirectory(path));
  if (status.ok()) status = disk.CreateDirectories(GetPagesDirectory(path));
  if (!status.ok()) return status;
  // This creates the file, or repairs a damaged copy.
  const std::string contents = EncodeIdentityFile(*identity);
  if (io::ReadFile(disk, path + "/identity").value_or("") != contents) {
    status = io::ReplaceFile(disk, path + "/identity", contents);
  }
  if (status.ok()) status = disk.SyncDirectory(path);
  if (status.ok()) status = disk.SyncDirectory(path + "/..");
  if (!status.ok()) return status;
  return identity->salt;
}

}  // namespace tusker::storage
