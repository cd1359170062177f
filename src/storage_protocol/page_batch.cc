#include "storage_protocol/page_batch.h"

#include <algorithm>

#include "common/checksum.h"
#include "storage_protocol/page_piece.h"

namespace tusker::storage {

bool GetPageBatchRequest::IsValid() const {
  return !page_ids.empty() && page_ids.size() <= kMaxBatchPageCount && std::ranges::is_sorted(page_ids);
}

uint32_t ComputePieceChecksum(std::string_view piece, uint64_t lineage_id, page::PageId page_id) {
  return ComputeChecksum(piece, HashInteger(HashInteger(lineage_id) + page_id));
}

bool DecodeCompressedPage(const CompressedPage& page, uint64_t lineage_id, page::PageId page_id,
                          char* image) {
  if (page.checksum != ComputePieceChecksum(page.piece, lineage_id, page_id)) return false;
  ByteReader reader(page.piece);
  const Piece piece = ReadPiece(reader);
  return reader.IsValid() && reader.IsAtEnd() && DecodeImagePiece(piece, image);
}

}  // namespace tusker::storage
