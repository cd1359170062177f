#include "transaction/counter/escrow_table.h"

#include <algorithm>
#include <mutex>

#include "common/checksum.h"

namespace tusker::transaction {
namespace {

// An account, and the increment that holds the pin.
constexpr int64_t kPinBytes = 256;

}  // namespace

std::optional<Lsn> EscrowAccount::GetOpeningLsn() {
  const std::lock_guard lock(lock_);
  return opening_lsn_;
}

EscrowAccount::Counter* EscrowAccount::FindCounter(uint32_t column_index) {
  Counter* counter = std::ranges::find(counters_, column_index, &Counter::column_index);
  return counter != counters_.end() ? counter : nullptr;
}

std::optional<CounterRanges> EscrowAccount::Reserve(const CounterAmounts& changes,
                                                    const CounterAmounts& own_changes,
                                                    const CounterAmounts& latest_values, Lsn latest_lsn) {
  const std::lock_guard lock(lock_);
  if (!opening_lsn_) {
    opening_lsn_ = latest_lsn;
    for (const auto& [column_index, value] : latest_values) counters_.push_back({column_index, value, value});
  }
  const auto is_known = [this](const CounterAmount& change) {
    return FindCounter(change.column_index) != nullptr;
  };
  if (is_overwritten_ || !std::ranges::all_of(changes, is_known)) return std::nullopt;
  CounterRanges ranges;
  for (Counter counter : counters_) {
    for (const auto& [column_index, amount] : own_changes) {
      if (column_index == counter.column_index) (amount > 0 ? counter.low : counter.high) += amount;
    }
    if (counter.low < INT64_MIN || counter.high > INT64_MAX) return std::nullopt;
    ranges.push_back(
        {counter.column_index, static_cast<int64_t>(counter.low), static_cast<int64_t>(counter.high)});
  }
  for (const auto& [column_index, amount] : changes) {
    Counter& counter = *FindCounter(column_index);
    (amount > 0 ? counter.high : counter.low) += amount;
  }
  return ranges;
}

void EscrowAccount::Settle(const CounterAmounts& changes, bool is_committed) {
  const std::lock_guard lock(lock_);
  for (const auto& [column_index, amount] : changes) {
    Counter& counter = *FindCounter(column_index);
    if (is_committed) {
      (amount > 0 ? counter.low : counter.high) += amount;
    } else {
      (amount > 0 ? counter.high : counter.low) -= amount;
    }
  }
}

void EscrowAccount::SetOverwritten(bool is_overwritten) {
  const std::lock_guard lock(lock_);
  is_overwritten_ = is_overwritten;
}

EscrowTable::Partition& EscrowTable::GetPartition(TreeId tree, std::string_view key) {
  return partitions_[HashBytes(key, tree) % partitions_.size()];
}

EscrowTable::Pin::Pin(EscrowTable& table, TreeId tree, std::string_view key) : table_(table) {
  table.memory_.Add(kPinBytes + std::ssize(key));
  Partition& partition = table.GetPartition(tree, key);
  EscrowAccount::RowName row_name(tree, key);
  const std::lock_guard lock(partition.lock);
  auto& [stored_name, account] = *partition.accounts.try_emplace(std::move(row_name)).first;
  if (account.pin_count_++ == 0) account.row_name_ = &stored_name;
  account_ = &account;
}

EscrowTable::Pin::~Pin() {
  if (account_ == nullptr) return;
  const auto& [tree, key] = account_->GetRowName();
  table_.memory_.Add(-kPinBytes - std::ssize(key));
  Partition& partition = table_.GetPartition(tree, key);
  const std::lock_guard lock(partition.lock);
  if (--account_->pin_count_ == 0) partition.accounts.erase(partition.accounts.find(account_->GetRowName()));
}

}  // namespace tusker::transaction
