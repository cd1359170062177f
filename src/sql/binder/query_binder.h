#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds SELECT and VALUES, and the clauses that all kinds of query share.
class QueryBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  BoundQuery* BindQuery(const ast::Query& syntax) { return BindQuery(syntax, QueryOptions()); }
  BoundQuery* BindQuery(const ast::Query& syntax, const QueryOptions& options);
  static void CheckOutputCount(size_t output_count);
  void BindTargets(std::span<const ast::Target> targets, Clause clause);
  void SelectAllColumns(BoundQuery& query);
  uint32_t FindOrAddOutput(const ast::Expression& syntax, Clause clause, std::string_view construct,
                           const BoundQuery& query);
  void FinishQuery(BoundQuery& query, bool keeps_unknown);
  BoundQuery* WrapQuery(BoundQuery* query);
  BoundQuery* ConvertOutputs(BoundQuery* query, std::span<const Type> types);

 private:
  void BindSelect(const ast::Query& syntax, BoundQuery& query);
  void BindValues(const ast::Query& syntax, BoundQuery& query);
  std::vector<BoundOutputKey> BindOrderBy(const ast::Query& syntax, const BoundQuery& query);
  void BindDistinct(const ast::Query& syntax, std::vector<BoundOutputKey>& order_by, BoundQuery& query);
  void BindLimit(const ast::Query& syntax, BoundQuery& query);
  void BindLocking(const ast::Query& syntax, BoundQuery& query);
  void CheckLockable(const BoundQuery& query, const ast::LockingClause& clause);
  void LockItem(BoundQuery& query, BoundFrom* item, const ast::LockingClause& clause, bool is_nullable);
};

}  // namespace tusker::sql
