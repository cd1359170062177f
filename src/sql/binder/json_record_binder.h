#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds json_to_record and its relatives, whose columns come from a column definition list.
class JsonRecordBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  BoundQuery* BindJsonRecords(const ast::FromItem& syntax);

 private:
  BoundExpression* ExtractJsonField(ColumnId object, std::string_view name, Type type);
};

}  // namespace tusker::sql
