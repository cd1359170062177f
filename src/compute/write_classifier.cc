#include "compute/write_classifier.h"

#include <algorithm>
#include <string>

#include "compute/request_text.h"
#include "compute/transaction_control.h"

namespace tusker::compute {
namespace {

// The caller holds a link's lock.
constexpr size_t kMaxScannedBytes = 4096;

bool IsModification(std::string_view word) {
  return word == "insert" || word == "update" || word == "delete";
}

WriteKind ClassifyText(std::string_view text) {
  sql::Lexer lexer(text.substr(0, kMaxScannedBytes));
  sql::Token previous = lexer.ReadToken();
  const std::string first_word = GetLowercaseWord(previous);
  if (IsModification(first_word)) return WriteKind::kCertain;
  if (first_word != "select" && first_word != "with") return WriteKind::kPossible;
  WriteKind kind = WriteKind::kNone;
  bool is_in_with_clause = first_word == "with";
  bool is_query_start = false;
  int depth = 0;
  for (sql::Token token; (token = lexer.ReadToken()).kind != sql::TokenKind::kEnd; previous = token) {
    if (token.kind == sql::TokenKind::kInvalid) break;
    const std::string word = GetLowercaseWord(token);
    // These words can also be names, but not where the query of a CTE or the main query begins.
    if (IsModification(word) && is_in_with_clause && is_query_start) return WriteKind::kCertain;
    depth += token.text == "(" ? 1 : token.text == ")" ? -1 : 0;
    is_query_start = token.text == "(" ? depth == 1 && GetLowercaseWord(previous) == "as"
                                       : depth == 0 && token.text == ")";
    is_in_with_clause &= depth > 0 || (word != "select" && word != "values" && token.text != ";");
    if (IsModification(word) || word == "into" || word == "nextval" || word == "setval" ||
        (token.text == "(" && MayNameRoutine(previous))) {
      kind = WriteKind::kPossible;
    }
  }
  return kind;
}

// False for a request that only prepares or describes its statement.
bool IsExecuted(std::string_view later_input) {
  while (!later_input.empty()) {
    const char type = ConsumeMessage(later_input)[0];
    if (type != 'B' && type != 'D') return type == 'E';
  }
  return false;
}

}  // namespace

WriteKind ClassifyWrite(const sql::Session& session, std::string_view input) {
  while (!input.empty()) {
    const std::string_view message = ConsumeMessage(input);
    const char type = message[0];
    if (type != 'Q' && type != 'P' && type != 'B') continue;
    if (GetControlKind(session, message) == ControlKind::kBegin) continue;
    const std::string_view text = GetStatementText(session, message);
    const WriteKind kind = ClassifyText(text.substr(FindLeadingBegin(message).size()));
    return type == 'Q' || IsExecuted(input) ? kind : std::min(kind, WriteKind::kPossible);
  }
  return WriteKind::kNone;
}

}  // namespace tusker::compute
