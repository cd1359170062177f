#include "sql/plpgsql/block_parser.h"

#include "common/error.h"
#include "io/fiber.h"
#include "sql/plpgsql/command_parser.h"
#include "sql/plpgsql/conditions.h"
#include "sql/plpgsql/declaration_parser.h"

namespace tusker::sql::plpgsql {
namespace {

using Kind = StatementKind;

constexpr int kMaxNestingDepth = 200;
constexpr std::string_view kCaseOperandName = "CASE operand";

class BlockParser {
 public:
  BlockParser(TokenStream& tokens, ProgramBuilder& builder)
      : tokens_(tokens), builder_(builder), commands_(tokens, builder) {}

  const Statement& ParseRoutine() {
    while (tokens_.Accept("#")) ParseCompilerOption();
    Statement& block = StartStatement();
    ParseBlock(block);
    tokens_.Accept(";");
    if (!tokens_.IsAtEnd()) tokens_.ThrowSyntaxError();
    return block;
  }

 private:
  void ParseCompilerOption() {
    if (!tokens_.Accept("variable_conflict")) {  // The others change only diagnostic text.
      tokens_.Expect("print_strict_params option");
      tokens_.ReadName();
      return;
    }
    builder_.GetProgram().conflict = tokens_.IsAt("use_variable") ? VariableConflict::kUseVariable
                                     : tokens_.IsAt("use_column") ? VariableConflict::kUseColumn
                                                                  : VariableConflict::kError;
    tokens_.Expect("use_variable use_column error");
  }

  Statement& StartStatement() {
    Statement& statement = *builder_.GetArena().New<Statement>();
    if (tokens_.Accept("<<")) {
      statement.label = builder_.GetArena().Copy(tokens_.ReadName());
      tokens_.Expect(">>");
      if (!tokens_.IsAt("declare begin loop while for foreach")) tokens_.ThrowSyntaxError();
    }
    statement.line_number = tokens_.GetLineNumber();
    return statement;
  }

  StatementList ParseStatements() {
    io::CheckStackDepth();
    if (++depth_ > kMaxNestingDepth)
      ThrowError(sqlstate::kStatementTooComplex, "statements are nested more than {} deep", kMaxNestingDepth);
    std::vector<const Statement*> statements;
    while (commands_.IsAtAssignment() || !tokens_.IsAt("end else elsif elseif when exception")) {
      builder_.GetContext().functions.CheckInterrupts();
      if (!tokens_.Accept("null")) statements.push_back(&ParseStatement());
      tokens_.Expect(";");
    }
    --depth_;
    return builder_.CopyArray(statements);
  }

  const Statement& ParseStatement() {
    Statement& statement = StartStatement();
    if (tokens_.IsAt("declare begin")) {
      ParseBlock(statement);
    } else if (tokens_.Accept("if")) {
      ParseIf(statement);
    } else if (tokens_.Accept("case")) {
      ParseCase(statement);
    } else if (tokens_.IsAt("loop while for foreach")) {
      ParseLoop(statement);
    } else {
      commands_.ParseCommand(statement);
    }
    return statement;
  }

  void ParseEndLabel(const Statement& statement) {
    if (!tokens_.IsAtName()) return;
    const std::string label = tokens_.ReadName();
    if (label != statement.label)
      ThrowError(sqlstate::kSyntaxError, "end label \"{}\" differs from the block's label \"{}\"", label,
                 statement.label);
  }

  void ParseBlock(Statement& block) {
    builder_.OpenScope(block.label);
    block.declarations = ParseDeclarations(tokens_, builder_);
    tokens_.Expect("begin");
    block.body = ParseStatements();
    if (tokens_.Accept("exception")) ParseHandlers(block);
    tokens_.Expect("end");
    ParseEndLabel(block);
    builder_.CloseScope();
  }

  void ParseHandlers(Statement& block) {
    builder_.OpenScope("");
    block.slot = builder_.DeclareVariable({.name = "sqlstate", .type = oid::kText, .is_constant = true});
    builder_.DeclareVariable({.name = "sqlerrm", .type = oid::kText, .is_constant = true});
    std::vector<Branch> handlers;
    tokens_.Expect("when");
    do {
      std::vector<std::string_view> codes;
      do {
        if (tokens_.Accept("others")) {
          codes.emplace_back();
        } else {
          const std::vector<std::string_view> named_codes = GetConditionCodes(commands_.ParseCondition());
          codes.insert(codes.end(), named_codes.begin(), named_codes.end());
        }
      } while (tokens_.Accept("or"));
      tokens_.Expect("then");
      handlers.push_back({.error_codes = builder_.CopyArray(codes), .body = ParseStatements()});
    } while (tokens_.Accept("when"));
    block.branches = builder_.CopyArray(handlers);
    builder_.CloseScope();
  }

