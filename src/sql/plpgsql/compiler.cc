#include "sql/plpgsql/compiler.h"

#include <algorithm>
#include <set>

#include "sql/binder/bind_error.h"
#include "sql/binder/binder.h"
#include "sql/binder/stored_definition.h"
#include "sql/catalog/expression_references.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/catalog/type_lookup.h"
#include "sql/functions/cast.h"
#include "sql/functions/resolve.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/plpgsql/block_parser.h"
#include "sql/types/text.h"

namespace tusker::sql::plpgsql {
namespace {

// An offset into the body would be taken for one into the client's statement.
template <typename Action>
decltype(auto) RunWithoutOffset(Action action) {
  try {
    return action();
  } catch (Error& error) {
    error.query_offset = -1;
    throw;
  }
}

void DeclareParameters(const Routine& routine, std::span<const Type> argument_types,
                       ProgramBuilder& builder) {
  std::vector<Oid> declared_oids;
  std::vector<Oid> argument_oids;
  for (const RoutineType type : routine.GetInputTypes()) declared_oids.push_back(type.oid);
  for (const Type type : argument_types) argument_oids.push_back(type.oid);
  const auto resolve_type = [&](RoutineType type) -> Type {
    if (type.domain_oid != 0) return ResolveType(*builder.GetContext().catalog, type.domain_oid);
    return SubstitutePolymorphicType(type.oid, declared_oids, argument_oids);
  };
  std::vector<Slot> input_slots;
  std::vector<Slot> output_slots;
  int position = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    const bool is_input = IsInputMode(parameter.mode);
    if (routine.language == RoutineLanguage::kSql && !is_input) continue;
    const Oid table_oid = parameter.type.table_oid;
    const Slot slot = builder.AddVariable(
        builder.MakeVariable(parameter.name, resolve_type(parameter.type),
                             table_oid != 0 ? builder.GetContext().catalog->FindTable(table_oid) : nullptr));
    builder.AddName(fmt::format("${}", ++position), slot);
    if (!parameter.name.empty()) builder.AddName(parameter.name, slot);
    if (is_input) input_slots.push_back(slot);
    if (IsOutputMode(parameter.mode) && routine.language != RoutineLanguage::kSql)
      output_slots.push_back(slot);
  }
  Program& program = builder.GetProgram();
  program.input_slots = builder.CopyArray(input_slots);
  program.output_slots = builder.CopyArray(output_slots);
  program.result_type = resolve_type(routine.result_type);
  if (!program.is_sql && IsPolymorphicType(routine.result_type.oid) && output_slots.empty())
    builder.DeclareVariable(builder.MakeVariable("$0", program.result_type, nullptr));
}

void DeclareTriggerInputs(const Table* table, ProgramBuilder& builder) {
  std::vector<Slot> slots;
  for (const RowField& input : kTriggerInputs) {
    Variable variable =
        builder.MakeVariable(input.name, input.type, input.type.oid == oid::kRecord ? table : nullptr);
    variable.source = nullptr;
    slots.push_back(builder.DeclareVariable(variable));
  }
  builder.GetProgram().is_trigger = true;
  builder.GetProgram().input_slots = builder.CopyArray(slots);
  builder.GetProgram().result_type = oid::kRecord;
}

// Replaces the names in the regclass literals of a standard body by OIDs, which need no lock to stay right.
class RelationLiteralResolver {
 public:
  RelationLiteralResolver(const BindContext& context, memory::Arena& arena)
      : context_(context), arena_(arena) {}

  // Returns the text to run.
  std::string_view ResolveLiterals(const ast::Statement& statement) {
    if (statement.kind != ast::StatementKind::kQuery) return statement.text;
    ast::Query& query = *statement.As<ast::QueryStatement>().query;
    const size_t earlier_count = resolved_oids_.size();
    SyntaxWalker walker;
    walker.visit_item = [&](ast::FromItem& item) { used_names_.insert(item.table.name); };
    walker.visit_expression = [&](ast::Expression& node) { VisitNode(node); };
    walker.Walk(query);
    return resolved_oids_.size() == earlier_count ? statement.text : arena_.Copy(DeparseQuery(query));
  }

  // Whether the statements so far name the dependency only in such literals.
  bool IsResolved(const ViewDependency& dependency) const {
    const Table* table = context_.catalog->FindTable(dependency.table_oid);
    return std::ranges::count(resolved_oids_, dependency.table_oid) > 0 && dependency.used_columns.empty() &&
           (table == nullptr || !used_names_.contains(table->name));
  }

