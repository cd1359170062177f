#include "sql/parser/parser.h"

#include <optional>

#include "sql/parser/lexer.h"
// PostgreSQL's headers come last.
#include "sql/parser/converter.h"

namespace tusker::sql {
namespace {

// The grammar's peak memory, as measured in journal/parser-adapter.md. A token becomes nodes and list cells.
// A byte is copied for the scanner, and then into a literal buffer that doubles and into its node.
constexpr int64_t kGrammarBytesPerTextByte = 6;
// Shorter text needs at most a few blocks, which Consumer::kRuntime covers without a shared counter.
constexpr size_t kMaxUnreservedTextBytes = 256;

int64_t GetGrammarBytes(const Token& token) {
  if (token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier) return 300;
  if (token.kind != TokenKind::kSymbol) return 112;
  if (token.text == "," || token.text == "(" || token.text == ")") return 24;
  return token.text == ";" ? 400 : 256;
}

void CheckText(std::string_view text) {
  if (text.size() > kMaxStatementBytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "statement of {} bytes exceeds the limit of {} bytes",
               text.size(), kMaxStatementBytes);
  }
  if (text.find('\0') != std::string_view::npos) {
    ThrowError(sqlstate::kCharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\": 0x00");
  }
}

std::optional<memory::Reservation> ReserveGrammarMemory(std::string_view text,
                                                        memory::Accountant* accountant) {
  std::optional<memory::Reservation> reservation;
  if (accountant != nullptr && text.size() > kMaxUnreservedTextBytes) {
    reservation.emplace(*accountant, memory::Consumer::kParser).Grow(EstimateGrammarBytes(text));
  }
  return reservation;
}

// Parses `text`, which is the catalog's, and passes its only top-level node to `convert`.
template <typename Convert>
auto ConvertStoredText(std::string_view text, RawParseMode mode, memory::Arena& arena, Convert convert) {
  CheckText(text);
  const RawTree tree(text, mode);
  if (GetItems(tree.GetNodes()).size() != 1) ThrowError(sqlstate::kSyntaxError, "expected one statement");
  Converter converter(text, /*keeps_locations=*/false, arena);
  try {
    return convert(converter, GetItems(tree.GetNodes())[0]);
  } catch (const UnsupportedFeature& feature) {
    ThrowNotSupported(feature.name);
  }
}

}  // namespace

int64_t EstimateGrammarBytes(std::string_view text) {
  int64_t total_bytes = static_cast<int64_t>(text.size()) * kGrammarBytesPerTextByte;
  Lexer lexer(text);
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd; token = lexer.ReadToken()) {
    total_bytes += GetGrammarBytes(token);
  }
  return total_bytes;
}

int64_t MeasureGrammarBytes(std::string_view text) {
  return static_cast<int64_t>(RawTree(text, RAW_PARSE_DEFAULT).GetAllocatedBytes());
}

std::span<ast::Statement*> ParseStatements(std::string_view text, memory::Arena& arena,
                                           memory::Accountant* accountant) {
  CheckText(text);
  std::optional<memory::Reservation> reservation = ReserveGrammarMemory(text, accountant);
  const RawTree tree(text, RAW_PARSE_DEFAULT);
  if (reservation) {
    const int64_t excess_bytes = reservation->GetBytes() - static_cast<int64_t>(tree.GetAllocatedBytes());
    if (excess_bytes > 0) reservation->Shrink(excess_bytes);
  }
  const auto raw_statements = GetItems<RawStmt>(tree.GetNodes());
  const std::span<ast::Statement*> statements = arena.NewArray<ast::Statement*>(raw_statements.size());
  Converter converter(text, /*keeps_locations=*/true, arena);
  for (size_t index = 0; index < statements.size(); ++index) {
    statements[index] = converter.ConvertTopLevel(*raw_statements[index]);
  }
  return statements;
}

ast::Query* ParseQuery(std::string_view text, memory::Arena& arena, memory::Accountant* accountant) {
  const std::optional<memory::Reservation> reservation = ReserveGrammarMemory(text, accountant);
  return ConvertStoredText(text, RAW_PARSE_DEFAULT, arena, [](Converter& converter, const Node* node) {
    const Node* statement = CastNode<RawStmt>(node).stmt;
    if (!IsA(statement, SelectStmt)) ThrowError(sqlstate::kSyntaxError, "expected a SELECT statement");
    return converter.ConvertQuery(statement);
  });
}

ast::Expression* ParseExpression(std::string_view text, memory::Arena& arena,
                                 memory::Accountant* accountant) {
  const ast::Query& query = *ParseQuery("SELECT " + std::string(text), arena, accountant);
  if (query.targets.size() != 1 || !query.from.empty())
    ThrowError(sqlstate::kSyntaxError, "expected one expression");
  return query.targets[0].expression;
}

ast::TypeName ParseTypeName(std::string_view text, memory::Arena& arena) {
  return ConvertStoredText(text, RAW_PARSE_TYPE_NAME, arena, [](Converter& converter, const Node* node) {
    return converter.ConvertTypeName(CastNode<TypeName>(node));
  });
}

}  // namespace tusker::sql
