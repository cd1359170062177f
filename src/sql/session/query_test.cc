#include "sql/session/testing/sql_fixture.h"

namespace tusker::sql {
namespace {

class QueryTest : public SqlFixture {
 protected:
  QueryTest() {
    Execute(R"(
      CREATE TABLE a (id int PRIMARY KEY, x int, name text);
      CREATE TABLE b (id int PRIMARY KEY, a_id int, y int);
      CREATE INDEX ON b (a_id DESC);
      INSERT INTO a VALUES (1, 10, 'one'), (2, 20, 'two'), (3, NULL, 'three');
      INSERT INTO b VALUES (1, 1, 10), (2, 1, 11), (3, 2, NULL), (4, NULL, 40), (5, 9, 50))");
  }
};

TEST_F(QueryTest, JoinsOfEveryKind) {
  EXPECT_EQ(Query("SELECT a.id, b.id FROM a JOIN b ON b.a_id = a.id ORDER BY 2"), "1|1\n1|2\n2|3");
  EXPECT_EQ(Query("SELECT a.id, b.id FROM a LEFT JOIN b ON b.a_id = a.id AND y > 10 ORDER BY 1"),
            "1|2\n2|NULL\n3|NULL");
  EXPECT_EQ(Query("SELECT a.id, b.id FROM a RIGHT JOIN b ON b.y = a.x ORDER BY 2 LIMIT 2"), "1|1\nNULL|2");
  EXPECT_EQ(Query("SELECT a.id, b.id FROM a FULL JOIN b ON b.a_id = a.id WHERE a.id IS NULL OR b.id IS NULL "
                  "ORDER BY 1, 2"),
            "3|NULL\nNULL|4\nNULL|5");
  EXPECT_EQ(Query("SELECT count(*) FROM a, b WHERE a.x < b.y"), "5");
}

TEST_F(QueryTest, OuterJoinPadsTheExpressionsOfASubquery) {
  EXPECT_EQ(
      Query("SELECT s.c FROM a LEFT JOIN (SELECT a_id, 7 AS c FROM b) s ON s.a_id = a.id WHERE a.id = 3"),
      "NULL");
}

TEST_F(QueryTest, SubqueriesFollowThreeValuedLogic) {
  EXPECT_EQ(Query("SELECT id FROM a WHERE id IN (SELECT a_id FROM b) ORDER BY 1"), "1\n2");
  EXPECT_EQ(Query("SELECT count(*) FROM a WHERE id NOT IN (SELECT a_id FROM b)"), "0");
  EXPECT_EQ(Query("SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE a_id = a.id)"), "3");
  EXPECT_EQ(Query("SELECT x IN (SELECT y FROM b), x > ALL (SELECT y FROM b WHERE false) FROM a ORDER BY id"),
            "t|t\nNULL|t\nNULL|t");
  EXPECT_EQ(Query("SELECT (id, x) IN (SELECT a_id, y FROM b WHERE id < 4) FROM a ORDER BY id"), "t\nNULL\nf");
  EXPECT_EQ(Query("SELECT (SELECT max(y) FROM b WHERE a_id = a.id) FROM a ORDER BY id"), "11\nNULL\nNULL");
  EXPECT_EQ(Query("SELECT (SELECT y FROM b WHERE a_id = a.id) FROM a"), "ERROR 21000");
  EXPECT_EQ(Query("SELECT ARRAY(SELECT id FROM b WHERE a_id = a.id ORDER BY id DESC) FROM a ORDER BY id"),
            "{2,1}\n{3}\n{}");
}

TEST_F(QueryTest, PlainComparisonsGuardCasts) {
  Execute("CREATE TABLE settings (kind int, value text); INSERT INTO settings VALUES (0, 'on'), (1, '10')");
  EXPECT_EQ(Query("SELECT count(*) FROM settings WHERE value::int > 5 AND kind = 1"), "1");
  EXPECT_EQ(Query("SELECT (SELECT count(*) FROM settings WHERE value::int = x AND value::int > 5 AND kind = "
                  "id) FROM a ORDER BY id"),
            "1\n0\n0");
}

TEST_F(QueryTest, Aggregates) {
  EXPECT_EQ(Query("SELECT a_id, count(*), sum(y) FROM b GROUP BY 1 HAVING count(*) > 1"), "1|2|21");
  EXPECT_EQ(Query("SELECT count(DISTINCT a_id), count(*) FILTER (WHERE y > 10), "
                  "string_agg(id::text, ',' ORDER BY y DESC) FROM b"),
            "3|3|3,5,4,2,1");
  EXPECT_EQ(Query("SELECT min(a_id), max(a_id), max(id) FROM b"), "1|9|5");
  EXPECT_EQ(Query("SELECT count(*), max(x) FROM a WHERE id > 5"), "0|NULL");
}

TEST_F(QueryTest, SetOperations) {
  EXPECT_EQ(Query("SELECT a_id FROM b UNION SELECT id FROM a ORDER BY 1"), "1\n2\n3\n9\nNULL");
  EXPECT_EQ(Query("SELECT a_id FROM b INTERSECT SELECT id FROM a ORDER BY 1"), "1\n2");
  EXPECT_EQ(Query("SELECT a_id FROM b EXCEPT ALL SELECT id FROM a ORDER BY 1"), "1\n9\nNULL");
  EXPECT_EQ(Query("SELECT a_id FROM b INTERSECT ALL VALUES (1), (1), (1), (NULL::int) ORDER BY 1"),
            "1\n1\nNULL");
}

TEST_F(QueryTest, DistinctAndLimit) {
  EXPECT_EQ(Query("SELECT DISTINCT ON (a_id) id FROM b ORDER BY a_id, y DESC"), "2\n3\n5\n4");
  EXPECT_EQ(Query("SELECT DISTINCT a_id FROM b ORDER BY 1 DESC OFFSET 1 LIMIT 2"), "9\n2");
  EXPECT_EQ(Query("SELECT a_id FROM b ORDER BY a_id FETCH FIRST 1 ROW WITH TIES"), "1\n1");
  EXPECT_EQ(Query("SELECT 1 LIMIT -1"), "ERROR 2201W");
}

TEST_F(QueryTest, LateralAndSetReturningFunctions) {
  EXPECT_EQ(Query("SELECT a.id, s.y FROM a, LATERAL (SELECT y FROM b WHERE a_id = a.id ORDER BY y LIMIT 1) s "
                  "ORDER BY 1"),
            "1|10\n2|NULL");
  EXPECT_EQ(Query("SELECT generate_series(1, id), unnest(ARRAY[name]) FROM a WHERE id = 2"), "1|two\n2|NULL");
}

TEST_F(QueryTest, LateralReferenceInsideAFullJoin) {
  EXPECT_EQ(Query("SELECT count(s.y) FROM a, LATERAL (SELECT c.y FROM (a d LEFT JOIN b c ON c.a_id = d.id "
                  "AND c.id <= a.id) FULL JOIN a e ON e.id = d.id) s"),
            "5");
}

TEST_F(QueryTest, VolatileFunctionInFromRunsOnce) {
  Execute("CREATE SEQUENCE s");
  EXPECT_EQ(Query("SELECT max(n) FROM (VALUES (1), (2)) v LEFT JOIN nextval('s') n ON true"), "1");
  EXPECT_EQ(Query("SELECT max(n) FROM (VALUES (1), (2)) v(k), LATERAL (SELECT n + k AS n FROM nextval('s') n "
                  "LIMIT 1) l"),
            "4");
}

TEST_F(QueryTest, RecursiveCtes) {
  EXPECT_EQ(Query("WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 3"),
            "1\n2\n3");
  EXPECT_EQ(Query("WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n % 3 + 1 FROM r) SELECT sum(n) FROM r"),
            "6");
  EXPECT_EQ(Query("SELECT (WITH c AS MATERIALIZED (SELECT a.id AS n) SELECT c.n + d.n FROM c, c d) FROM a "
                  "ORDER BY 1"),
            "2\n4\n6");
}

TEST_F(QueryTest, WindowFunctions) {
  EXPECT_EQ(Query("SELECT rank() OVER w, sum(id) OVER w, lag(id) OVER (ORDER BY id) FROM b "
                  "WINDOW w AS (ORDER BY a_id) ORDER BY id"),
            "1|3|NULL\n1|3|1\n3|6|2\n5|15|3\n4|11|4");
  EXPECT_EQ(
      Query("SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW), "
            "count(*) OVER (ORDER BY y DESC RANGE BETWEEN 10 PRECEDING AND CURRENT ROW) FROM b ORDER BY id"),
      "2|2\n4|1\n6|1\n8|2\n4|1");
}

TEST_F(QueryTest, SlidingSumHasTheScaleOfItsFrame) {
  EXPECT_EQ(Query("SELECT sum(v) OVER (ROWS 1 PRECEDING) FROM (VALUES (1.5), (2.5), (1.25), (1), (2), "
                  "(NULL), (NULL), ('NaN'), (3), (4)) t(v)"),
            "1.5\n4.0\n3.75\n2.25\n3\n2\nNULL\nNaN\nNaN\n7");
}

TEST_F(QueryTest, Modifications) {
  EXPECT_EQ(Query("UPDATE a SET x = y FROM b WHERE a_id = a.id AND a.id = 1"), "UPDATE 1");
  EXPECT_EQ(Query("UPDATE a SET id = id + 10, x = id WHERE id > 1 RETURNING id, x"), "12|2\n13|3");
  EXPECT_EQ(Query("INSERT INTO a VALUES (12, 5, 'new') ON CONFLICT (id) DO UPDATE SET x = a.x + excluded.x "
                  "RETURNING *"),
            "12|7|two");
  EXPECT_EQ(Query("INSERT INTO a VALUES (12), (14) ON CONFLICT DO NOTHING"), "INSERT 0 1");
  EXPECT_EQ(Query("DELETE FROM b USING a WHERE a.id = a_id"), "DELETE 2");
  EXPECT_EQ(Query("WITH d AS (DELETE FROM b RETURNING id), i AS (INSERT INTO a SELECT id + 100 FROM d) "
                  "SELECT count(*) FROM b"),
            "3");
  EXPECT_EQ(Query("SELECT count(*), (SELECT count(*) FROM b) FROM a"), "7|0");
}

TEST_F(QueryTest, SkipLockedCountsOnlyTheRowsThatItLocks) {
  constexpr std::string_view kClaim =
      "UPDATE b SET y = 0 WHERE id IN (SELECT id FROM b WHERE y > 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP "
      "LOCKED) "
      "RETURNING id";
  LocalSession other(database_.GetDatabase());
  Execute("BEGIN");
  EXPECT_EQ(Query(kClaim), "1\n2");
  EXPECT_EQ(RunSql(other, kClaim), "4\n5");
  EXPECT_EQ(RunSql(other, "SELECT FROM b WHERE id = 1 FOR SHARE NOWAIT"), "ERROR 55P03");
}

}  // namespace
}  // namespace tusker::sql
