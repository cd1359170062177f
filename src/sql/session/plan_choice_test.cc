#include "common/units.h"
#include "io/fiber.h"
#include "sql/session/testing/sql_fixture.h"

namespace tusker::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

class PlanChoiceTest : public SqlFixture {
 protected:
  PlanChoiceTest() {
    Execute(R"(
      CREATE TABLE sections (id int PRIMARY KEY, name text);
      CREATE TABLE seats (section_id int, number smallint, status text NOT NULL, code varchar(20), price int,
                          PRIMARY KEY (section_id, number));
      CREATE INDEX free_seats ON seats (section_id, number) WHERE status = 'free';
      CREATE INDEX seat_codes ON seats (code DESC);
      CREATE INDEX section_names ON sections (lower(name));
      INSERT INTO sections SELECT n, 'S' || n FROM generate_series(1, 400) n;
      INSERT INTO seats SELECT s, n, CASE WHEN n > 45 THEN 'free' ELSE 'sold' END, s || '-' || n, n
        FROM generate_series(1, 400) s, generate_series(1, 50) n;
      ANALYZE)");
  }
};

TEST_F(PlanChoiceTest, UsesIndexRanges) {
  EXPECT_THAT(Explain("SELECT * FROM seats WHERE section_id = 5::int8 AND number BETWEEN 2 AND 4"),
              testing::AllOf(HasSubstr("Index Scan using seats_pkey"), Not(HasSubstr("Filter"))));
  EXPECT_THAT(Explain("SELECT number FROM seats WHERE code = ANY ('{1-1,2-2}'::text[])"),
              HasSubstr("Index Only Scan using seat_codes"));
  EXPECT_THAT(Explain("SELECT * FROM seats WHERE code LIKE '17-4%'"), HasSubstr("using seat_codes"));
  EXPECT_EQ(Query("SELECT count(*) FROM seats WHERE code LIKE '17-4%'"), "11");
  EXPECT_THAT(Explain("SELECT * FROM sections WHERE lower(name) = 's7'"), HasSubstr("using section_names"));
}

TEST_F(PlanChoiceTest, ComparesLocalTimesWithTimestamptzThroughAnIndex) {
  Execute(R"(SET TIME ZONE 'Europe/Berlin';
    CREATE TABLE times (local timestamp PRIMARY KEY, day date);
    CREATE INDEX ON times (day);
    INSERT INTO times SELECT t, t FROM generate_series(timestamp '2024-03-01', '2024-11-01', '30 minutes') t)");
  for (const std::string column : {"local", "day"}) {
    EXPECT_THAT(Explain("SELECT FROM times WHERE " + column + " > now()"), HasSubstr("Index Cond"));
    for (const std::string condition : {"= '2024-03-31 01:00Z'", "< '2024-03-31 01:15Z'",
                                        ">= '2024-10-27 00:30Z'", "= '2024-06-01'", "< 'infinity'"}) {
      const std::string test = column + condition + "::timestamptz";
      EXPECT_EQ(Query("SELECT count(*) FROM times WHERE " + test),
                Query("SELECT count(*) FILTER (WHERE " + test + ") FROM times"));
    }
  }
}

TEST_F(PlanChoiceTest, UnitesTheRangesOfAnOr) {
  constexpr std::string_view kQuery =
      "SELECT count(*) FROM seats WHERE section_id = 3 OR code IN ('3-1', '4-1')";
  EXPECT_THAT(Explain(kQuery), Not(HasSubstr("Seq Scan")));
  EXPECT_EQ(Query(kQuery), "51");
}

TEST_F(PlanChoiceTest, UsesAPartialIndexOnlyForItsLiteral) {
  EXPECT_THAT(Explain("SELECT number FROM seats WHERE section_id = 5 AND status = 'free'"),
              HasSubstr("Index Only Scan using free_seats"));
  EXPECT_EQ(Query("SELECT count(*) FROM seats WHERE section_id = 5 AND status = 'free'"), "5");
  EXPECT_EQ(Query("SELECT count(*) FROM seats WHERE section_id = 5 AND status = 'sold'"), "45");
}

