#include "gateway/session_copy.h"

#include <algorithm>
#include <utility>

namespace tusker::gateway {

using pgwire::StateKind;

StatePool::Index StatePool::Acquire(std::string_view bytes) {
  if (const auto entry = indexes_.find(bytes); entry != indexes_.end()) {
    ++slots_[entry->second].reference_count;
    return entry->second;
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const Index index = free_indexes_.back();
  free_indexes_.pop_back();
  slots_[index] = {std::string(bytes), 1};
  indexes_.emplace(slots_[index].bytes, index);
  used_bytes_ += kOverheadBytes + bytes.size();
  return index;
}

void StatePool::Release(Index index) {
  Slot& slot = slots_[index];
  if (--slot.reference_count > 0) return;
  used_bytes_ -= kOverheadBytes + slot.bytes.size();
  indexes_.erase(slot.bytes);
  std::string().swap(slot.bytes);
  free_indexes_.push_back(index);
}

void SessionCopy::ApplyChanges(std::string_view changes) {
  has_unconfirmed_changes_ = true;
  RemoveTransientEntries();
  ByteReader reader(changes);
  while (const auto change = pgwire::ReadStateChange(reader)) {
    const size_t previous_bytes = size_bytes_;
    ApplyChange(*change);
    const size_t max_bytes = pool_.IsFull() ? kGuaranteedBytes : pgwire::kMaxSessionStateBytes;
    if (size_bytes_ > std::max(previous_bytes, max_bytes)) Discard();
  }
  if (!reader.IsValid()) Discard();
}

void SessionCopy::Complete(std::string_view changes) {
  ByteReader reader(changes);
  while (const auto change = pgwire::ReadStateChange(reader)) ApplyChange(*change);
  if (!reader.IsValid()) Discard();
}

void SessionCopy::ApplyChange(const pgwire::StateChange& change) {
  const StateKind kind = change.GetKind();
  if (kind == StateKind::kDiscard && !change.value.empty())
    termination_message_ = std::make_unique<std::string>(change.value);
  if (!is_complete_ && kind != StateKind::kReset) return;
  switch (kind) {
    case StateKind::kReset:
    case StateKind::kDiscard:
      Discard();
      is_complete_ = kind == StateKind::kReset;
      return;
    case StateKind::kTransaction:
      // One record may have the changes of several replies.
      RemoveTransientEntries();
      transaction_ = change.value;
      return;
    case StateKind::kUnresumable:
      is_unresumable_ = true;
      return;
    case StateKind::kSequenceValues:
      return StoreSequenceValues(change.value);
    default:
      return StoreEntry(change);
  }
}

void SessionCopy::StoreEntry(const pgwire::StateChange& change) {
  const size_t fixed_bytes = 2 * StatePool::kOverheadBytes + change.key.size();
  const StatePool::Index key = pool_.Acquire(change.key);
  auto position = std::ranges::lower_bound(entries_, key, {}, &Entry::key);
  if (position != entries_.end() && position->key == key) {
    size_bytes_ -= fixed_bytes + pool_.GetBytes(position->value).size();
    pool_.Release(key);
    pool_.Release(position->value);
    position = entries_.erase(position);
  }
  if (change.value.empty()) return pool_.Release(key);
  size_bytes_ += fixed_bytes + change.value.size();
  const size_t previous_capacity = entries_.capacity();
  entries_.insert(position, {key, pool_.Acquire(change.value)});
  pool_.AddUsedBytes(static_cast<int64_t>((entries_.capacity() - previous_capacity) * sizeof(Entry)));
}

void SessionCopy::StoreSequenceValues(std::string_view values) {
  const int64_t change_bytes = std::ssize(values) - std::ssize(sequence_values_);
  size_bytes_ += change_bytes;
  pool_.AddUsedBytes(change_bytes);
  sequence_values_ = values;
  if (values.empty()) sequence_values_.shrink_to_fit();
}

void SessionCopy::ConfirmChanges() {
  if (!std::exchange(has_unconfirmed_changes_, false)) RemoveTransientEntries();
}

void SessionCopy::RemoveTransientEntries() {
  transaction_.clear();
  is_unresumable_ = false;
}

void SessionCopy::Discard() {
  pool_.AddUsedBytes(-static_cast<int64_t>(entries_.capacity() * sizeof(Entry)));
  for (const Entry& entry : std::exchange(entries_, {})) {
    pool_.Release(entry.key);
    pool_.Release(entry.value);
  }
  StoreSequenceValues({});
  RemoveTransientEntries();
  size_bytes_ = 0;
  is_complete_ = false;
}

std::string SessionCopy::EncodeEntries() const {
  std::string changes;
  changes.reserve(size_bytes_);
  for (const Entry& entry : entries_) {
    AppendLengthPrefixed(changes, pool_.GetBytes(entry.key));
    AppendLengthPrefixed(changes, pool_.GetBytes(entry.value));
  }
  pgwire::AppendStateChange(changes, StateKind::kSequenceValues, sequence_values_);
  pgwire::AppendStateChange(changes, StateKind::kTransaction, transaction_);
  return changes;
}

bool SessionCopy::AppendEntry(StateKind kind, std::string_view name, std::string& changes) const {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    const pgwire::StateChange stored{pool_.GetBytes(candidate.key)};
    return stored.GetKind() == kind && stored.GetName() == name;
  });
  if (entry != entries_.end()) pgwire::AppendStateChange(changes, kind, pool_.GetBytes(entry->value), name);
  return entry != entries_.end();
}

}  // namespace tusker::gateway
