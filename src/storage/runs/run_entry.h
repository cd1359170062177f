// What a run file stores of one page:
//
//   entry: pieces, oldest first, as one sealed block. See storage_protocol/page_piece.h.
//
// A decoded piece is a page's image, or a delta: varint base LSN, varint end LSN - base LSN, and records as
// in pages/delta_block.h. Only the first piece can be an image. So entries merge by concatenating their
// pieces, without decompression.
#pragma once

#include "storage/pages/delta_block.h"

namespace tusker::storage {

// The first three values are part of the format.
enum class RunEntryKind : uint8_t {
  kDeltas = 0,
  kImage = 1,    // Possibly followed by deltas. It makes the page's older entries obsolete, as does kBlank.
  kBlank = 2,    // The page has only an LSN, and the entry has no bytes.
  kUnknown = 3,  // The index is unreadable here, so the file may have an entry of the page.
};

struct RunEntry {
  page::PageId page_id = 0;
  RunEntryKind kind = RunEntryKind::kUnknown;
  page::Lsn lsn = 0;  // The highest of its pieces.
  uint64_t offset = 0;
  uint64_t byte_count = 0;

  bool operator==(const RunEntry&) const = default;
};

// kDense takes about half of the space and six times the CPU time. The values are part of the format.
enum class Compression : uint8_t { kFast = 0, kDense = 1 };

void AppendImagePiece(std::string& pieces, const Block& image, Compression compression);
// Returns false unless each of `records`, which must not be empty, continues its predecessor.
[[nodiscard]] bool AppendDeltaPiece(std::string& pieces, std::span<const LoggedRecord> records);

// `pieces` may be any bytes in these three.
// Whether they are just one image, with Compression::kDense.
bool IsDenseImage(std::string_view pieces);
// The decoded length of the deltas.
uint64_t CountDeltaBytes(std::string_view pieces);
// An image replaces `image`, and deltas skip the records that it includes. Returns false if a piece is
// malformed or does not apply.
[[nodiscard]] bool ApplyPieces(std::string_view pieces, page::PageId page_id, Block& image);

}  // namespace tusker::storage