TEST_F(PlanChoiceTest, PlansBothCasesOfAnOptionalCondition) {
  Execute(
      "PREPARE q(int, text) AS SELECT count(*) FROM seats WHERE ($1 IS NULL OR section_id = $1) AND ($2 IS "
      "NULL OR code = $2)");
  EXPECT_THAT(Explain("EXECUTE q(1, '')"),
              testing::AllOf(HasSubstr("using seats_pkey"), HasSubstr("using seat_codes")));
  EXPECT_EQ(Query("EXECUTE q(NULL, NULL)"), "20000");
  EXPECT_EQ(Query("EXECUTE q(3, NULL)"), "50");
  EXPECT_EQ(Query("EXECUTE q(NULL, '3-1')"), "1");
  EXPECT_EQ(Query("EXECUTE q(4, '3-1')"), "0");
}

TEST_F(PlanChoiceTest, PushesKeysIntoAGroupedView) {
  Execute("CREATE VIEW totals AS SELECT section_id, sum(price) AS total FROM seats GROUP BY 1");
  for (const std::string_view query :
       {"SELECT total FROM sections LEFT JOIN totals ON section_id = id WHERE id = 7",
        "SELECT (SELECT total FROM totals WHERE section_id = id) FROM sections WHERE id = 7"}) {
    EXPECT_THAT(Explain(query), HasSubstr("Index Scan using seats_pkey"));
    EXPECT_EQ(Query(query), "1275");
  }
}

TEST_F(PlanChoiceTest, LooksUpAFewRowsInAUnion) {
  constexpr std::string_view kQuery =
      "SELECT count(*) FROM sections s JOIN (SELECT section_id FROM seats UNION ALL SELECT id FROM sections) "
      "u "
      "ON u.section_id = s.id WHERE s.id < 4";
  EXPECT_THAT(Explain(kQuery), Not(HasSubstr("Seq Scan on seats")));
  EXPECT_EQ(Query(kQuery), "153");
}

TEST_F(PlanChoiceTest, PrefersTheSelectiveIndexWithoutStatistics) {
  Execute(R"(CREATE TABLE orders (id int PRIMARY KEY, status text, customer int, total int);
    CREATE INDEX by_status ON orders (status);
    CREATE INDEX by_customer ON orders (customer);
    CREATE INDEX by_status_again ON orders (status);
    INSERT INTO orders SELECT n, CASE WHEN n % 5000 = 0 THEN 'open' ELSE 'done' END, n % 200, n FROM generate_series(1, 20000) n)");
  EXPECT_THAT(Explain("SELECT total FROM orders WHERE status = 'done' AND customer = 7"),
              HasSubstr("by_customer"));
  EXPECT_THAT(Explain("SELECT total FROM orders WHERE status = 'open' AND customer = 7"),
              HasSubstr("by_status"));
}

TEST_F(PlanChoiceTest, DescribesOneRelationLikeAll) {
  for (const std::string name : {"seats", "free_seats", "pg_class"}) {
    for (const std::string source :
         {"pg_class WHERE oid", "pg_attribute WHERE attrelid", "pg_index WHERE indrelid",
          "pg_index WHERE indexrelid", "pg_constraint WHERE conrelid"}) {
      const std::string query = "SELECT count(*) FROM " + source;
      const std::string relation = " = '" + name + "'::regclass";
      EXPECT_EQ(Query(query + relation), Query(query + "::text::oid" + relation)) << query << relation;
    }
  }
}

TEST_F(PlanChoiceTest, UsesIndexOrder) {
  EXPECT_THAT(Explain("SELECT * FROM seats ORDER BY section_id DESC, number DESC LIMIT 3"),
              Not(HasSubstr("Sort")));
  EXPECT_THAT(Explain("SELECT min(code), max(section_id) FROM seats"), HasSubstr("Limit"));
  EXPECT_EQ(Query("SELECT section_id, number FROM seats WHERE section_id IN (7, 9) AND number IN (2, 1) "
                  "ORDER BY 1 DESC, 2 DESC"),
            "9|2\n9|1\n7|2\n7|1");
}

TEST_F(PlanChoiceTest, SortsIncrementallyUnderALimit) {
  constexpr std::string_view kQuery =
      "SELECT code FROM seats ORDER BY section_id, price DESC OFFSET 49 LIMIT 2";
  EXPECT_THAT(Explain(kQuery), HasSubstr("Incremental Sort"));
  EXPECT_EQ(Query(kQuery), "1-1\n2-50");
}

