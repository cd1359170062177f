#include "controller/audit_log.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "common/status.h"
#include "control/state_file.h"

namespace tusker::controller {
namespace {

constexpr char kKeyPrefix[] = "/tusker/audit/";
constexpr char kSequenceKey[] = "/tusker/audit-sequence";
// Old entries are removed when the log exceeds its limit by this fraction.
constexpr uint64_t kTrimDivisor = 100;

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

absl::StatusOr<std::string> AuditLog::BeginEntry(const AuditEntry& entry) {
  const int64_t term = election_.GetTerm();
  if (term == 0) return MakeNotLeaderError();
  const EtcdClient::Guard guard = election_.GetGuard();
  TUSKER_ASSIGN_OR_RETURN(const uint64_t sequence, AllocateSequence(term));
  if (sequence > max_entry_count_ && sequence > trimmed_sequence_ + max_entry_count_ / kTrimDivisor) {
    trimmed_sequence_ = sequence;
    TUSKER_RETURN_IF_ERROR(etcd_.DeleteRange(kKeyPrefix, FormatKey(sequence + 1 - max_entry_count_, 0)));
  }
  std::string key = FormatKey(sequence, term);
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
