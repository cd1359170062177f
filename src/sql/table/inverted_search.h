// Finds the rows that satisfy a TermQuery.
#pragma once

#include <memory>
#include <string_view>

#include "sql/expression/execution_context.h"
#include "sql/table/inverted_terms.h"
#include "transaction/engine.h"

namespace tusker::sql {

// Sets each estimated_count, and sorts each node's children by it.
void EstimateAndOrder(transaction::Engine& engine, transaction::TreeId tree, TermQuery& query);

// Distinct keys of a table, in ascending order. It starts before the first.
class KeyStream {
 public:
  virtual ~KeyStream() = default;

  // Both return false at the end, after which neither may be called.
  virtual bool Next() = 0;
  // Moves to the first key at or after `target`, which is above the current one and does not point into it.
  virtual bool SkipTo(std::string_view target) = 0;
  // Valid until the next move. Empty before the first.
  std::string_view GetKey() const { return key_; }

 protected:
  std::string_view key_;
};

// Returns at least the keys that satisfy `query`, or null if it is no better than a scan of the table. Call
// EstimateAndOrder first. `reservation` grows by the size of the result.
std::unique_ptr<KeyStream> OpenKeyStream(ExecutionContext& context, transaction::TreeId tree,
                                         const transaction::ReadOptions& options, const TermQuery& query,
                                         memory::Reservation& reservation);

}  // namespace tusker::sql
