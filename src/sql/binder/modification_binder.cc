#include "sql/binder/modification_binder.h"

#include "sql/binder/conflict_key.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/type_lookup.h"
#include "sql/parser/parser.h"
#include "sql/types/array.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// Whoever may write the row may draw its identity, and has no other access to the sequence.
Value AdvanceIdentity(const FunctionCall& call, const Value* arguments) {
  const ScopedAssignment exemption(call.context.is_acting_for_definition, true);
  return Value::FromInteger(call.context.AdvanceSequence(arguments[0].GetInteger()));
}
constexpr Function kAdvanceIdentity =
    DefineScalar("nextval", {oid::kRegclass}, oid::kInt8, AdvanceIdentity).Volatile();

// Without a column list, there may be fewer values than columns.
void CheckValueCount(const ast::Query& syntax, size_t value_count, size_t column_count) {
  if (value_count > column_count)
    ThrowError(sqlstate::kSyntaxError, "INSERT has more expressions than target columns");
  if (value_count < syntax.assignments.size()) {
    ThrowAt(syntax.assignments[value_count].location, sqlstate::kSyntaxError,
            "INSERT has more target columns than expressions");
  }
}

// Only a scan provides the hidden row id.
void RequireNoRowId(const BoundFrom& inserted) {
  if (inserted.key_column.has_value())
    ThrowNotSupported("ctid in an INSERT into a table without a primary key");
}

bool IsPlainValues(const ast::Query& source) {
  return source.kind == ast::QueryKind::kValues && source.ctes.empty() && source.order_by.empty() &&
         source.limit == nullptr && source.offset == nullptr && source.locking.empty();
}

bool ContainsAll(std::span<BoundExpression* const> set, std::span<BoundExpression* const> members) {
  return std::all_of(members.begin(), members.end(), [&](const BoundExpression* member) {
    return std::any_of(set.begin(), set.end(),
                       [&](const auto* other) { return IsSameExpression(*other, *member); });
  });
}

// ce991b7 stored both DEFAULT '15' and DEFAULT '15'::interval as the latter. For a column of type interval
// minute, they differ. Later releases store a canonical literal, which both forms read alike.
void RequireUnambiguousDefault(const Column& column, FunctionContext& functions) {
  if (column.type_oid != oid::kInterval || column.typmod < 0) return;
  memory::Arena arena;
  const ast::Expression& root = *ParseExpression(column.default_expression, arena);
  if (root.kind != ast::ExpressionKind::kCast || root.arguments[0]->kind != ast::ExpressionKind::kString ||
      root.type->name.name != "interval" || !root.type->modifiers.empty())
    return;
  const ScopedAssignment accepts_earlier_spellings(functions.is_acting_for_definition, true);
  const auto parse_as = [&](Type type) {
    return CastValue(ParseText(type, root.arguments[0]->text, functions, arena), oid::kInterval,
                     column.GetType(), CastContext::kAssignment, functions, arena);
  };
  const Value with_fields = parse_as(column.GetType());
  const Value without_fields = parse_as(oid::kInterval);
  if (with_fields.GetBytes() == without_fields.GetBytes()) return;
  throw Error(sqlstate::kInvalidObjectDefinition,
              fmt::format("the default of column \"{}\" is ambiguous", column.name))
      .WithDetail(fmt::format("An earlier release stored the interval '{}' without its unit.",
                              root.arguments[0]->text))
      .WithHint("Run ALTER TABLE ... SET DEFAULT with the original expression.");
}

}  // namespace

std::vector<uint32_t> ModificationBinder::GetInsertedColumns(const ast::Query& syntax,
                                                             const ModificationTarget& target) {
  std::vector<uint32_t> columns;
  for (const ast::Assignment& name : syntax.assignments) {
    if (!name.subscripts.empty()) ThrowNotSupported("INSERT into an array element or a field");
    if (std::ranges::count(syntax.assignments.first(columns.size()), name.column, &ast::Assignment::column) >
        0)
      ThrowAt(name.location, sqlstate::kDuplicateColumn, "column \"{}\" specified more than once",
              name.column);
    columns.push_back(TargetBinder::GetTargetColumn(target, name.column, name.location));
  }
  if (!syntax.assignments.empty()) return columns;
  for (const VisibleColumn& column : target.relation.columns) {
    if (column.merged != nullptr) break;  // It and the columns after it cannot be given by position.
    if (target.named_table == target.item->table) {
      columns.push_back(column.id - target.item->first_column);
    } else {
      columns.push_back(TargetBinder::GetTargetColumn(target, column.name, -1));
    }
  }
  return columns;
}

