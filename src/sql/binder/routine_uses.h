// Finds the routines that stored expressions and views call. The catalog records no such dependency.
#pragma once

#include <string_view>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/binder/variables.h"
#include "sql/catalog/routine.h"

namespace tusker::sql {

struct RoutineUse {
  enum class Kind : uint8_t { kView, kDefault, kGeneratedColumn, kConstraint, kIndex, kTrigger };

  Kind kind;
  const Table* table;
  size_t index = 0;  // Of the column, constraint, index or trigger in `table`.
};

// The results point into context.catalog.
std::vector<RoutineUse> FindRoutineUses(const Routine& routine, const BindContext& context);

// OLD and NEW, as parameters 0 and 1 of a trigger's WHEN condition.
class TriggerRowVariables {
 public:
  // `table` outlives this object.
  explicit TriggerRowVariables(const Table& table)
      : fields_(GetRowFields(table)),
        rows_{{"", "old", oid::kRecord, fields_}, {"", "new", oid::kRecord, fields_}} {}
  TriggerRowVariables(const TriggerRowVariables&) = delete;

  ExpressionRequest MakeRequest() const {
    return {.usage = ExpressionUsage::kCheck, .variables = &variables_};
  }

 private:
  const std::vector<RowField> fields_;
  const StatementVariable rows_[2];
  const StatementVariables variables_{rows_};
};

// Resolves the type of a parameter or variable, which may also be a table's row type. Sets `table` to that
// table or to null.
Type BindVariableType(const ast::TypeName& name, const BindContext& context, const Table*& table);

}  // namespace tusker::sql
