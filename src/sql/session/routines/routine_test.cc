// What the differential tests cannot show about routines: reruns under contention, restarts, notices and
// limits.
#include <fmt/core.h>

#include <thread>

#include "sql/session/testing/sql_fixture.h"

namespace tusker::sql {
namespace {

using RoutineTest = SqlFixture;

// The function reads the counter without a lock, so a concurrent sale makes the whole call run again.
constexpr std::string_view kSaleSchema = R"(
  CREATE TABLE sections (id int PRIMARY KEY, sold int, ticket_count int);
  CREATE TABLE seats (id int PRIMARY KEY, is_sold bool DEFAULT false);
  CREATE TABLE tickets (number int PRIMARY KEY, seat_id int UNIQUE REFERENCES seats);
  INSERT INTO sections VALUES (1, 0, 0), (2, 0, 0);
  INSERT INTO seats SELECT generate_series(1, 2000);
  CREATE FUNCTION count_ticket() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE sections SET ticket_count = ticket_count + 1 WHERE id = 2; RETURN NULL; END $$;
  CREATE TRIGGER count_ticket AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_ticket();
  CREATE FUNCTION sell() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE seat int; old_sold int := sold FROM sections WHERE id = 1;
    BEGIN
      RAISE NOTICE 'selling';
      SELECT id INTO STRICT seat FROM seats WHERE NOT is_sold ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
      UPDATE seats SET is_sold = true WHERE id = seat;
      BEGIN
        UPDATE sections SET sold = old_sold + 1 WHERE id = 1;
      EXCEPTION WHEN OTHERS THEN RAISE 'a rerun reached a handler: %', SQLERRM;
      END;
      INSERT INTO tickets VALUES (old_sold + 1, seat);
      RETURN seat;
    END $$)";

// The parameter is how many lock waiters may keep their stacks.
class ConcurrentCallTest : public testing::TestWithParam<int> {};

TEST_P(ConcurrentCallTest, NoCallFailsAndEachTakesEffectOnce) {
  constexpr int kThreadCount = 6;
  constexpr int kCallCount = 150;
  transaction::EngineOptions options;
  options.max_parked_lock_waiters = GetParam();
  TestDatabase database(options);
  LocalSession(database.GetDatabase()).RunAndDiscard(kSaleSchema);
  {
    std::vector<std::jthread> threads(kThreadCount);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        LocalSession session(database.GetDatabase());
        for (int call = 0; call < kCallCount; ++call) {
          try {
            EXPECT_EQ(session.Run("SELECT sell()")[0].notices.size(), 1);
          } catch (const Error& error) {
            ADD_FAILURE() << error.message << ' ' << error.detail << ' ' << error.context;
          }
        }
      });
    }
  }
  LocalSession session(database.GetDatabase());
  EXPECT_EQ(RunSql(session,
                   "SELECT sum(sold), sum(ticket_count), (SELECT max(number) FROM tickets), "
                   "(SELECT count(*) FROM seats WHERE is_sold) FROM sections"),
            fmt::format("{0}|{0}|{0}|{0}", kThreadCount * kCallCount));
}

INSTANTIATE_TEST_SUITE_P(StacklessAndParked, ConcurrentCallTest, testing::Values(0, 100));

TEST(StoredRoutineTest, RoutinesAndTriggersSurviveARestart) {
  TestDatabase database;
  LocalSession(database.GetDatabase()).RunAndDiscard(kSaleSchema);
  database.CrashAndRestart();
  LocalSession session(database.GetDatabase());
  EXPECT_EQ(RunSql(session, "SELECT sell()"), "1");
  EXPECT_EQ(RunSql(session, "SELECT sum(ticket_count) FROM sections"), "1");
}

TEST_F(RoutineTest, CopyFiresTriggersThatSeeEarlierRows) {
  Execute(R"(
    CREATE TABLE t (id int PRIMARY KEY, earlier_count int);
    CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF TG_LEVEL = 'STATEMENT' THEN UPDATE t SET id = -id; END IF;
        IF NEW.id = 2 THEN RETURN NULL; END IF;
        NEW.earlier_count := count(*) FROM t;
        RETURN NEW;
      END $$;
    CREATE TRIGGER each_row BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f();
    CREATE TRIGGER at_end AFTER INSERT ON t EXECUTE FUNCTION f())");
  EXPECT_EQ(RunSql(session_, "COPY t (id) FROM STDIN", "1\n2\n3\n"), "COPY 2");
  EXPECT_EQ(Query("SELECT * FROM t ORDER BY id"), "-3|1\n-1|0");
}

TEST_F(RoutineTest, AnErrorNamesTheLineOfEachCall) {
  Execute("CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN\n\nRETURN 1 / $1; END'");
  try {
    Execute("DO 'BEGIN\r\nPERFORM f(0); END'");
    FAIL();
  } catch (const Error& error) {
    EXPECT_EQ(error.context,
              "PL/pgSQL function f(integer) line 3 at RETURN\nPL/pgSQL function inline_code_block line 2 at "
              "PERFORM");
    EXPECT_EQ(error.query_offset, -1);
  }
}

TEST_F(RoutineTest, ClientMinMessagesFiltersNotices) {
  constexpr std::string_view kBlock =
      "DO $$BEGIN RAISE DEBUG 'a'; RAISE NOTICE 'b'; RAISE WARNING 'c'; RAISE INFO 'd'; END$$";
  EXPECT_EQ(session_.Run(kBlock)[0].notices.size(), 3);
  Execute("SET client_min_messages = error");
  EXPECT_EQ(session_.Run(kBlock)[0].notices.size(), 1);
}

TEST_F(RoutineTest, AnOverloadCannotChangeAStoredCall) {
  Execute(
      "CREATE FUNCTION f(bigint) RETURNS int IMMUTABLE RETURN 1; CREATE TABLE t (a int); CREATE INDEX ON t "
      "(f(a))");
  EXPECT_EQ(Query("CREATE FUNCTION f(int) RETURNS text IMMUTABLE RETURN 'a'"), "CREATE FUNCTION");
  Execute("INSERT INTO t VALUES (1)");
  EXPECT_EQ(Query("SELECT a FROM t WHERE f(a::bigint) = 1"), "1");
  EXPECT_EQ(Query("DROP FUNCTION f(bigint)"), "ERROR 2BP01");
  EXPECT_EQ(Query("DROP FUNCTION f(int)"), "DROP FUNCTION");
  EXPECT_EQ(Query("CREATE FUNCTION f(date) RETURNS text IMMUTABLE RETURN 'a'"), "CREATE FUNCTION");
}

TEST_F(RoutineTest, ReplacedArrayElementsReleaseTheirMemory) {
  memory::Accountant& accountant = database_.GetEngine().GetAccountant();
  accountant.SetMaxStallNs(0);
  accountant.SetCap(64 * kMiB, 64 * kMiB);
  EXPECT_EQ(Query(R"(
    DO $$ DECLARE a text[] := ARRAY[repeat('x', 100000)];
    BEGIN
      FOR i IN 2..2000 LOOP a[i] := a[i - 1]; a[i - 1] := ''; END LOOP;
      ASSERT array_to_string(a, '') = repeat('x', 100000);
    END $$)"),
            "DO");
}

TEST_F(RoutineTest, DeepNestingIsRefused) {
  std::string body;
  for (int depth = 0; depth < 300; ++depth) body = fmt::format("BEGIN {} END;", body);
  EXPECT_EQ(Query("DO '" + body + "'"), "ERROR 54001");
}

}  // namespace
}  // namespace tusker::sql
