// Links: storage_protocol
//
// The input is a request for many pages, its reply, and one piece with a valid checksum.
#include "common/check.h"
#include "storage_protocol/page_batch.h"
#include "storage_protocol/page_piece.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kLineageId = 1;
constexpr page::PageId kPageId = 2;

void CheckPiece(std::string_view piece) {
  std::string image(page::kPageBytes, '\0');
  const uint32_t checksum = ComputePieceChecksum(piece, kLineageId, kPageId);
  TUSKER_CHECK(!DecodeCompressedPage({piece, checksum + 1}, kLineageId, kPageId, image.data()));
  std::ignore = DecodeCompressedPage({piece, checksum}, kLineageId, kPageId, image.data());
}

void CheckRoundTrip(std::string image) {
  image.resize(page::kPageBytes);
  std::string pieces[2];
  AppendLz4Piece(pieces[0], /*is_image=*/true, image);
  AppendZstdImage(pieces[1], image.data());
  for (const std::string& piece : pieces) {
    std::string decoded(page::kPageBytes, 'x');
    const CompressedPage page{piece, ComputePieceChecksum(piece, kLineageId, kPageId)};
    TUSKER_CHECK(DecodeCompressedPage(page, kLineageId, kPageId, decoded.data()) && decoded == image);
  }
}

}  // namespace
}  // namespace tusker::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker::storage;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  if (const auto request = tusker::Decode<GetPageBatchRequest>(input); request && request->IsValid())
    TUSKER_CHECK(tusker::Decode<GetPageBatchRequest>(tusker::Encode(*request))->page_ids ==
                 request->page_ids);
  if (const auto reply = tusker::Decode<GetPageBatchReply>(input)) {
    for (const CompressedPage& page : reply->pages) CheckPiece(page.piece);
  }
  CheckPiece(input);
  CheckRoundTrip(std::string(input));
  return 0;
}
