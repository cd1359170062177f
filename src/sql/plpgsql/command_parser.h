// Parses the statements of PL/pgSQL that contain no other statement, and the clauses that they share with
// those that do. Internal to this directory.
#pragma once

#include "sql/plpgsql/program_builder.h"
#include "sql/plpgsql/token_stream.h"

namespace tusker::sql::plpgsql {

// A method that takes terminators stops before the terminator.
class CommandParser {
 public:
  CommandParser(TokenStream& tokens, ProgramBuilder& builder) : tokens_(tokens), builder_(builder) {}

  bool IsAtAssignment() const {
    return tokens_.IsAtName() && !tokens_.IsAt("when") && tokens_.IsNextAt(":= = [ .");
  }
  // Stops before the semicolon.
  void ParseCommand(Statement& statement);

  const Fragment* ParseExpression(std::string_view terminators) {
    return builder_.MakeExpression(tokens_.ReadUntil(terminators));
  }
  FragmentList MakeList(const std::vector<const Fragment*>& fragments) const {
    return builder_.CopyArray(fragments);
  }
  std::span<const Target> ParseTargets();
  // An SQL statement, or EXECUTE.
  Query ParseQuery(const std::string& terminator);
  Slot ParseCursor();
  // Parses the cursor's arguments.
  Query ParseBoundCursorQuery(Slot cursor);
  // A condition's name, or the code after SQLSTATE.
  std::string_view ParseCondition();

 private:
  Target ParseTarget();
  Target FindTarget(std::span<const std::string_view> names) const;
  std::vector<const Fragment*> ParseExpressions(const std::string& terminators);
  std::string_view ParseString();
  void ParseInto(Statement& statement);

  void ParseAssignment(Statement& statement);
  void ParseExit(Statement& statement);
  void ParseReturn(Statement& statement);
  void ParseRaise(Statement& statement);
  void ParseExecute(Statement& statement);
  void ParseCall(Statement& statement);
  void ParseDiagnostics(Statement& statement);
  void ParseOpen(Statement& statement);
  void ParseFetch(Statement& statement);
  void ParseTransactionEnd(Statement& statement);
  void ParseSqlStatement(Statement& statement);

  TokenStream& tokens_;
  ProgramBuilder& builder_;
};

}  // namespace tusker::sql::plpgsql
