#include "storage/runs/run_entry.h"

#include "storage_protocol/page_piece.h"

namespace tusker::storage {

void AppendImagePiece(std::string& pieces, const Block& image, Compression compression) {
  if (compression == Compression::kDense) return AppendZstdImage(pieces, image.bytes);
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
    if (!reader.IsValid()) return false;
    if (piece.is_image) {
      if (!DecodeImagePiece(piece, image.bytes)) return false;
      continue;
    }
    const std::optional<std::string_view> decoded = DecodePiece(piece, buffer);
    if (!decoded.has_value()) return false;
    ByteReader delta_reader(*decoded);
    PageDelta delta{.page_id = page_id, .base_lsn = delta_reader.ReadVarint()};
    delta.end_lsn = delta.base_lsn + delta_reader.ReadVarint();
    delta.records = delta_reader.GetRemaining();
    if (!delta_reader.IsValid() || !ApplyDelta(image.bytes, delta)) return false;
  }
  return true;
}

}  // namespace tusker::storage
