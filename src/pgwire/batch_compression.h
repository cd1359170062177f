// LZ4 for the batches that a compute sends to a gateway which has asked for it in its LinkHello.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tusker::pgwire {

// The message type. Its payload is the length of a kLinkBatch in 4 bytes, and then that batch as an LZ4 block.
inline constexpr uint16_t kCompressedLinkBatch = 102;

// Returns nothing if the batch is better sent as it is.
std::optional<std::string> CompressBatch(std::string_view batch);
// Returns nothing if `payload` is malformed.
std::optional<std::string> DecompressBatch(std::string_view payload);

}  // namespace tusker::pgwire
