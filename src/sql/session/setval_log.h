// The setval calls of a client's running statement. They are not transactional, so a rerun that simply
// repeated one would issue again the values that other sessions have drawn since the first run.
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
  void Clear() { calls_.clear(); }

  // Throws 40001 if an undone run has set another position, and another session has used the sequence since.
  void SetPosition(CatalogTransaction& catalog, const Table& sequence, SequencePosition position);
  // Call it for each nextval.
  void RecordValue(const Table& sequence, int64_t value);

 private:
  struct Call {
    uint64_t counter_id;
    SequencePosition position;
    SequencePosition last_position;  // After the nextval calls that have followed it without a gap.
    uint64_t serial;
    bool is_undone = false;
  };

  std::vector<Call> calls_;
  uint64_t next_serial_ = 0;
};

}  // namespace tusker::sql