 private:
  void VisitNode(ast::Expression& node) {
    if (node.kind != ast::ExpressionKind::kCast) return;
    used_names_.insert(node.type->name.name);
    ast::Expression* literal = FindRelationLiteral(node);
    const Oid oid = literal != nullptr ? FindNamedObject(*context_.catalog, context_.search_path, node) : 0;
    if (oid == 0) return;
    literal->text = arena_.Copy(std::to_string(oid));
    resolved_oids_.push_back(oid);
  }

  const BindContext& context_;
  memory::Arena& arena_;
  std::vector<Oid> resolved_oids_;
  std::set<std::string_view> used_names_;  // Of tables and types, without their schemas.
};

const Statement& CompileSqlBody(const Routine& routine, ProgramBuilder& builder) {
  Program& program = builder.GetProgram();
  const BindContext& context = builder.GetContext();
  memory::Arena syntax_arena = MakeSyntaxArena(context);
  const std::span<ast::Statement*> parsed = ParseStatements(routine.body, syntax_arena, context.accountant);
  RelationLiteralResolver resolver(context, syntax_arena);
  std::vector<const Statement*> statements;
  for (const ast::Statement* syntax : parsed) {
    const std::string_view text =
        routine.body_dependencies.empty() ? syntax->text : resolver.ResolveLiterals(*syntax);
    const bool gives_result = syntax == parsed.back() && program.result_type.oid != oid::kVoid;
    const StatementKind kind = !gives_result         ? StatementKind::kPerform
                               : program.returns_set ? StatementKind::kReturnQuery
                                                     : StatementKind::kReturnFirstRow;
    statements.push_back(
        builder.GetArena().New<Statement>(Statement{.kind = kind, .query = {builder.MakeStatement(text)}}));
  }
  std::vector<ViewDependency> dependencies = routine.body_dependencies;
  std::erase_if(dependencies, [&](const ViewDependency& each) { return resolver.IsResolved(each); });
  program.dependency_oids = builder.CopyArray(ListLockOids(*context.catalog, dependencies));
  return *builder.GetArena().New<Statement>(Statement{.body = builder.CopyArray(statements)});
}

// The types that the last query of an SQL routine must be assignable to. Empty if any will do.
std::vector<Type> GetExpectedColumnTypes(const Routine& routine, const CatalogSnapshot& catalog) {
  if (routine.result_type.oid != oid::kRecord) return {routine.result_type.oid};
  std::vector<Type> types;
  if (routine.result_type.table_oid != 0) {
    for (const RowField& field : GetRowFields(*catalog.FindTable(routine.result_type.table_oid)))
      types.push_back(field.type);
    return types;
  }
  for (const RoutineParameter& parameter : routine.parameters) {
    if (IsOutputMode(parameter.mode)) types.emplace_back(parameter.type.oid);
  }
  return types;
}

bool HasExpectedColumns(const BoundQuery& query, std::span<const Type> expected_types, bool is_composite) {
  if (query.modification != nullptr && !query.modification->has_returning) return false;
  const std::span<const BoundOutput> outputs = query.outputs.first(query.visible_count);
  return expected_types.empty() ||
         (is_composite && outputs.size() == 1 && IsRowType(outputs[0].expression->type.oid)) ||
         std::equal(outputs.begin(), outputs.end(), expected_types.begin(), expected_types.end(),
                    [](const BoundOutput& output, Type type) {
                      return FindCast(output.expression->type, type, CastContext::kAssignment).has_value();
                    });
}

void ValidateSqlBody(const Routine& routine, const Program& program, const BindContext& context) {
  std::unique_ptr<BoundStatement> last_query;
  memory::Arena arena = MakeSyntaxArena(context);
  for (const Statement* statement : program.block->body) {
    arena.Reset();
    const Fragment& fragment = *statement->query.fragment;
    const ast::Statement& syntax = *ParseStatements(fragment.text, arena, context.accountant)[0];
    if (syntax.kind == ast::StatementKind::kUnsupported && statement == program.block->body.back() &&
        routine.result_type.oid != oid::kVoid)
      ThrowNotSupported(syntax.As<ast::UnsupportedStatement>().feature);  // Its result type is unknown.
    const StatementVariables variables{fragment.variables, program.conflict, program.is_standard_body};
    last_query = syntax.kind == ast::StatementKind::kQuery
                     ? BindQuery(*syntax.As<ast::QueryStatement>().query, context, {.variables = &variables})
                     : nullptr;
  }
  if (routine.result_type.oid == oid::kVoid ||
      (last_query != nullptr &&
       HasExpectedColumns(*last_query->query, GetExpectedColumnTypes(routine, *context.catalog),
                          routine.result_type.oid == oid::kRecord && !routine.is_procedure))) {
    return;
  }
  ThrowError(sqlstate::kInvalidFunctionDefinition, "return type mismatch in function declared to return {}",
             FormatRoutineType(*context.catalog, routine.result_type, context.search_path));
}

}  // namespace

