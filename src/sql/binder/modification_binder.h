#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds INSERT, UPDATE and DELETE.
class ModificationBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  void BindModification(const ast::Query& syntax, BoundQuery& query);
  BoundExpression* BindDefault(const Column& column);

 private:
  static std::vector<uint32_t> GetInsertedColumns(const ast::Query& syntax, const ModificationTarget& target);
  void BindInsertSource(const ast::Query& syntax, const ModificationTarget& target, BoundQuery& query);
  Expressions BindInsertValues(const ast::Query& syntax, std::span<const uint32_t> columns,
                               BoundQuery& query);
  Expressions BindInsertQuery(const ast::Query& syntax, std::span<const uint32_t> columns, BoundQuery& query);
  BoundExpression* ConvertInsertedValue(const ast::Query& syntax, const Column& column,
                                        BoundExpression* value);
  std::span<BoundAssignment> BindAssignments(std::span<const ast::Assignment> assignments,
                                             const ModificationTarget& target,
                                             BoundModification& modification);
  Expressions BindMultipleValues(const ast::Assignment& assignment, std::vector<BoundRowSource>& row_sources);
  BoundOnConflict* BindOnConflict(const ast::OnConflict& syntax, const ModificationTarget& target,
                                  BoundModification& modification);
  std::vector<const Index*> InferArbiters(const ast::OnConflict& syntax, BoundFrom& target);

  std::vector<std::pair<const Column*, BoundExpression*>> defaults_;
};

}  // namespace tusker::sql
