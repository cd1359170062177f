// What every file of a node's data directory says about its format. A later format must keep the version and
// the checksum of each header where they are, so that this release refuses it and does not take it for
// damage.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string_view>

namespace tusker::storage {

// Format 2 adds deltas, slotless blank pages, the free space bitmap and the retained log. Format 3 has run
// files instead of page files, and optional encryption. Format 4 adds compressed frames and redo version 2. A
// node raises the version in its identity file at its first start, and migration/ then converts the page
// files.
inline constexpr uint16_t kFormatVersion = 4;
inline constexpr uint16_t kOldestFormatVersion = 1;

struct FileFormat {
  uint32_t version = 0;
  uint32_t flags = 0;
};

// Fails with kFailedPrecondition unless this release can read `format`. `path` is for the message.
absl::Status CheckFileFormat(std::string_view path, const FileFormat& format);

// At the start of slot 0.
struct PageFileHeader {
  uint32_t magic = 0x504b5354;  // "TSKP"
  uint32_t format_version = kFormatVersion;
  uint64_t volume_id = 0;
  uint64_t lineage_id = 0;
  uint32_t key_id = 0;  // Zero: not encrypted.
  uint32_t checksum = 0;

  uint32_t ComputeChecksum() const;
};
static_assert(sizeof(PageFileHeader) == 32);

}  // namespace tusker::storage
