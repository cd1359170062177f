#include "sql/plpgsql/declaration_parser.h"

#include "common/error.h"
#include "sql/binder/collation.h"
#include "sql/binder/routine_uses.h"
#include "sql/parser/parser.h"

namespace tusker::sql::plpgsql {
namespace {

using Names = std::vector<std::string>;

Names ReadDottedName(TokenStream& tokens) {
  constexpr size_t kMaxPartCount = 3;
  Names names = {tokens.ReadName()};
  while (names.size() < kMaxPartCount && tokens.Accept(".")) names.push_back(tokens.ReadName());
  return names;
}

Slot FindVariable(const Names& names, const ProgramBuilder& builder) {
  return names.size() > 2 ? kNoSlot : builder.FindVariable(names.size() == 2 ? names[0] : "", names.back());
}

const Table& GetTable(std::span<const std::string> names, const BindContext& context) {
  const std::string schema_name = names.size() > 1 ? names[names.size() - 2] : "";
  const Table* table =
      context.catalog->FindTable(schema_name, names.back(), context.search_path);  // Also a composite type.
  return table != nullptr ? *table
                          : context.catalog->GetTable(schema_name, names.back(), context.search_path);
}

TableReference ClassifyTableName(size_t part_count) {
  return part_count > 1 ? TableReference::kQualifiedName : TableReference::kUnqualifiedName;
}

// For name%TYPE.
Variable CopyType(const Names& names, const ProgramBuilder& builder) {
  if (const Slot slot = FindVariable(names, builder); slot != kNoSlot) {
    const Variable& source = builder.GetVariable(slot);
    return {.type = source.type,
            .fields = source.fields,
            .is_dynamic = source.is_dynamic,
            .is_cursor = source.is_cursor,
            .has_ascii_collation = source.has_ascii_collation,
            .has_default_collation = source.has_default_collation,
            .source = source.source};
  }
  if (names.size() == 1) ThrowError(sqlstate::kSyntaxError, "variable \"{}\" does not exist", names[0]);
  const Table& table = GetTable(std::span(names).first(names.size() - 1), builder.GetContext());
  const Column& column = table.columns[table.GetColumnIndex(names.back())];
  return {.type = column.GetType(),
          .has_ascii_collation =
              column.HasAsciiCollation() &&
              (column.collation_oid != 0 || builder.GetContext().rules == BindingRules::kCurrent),
          .has_default_collation = column.collation_oid == kDefaultCollationOid,
          .source = builder.MakeTypeSource(table, column.name, ClassifyTableName(names.size() - 1))};
}

// The result has no name.
Variable ParseType(TokenStream& tokens, std::string_view terminators, ProgramBuilder& builder) {
  TokenStream lookahead = tokens;
  const Names names = ReadDottedName(lookahead);
  if (lookahead.Accept("%")) {
    tokens = lookahead;
    if (tokens.Accept("type")) return CopyType(names, builder);
    tokens.Expect("rowtype");
    return builder.MakeVariable("", oid::kRecord, &GetTable(names, builder.GetContext()),
                                ClassifyTableName(names.size()));
  }
  if (names.back() == "refcursor") {
    tokens = lookahead;
    return {.type = oid::kText, .is_cursor = true};
  }
  const Table* table = nullptr;
  builder.GetSyntaxArena().Reset();
  const Type type = BindVariableType(ParseTypeName(tokens.ReadUntil(terminators), builder.GetSyntaxArena()),
                                     builder.GetContext(), table);
  if (GetTypeCategory(type.oid) == 'X' || (GetTypeCategory(type.oid) == 'P' && type.oid != oid::kRecord))
    ThrowNotSupported(fmt::format("a variable of pseudo-type {}", FormatTypeName(type)));
  return builder.MakeVariable("", type, table, ClassifyTableName(names.size()));
}

// From CURSOR on.
Variable ParseBoundCursor(TokenStream& tokens, std::string_view name, ProgramBuilder& builder) {
  tokens.Expect("cursor");
  builder.OpenScope(name);
  std::vector<Slot> parameters;
  if (tokens.Accept("(")) {
    do {
      const std::string parameter_name = tokens.ReadName();
      Variable parameter = ParseType(tokens, ", )", builder);
      parameter.name = parameter_name;
      parameters.push_back(builder.DeclareVariable(parameter));
    } while (tokens.Accept(","));
    tokens.Expect(")");
  }
  tokens.Expect("for is");
  const Fragment* query = builder.MakeStatement(tokens.ReadUntil(";"));
  builder.CloseScope();
  return {.type = oid::kText,
          .is_cursor = true,
          .cursor_query = query,
          .cursor_parameters = builder.CopyArray(parameters)};
}

// From the end of the name on.
Variable ParseVariable(TokenStream& tokens, std::string_view name, ProgramBuilder& builder) {
  if (tokens.IsAt("no") && tokens.IsNextAt("scroll")) tokens.Advance();
  if (tokens.Accept("scroll") || tokens.IsAt("cursor")) return ParseBoundCursor(tokens, name, builder);
  const bool is_constant = tokens.Accept("constant");
  Variable variable = ParseType(tokens, "; := = default not collate", builder);
  variable.is_constant = is_constant;
  if (tokens.Accept("collate")) {
    variable.has_ascii_collation = ResolveCollateClause(ReadDottedName(tokens).back(), variable.type.oid) ==
                                   CollationKind::kExplicitAscii;
    variable.has_default_collation = !variable.has_ascii_collation && IsNameType(variable.type.oid);
  }
  variable.is_not_null = tokens.Accept("not");
  if (variable.is_not_null) tokens.Expect("null");
  if (tokens.Accept(":= = default")) variable.initializer = builder.MakeExpression(tokens.ReadUntil(";"));
  if (variable.is_not_null && variable.initializer == nullptr) {
    ThrowError(sqlstate::kNullValueNotAllowed,
               "variable \"{}\" is declared NOT NULL, so it needs a default value", name);
  }
  return variable;
}

}  // namespace

std::span<const Slot> ParseDeclarations(TokenStream& tokens, ProgramBuilder& builder) {
  std::vector<Slot> slots;
  if (!tokens.IsAt("declare")) return {};
  while (!tokens.IsAt("begin")) {
    builder.GetContext().functions.CheckInterrupts();
    if (tokens.Accept("declare")) continue;
    const std::string name = tokens.ReadName();
    if (tokens.IsNextAt("for") && tokens.Accept("alias")) {
      tokens.Advance();
      const Names names = ReadDottedName(tokens);
      const Slot slot = FindVariable(names, builder);
      if (slot == kNoSlot)
        ThrowError(sqlstate::kUndefinedObject, "variable \"{}\" does not exist", names.back());
      builder.AddName(name, slot);
    } else {
      Variable variable = ParseVariable(tokens, name, builder);
      variable.name = name;
      slots.push_back(builder.DeclareVariable(variable));
    }
    tokens.Expect(";");
  }
  return builder.CopyArray(slots);
}

}  // namespace tusker::sql::plpgsql
