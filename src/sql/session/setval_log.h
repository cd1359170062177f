// The setval calls of a client's running statement, and the nextval calls before them. They are not
// transactional, so a rerun that simply repeated them would read the position that its first run has set, and
// issue again the values that other sessions have drawn since.
#pragma once

#include <cstdint>
#include <vector>

#include "sql/catalog/catalog_transaction.h"

namespace tusker::sql {

class SetvalLog {
 public:
  uint64_t GetMark() const { return next_serial_; }
  // The calls since `mark` belong to a run that has been undone.
  void MarkUndone(uint64_t mark);
  void Clear();

  // Throws 40001 if an undone run has set the sequence, and either this run has drawn from that position, or
  // it sets another one and another session has used the sequence since.
  void SetPosition(CatalogTransaction& catalog, const Table& sequence, SequencePosition position);
  int64_t AdvanceSequence(CatalogTransaction& catalog, const Table& sequence);

 private:
  struct Call {
    uint64_t counter_id;
    SequencePosition previous_position;
    SequencePosition position;
    SequencePosition last_position;  // After the nextval calls that have followed it without a gap.
    uint64_t first_serial;           // Of the run that has set the sequence.
    uint64_t serial;                 // Of the latest run that has made the call.
    bool is_undone = false;
    bool is_observed = false;  // A later run has drawn a value that depends on this undone call.
  };
  // The result of a nextval call. The serials are as in Call.
  struct Draw {
    uint64_t counter_id;
    int64_t value;
    uint64_t first_serial;
    uint64_t serial;
    bool is_undone = false;
  };

  // Null if there is none.
  Call* FindFirstUndoneCall(uint64_t counter_id);
  Call* FindLastUndoneCall(uint64_t counter_id);
  void EraseUndoneDraws(uint64_t counter_id, uint64_t serial_limit);
  void RecordValue(const Table& sequence, int64_t value);

  std::vector<Call> calls_;
  std::vector<Draw> draws_;  // Only the first ones.
  uint64_t next_serial_ = 0;
};

}  // namespace tusker::sql
