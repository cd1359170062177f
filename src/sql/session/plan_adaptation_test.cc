// Cached plans under changing parameters and data. EXPLAIN EXECUTE shows the plan that the cache would run.
#include <fmt/core.h>

#include "sql/session/testing/sql_fixture.h"

namespace tusker::sql {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class PlanAdaptationTest : public SqlFixture, public testing::WithParamInterface<bool> {
 protected:
  PlanAdaptationTest() {
    Execute(R"(
      CREATE TABLE seats (id int PRIMARY KEY, event_id int, status text, cart_id int, rank int, code text);
      INSERT INTO seats SELECT n, n / 10000, 'free', NULL, n, 'S' || n FROM generate_series(0, 39999) n)");
    if (GetParam()) Execute("ANALYZE");
  }

  std::string ExplainAnalyze(std::string_view text) {
    return Query(fmt::format("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) {}", text));
  }
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAnalyze, PlanAdaptationTest, testing::Bool());

TEST_P(PlanAdaptationTest, PrefersTheIndexThatStaysSelective) {
  Execute(R"(CREATE INDEX by_status ON seats (status); CREATE INDEX by_cart ON seats (cart_id);
    PREPARE cart AS SELECT * FROM seats WHERE cart_id = $1 AND status = 'held')");
  EXPECT_THAT(Explain("EXECUTE cart(1)"), HasSubstr("by_cart"));
}

TEST_P(PlanAdaptationTest, PlansAgainAfterOneExecutionOnChangedData) {
  Execute(R"(CREATE INDEX by_status ON seats (status); CREATE INDEX by_rank ON seats (rank);
    PREPARE held AS SELECT count(code) FROM seats WHERE rank < $1 AND status = 'held')");
  EXPECT_THAT(Explain("EXECUTE held(200)"), HasSubstr("by_status"));
  Execute("UPDATE seats SET status = 'held'");
  EXPECT_EQ(Query("EXECUTE held(200)"), "200");
  EXPECT_THAT(Explain("EXECUTE held(200)"), HasSubstr("by_rank"));
}

TEST_P(PlanAdaptationTest, KeepsAPlanForEachSelectivity) {
  Execute(R"(CREATE INDEX by_rank ON seats (rank);
    PREPARE ranges AS SELECT count(code) FROM seats WHERE rank < $1 AND id < $2)");
  EXPECT_EQ(Query("EXECUTE ranges(5, 50000)"), "5");
  EXPECT_EQ(Query("EXECUTE ranges(50000, 6)"), "6");
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(Explain("EXECUTE ranges(50000, 7)"), HasSubstr("seats_pkey"));
    EXPECT_THAT(Explain("EXECUTE ranges(7, 50000)"), HasSubstr("by_rank"));
  }
}

TEST_P(PlanAdaptationTest, MergesPlansWithTheSameOperators) {
  Execute("PREPARE prefix AS SELECT count(code) FROM seats WHERE id < $1");
  const std::string first_plan = Query("EXPLAIN EXECUTE prefix(30000)");
  const std::string second_plan = Query("EXPLAIN EXECUTE prefix(5)");
  EXPECT_NE(first_plan, second_plan);
  EXPECT_EQ(Query("EXPLAIN EXECUTE prefix(30000)"), second_plan);
  EXPECT_EQ(Query("EXPLAIN EXECUTE prefix(900)"), second_plan);
}

TEST_P(PlanAdaptationTest, LearnsThatMatchingRowsComeLast) {
  Execute(R"(CREATE INDEX by_rank ON seats (rank); CREATE INDEX by_event ON seats (event_id);
    PREPARE best AS SELECT code FROM seats WHERE event_id = $1 ORDER BY rank LIMIT 1)");
  EXPECT_THAT(Explain("EXECUTE best(3)"), HasSubstr("by_rank"));
  for (int round = 0; round < 2; ++round) EXPECT_EQ(Query("EXECUTE best(3)"), "S30000");
  EXPECT_THAT(Explain("EXECUTE best(3)"), Not(HasSubstr("by_rank")));
}

