#include "controller/audit_log.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <mutex>

#include "common/status.h"
#include "control/state_file.h"

namespace tusker::controller {
namespace {

constexpr char kKeyPrefix[] = "/tusker/audit/";
constexpr char kSequenceKey[] = "/tusker/audit-sequence";
// Old entries are removed when the log exceeds its limit by this fraction.
constexpr uint64_t kTrimDivisor = 200;
constexpr size_t kMaxRemovalsPerTransaction = 128;  // etcd's default for --max-txn-ops.

std::string FormatKey(uint64_t sequence, int64_t term) {
  return fmt::format("{}{:016x}-{:016x}", kKeyPrefix, sequence, term);
}

}  // namespace

AuditLog::AuditLog(const EtcdClient& etcd, const Election& election, uint64_t max_entry_count)
    : etcd_(etcd.WithPolicy(Election::kRetryPolicy)),
      election_(election),
      max_entry_count_(max_entry_count) {}

// Concurrent entries may store their sequences out of order. The next leader then repeats some, with its own
// term.
absl::StatusOr<uint64_t> AuditLog::AllocateSequence(int64_t term) {
  if (loaded_term_ != term) {
    TUSKER_ASSIGN_OR_RETURN(const auto entries, etcd_.ReadRange(kSequenceKey, ""));
    uint64_t sequence = 0;
    if (!entries.empty() && absl::SimpleAtoi(entries[0].value, &sequence))
      last_sequence_ = std::max(last_sequence_, sequence);
    loaded_term_ = term;
  }
  return ++last_sequence_;
}

// Makes room for one more entry.
absl::Status AuditLog::RemoveExcessEntries(int64_t term) {
  const std::lock_guard lock(removal_mutex_);
  if (listed_term_ != term) {
    keys_by_token_.clear();
    TUSKER_ASSIGN_OR_RETURN(const auto stored_entries, etcd_.WithPolicy({}).ReadPrefix(kKeyPrefix));
    for (const EtcdClient::Entry& stored : stored_entries) {
      const auto entry = control::DecodeState<AuditEntry>(stored.value);
      keys_by_token_[entry.ok() ? entry->token_name : ""].insert(stored.key);
    }
    listed_term_ = term;
  }
  uint64_t entry_count = 1;
  for (const auto& [token_name, keys] : keys_by_token_) entry_count += keys.size();
  if (entry_count <= max_entry_count_ + max_entry_count_ / kTrimDivisor) return absl::OkStatus();
  while (entry_count > max_entry_count_ && !keys_by_token_.empty()) {
    std::vector<EtcdClient::Change> removals;
    for (; entry_count > max_entry_count_ && !keys_by_token_.empty() &&
           removals.size() < kMaxRemovalsPerTransaction;
         --entry_count) {
      const auto largest = std::ranges::max_element(keys_by_token_, [](const auto& left, const auto& right) {
        return left.second.size() != right.second.size() ? left.second.size() < right.second.size()
                                                         : *left.second.begin() > *right.second.begin();
      });
      removals.push_back({std::move(largest->second.extract(largest->second.begin()).value())});
      if (largest->second.empty()) keys_by_token_.erase(largest);
    }
    const absl::Status status = etcd_.ApplyIfUnchanged({election_.GetGuard()}, removals).status();
    if (!status.ok()) listed_term_ = 0;
    TUSKER_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> AuditLog::BeginEntry(const AuditEntry& entry) {
  const int64_t term = election_.GetTerm();
  if (term == 0) return MakeNotLeaderError();
  const EtcdClient::Guard guard = election_.GetGuard();
  TUSKER_ASSIGN_OR_RETURN(const uint64_t sequence, AllocateSequence(term));
  // Before the write, which may need the space.
  if (sequence > max_entry_count_) TUSKER_RETURN_IF_ERROR(RemoveExcessEntries(term));
  std::string key = FormatKey(sequence, term);
  keys_by_token_[entry.token_name].insert(key);
  // The key's guard keeps a delayed attempt from overwriting the outcome.
  TUSKER_RETURN_IF_ERROR(etcd_
                             .ApplyIfUnchanged({guard, {key, 0}}, {{key, control::EncodeState(entry)},
                                                                   {kSequenceKey, std::to_string(sequence)}})
                             .status());
  return key;
}

absl::Status AuditLog::FinishEntry(const std::string& key, const AuditEntry& entry) {
  return etcd_.ApplyIfUnchanged({election_.GetGuard()}, {{key, control::EncodeState(entry)}}).status();
}

absl::StatusOr<std::vector<AuditEntry>> AuditLog::ReadEntries() {
  TUSKER_ASSIGN_OR_RETURN(const auto stored_entries, etcd_.WithPolicy({}).ReadPrefix(kKeyPrefix));
  std::vector<AuditEntry> entries;
  for (const EtcdClient::Entry& stored : stored_entries) {
    TUSKER_ASSIGN_OR_RETURN(entries.emplace_back(), control::DecodeState<AuditEntry>(stored.value));
  }
  return entries;
}

}  // namespace tusker::controller
