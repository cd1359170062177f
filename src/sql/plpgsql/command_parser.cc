#include "sql/plpgsql/command_parser.h"

#include <algorithm>

#include "common/error.h"
#include "sql/parser/ast_routine.h"
#include "sql/parser/parser.h"
#include "sql/plpgsql/conditions.h"
#include "sql/types/text.h"

namespace tusker::sql::plpgsql {
namespace {

using Kind = StatementKind;

size_t CountPlaceholders(std::string_view format) {
  size_t count = 0;
  for (size_t index = format.find('%'); index != std::string_view::npos;
       index = format.find('%', index + 1)) {
    if (format.substr(index).starts_with("%%")) {
      ++index;
    } else {
      ++count;
    }
  }
  return count;
}

}  // namespace

void CommandParser::ParseCommand(Statement& statement) {
  if (IsAtAssignment()) return ParseAssignment(statement);
  if (tokens_.IsAt("exit continue")) return ParseExit(statement);
  if (tokens_.Accept("return")) return ParseReturn(statement);
  if (tokens_.Accept("raise")) return ParseRaise(statement);
  if (tokens_.Accept("execute")) return ParseExecute(statement);
  if (tokens_.IsAt("call")) return ParseCall(statement);
  if (tokens_.Accept("get")) return ParseDiagnostics(statement);
  if (tokens_.Accept("open")) return ParseOpen(statement);
  if (tokens_.IsAt("fetch move")) return ParseFetch(statement);
  if (tokens_.IsAt("commit rollback")) return ParseTransactionEnd(statement);
  if (tokens_.Accept("close")) {
    statement.kind = Kind::kClose;
    statement.slot = ParseCursor();
  } else if (tokens_.Accept("perform")) {
    statement.kind = Kind::kPerform;
    statement.query.fragment = ParseExpression(";");
  } else if (tokens_.Accept("assert")) {
    statement.kind = Kind::kAssert;
    statement.expressions = MakeList(ParseExpressions(";"));
    if (statement.expressions.size() > 2) tokens_.ThrowSyntaxError("ASSERT has too many arguments");
  } else {
    ParseSqlStatement(statement);
  }
}

// `names` is [label.]variable[.field]. The result has kNoSlot if there is no such variable.
Target CommandParser::FindTarget(std::span<const std::string_view> names) const {
  Slot slot = names.size() > 1 ? builder_.FindVariable(names[0], names[1]) : kNoSlot;
  const std::span<const std::string_view> fields = names.subspan(slot != kNoSlot ? 2 : 1);
  if (slot == kNoSlot) slot = builder_.FindVariable("", names[0]);
  if (slot == kNoSlot || fields.empty()) return {slot};
  if (!IsRowType(builder_.GetVariable(slot).type.oid)) return {};
  if (fields.size() > 1 || builder_.GetVariable(slot).type.oid != oid::kRecord)
    ThrowNotSupported("assignment to a nested field, or to a field of a domain, in PL/pgSQL");
  return {slot, builder_.GetArena().Copy(fields[0])};
}

Target CommandParser::ParseTarget() {
  constexpr size_t kMaxPartCount = 3;
  std::vector<std::string> names = {tokens_.ReadName()};
  while (names.size() < kMaxPartCount && tokens_.Accept(".")) names.push_back(tokens_.ReadName());
  const Target target = FindTarget(std::vector<std::string_view>(names.begin(), names.end()));
  if (target.slot == kNoSlot) ThrowError(sqlstate::kSyntaxError, "\"{}\" is not a known variable", names[0]);
  const Variable& variable = builder_.GetVariable(target.slot);
  if (variable.is_constant)
    ThrowError(sqlstate::kErrorInAssignment, "variable \"{}\" is declared CONSTANT", variable.name);
  return target;
}

std::span<const Target> CommandParser::ParseTargets() {
  std::vector<Target> targets = {ParseTarget()};
  while (tokens_.Accept(",")) targets.push_back(ParseTarget());
  return builder_.CopyArray(targets);
}

std::vector<const Fragment*> CommandParser::ParseExpressions(const std::string& terminators) {
  std::vector<const Fragment*> expressions;
  do {
    expressions.push_back(ParseExpression(", " + terminators));
  } while (tokens_.Accept(","));
  return expressions;
}

std::string_view CommandParser::ParseString() {
  const Token& token = tokens_.GetCurrent();
  if (token.kind != TokenKind::kString && token.kind != TokenKind::kSpecialString) tokens_.ThrowSyntaxError();
  // Literals on consecutive lines are one string.
  const char* start = token.text.data();
  std::string_view text;
  do {
    text = {start, token.text.data() + token.text.size()};
    tokens_.Advance();
  } while (token.kind == TokenKind::kString);
  builder_.GetSyntaxArena().Reset();
  const ast::Expression& literal =
      *sql::ParseExpression(text, builder_.GetSyntaxArena(), builder_.GetContext().accountant);
  if (literal.kind != ast::ExpressionKind::kString) tokens_.ThrowSyntaxError();
  return builder_.GetArena().Copy(literal.text);
}

std::string_view CommandParser::ParseCondition() {
  if (!tokens_.Accept("sqlstate")) {
    const std::string_view name = builder_.GetArena().Copy(tokens_.ReadName());
    GetConditionCodes(name);
    return name;
  }
  const std::string_view code = ParseString();
  if (!IsSqlStateCode(code)) tokens_.ThrowSyntaxError("invalid SQLSTATE code");
  return code;
}

Query CommandParser::ParseQuery(const std::string& terminator) {
  if (!tokens_.Accept("execute")) return {builder_.MakeStatement(tokens_.ReadUntil(terminator))};
  Query query{ParseExpression("using " + terminator), /*is_dynamic=*/true};
  if (tokens_.Accept("using")) query.arguments = MakeList(ParseExpressions(terminator));
  return query;
}

Slot CommandParser::ParseCursor() {
  const std::string name = tokens_.ReadName();
  const Slot slot = builder_.FindVariable("", name);
  if (slot == kNoSlot) ThrowError(sqlstate::kSyntaxError, "\"{}\" is not a known variable", name);
  if (!builder_.GetVariable(slot).is_cursor)
    ThrowError(sqlstate::kDatatypeMismatch, "variable \"{}\" must be of type cursor or refcursor", name);
  return slot;
}

Query CommandParser::ParseBoundCursorQuery(Slot cursor) {
  const Variable variable = builder_.GetVariable(cursor);
  if (variable.cursor_query == nullptr) tokens_.ThrowSyntaxError("the cursor is not bound to a query");
  const std::span<const Slot> parameters = variable.cursor_parameters;
  std::vector<const Fragment*> arguments(parameters.size());
  for (size_t position = 0; position < parameters.size(); ++position) {
    tokens_.Expect(position == 0 ? "(" : ",");
    size_t index = position;
    if (tokens_.IsAtName() && tokens_.IsNextAt(":= =>")) {
      const std::string name = tokens_.ReadName();
      index = std::find_if(parameters.begin(), parameters.end(),
                           [&](Slot slot) { return builder_.GetVariable(slot).name == name; }) -
              parameters.begin();
      tokens_.Advance();
    }
    if (index == parameters.size() || arguments[index] != nullptr)
      tokens_.ThrowSyntaxError("unknown or repeated cursor argument");
    arguments[index] = ParseExpression(", )");
  }
  if (!parameters.empty()) tokens_.Expect(")");
  return {.fragment = variable.cursor_query, .arguments = MakeList(arguments)};
}

void CommandParser::ParseInto(Statement& statement) {
  if (!statement.targets.empty()) tokens_.ThrowSyntaxError("INTO specified more than once");
  statement.is_strict = tokens_.Accept("strict");
  statement.targets = ParseTargets();
}

void CommandParser::ParseAssignment(Statement& statement) {
  statement.kind = Kind::kAssign;
  Target target = ParseTarget();
  std::vector<const Fragment*> subscripts;
  while (tokens_.Accept("[")) {
    subscripts.push_back(ParseExpression("] :"));
    if (!tokens_.Accept("]")) ThrowNotSupported("assignment to an array slice");
  }
  target.subscripts = MakeList(subscripts);
  tokens_.Expect(":= =");
  statement.targets = builder_.CopyArray<Target>({target});
  statement.expressions = MakeList({ParseExpression(";")});
}

void CommandParser::ParseExit(Statement& statement) {
  statement.kind = tokens_.IsAt("exit") ? Kind::kExit : Kind::kContinue;
  tokens_.Advance();
  if (!tokens_.IsAt("when ;")) statement.label = builder_.GetArena().Copy(tokens_.ReadName());
  const ProgramBuilder::Scope* scope = builder_.FindEnclosingScope(statement.label);
  if (scope == nullptr || (statement.kind == Kind::kContinue && !scope->is_loop)) {
    ThrowError(sqlstate::kSyntaxError, "{} has no enclosing loop{}",
               statement.kind == Kind::kExit ? "EXIT" : "CONTINUE",
               statement.label.empty() ? "" : fmt::format(" with the label \"{}\"", statement.label));
  }
  if (tokens_.Accept("when")) statement.expressions = MakeList({ParseExpression(";")});
}

void CommandParser::ParseReturn(Statement& statement) {
  const Program& program = builder_.GetProgram();
  statement.kind = tokens_.IsAt("next")    ? Kind::kReturnNext
                   : tokens_.IsAt("query") ? Kind::kReturnQuery
                                           : Kind::kReturn;
  if (tokens_.Accept("next query") && !program.returns_set)
    ThrowError(sqlstate::kDatatypeMismatch, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
  if (statement.kind == Kind::kReturnQuery) {
    statement.query = ParseQuery(";");
  } else if (program.output_slots.empty() &&
             (statement.kind == Kind::kReturnNext ||
              (!program.returns_set && program.result_type.oid != oid::kVoid))) {
    statement.expressions = MakeList({ParseExpression(";")});
  } else if (!tokens_.IsAt(";")) {
    ThrowError(
        sqlstate::kDatatypeMismatch,
        "RETURN cannot have a parameter in a routine that has OUT parameters or returns a set or void");
  }
}

void CommandParser::ParseRaise(Statement& statement) {
  statement.kind = Kind::kRaise;
  if (tokens_.IsAt(";")) return;
  if (tokens_.IsAt("debug log info notice warning"))
    statement.severity = builder_.GetArena().Copy(ToUpperCase(tokens_.GetCurrent().text));
  tokens_.Accept("debug log info notice warning exception");
  if (!tokens_.IsAtName()) {
    statement.text = ParseString();
    if (tokens_.Accept(",")) statement.expressions = MakeList(ParseExpressions("using ;"));
    const size_t placeholder_count = CountPlaceholders(*statement.text);
    if (placeholder_count != statement.expressions.size()) {
      ThrowError(sqlstate::kSyntaxError, "too {} parameters specified for RAISE",
                 placeholder_count < statement.expressions.size() ? "many" : "few");
    }
  } else if (!tokens_.IsAt("using")) {
    statement.condition = ParseCondition();
  }
  std::vector<Option> options;
  while (tokens_.Accept(options.empty() ? "using" : ",")) {
    if (!tokens_.IsAt("errcode message detail hint column constraint datatype table schema"))
      tokens_.ThrowSyntaxError("unrecognized RAISE statement option");
    const std::string_view name = builder_.GetArena().Copy(tokens_.ReadName());
    tokens_.Expect(":= =");
    options.push_back({name, ParseExpression(", ;")});
  }
  statement.options = builder_.CopyArray(options);
}

void CommandParser::ParseExecute(Statement& statement) {
  statement.kind = Kind::kQuery;
  statement.query = {ParseExpression("into using ;"), /*is_dynamic=*/true};
  if (tokens_.Accept("into")) ParseInto(statement);
  if (tokens_.Accept("using")) statement.query.arguments = MakeList(ParseExpressions("into ;"));
  if (tokens_.Accept("into")) ParseInto(statement);
}

void CommandParser::ParseCall(Statement& statement) {
  statement.kind = Kind::kCall;
  const ast::Statement* syntax = nullptr;
  statement.query.fragment = builder_.MakeStatement(tokens_.ReadUntil(";"), &syntax);
  if (syntax->kind != ast::StatementKind::kCall) return;  // It is unsupported, which running it reports.
  std::vector<Target> targets;
  for (const ast::Expression* argument :
       syntax->As<ast::CallStatement>().query->targets[0].expression->arguments) {
    if (argument->kind == ast::ExpressionKind::kNamedArgument) argument = argument->arguments[0];
    Target& target = targets.emplace_back();
    if (argument->kind == ast::ExpressionKind::kColumn) target = FindTarget(argument->names);
    if (argument->kind == ast::ExpressionKind::kParameter)
      target.slot = builder_.FindVariable("", fmt::format("${}", argument->integer));
  }
  statement.targets = builder_.CopyArray(targets);
}

void CommandParser::ParseDiagnostics(Statement& statement) {
  statement.kind = Kind::kDiagnostics;
  statement.is_stacked = tokens_.IsAt("stacked");
  tokens_.Accept("current stacked");
  tokens_.Expect("diagnostics");
  std::vector<Target> targets;
  std::vector<Option> items;
  do {
    targets.push_back(ParseTarget());
    tokens_.Expect(":= =");
    if (!tokens_.IsAt(statement.is_stacked
                          ? "returned_sqlstate message_text pg_exception_detail pg_exception_hint "
                            "pg_exception_context column_name constraint_name pg_datatype_name "
                            "table_name schema_name"
                          : "row_count pg_context")) {
      tokens_.ThrowSyntaxError("unrecognized item for this form of GET DIAGNOSTICS");
    }
    items.push_back({builder_.GetArena().Copy(tokens_.ReadName())});
  } while (tokens_.Accept(","));
  statement.targets = builder_.CopyArray(targets);
  statement.options = builder_.CopyArray(items);
}

void CommandParser::ParseOpen(Statement& statement) {
  statement.kind = Kind::kOpen;
  statement.slot = ParseCursor();
  if (builder_.GetVariable(statement.slot).cursor_query != nullptr) {
    statement.query = ParseBoundCursorQuery(statement.slot);
    return;
  }
  if (tokens_.IsNextAt("scroll")) tokens_.Accept("no");
  tokens_.Accept("scroll");
  tokens_.Expect("for");
  statement.query = ParseQuery(";");
}

void CommandParser::ParseFetch(Statement& statement) {
  statement.kind = Kind::kFetch;
  const bool is_move = tokens_.IsAt("move");
  tokens_.Advance();
  statement.direction = tokens_.IsAt("prior backward")        ? FetchDirection::kBackward
                        : tokens_.IsAt("first last absolute") ? FetchDirection::kAbsolute
                        : tokens_.IsAt("relative")            ? FetchDirection::kRelative
                                                              : FetchDirection::kForward;
  statement.count = tokens_.IsAt("last") ? -1 : 1;
  if (!tokens_.IsNextAt("into ;")) {
    if (!tokens_.Accept("next prior first last")) tokens_.Accept("absolute relative forward backward");
    if (tokens_.Accept("all")) {
      statement.count = INT64_MAX;
    } else if (!tokens_.IsAt("from in")) {
      statement.expressions = MakeList({ParseExpression("from in")});
    }
    tokens_.Expect("from in");
  }
  statement.slot = ParseCursor();
  if (is_move) return;
  if (statement.direction <= FetchDirection::kBackward &&
      (statement.count != 1 || !statement.expressions.empty()))
    ThrowError(sqlstate::kFeatureNotSupported, "FETCH statement cannot return multiple rows");
  tokens_.Expect("into");
  statement.targets = ParseTargets();
}

void CommandParser::ParseTransactionEnd(Statement& statement) {
  statement.kind = tokens_.IsAt("commit") ? Kind::kCommit : Kind::kRollback;
  tokens_.Advance();
  if (!tokens_.Accept("and")) return;
  statement.is_chained = !tokens_.Accept("no");
  tokens_.Expect("chain");
}

// Removes the INTO clause from the text.
void CommandParser::ParseSqlStatement(Statement& statement) {
  statement.kind = Kind::kQuery;
  std::string text;
  const char* start = tokens_.GetCurrent().text.data();
  for (bool is_into_of_sql = false; !tokens_.IsAt(";");) {
    if (tokens_.IsAtEnd()) tokens_.ThrowSyntaxError();
    if (is_into_of_sql || !tokens_.IsAt("into")) {
      is_into_of_sql = tokens_.IsAt("insert merge . as");
      tokens_.Advance();
      continue;
    }
    text.append(start, tokens_.GetCurrent().text.data()).push_back(' ');
    tokens_.Advance();
    ParseInto(statement);
    start = tokens_.GetCurrent().text.data();
  }
  statement.query.fragment = builder_.MakeStatement(text.append(start, tokens_.GetCurrent().text.data()));
}

}  // namespace tusker::sql::plpgsql
