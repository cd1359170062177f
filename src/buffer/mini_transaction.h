// The only way to change pages: a group of changes that reaches the log, and survives a crash, as a whole.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <type_traits>

#include "buffer/buffer_pool.h"
#include "page/operation.h"

namespace tusker::buffer {

// Valid until its mini-transaction commits.
struct LatchedPage {
  const char* data = nullptr;  // Shows each change at once.
  page::PageId page_id = page::kNoPage;
  uint32_t index = 0;  // Among the mini-transaction's pages.
};

enum class Admission : uint8_t {
  kWait,      // Call BufferPool::AdmitWrite, which may park and throw.
  kAdmitted,  // The caller has done that, or the change is small and must not wait.
};

// Used by one fiber. Latches are exclusive and held until Commit. A fiber may park while it holds them
// (others then park too), but must not wait for a row lock, for memory or for the commit point, and must not
// read a page optimistically that another mini-transaction could hold out of order.
//
// Latches have no deadlock detection. The order is: B+tree pages, then the caller's own pages in an order of
// its choice, then the allocator, which AllocatePage, FreePage and overflow.h latch. After the allocator,
// latch only pages that no other mini-transaction can hold while it waits for the allocator.
//
// There is no rollback. Calls can throw (58000, when a page cannot be read) only until the first change, and
// retry forever afterwards. Keep to about 16 pages and page::kMaxRedoBytes.
class MiniTransaction {
 public:
  explicit MiniTransaction(BufferPool& pool, Admission admission = Admission::kWait);
  MiniTransaction(const MiniTransaction&) = delete;
  MiniTransaction& operator=(const MiniTransaction&) = delete;
  ~MiniTransaction() { Commit(); }

  BufferPool& GetPool() const { return pool_; }

  // Loads the page if necessary. Latching a page again returns the same handle.
  LatchedPage Latch(page::PageId page_id, AccessHint hint = AccessHint::kNormal);
  // Latches the page if it is unchanged. Never waits for a latch.
  std::optional<LatchedPage> TryLatch(const OptimisticPage& page);

  // Returns a zeroed page (or an empty tree node of `level`), without reading its old content.
  LatchedPage AllocatePage(page::PageType type = page::PageType::kRaw, size_t level = 0,
                           AccessHint hint = AccessHint::kNormal);
  // The page need not be cached or latched. Whoever reads it later gets arbitrary content.
  void FreePage(page::PageId page_id);
  // Zeroes the page without reading it. Storage nodes keep no image of such a page.
  void ZeroPage(page::PageId page_id) { LatchAndFormat(page_id, page::PageType::kRaw, 0, AccessHint::kScan); }

  // `offset` is at least page::kPageHeaderBytes.
  void Write(const LatchedPage& page, size_t offset, std::string_view bytes) {
    Apply(page, page::Operation::Write(offset, bytes));
  }
  template <typename T>
  void WriteValue(const LatchedPage& page, size_t offset, const std::type_identity_t<T>& value) {
    static_assert(std::is_trivially_copyable_v<T>);
    Write(page, offset, {reinterpret_cast<const char*>(&value), sizeof value});
  }
  // The operation must be valid for the page. Its bytes may point into any page.
  void Apply(const LatchedPage& page, const page::Operation& operation);

  // Appends the redo and releases the latches. Never parks or throws. Returns the end LSN, or 0 if nothing
  // was changed. Afterwards the object is empty, and can be used again without a new admission.
  page::Lsn Commit() {
    return pages_.empty() ? 0 : Commit([](page::Lsn) {});
  }
  // The same, but calls `on_appended` with the result while the latches are still held.
  page::Lsn Commit(absl::FunctionRef<void(page::Lsn)> on_appended);

  // The version that a page will have if nothing more is changed before Commit. Empty if it is not latched.
  std::optional<OptimisticPage> PredictCommittedPage(page::PageId page_id) const;

  bool HasChanges() const { return !fragments_.empty(); }
  size_t GetRedoBytes() const { return operations_.GetSize(); }

 private:
  struct PageEntry {
    Frame* frame;
    char* data;
    page::PageId page_id;
    uint32_t body_bytes = 0;
    bool is_formatted = false;
  };
  // Consecutive operations on one page.
  struct Fragment {
    uint32_t page_index;
    uint32_t offset;
    uint32_t byte_count;
  };
  // Grows without initializing its bytes, and allocates only for large changes.
  class RedoBuffer {
   public:
    // Returns the end of the content, followed by room for `byte_count` bytes.
    char* Reserve(size_t byte_count);
    void SetEnd(const char* end) { size_ = end - GetData(); }
    char* GetData() { return heap_ ? heap_.get() : inline_; }
    size_t GetSize() const { return size_; }

   private:
    size_t size_ = 0;
    size_t capacity_ = sizeof inline_;
    std::unique_ptr<char[]> heap_;
    char inline_[768];
  };

  std::optional<LatchedPage> FindLatched(page::PageId page_id) const;
  LatchedPage AddPage(Frame& frame);
  LatchedPage LatchAndFormat(page::PageId page_id, page::PageType type, size_t level, AccessHint hint);
  // Replaces the content of `redo`, and returns true if it has an image.
  bool EncodeRedo(RedoBuffer& redo, bool allows_images);
  page::Lsn AppendRedo();

  BufferPool& pool_;
  absl::InlinedVector<PageEntry, 8> pages_;
  absl::InlinedVector<Fragment, 12> fragments_;
  RedoBuffer operations_;
};

// How many page ids have ever been handed out, free ones included: the size of the database.
page::PageId GetAllocatedPageCount(BufferPool& pool);

}  // namespace tusker::buffer
