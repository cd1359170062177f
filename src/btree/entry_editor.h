// An atomic read-modify-write of a tree's entries, in a mini-transaction that the caller can add to:
//
//   EntryEditor editor(tree, key);
//   do {
//     ...inspect editor.Exists() and editor.GetEntry(); compute the new value's size, or return...
//   } while (!editor.Reserve(value_bytes));
//   ...write the undo record through editor.GetMiniTransaction()...
//   editor.Put(value);
//   editor.Commit();
#pragma once

#include <string_view>

#include "btree/tree.h"
#include "buffer/mini_transaction.h"

namespace tusker::btree {

// Holds the latch of one leaf from construction to Commit; the rules of MiniTransaction apply meanwhile.
class EntryEditor {
 public:
  // May park and throw. `key` (at most kMaxKeyBytes) must stay valid while it is the current key.
  EntryEditor(const Tree& tree, std::string_view key, buffer::Admission admission = buffer::Admission::kWait,
              buffer::AccessHint hint = buffer::AccessHint::kNormal);

  ~EntryEditor() { CommitAndCacheLeaf(); }

  bool Exists() const { return exists_; }
  // Requires Exists. Points into the leaf, and is valid until the next call that is not const.
  Entry GetEntry() const;

  // True if Put can store a value of this size now.
  bool HasRoom(size_t value_bytes, bool has_overflow = false) const;
  // Returns true if HasRoom. Otherwise commits the mini-transaction, splits the leaf, latches the key's leaf
  // anew and returns false: the entry may have changed meanwhile. May park and throw.
  [[nodiscard]] bool Reserve(size_t value_bytes, bool has_overflow = false);

  buffer::MiniTransaction& GetMiniTransaction() { return mini_transaction_; }

  // Inserts or replaces; only the bytes that differ are logged. Requires HasRoom, and that `value` does not
  // point into the leaf. Neither call frees the old entry's overflow value. Neither parks or throws.
  void Put(std::string_view value, const buffer::OverflowReference& overflow = {});
  // Requires Exists.
  void Erase();

  // Makes `key` the current key if it certainly belongs to the latched leaf, so that one mini-transaction can
  // change many neighbors. Otherwise returns false and changes nothing.
  [[nodiscard]] bool TryMoveTo(std::string_view key);

  // Ends the editor's use and returns the LSN, or 0 without changes. After Erase it then merges an underfull
  // leaf, which may park but does not throw. Destruction commits too, without merging.
  page::Lsn Commit();

 private:
  void LatchLeaf();
  page::Lsn CommitAndCacheLeaf();

  Tree tree_;
  std::string_view key_;
  buffer::AccessHint hint_;
  buffer::MiniTransaction mini_transaction_;
  buffer::LatchedPage leaf_;
  size_t slot_ = 0;
  bool exists_ = false;
  bool is_last_leaf_ = false;
  bool should_merge_ = false;
};

}  // namespace tusker::btree
