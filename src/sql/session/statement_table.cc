#include "sql/session/statement_table.h"

#include <algorithm>

namespace tusker::sql {
namespace {

std::string_view TruncateName(std::string_view name) { return name.substr(0, StatementTable::kMaxNameBytes); }

}  // namespace

size_t StatementTable::FindPosition(std::string_view name) const {
  const auto entries = GetAll();
  return std::lower_bound(
             entries.begin(), entries.end(), name,
             [](const NamedStatement* entry, std::string_view key) { return entry->name < key; }) -
         entries.begin();
}

const NamedStatement* StatementTable::Find(std::string_view name) const {
  name = TruncateName(name);
  const size_t position = FindPosition(name);
  return position < count_ && entries_[position]->name == name ? entries_[position] : nullptr;
}

const NamedStatement& StatementTable::Get(std::string_view name) const {
  if (const NamedStatement* named = Find(name); named != nullptr && !named->IsDeferred()) return *named;
  ThrowError(sqlstate::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist",
             TruncateName(name));
}

void StatementTable::Add(PlanCache& cache, std::string_view name,
                         std::shared_ptr<PreparedStatement> statement, bool is_from_sql) {
  name = TruncateName(name);
  if (const NamedStatement* existing = Find(name)) {
    if (!existing->IsDeferred())
      ThrowError(sqlstate::kDuplicatePreparedStatement, "prepared statement \"{}\" already exists", name);
    Remove(cache, name);
  }
  if (count_ == kMaxStatementCount) {
    ThrowError(sqlstate::kProgramLimitExceeded, "a session can have at most {} prepared statements",
               kMaxStatementCount);
  }
  if (count_ == capacity_) {
    const uint32_t capacity = capacity_ < 32 ? capacity_ + 4 : capacity_ * 2;
    auto entries = std::make_unique<const NamedStatement*[]>(capacity);
    std::copy_n(entries_.get(), count_, entries.get());
    entries_ = std::move(entries);
    capacity_ = capacity;
  }
  const size_t position = FindPosition(name);
  std::copy_backward(&entries_[position], entries_.get() + count_, entries_.get() + count_ + 1);
  entries_[position] = cache.AcquireName(name, std::move(statement), is_from_sql);
  ++count_;
}

void StatementTable::Remove(PlanCache& cache, std::string_view name) {
  const NamedStatement* named = Find(name);
  if (named == nullptr) return;
  count_ = std::remove(entries_.get(), entries_.get() + count_, named) - entries_.get();
  cache.ReleaseName(named);
}

void StatementTable::Clear(PlanCache& cache) {
  for (const NamedStatement* named : GetAll()) cache.ReleaseName(named);
  entries_.reset();
  count_ = capacity_ = 0;
}

}  // namespace tusker::sql
