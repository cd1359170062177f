#include "storage/log/log_chunk.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/units.h"

namespace tusker::storage {
namespace {

// Bounds the memory for decoding a chunk. A longer one is not compressed.
constexpr size_t kMaxCompressedPayloadBytes = 16 * kMiB;

// Empty unless a frame has a compressed form.
std::string EncodeParts(std::span<const SharedBytes> frames) {
  std::string parts;
  if (std::ranges::all_of(frames, &std::string_view::empty, &SharedBytes::GetCompressedFrame)) return parts;
  for (const SharedBytes& frame : frames) {
    const std::string_view compressed = frame.GetCompressedFrame();
    const std::string_view bytes = compressed.empty() ? frame.view : compressed;
    if (bytes.empty()) continue;
    AppendVarint(parts, bytes.size() << 1 | (compressed.empty() ? 0 : 1));
    parts += bytes;
  }
  return parts;
}

std::optional<std::string> DecodeParts(std::string_view parts, size_t payload_bytes) {
  if (payload_bytes > kMaxCompressedPayloadBytes) return std::nullopt;
  std::string entries;
  entries.reserve(payload_bytes);
  for (ByteReader reader(parts); entries.size() < payload_bytes;) {
    const uint64_t header = reader.ReadVarint();
    const std::string_view bytes = reader.ReadBytes(header >> 1);
    const bool is_compressed = (header & 1) != 0;
    if (!reader.IsValid() || bytes.empty() || (is_compressed && !DecompressFrame(bytes, entries)))
      return std::nullopt;
    if (!is_compressed) entries += bytes;
  }
  return entries.size() == payload_bytes ? std::optional(std::move(entries)) : std::nullopt;
}

uint32_t ComputeHeaderChecksum(const LogChunkHeader& header, VolumeId volume_id) {
  return ComputeChecksum({reinterpret_cast<const char*>(&header), offsetof(LogChunkHeader, header_checksum)},
                         volume_id);
}

}  // namespace

size_t LogChunkHeader::GetEnvelopeBytes() const {
  if (compressed_block_count == 0) return payload_bytes + DataKeys::GetTrailerBytes(key_id);
  return compressed_block_count * io::kDirectIoAlignment - sizeof(LogChunkHeader);
}

size_t LogChunkHeader::GetChunkBytes() const {
  constexpr size_t kAlignment = io::kDirectIoAlignment;
  return (sizeof(LogChunkHeader) + GetEnvelopeBytes() + kAlignment - 1) / kAlignment * kAlignment;
}

io::AlignedBuffer EncodeLogChunk(VolumeId volume_id, Lsn start_lsn, std::span<const SharedBytes> frames,
                                 const DataKeys& keys) {
  LogChunkHeader header{.key_id = keys.GetCurrentId(), .start_lsn = start_lsn};
  for (const SharedBytes& frame : frames) header.payload_bytes += frame.view.size();
  const size_t trailer_bytes = DataKeys::GetTrailerBytes(header.key_id);
  const std::string parts = header.payload_bytes <= kMaxCompressedPayloadBytes ? EncodeParts(frames) : "";
  const SharedBytes encoded{nullptr, parts};
  if (!parts.empty() && parts.size() < header.payload_bytes) {
    header.compressed_block_count =
        (sizeof header + parts.size() + trailer_bytes - 1) / io::kDirectIoAlignment + 1;
    frames = {&encoded, 1};
  }
  io::AlignedBuffer chunk(header.GetChunkBytes());
  char* const payload = chunk.data() + sizeof header;
  char* position = payload;
  for (const SharedBytes& frame : frames)
    position = std::copy(frame.view.begin(), frame.view.end(), position);
  std::fill(position, chunk.data() + chunk.size(), '\0');
  keys.SealEnvelope(start_lsn, payload, header.GetEnvelopeBytes() - trailer_bytes);
  header.payload_checksum = ComputeChecksum({payload, header.GetEnvelopeBytes()}, start_lsn);
  header.header_checksum = ComputeHeaderChecksum(header, volume_id);
  Store<LogChunkHeader>(chunk.data(), header);
  return chunk;
}

std::optional<LogChunkHeader> ParseLogChunkHeader(std::string_view bytes, VolumeId volume_id, Lsn start_lsn) {
  if (bytes.size() < sizeof(LogChunkHeader)) return std::nullopt;
  const auto header = Load<LogChunkHeader>(bytes.data());
  if (header.header_checksum != ComputeHeaderChecksum(header, volume_id) || header.start_lsn != start_lsn ||
      !CheckFileFormat("a log chunk", {header.format_version}).ok()) {
    return std::nullopt;
  }
  return header;
}

std::optional<std::string_view> ParseLogChunk(std::string_view bytes, VolumeId volume_id, Lsn start_lsn,
                                              const DataKeys& keys, std::string& buffer) {
  const std::optional<LogChunkHeader> header = ParseLogChunkHeader(bytes, volume_id, start_lsn);
  if (!header.has_value()) return std::nullopt;
  const std::string_view envelope = bytes.substr(sizeof(LogChunkHeader), header->GetEnvelopeBytes());
  if (envelope.size() != header->GetEnvelopeBytes() ||
      ComputeChecksum(envelope, start_lsn) != header->payload_checksum)
    return std::nullopt;
  const std::optional<std::string_view> content =
      keys.OpenEnvelope(header->key_id, start_lsn, envelope, buffer);
  if (!content.has_value() || header->compressed_block_count == 0) return content;
  CountRarePath("compressed_chunk_read");
  std::optional<std::string> entries = DecodeParts(*content, header->payload_bytes);
  if (!entries.has_value()) return std::nullopt;
  return buffer = *std::move(entries);
}

}  // namespace tusker::storage
