#include "storage_protocol/frame_codec.h"

#include "common/encoding.h"
#include "page/compression.h"

namespace tusker::storage {

// Each of six nodes spends CPU time on the decompression.
constexpr size_t kMinSavingDivisor = 8;

std::string CompressFrame(std::string_view frame) {
  std::string compressed;
  AppendVarint(compressed, frame.size());
  const size_t header_bytes = compressed.size();
  const size_t max_bytes = frame.size() - frame.size() / kMinSavingDivisor;
  if (frame.size() > kMaxDecodedFrameBytes || max_bytes <= header_bytes) return {};
  compressed.resize(max_bytes);
  const size_t byte_count = page::CompressZstd(frame, std::span(compressed).subspan(header_bytes));
  return byte_count == 0 ? std::string() : compressed.substr(0, header_bytes + byte_count);
}

bool DecompressFrame(std::string_view compressed, std::string& output, size_t spare_bytes) {
  ByteReader reader(compressed);
  const uint64_t frame_bytes = reader.ReadVarint();
  if (!reader.IsValid() || frame_bytes == 0 || frame_bytes > kMaxDecodedFrameBytes) return false;
  output.reserve(output.size() + frame_bytes + spare_bytes);
  output.resize(output.size() + frame_bytes);
  return page::DecompressZstd(reader.GetRemaining(), std::span(output).last(frame_bytes));
}

}  // namespace tusker::storage
