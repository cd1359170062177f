#include "page/compression.h"

#include <zstd.h>

#include <memory>

#include "common/check.h"
#include "common/encoding.h"

namespace tusker::page {
namespace {

// See journal/storage-compression.md.
constexpr int kZstdLevel = 1;

thread_local std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compression_context(nullptr, ZSTD_freeCCtx);
thread_local std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompression_context(nullptr,
                                                                                        ZSTD_freeDCtx);

}  // namespace

size_t CompressZstd(std::string_view source, std::span<char> destination) {
  auto& context = compression_context;
  if (context == nullptr) context.reset(ZSTD_createCCtx());
  TUSKER_CHECK(context != nullptr);
  const size_t byte_count = ZSTD_compressCCtx(context.get(), destination.data(), destination.size(),
                                              source.data(), source.size(), kZstdLevel);
  return ZSTD_isError(byte_count) != 0 ? 0 : byte_count;
}

bool DecompressZstd(std::string_view source, std::span<char> destination) {
  auto& context = decompression_context;
  if (context == nullptr) context.reset(ZSTD_createDCtx());
  TUSKER_CHECK(context != nullptr);
  // One frame of the current format, so that no input reaches the library's decoders of legacy formats.
  if (ByteReader(source).Read<uint32_t>() != ZSTD_MAGICNUMBER ||
      ZSTD_findFrameCompressedSize(source.data(), source.size()) != source.size())
    return false;
  return ZSTD_decompressDCtx(context.get(), destination.data(), destination.size(), source.data(),
                             source.size()) == destination.size();
}

void ReleaseZstdContexts() {
  compression_context.reset();
  decompression_context.reset();
}

}  // namespace tusker::page
