// The commit of a serializable writer: what it has read must be unchanged at its commit.
#include "common/error.h"
#include "common/fault_injection.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"
#include "transaction/transaction.h"

namespace tusker::transaction {
namespace {

// The most entries or undo records that a writer checks while the other serializable commits wait.
constexpr uint32_t kMaxBoundedCheckCount = 1024;
// A read set of this many entries costs about as much to check as one commit's undo records.
constexpr uint32_t kEntriesPerCommit = 16;

[[noreturn]] void ThrowValidationFailure(EngineCore& core) {
  CountRarePath("transaction.validation_failure");
  core.Count(&EngineStatistics::serialization_failure_count);
  throw Error(sqlstate::kSerializationFailure,
              "could not serialize access due to read/write dependencies among transactions")
      .WithDetail("Rows that the transaction has read may have changed before its commit.")
      .WithHint("The transaction might succeed if retried.");
}

}  // namespace

bool Transaction::NeedsValidation() const {
  // A write that has found a duplicate leaves no undo record, and spilled locks leave one without a write.
  const bool has_written = (first_write_command_ != UINT32_MAX && last_undo_record_ != 0) ||
                           (increments_ != nullptr && increments_->GetCount() != 0);
  return level_ == IsolationLevel::kSerializable && (has_written || has_undone_reported_write_) &&
         !IsMutationEnabled("commit_without_validation");
}

void Transaction::PrepareCommit() {
  if (!NeedsValidation() || has_validated_reads_) return;
  while (open_statements_ != nullptr) EndStatement(*open_statements_);
  read_set_.EndOutermostStatement();
  // Without a complete read set, CommitInSequence treats every serializable commit as a conflict.
  if (read_set_.HasEarlierReads() && !read_set_.GetEarlierExtent().is_exceeded &&
      snapshot_.lsn < core_.GetNewestCommitLsn()) {
    ScopedSnapshot newest(core_.snapshots);
    core_.snapshots.Take(newest, core_.GetNewestCommitLsn());
    GetSession().RaiseDependencyLsn(newest.lsn);
    if (!read_set_.AreEarlierReadsUnchanged({core_, GetSession(), /*own_id=*/0, snapshot_, newest}))
      ThrowValidationFailure(core_);
    core_.snapshots.Copy(snapshot_, newest);
  }
  has_validated_reads_ = true;
}

Lsn Transaction::CommitInSequence() {
  const auto validate = [&](const CommitSequencer::CommitList& commits, bool is_bounded) {
    ScopedSnapshot newest(core_.snapshots);
    core_.snapshots.Take(newest, core_.GetNewestCommitLsn());
    GetSession().RaiseDependencyLsn(newest.lsn);
    // With own_id, the versions that hold this transaction's increments would hide the commits below them.
    const ReadSet::Comparison comparison{core_, GetSession(), /*own_id=*/0, snapshot_, newest};
    const ReadSet::Extent reads = read_set_.GetEarlierExtent();
    const uint64_t max_check_count = is_bounded ? kMaxBoundedCheckCount : UINT64_MAX;
    std::optional<bool> is_unchanged;
    if (reads.is_exceeded) {
      is_unchanged = false;
    } else if (commits && reads.entry_count > commits->size() * kEntriesPerCommit) {
      std::vector<UndoPointer> undo_chains;
      for (const auto& commit : *commits) undo_chains.push_back(commit.last_undo_record);
      is_unchanged = read_set_.AreReadsUnchangedByWrites(
          comparison, undo_chains, std::min<uint64_t>(max_check_count, reads.entry_count));
    }
    if (!is_unchanged && reads.entry_count > max_check_count) return false;
    if (!(is_unchanged ? *is_unchanged : read_set_.AreEarlierReadsUnchanged(comparison)))
      ThrowValidationFailure(core_);
    return true;
  };
  return core_.sequencer.Commit(read_set_.HasEarlierReads() ? snapshot_.lsn : UINT64_MAX, last_undo_record_,
                                validate, [&] {
                                  return core_.status_log.Commit({id_, status_page_});
                                });
}

}  // namespace tusker::transaction
