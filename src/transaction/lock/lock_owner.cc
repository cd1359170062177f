#include "transaction/lock/lock_owner.h"

#include <absl/container/flat_hash_map.h>

#include "common/check.h"
#include "common/fault_injection.h"
#include "transaction/engine_core.h"
#include "transaction/nested_statement.h"

namespace tusker::transaction {
namespace {

// Every stackless wait leaves undone sequences, whether or not a spilled lock has one, and releasing them
// wakes the transaction's waiters, which then have their own. Without this limit, the members of a real
// deadlock would release in turn and none would fail.
constexpr int kMaxDeadlockReleaseCount = 2;

LockName GetName(const AdvisoryLock& lock) {
  return {lock.key, lock.is_key_pair ? LockKind::kAdvisoryPair : LockKind::kAdvisory};
}
RowLockMode GetMode(const AdvisoryLock& lock) {
  return lock.is_shared ? RowLockMode::kShare : RowLockMode::kUpdate;
}

}  // namespace

struct LockOwner::SpillState {
  TreeId lock_tree = 0;
  int spillable_count = 0;  // Of the requests with a spill key.
  // Deadlocks answered by releasing unclaimed locks. Only a rerun for a stackless wait keeps the count.
  int deadlock_release_count = 0;
  // A spilled lock with such a sequence is unclaimed. No claimed request has one.
  SequenceRanges undone_sequences;
  // For each tree, the highest sequence of an implicit lock whose request has been released.
  absl::flat_hash_map<TreeId, uint32_t> last_implicit_sequences;
};

LockOwner::LockOwner(Transaction& transaction, SessionState& session)
    : transaction_(transaction), table_locks_(session) {}

LockOwner::~LockOwner() = default;

EngineCore& LockOwner::GetCore() const { return transaction_.core_; }

bool LockOwner::HasLockTree() const { return spill_ != nullptr && spill_->lock_tree != 0; }

bool LockOwner::HasUndoneSequences() const {
  return spill_ != nullptr && !spill_->undone_sequences.IsEmpty();
}

LockGrant LockOwner::TryAcquire(LockName name, RowLockMode mode, bool is_session_level) {
  const LockGrant grant =
      GetCore().locks.Acquire({GetSession(), name, static_cast<uint8_t>(mode), is_session_level,
                               is_session_level ? GetSession().session_locks_ : requests_});
  if (grant.is_new) AdoptRequest(grant.request);
  return grant;
}

LockGrant LockOwner::Acquire(LockName name, RowLockMode mode, bool is_session_level) {
  while (true) {
    // Most locks are free, and then need no LockWait. After a wait, this reads the stamp.
    if (const LockGrant grant = TryAcquire(name, mode, is_session_level); grant.request != nullptr)
      return grant;
    const LockGrant grant =
        GetCore().locks.Acquire({GetSession(), name, static_cast<uint8_t>(mode), is_session_level,
                                 is_session_level ? GetSession().session_locks_ : requests_},
                                &NewRepeatableWait());
    if (grant.request != nullptr) {
      wait_.reset();
      AdoptRequest(grant.request);
      return grant;
    }
    AwaitLock();
  }
}

Lsn LockOwner::FindStamp(const LockGrant& grant, RowLockMode mode) {
  return std::max(grant.stamp, GetCore().spilled_stamps.FindStamp(grant.request->head->name, mode,
                                                                  *transaction_.GetStatement().snapshot_));
}

// The request stays unclaimed until the operation that made it succeeds.
void LockOwner::AdoptRequest(LockRequest* request) {
  if (request->is_session_level) {
    request->AddToOwner(GetSession().session_locks_);
    has_unclaimed_session_locks_ = true;
    return;
  }
  AppendRequest(request);
  row_lock_count_ += request->head->name.kind == LockKind::kRow;
}

void LockOwner::AdvanceSequence() { next_lock_sequence_ += next_lock_sequence_ != UINT32_MAX; }

void LockOwner::AppendRequest(LockRequest* request) {
  request->sequence = next_lock_sequence_;
  AdvanceSequence();
  request->AddToOwner(requests_);
}

// A lock that a rerun has kept counts as acquired now, so that a rollback to a savepoint of the new attempt
// releases it, and so that it is not spilled as an unclaimed one.
void LockOwner::ClaimRequest(LockRequest& request) {
  if ((transaction_.has_savepoint_ || HasUndoneSequences()) && IsUnclaimed(request)) {
    request.RemoveFromOwner();
    AppendRequest(&request);
  }
  request.use_count = transaction_.statement_->attempt_number_;
}

bool LockOwner::IsUnclaimed(const LockRequest& request) const {
  if (request.is_session_level) return request.use_count == 0;
  return request.sequence >= transaction_.statement_->start_.first_lock_sequence &&
         request.use_count != transaction_.statement_->attempt_number_;
}

LockRequest& LockOwner::SelectRequestToClaim(LockRequest& request, RowLockMode mode) {
  if (static_cast<RowLockMode>(request.mode) == mode || !IsUnclaimed(request)) return request;
  // The stronger `request` excludes every holder that could conflict.
  const LockGrant grant = GetCore().locks.Acquire({.session = GetSession(),
                                                   .name = request.head->name,
                                                   .mode = static_cast<uint8_t>(mode),
                                                   .owned_requests = requests_,
                                                   .needs_exact_mode = true});
  TUSKER_CHECK(grant.request != nullptr);
  if (grant.is_new) AdoptRequest(grant.request);
  return *grant.request;
}

void LockOwner::ClaimRowLock(LockRequest& request, TreeId tree, std::string_view key) {
  if (!IsUnclaimed(request)) return;
  ClaimRequest(request);
  if (row_lock_count_ > static_cast<uint32_t>(GetCore().options.max_memory_row_locks) &&
      request.spill_key == nullptr) {
    request.spill_key = std::make_unique<std::string>(SpilledRowLocks::MakeKey(tree, key));
    if (spill_ == nullptr) spill_ = std::make_unique<SpillState>();
    ++spill_->spillable_count;
  }
  // A rollback to a savepoint must also release what an undone attempt has spilled of this lock.
  if (!HasUndoneSequences() || !HasLockTree() || !transaction_.has_savepoint_) return;
  const std::string spill_key = SpilledRowLocks::MakeKey(tree, key);
  if (GetCore().spilled_locks.Contains(spill_->lock_tree, spill_key, static_cast<RowLockMode>(request.mode)))
    SpillRowLock(spill_key, request);
}

// Not through GetWriteOrigin, which would make the transaction or the next attempt a writer.
void LockOwner::CreateLockTree() {
  if (transaction_.id_ == 0) transaction_.UseId();
  spill_->lock_tree = GetCore().garbage.CreateTree(
      {transaction_.id_, transaction_.command_, transaction_.last_undo_record_}, /*is_temporary=*/true);
}

void LockOwner::SpillRowLock(std::string_view spill_key, const LockRequest& request) {
  if (!HasLockTree()) CreateLockTree();
  GetCore().spilled_locks.Add(transaction_.id_, spill_->lock_tree, spill_key,
                              static_cast<RowLockMode>(request.mode), request.sequence,
                              spill_->undone_sequences);
}

void LockOwner::ClaimInternalLock(LockRequest& request) {
  ClaimRequest(request);
  request.is_internal = true;
}

void LockOwner::SpillRowLocksIfNeeded() {
  if (spill_ == nullptr || spill_->spillable_count < GetCore().options.max_memory_row_locks) return;
  for (LockRequest** link = &requests_; *link != nullptr && spill_->spillable_count != 0;) {
    const LockRequest& request = **link;
    if (request.spill_key == nullptr) {
      link = &(*link)->owner_next;
      continue;
    }
    if (request.is_implicit) {
      uint32_t& sequence = spill_->last_implicit_sequences[SpilledRowLocks::GetTree(*request.spill_key)];
      sequence = std::max(sequence, request.sequence);
    } else {
      SpillRowLock(*request.spill_key, request);
    }
    ReleaseRequest(*link, /*stamp=*/0);
  }
}

bool LockOwner::PrepareToSpillImplicitLocks(uint32_t first_sequence) {
  const auto is_undone = [&](const auto& entry) { return entry.second >= first_sequence; };
  if (spill_ == nullptr || std::ranges::none_of(spill_->last_implicit_sequences, is_undone)) return false;
  if (!HasLockTree()) CreateLockTree();
  return true;
}

void LockOwner::SpillImplicitLock(const UndoRecord& record) {
  const VersionHeader& previous = record.previous_header;
  // An insert takes no row lock. An own previous version with kChangesKey implies every mode.
  if (!spill_->last_implicit_sequences.contains(record.tree) || !record.Has(UndoRecord::kHasPrevious) ||
      previous.Has(VersionHeader::kDeleted) ||
      (previous.writer == transaction_.id_ && previous.Has(VersionHeader::kChangesKey))) {
    return;
  }
  std::string value;
  if (!btree::Tree(GetCore().pool, record.tree).Get(record.key, value)) return;
  const RowLockMode mode = VersionHeader::Decode(value.data()).Has(VersionHeader::kChangesKey)
                               ? RowLockMode::kUpdate
                               : RowLockMode::kNoKeyUpdate;
  const auto mode_index = static_cast<uint8_t>(mode);
  const LockModeSet sufficient_modes = 1 << mode_index | 1 << static_cast<uint8_t>(RowLockMode::kUpdate);
  const std::string spill_key = SpilledRowLocks::MakeKey(record.tree, record.key);
  if (GetCore().locks.FindRequest({GetSession(), GetRowLockName(record.tree, record.key), mode_index,
                                   /*is_session_level=*/false, requests_}) == nullptr &&
      !GetCore().spilled_locks.HasLock(transaction_.id_, spill_->lock_tree, spill_key, sufficient_modes)) {
    GetCore().spilled_locks.Add(transaction_.id_, spill_->lock_tree, spill_key, mode, next_lock_sequence_ - 1,
                                spill_->undone_sequences);
  }
}

void LockOwner::VisitRecentRowLocks(TreeId tree, std::string_view key,
                                    absl::FunctionRef<void(LockRequest&)> visit) {
  constexpr int kMaxSearchCount = 16;
  const LockName name = GetRowLockName(tree, key);
  LockRequest* request = requests_;
  for (int count = 0; request != nullptr && count < kMaxSearchCount; ++count, request = request->owner_next) {
    if (request->head->name == name && !IsUnclaimed(*request)) visit(*request);
  }
}

bool LockOwner::HoldsRecentUpdateLock(TreeId tree, std::string_view key) {
  bool is_held = false;
  VisitRecentRowLocks(tree, key, [&](const LockRequest& request) {
    is_held |= static_cast<RowLockMode>(request.mode) == RowLockMode::kUpdate;
  });
  return is_held;
}

void LockOwner::MarkRowWritten(TreeId tree, std::string_view key, RowLockMode implied_mode) {
  VisitRecentRowLocks(tree, key, [&](LockRequest& request) {
    request.is_written = true;
    // A lock from before a savepoint must outlive the rollback of the write.
    request.is_implicit |= request.mode <= static_cast<uint8_t>(implied_mode) &&
                           request.sequence >= transaction_.GetFirstLockSequence();
  });
}

void LockOwner::MarkUndoneWrites() {
  for (LockRequest* request = requests_; request != nullptr; request = request->owner_next) {
    request->is_written = request->is_implicit = false;
  }
  GetCore().locks.EndBarriers(*id_lock_);
}

bool LockOwner::LockAdvisory(const AdvisoryLock& lock, WaitPolicy wait_policy) {
  GetCore().lock_memory.WaitForRoom();
  GetCore().spilled_stamps.WaitForRoom();
  const bool had_unclaimed_session_locks = has_unclaimed_session_locks_;
  const LockGrant grant = wait_policy == WaitPolicy::kSkip
                              ? TryAcquire(GetName(lock), GetMode(lock), lock.is_session_level)
                              : Acquire(GetName(lock), GetMode(lock), lock.is_session_level);
  if (grant.request == nullptr) return false;
  if (IsUnclaimed(*grant.request))
    transaction_.HonorStamp(FindStamp(grant, GetMode(lock)), /*is_required=*/true);
  if (!lock.is_session_level) {
    ClaimRequest(*grant.request);
    return true;
  }
  ++grant.request->use_count;
  has_unclaimed_session_locks_ = had_unclaimed_session_locks;
  transaction_.ForbidRerun(RerunBarrier::kSessionLock);
  return true;
}

LockRequest* LockOwner::FindSessionLock(EngineCore& core, SessionState& session, const AdvisoryLock& lock) {
  return core.locks.FindRequest({session, GetName(lock), static_cast<uint8_t>(GetMode(lock)),
                                 /*is_session_level=*/true, session.session_locks_});
}

bool LockOwner::TryRetakeSessionLock(const AdvisoryLock& lock, Lsn stamp) {
  const LockGrant grant = TryAcquire(GetName(lock), GetMode(lock), /*is_session_level=*/true);
  if (grant.request == nullptr || grant.stamp > stamp) return false;
  // The statement's snapshot may have passed a spilled stamp, whose tree it then no longer protects.
  const RegisteredSnapshot* snapshot = transaction_.GetStatement().stamp_snapshot_.get();
  SpilledStamps& spilled_stamps = GetCore().spilled_stamps;
  return spilled_stamps.GetNewestStamp() <= stamp ||
         (snapshot != nullptr && spilled_stamps.FindStamp(GetName(lock), GetMode(lock), *snapshot) <= stamp);
}

void LockOwner::SetSessionLockHolds(const AdvisoryLock& lock, uint32_t hold_count) {
  if (LockRequest* request = FindSessionLock(GetCore(), GetSession(), lock)) request->use_count = hold_count;
  has_unclaimed_session_locks_ = true;
}

std::optional<Lsn> LockOwner::UnlockAdvisory(const AdvisoryLock& lock, uint32_t hold_count) {
  LockRequest* request = FindSessionLock(GetCore(), GetSession(), lock);
  if (request == nullptr || request->use_count < hold_count) return std::nullopt;
  const Lsn stamp = GetSession().has_lowered_dependency_ ? GetCore().GetNewestCommitLsn() : GetReleaseStamp();
  request->use_count -= hold_count;
  if (request->use_count == 0) ReleaseRequest(request, stamp);
  return stamp;
}

const TableLockSet::Hold* LockOwner::FindTableLock(uint32_t table_id, TableLockMode mode) {
  return TableLocks::FindHold(table_locks_, table_id, mode);
}

// Renumbers like ClaimRequest.
void LockOwner::ClaimTableLock(uint32_t table_id, TableLockMode mode, bool is_explicit) {
  TableLockSet::Hold& hold = *TableLocks::FindHold(table_locks_, table_id, mode);
  hold.is_explicit |= is_explicit;
  if (!std::exchange(hold.is_claimed, true) && transaction_.has_savepoint_)
    GetCore().table_locks.Renumber(table_locks_, hold, next_lock_sequence_++);
}

void LockOwner::ReleaseTableLock(uint32_t table_id, TableLockMode mode) {
  const uint32_t sequence = next_lock_sequence_;
  GetCore().table_locks.Renumber(table_locks_, *TableLocks::FindHold(table_locks_, table_id, mode), sequence);
  GetCore().table_locks.Release(table_locks_, sequence, /*implicit_stamp=*/0, /*explicit_stamp=*/0);
}

void LockOwner::UnclaimTableLocksFrom(uint32_t first_sequence) {
  for (TableLockSet::Hold& hold : table_locks_.holds) {
    if (hold.sequence >= first_sequence) hold.is_claimed = false;
  }
}

bool LockOwner::AcquireTableLock(uint32_t table_id, TableLockMode mode, WaitPolicy wait_policy,
                                 bool is_explicit) {
  TableLockSet::Hold hold{nullptr, table_id, next_lock_sequence_, static_cast<uint8_t>(mode), is_explicit};
  if (GetCore().table_locks.TryAcquireFast(table_locks_, hold)) {
    ++next_lock_sequence_;
    return true;
  }
  GetCore().lock_memory.WaitForRoom();
  LockWait* wait = wait_policy == WaitPolicy::kWait ? &NewWait() : nullptr;
  if (wait != nullptr) wait->is_explicit = is_explicit;
  GetCore().table_locks.BeginRequest(table_id, mode);
  hold.request =
      GetCore().locks.Acquire({GetSession(), {table_id, LockKind::kTable}, hold.mode}, wait).request;
  if (hold.request != nullptr) {
    wait_.reset();
    GetCore().table_locks.Add(table_locks_, hold);
    ++next_lock_sequence_;
  } else if (wait != nullptr) {
    AwaitLock();
  } else {
    GetCore().table_locks.EndRequest(table_id, mode);
    return false;
  }
  return true;
}

void LockOwner::LockTransactionId(TransactionId id) {
  id_lock_ = GetCore().locks.AddHolder(
      {GetSession(), {id, LockKind::kTransaction}, static_cast<uint8_t>(RowLockMode::kUpdate)});
}

// Includes every commit that the session has made or seen, and every acknowledged one. A later stamp would be
// above the session's own next snapshot.
Lsn LockOwner::GetReleaseStamp() const {
  const Lsn lsn = std::max(GetCore().volume.GetCommitPoint(), GetSession().GetDependencyLsn());
  return std::min(lsn, GetCore().GetNewestCommitLsn());
}

void LockOwner::ReleaseRequest(LockRequest* request, Lsn stamp) {
  request->RemoveFromOwner();
  row_lock_count_ -= request->head->name.kind == LockKind::kRow;
  if (request->spill_key != nullptr) --spill_->spillable_count;
  GetCore().locks.Release(request, stamp);
}

// An unclaimed lock has protected nothing, so it leaves no stamp.
void LockOwner::ReleaseUnclaimedRequest(LockRequest* request) {
  if (IsUnclaimed(*request)) ReleaseRequest(request, /*stamp=*/0);
}

void LockOwner::UnclaimRequestsFrom(uint32_t first_sequence) {
  for (LockRequest* request = requests_; request != nullptr && request->sequence >= first_sequence;
       request = request->owner_next) {
    request->use_count = 0;
  }
}

void LockOwner::UnclaimSpilledLocksFrom(uint32_t first_sequence) {
  if (spill_ == nullptr) return;
  if (!IsWaiting()) spill_->deadlock_release_count = 0;
  AdvanceSequence();  // SpillImplicitLock needs an undone sequence that has not been released.
  spill_->undone_sequences.Add(first_sequence, next_lock_sequence_);
}

void LockOwner::ReleaseUnclaimedSpilledLocksFrom(uint32_t first_sequence) {
  if (!HasUndoneSequences()) return;
  SequenceRanges released;
  spill_->undone_sequences.MoveFrom(first_sequence, released);
  if (!HasLockTree() || released.IsEmpty()) return;
  GetCore().spilled_locks.ReleaseSequences(transaction_.id_, released);
  GetCore().locks.EndBarriers(*id_lock_);
}

void LockOwner::ReleaseUnclaimedRequestsFrom(uint32_t first_sequence) {
  ReleaseUnclaimedSpilledLocksFrom(first_sequence);
  for (LockRequest** link = &requests_; *link != nullptr && (*link)->sequence >= first_sequence;) {
    IsUnclaimed(**link) ? ReleaseRequest(*link, /*stamp=*/0) : void(link = &(*link)->owner_next);
  }
}

LockWait& LockOwner::NewRepeatableWait() {
  LockWait& wait = NewWait();
  const Statement& statement = transaction_.GetStatement();
  bool is_rerun = statement.attempt_number_ > 1;
  for (const NestedStatement* nested = transaction_.nested_; nested != nullptr; nested = nested->parent_)
    is_rerun |= nested->attempt_number_ > 1;
  if (!is_rerun) return wait;
  wait.has_unclaimed_locks =
      HasLockTree() && HasUndoneSequences() && spill_->deadlock_release_count < kMaxDeadlockReleaseCount;
  for (const LockRequest* request = requests_; !wait.has_unclaimed_locks && request != nullptr &&
                                               request->sequence >= statement.start_.first_lock_sequence;
       request = request->owner_next) {
    wait.has_unclaimed_locks = IsUnclaimed(*request);
  }
  return wait;
}

void LockOwner::CompleteWait() {
  while (!GetCore().locks.TryFinishWait(*wait_)) ParkUntilWaitEnds();
  const std::unique_ptr<LockWait> wait = SettleWait();
  if (wait->result != WaitResult::kDeadlock || !wait->has_unclaimed_locks) return ThrowIfFailed(*wait);
  // They are held out of the statement's order. If the cycle has another cause, the next wait closes it
  // again.
  CountRarePath("transaction.unclaimed_locks_released");
  if (spill_ != nullptr) ++spill_->deadlock_release_count;
  ReleaseUnclaimedRequestsFrom(transaction_.GetStatement().start_.first_lock_sequence);
}

// Releases what only earlier attempts of the current statement needed.
void LockOwner::EndStatement() {
  if (wait_ != nullptr) SettleWait();
  if (spill_ != nullptr) spill_->deadlock_release_count = 0;
  if (transaction_.statement_->attempt_number_ == 1 && !has_unclaimed_session_locks_ &&
      !HasUndoneSequences()) {
    return;
  }
  ReleaseUnclaimedRequestsFrom(transaction_.statement_->start_.first_lock_sequence);
  if (!has_unclaimed_session_locks_) return;
  has_unclaimed_session_locks_ = false;
  for (LockRequest** link = &GetSession().session_locks_; *link != nullptr;) {
    IsUnclaimed(**link) ? ReleaseRequest(*link, /*stamp=*/0) : void(link = &(*link)->owner_next);
  }
}

void LockOwner::RollBackTo(uint32_t first_sequence) {
  if (wait_ != nullptr) SettleWait();
  if (HasLockTree()) {
    GetCore().spilled_locks.RollBack(transaction_.id_, first_sequence);
    GetCore().locks.EndBarriers(*id_lock_);
  }
  // Adds no stamps. Those of earlier holders stay, and the transaction must not be made to advance by its
  // own.
  ReleaseRequestsFrom(first_sequence, /*stamp=*/0);
  GetCore().table_locks.Release(table_locks_, first_sequence, /*implicit_stamp=*/0, /*explicit_stamp=*/0);
}

void LockOwner::ReleaseAll(Lsn commit_lsn) {
  if (HasLockTree()) GetCore().spilled_locks.Release(transaction_.id_, commit_lsn);
  if (requests_ != nullptr) ReleaseRequestsFrom(/*first_sequence=*/0, GetReleaseStamp());
  // LOCK TABLE may also have protected commits that other connections have had acknowledged. A later stamp
  // would make the table's readers wait for commits that have nothing to do with it.
  GetCore().table_locks.Release(table_locks_, /*first_sequence=*/0, commit_lsn,
                                commit_lsn != 0 ? commit_lsn : GetCore().volume.GetCommitPoint());
  if (id_lock_ != nullptr) GetCore().locks.Release(std::exchange(id_lock_, nullptr), /*stamp=*/0);
}

void LockOwner::ReleaseRequestsFrom(uint32_t first_sequence, Lsn stamp) {
  while (requests_ != nullptr && requests_->sequence >= first_sequence) {
    ReleaseRequest(requests_, requests_->is_written || requests_->is_internal ? 0 : stamp);
  }
}

}  // namespace tusker::transaction