BoundExpression* ModificationBinder::BindDefault(const Column& column) {
  for (const auto& [known_column, value] : defaults_) {
    if (known_column == &column) return value;
  }
  BoundExpression* value = MakeConstant(arena_, column.GetType().GetBase(), Value::Null());
  if (context_.bindings != nullptr) return value;
  if (column.default_sequence_oid != 0) {
    value = binder_.calls.MakeCall("nextval", {MakeInteger(oid::kRegclass, column.default_sequence_oid)});
    if (column.identity != IdentityKind::kNone) value->function = &kAdvanceIdentity;
    value = binder_.types.ConvertForAssignment(value, column.GetType(), column.name);
  } else if (!column.default_expression.empty()) {
    RequireUnambiguousDefault(column, context_.functions);
    value = binder_.BindStored(
        column.default_expression,
        {.usage = ExpressionUsage::kDefault, .target_type = column.GetType(), .column_name = column.name});
  } else if (column.domain_oid != 0 && !IsArrayType(column.domain_oid) &&
             column.generation_expression.empty()) {
    const Column& domain = FindTypeRelation(*context_.catalog, column.domain_oid)->columns[0];
    value = binder_.types.Convert(domain.default_oid != 0 ? BindDefault(domain) : value, column.GetType());
  }
  defaults_.emplace_back(&column, value);
  return value;
}

// `value` is null for DEFAULT.
BoundExpression* ModificationBinder::ConvertInsertedValue(const ast::Query& syntax, const Column& column,
                                                          BoundExpression* value) {
  if (value == nullptr) return BindDefault(column);
  value = binder_.types.ConvertForAssignment(value, column.GetType(), column.name);
  if (context_.bindings != nullptr) return value;
  if (column.identity != IdentityKind::kNone && syntax.overriding == ast::Overriding::kUserValue)
    return BindDefault(column);
  if (!column.generation_expression.empty() ||
      (column.identity == IdentityKind::kAlways && syntax.overriding != ast::Overriding::kSystemValue)) {
    ThrowError(sqlstate::kGeneratedAlways, "cannot insert a non-DEFAULT value into column \"{}\"",
               column.name);
  }
  return value;
}

// This and BindInsertQuery set query.from, and return the values of the first of `columns`.
ModificationBinder::Expressions ModificationBinder::BindInsertValues(const ast::Query& syntax,
                                                                     std::span<const uint32_t> columns,
                                                                     BoundQuery& query) {
  const Table& table = *query.modification->target->table;
  const std::span<ast::ExpressionList> rows = syntax.source->rows;
  const ScopedAssignment clause(scope_->clause,
                                rows.size() == 1 ? Clause::kSingleRowValues : Clause::kValues);
  Expressions values;
  size_t value_count = 0;
  for (const ast::ExpressionList row_syntax : rows) {
    const Expressions row = binder_.expressions.BindExpandingStars(row_syntax);
    if (values.empty()) value_count = row.size();
    if (row.size() != value_count) {
      ThrowAt(row_syntax[0]->location, sqlstate::kSyntaxError, "VALUES lists must all be the same length");
    }
    CheckValueCount(syntax, value_count, columns.size());
    for (size_t index = 0; index < value_count; ++index) {
      values.push_back(ConvertInsertedValue(syntax, table.columns[columns[index]], row[index]));
    }
  }
  if (rows.size() > 1) {
    query.from = binder_.from_items.NewFrom(FromKind::kValues, "*VALUES*");
    query.from->row_count = static_cast<uint32_t>(rows.size());
    query.from->values = CopyArray(values);
    for (const uint32_t index : columns.first(value_count)) {
      binder_.from_items.AddOutputColumn(*query.from, table.columns[index].name,
                                         table.columns[index].GetType(), nullptr);
    }
  } else if (!scope_->set_calls.empty()) {  // VALUES (generate_series(1, 9)) is a SELECT.
    auto* select = arena_.New<BoundQuery>();
    select->set_calls = CopyArray(std::exchange(scope_->set_calls, {}));
    select->visible_count = static_cast<uint32_t>(value_count);
    select->outputs = arena_.NewArray<BoundOutput>(value_count);
    for (size_t index = 0; index < value_count; ++index) select->outputs[index] = {"?column?", values[index]};
    query.from = binder_.from_items.MakeSubqueryItem(select, "*SELECT*");
  } else {
    return values;
  }
  values.resize(value_count);
  for (uint32_t index = 0; index < value_count; ++index)
    values[index] = MakeReference(query.from->first_column + index);
  return values;
}

