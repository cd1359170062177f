#include "sql/parser/parser.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>
#include <thread>
#include <vector>

#include "common/error.h"
#include "sql/parser/ast_ddl.h"
#include "sql/parser/deparser.h"

namespace tusker::sql {
namespace {

std::string Repeat(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

class ParserTest : public testing::Test {
 protected:
  const ast::Statement& ParseOne(std::string_view text) {
    const std::span<ast::Statement*> statements = ParseStatements(arena_.Copy(text), arena_);
    TUSKER_CHECK(statements.size() == 1);
    return *statements[0];
  }

  Error CatchError(std::string_view text) {
    try {
      ParseStatements(text, arena_);
    } catch (const Error& error) {
      return error;
    }
    return {sqlstate::kSuccessfulCompletion, ""};
  }

  memory::Arena arena_;
};

TEST_F(ParserTest, SplitsStatements) {
  EXPECT_TRUE(ParseStatements(" ; -- nothing", arena_).empty());
  const std::span<ast::Statement*> statements = ParseStatements("BEGIN;select ';';\r\nCOMMIT", arena_);
  ASSERT_EQ(statements.size(), 3);
  EXPECT_EQ(statements[1]->text, "select ';'");
  EXPECT_EQ(statements[2]->command_tag, "COMMIT");
}

TEST_F(ParserTest, ReportsErrorsWithByteOffsets) {
  const Error error = CatchError("SELECT 'é' FROM WHERE");
  EXPECT_EQ(error.sqlstate, sqlstate::kSyntaxError);
  EXPECT_EQ(error.query_offset, 17);
  EXPECT_EQ(CatchError("SELECT 1::float(99)").sqlstate, sqlstate::kInvalidParameterValue);
  EXPECT_EQ(CatchError("SELECT E'\\xff'").sqlstate, sqlstate::kCharacterNotInRepertoire);
  EXPECT_EQ(CatchError(std::string_view("SELECT 1\0", 9)).sqlstate, sqlstate::kCharacterNotInRepertoire);
}

// The scanner decodes Unicode escapes with an error callback installed.
TEST_F(ParserTest, ReportsErrorsAfterAnInvalidUnicodeEscape) {
  for (const char* text : {R"(SELECT U&'\')", R"(SELECT U&"\+110000")", R"(SELECT E'\u0000')"}) {
    for (int attempt = 0; attempt < 2; ++attempt) {
      EXPECT_EQ(CatchError(text).sqlstate, sqlstate::kSyntaxError) << text;
    }
    EXPECT_EQ(CatchError("SELECT FROM FROM").query_offset, 12) << text;
  }
}

TEST_F(ParserTest, DecodesEscapesAndTruncatesIdentifiers) {
  EXPECT_EQ(ParseExpression("E'\\u00e9\\n\\303\\251'", arena_)->text, "é\né");
  EXPECT_EQ(ParseExpression("U&'\\00e9'", arena_)->text, "é");
  EXPECT_EQ(ParseExpression("'a\\b'", arena_)->text, "a\\b");
  EXPECT_EQ(ParseExpression(Repeat("é", 40), arena_)->names[0], Repeat("é", 31));
}

TEST_F(ParserTest, BoundsNesting) {
  EXPECT_NO_THROW(ParseOne("SELECT " + Repeat("(1+", 1000) + "1" + Repeat(")", 1000)));
  EXPECT_NO_THROW(ParseOne("SELECT " + Repeat("(SELECT ", 1000) + "1" + Repeat(")", 1000)));
  EXPECT_EQ(CatchError("SELECT 1" + Repeat("+1", 100'000)).sqlstate, sqlstate::kStatementTooComplex);
  EXPECT_EQ(CatchError("SELECT " + Repeat("(", 100'000)).sqlstate, sqlstate::kStatementTooComplex);
  EXPECT_EQ(CatchError("SELECT 1" + Repeat(" UNION SELECT 1", 20'000)).sqlstate,
            sqlstate::kStatementTooComplex);
  EXPECT_EQ(CatchError("(SELECT 1 LIMIT 1) LIMIT 1" + Repeat("+1", 500'000)).sqlstate,
            sqlstate::kSyntaxError);
}

TEST_F(ParserTest, EstimateCoversTheGrammarsMemory) {
  constexpr size_t kCount = 100'000;
  const std::string texts[] = {
      "SELECT 1" + Repeat(",1", kCount),
      "SELECT a" + Repeat(",a", kCount),
      "SELECT *" + Repeat(",*", kCount),
      "SELECT 1" + Repeat("+1", kCount),
      "SELECT 1 IN (1" + Repeat(",12345", kCount) + ")",
      "INSERT INTO t VALUES (1, 'a')" + Repeat(", (12345, 'some text')", kCount),
      "SELECT 1 FROM a" + Repeat(",a", kCount),
      "SELECT 1 ORDER BY a" + Repeat(",a", kCount),
      "SELECT a" + Repeat("::int", kCount),
      "CREATE TABLE t (a int" + Repeat(",a char unique", kCount) + ")",
      "CREATE TABLE t (a int" + Repeat(" null", kCount) + ")",
      Repeat("SELECT;", kCount),
      Repeat("TABLE t;", kCount),
      "SELECT '" + std::string((4 << 20) + 1, 'x') + "'",
  };
  for (const std::string& text : texts) {
    const int64_t used_bytes = MeasureGrammarBytes(text);
    RecordProperty(text.substr(0, 30),
                   fmt::format("{} of {} for {}", used_bytes, EstimateGrammarBytes(text), text.size()));
    EXPECT_LE(used_bytes, EstimateGrammarBytes(text)) << text.substr(0, 40);
  }
}

TEST_F(ParserTest, RefusesTextThatCannotFitInMemory) {
  memory::Accountant accountant(8 << 20);
  EXPECT_THROW(ParseStatements("SELECT 1" + Repeat(",1", 100'000), arena_, &accountant), Error);
  ParseStatements("SELECT 1" + Repeat(",1", 1000), arena_, &accountant);
  EXPECT_EQ(accountant.GetUsedBytes(), 0);
}

TEST_F(ParserTest, AcceptsCommentsWhereTheGrammarLooksAhead) {
  EXPECT_EQ(DeparseQuery(*ParseQuery("SELECT a NOT /* é */ IN (1) ORDER BY a NULLS -- x\n FIRST", arena_)),
            "SELECT (a NOT IN (1)) ORDER BY a NULLS FIRST");
}

// The sanitizers check that the library's thread-local memory is private, and is freed with its thread.
TEST_F(ParserTest, ParsesOnSeveralThreads) {
  std::vector<std::jthread> threads;
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([] {
      memory::Arena arena;
      EXPECT_THROW(ParseStatements("SELEC", arena), Error);
      EXPECT_EQ(ParseStatements("SELECT 1", arena).size(), 1);
    });
  }
}

TEST_F(ParserTest, DeparsesEveryKindOfExpression) {
  // Each is in the deparser's own form.
  for (const std::string_view text : {
           "((a > 0) AND (NOT (t.\"B\" IS NOT NULL)) AND ((- c) ~~ 'it''s'))",
           "((true IS NOT TRUE) OR (NULL IS FALSE) OR ($1 IS UNKNOWN) OR (a IS NOT DISTINCT FROM 1.5))",
           "((a NOT IN (1, -2)) = (a BETWEEN SYMMETRIC 1 AND 2))",
           "COALESCE(NULLIF(a, b), GREATEST(1, 2), LEAST(CURRENT_DATE, LOCALTIME(2)))",
           "CASE a WHEN 1 THEN CASE WHEN b THEN 2 ELSE NULL END ELSE 3 END",
           "ROW((-1)::bigint, (a)::character varying(5)[], '1'::timestamp(3) with time zone, (a)::\"char\")",
           "(a[1][2] OPERATOR(pg_catalog.||) (ARRAY[1, 2])[:2][1:])",
           "((a COLLATE \"C\") = ANY ((r).x))",
           "((EXISTS (SELECT)) AND (a < ALL (SELECT 1)) AND (ARRAY(SELECT t.*) = (SELECT \"select\")))",
           "f(DISTINCT a ORDER BY b DESC NULLS LAST) FILTER (WHERE c)",
           "g(count(*) OVER w, x => pg_catalog.lag(a) OVER (w ORDER BY a))",
           "sum(a) OVER (PARTITION BY b GROUPS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE TIES)",
       }) {
    EXPECT_EQ(DeparseExpression(*ParseExpression(text, arena_)), text);
  }
  EXPECT_EQ(DeparseExpression(*ParseExpression("a+b*2 LIKE CAST(c AS int)", arena_)),
            "((a + (b * 2)) ~~ (c)::integer)");
}

TEST_F(ParserTest, DeparsesEveryKindOfQuery) {
  for (const std::string_view text : {
           "WITH RECURSIVE c(n) AS NOT MATERIALIZED ((VALUES (1), (2)) UNION ALL (SELECT n FROM c)) SELECT * "
           "FROM c",
           "SELECT DISTINCT ON (a) a AS x FROM s.t u(a), LATERAL (SELECT 1) v WHERE b GROUP BY a HAVING c",
           "SELECT DISTINCT 1 FROM (((a LEFT JOIN b ON true) FULL JOIN c USING (x) AS j) NATURAL JOIN (d "
           "CROSS JOIN e) f)",
           "SELECT 1 FROM f(1) WITH ORDINALITY x(a, b), ROWS FROM(f(), g()) WINDOW w AS (ORDER BY a)",
           "(SELECT 1) EXCEPT (SELECT 2) ORDER BY 1 OFFSET 1 FETCH FIRST (2) ROWS WITH TIES",
           "SELECT 1 FROM t LIMIT 1 FOR NO KEY UPDATE OF t SKIP LOCKED FOR SHARE NOWAIT",
       }) {
    EXPECT_EQ(DeparseQuery(*ParseQuery(text, arena_)), text);
  }
}

TEST_F(ParserTest, GivesEachStatementItsCommandTag) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"WITH c AS (DELETE FROM t USING u RETURNING *) INSERT INTO t TABLE c ON CONFLICT DO NOTHING",
       "INSERT"},
      {"UPDATE t SET (a, b) = (SELECT 1, 2), (c, d) = (1, DEFAULT), e[1] = 2", "UPDATE"},
      {"START TRANSACTION", "START TRANSACTION"},
      {"END AND CHAIN", "COMMIT"},
      {"ROLLBACK TO s", "ROLLBACK"},
      {"RESET ALL", "RESET"},
      {"SET CONSTRAINTS a, b DEFERRED", "SET CONSTRAINTS"},
      {"SHOW TIME ZONE", "SHOW"},
      {"DISCARD TEMPORARY", "DISCARD TEMP"},
      {"EXECUTE p(1)", "EXECUTE"},
      {"DEALLOCATE ALL", "DEALLOCATE ALL"},
      {"DECLARE c CURSOR WITH HOLD FOR SELECT", "DECLARE CURSOR"},
      {"MOVE ALL c", "MOVE"},
      {"CLOSE ALL", "CLOSE CURSOR ALL"},
      {"EXPLAIN (ANALYZE, COSTS off) SELECT", "EXPLAIN"},
      {"LOCK t IN SHARE MODE", "LOCK TABLE"},
      {"UNLISTEN *", "UNLISTEN"},
      {"CHECKPOINT", "CHECKPOINT"},
      {"COPY t (a) TO STDOUT CSV HEADER FORCE QUOTE *", "COPY"},
      {"ALTER DATABASE d RESET ALL", "ALTER DATABASE"},
      {"SELECT 1 INTO t", "CREATE TABLE AS"},
      {"CREATE UNIQUE INDEX CONCURRENTLY ON t (a DESC, lower(b)) INCLUDE (c) WHERE d", "CREATE INDEX"},
      {"CREATE OR REPLACE VIEW v (a) AS SELECT 1", "CREATE VIEW"},
      {"CREATE SCHEMA s", "CREATE SCHEMA"},
      {"CREATE TYPE e AS ENUM ('a')", "CREATE TYPE"},
      {"ALTER TYPE e ADD VALUE 'b' BEFORE 'a'", "ALTER TYPE"},
      {"CREATE SEQUENCE s AS integer START WITH 1 NO MINVALUE CYCLE", "CREATE SEQUENCE"},
      {"ALTER SEQUENCE s RESTART OWNED BY t.a", "ALTER SEQUENCE"},
      {"ALTER TABLE t ALTER a TYPE text USING a, ALTER CONSTRAINT f DEFERRABLE, OWNER TO CURRENT_USER",
       "ALTER TABLE"},
      {"ALTER TABLE t ALTER a ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME s.q CACHE 1)", "ALTER TABLE"},
      {"ALTER TABLE t ALTER a SET GENERATED BY DEFAULT RESTART", "ALTER TABLE"},
      {"ALTER TABLE t RENAME CONSTRAINT a TO b", "ALTER TABLE"},
      {"ALTER VIEW v RENAME a TO b", "ALTER VIEW"},
      {"ALTER TYPE e SET SCHEMA s", "ALTER TYPE"},
      {"ALTER SCHEMA s OWNER TO o", "ALTER SCHEMA"},
      {"DROP TYPE IF EXISTS s.e CASCADE", "DROP TYPE"},
      {"DROP SCHEMA s", "DROP SCHEMA"},
      {"TRUNCATE t RESTART IDENTITY", "TRUNCATE TABLE"},
      {"COMMENT ON CONSTRAINT c ON s.t IS NULL", "COMMENT"},
      {"VACUUM ANALYZE t (a)", "VACUUM"},
      {"REINDEX TABLE CONCURRENTLY t", "REINDEX"},
  };
  for (const auto& [text, expected_tag] : cases) EXPECT_EQ(ParseOne(text).command_tag, expected_tag) << text;
}

TEST_F(ParserTest, ConvertsColumnConstraintsToTableConstraints) {
  const auto& table = ParseOne(
                          "CREATE TABLE s.t (a int NOT NULL DEFAULT 1 REFERENCES u ON DELETE CASCADE "
                          "INITIALLY DEFERRED, b numeric(5, 2)[], PRIMARY KEY (a, b))")
                          .As<ast::CreateTableStatement>();
  EXPECT_TRUE(table.columns[0].is_not_null);
  EXPECT_EQ(DeparseTypeName(table.columns[1].type), "numeric(5,2)[]");
  ASSERT_EQ(table.constraints.size(), 2);
  EXPECT_EQ(table.constraints[0].columns[0], "a");
  EXPECT_EQ(table.constraints[0].on_delete, ast::ReferentialAction::kCascade);
  EXPECT_TRUE(table.constraints[0].is_deferrable);
  EXPECT_EQ(CatchError("CREATE TABLE t (a int NULL NOT NULL)").sqlstate, sqlstate::kSyntaxError);
}

TEST_F(ParserTest, ConvertsSessionStatements) {
  EXPECT_EQ(ParseOne("SET search_path = '$user', Public").As<ast::SetStatement>().value, "\"$user\", public");
  EXPECT_EQ(ParseOne("SET LOCAL TIME ZONE -7").As<ast::SetStatement>().value, "-7");
  EXPECT_EQ(ParseOne("BEGIN ISOLATION LEVEL READ COMMITTED").As<ast::TransactionStatement>().modes.isolation,
            ast::IsolationLevel::kReadCommitted);
  EXPECT_EQ(ParseOne("PREPARE \"as\" (int) AS /* x */ SELECT $1 AS a").As<ast::PrepareStatement>().query_text,
            "SELECT $1 AS a");
}

TEST_F(ParserTest, NamesUnsupportedFeatures) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"CREATE TABLE t (a int) PARTITION BY HASH (a)", "partitioning"},
      {"ALTER EXTENSION citext UPDATE", "ALTER EXTENSION"},
      {"/* c */ drop aggregate f(int)", "DROP AGGREGATE"},
      {"SELECT 1 FROM t TABLESAMPLE system (1)", "TABLESAMPLE"},
  };
  for (const auto& [text, feature] : cases)
    EXPECT_EQ(ParseOne(text).As<ast::UnsupportedStatement>().feature, feature);
}

}  // namespace
}  // namespace tusker::sql
