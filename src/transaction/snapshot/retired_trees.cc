#include "transaction/snapshot/retired_trees.h"

#include <mutex>

#include "transaction/version/version_reader.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kEntryBytes = 32;

}  // namespace

void RetiredTrees::Add(TreeId tree, TransactionId retirer) {
  const std::lock_guard lock(lock_);
  if (entries_.emplace(tree, retirer).second) memory_.Add(kEntryBytes);
  has_entries_.store(true);
}

bool RetiredTrees::IsRetiredBetween(TreeId tree, const Snapshot& old_snapshot, const Snapshot& new_snapshot) {
  if (!has_entries_.load()) return false;
  const std::lock_guard lock(lock_);
  for (auto entry = entries_.lower_bound({tree, 0}); entry != entries_.end() && entry->first == tree;
       ++entry) {
    const Outcome outcome = transactions_.GetOutcome(entry->second);
    if (VersionReader::IsCommitVisible(entry->second, outcome, new_snapshot) &&
        !VersionReader::IsCommitVisible(entry->second, outcome, old_snapshot)) {
      return true;
    }
  }
  return false;
}

void RetiredTrees::Prune(const Snapshot& horizon) {
  if (!has_entries_.load()) return;
  const std::lock_guard lock(lock_);
  const size_t erased_count = absl::erase_if(
      entries_, [&](const auto& entry) { return transactions_.IsSettled(entry.second, horizon); });
  memory_.Add(-kEntryBytes * static_cast<int64_t>(erased_count));
  has_entries_.store(!entries_.empty());
}

}  // namespace tusker::transaction
