// The shape of the bound tree, literal templates and limits. tests/differential covers agreement with
// PostgreSQL.
#include "sql/binder/binder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "common/error.h"
#include "sql/binder/testing/sample_catalog.h"
#include "sql/parser/parser.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

using testing::ElementsAre;

std::string Repeat(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

class BinderTest : public testing::Test {
 protected:
  BoundStatement& Bind(std::string_view text, const BindOptions& options = {.allows_parameters = true}) {
    memory::Arena syntax_arena;
    const ast::Query& query = *ParseStatements(text, syntax_arena)[0]->As<ast::QueryStatement>().query;
    statement_ = BindQuery(query, context_, options);
    return *statement_;
  }

  template <typename Action>
  static std::string GetSqlState(Action action) {
    try {
      action();
    } catch (const Error& error) {
      return std::string(error.sqlstate.GetCode());
    }
    return "00000";
  }
  std::string GetBindState(std::string_view text) {
    return GetSqlState([&] { Bind(text); });
  }

  // Binds `first`, and returns the parameters with which `second` runs its plan, or why it cannot.
  std::string ReusePlan(std::string_view first, std::string_view second) {
    ScannedStatement first_scan;
    ScannedStatement second_scan;
    TUSKER_CHECK(ScanLiterals(first, first_scan) && ScanLiterals(second, second_scan));
    if (first_scan.key != second_scan.key) return "other key";
    const BoundStatement& statement = Bind(first, {.literals = first_scan.literals});
    if (!statement.literal_template.Matches(second_scan.literals)) return "pinned";
    memory::Arena arena;
    const std::span<Value> values =
        statement.literal_template.MakeParameters(second_scan.literals, functions_, arena);
    std::string text;
    for (size_t index = 0; index < values.size(); ++index) {
      FormatText(statement.parameter_types[index].oid, values[index], functions_, text);
      text += "::" + FormatTypeName(statement.parameter_types[index]) + ";";
    }
    return text;
  }

  static constexpr Oid kSearchPath[] = {kPublicSchemaOid};
  FunctionContext functions_;
  BindContext context_{MakeSampleCatalog(), kSearchPath, functions_};
  std::unique_ptr<BoundStatement> statement_;
};

TEST_F(BinderTest, InfersParameterTypes) {
  EXPECT_THAT(Bind("UPDATE a SET name = $1 WHERE id = ANY ($2) AND $3 RETURNING $4").parameter_types,
              ElementsAre(Type(oid::kVarchar), Type(oid::kInt4Array), Type(oid::kBool), Type(oid::kText)));
  EXPECT_EQ(GetBindState("SELECT $2"), "42P18");
  EXPECT_EQ(GetBindState("INSERT INTO b VALUES ($1, $1)"), "42P08");
  EXPECT_EQ(GetBindState("SELECT $65536"), "42P02");
}

TEST_F(BinderTest, TurnsLiteralsIntoParameters) {
  EXPECT_EQ(ReusePlan("SELECT -1, -1.5, 'a' FROM a WHERE price = '1' LIMIT 1",
                      "SELECT -7, -0.250, 'it''s' FROM a WHERE price = '2e1' LIMIT 9"),
            "-7::integer;-0.250::numeric;20::numeric;9::integer;it's::text;");
  EXPECT_EQ(ReusePlan("SELECT 1", "SELECT 3000000000"), "other key");
  EXPECT_EQ(GetSqlState([&] { ReusePlan("SELECT 1 + '1'", "SELECT 1 + 'x'"); }), "22P02");
}

TEST_F(BinderTest, PinsLiteralsThatShapeTheTree) {
  EXPECT_EQ(ReusePlan("SELECT id, name FROM a ORDER BY 1", "SELECT id, name FROM a ORDER BY 2"), "pinned");
  EXPECT_EQ(ReusePlan("SELECT name::char(1) FROM a", "SELECT name::char(2) FROM a"), "pinned");
  EXPECT_EQ(ReusePlan("SELECT - 1", "SELECT - 2"), "pinned");
  EXPECT_EQ(ReusePlan("SELECT id + 1 FROM a GROUP BY id + 1", "SELECT id + 1 FROM a GROUP BY id + 2"),
            "pinned");
  EXPECT_EQ(ReusePlan("SELECT sum(id + 1), sum(id + 1) FROM a", "SELECT sum(id + 1), sum(id + 2) FROM a"),
            "pinned");
  EXPECT_EQ(ReusePlan("SELECT id FROM a WHERE id = 1 ORDER BY 1", "SELECT id FROM a WHERE id = 2 ORDER BY 1"),
            "2::integer;");
}

TEST_F(BinderTest, ReportsConstantsThatDependOnTheSession) {
  EXPECT_TRUE(Bind("SELECT 1 FROM a WHERE sold_at < '2024-01-01'").has_session_constants);
  EXPECT_TRUE(Bind("SELECT date 'today'").has_session_constants);
  EXPECT_FALSE(Bind("SELECT date '2024-01-01', interval '1 day', now()").has_session_constants);
}

TEST_F(BinderTest, GivesSubqueriesTheirOuterColumns) {
  const BoundQuery& query = *Bind("SELECT (SELECT (SELECT a.price + b.id) FROM b) FROM a").query;
  const BoundQuery& middle = *query.outputs[0].expression->subquery;
  const ColumnId price = query.from->first_column + 2;
  EXPECT_THAT(middle.outer_columns, ElementsAre(price));
  EXPECT_THAT(middle.outputs[0].expression->subquery->outer_columns,
              ElementsAre(price, middle.from->first_column));
}

TEST_F(BinderTest, RewritesClausesAfterGrouping) {
  const BoundQuery& query = *Bind("SELECT name, count(*), count(*) FROM a GROUP BY id").query;
  EXPECT_EQ(query.group_keys.size(), 2);
  ASSERT_EQ(query.aggregates.size(), 1);
  EXPECT_EQ(query.outputs[2].expression->index, query.aggregates[0].column);
}

TEST_F(BinderTest, ReportsTheStrongestLockOfEachTable) {
  const BoundStatement& statement = Bind("UPDATE a SET id = (SELECT a.id FROM a, b FOR SHARE OF b)");
  ASSERT_EQ(statement.relations.size(), 2);
  EXPECT_EQ(statement.relations[0].lock_mode, 3);
  EXPECT_EQ(statement.relations[1].lock_mode, 2);
}

TEST_F(BinderTest, RestrictsStandaloneExpressions) {
  const Table* table = context_.catalog->FindTable("", "a", kSearchPath);
  const auto get_state = [&](std::string_view text, ExpressionUsage usage) {
    return GetSqlState([&] {
      BindExpression(text, {usage, table}, context_, *MakeExpressionStatement(table, context_));
    });
  };
  EXPECT_EQ(get_state("lower(a.name)", ExpressionUsage::kIndexKey), "00000");
  EXPECT_EQ(get_state("sold_at::date", ExpressionUsage::kIndexKey), "42P17");
  EXPECT_EQ(get_state("id", ExpressionUsage::kCheck), "42804");
  EXPECT_EQ(get_state("EXISTS (SELECT)", ExpressionUsage::kCheck), "0A000");
  EXPECT_EQ(get_state("id", ExpressionUsage::kDefault), "0A000");
}

TEST_F(BinderTest, BindsStatementsAtTheLimits) {
  EXPECT_EQ(GetBindState("SELECT " + Repeat("(1+", 1000) + "1" + Repeat(")", 1000)), "00000");
  EXPECT_EQ(GetBindState("SELECT 1 FROM a WHERE id IN (0" + Repeat(",1", 100'000) + ")"), "00000");
  EXPECT_EQ(GetBindState("INSERT INTO b VALUES (0, 0)" + Repeat(",(1, DEFAULT)", 100'000)), "00000");
  // Repeating each operand would make this tree exponentially large.
  EXPECT_EQ(GetBindState("SELECT " + Repeat("(", 200) + "true" + Repeat(" BETWEEN false AND true)", 200)),
            "00000");
  EXPECT_EQ(GetBindState("SELECT 1" + Repeat(",1", 2000)), "54011");
}

}  // namespace
}  // namespace tusker::sql
