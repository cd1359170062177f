#include "page/slotted_page.h"

#include <algorithm>
#include <cstring>

namespace tusker::page {

void SlottedPageEditor::Initialize(uint8_t level) {
  StoreField(kHeapStartOffset, kPageBytes);
  Store<uint8_t>(mutable_page_ + kLevelOffset, level);
}

bool SlottedPageEditor::HasValidHeader() const {
  const size_t heap_start = LoadField(kHeapStartOffset);
  return GetPageType(mutable_page_) == PageType::kTree &&
         GetSlotOffset(LoadField(kCellCountOffset)) <= heap_start &&
         heap_start + LoadField(kGarbageOffset) <= kPageBytes;
}

size_t SlottedPageEditor::GetValidatedCellBytes(size_t slot) const {
  const size_t offset = GetCellOffset(slot);
  if (offset < LoadField(kHeapStartOffset) || offset + kCellHeaderBytes > kPageBytes) return 0;
  const size_t cell_bytes = kCellHeaderBytes + LoadMasked(offset) + LoadMasked(offset + 2);
  return offset + cell_bytes <= kPageBytes ? cell_bytes : 0;
}

bool SlottedPageEditor::CompactHeap() {
  char heap[kPageBytes];
  const size_t cell_count = GetCellCount();
  size_t heap_start = kPageBytes;
  for (size_t slot = 0; slot < cell_count; ++slot) {
    const size_t cell_bytes = GetValidatedCellBytes(slot);
    if (cell_bytes == 0 || GetSlotOffset(cell_count) + cell_bytes > heap_start) return false;
    heap_start -= cell_bytes;
    std::memcpy(heap + heap_start, mutable_page_ + GetCellOffset(slot), cell_bytes);
    StoreField(GetSlotOffset(slot), heap_start);
  }
  std::memcpy(mutable_page_ + heap_start, heap + heap_start, kPageBytes - heap_start);
  StoreField(kHeapStartOffset, heap_start);
  StoreField(kGarbageOffset, 0);
  return true;
}

bool SlottedPageEditor::AddCell(size_t slot, std::string_view key, std::string_view value,
                                bool has_overflow) {
  const size_t cell_count = GetCellCount();
  const size_t stored_bytes = GetStoredBytes(key.size(), value.size());
  if (slot > cell_count) return false;
  if (stored_bytes > GetContiguousFreeBytes() &&
      (!CompactHeap() || stored_bytes > GetContiguousFreeBytes())) {
    return false;
  }
  const size_t offset = LoadField(kHeapStartOffset) - (stored_bytes - kSlotBytes);
  StoreField(offset, key.size());
  StoreField(offset + 2, value.size() | (has_overflow ? kOverflowFlag : 0));
  char* content = mutable_page_ + offset + kCellHeaderBytes;
  value.copy(content + key.copy(content, key.size()), value.size());
  std::memmove(mutable_page_ + GetSlotOffset(slot + 1), mutable_page_ + GetSlotOffset(slot),
               (cell_count - slot) * kSlotBytes);
  StoreField(GetSlotOffset(slot), offset);
  StoreField(kHeapStartOffset, offset);
  StoreField(kCellCountOffset, cell_count + 1);
  return true;
}

bool SlottedPageEditor::InsertCell(size_t slot, std::string_view key, std::string_view value,
                                   bool has_overflow) {
  if (!AddCell(slot, key, value, has_overflow)) return false;
  const size_t run_length = std::min<size_t>(GetAscendingRunLength(slot) + 1, UINT8_MAX);
  Store<uint8_t>(mutable_page_ + kRunLengthOffset, static_cast<uint8_t>(run_length));
  StoreField(kNextSlotOffset, slot + 1);
  return true;
}

bool SlottedPageEditor::EraseCells(size_t slot, size_t cell_count) {
  const size_t old_cell_count = GetCellCount();
  const size_t end_slot = slot + cell_count;
  if (end_slot > old_cell_count) return false;
  size_t garbage_bytes = LoadField(kGarbageOffset);
  for (size_t index = slot; index < end_slot; ++index) {
    const size_t cell_bytes = GetValidatedCellBytes(index);
    if (cell_bytes == 0) return false;
    garbage_bytes += cell_bytes;
  }
  std::memmove(mutable_page_ + GetSlotOffset(slot), mutable_page_ + GetSlotOffset(end_slot),
               (old_cell_count - end_slot) * kSlotBytes);
  StoreField(kGarbageOffset, garbage_bytes);
  StoreField(kCellCountOffset, old_cell_count - cell_count);
  return true;
}

bool SlottedPageEditor::SpliceValue(size_t slot, size_t offset, size_t removed_bytes,
                                    std::string_view bytes) {
  if (slot >= GetCellCount() || GetValidatedCellBytes(slot) == 0) return false;
  const Cell cell = GetCell(slot);
  if (offset + removed_bytes > cell.value.size()) return false;
  const std::string_view suffix = cell.value.substr(offset + removed_bytes);
  const size_t value_bytes = offset + bytes.size() + suffix.size();

  if (bytes.size() <= removed_bytes) {
    const size_t cell_offset = GetCellOffset(slot);
    char* destination = mutable_page_ + cell_offset + kCellHeaderBytes + cell.key.size() + offset;
    bytes.copy(destination, bytes.size());
    if (bytes.size() == removed_bytes) return true;
    std::memmove(destination + bytes.size(), suffix.data(), suffix.size());
    StoreField(cell_offset + 2, value_bytes | (cell.has_overflow ? kOverflowFlag : 0));
    StoreField(kGarbageOffset, LoadField(kGarbageOffset) + removed_bytes - bytes.size());
    return true;
  }

  char content[kPageBytes];
  if (cell.key.size() + value_bytes > sizeof content) return false;
  char* value = content + cell.key.copy(content, cell.key.size());
  cell.value.copy(value, offset);
  suffix.copy(value + offset + bytes.copy(value + offset, bytes.size()), suffix.size());
  return EraseCells(slot, 1) &&
         AddCell(slot, {content, cell.key.size()}, {value, value_bytes}, cell.has_overflow);
}

}  // namespace tusker::page
