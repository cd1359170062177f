#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Resolves references to columns, whole rows and the fields of records.
class NameResolver : BinderPart {
 public:
  using BinderPart::BinderPart;

  BoundExpression* BindColumn(const ast::Expression& syntax);
  BoundExpression* UseColumn(const VisibleColumn& column, int location);
  BoundExpression* FindColumnInRelation(const VisibleRelation& relation, std::string_view name, int location);
  BoundExpression* FindColumnInScope(const Scope& scope, std::string_view name, int location);
  const VisibleRelation* FindRelation(ast::NameList names, int location);
  void ReserveWitness(BoundFrom& item);
  bool ExpandStar(const ast::Expression& syntax, std::vector<BoundOutput>& outputs);
  BoundExpression* MakeRow(const std::vector<BoundOutput>& fields);
  // `value`, or NULL where `witness` is NULL.
  BoundExpression* MakeNullUnless(BoundExpression* witness, BoundExpression* value);
  const BoundExpression* FindRecordShape(const BoundExpression& expression);
  const BoundExpression* FindCompositeShape(Oid composite_type);
  // Null unless each of `values` is a NULL constant or a row of the same table.
  const BoundExpression* FindCommonRowShape(std::span<BoundExpression* const> values);
  BoundExpression* MakeField(BoundExpression* record, const BoundExpression& shape, size_t index);
  BoundExpression* BindField(const ast::Expression& syntax);
  // The table whose row type a kRow has, or null.
  const Table* FindRowTable(const BoundExpression& shape) const;
  void SetRowTable(const BoundExpression& shape, const Table* table) {
    row_tables_[shape.field_names] = table;
  }
  // Adds to BindContext::bindings, if that is set, that `syntax` selects a field of `shape`.
  void RecordField(const ast::Expression& syntax, const BoundExpression& shape, size_t index);

 private:
  BoundExpression* UseHiddenColumn(BoundFrom& item, std::optional<ColumnId>& column);
  BoundExpression* BindCtid(BoundFrom& item);
  const VisibleRelation& GetRelation(ast::NameList names, int location);
  BoundExpression* MakeWholeRow(const VisibleRelation& relation, const ast::Expression& syntax);
  void RejectUntypedTableRow(const BoundExpression& record) const;
  void AddWitness(BoundFrom& item);
  BoundExpression* PropagateOuterJoinNull(const VisibleRelation& relation, BoundExpression* value);
  std::vector<std::string_view> GetSelectableFieldNames(const BoundExpression& record,
                                                        const BoundExpression& shape) const;
  void RecordColumn(const ast::Expression& syntax, const VisibleRelation& relation);
  BoundExpression* SelectNamedField(BoundExpression* record, const BoundExpression& shape, size_t index);

  std::vector<WholeRowFields> whole_rows_;
  absl::flat_hash_map<const std::string_view*, const Table*> row_tables_;  // By BoundExpression::field_names.
  absl::flat_hash_map<Oid, const BoundExpression*> composite_shapes_;
  const VisibleRelation* last_matched_relation_ = nullptr;  // Of FindColumnInScope.
};

}  // namespace tusker::sql
