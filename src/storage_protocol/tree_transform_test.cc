#include "storage_protocol/tree_transform.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "page/operation.h"
#include "page/slotted_page.h"
#include "storage_protocol/page_piece.h"

namespace tusker::storage {
namespace {

struct Block {
  char bytes[page::kPageBytes];
};

Block MakeLeaf() {
  Block image{};
  image.bytes[page::kTypeOffset] = static_cast<char>(page::PageType::kTree);
  page::SlottedPageEditor editor(image.bytes);
  editor.Initialize(0);
  for (size_t slot = 0; slot < 400; ++slot)
    EXPECT_TRUE(editor.InsertCell(slot, fmt::format("{:08}", 7000 + slot), "free", false));
  return image;
}

size_t EncodeAndCheckImage(const Block& image) {
  std::string pieces;
  AppendZstdImage(pieces, image.bytes);
  Block decoded{};
  ByteReader reader(pieces);
  EXPECT_TRUE(DecodeImagePiece(ReadPiece(reader), decoded.bytes) &&
              std::ranges::equal(decoded.bytes, image.bytes));
  return pieces.size();
}

TEST(TreeTransformTest, AscendingKeysCompressBetter) {
  Block image = MakeLeaf();
  const size_t transformed_bytes = EncodeAndCheckImage(image);
  image.bytes[page::kTypeOffset] = static_cast<char>(page::PageType::kRaw);
  EXPECT_LT(2 * transformed_bytes, EncodeAndCheckImage(image));
}

TEST(TreeTransformTest, APageWithAnySlotValueIsStoredExactly) {
  Block image = MakeLeaf();
  size_t refused_count = 0;
  for (uint16_t cell_offset = 0; cell_offset < 8400; cell_offset += 13) {
    Store<uint16_t>(image.bytes + page::SlottedPage::kSlotsOffset + 20, cell_offset);
    EncodeAndCheckImage(image);
    Block transformed;
    refused_count += TransformTreePage(image.bytes, transformed.bytes) ? 0 : 1;
  }
  EXPECT_GT(refused_count, 0);
}

}  // namespace
}  // namespace tusker::storage
