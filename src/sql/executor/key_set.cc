#include "sql/executor/key_set.h"

namespace tusker::sql {

void KeySet::Add(const EqualityKey& key) {
  ++key_count_;
  if (file_ != nullptr) return file_->Add(key.GetBytes(), {});
  bool is_new = false;
  table_.FindOrInsert(key, is_new);
  if (!is_new || !table_.IsOverBudget()) return;
  file_ = std::make_unique<KeyFile>(state_);
  for (KeyTable::Entry* entry = table_.GetFirst(); entry != nullptr; entry = entry->next) {
    state_.CheckInterruption();
    file_->Add(entry->GetKeyBytes(), {});
  }
  table_.Clear();
}

void KeySet::Finish() {
  if (file_ != nullptr) file_->Finish();
}

bool KeySet::Contains(const EqualityKey& key) {
  if (file_ == nullptr) return table_.Find(key) != nullptr;
  file_->Seek(key.GetBytes());
  return file_->Next();
}

}  // namespace tusker::sql
