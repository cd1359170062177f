#include "sql/session/sequence_calls.h"

#include <algorithm>

#include "io/fiber.h"
#include "transaction/transaction.h"

namespace tusker::sql {
namespace {

using transaction::RerunReason;
using transaction::SequenceState;

// Half of them are kept for setval.
constexpr size_t kMaxCallCount = 256;

__int128 GetNextValue(SequencePosition position, int64_t increment) {
  return __int128{position.last_value} + (position.is_called ? increment : 0);
}

// Whether a sequence at `position` issues values that it has passed at `other_position`.
bool IsBefore(SequencePosition position, SequencePosition other_position, int64_t increment) {
  const __int128 distance = GetNextValue(position, increment) - GetNextValue(other_position, increment);
  return increment > 0 ? distance < 0 : distance > 0;
}

}  // namespace

void SequenceCalls::Undo(transaction::Transaction& transaction, uint64_t counter_id, const Mark& mark) {
  if (const std::optional<RestorePoint>& point = mark.restore_point) {
    transaction.GetEngine().UpdateSequenceState(
        transaction.GetSession(), counter_id,
        [&](std::optional<SequenceState> state, uint64_t change_count) -> std::optional<SequenceState> {
          if (!state) return std::nullopt;  // Its creation has been rolled back.
          if (change_count - own_change_count_ == point->foreign_change_count) {
            ++own_change_count_;
            return SequenceState{point->position.last_value, point->position.is_called};
          }
          permanent_set_count_ = std::max(permanent_set_count_, set_count_);
          return std::nullopt;
        });
  }
  if (FindPendingSet() == nullptr || transaction.GetInnermostFrame() < pending_frame_)
    pending_frame_ = transaction.GetInnermostFrame();
  set_count_ = mark.set_count;
  next_index_ = std::min(mark.call_index, calls_.size());
  if (next_index_ == 0) base_position_.reset();
  size_t call_count = next_index_;
  for (size_t index = next_index_; index < calls_.size() && calls_[index].is_repeatable; ++index) {
    if (calls_[index].kind == Kind::kSet && calls_[index].set_index < permanent_set_count_)
      call_count = index + 1;
  }
  calls_.erase(calls_.begin() + call_count, calls_.end());
}

SequenceCalls::Call* SequenceCalls::FindPendingSet() {
  Call* const call = std::ranges::find(calls_.begin() + next_index_, calls_.end(), Kind::kSet, &Call::kind);
  return call != calls_.end() ? call : nullptr;
}

const SequenceCalls::Call* SequenceCalls::TryRepeatCall(Kind kind) {
  for (size_t index = next_index_; index < calls_.size() && calls_[index].kind != Kind::kSet; ++index) {
    if (calls_[index].kind != kind) continue;
    next_index_ = index + 1;
    has_repeated_result_ = true;
    return &calls_[index];
  }
  return nullptr;
}

void SequenceCalls::DiscardPendingCalls(transaction::Transaction& transaction) {
  const Call* set = FindPendingSet();
  if (set == nullptr) return;
  // The setval may have reserved the values after a repeated result. This run may use more of them.
  const bool needs_rerun = std::exchange(has_repeated_result_, false) && !set->is_reset;
  while (needs_rerun && next_index_ > 0 && calls_[next_index_ - 1].kind != Kind::kSet) --next_index_;
  calls_.erase(calls_.begin() + next_index_, calls_.end());
  if (!needs_rerun) return;
  transaction.TryRerun(RerunReason::kEnclosingConflict, pending_frame_);
  transaction.TryRerun(RerunReason::kConflict, pending_frame_);
  transaction.ThrowSerializationFailure(
      "The statement could not be run again with new values of a sequence.");
}

void SequenceCalls::AppendCall(Call call, int64_t increment) {
  if (!base_position_) base_position_ = (calls_.empty() ? call : calls_.front()).previous_position;
  if (call.kind == Kind::kSet) {
    call.set_index = set_count_++;
    call.is_reset = IsBefore(call.position, *base_position_, increment);
    if (call.is_reset) {
      base_position_ = call.position;
    } else if (IsBefore(call.position, call.previous_position, increment)) {
      call.is_repeatable = false;
      for (size_t index = calls_.size(); index-- > 0 && !calls_[index].is_reset;)
        calls_[index].is_repeatable = false;
    }
  }
  if (calls_.size() >= (call.kind == Kind::kSet ? kMaxCallCount : kMaxCallCount / 2)) return;
  const io::InterruptionScope no_interruption;
  calls_.push_back(call);
  next_index_ = calls_.size();
}

SequencePosition SequenceCalls::ReadPosition(CatalogTransaction& catalog, const Table& sequence) {
  if (const Call* call = TryRepeatCall(Kind::kRead)) return call->position;
  if (const Call* set = FindPendingSet()) {
    has_repeated_result_ = true;
    return set->previous_position;
  }
  const SequencePosition position = catalog.GetSequencePosition(sequence);
  AppendCall({.kind = Kind::kRead, .position = position, .previous_position = position},
             sequence.sequence->increment);
  return position;
}

int64_t SequenceCalls::DrawValue(CatalogTransaction& catalog, const Table& sequence) {
  const SequenceOptions& options = *sequence.sequence;
  if (const Call* call = TryRepeatCall(Kind::kDraw)) return call->position.last_value;
  if (Call* set = FindPendingSet(); set != nullptr && set->is_reset) {
    // The call counts as made just before the reset.
    const __int128 value = GetNextValue(set->previous_position, options.increment);
    if (value >= options.min_value && value <= options.max_value) {
      set->previous_position = {static_cast<int64_t>(value), true};
      return set->previous_position.last_value;
    }
  }
  DiscardPendingCalls(catalog.GetTransaction());
  const int64_t value = catalog.AdvanceSequence(sequence);
  ++own_change_count_;
  AppendCall({.kind = Kind::kDraw, .position = {value, true}, .previous_position = {value, false}},
             options.increment);
  return value;
}

std::optional<SequenceCalls::RestorePoint> SequenceCalls::SetPosition(CatalogTransaction& catalog,
                                                                      const Table& sequence,
                                                                      SequencePosition position) {
  CatalogTransaction::CheckSequenceValue(sequence, position.last_value);
  const SequenceOptions& options = *sequence.sequence;
  transaction::Transaction& transaction = catalog.GetTransaction();
  transaction.ForbidRerun(transaction::RerunBarrier::kVisibleEffect);
  if (const Call* set = FindPendingSet(); set != nullptr && set->position == position) {
    next_index_ = set - calls_.data() + 1;
    if (set->is_reset) base_position_ = position;
    has_repeated_result_ = false;
    ++set_count_;
    return std::nullopt;
  }
  DiscardPendingCalls(transaction);
  const bool is_permanent = set_count_ < permanent_set_count_;
  RestorePoint previous{};
  bool is_refused = false;
  transaction.GetEngine().UpdateSequenceState(
      transaction.GetSession(), options.counter_id,
      [&](std::optional<SequenceState> state, uint64_t change_count) {
        const SequenceState current = state.value_or(SequenceState{options.restart_value, false});
        previous = {{current.last_value, current.is_called}, change_count - own_change_count_};
        is_refused = is_permanent && IsBefore(position, previous.position, options.increment);
        return is_refused ? std::nullopt
                          : std::optional(SequenceState{position.last_value, position.is_called});
      });
  if (is_refused) {
    transaction.ThrowSerializationFailure(
        "The statement could not be run again, because its setval would issue values of a sequence twice.");
  }
  ++own_change_count_;
  AppendCall({.kind = Kind::kSet, .position = position, .previous_position = previous.position},
             options.increment);
  return is_permanent ? std::nullopt : std::optional(previous);
}

}  // namespace tusker::sql
