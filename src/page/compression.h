// zstd at its fastest positive level, for pages and frames of the log. Each thread has its own contexts, and
// nothing here parks.
#pragma once

#include <span>
#include <string_view>

namespace tusker::page {

// Returns the length of the result, or zero if `destination` is too short for it.
size_t CompressZstd(std::string_view source, std::span<char> destination);
// `source` may be any bytes. Returns false unless they decode to exactly the length of `destination`.
[[nodiscard]] bool DecompressZstd(std::string_view source, std::span<char> destination);
// Frees the calling thread's contexts. Its next call creates them again.
void ReleaseZstdContexts();

}  // namespace tusker::page
