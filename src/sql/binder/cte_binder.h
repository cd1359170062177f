#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds WITH, and the set operations of which recursive queries are made.
class CteBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  void BindWith(const ast::Query& syntax);
  BoundFrom* BindCteReference(const ast::FromItem& syntax);
  void BindSetOperation(const ast::Query& syntax, CteEntry* cte, BoundQuery& query);

 private:
  void BindCte(CteEntry& entry);
  void SetCteColumns(CteEntry& entry, const BoundQuery& query);
  void SplitRecursiveQuery(CteEntry& entry, const BoundQuery& query);
};

}  // namespace tusker::sql
