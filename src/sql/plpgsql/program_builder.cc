#include "sql/plpgsql/program_builder.h"

#include <algorithm>

#include "sql/binder/bind_error.h"
#include "sql/binder/binder.h"
#include "sql/binder/collation.h"
#include "sql/catalog/catalog_function_context.h"
#include "sql/catalog/routine.h"
#include "sql/parser/parser.h"
#include "sql/plpgsql/extra_checks.h"
#include "sql/plpgsql/token_stream.h"

namespace tusker::sql::plpgsql {
namespace {

constexpr size_t kMaxVariableCount = 10'000;  // Lookups are linear.

bool IsSingleExpression(const ast::Query& query) {
  return query.kind == ast::QueryKind::kSelect && query.targets.size() == 1 && query.from.empty() &&
         query.targets[0].expression->kind != ast::ExpressionKind::kStar && query.where == nullptr &&
         query.group_by.empty() && query.having == nullptr && query.order_by.empty() &&
         query.limit == nullptr && query.offset == nullptr;
}

// Whether `node` reads an array argument only through ArrayView, and never returns it. Requires that a
// function is built in.
bool AcceptsArrayReference(const BoundExpression& node) {
  constexpr std::string_view kFunctionNames[] = {"array_length", "array_lower", "array_upper", "array_ndims",
                                                 "cardinality"};
  return node.kind == ExpressionKind::kSubscript ||
         (node.kind == ExpressionKind::kFunction &&
          std::ranges::count(kFunctionNames, node.function->name) != 0);
}

// Whether `node` is array_append(variable, element) or variable || element.
bool IsAppendToVariable(const BoundExpression& node) {
  return node.kind == ExpressionKind::kFunction &&
         (node.function->name == "array_append" || node.function->name == "||") &&
         IsArrayType(node.type.oid) && node.arguments[0]->kind == ExpressionKind::kParameter &&
         node.arguments[0]->type.oid == node.type.oid &&
         node.arguments[1]->type.oid == GetElementType(node.type.oid);
}

}  // namespace

ProgramBuilder::ProgramBuilder(std::string_view routine_name, const BindContext& context,
                               memory::Arena& arena)
    : context_(context),
      arena_(arena),
      syntax_arena_(MakeSyntaxArena(context)),
      program_(*arena.New<Program>()),
      expressions_(**arena.New<std::unique_ptr<BoundStatement>>(MakeExpressionStatement(nullptr, context))) {
  program_.catalog_version = context.catalog->GetVersion();
  program_.search_path_setting =
      arena.Copy(static_cast<CatalogFunctionContext&>(context.functions).GetSearchPathSetting());
  expressions_.catalog = nullptr;  // Expressions without tables point to no descriptor.
  OpenScope(routine_name);
  AddVariable({.name = "found", .type = oid::kBool});
}

const Program& ProgramBuilder::Finish(const Statement* block) {
  program_.variables = CopyArray(variables_);
  program_.block = block;
  return program_;
}

const ProgramBuilder::Scope* ProgramBuilder::FindEnclosingScope(std::string_view label) const {
  for (size_t index = scopes_.size() - 1; index > 0; --index) {
    if (label.empty() ? scopes_[index].is_loop : scopes_[index].label == label) return &scopes_[index];
  }
  return nullptr;
}

void ProgramBuilder::EnableExtraChecks() {
  refuses_shadowing_ = IsExtraCheckEnabled(context_.functions, kExtraErrorsSetting, "shadowed_variables");
}

Slot ProgramBuilder::AddVariable(Variable variable) {
  if (variables_.size() == kMaxVariableCount)
    ThrowError(sqlstate::kProgramLimitExceeded, "a routine can have at most {} variables", kMaxVariableCount);
  variable.name = arena_.Copy(variable.name);
  program_.has_table_types |= variable.source != nullptr;
  variables_.push_back(variable);
  return static_cast<Slot>(variables_.size() - 1);
}

void ProgramBuilder::AddName(std::string_view name, Slot slot) {
  auto& names = scopes_.back().names;
  if (std::any_of(names.begin(), names.end(), [&](const auto& entry) { return entry.first == name; }))
    ThrowError(sqlstate::kSyntaxError, "duplicate declaration at or near \"{}\"", name);
  // The variables of loops, exception handlers and the like are not declared by the user.
  if (refuses_shadowing_ && !scopes_.back().is_loop && name != "sqlstate" && name != "sqlerrm" &&
      FindVariable("", name) != kNoSlot)
    ThrowError(sqlstate::kDuplicateAlias, "variable \"{}\" shadows a previously defined variable", name);
  if (names.size() == kMaxVariableCount)
    ThrowError(sqlstate::kProgramLimitExceeded, "a block can declare at most {} names", kMaxVariableCount);
  names.emplace_back(arena_.Copy(name), slot);
}

Slot ProgramBuilder::DeclareVariable(const Variable& variable) {
  const Slot slot = AddVariable(variable);
  AddName(variable.name, slot);
  return slot;
}

Slot ProgramBuilder::FindVariable(std::string_view label, std::string_view name) const {
  for (auto scope = scopes_.rbegin(); scope != scopes_.rend(); ++scope) {
    if (!label.empty() && scope->label != label) continue;
    for (const auto& [declared_name, slot] : scope->names) {
      if (declared_name == name) return slot;
    }
  }
  return !program_.is_sql && label.empty() && name == "found" ? kFoundSlot : kNoSlot;
}

Variable ProgramBuilder::MakeVariable(std::string_view name, Type type, const Table* table,
                                      TableReference reference) const {
  if (table == nullptr)
    return {.name = name,
            .type = type,
            .is_dynamic = type.oid == oid::kRecord,
            .has_ascii_collation = program_.has_ascii_collation,
            .has_default_collation = program_.has_default_collation && IsNameType(type.oid)};
  return {.name = name,
          .type = oid::kRecord,
          .fields = CopyRowShape(GetRowFields(*table), arena_),
          .source = MakeTypeSource(*table, "", reference)};
}

const TypeSource* ProgramBuilder::MakeTypeSource(const Table& table, std::string_view column_name,
                                                 TableReference reference) const {
  if (table.oid < kFirstUserObjectOid || table.kind == TableKind::kVirtual) return nullptr;
  std::vector<int> column_indexes;
  for (int index = 0; column_name.empty() && index < std::ssize(table.columns); ++index) {
    if (!table.columns[index].is_dropped) column_indexes.push_back(index);
  }
  return arena_.New<TypeSource>(
      TypeSource{table.oid, arena_.Copy(context_.catalog->FindSchema(table.schema_oid)->name),
                 arena_.Copy(table.name), arena_.Copy(column_name), reference, table.tree_id,
                 std::ranges::count_if(table.columns, &Column::is_dropped), table.conversion_count,
                 CopyArray(column_indexes)});
}

// Only the binder can tell a variable from a column or an alias, so this lists every name that may be one.
Fragment* ProgramBuilder::MakeFragment(std::string_view text) {
  auto* fragment = arena_.New<Fragment>(Fragment{.text = arena_.Copy(text)});
  std::vector<StatementVariable> variables;
  std::vector<Slot> slots;
  std::vector<Slot> whole_row_slots;
  TokenStream tokens(text);
  const auto add_variable = [&](std::string_view label, std::string_view name) {
    const Slot slot = FindVariable(label, name);
    if (slot == kNoSlot) return;
    if (variables_[slot].HasTableRowType() && (!tokens.IsAt(".") || tokens.IsNextAt("*")) &&
        std::ranges::count(whole_row_slots, slot) == 0)
      whole_row_slots.push_back(slot);
    if (std::any_of(variables.begin(), variables.end(), [&](const StatementVariable& added) {
          return added.label == label && added.name == name;
        })) {
      return;
    }
    variables.push_back({arena_.Copy(label), arena_.Copy(name), variables_[slot].type,
                         variables_[slot].fields, variables_[slot].has_ascii_collation});
    variables.back().has_default_collation = variables_[slot].has_default_collation;
    if (const auto earlier = std::ranges::find(slots, slot); earlier != slots.end())
      variables.back().alias_of_index = static_cast<int>(earlier - slots.begin());
    slots.push_back(slot);
    fragment->has_dynamic_variables |= variables_[slot].is_dynamic;
  };
  while (!tokens.IsAtEnd()) {
    if (!tokens.IsAtName()) {
      tokens.Advance();
      continue;
    }
    context_.functions.CheckInterrupts();
    const std::string name = tokens.ReadName();
    add_variable("", name);
    if (tokens.Accept(".") && tokens.IsAtName()) add_variable(name, tokens.ReadName());
  }
  fragment->variables = CopyArray(variables);
  fragment->slots = CopyArray(slots);
  fragment->whole_row_slots = CopyArray(whole_row_slots);
  return fragment;
}

const ast::Statement& ProgramBuilder::ParseFragment(const Fragment& fragment) {
  syntax_arena_.Reset();
  const std::span<ast::Statement*> statements =
      ParseStatements(fragment.text, syntax_arena_, context_.accountant);
  if (statements.size() != 1) ThrowError(sqlstate::kSyntaxError, "syntax error: expected one SQL statement");
  return *statements[0];
}

const Fragment* ProgramBuilder::MakeStatement(std::string_view text, const ast::Statement** syntax) {
  const Fragment* fragment = MakeFragment(text);
  const ast::Statement& statement = ParseFragment(*fragment);
  if (syntax != nullptr) *syntax = &statement;
  return fragment;
}

const Fragment* ProgramBuilder::MakeExpression(std::string_view text) {
  Fragment* fragment = MakeFragment("SELECT " + std::string(text));
  const ast::Statement& statement = ParseFragment(*fragment);
  if (statement.kind == ast::StatementKind::kCreateTableAs)
    ThrowError(sqlstate::kSyntaxError, "syntax error at or near \"INTO\"");
  if (statement.kind == ast::StatementKind::kQuery)
    CompileIfSimple(*statement.As<ast::QueryStatement>().query, *fragment);
  return fragment;
}

void ProgramBuilder::CompileIfSimple(const ast::Query& query, Fragment& fragment) {
  if (fragment.has_dynamic_variables || !IsSingleExpression(query)) return;
  const StatementVariables variables{fragment.variables};
  const BoundExpression* bound = nullptr;
  expressions_.has_session_constants = false;
  try {
    bound = BindExpression(*query.targets[0].expression,
                           {.usage = ExpressionUsage::kExecuteArgument, .variables = &variables}, context_,
                           expressions_);
  } catch (const Error&) {
    return;  // It has a subquery, or names an object that may exist by the time that it runs.
  }
  const auto is_routine_call = [](const BoundExpression& node) {
    return node.function != nullptr && node.function->routine != nullptr;
  };
  // A routine may read tables, so its call needs a statement, with that statement's snapshot.
  if (expressions_.has_session_constants || ContainsExpression(*bound, is_routine_call)) return;
  fragment.compiled = CompileExpression(*bound, arena_);
  fragment.compiled_type = bound->type;
  fragment.compiled_fields = expressions_.result_fields;
  AnalyzeArrayUses(*bound, fragment);
}

void ProgramBuilder::AnalyzeArrayUses(const BoundExpression& expression, Fragment& fragment) {
  std::vector<Slot> whole_slots;
  const auto add_whole_use = [&](const BoundExpression& node) {
    if (node.kind == ExpressionKind::kParameter &&
        IsArrayType(variables_[fragment.slots[node.index]].type.oid))
      whole_slots.push_back(fragment.slots[node.index]);
  };
  const BoundExpression* root = &expression;
  if (IsAppendToVariable(expression)) {
    root = expression.arguments[1];
    fragment.appended_slot = fragment.slots[expression.arguments[0]->index];
    fragment.appended_element = CompileExpression(*root, arena_);
  }
  add_whole_use(*root);
  ContainsExpression(*root, [&](const BoundExpression& node) {
    for (const BoundExpression* argument : node.arguments.subspan(AcceptsArrayReference(node) ? 1 : 0))
      add_whole_use(*argument);
    return false;
  });
  fragment.whole_array_slots = CopyArray(whole_slots);
}

}  // namespace tusker::sql::plpgsql
