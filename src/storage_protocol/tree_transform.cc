#include "storage_protocol/tree_transform.h"

#include <cstring>
#include <optional>

#include "page/slotted_page.h"

namespace tusker::storage {
namespace {

using page::SlottedPage;

size_t GetSlotsEndOffset(const char* image) {
  return SlottedPage::kSlotsOffset + SlottedPage(image).GetCellCount() * SlottedPage::kSlotBytes;
}

std::optional<std::string_view> FindKey(const char* image, size_t cell_offset) {
  const size_t key_offset = cell_offset + SlottedPage::kCellHeaderBytes;
  if (key_offset > page::kPageBytes) return std::nullopt;
  const size_t key_bytes = Load<uint16_t>(image + cell_offset);
  if (key_offset + key_bytes > page::kPageBytes) return std::nullopt;
  return std::string_view(image + key_offset, key_bytes);
}

}  // namespace

bool TransformTreePage(const char* image, char* transformed) {
  const size_t end_offset = GetSlotsEndOffset(image);
  if (page::GetPageType(image) != page::PageType::kTree || end_offset > page::kPageBytes) return false;
  std::memcpy(transformed, image, page::kPageBytes);
  uint16_t previous_cell_offset = 0;
  std::string_view previous_key;
  for (size_t offset = SlottedPage::kSlotsOffset; offset < end_offset; offset += SlottedPage::kSlotBytes) {
    const auto cell_offset = Load<uint16_t>(image + offset);
    Store<uint16_t>(transformed + offset, cell_offset - previous_cell_offset);
    const std::optional<std::string_view> key = FindKey(image, cell_offset);
    if (!key.has_value()) return false;
    char* const output = transformed + (key->data() - image);
    for (size_t index = 0; index < std::min(key->size(), previous_key.size()); ++index) {
      output[index] = static_cast<char>((*key)[index] - previous_key[index]);
      if (output[index] != 0) break;
    }
    previous_cell_offset = cell_offset;
    previous_key = *key;
  }
  // Cells that overlap each other or the slots do not survive.
  char restored[page::kPageBytes];
  std::memcpy(restored, transformed, sizeof restored);
  return RestoreTreePage(restored) && std::memcmp(restored, image, sizeof restored) == 0;
}

bool RestoreTreePage(char* image) {
  const size_t end_offset = GetSlotsEndOffset(image);
  if (end_offset > page::kPageBytes) return false;
  uint16_t cell_offset = 0;
  std::string_view previous_key;
  for (size_t offset = SlottedPage::kSlotsOffset; offset < end_offset; offset += SlottedPage::kSlotBytes) {
    cell_offset += Load<uint16_t>(image + offset);
    Store<uint16_t>(image + offset, cell_offset);
    const std::optional<std::string_view> key = FindKey(image, cell_offset);
    if (!key.has_value()) return false;
    char* const output = image + (key->data() - image);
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
