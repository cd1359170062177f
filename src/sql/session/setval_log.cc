#include "sql/session/setval_log.h"

#include <algorithm>

#include "common/error.h"
#include "transaction/transaction.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxCallCount = 256;
constexpr size_t kMaxDrawCount = 64;

// Whether a sequence that is set to `position` issues values that it had passed at `previous_position`.
bool IsSetBack(SequencePosition previous_position, SequencePosition position, int64_t increment) {
  const auto get_next_value = [&](SequencePosition each) {
    return __int128{each.last_value} + (each.is_called ? increment : 0);
  };
  const __int128 distance = get_next_value(position) - get_next_value(previous_position);
  return increment > 0 ? distance < 0 : distance > 0;
}

[[noreturn]] void ThrowSequenceUsed(const Table& sequence) {
  ThrowError(sqlstate::kSerializationFailure,
             "could not serialize access due to concurrent use of sequence \"{}\"", sequence.name);
}

}  // namespace

void SetvalLog::MarkUndone(uint64_t mark) {
  for (Call& call : calls_) call.is_undone |= call.serial >= mark;
  for (Draw& draw : draws_) draw.is_undone |= draw.serial >= mark;
  // A value is used again only if a setval has followed it.
  std::erase_if(draws_, [&](const Draw& draw) {
    const Call* last = FindLastUndoneCall(draw.counter_id);
    return draw.is_undone && (last == nullptr || last->first_serial < draw.first_serial);
  });
}

void SetvalLog::Clear() {
  calls_.clear();
  draws_.clear();
}

SetvalLog::Call* SetvalLog::FindFirstUndoneCall(uint64_t counter_id) {
  const auto call = std::ranges::find_if(
      calls_, [&](const Call& each) { return each.is_undone && each.counter_id == counter_id; });
  return call != calls_.end() ? &*call : nullptr;
}

SetvalLog::Call* SetvalLog::FindLastUndoneCall(uint64_t counter_id) {
  const auto call = std::find_if(calls_.rbegin(), calls_.rend(), [&](const Call& each) {
    return each.is_undone && each.counter_id == counter_id;
  });
  return call != calls_.rend() ? &*call : nullptr;
}

void SetvalLog::EraseUndoneDraws(uint64_t counter_id, uint64_t serial_limit) {
  std::erase_if(draws_, [&](const Draw& draw) {
    return draw.is_undone && draw.counter_id == counter_id && draw.first_serial < serial_limit;
  });
}

void SetvalLog::SetPosition(CatalogTransaction& catalog, const Table& sequence, SequencePosition position) {
  const uint64_t counter_id = sequence.sequence->counter_id;
  catalog.GetTransaction().ForbidPreemption();
  Call* const first = FindFirstUndoneCall(counter_id);
  SequencePosition previous_position;
  if (first == nullptr) {
    catalog.SetSequencePosition(sequence, position, /*expected=*/{}, &previous_position);
  } else if (first->is_observed) {
    ThrowSequenceUsed(sequence);
  } else if (first->position == position) {
    // The earlier call stands. The values that its run has drawn are taken back, unless others have drawn
    // any.
    if (first->last_position != position && first == FindLastUndoneCall(counter_id) &&
        catalog.SetSequencePosition(sequence, position, first->last_position))
      first->last_position = position;
    EraseUndoneDraws(counter_id, first->first_serial);
    first->is_undone = false;
    first->serial = next_serial_++;
    return;
  } else {
    previous_position = first->previous_position;
    if (!catalog.SetSequencePosition(sequence, position, FindLastUndoneCall(counter_id)->last_position))
      ThrowSequenceUsed(sequence);
    std::erase_if(calls_, [&](const Call& call) { return call.is_undone && call.counter_id == counter_id; });
    EraseUndoneDraws(counter_id, next_serial_);
  }
  // A rerun may get its values again and then skip this call, so they must not be issued a second time.
  const bool may_reissue_draws =
      IsSetBack(previous_position, position, sequence.sequence->increment) &&
      std::ranges::any_of(draws_, [&](const Draw& draw) { return draw.counter_id == counter_id; });
  if (may_reissue_draws || calls_.size() == kMaxCallCount) return catalog.GetTransaction().ForbidRerun();
  const uint64_t serial = next_serial_++;
  calls_.push_back({counter_id, previous_position, position, position, serial, serial});
}

int64_t SetvalLog::AdvanceSequence(CatalogTransaction& catalog, const Table& sequence) {
  const uint64_t counter_id = sequence.sequence->counter_id;
  if (Call* call = FindFirstUndoneCall(counter_id)) {
    const auto draw = std::ranges::find_if(draws_, [&](const Draw& each) {
      return each.is_undone && each.counter_id == counter_id && each.first_serial < call->first_serial;
    });
    if (draw != draws_.end()) {
      draw->is_undone = false;
      draw->serial = next_serial_++;
      return draw->value;
    }
    // The call stands, like that of a transaction that was rolled back. Others may have repeated it.
    call->is_observed = true;
  }
  const int64_t value = catalog.AdvanceSequence(sequence);
  RecordValue(sequence, value);
  return value;
}

void SetvalLog::RecordValue(const Table& sequence, int64_t value) {
  if (draws_.size() < kMaxDrawCount) {
    const uint64_t serial = next_serial_++;
    draws_.push_back({sequence.sequence->counter_id, value, serial, serial});
  }
  const auto call = std::find_if(calls_.rbegin(), calls_.rend(), [&](const Call& each) {
    return each.counter_id == sequence.sequence->counter_id;
  });
  if (call == calls_.rend()) return;
  const SequencePosition& last = call->last_position;
  int64_t expected = 0;
  if (!__builtin_add_overflow(last.last_value, last.is_called ? sequence.sequence->increment : 0,
                              &expected) &&
      value == expected) {
    call->last_position = {value, true};
  }
}

}  // namespace tusker::sql
