#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/executor/operator.h"

namespace tusker::sql {

// Turns the conditions and bounds of a scan into disjoint key ranges, in the scan's direction.
class KeyRanges {
 public:
  KeyRanges(ExecutionState& state, const ScanNode& node) : state_(state), node_(node), arena_(state) {}

  // Evaluates the scan's expressions, and starts before the first range.
  void Open();
  bool Next();

  // For a scan with is_point, the lower bound is the complete key. Valid until the next call.
  std::string_view GetLower() const { return lower_; }
  std::string_view GetUpper() const { return upper_; }

 private:
  // The encoded values that one key part may have, in the scan's direction.
  struct Alternatives {
    std::span<std::string_view> keys;
    size_t position;
  };

  // Each returns false if no row can match.
  bool EvaluateConditions();
  bool EvaluateAlternatives(const KeyCondition& condition, const KeyColumn& part, Alternatives& alternatives);
  bool EvaluateBounds();

  void ApplyBound(KeyBound::Kind kind, const KeyColumn& part, Value value);
  void AdvanceAlternatives();

  ExecutionState& state_;
  const ScanNode& node_;
  OperatorArena arena_;
  // One for each condition from the first list on. The conditions before it are in prefix_bytes_ of lower_.
  std::span<Alternatives> alternatives_;
  size_t prefix_bytes_ = 0;
  std::string lower_suffix_;
  std::string upper_suffix_;
  std::string lower_;
  std::string upper_;
  bool has_next_ = false;
};

}  // namespace tusker::sql