TEST_F(PlanChoiceTest, StreamsAWindowInIndexOrder) {
  constexpr std::string_view kQuery =
      "SELECT sum(id) OVER (ORDER BY id), lead(id) OVER (ORDER BY id) FROM sections ORDER BY id LIMIT 2";
  EXPECT_THAT(Explain(kQuery), Not(HasSubstr("Sort")));
  EXPECT_EQ(Query(kQuery), "1|2\n3|3");
}

TEST_F(PlanChoiceTest, RemovesAnUnusedOuterJoin) {
  EXPECT_THAT(Explain("SELECT code FROM seats LEFT JOIN sections ON id = section_id"),
              Not(HasSubstr("sections")));
}

TEST_F(PlanChoiceTest, HashesACorrelatedSubqueryWithoutAnIndex) {
  constexpr std::string_view kQuery =
      "SELECT sum((SELECT count(*) FROM seats WHERE price = id AND section_id + 0 > id)) FROM sections";
  EXPECT_THAT(Explain(kQuery), HasSubstr("Hash Cond"));
  EXPECT_EQ(Query(kQuery), "18725");
}

TEST_F(PlanChoiceTest, ChoosesTheJoinMethodBySize) {
  EXPECT_THAT(Explain("SELECT * FROM seats JOIN sections ON id = section_id WHERE code = '3-3'"),
              HasSubstr("Nested Loop"));
  EXPECT_THAT(Explain("SELECT count(*) FROM seats JOIN sections ON id = price"), HasSubstr("Hash Join"));
}

TEST_F(PlanChoiceTest, EstimatesARangePastTheStatistics) {
  Execute(
      "INSERT INTO seats SELECT n, 1, 'sold' FROM generate_series(401, 20000) n;"
      "INSERT INTO sections SELECT generate_series(401, 20000)");
  constexpr std::string_view kQuery =
      "SELECT count(n) FROM sections LEFT JOIN (SELECT section_id, count(*) n FROM seats WHERE section_id > "
      "400 GROUP BY 1) s ON section_id = id WHERE id > 400";
  EXPECT_THAT(Explain(kQuery), Not(HasSubstr("Nested Loop")));
  EXPECT_EQ(Query(kQuery), "19600");
}

TEST_F(PlanChoiceTest, DrivesAnUpdateFromItsSubquery) {
  EXPECT_THAT(
      Explain("UPDATE seats SET status = 'held' WHERE (section_id, number) IN (SELECT section_id, number "
              "FROM seats WHERE section_id = 4 AND status = 'free' ORDER BY number LIMIT 2 FOR UPDATE SKIP "
              "LOCKED)"),
      testing::AllOf(Not(HasSubstr("Seq Scan")), Not(HasSubstr("Sort")), Not(HasSubstr("Semi"))));
}

TEST_F(PlanChoiceTest, ExpressionIndexRequiresIdenticalConstants) {
  Execute("CREATE INDEX angles ON sections (atan2('0', id - 2)); ANALYZE sections");
  EXPECT_THAT(Explain("SELECT * FROM sections WHERE atan2('0', id - 2) = pi()"), HasSubstr("angles"));
  EXPECT_EQ(Query("SELECT count(*) FROM sections WHERE atan2('0', id - 2) = pi()"), "1");
  EXPECT_EQ(Query("SELECT count(*) FROM sections WHERE atan2('-0', id - 2) = pi()"), "0");
}

TEST_F(PlanChoiceTest, PlansAgainAfterGrowth) {
  Execute(
      "CREATE TABLE orders (section_id int); PREPARE q AS SELECT count(*) FROM orders JOIN seats ON "
      "seats.section_id = orders.section_id AND number = 1");
  EXPECT_THAT(Explain("EXECUTE q"), HasSubstr("Nested Loop"));
  Execute("INSERT INTO orders SELECT n FROM generate_series(1, 50000) n");
  io::SleepFor(2 * kMillisecond);  // The minimum interval between checks of a table's size.
  EXPECT_THAT(Explain("EXECUTE q"), HasSubstr("Hash Join"));
}

TEST_F(PlanChoiceTest, ExplainAnalyzeCountsRows) {
  EXPECT_THAT(Query("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) SELECT * FROM seats WHERE section_id = 1"),
              HasSubstr("(actual rows=50 loops=1)"));
}

}  // namespace
}  // namespace tusker::sql
