#include "page/compression.h"

#include <zstd.h>

#include <memory>

#include "common/check.h"
#include "common/encoding.h"

namespace tusker::page {

// See journal/storage-compression.md.
constexpr int kZstdLevel = 1;

size_t CompressZstd(std::string_view source, std::span<char> destination) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  TUSKER_CHECK(context != nullptr);
  const size_t byte_count = ZSTD_compressCCtx(context.get(), destination.data(), destination.size(),
                                              source.data(), source.size(), kZstdLevel);
  return ZSTD_isError(byte_count) != 0 ? 0 : byte_count;
}

bool DecompressZstd(std::string_view source, std::span<char> destination) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  TUSKER_CHECK(context != nullptr);
  // One frame of the current format, so that no input reaches the library's decoders of legacy formats.
  if (ByteReader(source).Read<uint32_t>() != ZSTD_MAGICNUMBER ||
      ZSTD_findFrameCompressedSize(source.data(), source.size()) != source.size())
    return false;
  return ZSTD_decompressDCtx(context.get(), destination.data(), destination.size(), source.data(),
                             source.size()) == destination.size();
}

}  // namespace tusker::page
