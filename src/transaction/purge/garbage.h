// Trees and sequences are freed through kGarbageTree, a versioned tree whose live entries name what to free.
// A drop inserts an entry. A creation writes a deleted entry whose previous version is live, so that a
// rollback of any kind leaves a live one. The key starts with the id of the transaction, which must be
// settled first.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "transaction/version/version_writer.h"

namespace tusker::transaction {

struct GarbageItem {
  enum class Kind : uint8_t { kCreatedTree, kDroppedTree, kSequence };

  std::string key;
  Kind kind;
  uint64_t object_id;
};

// Thread-safe. Calls park and throw like the buffer pool.
class Garbage {
 public:
  Garbage(buffer::BufferPool& pool, UndoLogs& undo_logs, VersionWriter& writer)
      : pool_(pool), undo_logs_(undo_logs), writer_(writer) {}

  // A temporary tree is freed after its transaction in any case.
  TreeId CreateTree(const WriteOrigin& origin, bool is_temporary);
  void AddDrop(const WriteOrigin& origin, GarbageItem::Kind kind, uint64_t object_id);
  bool WasCreatedBy(TreeId tree, TransactionId creator) const;

  // Up to `max_count` items whose transactions are settled.
  std::vector<GarbageItem> FindItems(const TransactionTable& transactions, const Snapshot& horizon,
                                     size_t max_count) const;
  // Removes the entry. For a tree, which must be empty, it also frees the root.
  void Remove(const GarbageItem& item);

 private:
  std::string MakeKey(TransactionId id);

  buffer::BufferPool& pool_;
  UndoLogs& undo_logs_;
  VersionWriter& writer_;
  std::atomic<uint64_t> key_count_{0};
};

}  // namespace tusker::transaction
