// The parameters and variables of a routine, as one of its statements sees them.
#pragma once

#include <span>
#include <string_view>

#include "sql/functions/routine_signature.h"

namespace tusker::sql {

struct StatementVariable {
  std::string_view label;  // Not empty if the statement writes label.name.
  std::string_view name;   // An identifier, or "$1".
  Type type;
  RowShape fields;  // Of a record. Empty if nothing has been assigned to it.
  bool has_ascii_collation = false;
  int alias_of_index = -1;  // An earlier element for the same variable, so that GROUP BY can match the two.
  bool has_default_collation = false;  // Of a name, which otherwise has "C".
};

// What a name means that is both a variable and a column.
enum class VariableConflict : uint8_t { kError, kUseVariable, kUseColumn };

// Variable i becomes parameter i of the bound statement.
struct StatementVariables {
  std::span<const StatementVariable> variables;
  VariableConflict conflict = VariableConflict::kError;
  bool is_standard_body = false;  // The statement is stored text, which is bound without a search path.
  BindingRules rules = BindingRules::kCurrent;
};

}  // namespace tusker::sql
