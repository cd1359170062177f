// The fixed pages of the transaction layer.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "buffer/buffer_pool.h"
#include "transaction/thread_shard.h"
#include "transaction/types.h"

namespace tusker::transaction {

inline constexpr page::PageId kRootPage = buffer::kFirstTransactionPage;
inline constexpr TreeId kCatalogTree = kRootPage + 1;
inline constexpr TreeId kGarbageTree = kRootPage + 2;   // garbage.h
inline constexpr TreeId kStatusTree = kRootPage + 3;    // status_log.h
inline constexpr TreeId kSequenceTree = kRootPage + 4;  // sequences.h

// Covers every format in this directory, and what the SQL layer stores in the trees. Formats 2 and 3 each add
// catalog fields that an earlier reader would skip, and then answer wrongly. Every volume of an earlier
// format is valid in a later one.
inline constexpr uint64_t kFormatVersion = 3;

// The content of kRootPage, after the page header. All zeros in a new volume.
struct RootPage {
  struct UndoLog {
    page::PageId head_page;  // With head_offset, the first record that purge may not have processed.
    uint32_t head_offset;
    page::PageId tail_page;
  };

  static RootPage Read(buffer::BufferPool& pool) {
    RootPage root;
    pool.ReadBytes(kRootPage, page::kPageHeaderBytes, {reinterpret_cast<char*>(&root), sizeof root});
    return root;
  }

  uint64_t format_version;
  TransactionId finished_limit;  // No transaction below it needs a rollback.
  std::array<UndoLog, kShardCount> undo_logs;
  TreeId session_mark_tree;  // session_marks.h. Zero until the first mark.
};

inline constexpr size_t kFormatVersionOffset = page::kPageHeaderBytes + offsetof(RootPage, format_version);
inline constexpr size_t kFinishedLimitOffset = page::kPageHeaderBytes + offsetof(RootPage, finished_limit);
inline constexpr size_t kSessionMarkTreeOffset =
    page::kPageHeaderBytes + offsetof(RootPage, session_mark_tree);
constexpr size_t GetUndoLogOffset(size_t log_index) {
  return page::kPageHeaderBytes + offsetof(RootPage, undo_logs) + log_index * sizeof(RootPage::UndoLog);
}

}  // namespace tusker::transaction