  // From the first condition to END.
  void ParseBranches(Statement& statement, std::string_view separators) {
    std::vector<Branch> branches;
    do {
      const std::string_view text = tokens_.ReadUntil("then");
      const Fragment* condition = builder_.MakeExpression(
          statement.slot == kNoSlot ? text : fmt::format("\"{}\" IN ({})", kCaseOperandName, text));
      tokens_.Advance();
      branches.push_back({.condition = condition, .body = ParseStatements()});
    } while (tokens_.Accept(separators));
    if (tokens_.Accept("else")) branches.push_back({.body = ParseStatements()});
    statement.branches = builder_.CopyArray(branches);
    tokens_.Expect("end");
  }

  void ParseIf(Statement& statement) {
    statement.kind = Kind::kIf;
    ParseBranches(statement, "elsif elseif");
    tokens_.Expect("if");
  }

  void ParseCase(Statement& statement) {
    statement.kind = Kind::kCase;
    builder_.OpenScope("");
    if (!tokens_.IsAt("when")) {
      const Fragment* operand = commands_.ParseExpression("when");
      statement.expressions = commands_.MakeList({operand});
      statement.slot = builder_.DeclareVariable(
          {.name = kCaseOperandName,
           .type = operand->compiled_type,
           .is_dynamic = operand->compiled == nullptr || operand->compiled_type.oid == oid::kRecord});
    }
    tokens_.Expect("when");
    ParseBranches(statement, "when");
    tokens_.Expect("case");
    builder_.CloseScope();
  }

  void ParseLoop(Statement& loop) {
    builder_.OpenScope(loop.label, /*is_loop=*/true);
    loop.kind = Kind::kLoop;
    if (tokens_.Accept("while")) {
      loop.expressions = commands_.MakeList({commands_.ParseExpression("loop")});
    } else if (tokens_.Accept("for")) {
      ParseForHeader(loop);
    } else if (tokens_.Accept("foreach")) {
      ParseForEachHeader(loop);
    }
    tokens_.Expect("loop");
    loop.body = ParseStatements();
    tokens_.Expect("end");
    tokens_.Expect("loop");
    ParseEndLabel(loop);
    builder_.CloseScope();
  }

  // What follows IN decides whether the name before it is a new variable or the first of some existing ones.
  void ParseForHeader(Statement& loop) {
    TokenStream lookahead = tokens_;
    lookahead.ReadUntil("in");
    lookahead.Advance();
    const Slot source =
        lookahead.IsAtName() ? builder_.FindVariable("", TokenStream(lookahead).ReadName()) : kNoSlot;
    const bool is_over_cursor = source != kNoSlot && builder_.GetVariable(source).is_cursor;
    lookahead.ReadUntil(".. loop");
    loop.kind = lookahead.IsAt("..") ? Kind::kForInteger : Kind::kForQuery;
    if (loop.kind == Kind::kForQuery && !is_over_cursor) {
      loop.targets = commands_.ParseTargets();
      tokens_.Expect("in");
      loop.query = commands_.ParseQuery("loop");
      return;
    }
    const std::string name = tokens_.ReadName();
    tokens_.Expect("in");
    if (loop.kind == Kind::kForQuery) {
      loop.slot = commands_.ParseCursor();
      loop.query = commands_.ParseBoundCursorQuery(loop.slot);
      loop.targets = builder_.CopyArray<Target>(
          {{builder_.DeclareVariable(builder_.MakeVariable(name, oid::kRecord, nullptr))}});
      return;
    }
    if (tokens_.Accept("reverse")) loop.direction = FetchDirection::kBackward;
    std::vector<const Fragment*> bounds = {commands_.ParseExpression("..")};
    tokens_.Advance();
    bounds.push_back(commands_.ParseExpression("by loop"));
    if (tokens_.Accept("by")) bounds.push_back(commands_.ParseExpression("loop"));
    loop.expressions = commands_.MakeList(bounds);
    loop.slot = builder_.DeclareVariable({.name = name, .type = oid::kInt4});
  }

  void ParseForEachHeader(Statement& loop) {
    loop.kind = Kind::kForEach;
    loop.targets = commands_.ParseTargets();
    if (tokens_.Accept("slice")) {
      const Token& token = tokens_.GetCurrent();
      if (token.kind != TokenKind::kInteger || token.text.size() != 1) tokens_.ThrowSyntaxError();
      loop.count = token.text[0] - '0';
      tokens_.Advance();
    }
    tokens_.Expect("in");
    tokens_.Expect("array");
    loop.expressions = commands_.MakeList({commands_.ParseExpression("loop")});
    loop.slot = builder_.AddVariable({.is_dynamic = true});
  }

  TokenStream& tokens_;
  ProgramBuilder& builder_;
  CommandParser commands_;
  int depth_ = 0;
};

}  // namespace

const Statement& ParseBody(std::string_view body, ProgramBuilder& builder) {
  TokenStream tokens(body);
  try {
    return BlockParser(tokens, builder).ParseRoutine();
  } catch (Error& error) {
    error.context = fmt::format("compilation of {} near line {}", builder.GetProgram().description,
                                tokens.GetLineNumber());
    throw;
  }
}

}  // namespace tusker::sql::plpgsql