ModificationBinder::Expressions ModificationBinder::BindInsertQuery(const ast::Query& syntax,
                                                                    std::span<const uint32_t> columns,
                                                                    BoundQuery& query) {
  const Table& table = *query.modification->target->table;
  BoundQuery* source = binder_.queries.BindQuery(*syntax.source, {.keeps_unknown = true});
  CheckValueCount(syntax, source->visible_count, columns.size());
  for (size_t index = 0; index < source->visible_count; ++index) {
    BoundExpression*& output = source->outputs[index].expression;
    if (output->type.oid == oid::kUnknown)
      output = binder_.types.ConvertUnknown(*output, table.columns[columns[index]].GetType());
  }
  query.from = binder_.from_items.MakeSubqueryItem(source, "*SELECT*");
  Expressions values;
  for (uint32_t index = 0; index < source->visible_count; ++index) {
    BoundExpression* value =
        MakeReference(query.from->first_column + index, source->outputs[index].expression->location);
    values.push_back(ConvertInsertedValue(syntax, table.columns[columns[index]], value));
  }
  return values;
}

void ModificationBinder::BindInsertSource(const ast::Query& syntax, const ModificationTarget& target,
                                          BoundQuery& query) {
  const Table& table = *query.modification->target->table;
  const std::vector<uint32_t> columns = GetInsertedColumns(syntax, target);
  Expressions values;
  if (syntax.source != nullptr) {
    values = IsPlainValues(*syntax.source) ? BindInsertValues(syntax, columns, query)
                                           : BindInsertQuery(syntax, columns, query);
  }
  if (context_.bindings != nullptr) context_.bindings->inserted_column_counts[&syntax] = values.size();
  Expressions row(table.columns.size());
  for (size_t index = 0; index < values.size(); ++index) {
    // Two columns of a view can be the same one of its table.
    if (std::exchange(row[columns[index]], values[index]) != nullptr) {
      ThrowError(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"",
                 table.columns[columns[index]].name);
    }
  }
  std::vector<BoundAssignment> assignments;
  for (uint32_t index = 0; index < row.size(); ++index) {
    const Column& column = table.columns[index];
    if (column.is_dropped || !column.generation_expression.empty()) continue;
    assignments.push_back({index, row[index] != nullptr ? row[index] : BindDefault(column)});
  }
  query.modification->assignments = CopyArray(assignments);
}

// Returns the values of all columns of SET (a, b) = source.
ModificationBinder::Expressions ModificationBinder::BindMultipleValues(
    const ast::Assignment& assignment, std::vector<BoundRowSource>& row_sources) {
  const auto check_value_count = [&](size_t value_count) {
    if (value_count == static_cast<size_t>(assignment.source_count)) return;
    ThrowAt(assignment.value->location, sqlstate::kSyntaxError,
            "number of columns does not match number of values");
  };
  if (assignment.value->kind ==
      ast::ExpressionKind::kRow) {  // It has a *, whose width the parser cannot know.
    Expressions fields = binder_.expressions.BindExpandingStars(assignment.value->arguments);
    check_value_count(fields.size());
    return fields;
  }
  BoundQuery* query = binder_.queries.WrapQuery(binder_.expressions.BindSubqueryBody(*assignment.value));
  check_value_count(query->visible_count);
  if (assignment.source_count == 1) return {binder_.expressions.MakeScalarSubquery(query)};
  const BoundExpression& shape = *binder_.names.MakeRow({query->outputs.begin(), query->outputs.end()});
  query->outputs = CopyArray<BoundOutput>({{"row", CopyNode(shape)}});
  query->visible_count = 1;
  const ColumnId record = AddColumn("row", oid::kRecord, ColumnRole::kInput);
  row_sources.push_back({binder_.expressions.MakeScalarSubquery(query), record});
  Expressions fields;
  for (size_t index = 0; index < shape.arguments.size(); ++index)
    fields.push_back(binder_.names.MakeField(MakeReference(record), shape, index));
  return fields;
}

