// The compiled forms of IN lists, ANY and ALL over arrays, and array and row syntax. Internal to this
// directory.
#pragma once

#include <cstdint>
#include <optional>

#include "sql/expression/call_nodes.h"

namespace tusker::sql {

// Compares an operand with the elements of a list or an array.
struct Quantifier {
  CallSignature comparison;
  bool is_all = false;
  // Set if the elements are the same for every row, and the test is `= ANY` or `<> ALL`. They are then sorted
  // into this cache.
  std::optional<uint32_t> cache_index;
  bool depends_on_session = false;  // See EvaluationState::HasSessionChanged.

  bool CanUseCache(const EvaluationState& state) const {
    return cache_index.has_value() && !(depends_on_session && state.HasSessionChanged());
  }
};

const CompiledExpression* MakeInListNode(memory::Arena& arena, const Quantifier& quantifier,
                                         const CompiledExpression* operand, CompiledList elements);
const CompiledExpression* MakeQuantifiedArrayNode(memory::Arena& arena, const Quantifier& quantifier,
                                                  const CompiledExpression* operand,
                                                  const CompiledExpression* array);
// For kArray, kSubscript, kSlice and kRow.
const CompiledExpression* MakeCompositeNode(memory::Arena& arena, const BoundExpression& expression,
                                            CompiledList arguments);

}  // namespace tusker::sql
