#include "storage/log/log_chunk.h"

#include <algorithm>

#include "common/checksum.h"

namespace tusker::storage {
namespace {

uint32_t ComputeHeaderChecksum(const LogChunkHeader& header, VolumeId volume_id) {
  return ComputeChecksum({reinterpret_cast<const char*>(&header), offsetof(LogChunkHeader, header_checksum)},
                         volume_id);
}

}  // namespace

size_t LogChunkHeader::GetChunkBytes() const {
  constexpr size_t kAlignment = io::kDirectIoAlignment;
  return (sizeof(LogChunkHeader) + GetEnvelopeBytes() + kAlignment - 1) / kAlignment * kAlignment;
}

io::AlignedBuffer EncodeLogChunk(VolumeId volume_id, Lsn start_lsn, std::span<const SharedBytes> frames,
                                 const DataKeys& keys) {
  LogChunkHeader header{.key_id = keys.GetCurrentId(), .start_lsn = start_lsn};
  for (const SharedBytes& frame : frames) header.payload_bytes += frame.view.size();
  io::AlignedBuffer chunk(header.GetChunkBytes());
  char* const payload = chunk.data() + sizeof header;
  char* position = payload;
  for (const SharedBytes& frame : frames)
    position = std::copy(frame.view.begin(), frame.view.end(), position);
  std::fill(position, chunk.data() + chunk.size(), '\0');
  keys.SealEnvelope(start_lsn, payload, header.payload_bytes);
  header.payload_checksum = ComputeChecksum({payload, header.GetEnvelopeBytes()}, start_lsn);
  header.header_checksum = ComputeHeaderChecksum(header, volume_id);
  Store<LogChunkHeader>(chunk.data(), header);
  return chunk;
}

std::optional<LogChunkHeader> ParseLogChunkHeader(std::string_view bytes, VolumeId volume_id, Lsn start_lsn) {
  if (bytes.size() < sizeof(LogChunkHeader)) return std::nullopt;
  const auto header = Load<LogChunkHeader>(bytes.data());
  if (header.header_checksum != ComputeHeaderChecksum(header, volume_id) || header.start_lsn != start_lsn ||
      !CheckFileFormat("a log chunk", {header.format_version, header.flags}).ok()) {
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
  return keys.OpenEnvelope(header->key_id, start_lsn, envelope, buffer);
}

}  // namespace tusker::storage
