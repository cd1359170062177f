#include "transaction/lock/lock_head_set.h"

#include <span>
#include <utility>

namespace tusker::transaction {
namespace {

constexpr size_t kMaxSingleChainLength = 8;

}  // namespace

LockHeadSet::Table* LockHeadSet::GetTable() const {
  if (reinterpret_cast<uintptr_t>(root_) % 2 == 0) return nullptr;
  return reinterpret_cast<Table*>(reinterpret_cast<char*>(root_) - 1);
}

LockHead* const& LockHeadSet::GetChain(LockName name) const {
  const Table* table = GetTable();
  // The names of one bucket share the low bits of their hash.
  return table == nullptr ? root_ : table->chains[HashInteger(name.key) >> 32 & (table->chains.size() - 1)];
}

LockHead*& LockHeadSet::GetChain(LockName name) {
  return const_cast<LockHead*&>(std::as_const(*this).GetChain(name));
}

LockHead* LockHeadSet::Find(LockName name) const {
  LockHead* head = GetChain(name);
  while (head != nullptr && head->name != name) head = head->next;
  return head;
}

void LockHeadSet::Insert(LockHead* head) {
  head->next = std::exchange(GetChain(head->name), head);
  if (Table* table = GetTable()) {
    if (++table->head_count > table->chains.size()) Rehash(2 * table->chains.size());
    return;
  }
  size_t length = 0;
  for (; head != nullptr; head = head->next) ++length;
  if (length > kMaxSingleChainLength) Rehash(2 * kMaxSingleChainLength);
}

void LockHeadSet::Remove(LockHead* head) {
  LockHead** link = &GetChain(head->name);
  while (*link != head) link = &(*link)->next;
  *link = head->next;
  if (Table* table = GetTable(); table != nullptr && --table->head_count < table->chains.size() / 4) {
    Rehash(table->head_count < kMaxSingleChainLength / 2 ? 1 : table->chains.size() / 2);
  }
}

void LockHeadSet::ForEach(absl::FunctionRef<void(LockHead&)> visit) const {
  const Table* table = GetTable();
  for (LockHead* head : table != nullptr ? std::span(table->chains) : std::span(&root_, 1)) {
    while (head != nullptr) visit(*std::exchange(head, head->next));
  }
}

void LockHeadSet::Rehash(size_t chain_count) {
  LockHeadSet previous;
  std::swap(previous.root_, root_);
  Table* table = chain_count > 1 ? new Table{.chains = std::vector<LockHead*>(chain_count)} : nullptr;
  if (table != nullptr) root_ = reinterpret_cast<LockHead*>(reinterpret_cast<char*>(table) + 1);
  previous.ForEach([&](LockHead& head) {
    head.next = std::exchange(GetChain(head.name), &head);
    if (table != nullptr) ++table->head_count;
  });
}

}  // namespace tusker::transaction
