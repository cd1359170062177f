#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "memory/arena.h"
#include "sql/parser/literal_scanner.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

class FunctionContext;

// Says which statements with the same ScannedStatement::key can run a plan, and with which parameters. A
// literal is pinned if its value shaped the plan: ORDER BY 1, varchar(10), the predicate of a partial index.
// So one key may have several plans. Run a statement with the first for which Matches is true.
class LiteralTemplate {
 public:
  // `literals` must come from a statement with the key of the one that was bound.
  bool Matches(std::span<const Literal> literals) const;

  // Returns one value for each of BoundStatement::parameter_types. They point into `arena` or the text.
  // Throws what binding would have thrown for an invalid literal. Needed for the first execution too.
  std::span<Value> MakeParameters(std::span<const Literal> literals, FunctionContext& context,
                                  memory::Arena& arena) const;

  // For the binder. A literal is pinned until it is given a parameter.
  void Initialize(std::span<const Literal> literals);
  uint32_t AddParameter(uint32_t literal_index, Type type, bool is_negated);
  void PinLiteral(uint32_t literal_index) { slots_[literal_index].is_pinned = true; }
  void PinAll();
  void PinParameter(uint32_t parameter_index) { PinLiteral(parameters_[parameter_index].literal_index); }

 private:
  struct Slot {
    std::string text;
    bool is_pinned = false;
    bool has_parameter = false;
    uint32_t parameter_index = 0;  // The latest.
  };
  struct Parameter {
    uint32_t literal_index;
    Type type;
    bool is_negated;
  };

  std::vector<Slot> slots_;
  std::vector<Parameter> parameters_;
};

}  // namespace tusker::sql