TEST_P(PlanAdaptationTest, AvoidsAFilterThatSeemsToAcceptEveryRow) {
  Execute(R"(CREATE INDEX by_status ON seats (status); UPDATE seats SET status = 'sold' WHERE id < 3000;
    PREPARE claim AS SELECT code FROM seats WHERE status = 'free' ORDER BY id LIMIT 2)");
  EXPECT_THAT(Explain("EXECUTE claim"), HasSubstr("by_status"));
}

TEST_P(PlanAdaptationTest, SamplesColumnsForAnExpensiveJoin) {
  Execute("UPDATE seats SET cart_id = id");
  EXPECT_THAT(Explain("SELECT b.code FROM seats a JOIN seats b ON b.id = a.rank WHERE a.cart_id IS NULL"),
              HasSubstr("Nested Loop"));
  // A schema change discards the sample, which otherwise lives for some seconds.
  Execute("UPDATE seats SET cart_id = NULL; COMMENT ON TABLE seats IS 'emptied'");
  EXPECT_THAT(Explain("SELECT b.code FROM seats a JOIN seats b ON b.id = a.rank WHERE a.cart_id IS NULL"),
              HasSubstr("Hash Join"));
}

TEST_P(PlanAdaptationTest, StopsEarlyInTheSelectiveIndex) {
  Execute(R"(CREATE INDEX claims ON seats (event_id, status, id); CREATE INDEX by_code ON seats (lower(code));
    CREATE INDEX by_status ON seats (status, rank);
    PREPARE claim AS SELECT code FROM seats WHERE event_id = $1 AND status = 'free' ORDER BY id LIMIT 4 FOR UPDATE)");
  EXPECT_THAT(Explain("EXECUTE claim(3)"), HasSubstr("claims"));
  EXPECT_THAT(Explain("SELECT * FROM seats WHERE event_id = 3 AND status = 'free' LIMIT 4"),
              HasSubstr("claims"));
  EXPECT_THAT(Explain("SELECT * FROM seats WHERE lower(code) = 's5' ORDER BY id DESC LIMIT 1"),
              HasSubstr("by_code"));
  EXPECT_THAT(Explain("SELECT * FROM seats WHERE status IN ('held', 'sold') ORDER BY id LIMIT 9"),
              HasSubstr("by_status"));
}

TEST_P(PlanAdaptationTest, GuardsAPartialIndex) {
  Execute(R"(UPDATE seats SET status = 'held' WHERE id < 3; UPDATE seats SET status = NULL WHERE id = 3;
    CREATE INDEX taken ON seats (rank) WHERE status IN ('held', 'sold');
    CREATE INDEX high_ranks ON seats (code) WHERE rank > 39990;
    PREPARE by_value AS SELECT count(*) FROM seats WHERE status = $1;
    PREPARE by_array AS SELECT count(*) FROM seats WHERE status = ANY ($1);
    PREPARE by_bound AS SELECT count(*) FROM seats WHERE rank >= $1)");
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(Explain("EXECUTE by_value('held')"), HasSubstr("taken"));
    EXPECT_EQ(Query("EXECUTE by_value('free')"), "39996");
    EXPECT_EQ(Query("EXECUTE by_value('held')"), "3");
    EXPECT_EQ(Query("EXECUTE by_value('sold')"), "0");
    EXPECT_EQ(Query("EXECUTE by_value(NULL)"), "0");
    EXPECT_THAT(Explain("EXECUTE by_array('{held,NULL}')"), HasSubstr("taken"));
    EXPECT_EQ(Query("EXECUTE by_array('{held,free}')"), "39999");
    EXPECT_THAT(Explain("EXECUTE by_bound(39991)"), HasSubstr("high_ranks"));
    EXPECT_EQ(Query("EXECUTE by_bound(39990)"), "10");
    EXPECT_EQ(Query("SELECT count(*) FROM seats WHERE rank >= 39991"), "9");
    EXPECT_EQ(Query("SELECT count(*) FROM seats WHERE rank >= 39990"), "10");
  }
}

