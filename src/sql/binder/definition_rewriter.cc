#include "sql/binder/definition_rewriter.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/binder/item_namer.h"
#include "sql/binder/operator_binder.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/catalog/type_lookup.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/parser/parser.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

using Syntax = ast::ExpressionKind;

// Writes values so that every session reads them back alike, with the names that `catalog` has.
class CanonicalTypeContext final : public TypeContext {
 public:
  CanonicalTypeContext(const CatalogSnapshot& catalog, TypeContext& session)
      : catalog_(catalog), session_(session) {}

  TimeZone GetTimeZone() override { return session_.GetTimeZone(); }
  const std::vector<EnumLabel>* FindEnumLabels(Oid enum_type) override {
    const UserType* type = catalog_.FindUserType(enum_type);
    return type == nullptr ? nullptr : &type->labels;
  }
  std::optional<std::string> FindObjectName(Oid alias_type, Oid object) override {
    if (alias_type == oid::kRegrole || (alias_type == oid::kRegproc && object < kFirstUserObjectOid))
      return session_.FindObjectName(alias_type, object);
    if (const std::optional<RelationName> relation = FindRelationName(catalog_, object))
      return FormatQualifiedName(catalog_, relation->schema_oid, relation->name);
    if (alias_type == oid::kRegtype && object >= kFirstUserObjectOid)
      return FormatUserTypeName(catalog_, object, {});
    if (const Schema* schema = catalog_.FindSchema(object)) return QuoteIdentifier(schema->name);
    const Routine* routine = catalog_.FindRoutine(object);
    if (routine == nullptr) return std::nullopt;
    return alias_type == oid::kRegproc ? FormatRoutineName(catalog_, *routine, {})
                                       : FormatRoutineSignature(catalog_, *routine, {});
  }

 private:
  const CatalogSnapshot& catalog_;
  TypeContext& session_;
};

