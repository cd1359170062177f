#include "pgwire/batch_compression.h"

#include <lz4.h>

#include "common/encoding.h"
#include "common/units.h"

namespace tusker::pgwire {
namespace {

// A smaller batch fits in one packet anyway. A larger one holds a large value, of which no further copy is
// accounted for.
constexpr size_t kMinBatchBytes = 1 * kKiB;
constexpr size_t kMaxBatchBytes = 256 * kKiB;

}  // namespace

std::optional<std::string> CompressBatch(std::string_view batch) {
  if (batch.size() < kMinBatchBytes || batch.size() > kMaxBatchBytes) return std::nullopt;
  const int batch_bytes = static_cast<int>(batch.size());
  // LZ4 gives up if the result does not fit.
  const int max_block_bytes = batch_bytes * 7 / 8;
  std::string payload(sizeof(uint32_t) + max_block_bytes, '\0');
  Store<uint32_t>(payload.data(), batch_bytes);
  const int block_bytes = LZ4_compress_default(batch.data(), &payload[sizeof(uint32_t)], batch_bytes, max_block_bytes);
  if (block_bytes == 0) return std::nullopt;
  payload.resize(sizeof(uint32_t) + block_bytes);
  return payload;
}

std::optional<std::string> DecompressBatch(std::string_view payload) {
  ByteReader reader(payload);
  const auto batch_bytes = reader.Read<uint32_t>();
  if (!reader.IsValid() || batch_bytes > kMaxBatchBytes || payload.size() > kMaxBatchBytes) return std::nullopt;
  const std::string_view block = reader.GetRemaining();
  std::string batch(batch_bytes, '\0');
  const int result_bytes = LZ4_decompress_safe(block.data(), batch.data(), static_cast<int>(block.size()), static_cast<int>(batch_bytes));
  if (result_bytes != std::ssize(batch)) return std::nullopt;
  return batch;
}

}  // namespace tusker::pgwire
