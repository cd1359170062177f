#include "storage/runs/tree_transform.h"

#include <optional>

#include "page/slotted_page.h"

namespace tusker::storage {
namespace {

using page::SlottedPage;

size_t GetSlotsEndOffset(const Block& image) {
  return SlottedPage::kSlotsOffset + SlottedPage(image.bytes).GetCellCount() * SlottedPage::kSlotBytes;
}

std::optional<std::string_view> FindKey(const Block& image, size_t cell_offset) {
  const size_t key_offset = cell_offset + SlottedPage::kCellHeaderBytes;
  if (key_offset > sizeof image) return std::nullopt;
  const size_t key_bytes = Load<uint16_t>(image.bytes + cell_offset);
  if (key_offset + key_bytes > sizeof image) return std::nullopt;
  return std::string_view(image.bytes + key_offset, key_bytes);
}

}  // namespace

bool TransformTreePage(const Block& image, Block& transformed) {
  const size_t end_offset = GetSlotsEndOffset(image);
  if (page::GetPageType(image.bytes) != page::PageType::kTree || end_offset > sizeof image) return false;
  transformed = image;
  uint16_t previous_cell_offset = 0;
  std::string_view previous_key;
  for (size_t offset = SlottedPage::kSlotsOffset; offset < end_offset; offset += SlottedPage::kSlotBytes) {
    const auto cell_offset = Load<uint16_t>(image.bytes + offset);
    Store<uint16_t>(transformed.bytes + offset, cell_offset - previous_cell_offset);
    const std::optional<std::string_view> key = FindKey(image, cell_offset);
    if (!key.has_value()) return false;
    char* const output = transformed.bytes + (key->data() - image.bytes);
    for (size_t index = 0; index < std::min(key->size(), previous_key.size()); ++index) {
      output[index] = static_cast<char>((*key)[index] - previous_key[index]);
      if (output[index] != 0) break;
    }
    previous_cell_offset = cell_offset;
    previous_key = *key;
  }
  // Cells that overlap each other or the slots do not survive.
  Block restored = transformed;
  return RestoreTreePage(restored) && restored.GetView() == image.GetView();
}

bool RestoreTreePage(Block& image) {
  const size_t end_offset = GetSlotsEndOffset(image);
  if (end_offset > sizeof image) return false;
  uint16_t cell_offset = 0;
  std::string_view previous_key;
  for (size_t offset = SlottedPage::kSlotsOffset; offset < end_offset; offset += SlottedPage::kSlotBytes) {
    cell_offset += Load<uint16_t>(image.bytes + offset);
    Store<uint16_t>(image.bytes + offset, cell_offset);
    const std::optional<std::string_view> key = FindKey(image, cell_offset);
    if (!key.has_value()) return false;
    char* const output = image.bytes + (key->data() - image.bytes);
    for (size_t index = 0; index < std::min(key->size(), previous_key.size()); ++index) {
      const char difference = output[index];
      output[index] = static_cast<char>(difference + previous_key[index]);
      if (difference != 0) break;
    }
    previous_key = *key;
  }
  return true;
}

}  // namespace tusker::storage
