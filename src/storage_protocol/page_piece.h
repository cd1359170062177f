// A compressed image or delta of a page. Run files store pieces, and bulk reads carry them to computes.
//
//   piece: varint (decoded length << 4 | codec << 1 | is image), varint stored length, stored bytes
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/encoding.h"

namespace tusker::storage {

// The values are part of the storage format and of the protocol. The last three are only for images.
enum class Codec : uint8_t {
  kNone = 0,
  kLz4 = 1,
  kZstd = 2,
  kZstdAfterTreeTransform = 3,
  kImageOperation = 4,  // The page's LSN as a varint, and a page::OperationCode::kImage from the log.
};

inline bool IsZstd(Codec codec) { return codec == Codec::kZstd || codec == Codec::kZstdAfterTreeTransform; }

struct Piece {
  bool is_image = false;
  Codec codec = Codec::kNone;
  uint64_t decoded_bytes = 0;
  std::string_view stored;
};

// Each `image` below points to page::kPageBytes bytes.
void AppendZstdImage(std::string& pieces, const char* image);
// `operation` must pass page::IsImageOperation. It is stored as the writer has compressed it.
void AppendLoggedImage(std::string& pieces, uint64_t lsn, std::string_view operation);
void AppendLz4Piece(std::string& pieces, bool is_image, std::string_view decoded);

// These accept any bytes.
Piece ReadPiece(ByteReader& reader);
// For a delta. The result points into `piece` or `buffer`.
std::optional<std::string_view> DecodePiece(const Piece& piece, std::string& buffer);
// Returns false unless `piece` is a well-formed image.
[[nodiscard]] bool DecodeImagePiece(const Piece& piece, char* image);

}  // namespace tusker::storage
