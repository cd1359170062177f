// The layout of a B+tree node: an array of slots that grows up, and a heap of cells that grows down.
//
//  16  uint16 cell count
//  18  uint16 offset of the heap's start
//  20  uint16 bytes in the heap that no cell uses
//  22  uint16 slot after the last inserted cell
//  24  uint8  number of consecutive inserts at that slot, saturating
//  25  uint8  level; leaves are 0
//  26  6 bytes reserved, zero
//  32  uint16 offset of each cell, in key order
//
// A cell is: uint16 key length, uint16 value length (top bit: has overflow), key, value.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "page/page.h"

namespace tusker::page {

struct Cell {
  std::string_view key;
  std::string_view value;
  bool has_overflow = false;
};

// Reads a node. Offsets and lengths are masked, so that on a page that is changing concurrently the results
// are arbitrary but lie within kMaxOverreadBytes of the page's start.
class SlottedPage {
 public:
  static constexpr size_t kSlotsOffset = 32;
  static constexpr size_t kSlotBytes = 2;
  static constexpr size_t kCellHeaderBytes = 4;
  static constexpr size_t kCapacityBytes = kPageBytes - kSlotsOffset;
  static constexpr size_t kMaxOverreadBytes = 4 * kPageBytes;

  // The share of kCapacityBytes that a cell and its slot take.
  static constexpr size_t GetStoredBytes(size_t key_bytes, size_t value_bytes) {
    return kSlotBytes + kCellHeaderBytes + key_bytes + value_bytes;
  }

  explicit SlottedPage(const char* page) : page_(page) {}

  size_t GetCellCount() const { return LoadMasked(kCellCountOffset); }
  size_t GetLevel() const { return Load<uint8_t>(page_ + kLevelOffset); }
  bool IsLeaf() const { return GetLevel() == 0; }
  // Includes the gaps in the heap, which an insert compacts when it needs them.
  size_t GetFreeBytes() const { return GetContiguousFreeBytes() + LoadField(kGarbageOffset); }
  size_t GetUsedBytes() const { return kCapacityBytes - GetFreeBytes(); }
  // How many of the latest inserts formed an ascending run that an insert at `slot` would continue.
  size_t GetAscendingRunLength(size_t slot) const {
    return slot == LoadField(kNextSlotOffset) ? Load<uint8_t>(page_ + kRunLengthOffset) : 0;
  }

  void PrefetchCell(size_t slot) const { __builtin_prefetch(page_ + GetCellOffset(slot)); }
  std::string_view GetKey(size_t slot) const {
    const size_t offset = GetCellOffset(slot);
    return {page_ + offset + kCellHeaderBytes, LoadMasked(offset)};
  }
  Cell GetCell(size_t slot) const {
    const size_t offset = GetCellOffset(slot);
    const char* key = page_ + offset + kCellHeaderBytes;
    const size_t key_bytes = LoadMasked(offset);
    const size_t value_field = LoadField(offset + 2);
    return {
        {key, key_bytes}, {key + key_bytes, value_field % kPageBytes}, (value_field & kOverflowFlag) != 0};
  }

 protected:
  static constexpr size_t kCellCountOffset = 16;
  static constexpr size_t kHeapStartOffset = 18;
  static constexpr size_t kGarbageOffset = 20;
  static constexpr size_t kNextSlotOffset = 22;
  static constexpr size_t kRunLengthOffset = 24;
  static constexpr size_t kLevelOffset = 25;
  static constexpr size_t kOverflowFlag = 0x8000;

  static constexpr size_t GetSlotOffset(size_t slot) { return kSlotsOffset + slot * kSlotBytes; }
  size_t LoadField(size_t offset) const { return Load<uint16_t>(page_ + offset); }
  size_t LoadMasked(size_t offset) const { return LoadField(offset) % kPageBytes; }
  size_t GetCellOffset(size_t slot) const { return LoadMasked(GetSlotOffset(slot)); }
  size_t GetContiguousFreeBytes() const {
    return LoadField(kHeapStartOffset) - GetSlotOffset(GetCellCount());
  }

 private:
  const char* page_;
};

// Changes a node, for ApplyOperations only. Each change requires HasValidHeader, and returns false if its
// arguments or the cells that it touches are out of bounds.
class SlottedPageEditor : public SlottedPage {
 public:
  explicit SlottedPageEditor(char* page) : SlottedPage(page), mutable_page_(page) {}

  // Requires a zeroed page.
  void Initialize(uint8_t level);
  bool HasValidHeader() const;

  bool InsertCell(size_t slot, std::string_view key, std::string_view value, bool has_overflow);
  bool EraseCells(size_t slot, size_t cell_count);
  bool SpliceValue(size_t slot, size_t offset, size_t removed_bytes, std::string_view bytes);

 private:
  void StoreField(size_t offset, size_t value) {
    Store<uint16_t>(mutable_page_ + offset, static_cast<uint16_t>(value));
  }
  // Zero if the cell is not inside the heap.
  size_t GetValidatedCellBytes(size_t slot) const;
  bool AddCell(size_t slot, std::string_view key, std::string_view value, bool has_overflow);
  bool CompactHeap();

  char* mutable_page_;
};

}  // namespace tusker::page
