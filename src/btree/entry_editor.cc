#include "btree/entry_editor.h"

#include <algorithm>
#include <cstring>

#include "btree/leaf_cache.h"
#include "btree/node.h"
#include "btree/node_operations.h"
#include "btree/structure.h"
#include "common/check.h"
#include "common/error.h"

namespace tusker::btree {
namespace {

// Differences that are this close go into one patch, because another would cost more to log.
constexpr size_t kMaxPatchGapBytes = 6;

size_t GetCellValueBytes(size_t value_bytes, bool has_overflow) {
  return value_bytes + (has_overflow ? kReferenceBytes : 0);
}

// Logs the differences between the cell's value and `value`.
void UpdateValue(buffer::MiniTransaction& mini_transaction, const buffer::LatchedPage& leaf, size_t slot,
                 std::string_view value) {
  const std::string_view old_value = Node(leaf.data).GetCell(slot).value;
  // The bytes before `end` are compared in place; a change of length is a splice there.
  const size_t suffix_bytes =
      std::mismatch(value.rbegin(), value.rend(), old_value.rbegin(), old_value.rend()).first -
      value.rbegin();
  const size_t end = std::min(value.size(), old_value.size()) - suffix_bytes;
  for (size_t offset = 0; offset < end; ++offset) {
    if (value[offset] == old_value[offset]) continue;
    size_t last_difference = offset;
    for (size_t next = offset + 1; next < end && next <= last_difference + kMaxPatchGapBytes; ++next) {
      if (value[next] != old_value[next]) last_difference = next;
    }
    mini_transaction.Apply(
        leaf, page::Operation::PatchValue(slot, offset, value.substr(offset, last_difference + 1 - offset)));
    offset = last_difference;
  }
  if (value.size() != old_value.size()) {
    mini_transaction.Apply(
        leaf, page::Operation::SpliceValue(slot, end, old_value.size() - suffix_bytes - end,
                                           value.substr(end, value.size() - suffix_bytes - end)));
  }
}

}  // namespace

EntryEditor::EntryEditor(const Tree& tree, std::string_view key, buffer::Admission admission,
                         buffer::AccessHint hint)
    : tree_(tree), key_(key), hint_(hint), mini_transaction_(tree.GetPool(), admission) {
  LatchLeaf();
}

void EntryEditor::LatchLeaf() {
  while (true) {
    const LeafPosition position = FindLeaf(tree_, key_, hint_);
    if (const std::optional<buffer::LatchedPage> leaf = mini_transaction_.TryLatch(position.step.page)) {
      leaf_ = *leaf;
      slot_ = position.step.slot;
      exists_ = position.exists;
      is_last_leaf_ = position.is_last_leaf;
      return;
    }
  }
}

page::Lsn EntryEditor::CommitAndCacheLeaf() {
  if (const std::optional<buffer::OptimisticPage> leaf =
          mini_transaction_.PredictCommittedPage(leaf_.page_id)) {
    CacheLeaf(tree_, *leaf, is_last_leaf_);
  }
  return mini_transaction_.Commit();
}

Entry EntryEditor::GetEntry() const {
  TUSKER_CHECK(exists_);
  return DecodeEntry(Node(leaf_.data).GetCell(slot_));
}

bool EntryEditor::HasRoom(size_t value_bytes, bool has_overflow) const {
  TUSKER_CHECK(key_.size() <= kMaxKeyBytes && key_.size() + value_bytes <= kMaxEntryBytes);
  return HasRoomInLeaf(Node(leaf_.data), slot_, exists_, key_.size(),
                       GetCellValueBytes(value_bytes, has_overflow));
}

bool EntryEditor::Reserve(size_t value_bytes, bool has_overflow) {
  if (HasRoom(value_bytes, has_overflow)) return true;
  mini_transaction_.Commit();
  SplitForInsert(tree_, key_, GetCellValueBytes(value_bytes, has_overflow), hint_);
  LatchLeaf();
  return false;
}

void EntryEditor::Put(std::string_view value, const buffer::OverflowReference& overflow) {
  const bool has_overflow = !overflow.IsEmpty();
  std::string value_with_reference;
  if (has_overflow) {
    value_with_reference = value;
    Append<buffer::OverflowReference>(value_with_reference, overflow);
    value = value_with_reference;
  }
  if (exists_) {
    if (Node(leaf_.data).GetCell(slot_).has_overflow == has_overflow) {
      return UpdateValue(mini_transaction_, leaf_, slot_, value);
    }
    mini_transaction_.Apply(leaf_, page::Operation::EraseCells(slot_, 1));
  }
  mini_transaction_.Apply(leaf_, page::Operation::InsertCell(slot_, key_, value, has_overflow));
  exists_ = true;
}

void EntryEditor::Erase() {
  TUSKER_CHECK(exists_);
  mini_transaction_.Apply(leaf_, page::Operation::EraseCells(slot_, 1));
  exists_ = false;
  should_merge_ |= ShouldTryMerge(leaf_.data);
}

bool EntryEditor::TryMoveTo(std::string_view key) {
  const Node leaf(leaf_.data);
  const size_t cell_count = leaf.GetCellCount();
  bool exists = false;
  const bool is_append = cell_count > 0 && slot_ + 1 >= cell_count && key > leaf.GetKey(cell_count - 1);
  const size_t slot = is_append ? cell_count : leaf.FindLowerBound(key, exists);
  // The previous key is not consulted: the caller may have reused its buffer for this one.
  if (!(exists || slot > 0) || !(slot < cell_count || is_last_leaf_)) return false;
  key_ = key;
  slot_ = slot;
  exists_ = exists;
  return true;
}

page::Lsn EntryEditor::Commit() {
  const page::Lsn lsn = CommitAndCacheLeaf();
  if (std::exchange(should_merge_, false)) {
    try {
      MergeUnderfullNodes(tree_, key_);
    } catch (const Error&) {
      // A neighbor could not be read. The tree is valid without the merge.
    }
  }
  return lsn;
}

}  // namespace tusker::btree
