// The row types that routines and trigger conditions use.
#pragma once

#include <vector>

#include "sql/binder/binder.h"
#include "sql/binder/variables.h"
#include "sql/catalog/routine.h"

namespace tusker::sql {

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
