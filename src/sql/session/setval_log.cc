#include "sql/session/setval_log.h"

#include <algorithm>

#include "common/error.h"
#include "transaction/transaction.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxCallCount = 256;

}  // namespace

void SetvalLog::MarkUndone(uint64_t mark) {
  for (Call& call : calls_) call.is_undone |= call.serial >= mark;
}

void SetvalLog::SetPosition(CatalogTransaction& catalog, const Table& sequence, SequencePosition position) {
  const uint64_t counter_id = sequence.sequence->counter_id;
  const auto is_undone = [&](const Call& call) { return call.is_undone && call.counter_id == counter_id; };
  const auto first = std::ranges::find_if(calls_, is_undone);
  if (first == calls_.end()) {
    catalog.SetSequencePosition(sequence, position);
  } else if (first->position == position) {
    // The earlier call stands. The values that its run has drawn are taken back, unless others have drawn
    // any.
    if (first->last_position != position &&
        catalog.SetSequencePosition(sequence, position, first->last_position))
      first->last_position = position;
    first->is_undone = false;
    first->serial = next_serial_++;
    return;
  } else {
    const Call& last = *std::find_if(calls_.rbegin(), calls_.rend(), is_undone);
    if (!catalog.SetSequencePosition(sequence, position, last.last_position)) {
      ThrowError(sqlstate::kSerializationFailure,
                 "could not serialize access due to concurrent use of sequence \"{}\"", sequence.name);
    }
    std::erase_if(calls_, is_undone);
  }
  if (calls_.size() == kMaxCallCount) return catalog.GetTransaction().ForbidRerun();
  calls_.push_back({counter_id, position, position, next_serial_++});
}

void SetvalLog::RecordValue(const Table& sequence, int64_t value) {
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
