#include "sql/binder/cte_binder.h"

#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxCteCount = 1000;

std::string_view GetOperatorName(SetOperator set_operator) {
  static constexpr std::string_view kNames[] = {"UNION", "INTERSECT", "EXCEPT"};
  return kNames[static_cast<size_t>(set_operator)];
}

// Throws unless the reference, in `scope`, is where the recursive term of a CTE of `owner` may have it.
void CheckRecursiveReference(const CteEntry& entry, const Scope* scope, const Scope* owner, int location) {
  std::string_view problem;
  for (; scope != owner; scope = scope->parent) {
    if (scope->nullable_side_depth > 0) problem = "within an outer join";
    if (scope->clause != Clause::kNone) problem = "within a subquery";
  }
  if (entry.self_reference_count > 0) problem = "more than once";
  if (entry.state == CteEntry::State::kBinding) problem = "outside the recursive term of UNION";
  if (problem.empty()) return;
  ThrowAt(location, sqlstate::kInvalidRecursion, "recursive reference to query \"{}\" must not appear {}",
          entry.syntax->name, problem);
}

}  // namespace

void CteBinder::BindWith(const ast::Query& syntax) {
  if (syntax.ctes.size() > kMaxCteCount) {
    ThrowError(sqlstate::kStatementTooComplex, "WITH can have at most {} queries", kMaxCteCount);
  }
  std::vector<CteEntry>& entries = scope_->ctes;
  scope_->has_recursive_ctes = syntax.is_recursive;
  for (const ast::Cte& cte : syntax.ctes) {
    for (const CteEntry& earlier : entries) {
      if (earlier.syntax->name != cte.name) continue;
      ThrowAt(cte.location, sqlstate::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
              cte.name);
    }
    if (cte.query->IsModification() && scope_->depth > 0) {
      ThrowAt(cte.location, sqlstate::kFeatureNotSupported,
              "WITH clause containing a data-modifying statement must be at the top level");
    }
    entries.push_back({&cte, arena_.New<BoundCte>(BoundCte{.name = arena_.Copy(cte.name),
                                                           .materialization = cte.materialization})});
  }
  for (CteEntry& entry : entries) {
    if (entry.state == CteEntry::State::kUnbound) BindCte(entry);
  }
}

void CteBinder::SetCteColumns(CteEntry& entry, const BoundQuery& query) {
  const ast::NameList aliases = entry.syntax->column_aliases;
  if (aliases.size() > query.visible_count) {
    ThrowAt(entry.syntax->location, sqlstate::kInvalidColumnReference,
            "WITH query \"{}\" has {} columns available but {} columns specified", entry.syntax->name,
            query.visible_count, aliases.size());
  }
  entry.column_names = arena_.NewArray<std::string_view>(query.visible_count);
  entry.column_types = arena_.NewArray<Type>(query.visible_count);
  for (size_t index = 0; index < query.visible_count; ++index) {
    const BoundOutput& output = query.outputs[index];
    entry.column_names[index] = index < aliases.size() ? arena_.Copy(aliases[index]) : output.name;
    entry.column_types[index] =
        output.expression->type.oid == oid::kUnknown ? oid::kText : output.expression->type;
  }
}

// `query` is the UNION of the two terms.
void CteBinder::SplitRecursiveQuery(CteEntry& entry, const BoundQuery& query) {
  if (!query.order_by.empty() || query.limit != nullptr || query.offset != nullptr || !query.ctes.empty()) {
    ThrowNotSupported("WITH, ORDER BY, LIMIT or OFFSET on a recursive query");
  }
  const BoundFrom& terms = *query.from;
  if (!terms.right_query->aggregates.empty()) {
    ThrowAt(entry.syntax->location, sqlstate::kInvalidRecursion,
            "aggregate functions are not allowed in a recursive query's recursive term");
  }
  for (size_t index = 0; index < query.visible_count; ++index) {
    // The recursive term was bound with the row type of the other one.
    ColumnOrigin& assumed = origins_[entry.first_work_table_column + index];
    if (assumed.record_shape != nullptr &&
        binder_.names.FindRecordShape(*query.outputs[index].expression) == nullptr) {
      if (assumed.is_record_shape_used)
        ThrowNotSupported("a recursive query whose terms return rows of different types");
      assumed.record_shape = nullptr;
    }
    const Type overall = query.outputs[index].expression->type;
    if (overall == entry.column_types[index]) continue;
    // A whole row has type record, where PostgreSQL gives it its table's type.
    const Table* row_table =
        assumed.record_shape != nullptr ? binder_.names.FindRowTable(*assumed.record_shape) : nullptr;
    if (row_table != nullptr && overall.oid == GetRelationType(row_table->oid)) continue;
    ThrowAt(entry.syntax->location, sqlstate::kDatatypeMismatch,
            "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
            entry.syntax->name, index + 1, FormatTypeName(entry.column_types[index], &context_.functions),
            FormatTypeName(overall, &context_.functions));
  }
  entry.bound->is_recursive = true;
  entry.bound->is_union_all = terms.is_all;
  entry.bound->query = terms.left_query;
  entry.bound->recursive_query = terms.right_query;
}

// The current scope is the one that defines `entry`.
void CteBinder::BindCte(CteEntry& entry) {
  entry.state = CteEntry::State::kBinding;
  entry.bound->query =
      binder_.queries.BindQuery(*entry.syntax->query, {.cte = scope_->has_recursive_ctes ? &entry : nullptr});
  if (entry.self_reference_count > 0) {
    SplitRecursiveQuery(entry, *entry.bound->query);
  } else {
    SetCteColumns(entry, *entry.bound->query);
  }
  entry.state = CteEntry::State::kBound;
  scope_->bound_ctes.push_back(entry.bound);
}

