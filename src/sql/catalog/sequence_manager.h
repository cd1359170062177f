#pragma once

#include <cstdint>
#include <memory>

#include "sql/catalog/descriptors.h"

namespace tusker::transaction {
class Engine;
}  // namespace tusker::transaction

namespace tusker::sql {

struct SequencePosition {
  int64_t last_value = 0;
  bool is_called = false;
};

// The positions of sequences and the hidden row ids. They are not transactional, and a value leaves this
// class only from a durably reserved range. Thread-safe. Every method may park.
class SequenceManager {
 public:
  explicit SequenceManager(transaction::Engine& engine);
  ~SequenceManager();

  // `sequence` is a table of kind kSequence. Throws 2200H at the end of a sequence that does not cycle.
  int64_t Advance(const Table& sequence);
  // Throws 22003 if the value is out of bounds.
  void SetPosition(const Table& sequence, SequencePosition position);
  SequencePosition GetPosition(const Table& sequence);

  // Returns the first of `row_count` consecutive row ids.
  uint64_t AllocateRowIds(uint64_t row_count);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace tusker::sql
