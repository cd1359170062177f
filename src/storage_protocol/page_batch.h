// The request for many pages at once, which bulk reads use. docs/storage.md has the protocol.
#pragma once

#include <string>
#include <vector>

#include "page/page.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

// The first rpc::Channel::GetPeerVersion whose nodes answer a GetPageBatchRequest.
inline constexpr uint16_t kPageBatchPeerVersion = 6;
inline constexpr size_t kMaxBatchPageCount = 64;

struct CompressedPage {
  // One image piece (see page_piece.h). Empty if the node cannot serve this page.
  std::string_view piece;
  uint32_t checksum = 0;  // See ComputePieceChecksum. The checksum field in the image is meaningless.
  TUSKER_FIELDS(piece, checksum)
};

struct GetPageBatchReply {
  std::vector<CompressedPage> pages;  // In the order of the request.
  TUSKER_FIELDS(pages)
};

// Like a GetPageRequest for each page. A node serves only the pages that it stores, and forwards nothing.
struct GetPageBatchRequest {
  static constexpr uint16_t kType = 22;

  VolumeId volume_id = 0;
  Epoch epoch;
  Lsn min_lsn = 0;
  std::vector<page::PageId> page_ids;  // Ascending, and 1 to kMaxBatchPageCount of them.
  TUSKER_FIELDS(volume_id, epoch, min_lsn, page_ids)

  bool IsValid() const;
};

// Like a page's checksum, it covers both ids.
uint32_t ComputePieceChecksum(std::string_view piece, uint64_t lineage_id, page::PageId page_id);

// Writes page::kPageBytes bytes to `image`. `page` may be any bytes. Returns false unless it is an intact
// image of that page.
[[nodiscard]] bool DecodeCompressedPage(const CompressedPage& page, uint64_t lineage_id, page::PageId page_id,
                                        char* image);

}  // namespace tusker::storage
