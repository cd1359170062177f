#include "storage/format/disk_format.h"

#include <fmt/core.h>

#include "common/checksum.h"

namespace tusker::storage {

absl::Status CheckFileFormat(std::string_view path, const FileFormat& format) {
  if (format.version < kOldestFormatVersion || format.version > kFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("{} has storage format {}, but this release reads formats {} to {}", path, format.version,
                    kOldestFormatVersion, kFormatVersion));
  }
  if (format.flags != 0) {
    return absl::FailedPreconditionError(
        fmt::format("{} has format flags {:#x}, which this release does not know", path, format.flags));
  }
  return absl::OkStatus();
}

uint32_t PageFileHeader::ComputeChecksum() const {
  return tusker::ComputeChecksum({reinterpret_cast<const char*>(this), offsetof(PageFileHeader, checksum)});
}

}  // namespace tusker::storage
