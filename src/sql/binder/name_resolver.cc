#include "sql/binder/name_resolver.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/type_lookup.h"
#include "sql/types/key.h"
#include "sql/types/record.h"
#include "sql/types/tid.h"
#include "transaction/row.h"

namespace tusker::sql {
namespace {

Value SelectField(const FunctionCall& /*call*/, const Value* arguments) {
  return GetRecordField(arguments[0], static_cast<size_t>(arguments[1].GetInteger()));
}
constexpr Function kSelectField =
    DefineScalar("record_field", {oid::kRecord, oid::kInt4}, oid::kAny, SelectField);

// The third argument is the field's name. ALTER TYPE may have moved the field since the value was made.
Value SelectAttribute(const FunctionCall& call, const Value* arguments) {
  RecordReader reader(arguments[0]);
  RecordField field;
  for (int64_t index = 0; index <= arguments[1].GetInteger(); ++index) {
    if (!reader.ReadField(field)) ThrowChangedRowType();
  }
  if (field.type != call.result_type.oid || field.name != arguments[2].GetBytes()) ThrowChangedRowType();
  return field.value;
}
constexpr Function kSelectAttribute =
    DefineScalar("record_field", {oid::kRecord, oid::kInt4, oid::kText}, oid::kAny, SelectAttribute);

Value MakeCtid(Value version, std::string_view key, memory::Arena& arena) {
  std::string number;
  transaction::AppendVersionNumber(version.GetBytes(), number);
  return MakeRowVersionTid(number, key, arena);
}

// The first argument of both is BoundFrom::version_column.
Value ConvertPrimaryKeyToTid(const FunctionCall& call, const Value* arguments) {
  std::string key;
  for (size_t index = 1; index < call.argument_types.size(); ++index)
    AppendKey(GetRepresentation(call.argument_types[index].oid), arguments[index], {}, key);
  return MakeCtid(arguments[0], key, call.arena);
}
constexpr Function kPrimaryKeyTid =
    DefineScalar("ctid", {oid::kBytea, oid::kAny}, oid::kTid, ConvertPrimaryKeyToTid).Variadic();

Value ConvertRowIdToTid(const FunctionCall& call, const Value* arguments) {
  return MakeCtid(arguments[0], arguments[1].GetBytes(), call.arena);
}
constexpr Function kRowIdTid = DefineScalar("ctid", {oid::kBytea, oid::kBytea}, oid::kTid, ConvertRowIdToTid);

bool IsVisible(const Scope& scope, const VisibleRelation& relation) {
  return !relation.is_lateral_only || scope.is_lateral_active;
}

void CheckLateralReference(const VisibleRelation& relation, int location) {
  if (relation.is_lateral_only && !relation.allows_lateral) {
    ThrowAt(location, sqlstate::kInvalidColumnReference,
            "invalid reference to FROM-clause entry for table \"{}\"", relation.name);
  }
}

const Table* GetStoredTable(const VisibleRelation& relation) {
  return relation.from != nullptr && relation.from->kind == FromKind::kTable ? relation.from->table : nullptr;
}

// Whether PostgreSQL reads relation.name as name(relation).
bool AcceptsWholeRow(std::string_view name, const VisibleRelation& relation, const BindContext& context) {
  constexpr std::string_view kBuiltins[] = {"array_agg",   "count",   "json_agg", "jsonb_agg",
                                            "row_to_json", "to_json", "to_jsonb"};
  return std::ranges::count(kBuiltins, name) > 0 ||
         std::ranges::any_of(FindRoutines(*context.catalog, "", name, context.search_path),
                             [&](const Routine* routine) {
                               const auto types = routine->GetInputTypes();
                               return types.size() == 1 && relation.row_type != nullptr &&
                                      types[0].table_oid == relation.row_type->oid;
                             });
}

// For a column that was not found. PostgreSQL then also searches the subqueries that the reference cannot
// see, and reports a name that one of them has twice as ambiguous.
void RequireNoRepeatedName(const Scope* scope, std::string_view name, int location) {
  for (; scope != nullptr; scope = scope->parent) {
    bool is_repeated = std::ranges::any_of(scope->relations, [&](const VisibleRelation& relation) {
      return relation.from != nullptr && std::ranges::count(relation.columns, name, &VisibleColumn::name) > 1;
    });
    if (const BoundQuery* operand = scope->left_operand)
      is_repeated |=
          std::ranges::count(operand->outputs.first(operand->visible_count), name, &BoundOutput::name) > 1;
    if (is_repeated)
      ThrowAt(location, sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
  }
}

}  // namespace

BoundExpression* NameResolver::UseColumn(const VisibleColumn& column, int location) {
  if (column.merged == nullptr) return MakeReference(column.id, location);
  // See ModificationTarget::view_inputs.
  VisitColumns(*column.merged, [&](ColumnId id) { statement_.columns[id].is_referenced = true; });
  BoundExpression* merged = CopyNode(*column.merged);
  merged->location = location;
  return merged;
}

// `column` is the key_column or version_column of `item`.
BoundExpression* NameResolver::UseHiddenColumn(BoundFrom& item, std::optional<ColumnId>& column) {
  if (!column.has_value()) {
    if (item.column_count == 0) ThrowNotSupported("the identity of a row without columns");
    column = AddColumn("ctid", oid::kBytea, ColumnRole::kInput, &item);
    origins_.back().depth = origins_[item.first_column].depth;
  }
  return MakeReference(*column);
}

BoundExpression* NameResolver::BindCtid(BoundFrom& item) {
  if (scope_->clause >= Clause::kDefault)
    ThrowNotSupported(fmt::format("ctid in {}", GetRules(*scope_).name));
  const Index* primary_index = item.table->GetPrimaryIndex();
  Expressions arguments = {UseHiddenColumn(item, item.version_column)};
  if (primary_index != nullptr) {
    for (const IndexKey& key : primary_index->keys)
      arguments.push_back(MakeReference(item.first_column + key.column_index));
  } else {
    arguments.push_back(UseHiddenColumn(item, item.key_column));
  }
  BoundExpression* ctid = MakeExpression(arena_, Kind::kFunction, oid::kTid, arguments);
  ctid->function = primary_index != nullptr ? &kPrimaryKeyTid : &kRowIdTid;
  return ctid;
}

BoundExpression* NameResolver::FindColumnInRelation(const VisibleRelation& relation, std::string_view name,
                                                    int location) {
  const VisibleColumn* match = nullptr;
  for (const VisibleColumn& column : relation.columns) {
    if (column.name != name) continue;
    if (match != nullptr)
      ThrowAt(location, sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
    match = &column;
  }
  if (match != nullptr) return UseColumn(*match, location);
  const Table* table = GetStoredTable(relation);
  if (table == nullptr) return nullptr;
  if (name == "tableoid") return PropagateOuterJoinNull(relation, MakeInteger(oid::kOid, table->oid));
  if (name == "ctid" && table->kind == TableKind::kTable) return BindCtid(*relation.from);
  if (name == "ctid" || name == "xmin" || name == "xmax" || name == "cmin" || name == "cmax") {
    ThrowNotSupported(fmt::format("system column {}", name));
  }
  return nullptr;
}

BoundExpression* NameResolver::FindColumnInScope(const Scope& scope, std::string_view name, int location) {
  BoundExpression* match = nullptr;
  for (const VisibleRelation& relation : scope.relations) {
    if (!relation.shows_columns || !IsVisible(scope, relation)) continue;
    BoundExpression* column = FindColumnInRelation(relation, name, location);
    if (column == nullptr) continue;
    if (match != nullptr)
      ThrowAt(location, sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
    CheckLateralReference(relation, location);
    match = column;
    last_matched_relation_ = &relation;
  }
  return match;
}

// `names` is [[database.]schema.]relation.
const VisibleRelation* NameResolver::FindRelation(ast::NameList names, int location) {
  if (names.size() > 3)
    ThrowAt(location, sqlstate::kSyntaxError, "improper qualified name (too many dotted names)");
  if (names.size() == 3 && names[0] != context_.functions.GetDatabaseName()) {
    ThrowNotSupported("a cross-database reference");
  }
  const Schema* schema = names.size() > 1
                             ? context_.catalog->FindSchema(names[names.size() - 2], context_.search_path)
                             : nullptr;
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    const VisibleRelation* match = nullptr;
    for (const VisibleRelation& relation : scope->relations) {
      if (relation.name != names.back() || !IsVisible(*scope, relation)) continue;
      if (names.size() > 1) {
        const Table* table = relation.from == nullptr || relation.has_alias ? nullptr : relation.from->table;
        if (table == nullptr || schema == nullptr || table->schema_oid != schema->oid) continue;
      }
      if (match != nullptr) {
        ThrowAt(location, sqlstate::kAmbiguousAlias, "table reference \"{}\" is ambiguous", names.back());
      }
      CheckLateralReference(relation, location);
      match = &relation;
    }
    if (match != nullptr) return match;
  }
  return nullptr;
}

const VisibleRelation& NameResolver::GetRelation(ast::NameList names, int location) {
  if (names.size() == 2 && names[0] == kUnknownSchemaName && state_.GetBoundView() != nullptr) {
    // DDL must still rewrite the definitions that read such a view.
    if (!binder_.IsRewriting() || context_.bindings != nullptr) {
      throw Error(sqlstate::kInvalidObjectDefinition,
                  fmt::format("the definition of view \"{}\" is ambiguous", state_.views.back()->name))
          .WithDetail(fmt::format("It reads two relations as \"{}\", and an earlier release stored its "
                                  "column references without their schemas.",
                                  names[1]))
          .WithHint("Run CREATE OR REPLACE VIEW with the original query.");
    }
    names = names.last(1);
  }
  if (const VisibleRelation* relation = FindRelation(names, location)) return *relation;
  ThrowAt(location, sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", names.back());
}

// A witness is a column that is null exactly if an outer join found no row of its item. Few queries need one,
// so an item only reserves the id after its last.
void NameResolver::ReserveWitness(BoundFrom& item) {
  if (scope_->nullable_side_depth == 0) return;
  const ColumnId id = AddColumn("matched", oid::kBool, ColumnRole::kInput, &item);
  TUSKER_CHECK(id == item.first_column + item.column_count);
  origins_[id].is_witness = true;
}

// Turns `item` into (SELECT *, true FROM item), keeping its ids.
void NameResolver::AddWitness(BoundFrom& item) {
  const ScopeGuard guard(*this);
  scope_->depth = origins_[item.first_column].depth + 1;
  BoundQuery& query = *arena_.New<BoundQuery>();
  BoundFrom& inner = *(query.from = arena_.New<BoundFrom>(item));
  inner.first_column = static_cast<ColumnId>(statement_.columns.size());
  inner.is_lateral = false;
  for (uint32_t index = 0; index < item.column_count; ++index) {
    const BoundColumn column = statement_.columns[item.first_column + index];
    const ColumnId id = AddColumn(column.name, column.type, ColumnRole::kInput, &inner);
    const bool is_dropped = item.kind == FromKind::kTable && item.table->columns[index].is_dropped;
    scope_->outputs.push_back(
        {column.name, is_dropped ? MakeConstant(arena_, oid::kBool, {}) : MakeReference(id)});
  }
  scope_->outputs.push_back({"matched", MakeInteger(oid::kBool, 1)});
  query.visible_count = ++item.column_count;
  binder_.queries.FinishQuery(query, /*keeps_unknown=*/false);
  item.kind = FromKind::kSubquery;
  item.query = &query;
  item.table = nullptr;
  item.cte = nullptr;
}

// `value` is not made of one column, so an outer join would not turn it into NULL by itself.
BoundExpression* NameResolver::PropagateOuterJoinNull(const VisibleRelation& relation,
                                                      BoundExpression* value) {
  if (!relation.is_nullable) return value;
  BoundFrom* from = relation.from;
  BoundExpression* witness = nullptr;
  if (const Table* table = GetStoredTable(relation)) {
    for (uint32_t index = 0; index < table->columns.size() && witness == nullptr; ++index) {
      const Column& column = table->columns[index];
      const bool is_witness =
          column.is_not_null || (table->kind == TableKind::kVirtual && column.name == "oid");
      if (is_witness && !column.is_dropped) witness = MakeReference(from->first_column + index);
    }
    // AddWitness would separate the table from the expressions that read its key or apply its policies.
    if (witness == nullptr && table->kind == TableKind::kTable &&
        (from->column_count != 0 || from->condition != nullptr))
      witness = UseHiddenColumn(*from, from->key_column);
  }
  if (witness == nullptr) {
    if (from == nullptr || from->kind == FromKind::kFunctions) {
      ThrowNotSupported("a whole-row reference to a join or function on the nullable side of an outer join");
    }
    if (from->column_count == 0 || !origins_[from->first_column + from->column_count - 1].is_witness)
      AddWitness(*from);
    witness = MakeReference(from->first_column + from->column_count - 1);
  }
  return MakeNullUnless(witness, value);
}

BoundExpression* NameResolver::MakeNullUnless(BoundExpression* witness, BoundExpression* value) {
  return MakeNode(
      Kind::kCase, value->type,
      {MakeNode(Kind::kIsNotNull, oid::kBool, {witness}), value, MakeConstant(arena_, value->type, {})});
}

BoundExpression* NameResolver::MakeRow(const std::vector<BoundOutput>& fields) {
  constexpr size_t kMaxFieldCount = 1664;
  if (fields.size() > kMaxFieldCount) {
    ThrowError(sqlstate::kTooManyColumns, "ROW expressions can have at most {} entries", kMaxFieldCount);
  }
  BoundExpression* row = MakeNode(Kind::kRow, oid::kRecord, {});
  row->arguments = arena_.NewArray<BoundExpression*>(fields.size());
  const std::span<std::string_view> names = arena_.NewArray<std::string_view>(fields.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    row->arguments[index] = fields[index].expression;
    names[index] = fields[index].name;
  }
  row->field_names = names.data();
  return row;
}

BoundExpression* NameResolver::MakeWholeRow(const VisibleRelation& relation, const ast::Expression& syntax) {
  const int location = syntax.location;
  if (context_.bindings != nullptr && relation.syntax != nullptr)
    context_.bindings->whole_rows[&syntax] = relation.syntax;
  std::vector<BoundOutput> fields;
  if (const BoundFrom* from = relation.from; from != nullptr && from->kind == FromKind::kFunctions) {
    const Function* function =
        from->calls.size() == 1 && !from->has_ordinality ? from->calls[0].function : nullptr;
    const RowShape shape =
        function != nullptr && function->routine != nullptr ? function->routine->result_fields : RowShape();
    if (!shape.empty() && shape[0].table_oid != 0) {
      for (size_t index = 0; index < shape.size(); ++index)
        fields.push_back({shape[index].name, UseColumn(relation.columns[index], location)});
      BoundExpression* row = MakeRow(fields);
      whole_rows_.push_back({state_.GetBoundView(), row->field_names, relation.columns, false});
      SetRowTable(*row, context_.catalog->FindTable(shape[0].table_oid));
      return PropagateOuterJoinNull(relation, row);
    }
    if (from->column_count == 1 && IsCompositeType(statement_.columns[from->first_column].type.oid))
      return MakeReference(from->first_column, location);
    // The "row" of a function that returns a scalar is that scalar.
    if (relation.columns.size() == 1) return UseColumn(relation.columns[0], location);
  }
  if (relation.row_type == nullptr) {
    for (const VisibleColumn& column : relation.columns)
      fields.push_back({column.name, UseColumn(column, location)});
    return PropagateOuterJoinNull(relation, MakeRow(fields));
  }
  for (uint32_t index = 0; index < relation.row_type->columns.size(); ++index) {
    const Column& column = relation.row_type->columns[index];
    if (column.is_dropped) continue;
    const ColumnId id = relation.from->first_column + index;
    const ScopedAssignment restores_flag(statement_.columns[id].is_named, false);
    fields.push_back({column.name, MakeReference(id, location)});
  }
  BoundExpression* row = MakeRow(fields);
  const Table* view = state_.GetBoundView();
  const ViewDependency* dependency =
      view != nullptr ? view->view->FindDependency(relation.row_type->oid) : nullptr;
  whole_rows_.push_back({view, row->field_names, relation.columns,
                         dependency != nullptr && dependency->column_count < kMaxColumnCount});
  SetRowTable(*row, relation.row_type);
  return PropagateOuterJoinNull(relation, row);
}

std::vector<std::string_view> NameResolver::GetSelectableFieldNames(const BoundExpression& record,
                                                                    const BoundExpression& shape) const {
  const bool is_copy = record.kind == Kind::kColumn || record.kind == Kind::kScalarSubquery;
  for (const WholeRowFields& row : whole_rows_) {
    if (row.view != state_.GetBoundView() || row.field_names != shape.field_names ||
        (is_copy && !row.has_fixed_names))
      continue;
    std::vector<std::string_view> names;
    for (const VisibleColumn& column : row.columns) names.push_back(column.name);
    return names;
  }
  return {shape.field_names, shape.field_names + shape.arguments.size()};
}

BoundExpression* NameResolver::SelectNamedField(BoundExpression* record, const BoundExpression& shape,
                                                size_t index) {
  VisitColumns(*shape.arguments[index], [&](ColumnId id) { statement_.columns[id].is_named = true; });
  return MakeField(record, shape, index);
}

const Table* NameResolver::FindRowTable(const BoundExpression& shape) const {
  const auto entry = row_tables_.find(shape.field_names);
  return entry == row_tables_.end() || shape.arguments.empty() ? nullptr : entry->second;
}

void NameResolver::RecordField(const ast::Expression& syntax, const BoundExpression& shape, size_t index) {
  if (context_.bindings == nullptr) return;
  if (const Table* table = FindRowTable(shape))
    context_.bindings->fields[&syntax] = {table, GetFieldColumnIndex(*table, index)};
}

// The position of a system column is past the item's last.
void NameResolver::RecordColumn(const ast::Expression& syntax, const VisibleRelation& relation) {
  if (context_.bindings == nullptr) return;
  const auto column = std::ranges::find(relation.columns, syntax.names.back(), &VisibleColumn::name);
  const auto position = static_cast<uint32_t>(column - relation.columns.begin());
  if (column == relation.columns.end()) {
    if (relation.syntax != nullptr) context_.bindings->columns[&syntax] = {relation.syntax, position};
  } else if (column->source.item != nullptr) {
    context_.bindings->columns[&syntax] = column->source;
  } else if (relation.row_type != nullptr) {
    context_.bindings->fields[&syntax] = {relation.row_type,
                                          GetFieldColumnIndex(*relation.row_type, position)};
  }
}

BoundExpression* NameResolver::BindColumn(const ast::Expression& syntax) {
  if (BoundExpression* variable = binder_.routines.BindVariable(syntax)) return variable;
  const int location = syntax.location;
  if (scope_->clause == Clause::kDefault) {
    ThrowAt(location, sqlstate::kFeatureNotSupported, "cannot use column reference in DEFAULT expression");
  }
  if (syntax.kind == ast::ExpressionKind::kStar) {
    if (syntax.names.empty()) ThrowAt(location, sqlstate::kSyntaxError, "* is not allowed here");
    return MakeWholeRow(GetRelation(syntax.names, location), syntax);
  }
  const std::string_view name = syntax.names.back();
  if (syntax.names.size() > 1) {
    const VisibleRelation& relation = GetRelation(syntax.names.first(syntax.names.size() - 1), location);
    RecordColumn(syntax, relation);
    if (BoundExpression* column = FindColumnInRelation(relation, name, location)) return column;
    if (AcceptsWholeRow(name, relation, context_))
      ThrowAt(location, sqlstate::kFeatureNotSupported,
              "{0}.{1} as a function call is not supported: write {1}({0})", relation.name, name);
    RequireNoRepeatedName(scope_, name, location);
    ThrowAt(location, sqlstate::kUndefinedColumn, "column {}.{} does not exist", relation.name, name);
  }
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    BoundExpression* column = FindColumnInScope(*scope, name, location);
    if (column == nullptr) continue;
    RecordColumn(syntax, *last_matched_relation_);
    return column;
  }
  if (const VisibleRelation* relation = FindRelation(syntax.names, location))
    return MakeWholeRow(*relation, syntax);
  RequireNoRepeatedName(scope_, name, location);
  ThrowAt(location, sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name);
}

// Appends the columns of *, relation.* or (record).*. Returns false for any other expression.
bool NameResolver::ExpandStar(const ast::Expression& syntax, std::vector<BoundOutput>& outputs) {
  BoundExpression* record = nullptr;
  if (syntax.kind == ast::ExpressionKind::kField && syntax.text.empty())
    record = binder_.expressions.Bind(*syntax.arguments[0]);
  if (syntax.kind == ast::ExpressionKind::kStar) record = binder_.routines.BindVariable(syntax);
  if (record != nullptr) {
    const BoundExpression* shape = FindRecordShape(*record);
    if (shape == nullptr) {
      RejectUntypedTableRow(*record);
      ThrowAt(syntax.location, sqlstate::kWrongObjectType, "type {} is not composite",
              GetTypeName(record->type.oid));
    }
    const std::vector<std::string_view> names = GetSelectableFieldNames(*record, *shape);
    if (context_.bindings != nullptr && FindRowTable(*shape) != nullptr)
      context_.bindings->expanded_rows[&syntax] = FindRowTable(*shape);
    for (size_t index = 0; index < names.size(); ++index) {
      outputs.push_back({names[index], SelectNamedField(record, *shape, index)});
    }
    return true;
  }
  if (syntax.kind != ast::ExpressionKind::kStar) return false;
  if (context_.bindings != nullptr) context_.bindings->stars.erase(&syntax);  // It may be bound again.
  const auto append_columns = [&](const VisibleRelation& relation) {
    for (const VisibleColumn& column : relation.columns) {
      outputs.push_back({column.name, UseColumn(column, syntax.location)});
    }
    if (context_.bindings == nullptr) return;
    if (relation.syntax == nullptr) {  // EXCLUDED, or the table of a standalone expression.
      context_.bindings->expanded_rows[&syntax] = relation.row_type;
      return;
    }
    std::vector<ItemColumn>& sources = context_.bindings->stars[&syntax];
    for (const VisibleColumn& column : relation.columns) sources.push_back(column.source);
  };
  if (!syntax.names.empty()) {
    append_columns(GetRelation(syntax.names, syntax.location));
    return true;
  }
  if (scope_->relations.empty()) {
    ThrowAt(syntax.location, sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  for (const VisibleRelation& relation : scope_->relations) {
    if (relation.shows_columns) append_columns(relation);
  }
  return true;
}

const BoundExpression* NameResolver::FindCompositeShape(Oid composite_type) {
  if (!composite_shapes_.contains(composite_type)) {
    const Table* table = FindTypeRelation(*context_.catalog, composite_type);
    composite_shapes_[composite_type] =
        table == nullptr ? nullptr : binder_.routines.MakeRecordShape(GetRowFields(*table));
  }
  return composite_shapes_[composite_type];
}

// Returns a kRow with the names and types of the fields of `expression`, or null if they are not known.
const BoundExpression* NameResolver::FindRecordShape(const BoundExpression& expression) {
  if (IsCompositeType(expression.type.oid)) return FindCompositeShape(expression.type.oid);
  if (expression.type.oid != oid::kRecord) return nullptr;
  switch (expression.kind) {
    case Kind::kRow:
      return &expression;
    case Kind::kColumn:
      origins_[expression.index].is_record_shape_used = true;
      return origins_[expression.index].record_shape;
    case Kind::kFunction:
      if (expression.function == &kSelectField) {
        const BoundExpression* shape = FindRecordShape(*expression.arguments[0]);
        return shape == nullptr
                   ? nullptr
                   : FindRecordShape(*shape->arguments[expression.arguments[1]->value.GetInteger()]);
      }
      [[fallthrough]];
    case Kind::kParameter:
      return binder_.routines.FindRecordShape(expression);
    case Kind::kScalarSubquery:
      return FindRecordShape(*expression.subquery->outputs[0].expression);
    case Kind::kCase: {
      const bool has_one_shape =
          expression.arguments.size() == 3 && expression.arguments[2]->kind == Kind::kConstant;
      if (has_one_shape) return FindRecordShape(*expression.arguments[1]);
      std::vector<BoundExpression*> results = {expression.arguments.back()};
      for (size_t index = 1; index < expression.arguments.size(); index += 2)
        results.push_back(expression.arguments[index]);
      return FindCommonRowShape(results);
    }
    case Kind::kCoalesce:
    case Kind::kGreatest:
    case Kind::kLeast:
      return FindCommonRowShape(expression.arguments);
    case Kind::kLet:
      return FindRecordShape(*expression.arguments[1]);
    default:
      return nullptr;
  }
}

const BoundExpression* NameResolver::FindCommonRowShape(std::span<BoundExpression* const> values) {
  io::CheckStackDepth();
  const BoundExpression* common = nullptr;
  for (const BoundExpression* value : values) {
    if (value->kind == Kind::kConstant && value->value.IsNull()) continue;
    const BoundExpression* shape = FindRecordShape(*value);
    if (shape == nullptr || FindRowTable(*shape) == nullptr) return nullptr;
    if (common == nullptr) common = shape;
    // A routine's variable may have the columns of an earlier version of the table.
    const auto get_type = [](const BoundExpression* field) { return field->type.oid; };
    if (FindRowTable(*shape) != FindRowTable(*common) ||
        !std::ranges::equal(shape->arguments, common->arguments, {}, get_type, get_type))
      return nullptr;
  }
  return common;
}

// For a record without a shape. If it is a table's row that has passed through an array or a built-in
// function, PostgreSQL knows its fields.
void NameResolver::RejectUntypedTableRow(const BoundExpression& record) const {
  if (record.type.oid == oid::kRecord && !row_tables_.empty())
    ThrowNotSupported("selecting a field of a row whose type is not known");
}

BoundExpression* NameResolver::MakeField(BoundExpression* record, const BoundExpression& shape,
                                         size_t index) {
  if (record->kind == Kind::kRow) return record->arguments[index];
  const bool is_attribute = IsCompositeType(record->type.oid);
  std::vector<BoundExpression*> arguments = {record, MakeInteger(oid::kInt4, static_cast<int64_t>(index))};
  if (is_attribute)
    arguments.push_back(MakeConstant(arena_, oid::kText, CopyBytes(arena_, shape.field_names[index])));
  BoundExpression* field = MakeExpression(arena_, Kind::kFunction, shape.arguments[index]->type, arguments);
  field->function = is_attribute ? &kSelectAttribute : &kSelectField;
  if (context_.IgnoresRoutineCollations()) return field;
  if (HasAsciiCollation(statement_, shape.arguments.subspan(index, 1))) {
    field->collate_clause = CollationKind::kImplicitAscii;
  } else if (IsNameType(field->type.oid)) {
    field->collate_clause = CollationKind::kImplicitDefault;
  }
  return field;
}

BoundExpression* NameResolver::BindField(const ast::Expression& syntax) {
  if (syntax.text.empty()) ThrowNotSupported("row expansion with .* in this place");
  BoundExpression* record = binder_.expressions.Bind(*syntax.arguments[0]);
  if (!IsRowType(record->type.oid)) {
    ThrowAt(syntax.location, sqlstate::kWrongObjectType,
            "column notation .{} applied to type {}, which is not a composite type", syntax.text,
            GetTypeName(record->type.oid));
  }
  if (const BoundExpression* shape = FindRecordShape(*record)) {
    using Names = std::span<const std::string_view>;
    const std::vector<std::string_view> selectable_names = GetSelectableFieldNames(*record, *shape);
    for (const Names names : {Names(selectable_names), Names(shape->field_names, shape->arguments.size())}) {
      const auto name = std::find(names.begin(), names.end(), syntax.text);
      if (name == names.end()) continue;
      RecordField(syntax, *shape, name - names.begin());
      return SelectNamedField(record, *shape, name - names.begin());
    }
  } else {
    RejectUntypedTableRow(*record);
  }
  ThrowAt(syntax.location, sqlstate::kUndefinedColumn, "could not identify column \"{}\" in record data type",
          syntax.text);
}

}  // namespace tusker::sql