std::span<BoundAssignment> ModificationBinder::BindAssignments(std::span<const ast::Assignment> assignments,
                                                               const ModificationTarget& target,
                                                               BoundModification& modification) {
  const ScopedAssignment clause(scope_->clause, Clause::kUpdateSet);
  // All values are bound before any is converted, which decides the types of parameters as in PostgreSQL.
  Expressions values;
  std::vector<BoundRowSource> row_sources;
  for (const ast::Assignment& assignment : assignments) {
    if (assignment.source_index < 0) {
      const bool is_default = assignment.value->kind == ast::ExpressionKind::kDefault;
      values.push_back(is_default ? nullptr : binder_.expressions.Bind(*assignment.value));
    } else if (assignment.source_index == 0) {
      for (BoundExpression* value : BindMultipleValues(assignment, row_sources)) values.push_back(value);
    }
  }
  modification.row_sources = CopyArray(row_sources);
  std::vector<BoundAssignment> bound;
  std::vector<uint32_t> partial_indexes;  // Of the columns of which only parts are assigned.
  for (size_t position = 0; position < assignments.size(); ++position) {
    const ast::Assignment& assignment = assignments[position];
    const uint32_t index = TargetBinder::GetTargetColumn(target, assignment.column, assignment.location);
    const Column& column = target.item->table->columns[index];
    BoundExpression* value = values[position];
    if (value != nullptr && context_.bindings == nullptr &&
        (column.identity == IdentityKind::kAlways || !column.generation_expression.empty())) {
      ThrowError(sqlstate::kGeneratedAlways, "column \"{}\" can only be updated to DEFAULT", column.name);
    }
    // The default of a generated column is NULL here. The assignment makes the table's writer compute it.
    auto earlier = std::find_if(bound.begin(), bound.end(),
                                [&](const auto& other) { return other.column_index == index; });
    if (earlier == bound.end()) {
      earlier = bound.insert(bound.end(), {index, nullptr});
    } else if (assignment.subscripts.empty() || std::ranges::count(partial_indexes, index) == 0) {
      ThrowError(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"", column.name);
    }
    BoundExpression*& result = earlier->expression;
    if (value == nullptr && assignment.subscripts.empty() && target.named_table != target.item->table) {
      result = binder_.types.Convert(MakeConstant(arena_, column.GetType().GetBase(), Value::Null()),
                                     column.GetType());  // The default of the view's column.
    } else if (assignment.subscripts.empty()) {
      result = value == nullptr ? BindDefault(column)
                                : binder_.types.ConvertForAssignment(value, column.GetType(), column.name);
    } else {
      if (value == nullptr) ThrowNotSupported("setting an array element or a field to DEFAULT");
      partial_indexes.push_back(index);
      result = binder_.assignment_paths.AssignPart(
          assignment, assignment.subscripts,
          result != nullptr ? result : MakeReference(target.item->first_column + index), value);
    }
  }
  for (auto& [index, expression] : bound) {
    if (std::ranges::count(partial_indexes, index) > 0)
      expression = binder_.types.Convert(expression, target.item->table->columns[index].GetType());
  }
  return CopyArray(bound);
}

// An index qualifies if it has exactly the given keys.
std::vector<const Index*> ModificationBinder::InferArbiters(const ast::OnConflict& syntax,
                                                            BoundFrom& target) {
  const Table& table = *target.table;
  if (!syntax.constraint_name.empty()) {
    const Constraint* constraint = table.FindConstraint(syntax.constraint_name);
    if (constraint == nullptr) {
      ThrowError(sqlstate::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist",
                 syntax.constraint_name, table.name);
    }
    if (constraint->kind == ConstraintKind::kExclusion && syntax.is_update)
      ThrowError(sqlstate::kWrongObjectType,
                 "ON CONFLICT DO UPDATE not supported with exclusion constraints");
    if (constraint->kind == ConstraintKind::kCheck || constraint->kind == ConstraintKind::kForeignKey) {
      ThrowError(sqlstate::kWrongObjectType, "constraint in ON CONFLICT clause has no associated index");
    }
    return {table.FindIndex(constraint->index_oid)};
  }
  const ScopedAssignment literals(options_.literals,
                                  {});  // Their values choose the index, so they stay pinned.
  Expressions keys;
  for (const ast::IndexElement& element : syntax.index_elements) {
    if (element.is_descending || element.nulls_first) {
      ThrowAt(syntax.location, sqlstate::kInvalidColumnReference,
              "ASC/DESC and NULLS FIRST/LAST are not allowed in ON CONFLICT clause");
    }
    ValidateConflictKey(element);
    BoundExpression* key = element.expression != nullptr
                               ? binder_.expressions.BindIn(Clause::kIndexKey, *element.expression)
                               : binder_.names.FindColumnInScope(*scope_, element.column, syntax.location);
    if (key == nullptr)
      ThrowAt(syntax.location, sqlstate::kUndefinedColumn, "column \"{}\" does not exist", element.column);
    keys.push_back(binder_.types.ResolveUnknown(key));
  }

  const auto bind_stored = [&](const std::string& text, ExpressionUsage usage) {
    return binder_.BindStored(text, {usage, &table, target.first_column});
  };
  const auto is_match = [&](const Index& index) {
    Expressions index_keys;
    for (const IndexKey& key : index.keys) {
      index_keys.push_back(key.column_index >= 0 ? MakeReference(target.first_column + key.column_index)
                                                 : bind_stored(key.expression, ExpressionUsage::kIndexKey));
    }
    for (size_t position = 0; position < keys.size(); ++position) {
      bool is_found = false;
      for (size_t index_position = 0; index_position < index_keys.size(); ++index_position) {
        is_found |= IsSameExpression(*keys[position], *index_keys[index_position]) &&
                    HasConflictKeyOptions(table, index.keys[index_position], syntax.index_elements[position]);
      }
      if (!is_found) return false;
    }
    return index.is_valid && ContainsAll(keys, index_keys);
  };
  std::vector<const Index*> arbiters;
  for (const Index& index : table.indexes) {
    // That of a deferrable key is not unique. The writer refuses it.
    const bool is_key =
        index.is_unique || index.is_primary || table.FindOwningConstraint(index.oid) != nullptr;
    if (index.IsExclusion() ? keys.empty() : is_key && (keys.empty() || is_match(index)))
      arbiters.push_back(&index);
  }
  return arbiters;
}