TEST_P(PlanAdaptationTest, StartsARowComparisonAtItsKey) {
  Execute("CREATE INDEX pages ON seats (event_id, status, id)");
  EXPECT_EQ(Query("SELECT id FROM seats WHERE (event_id, status, id) > (2, 'free', 29998) ORDER BY event_id, "
                  "status, id LIMIT 2"),
            "29999\n30000");
  EXPECT_THAT(Explain("SELECT id FROM seats WHERE (event_id, status, id) > (3, 'free', 39990)"),
              testing::ContainsRegex("Index Cond: [^\n]*39990"));
}

TEST_P(PlanAdaptationTest, SkipsEmptyCombinationsOfLists) {
  Execute(R"(CREATE TABLE pairs (a int, b int, c int, PRIMARY KEY (a, b, c));
    CREATE UNIQUE INDEX ON pairs (b DESC, c);
    INSERT INTO pairs SELECT n / 40, n % 97, n FROM generate_series(0, 19999) n)");
  const auto make_array = [&](int step, int count) {
    return "'" + Query(fmt::format("SELECT array_agg(n * {}) FROM generate_series(0, {}) n", step, count)) +
           "'";
  };
  for (const std::string& condition :
       {fmt::format("a = ANY ({}) AND b = ANY ({})", make_array(40, 14), make_array(7, 14)),
        fmt::format("a = ANY ({}) AND b = ANY ({}) AND c > 8010", make_array(40, 11), make_array(5, 11)),
        fmt::format("b = ANY ({}) AND c = ANY ({})", make_array(3, 20), make_array(98, 20))}) {
    for (const std::string_view order : {"a, b", "a DESC, b DESC", "b, c DESC"}) {
      const std::string query = fmt::format("SELECT * FROM pairs WHERE {} ORDER BY {}", condition, order);
      EXPECT_THAT(Explain(query), HasSubstr("Index Cond"));
      EXPECT_EQ(Query(query),
                Query(fmt::format("SELECT * FROM pairs WHERE coalesce({}) ORDER BY {}", condition, order)));
    }
  }
}

TEST_P(PlanAdaptationTest, PushesConditionsAndLimitsDown) {
  Execute("CREATE INDEX ON seats (rank)");
  for (const std::string_view query :
       {"SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY rank) FROM seats) s WHERE rank = 7",
        "SELECT * FROM (SELECT DISTINCT ON (rank) * FROM seats ORDER BY rank, code) s WHERE rank = 7",
        "SELECT * FROM (TABLE seats UNION ALL TABLE seats) s ORDER BY rank DESC OFFSET 1 LIMIT 3",
        "SELECT * FROM seats a FULL JOIN seats b USING (rank) WHERE b.id = 5",
        "SELECT * FROM seats LEFT JOIN (SELECT rank, count(*) FROM seats GROUP BY 1) c USING (rank) WHERE id "
        "< 3",
        "SELECT * FROM (SELECT * FROM seats ORDER BY rank) s LIMIT 3",
        "SELECT * FROM seats a JOIN seats b USING (rank) WHERE (a.id = 1 AND b.event_id = 0) OR (a.id = 2 "
        "AND b.event_id = 1)",
        "SELECT * FROM seats a LEFT JOIN LATERAL (SELECT b.rank, a.id + b.id FROM seats b) s ON s.rank = "
        "a.rank WHERE a.id < 3"}) {
    EXPECT_THAT(ExplainAnalyze(query),
                AllOf(HasSubstr("Index"), Not(testing::ContainsRegex("rows=[0-9][0-9]"))))
        << query;
  }
  EXPECT_THAT(
      ExplainAnalyze(
          "SELECT * FROM (SELECT code, row_number() OVER (ORDER BY rank) n FROM seats) s WHERE n < 5"),
      Not(testing::ContainsRegex("rows=[0-9]{3}")));
}

}  // namespace
}  // namespace tusker::sql
