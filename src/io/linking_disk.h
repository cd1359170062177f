// Hard links, which not every disk has. Every call parks.
#pragma once

#include "io/disk.h"

namespace tusker::io {

class LinkingDisk : public Disk {
 public:
  // Gives a file the further name `new_path`, which must not exist. It is durable only after SyncDirectory.
  virtual absl::Status Link(const std::string& existing_path, const std::string& new_path) = 0;
  // The number of the file's names.
  virtual absl::StatusOr<uint64_t> CountLinks(const std::string& path) = 0;
};

inline absl::Status LinkFile(Disk& disk, const std::string& existing_path, const std::string& new_path) {
  auto* const linking_disk = dynamic_cast<LinkingDisk*>(&disk);
  if (linking_disk == nullptr) return absl::UnimplementedError("the disk has no hard links");
  return linking_disk->Link(existing_path, new_path);
}

// False if that is unknown.
inline bool HasSeveralLinks(Disk& disk, const std::string& path) {
  auto* const linking_disk = dynamic_cast<LinkingDisk*>(&disk);
  return linking_disk != nullptr && linking_disk->CountLinks(path).value_or(1) > 1;
}

}  // namespace tusker::io
