// The compiled forms of logic and of the expressions that choose among their arguments. Internal to this
// directory.
#pragma once

#include "sql/expression/call_nodes.h"

namespace tusker::sql {

// For the kinds from kAnd to kVariable. `argument_types` is needed for those that have a `function`.
const CompiledExpression* MakeConditionalNode(memory::Arena& arena, const BoundExpression& expression,
                                              CompiledList arguments, std::span<const Type> argument_types);

}  // namespace tusker::sql
