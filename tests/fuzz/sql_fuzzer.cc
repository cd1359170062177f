// Links: sql_binder
// SQL text through the lexer, the adapter, the deparser and the binder.
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/error.h"
#include "sql/binder/binder.h"
#include "sql/binder/testing/sample_catalog.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// Returns the SQLSTATE, or the names and types of the result.
std::string DescribeQuery(const ast::Query& query, const BindOptions& options) {
  static const std::shared_ptr<const CatalogSnapshot> catalog = MakeSampleCatalog();
  static constexpr Oid kSearchPath[] = {kPublicSchemaOid};
  FunctionContext functions;
  try {
    const std::unique_ptr<BoundStatement> statement =
        BindQuery(query, {catalog, kSearchPath, functions}, options);
    std::string description;
    for (const BoundOutput& output : statement->query->outputs.first(statement->query->visible_count)) {
      description +=
          fmt::format("{} {} {};", output.name, output.expression->type.oid, output.expression->type.typmod);
    }
    return description;
  } catch (const Error& error) {
    return std::string(error.sqlstate.GetCode());
  }
}

void CheckText(std::string_view text) {
  ValidateUtf8(text);
  ScannedStatement scanned;
  const bool is_scanned = ScanLiterals(text, scanned);
  memory::Arena arena;
  const std::span<ast::Statement*> statements = ParseStatements(text, arena);
  TUSKER_CHECK(!is_scanned || statements.size() == 1);
  for (const ast::Statement* statement : statements) {
    if (statement->kind != ast::StatementKind::kQuery) continue;
    const ast::Query& query = *statement->As<ast::QueryStatement>().query;
    const std::string description = DescribeQuery(query, {.allows_parameters = !is_scanned});
    if (is_scanned) TUSKER_CHECK(DescribeQuery(query, {.literals = scanned.literals}) == description);
    // What the catalog stores of a valid query must mean the same.
    const std::string stored = DeparseQuery(query);
    if (description.ends_with(';')) {
      std::string stored_description;
      try {
        stored_description = DescribeQuery(*ParseQuery(stored, arena), {.allows_parameters = !is_scanned});
      } catch (const Error& error) {
        if (error.sqlstate == sqlstate::kStatementTooComplex) continue;
      }
      TUSKER_CHECK(stored_description == description);
    }
  }
}

}  // namespace
}  // namespace tusker::sql

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    tusker::sql::CheckText({reinterpret_cast<const char*>(data), size});
  } catch (const tusker::Error&) {
    return 0;
  }
  return 0;
}
