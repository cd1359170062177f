#include "storage_protocol/page_piece.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>

#include "common/check.h"
#include "page/compression.h"
#include "page/operation.h"
#include "storage_protocol/tree_transform.h"

namespace tusker::storage {
namespace {

// Shorter pieces gain too little for the codec's fixed cost.
constexpr size_t kMinCompressedBytes = 1024;
// See journal/storage-run-files.md.
constexpr int kLz4Acceleration = 8;
// Of the LZ4 block format. It bounds the allocation for a malformed length.
constexpr uint64_t kMaxCompressionRatio = 255;

void AppendPiece(std::string& pieces, const Piece& piece) {
  AppendVarint(pieces,
               piece.decoded_bytes << 4 | static_cast<uint64_t>(piece.codec) << 1 | (piece.is_image ? 1 : 0));
  AppendLengthPrefixed(pieces, piece.stored);
}

bool DecodeLoggedImage(const Piece& piece, char* image) {
  ByteReader reader(piece.stored);
  page::SetPageLsn(image, reader.ReadVarint());
  return reader.IsValid() && page::IsImageOperation(reader.GetRemaining()) &&
         page::ApplyOperations(image, reader.GetRemaining());
}

}  // namespace

void AppendZstdImage(std::string& pieces, const char* image) {
  char transformed[page::kPageBytes];
  const bool is_transformed = TransformTreePage(image, transformed);
  char stored[ZSTD_COMPRESSBOUND(page::kPageBytes)];
  const size_t stored_bytes =
      page::CompressZstd({is_transformed ? transformed : image, page::kPageBytes}, stored);
  TUSKER_CHECK(stored_bytes != 0);
  AppendPiece(pieces, {true,
                       is_transformed ? Codec::kZstdAfterTreeTransform : Codec::kZstd,
                       page::kPageBytes,
                       {stored, stored_bytes}});
}

void AppendLoggedImage(std::string& pieces, uint64_t lsn, std::string_view operation) {
  std::string stored;
  AppendVarint(stored, lsn);
  AppendPiece(pieces, {true, Codec::kImageOperation, page::kPageBytes, stored.append(operation)});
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

bool DecodeImagePiece(const Piece& piece, char* image) {
  if (!piece.is_image) return false;
  if (piece.codec == Codec::kImageOperation) return DecodeLoggedImage(piece, image);
  if (IsZstd(piece.codec)) {
    return page::DecompressZstd(piece.stored, {image, page::kPageBytes}) &&
           (piece.codec == Codec::kZstd || RestoreTreePage(image));
  }
  if (piece.decoded_bytes != page::kPageBytes || piece.stored.size() > page::kPageBytes) return false;
  if (piece.codec == Codec::kNone) return piece.stored.copy(image, page::kPageBytes) == page::kPageBytes;
  return piece.codec == Codec::kLz4 &&
         LZ4_decompress_safe(piece.stored.data(), image, static_cast<int>(piece.stored.size()),
                             page::kPageBytes) == page::kPageBytes;
}

}  // namespace tusker::storage
