// Compressed, checksummed objects in one subdirectory of the archive.
#pragma once

#include "common/codec.h"
#include "common/status.h"
#include "io/remote_disk.h"

namespace tusker::archive {

// The controller creates it. A node that does not see it has not mounted the same archive.
inline constexpr char kCatalogPrefix[] = "databases";

// `key` seeds the checksum, so an object is valid only under its own name.
std::string EncodeObject(std::string_view key, std::string_view contents);
absl::StatusOr<std::string> DecodeObject(std::string_view key, std::string_view bytes);

// Thread-safe. Every call parks.
class ObjectStore {
 public:
  ObjectStore(io::Disk& disk, std::string archive_directory, std::string prefix)
      : disk_(io::GetRemoteDisk(disk)),
        archive_directory_(std::move(archive_directory)),
        prefix_(std::move(prefix)) {}

  // Atomic and durable. Fails with kResourceExhausted before the disk, which storage nodes may share, is
  // full.
  absl::Status WriteObject(const std::string& name, std::string_view contents) const;
  absl::StatusOr<std::string> ReadObject(const std::string& name) const;
  template <typename Struct>
  absl::StatusOr<Struct> ReadStruct(const std::string& name) const {
    TUSKER_ASSIGN_OR_RETURN(const std::string contents, ReadObject(name));
    if (std::optional<Struct> value = Decode<Struct>(contents)) return *std::move(value);
    return MakeDamageError(name);
  }
  bool HasObject(const std::string& name) const { return disk_.Open(GetPath(name), {}).ok(); }
  absl::StatusOr<std::vector<std::string>> ListObjects() const;
  // Both succeed if there is nothing to remove.
  absl::Status RemoveObject(const std::string& name) const;
  absl::Status RemoveAllObjects() const;

  absl::Status MakeDamageError(const std::string& name) const;

 private:
  std::string GetKey(const std::string& name) const { return prefix_ + "/" + name; }
  std::string GetPath(const std::string& name) const { return archive_directory_ + "/" + GetKey(name); }

  io::Disk& disk_;
  const std::string archive_directory_;
  const std::string prefix_;
};

ObjectStore OpenVolumeStore(io::Disk& disk, const std::string& archive_directory, uint64_t volume_id);

}  // namespace tusker::archive
