// Work that grows with the square of the rows is a hang. These tests count steps at two sizes.
#include <fmt/format.h>

#include "common/units.h"
#include "sql/session/testing/sql_fixture.h"

namespace tusker::sql {
namespace {

struct Scenario {
  std::string_view name;
  std::string_view setup;  // Both get the row count as {0}.
  std::string_view measured;
};

constexpr std::string_view kBookings =
    "CREATE TABLE t (minutes int4range, EXCLUDE USING gist (minutes WITH &&));"
    "INSERT INTO t SELECT int4range(n * 10, n * 10 + 5) FROM generate_series(1, {0}) n";

constexpr Scenario kScenarios[] = {
    {"AscendingBookingsAfterDelete", kBookings,
     "BEGIN; DELETE FROM t;"
     "INSERT INTO t SELECT int4range(n * 10, n * 10 + 5) FROM generate_series(1, {0}) n; COMMIT"},
    {"DescendingBookingsAfterDelete", kBookings,
     "BEGIN; DELETE FROM t;"
     "INSERT INTO t SELECT int4range(n * 10, n * 10 + 5) FROM generate_series({0}, 1, -1) n; COMMIT"},
    {"DescendingBookingsWithLongKeys",
     "CREATE EXTENSION IF NOT EXISTS btree_gist;"
     "CREATE TABLE t (hall text, minutes int4range, EXCLUDE USING gist (hall WITH =, minutes WITH &&));"
     "INSERT INTO t SELECT repeat('h', 150), int4range(n, n + 1) FROM generate_series(1, {0}) n",
     "BEGIN; DELETE FROM t;"
     "INSERT INTO t SELECT repeat('h', 150), int4range(n, n + 1) FROM generate_series({0}, 1, -1) n; COMMIT"},
    {"DescendingBookingsOfAlternatingHalls",
     "CREATE EXTENSION IF NOT EXISTS btree_gist;"
     "CREATE TABLE t (hall int, minutes int4range, EXCLUDE USING gist (hall WITH =, minutes WITH &&));"
     "INSERT INTO t SELECT n % 6, int4range(n, n + 1) FROM generate_series(1, 3 * {0}) n",
     "BEGIN; DELETE FROM t;"
     "INSERT INTO t SELECT n % 6, int4range(n, n + 1) FROM generate_series(3 * {0}, 1, -1) n; COMMIT"},
    {"LookupsByCtid", "CREATE TABLE t AS SELECT generate_series(1, {0}) AS id",
     "BEGIN; DO $$DECLARE version tid; BEGIN FOR version IN SELECT ctid FROM t LOOP "
     "DELETE FROM t WHERE ctid = version; END LOOP; END$$; COMMIT"},
    {"DeferredKeyWithPlaceholder", "CREATE TABLE t (id int, position int UNIQUE INITIALLY DEFERRED)",
     "BEGIN; INSERT INTO t SELECT generate_series(1, {0}), 0; UPDATE t SET position = id; COMMIT"},
    {"DeletedChildrenOfMissingParent",
     "CREATE TABLE t (id int PRIMARY KEY, parent_id int REFERENCES t INITIALLY DEFERRED);"
     "CREATE INDEX ON t (parent_id)",
     "BEGIN; INSERT INTO t SELECT n, -(n % 2) FROM generate_series(1, {0}) n; DELETE FROM t; COMMIT"},
};

class DeletedEntriesTest : public SqlFixture, public testing::WithParamInterface<Scenario> {
 protected:
  int64_t CountPageVisits(int row_count) {
    const auto get_total = [&] {
      const transaction::EngineStatistics statistics = database_.GetEngine().GetEngine().GetStatistics();
      return statistics.page_hit_count + statistics.page_miss_count;
    };
    Execute(fmt::format(fmt::runtime(GetParam().setup), row_count));
    const int64_t initial_count = get_total();
    EXPECT_EQ(Query(fmt::format(fmt::runtime(GetParam().measured), row_count)), "COMMIT");
    const int64_t visit_count = get_total() - initial_count;
    Execute("DROP TABLE t");
    return visit_count;
  }
};

TEST_P(DeletedEntriesTest, PageVisitsGrowWithTheRows) {
  const int64_t small_count = CountPageVisits(2000);
  EXPECT_LT(CountPageVisits(20000), 15 * small_count);
}

INSTANTIATE_TEST_SUITE_P(Checks, DeletedEntriesTest, testing::ValuesIn(kScenarios),
                         [](const auto& info) { return std::string(info.param.name); });

using RecursiveUnionTest = SqlFixture;

TEST_F(RecursiveUnionTest, RowIsSearchedInFewSpilledSets) {
  constexpr int kRowCount = 60000;
  memory::Accountant& accountant = database_.GetEngine().GetAccountant();
  const int64_t cap_bytes = accountant.GetUsedBytes() + 16 * kMiB;
  accountant.SetCap(cap_bytes, cap_bytes);
  EXPECT_EQ(Query(fmt::format("WITH RECURSIVE r(n, padding) AS (SELECT 0, repeat('x', 1000) UNION "
                              "SELECT (n + 1) % {}, padding FROM r) SELECT count(*) FROM r",
                              kRowCount)),
            std::to_string(kRowCount));
  EXPECT_LT(database_.GetDatabase().GetSpillSpace().read_count, 10 * kRowCount);
}

}  // namespace
}  // namespace tusker::sql
