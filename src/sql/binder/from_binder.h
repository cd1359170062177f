#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds the items of FROM, and makes their names visible.
class FromBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  BoundFrom* BindFromList(std::span<ast::FromItem* const> items, BoundFrom* leftmost = nullptr);
  const Table& GetTable(const ast::QualifiedName& name);
  BoundFrom* NewFrom(FromKind kind, std::string_view alias);
  BoundFrom* MakeTableItem(const Table& table, std::string_view alias);
  BoundFrom* MakeSubqueryItem(BoundQuery* query, std::string_view alias);
  BoundFrom* MakeJoin(BoundFrom* left, BoundFrom* right);
  void AddOutputColumn(BoundFrom& item, std::string_view name, Type type, const BoundOutput* output);
  // The columns are in `column_arena`, or else in that of the statement.
  VisibleRelation MakeVisible(BoundFrom& item, ast::NameList column_aliases = {},
                              memory::Arena* column_arena = nullptr);
  // Adds the item that `relation` stands for to BindContext::bindings, if that is set. `ranges` may be empty
  // if no column is a table's.
  void RecordItem(const ast::FromItem& syntax, VisibleRelation& relation,
                  std::vector<NameBindings::ColumnRange> ranges = {});

 private:
  BoundFrom* BindFromItem(const ast::FromItem& syntax, Namespace& names);
  BoundFrom* BindNamedItem(const ast::FromItem& syntax, Namespace& names);
  BoundFrom* BindView(const Table& view);
  BoundFrom* BindFunctions(const ast::FromItem& syntax, Namespace& names);
  BoundFrom* BindJoin(const ast::FromItem& syntax, Namespace& names);
  std::vector<VisibleColumn> MergeJoinColumns(const ast::FromItem& syntax, const VisibleRelation& left,
                                              const VisibleRelation& right, BoundFrom& join);
  // Replaces the one column of each call that returns a composite type by its fields.
  std::vector<NameBindings::ColumnRange> ExpandCompositeColumns(VisibleRelation& functions);
  void CheckNameConflicts(const Namespace& left, const Namespace& right);
};

}  // namespace tusker::sql