// Returns null if no visible CTE has the item's name.
BoundFrom* CteBinder::BindCteReference(const ast::FromItem& syntax) {
  for (Scope* owner = scope_; owner != nullptr; owner = owner->parent) {
    for (CteEntry& entry : owner->ctes) {
      if (entry.syntax->name != syntax.table.name) continue;
      if (entry.state != CteEntry::State::kBound && !owner->has_recursive_ctes) continue;
      if (entry.state == CteEntry::State::kUnbound) {  // WITH RECURSIVE allows forward references.
        const ScopedAssignment scope(scope_, owner);
        const ScopedAssignment forward_depth(owner->forward_reference_depth,
                                             owner->forward_reference_depth + 1);
        entry.forward_reference_depth = owner->forward_reference_depth;
        BindCte(entry);
      }
      const bool is_recursive = entry.state != CteEntry::State::kBound;
      const BoundQuery* query = entry.bound->query;
      if (is_recursive) {
        if (entry.forward_reference_depth != owner->forward_reference_depth) {
          ThrowNotSupported("mutual recursion between WITH items");
        }
        CheckRecursiveReference(entry, scope_, owner, syntax.table.location);
        ++entry.self_reference_count;
      } else if (query->modification != nullptr && !query->modification->has_returning) {
        ThrowAt(syntax.table.location, sqlstate::kFeatureNotSupported,
                "WITH query \"{}\" does not have a RETURNING clause", entry.syntax->name);
      } else {
        ++entry.bound->reference_count;
      }
      BoundFrom* item = binder_.from_items.NewFrom(is_recursive ? FromKind::kWorkTable : FromKind::kCte,
                                                   entry.syntax->name);
      item->cte = entry.bound;
      for (size_t index = 0; index < entry.column_names.size(); ++index) {
        const bool has_origin = entry.self_reference_count == 0;
        binder_.from_items.AddOutputColumn(*item, entry.column_names[index], entry.column_types[index],
                                           has_origin ? &query->outputs[index] : nullptr);
        if (has_origin) continue;
        statement_.columns[item->first_column + index].has_ascii_collation =
            HasAsciiCollation(statement_, {&entry.non_recursive_term->outputs[index].expression, 1});
        origins_[item->first_column + index].record_shape =
            is_recursive
                ? binder_.names.FindCommonRowShape({&entry.non_recursive_term->outputs[index].expression, 1})
                : origins_[entry.first_work_table_column + index].record_shape;
      }
      if (is_recursive) entry.first_work_table_column = item->first_column;
      return item;
    }
  }
  return nullptr;
}

// `cte` is the entry of WITH RECURSIVE that this is the query of, or null.
void CteBinder::BindSetOperation(const ast::Query& syntax, CteEntry* cte, BoundQuery& query) {
  const std::string_view name = GetOperatorName(syntax.set_operator);
  if (!syntax.left->locking.empty() || !syntax.right->locking.empty()) {
    ThrowError(sqlstate::kFeatureNotSupported, "a locking clause is not allowed with UNION/INTERSECT/EXCEPT");
  }
  BoundQuery* left = binder_.queries.BindQuery(*syntax.left, {.keeps_unknown = true});
  if (cte != nullptr && syntax.set_operator == SetOperator::kUnion) {
    SetCteColumns(*cte, *left);
    cte->non_recursive_term = left;
    cte->state = CteEntry::State::kInRecursiveTerm;
  }
  scope_->left_operand = left;
  BoundQuery* right = binder_.queries.BindQuery(*syntax.right, {.keeps_unknown = true});
  if (left->visible_count != right->visible_count) {
    ThrowError(sqlstate::kSyntaxError, "each {} query must have the same number of columns", name);
  }
  std::vector<Type> types;
  bool has_converted_side = false;
  for (size_t index = 0; index < left->visible_count; ++index) {
    const BoundExpression& right_output = *right->outputs[index].expression;
    const Type sides[] = {left->outputs[index].expression->type, right_output.type};
    types.push_back(RunAtLocation(right_output.location,
                                  [&] { return ResolveCommonType(sides, name, &context_.functions); }));
    for (const Type side : sides)
      has_converted_side |= side.oid != oid::kUnknown && side.oid != types.back().oid;
  }
  left = binder_.queries.ConvertOutputs(left, types);
  right = binder_.queries.ConvertOutputs(right, types);

  BoundFrom& item = *(query.from = binder_.from_items.NewFrom(FromKind::kSetOperation, ""));
  item.set_operator = syntax.set_operator;
  item.is_all = syntax.is_all;
  item.has_converted_side = has_converted_side;
  item.left_query = left;
  item.right_query = right;
  for (size_t index = 0; index < types.size(); ++index) {
    if (!syntax.is_all || syntax.set_operator != SetOperator::kUnion) {
      binder_.types.CheckComparable(*left->outputs[index].expression, "equality");
    }
    binder_.from_items.AddOutputColumn(item, left->outputs[index].name, types[index], nullptr);
    const std::array sides = {left->outputs[index].expression, right->outputs[index].expression};
    statement_.columns[item.first_column + index].has_ascii_collation = HasAsciiCollation(statement_, sides);
    origins_[item.first_column + index].record_shape = binder_.names.FindCommonRowShape(sides);
  }
  binder_.queries.SelectAllColumns(query);
}

}  // namespace tusker::sql
