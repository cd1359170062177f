// A compressed frame is its decoded length as a varint, and then one zstd frame. The writer compresses a
// frame once. Nodes write those bytes to their journal and their retained log. LSNs count decoded bytes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tusker::storage {

// The first rpc::Channel::GetPeerVersion whose nodes accept compressed frames and page::kImageRedoVersion.
inline constexpr uint16_t kCompressionPeerVersion = 6;
// Bounds the memory that a malformed length can take.
inline constexpr size_t kMaxDecodedFrameBytes = size_t{1} << 20;

// The result is empty if it would save less than an eighth, or if `frame` exceeds kMaxDecodedFrameBytes.
std::string CompressFrame(std::string_view frame);
// Appends the frame to `output`, and leaves `spare_bytes` of capacity after it. `compressed` may be any
// bytes. After a failure, the appended bytes are unspecified.
[[nodiscard]] bool DecompressFrame(std::string_view compressed, std::string& output, size_t spare_bytes = 0);

}  // namespace tusker::storage
