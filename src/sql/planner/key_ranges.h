#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/planner/plan_node.h"
#include "sql/table/key_codec.h"
#include "transaction/types.h"

namespace tusker::sql {

// Turns the conditions and bounds of a scan into disjoint key ranges, in the scan's direction.
class KeyRanges {
 public:
  KeyRanges(const KeyAccess& access, EvaluationState& state, memory::Accountant& accountant)
      : state_(state), access_(access), arena_(accountant, memory::Consumer::kOperators) {}

  // Evaluates the scan's expressions, and starts before the first range.
  void Open();
  bool Next();

  // For a scan with is_point, the lower bound is the complete key. Valid until the next call.
  std::string_view GetLower() const { return lower_; }
  std::string_view GetUpper() const { return upper_; }

  // Sets `key` to the start of the range that follows the next `skipped_count` ones. Returns false if there
  // is none, or if it differs in more than the value of the last list.
  bool PeekLower(size_t skipped_count, std::string& key) const;

  // The number of ranges. Requires that Next has returned true.
  double GetRangeCount() const;

  // Several lists have far more combinations than values. Then, after an empty range, the caller should find
  // the first entry of GetRemainingKeys in the scan's direction, and pass its key, or nothing, to SkipTo.
  bool ShouldSkip() const { return is_sparse_ && has_next_ && lower_.size() <= kMaxKeyBytes; }
  // Invalidates the current range.
  transaction::KeyRange GetRemainingKeys();
  void SkipTo(std::optional<std::string_view> key);

 private:
  // The encoded values that one key part may have, in the scan's direction.
  struct Alternatives {
    std::span<std::string_view> keys;
    size_t position;
  };

  // What follows the values of the conditions in a range's bounds.
  struct SuffixRange {
    std::string lower;
    std::string upper;
  };

  // Each returns false if no row can match.
  bool EvaluateConditions();
  bool AppendConditionKey(size_t part_index, Value value, std::string& key) const;
  bool EvaluateAlternatives(size_t part_index, Alternatives& alternatives);
  bool EvaluateBounds();

  bool ApplyBound(const KeyBound& bound, size_t part_index, SuffixRange& range);
  SuffixRange EncloseArms(std::span<const KeyBoundArm> arms);
  // Moves to the next combination of the first `list_count` lists.
  void AdvanceAlternatives(size_t list_count);
  Value Evaluate(const PlanExpression& expression) {
    state_.arena = &arena_;
    return expression.compiled->Evaluate(state_);
  }

  EvaluationState& state_;
  const KeyAccess& access_;
  memory::Arena arena_;
  // One for each condition from the first list on. The conditions before it are in prefix_bytes_ of lower_.
  std::span<Alternatives> alternatives_;
  size_t prefix_bytes_ = 0;
  SuffixRange suffix_;
  std::string lower_;
  std::string upper_;
  bool has_next_ = false;
  bool is_sparse_ = false;
};

}  // namespace tusker::sql
