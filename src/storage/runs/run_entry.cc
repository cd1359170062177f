#include "storage/runs/run_entry.h"

#include <lz4.h>
#include <zstd.h>

#include "common/check.h"
#include "storage/runs/tree_transform.h"

namespace tusker::storage {
namespace {

// The values are part of the format. The last two are only for images.
enum class Codec : uint8_t { kNone = 0, kLz4 = 1, kZstd = 2, kZstdAfterTreeTransform = 3 };

// Shorter pieces gain too little for the codec's fixed cost.
constexpr size_t kMinCompressedBytes = 1024;
// See journal/storage-run-files.md.
constexpr int kLz4Acceleration = 8;
constexpr int kZstdLevel = 1;
// Of the LZ4 block format. It bounds the allocation for a malformed length.
constexpr uint64_t kMaxCompressionRatio = 255;

struct Piece {
  bool is_image = false;
  Codec codec = Codec::kNone;
  uint64_t decoded_bytes = 0;
  std::string_view stored;
};

void AppendPiece(std::string& pieces, const Piece& piece) {
  AppendVarint(pieces,
               piece.decoded_bytes << 4 | static_cast<uint64_t>(piece.codec) << 1 | (piece.is_image ? 1 : 0));
  AppendLengthPrefixed(pieces, piece.stored);
}

bool IsZstd(Codec codec) { return codec == Codec::kZstd || codec == Codec::kZstdAfterTreeTransform; }

void AppendZstdImage(std::string& pieces, const Block& image) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  TUSKER_CHECK(context != nullptr);
  Block transformed;
  const bool is_transformed = TransformTreePage(image, transformed);
  char stored[ZSTD_COMPRESSBOUND(sizeof(Block))];
  const size_t stored_bytes =
      ZSTD_compressCCtx(context.get(), stored, sizeof stored,
                        is_transformed ? transformed.bytes : image.bytes, sizeof image, kZstdLevel);
  TUSKER_CHECK(ZSTD_isError(stored_bytes) == 0);
  AppendPiece(pieces, {true,
                       is_transformed ? Codec::kZstdAfterTreeTransform : Codec::kZstd,
                       sizeof image,
                       {stored, stored_bytes}});
}

bool DecodeZstdImage(const Piece& piece, Block& image) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  TUSKER_CHECK(context != nullptr);
  return ZSTD_decompressDCtx(context.get(), image.bytes, sizeof image, piece.stored.data(),
                             piece.stored.size()) == sizeof image &&
         (piece.codec == Codec::kZstd || RestoreTreePage(image));
}

void AppendLz4Piece(std::string& pieces, bool is_image, std::string_view decoded) {
  Piece piece{is_image, Codec::kNone, decoded.size(), decoded};
  std::unique_ptr<char[]> buffer;
  if (decoded.size() >= kMinCompressedBytes && decoded.size() <= LZ4_MAX_INPUT_SIZE) {
    const int decoded_bytes = static_cast<int>(decoded.size());
    buffer = std::make_unique_for_overwrite<char[]>(decoded.size());
    const int stored_bytes =
        LZ4_compress_fast(decoded.data(), buffer.get(), decoded_bytes, decoded_bytes, kLz4Acceleration);
    if (stored_bytes > 0) {
      piece.codec = Codec::kLz4;
      piece.stored = std::string_view(buffer.get(), stored_bytes);
    }
  }
  AppendPiece(pieces, piece);
}

Piece ReadPiece(ByteReader& reader) {
  const uint64_t header = reader.ReadVarint();
  return {(header & 1) != 0, static_cast<Codec>(header >> 1 & 7), header >> 4, reader.ReadLengthPrefixed()};
}

// The result points into `piece` or `buffer`.
std::optional<std::string_view> DecodePiece(const Piece& piece, std::string& buffer) {
  if (piece.codec == Codec::kNone && piece.decoded_bytes == piece.stored.size()) return piece.stored;
  if (piece.codec != Codec::kLz4 || piece.stored.size() > piece.decoded_bytes ||
      piece.decoded_bytes >
          std::min<uint64_t>(LZ4_MAX_INPUT_SIZE, kMaxCompressionRatio * piece.stored.size()))
    return std::nullopt;
  buffer.resize(piece.decoded_bytes);
  const int decoded_bytes =
      LZ4_decompress_safe(piece.stored.data(), buffer.data(), static_cast<int>(piece.stored.size()),
                          static_cast<int>(buffer.size()));
  if (decoded_bytes != std::ssize(buffer)) return std::nullopt;
  return buffer;
}

}  // namespace

void AppendImagePiece(std::string& pieces, const Block& image, Compression compression) {
  if (compression == Compression::kDense) return AppendZstdImage(pieces, image);
  AppendLz4Piece(pieces, /*is_image=*/true, image.GetView());
}

bool AppendDeltaPiece(std::string& pieces, std::span<const LoggedRecord> records) {
  const page::Lsn base_lsn = records.front().redo.previous_lsn;
  size_t max_bytes = kMaxDeltaHeaderBytes;
  for (const LoggedRecord& record : records) max_bytes += 2 * kMaxVarintBytes + record.redo.body.size();
  std::string delta;
  delta.reserve(max_bytes);
  AppendVarint(delta, base_lsn);
  AppendVarint(delta, records.back().lsn - base_lsn);
  if (!AppendDeltaRecords(delta, base_lsn, records)) return false;
  AppendLz4Piece(pieces, /*is_image=*/false, delta);
  return true;
}

bool IsDenseImage(std::string_view pieces) {
  ByteReader reader(pieces);
  return IsZstd(ReadPiece(reader).codec) && reader.IsAtEnd();
}

uint64_t CountDeltaBytes(std::string_view pieces) {
  uint64_t byte_count = 0;
  for (ByteReader reader(pieces); !reader.IsAtEnd();) {
    if (const Piece piece = ReadPiece(reader); !piece.is_image) byte_count += piece.decoded_bytes;
  }
  return byte_count;
}

bool ApplyPieces(std::string_view pieces, page::PageId page_id, Block& image) {
  std::string buffer;
  for (ByteReader reader(pieces); !reader.IsAtEnd();) {
    const Piece piece = ReadPiece(reader);
    if (piece.is_image && IsZstd(piece.codec)) {
      if (!DecodeZstdImage(piece, image)) return false;
      continue;
    }
    const std::optional<std::string_view> decoded = DecodePiece(piece, buffer);
    if (!reader.IsValid() || !decoded.has_value()) return false;
    if (piece.is_image) {
      if (decoded->size() != sizeof image.bytes) return false;
      decoded->copy(image.bytes, sizeof image.bytes);
      continue;
    }
    ByteReader delta_reader(*decoded);
    PageDelta delta{.page_id = page_id, .base_lsn = delta_reader.ReadVarint()};
    delta.end_lsn = delta.base_lsn + delta_reader.ReadVarint();
    delta.records = delta_reader.GetRemaining();
    if (!delta_reader.IsValid() || !ApplyDelta(image.bytes, delta)) return false;
  }
  return true;
}

}  // namespace tusker::storage