VariableConflict GetDefaultVariableConflict(FunctionContext& functions) {
  const std::string value = functions.FindSetting("plpgsql.variable_conflict").value_or("");
  if (EqualsIgnoringCase(value, "use_variable")) return VariableConflict::kUseVariable;
  return EqualsIgnoringCase(value, "use_column") ? VariableConflict::kUseColumn : VariableConflict::kError;
}

const Program& CompileRoutine(const Routine& routine, const CallProperties& call, const BindContext& context,
                              memory::Arena& arena, bool includes_body) {
  ProgramBuilder builder(routine.name, context, arena);
  Program& program = builder.GetProgram();
  program.routine_oid = routine.oid;
  program.argument_types = builder.CopyArray<Type>({call.argument_types.begin(), call.argument_types.end()});
  // PostgreSQL binds an SQL-standard body before it knows the arguments.
  program.has_ascii_collation = call.has_ascii_collation && !routine.ignores_argument_collation;
  program.has_default_collation = call.has_default_collation && routine.body_form == RoutineBodyForm::kString;
  program.is_sql = routine.language == RoutineLanguage::kSql;
  program.description =
      arena.Copy(program.is_sql ? fmt::format("SQL function \"{}\"", routine.name)
                                : "PL/pgSQL function " +
                                      FormatRoutineSignature(*context.catalog, routine, context.search_path));
  program.is_standard_body = routine.body_form != RoutineBodyForm::kString;
  program.conflict =
      program.is_sql ? VariableConflict::kUseColumn : GetDefaultVariableConflict(context.functions);
  program.returns_set = routine.returns_set;
  program.has_current_spellings = routine.has_current_spellings;
  program.is_strict = routine.is_strict;
  program.is_volatile = routine.volatility == Volatility::kVolatile;
  std::vector<std::pair<std::string_view, std::string_view>> settings;
  for (const auto& [name, value] : routine.settings)
    settings.emplace_back(arena.Copy(name), arena.Copy(value));
  program.settings = builder.CopyArray(settings);
  program.is_security_definer = routine.is_security_definer;
  if (routine.result_type.oid == oid::kTrigger) {
    DeclareTriggerInputs(call.trigger_table, builder);
  } else {
    DeclareParameters(routine, call.argument_types, builder);
  }
  if (call.is_validation) builder.EnableExtraChecks();
  if (!includes_body) return builder.Finish(nullptr);
  return builder.Finish(&RunWithoutOffset([&]() -> const Statement& {
    return program.is_sql ? CompileSqlBody(routine, builder) : ParseBody(routine.body, builder);
  }));
}

const Program& CompileAnonymousBlock(std::string_view body, const BindContext& context,
                                     memory::Arena& arena) {
  ProgramBuilder builder("inline_code_block", context, arena);
  builder.GetProgram().description = "PL/pgSQL function inline_code_block";
  builder.GetProgram().conflict = GetDefaultVariableConflict(context.functions);
  return builder.Finish(&RunWithoutOffset([&]() -> const Statement& { return ParseBody(body, builder); }));
}

void ValidateRoutine(const Routine& routine, const BindContext& context) {
  std::vector<Type> argument_types;
  for (const RoutineType type : routine.GetInputTypes()) {
    if (IsPolymorphicType(type.oid)) return;  // Its variables have no types before a call.
    argument_types.emplace_back(type.oid);
  }
  memory::Arena arena = MakeSyntaxArena(context);
  const Program& program =
      CompileRoutine(routine, {.argument_types = argument_types, .is_validation = true}, context, arena);
  if (program.is_sql) RunWithoutOffset([&] { ValidateSqlBody(routine, program, context); });
}

}  // namespace tusker::sql::plpgsql
