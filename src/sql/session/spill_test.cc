#include <fmt/format.h>

#include "common/units.h"
#include "sql/session/testing/sql_fixture.h"

namespace tusker::sql {
namespace {

// The rows are several times larger than the memory that is free.
class SpillTest : public SqlFixture {
 protected:
  SpillTest() {
    Execute(
        "CREATE VIEW wide AS SELECT n, lpad(n::text, 1000, 'x') AS padding FROM generate_series(1, 40000) n");
    const int64_t cap_bytes = GetAccountant().GetUsedBytes() + 16 * kMiB;
    GetAccountant().SetCap(cap_bytes, cap_bytes);
  }
  // The session may keep one block of its arena.
  ~SpillTest() override { EXPECT_LE(GetAccountant().GetUsedBytes(memory::Consumer::kOperators), 4 * kKiB); }

  memory::Accountant& GetAccountant() { return database_.GetEngine().GetAccountant(); }
};

TEST_F(SpillTest, Sort) {
  EXPECT_EQ(Query("SELECT n FROM wide ORDER BY padding DESC OFFSET 39999"), "10000");
}

TEST_F(SpillTest, Aggregation) {
  EXPECT_EQ(Query("SELECT count(*), sum(c), sum(m) FROM (SELECT count(*) c, min(n) m FROM "
                  "(TABLE wide UNION ALL TABLE wide) u GROUP BY padding) g"),
            "40000|80000|800020000");
  EXPECT_EQ(Query("SELECT count(DISTINCT padding) FROM wide"), "40000");
}

TEST_F(SpillTest, AggregatesThatKeepTheirRows) {
  EXPECT_EQ(
      Query("SELECT sum(cardinality(a)) FROM (SELECT array_agg(padding) a FROM wide GROUP BY n % 500) g"),
      "40000");
}

TEST_F(SpillTest, Joins) {
  EXPECT_EQ(
      Query("SELECT count(*), count(a.n), count(b.n) FROM (SELECT * FROM wide WHERE n % 2 = 0) a FULL JOIN "
            "(SELECT * FROM wide WHERE n % 3 = 0) b ON a.padding = b.padding"),
      "26667|20000|13333");
  EXPECT_EQ(Query("SELECT count(*) FROM wide a WHERE NOT EXISTS (SELECT FROM wide b WHERE b.padding = "
                  "a.padding AND b.n > 10)"),
            "10");
}

TEST_F(SpillTest, JoinWithOneFrequentKey) {
  EXPECT_EQ(Query("SELECT count(*), max(length(a.padding || b.padding)) FROM wide a FULL JOIN wide b "
                  "ON a.n / 39999 = b.n - 1 AND b.n < 3"),
            "79998|2000");
}

TEST_F(SpillTest, CorrelatedSubqueryReadsItsInputOnce) {
  EXPECT_EQ(Query("SELECT count((SELECT padding FROM wide b WHERE b.n = 2 * a.n)) FROM wide a"), "20000");
}

TEST_F(SpillTest, CteAndWindow) {
  EXPECT_EQ(Query("WITH c AS (TABLE wide) SELECT (SELECT count(padding) FROM c), (SELECT max(n) FROM c)"),
            "40000|40000");
  EXPECT_EQ(Query("SELECT count(previous), max(total) FROM (SELECT lag(padding) OVER () previous, "
                  "count(*) OVER () total FROM wide) w"),
            "39999|40000");
}

TEST_F(SpillTest, RecursiveUnion) {
  EXPECT_EQ(Query("WITH RECURSIVE r(n, padding) AS (SELECT 0, repeat('x', 4000) UNION SELECT (n + 1) % 5000, "
                  "padding FROM r) SELECT count(*) FROM r"),
            "5000");
}

TEST_F(SpillTest, ManyHashTablesShareTheCap) {
  std::string query = "SELECT count(*) FROM wide a0";
  for (int index = 1; index <= 12; ++index) {
    query +=
        fmt::format(" FULL JOIN (SELECT * FROM wide LIMIT 1500) a{0} ON a{0}.padding = a0.padding", index);
  }
  EXPECT_EQ(Query(query), "40000");
}

TEST_F(SpillTest, NotIn) {
  EXPECT_EQ(Query("SELECT count(*) FROM wide WHERE padding NOT IN (SELECT padding FROM wide WHERE n > 7)"),
            "7");
}

}  // namespace
}  // namespace tusker::sql