template <typename Map>
auto FindBinding(const Map& map, typename Map::key_type key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

class DefinitionRewriter {
 public:
  DefinitionRewriter(const BoundDefinition& definition, const CatalogSnapshot& target,
                     const RewriteOptions& options)
      : definition_(definition),
        target_(target),
        options_(options),
        types_(target, definition.context.functions) {}

  void Rewrite();

 private:
  ast::NameList MakeNames(std::initializer_list<std::string_view> names) const;
  ast::Expression* MakeNode(const ast::Expression& node) const { return arena_.New<ast::Expression>(node); }
  ast::ExpressionList MakeList(ast::Expression* node) const {
    const ast::ExpressionList list = arena_.NewArray<ast::Expression*>(1);
    list[0] = node;
    return list;
  }
  std::string_view GetColumnName(TableColumn column) const;

  NameSet Survey();
  std::vector<ast::Target> ExpandStar(ast::Expression& node, bool is_whole_list);
  void ExpandStars(ast::ExpressionList& list);
  void RewriteQuery(ast::Query& query);
  void RewriteModification(ast::Query& query);
  void RewriteReference(ast::Expression& node);
  void RewriteWholeRow(ast::Expression& node, const ast::FromItem* item);
  void RewriteVariable(ast::Expression& node, std::string_view name);
  void RewriteCall(ast::Expression& node, Oid routine_oid);
  void RewriteTypeName(ast::TypeName& type) const;
  void RewriteConversion(ast::Expression& node, const NameBindings::Conversion& conversion);
  void WrapInCast(ast::Expression& node, std::string_view type_name) const;
  void RewriteNullIf(ast::Expression& node) const;
  void RenameOutputs(ast::Query& query);

  const BoundDefinition& definition_;
  const NameBindings& bindings_ = definition_.bindings;
  memory::Arena& arena_ = definition_.arena;
  const CatalogSnapshot& target_;
  const RewriteOptions& options_;
  CanonicalTypeContext types_;
  std::optional<ItemNamer> namer_;
  // A new column of the target of a data modification or policy cannot be hidden, so no name may be left
  // unqualified.
  bool qualifies_all_names_ = options_.removes_table_aliases;
  std::vector<ast::Query*> queries_;
  std::vector<ast::Expression*> nodes_;                           // Parents first.
  NameBindings::ExpressionMap<std::string_view> inferred_names_;  // Of the targets without an alias.
  absl::flat_hash_set<const ast::Expression*> cast_operands_;
  absl::flat_hash_set<const ast::Expression*> routine_arguments_;
};

ast::NameList DefinitionRewriter::MakeNames(std::initializer_list<std::string_view> names) const {
  const ast::NameList list = arena_.NewArray<std::string_view>(names.size());
  std::ranges::copy(names, list.begin());
  return list;
}

// The table of a new expression may be ahead of the catalog.
std::string_view DefinitionRewriter::GetColumnName(TableColumn column) const {
  const Table* current =
      &target_ == definition_.context.catalog.get() ? nullptr : target_.FindTable(column.table->oid);
  const bool is_present = current != nullptr && !current->columns[column.index].is_dropped;
  return (is_present ? current : column.table)->columns[column.index].name;
}

// Collects what the rewrite needs to know of the original tree. Returns the names that it uses unqualified.
NameSet DefinitionRewriter::Survey() {
  NameSet names;
  SyntaxWalker walker;
  walker.visit_query = [&](ast::Query& query) {
    queries_.push_back(&query);
    qualifies_all_names_ |= query.IsModification();
    for (const ast::Target& target : query.targets) {
      if (target.alias.empty()) inferred_names_[target.expression] = InferColumnName(*target.expression);
    }
  };
  walker.visit_item = [&](ast::FromItem& item) {
    const NameBindings::Item* left =
        item.kind == ast::FromKind::kJoin ? FindBinding(bindings_.items, item.left) : nullptr;
    for (const std::string_view name :
         left != nullptr ? left->column_names : std::span<const std::string_view>()) {
      if (bindings_.IsMerged(item, name)) names.insert(name);
    }
    for (ast::ColumnDeclaration& column : item.column_declarations) RewriteTypeName(column.type);
  };
  walker.visit_expression = [&](ast::Expression& node) {
    nodes_.push_back(&node);
    if (node.kind == Syntax::kColumn && node.names.size() == 1) names.insert(node.names[0]);
    if (node.kind == Syntax::kCast) cast_operands_.insert(node.arguments[0]);
    for (const ast::Expression* argument :
         bindings_.routine_oids.contains(&node) ? node.arguments : ast::ExpressionList())
      routine_arguments_.insert(argument->kind == Syntax::kNamedArgument ? argument->arguments[0] : argument);
  };
  definition_.Walk(walker);
  return names;
}

// Returns the columns that `node` stands for, with their names, or `node` itself if it is no *. The children
// of `node` have been rewritten.
std::vector<ast::Target> DefinitionRewriter::ExpandStar(ast::Expression& node, bool is_whole_list) {
  std::vector<ast::Target> targets;
  if (const std::vector<ItemColumn>* columns = FindBinding(bindings_.stars, &node)) {
    const auto get_bound_name = [&](ItemColumn column) {
      return bindings_.items.at(column.item).column_names[column.position];
    };
    for (const ItemColumn column : *columns) {
      const std::string_view name = namer_->GetColumnName(column);
      const bool is_unique_merged_column =
          column.item->kind == ast::FromKind::kJoin && column.item->alias.empty() && is_whole_list &&
          !qualifies_all_names_ && std::ranges::count(*columns, name, get_bound_name) == 1;
      targets.push_back({MakeNode({.kind = Syntax::kColumn,
                                   .names = is_unique_merged_column
                                                ? MakeNames({name})
                                                : MakeNames({namer_->GetQualifier(column.item), name})}),
                         get_bound_name(column)});
    }
  } else if (const Table* const* table = FindBinding(bindings_.expanded_rows, &node)) {
    const ast::FromItem* const* item =
        node.kind == Syntax::kField ? FindBinding(bindings_.whole_rows, node.arguments[0]) : nullptr;
    const size_t field_count =
        item != nullptr ? bindings_.items.at(*item).column_names.size() : GetRowFields(**table).size();
    for (uint32_t position = 0; position < field_count; ++position) {
      const TableColumn column{*table, GetFieldColumnIndex(**table, position)};
      ast::Expression field{
          .kind = Syntax::kField, .arguments = node.arguments, .text = GetColumnName(column)};
      if (item != nullptr) {
        field = {.kind = Syntax::kColumn,
                 .names = MakeNames({namer_->GetQualifier(*item), namer_->GetColumnName({*item, position})})};
      } else if (node.kind == Syntax::kStar) {
        field = {.kind = Syntax::kColumn,
                 .names = MakeNames({node.names.empty() ? "" : node.names.back(), field.text})};
        if (const std::string_view* name = FindBinding(bindings_.variables, &node)) {
          field = {.kind = Syntax::kField,
                   .arguments = MakeList(MakeNode({.kind = Syntax::kColumn, .names = node.names})),
                   .text = field.names[1]};
          RewriteVariable(*field.arguments[0], *name);
        } else if (definition_.query == nullptr) {
          field.names = field.names.last(1);
        }
      }
      targets.push_back({MakeNode(field), item != nullptr ? bindings_.items.at(*item).column_names[position]
                                                          : (*table)->columns[column.index].name});
    }
  } else {
    targets.push_back({&node});
  }
  return targets;
}

void DefinitionRewriter::ExpandStars(ast::ExpressionList& list) {
  auto& expanded = *arena_.New<std::vector<ast::Expression*>>();
  for (ast::Expression* node : list) {
    for (const ast::Target& target : ExpandStar(*node, /*is_whole_list=*/false))
      expanded.push_back(target.expression);
  }
  list = expanded;
}

// The query's expressions have been rewritten.
void DefinitionRewriter::RewriteQuery(ast::Query& query) {
  auto& targets = *arena_.New<std::vector<ast::Target>>();
  for (const ast::Target& written : query.targets) {
    // A subquery has the name of its own target, which may come from a *.
    const std::string_view* inferred_name = written.expression->kind == Syntax::kScalarSubquery &&
                                                    !bindings_.whole_rows.contains(written.expression)
                                                ? nullptr
                                                : FindBinding(inferred_names_, written.expression);
    for (ast::Target target : ExpandStar(*written.expression, written.expression->names.empty())) {
      if (target.expression == written.expression)
        target.alias = inferred_name != nullptr ? *inferred_name : written.alias;
      if (written.alias.empty() && target.alias == InferColumnName(*target.expression)) target.alias = {};
      targets.push_back(target);
    }
  }
  query.targets = targets;
  for (ast::ExpressionList& row : query.rows) ExpandStars(row);
  for (const ast::LockingClause& clause : query.locking) {
    for (ast::QualifiedName& name : clause.tables) {
      if (const ast::FromItem* const* item = FindBinding(bindings_.locked_items, &name))
        name.name = namer_->GetQualifier(*item);
    }
  }
  if (bindings_.items.contains(query.target)) RewriteModification(query);
}

void DefinitionRewriter::RewriteModification(ast::Query& query) {
  const Table& table = *bindings_.items.at(query.target).ranges[0].table;
  const auto rename = [&](std::string_view& name) {
    if (const int index = table.FindColumn(name); index >= 0) name = GetColumnName({&table, index});
  };
  for (ast::Assignment& assignment : query.assignments) rename(assignment.column);
  if (query.kind == ast::QueryKind::kInsert && query.assignments.empty()) {
    query.assignments = arena_.NewArray<ast::Assignment>(bindings_.inserted_column_counts.at(&query));
    for (uint32_t position = 0; position < query.assignments.size(); ++position)
      query.assignments[position].column = namer_->GetColumnName({query.target, position});
  }
  ast::OnConflict* conflict = query.on_conflict;
  if (conflict == nullptr) return;
  for (ast::Assignment& assignment : conflict->assignments) rename(assignment.column);
  for (ast::IndexElement& element : conflict->index_elements) rename(element.column);
  if (const Constraint* constraint = table.FindConstraint(conflict->constraint_name)) {
    if (const Constraint* current = target_.FindTable(table.oid)->FindConstraint(constraint->oid))
      conflict->constraint_name = current->name;
  }
}

// The row of a join has no table's type, so a new column of its inputs must not become one of its fields.
void DefinitionRewriter::RewriteWholeRow(ast::Expression& node, const ast::FromItem* item) {
  const std::string_view qualifier = namer_->GetQualifier(item);
  node.names = MakeNames({qualifier});
  if (item->kind != ast::FromKind::kJoin || item->alias.empty() || !namer_->HasNewColumns(item)) return;
  std::vector<std::string> fields;
  const std::vector<std::string_view>& names = bindings_.items.at(item).column_names;
  for (uint32_t position = 0; position < names.size(); ++position) {
    if (std::ranges::count(names, names[position]) > 1) return;  // It has no name to be listed by.
    fields.push_back(QuoteIdentifier(qualifier) + "." +
                     QuoteIdentifier(namer_->GetColumnName({item, position})));
  }
  node = *ParseExpression(
      fmt::format("(SELECT {0} FROM (SELECT {1}) {0})",
                  QuoteIdentifier(namer_->MakeUniqueName("joined", {qualifier})), fmt::join(fields, ", ")),
      arena_);
}

// A parameter's number depends neither on the routine's name nor on the names of columns.
void DefinitionRewriter::RewriteVariable(ast::Expression& node, std::string_view name) {
  const TableColumn* field = FindBinding(bindings_.fields, &node);
  if (!name.starts_with('$')) {  // OLD or NEW.
    if (field != nullptr) node.names.back() = GetColumnName(*field);
    return;
  }
  if (node.kind == Syntax::kColumn && node.names.size() == 1 && !qualifies_all_names_) return;
  const ast::Expression parameter{.kind = Syntax::kParameter,
                                  .integer = std::stoi(std::string(name.substr(1)))};
  node = field == nullptr ? parameter
                          : ast::Expression{.kind = Syntax::kField,
                                            .arguments = MakeList(MakeNode(parameter)),
                                            .text = GetColumnName(*field)};
}

void DefinitionRewriter::RewriteReference(ast::Expression& node) {
  if (bindings_.stars.contains(&node) || bindings_.expanded_rows.contains(&node)) return;
  if (const std::string_view* name = FindBinding(bindings_.variables, &node))
    return RewriteVariable(node, *name);
  if (const ast::FromItem* const* item = FindBinding(bindings_.whole_rows, &node))
    return RewriteWholeRow(node, *item);
  if (const ItemColumn* column = FindBinding(bindings_.columns, &node)) {
    const bool is_system_column = column->position == bindings_.items.at(column->item).column_names.size();
    const std::string_view name = is_system_column ? node.names.back() : namer_->GetColumnName(*column);
    node.names = node.names.size() > 1 || qualifies_all_names_
                     ? MakeNames({namer_->GetQualifier(column->item), name})
                     : MakeNames({name});
    return;
  }
  const TableColumn* field = FindBinding(bindings_.fields, &node);
  if (field == nullptr) return;
  if (node.kind == Syntax::kColumn) {
    node.names = definition_.query == nullptr ? MakeNames({GetColumnName(*field)})
                                              : MakeNames({"excluded", GetColumnName(*field)});
  } else if (const ast::FromItem* const* item =
                 ast::IsFieldStep(&node) ? nullptr : FindBinding(bindings_.whole_rows, node.arguments[0])) {
    // (item).field prefers the item's column aliases to the names of the fields.
    const auto position = static_cast<uint32_t>(
        std::count_if(field->table->columns.begin(), field->table->columns.begin() + field->index,
                      [](const Column& column) { return !column.is_dropped; }));
    if (position < bindings_.items.at(*item).column_names.size())
      node = {.kind = Syntax::kColumn,
              .names = MakeNames({namer_->GetQualifier(*item), namer_->GetColumnName({*item, position})})};
  } else {
    node.text = GetColumnName(*field);
  }
}

void DefinitionRewriter::RewriteCall(ast::Expression& node, Oid routine_oid) {
  const Routine& routine = *target_.FindRoutine(routine_oid);
  node.names = MakeNames({target_.FindSchema(routine.schema_oid)->name, routine.name});
  node.text = options_.prepares_type_change ? "" : arena_.Copy(std::to_string(routine_oid));
  // Without VARIADIC, a dump could mean an overload that takes the elements.
  const auto variadic =
      std::ranges::find(routine.parameters, ParameterMode::kVariadic, &RoutineParameter::mode);
  const size_t input_count = routine.GetInputTypes().size();
  if (variadic != routine.parameters.end() && !IsPolymorphicType(variadic->type.oid) &&
      node.arguments.size() >= input_count && node.arguments.back()->kind != Syntax::kNamedArgument) {
    node.variadic_position = static_cast<uint8_t>(input_count);
  }
}

void DefinitionRewriter::RewriteTypeName(ast::TypeName& type) const {
  const Oid type_oid = BindTypeName(type, definition_.context).GetDeclared().oid;
  const std::optional<RelationName> name = FindTypeName(target_, type_oid);
  if (!name) return;
  type = {.name = {.schema = target_.FindSchema(name->schema_oid)->name, .name = name->name},
          .is_array = IsArrayType(type_oid)};
}

void DefinitionRewriter::RewriteConversion(ast::Expression& node,
                                           const NameBindings::Conversion& conversion) {
  const Oid type = conversion.target_type;
  const Oid element_type =
      IsArrayType(type) && GetArrayType(GetElementType(type)) == type ? GetElementType(type) : type;
  const bool names_object = element_type >= kFirstUserObjectOid || IsOidAliasType(element_type);
  // The input of an interval depends on its fields, which the cast below lacks.
  const bool is_variable_literal = node.kind == Syntax::kString && (names_object || !IsInputImmutable(type) ||
                                                                    element_type == oid::kInterval);
  if (is_variable_literal && (names_object || options_.is_new)) {
    std::string text;
    FormatText(type, conversion.value, types_, text);
    node.text = arena_.Copy(text);
  }
  if (cast_operands_.contains(&node) || GetTypeCategory(element_type) == 'P') return;
  const bool is_root = &node == definition_.expression;
  if (is_root && node.kind == Syntax::kString && type == oid::kBool) {
    node = {.kind = Syntax::kBoolean, .integer = conversion.value.GetInteger()};
    return;
  }
  const bool fixes_operand = options_.prepares_type_change && !conversion.is_ambiguous &&
                             !HaveCrossTypeOperators(conversion.source_type, type);
  if (is_root ? node.kind != Syntax::kString
              : !is_variable_literal && !fixes_operand && !routine_arguments_.contains(&node))
    return;
  // Without a modifier, which would make the cast truncate.
  const std::string name = element_type == oid::kBpchar ? "bpchar"
                           : element_type == oid::kBit  ? "\"bit\""
                                                        : FormatTypeName(element_type, &types_);
  WrapInCast(node, element_type == type ? name : name + "[]");
}

void DefinitionRewriter::WrapInCast(ast::Expression& node, std::string_view type_name) const {
  node = {.kind = Syntax::kCast,
          .arguments = MakeList(MakeNode(node)),
          .type = arena_.New<ast::TypeName>(ParseTypeName(type_name, arena_))};
}

// Replaces kWideningNullIfPrefix by the cast that it stands for, if any.
void DefinitionRewriter::RewriteNullIf(ast::Expression& node) const {
  const NameBindings::Conversion* conversion = FindBinding(bindings_.conversions, node.arguments[0]);
  if (!node.text.empty() && conversion != nullptr && conversion->source_type != conversion->target_type &&
      HaveCrossTypeOperators(conversion->source_type, conversion->target_type))
    WrapInCast(*node.arguments[0], FormatTypeName(conversion->target_type));
  node.text = {};
}

// A key that is a bare name may mean an output, or an input that a renamed output would hide.
void DefinitionRewriter::RenameOutputs(ast::Query& query) {
  bool is_renamed = false;
  for (size_t index = 0; index < query.targets.size(); ++index) {
    ast::Target& target = query.targets[index];
    const std::string& name = options_.output_columns[index].name;
    if (name == (target.alias.empty() ? InferColumnName(*target.expression) : target.alias)) continue;
    target.alias = name;
    is_renamed = true;
  }
  if (!is_renamed) return;
  const auto rewrite_key = [&](ast::Expression& key) {
    if (key.kind != Syntax::kColumn || key.names.size() > 1) return;
    if (const uint32_t* index = FindBinding(bindings_.output_indexes, &key)) {
      key = {.kind = Syntax::kInteger, .integer = *index + 1};
    } else if (const ItemColumn* column = FindBinding(bindings_.columns, &key)) {
      key.names = MakeNames({namer_->GetQualifier(column->item), key.names[0]});
    } else if (bindings_.whole_rows.contains(&key)) {
      key.kind = Syntax::kStar;
    }
  };
  for (const ast::SortKey& key : query.order_by) rewrite_key(*key.expression);
  for (ast::Expression* key : query.group_by) rewrite_key(*key);
  for (ast::Expression* key : query.distinct_on) rewrite_key(*key);
}

void DefinitionRewriter::Rewrite() {
  namer_.emplace(bindings_, *definition_.context.catalog, target_, Survey(), arena_);
  SyntaxWalker walker;
  walker.visit_query = [&](ast::Query& query) {
    namer_->EnterQuery(query, options_.removes_table_aliases && &query == definition_.query);
  };
  walker.leave_query = [&](ast::Query&) { namer_->LeaveQuery(); };
  definition_.Walk(walker);

  for (auto next = nodes_.rbegin(); next != nodes_.rend(); ++next) {
    ast::Expression& node = **next;
    definition_.context.functions.CheckInterrupts();
    RewriteReference(node);
    if (node.kind == Syntax::kNullIf) RewriteNullIf(node);
    if (node.kind == Syntax::kRow) ExpandStars(node.arguments);
    if (node.kind == Syntax::kCast) RewriteTypeName(*node.type);
    if (const Oid* routine_oid = FindBinding(bindings_.routine_oids, &node)) RewriteCall(node, *routine_oid);
    if (const std::string_view* extension = FindBinding(bindings_.operator_extensions, &node))
      node.names =
          MakeNames({FindInstalledExtension(target_, *extension).value().schema->name, node.names.back()});
    if (const auto* conversion = FindBinding(bindings_.conversions, &node))
      RewriteConversion(node, *conversion);
  }
  // The name of a subquery comes from its own target, so inner queries come first.
  for (auto query = queries_.rbegin(); query != queries_.rend(); ++query) RewriteQuery(**query);
  if (!options_.output_columns.empty()) RenameOutputs(*definition_.query);
}

}  // namespace

void RewriteDefinition(const BoundDefinition& definition, const CatalogSnapshot& target,
                       const RewriteOptions& options) {
  DefinitionRewriter(definition, target, options).Rewrite();
}

}  // namespace tusker::sql
