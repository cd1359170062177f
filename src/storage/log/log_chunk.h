// A file of retained log is a sequence of chunks, each padded to 4 KiB: a LogChunkHeader, then whole log
// entries. Each chunk starts at the LSN at which its predecessor ends, and the first at the LSN in the file's
// name. That exposes the old content of a recycled file. With a key id, the entries are in an envelope of
// DataKeys.
//
// A compressed chunk has parts instead of the entries, and zeros after them, all inside the envelope:
//
//   part: varint (length << 1 | is compressed), then entries or a compressed frame (see frame_codec.h)
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "common/data_keys.h"
#include "io/disk.h"
#include "storage/format/disk_format.h"
#include "storage/log/shared_bytes.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

struct LogChunkHeader {
  uint32_t magic = 0x4c4b5354;  // "TSKL"
  uint16_t format_version = kFormatVersion;
  uint16_t compressed_block_count = 0;  // The whole chunk's length in 4 KiB, or zero if it is not compressed.
  uint32_t key_id = 0;                  // Zero: not encrypted.
  uint32_t payload_bytes = 0;           // Of the log entries.
  Lsn start_lsn = 0;
  uint32_t payload_checksum = 0;  // Of the envelope, seeded with `start_lsn`.
  uint32_t header_checksum = 0;   // Seeded with the volume id.

  Lsn GetEndLsn() const { return start_lsn + payload_bytes; }
  size_t GetEnvelopeBytes() const;
  // With the header and the padding.
  size_t GetChunkBytes() const;
};
static_assert(sizeof(LogChunkHeader) == 32);

// `frames` are consecutive, from `start_lsn` on. Those that have a compressed form are stored in it.
io::AlignedBuffer EncodeLogChunk(VolumeId volume_id, Lsn start_lsn, std::span<const SharedBytes> frames,
                                 const DataKeys& keys);

// Both take untrusted bytes, and return nothing unless they are intact and of a known format.
std::optional<LogChunkHeader> ParseLogChunkHeader(std::string_view bytes, VolumeId volume_id, Lsn start_lsn);
// The result points into `bytes` or `buffer`.
std::optional<std::string_view> ParseLogChunk(std::string_view bytes, VolumeId volume_id, Lsn start_lsn,
                                              const DataKeys& keys, std::string& buffer);

}  // namespace tusker::storage
