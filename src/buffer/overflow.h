// Immutable byte strings of any size up to 4 GiB, in pages of their own.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "buffer/mini_transaction.h"

namespace tusker::buffer {

// Stored as its 12 bytes. Whoever stores it (a tree entry, an undo record) owns the pages.
struct OverflowReference {
  bool IsEmpty() const { return first_page == page::kNoPage; }
  bool operator==(const OverflowReference&) const = default;

  page::PageId first_page = page::kNoPage;
  page::PageId last_directory_page = page::kNoPage;
  uint32_t byte_count = 0;
};

// A value that is written but has no owner yet. If it never gets one, also because of a crash,
// FreeAbandonedOverflow or a later write frees its pages.
class PendingOverflow {
 public:
  // Writes `bytes` (not empty) in as many mini-transactions as it takes. May park and throw. Hold no latch.
  PendingOverflow(BufferPool& pool, std::string_view bytes);
  PendingOverflow(const PendingOverflow&) = delete;
  PendingOverflow& operator=(const PendingOverflow&) = delete;
  ~PendingOverflow();

  // Call it once, in the mini-transaction that stores the result. Latches the allocator.
  OverflowReference Attach(MiniTransaction& mini_transaction);

 private:
  void WritePages(std::string_view bytes);

  BufferPool& pool_;
  size_t slot_;
  OverflowReference reference_;
  bool is_attached_ = false;
};

// Copies `destination.size()` bytes from `first_byte` on, which must be in the value. Takes no latch: the
// caller makes sure that the value is not freed meanwhile, or else checks afterwards that it was not and
// discards the result. A freed value yields arbitrary bytes.
void ReadOverflow(BufferPool& pool, const OverflowReference& reference, std::span<char> destination,
                  size_t first_byte = 0);

// The pages that a value takes.
size_t CountOverflowPages(const OverflowReference& reference);

// Zeroes the data pages of a value that nobody will read again, which returns their disk space. It is
// idempotent, and frees no page. May park and throw. Hold no latch.
void ZeroOverflow(BufferPool& pool, const OverflowReference& reference);

// Frees all of the value's pages by changing a few. Latches the allocator.
void FreeOverflow(MiniTransaction& mini_transaction, const OverflowReference& reference);

// Frees the values that never got an owner. It is cheap if there are none. May park and throw. Hold no latch.
void FreeAbandonedOverflow(BufferPool& pool);

// Frees one value, and also returns its disk space. Zeroing its pages takes mini-transactions of their own,
// so the value passes through the state of a PendingOverflow, in which neither its owner nor the allocator
// has it.
class OverflowDisposal {
 public:
  explicit OverflowDisposal(BufferPool& pool) : pool_(pool) {}
  OverflowDisposal(const OverflowDisposal&) = delete;
  OverflowDisposal& operator=(const OverflowDisposal&) = delete;
  ~OverflowDisposal();

  // Call it at most once, in the mini-transaction that removes `reference` from its owner. Latches the
  // allocator.
  void Detach(MiniTransaction& mini_transaction, const OverflowReference& reference);
  // Call it once. Does nothing without Detach. May park and throw. Hold no latch.
  void FreePages();

 private:
  BufferPool& pool_;
  std::optional<size_t> slot_;
};

}  // namespace tusker::buffer