BoundOnConflict* ModificationBinder::BindOnConflict(const ast::OnConflict& syntax,
                                                    const ModificationTarget& target,
                                                    BoundModification& modification) {
  if (syntax.is_update && syntax.index_elements.empty() && syntax.constraint_name.empty()) {
    ThrowAt(syntax.location, sqlstate::kSyntaxError,
            "ON CONFLICT DO UPDATE requires inference specification or constraint name");
  }
  auto* conflict = arena_.New<BoundOnConflict>();
  conflict->arbiters = CopyArray(InferArbiters(syntax, *target.item));
  conflict->has_target = !syntax.index_elements.empty() || !syntax.constraint_name.empty();
  conflict->index_predicate =
      binder_.expressions.BindCondition(Clause::kIndexPredicate, syntax.index_predicate, "WHERE");
  conflict->is_update = syntax.is_update;
  if (!syntax.is_update) return conflict;
  BoundFrom* excluded = binder_.from_items.MakeTableItem(*target.item->table, "excluded");
  conflict->first_excluded_column = excluded->first_column;
  scope_->relations.push_back(binder_.from_items.MakeVisible(*excluded));
  conflict->assignments = BindAssignments(syntax.assignments, target, modification);
  conflict->condition = binder_.expressions.BindCondition(Clause::kWhere, syntax.condition, "WHERE");
  scope_->relations.pop_back();
  if (excluded->version_column.has_value())
    ThrowError(sqlstate::kUndefinedColumn, "column excluded.ctid does not exist");
  return conflict;
}

void ModificationBinder::BindModification(const ast::Query& syntax, BoundQuery& query) {
  const ModificationTarget target = binder_.targets.BindModificationTarget(syntax);
  statement_.has_modification = true;
  BoundModification& modification = *(query.modification = arena_.New<BoundModification>());
  modification.target = target.item;
  modification.has_returning = !syntax.targets.empty();

  const bool is_insert = syntax.kind == ast::QueryKind::kInsert;
  if (is_insert) BindInsertSource(syntax, target, query);
  scope_->relations.push_back(target.relation);
  if (syntax.on_conflict != nullptr)
    modification.on_conflict = BindOnConflict(*syntax.on_conflict, target, modification);
  if (!is_insert) {
    modification.kind =
        syntax.kind == ast::QueryKind::kUpdate ? ModificationKind::kUpdate : ModificationKind::kDelete;
    query.from = binder_.from_items.BindFromList(syntax.from, target.item);
    BoundExpression* const conditions[] = {
        target.condition, binder_.expressions.BindCondition(Clause::kWhere, syntax.where, "WHERE")};
    query.where = MakeConjunction(arena_, conditions);
  }
  binder_.queries.BindTargets(syntax.targets, Clause::kReturning);
  query.visible_count = static_cast<uint32_t>(scope_->outputs.size());
  if (syntax.kind == ast::QueryKind::kUpdate)
    modification.assignments = BindAssignments(syntax.assignments, target, modification);
  binder_.targets.AuthorizeModification(target, modification);
  if (is_insert) RequireNoRowId(*target.item);
}

}  // namespace tusker::sql
