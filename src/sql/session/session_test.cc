#include <gtest/gtest.h>

#include <future>

#include "io/fiber.h"
#include "sql/session/session_file.h"
#include "sql/session/testing/test_database.h"

namespace tusker::sql {
namespace {

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    session_.Run(
        "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)");
  }

  std::string Run(std::string_view text) { return RunSql(session_, text); }

  // Returns once the statement waits for a lock.
  std::future<std::string> StartBlockedStatement(LocalSession& session, const std::string& text) {
    auto result = std::async(std::launch::async, [&session, text] { return RunSql(session, text); });
    LocalSession observer(database_.GetDatabase());
    const std::string query =
        fmt::format("SELECT wait_event_type FROM pg_stat_activity WHERE pid = {}", session.GetProcessId());
    while (RunSql(observer, query) != "Lock") io::SleepFor(kMillisecond);
    return result;
  }

  TestDatabase database_;
  LocalSession session_{database_.GetDatabase()};
  LocalSession other_{database_.GetDatabase()};
};

TEST_F(SessionTest, QueryStringIsOneTransaction) {
  EXPECT_EQ(Run("INSERT INTO t VALUES (4, 40); SELECT 1 / 0"), "ERROR 22012");
  EXPECT_EQ(Run("SELECT count(*) FROM t"), "3");
  EXPECT_EQ(Run("INSERT INTO t VALUES (4, 40); COMMIT; INSERT INTO t VALUES (5, 50); SELECT 1 / 0"),
            "ERROR 22012");
  EXPECT_EQ(Run("SELECT max(id) FROM t"), "4");
  EXPECT_EQ(Run("DELETE FROM t; BEGIN"), "BEGIN");
  EXPECT_EQ(Run("ROLLBACK; SELECT count(*) FROM t"), "4");
}

TEST_F(SessionTest, FailedBlockAcceptsOnlyItsEnd) {
  EXPECT_EQ(Run("BEGIN; UPDATE t SET v = 0; SELECT missing FROM t"), "ERROR 42703");
  EXPECT_EQ(session_.GetTransactionStatus(), 'E');
  EXPECT_EQ(RunSql(other_, "SELECT v FROM t WHERE id = 1 FOR UPDATE NOWAIT"), "10");
  EXPECT_EQ(Run("SELECT 1"), "ERROR 25P02");
  EXPECT_EQ(Run("COMMIT"), "ROLLBACK");
  EXPECT_EQ(session_.GetTransactionStatus(), 'I');
}

TEST_F(SessionTest, SavepointRestoresRowsSchemaSettingsAndCursors) {
  Run("BEGIN; SET application_name = 'before'; SAVEPOINT s; SET application_name = 'after'; CREATE TABLE u "
      "(a int)");
  EXPECT_EQ(Run("DECLARE c CURSOR FOR SELECT 1; DELETE FROM t; SELECT 1 / 0"), "ERROR 22012");
  EXPECT_EQ(Run("ROLLBACK TO s; SHOW application_name"), "before");
  EXPECT_EQ(Run("FETCH c"), "ERROR 34000");
  EXPECT_EQ(Run("ROLLBACK TO s; SELECT * FROM u"), "ERROR 42P01");
  EXPECT_EQ(Run("ROLLBACK TO s; RELEASE s; COMMIT; SELECT count(*) FROM t"), "3");
  EXPECT_EQ(Run("SAVEPOINT s"), "ERROR 25P01");
}

TEST_F(SessionTest, SettingsFollowTheTransaction) {
  EXPECT_EQ(Run("BEGIN; SET lock_timeout = 2000; SET LOCAL lock_timeout = '90s'; SHOW lock_timeout"), "90s");
  EXPECT_EQ(Run("COMMIT; SHOW lock_timeout"), "2s");
  EXPECT_EQ(Run("BEGIN; SET lock_timeout = '1min'; ROLLBACK; SHOW lock_timeout"), "2s");
  EXPECT_EQ(Run("RESET ALL; SHOW lock_timeout"), "0");
  EXPECT_EQ(Run("SET app.tenant = 7; SELECT current_setting('app.tenant')"), "7");
  EXPECT_EQ(Run("SET lock_timeout = 'soon'"), "ERROR 22023");
  EXPECT_EQ(Run("SET ROLE tusker; SET SESSION AUTHORIZATION tusker"), "SET");
  EXPECT_EQ(Run("SET ROLE other"), "ERROR 22023");
  EXPECT_EQ(Run("SET no_such_setting = 1"), "ERROR 42704");
  EXPECT_EQ(Run("SET server_version = '9'"), "ERROR 55P02");
  EXPECT_EQ(Run("SET DateStyle = 'German'"), "ERROR 0A000");
  EXPECT_EQ(Run("BEGIN ISOLATION LEVEL SERIALIZABLE"), "BEGIN");
}

TEST_F(SessionTest, StartupOptionsOverrideDatabaseDefaults) {
  Run("ALTER DATABASE test SET default_transaction_isolation = 'read committed'; ALTER DATABASE test SET "
      "lock_timeout = 5");
  LocalSession session(database_.GetDatabase(), "tusker",
                       {{"options", "-c lock_timeout=7 --application-name=a\\ b"}});
  EXPECT_EQ(RunSql(session, "SHOW transaction_isolation"), "read committed");
  EXPECT_EQ(RunSql(session, "SET lock_timeout = 9; RESET lock_timeout; SHOW lock_timeout"), "7ms");
  EXPECT_EQ(RunSql(session, "SHOW application_name"), "a b");
}

TEST_F(SessionTest, ReadOnlyTransactionRefusesWrites) {
  Run("CREATE SEQUENCE s");
  Run("SET default_transaction_read_only = on");
  for (const char* text : {"DELETE FROM t", "SELECT * FROM t FOR UPDATE", "DROP TABLE t", "COPY t FROM STDIN",
                           "SELECT nextval('s')", "EXPLAIN ANALYZE DELETE FROM t",
                           "COPY (DELETE FROM t RETURNING id) TO STDOUT"}) {
    EXPECT_EQ(Run(text), "ERROR 25006") << text;
  }
}

TEST_F(SessionTest, CachedPlansFollowLiteralsSchemaAndSearchPath) {
  EXPECT_EQ(Run("SELECT v FROM t WHERE id = 1"), "10");
  EXPECT_EQ(Run("SELECT v FROM t WHERE id = 2"), "20");
  EXPECT_EQ(Run("SELECT id, -v FROM t ORDER BY 1 LIMIT 1"), "1|-10");
  EXPECT_EQ(Run("SELECT id, -v FROM t ORDER BY 2 LIMIT 1"), "3|-30");
  Run("PREPARE p(int) AS SELECT * FROM t WHERE id = $1");
  EXPECT_EQ(Run("EXECUTE p(1 + 1)"), "2|20");
  Run("CREATE SCHEMA s; CREATE TABLE s.t (id int, v int); INSERT INTO s.t VALUES (2, 0); SET search_path = "
      "s");
  EXPECT_EQ(Run("SELECT v FROM t WHERE id = 2"), "0");
  EXPECT_EQ(Run("EXECUTE p(2)"), "2|0");
  Run("RESET search_path; ALTER TABLE t ADD COLUMN w int");
  EXPECT_EQ(Run("EXECUTE p(2)"), "ERROR 0A000");
  EXPECT_EQ(Run("DEALLOCATE p; EXECUTE p(2)"), "ERROR 26000");
}

TEST_F(SessionTest, PlanCacheStaysWithinItsBudget) {
  memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
  accountant.SetCap(56 * kMiB, 56 * kMiB);
  for (int index = 0; index < 3000; ++index) Run(fmt::format("SELECT v AS alias{} FROM t", index));
  EXPECT_LE(accountant.GetUsedBytes(memory::Consumer::kPlans), 5 * kMiB);
}

TEST_F(SessionTest, CursorsScrollAndOutliveTheirTransaction) {
  Run("BEGIN; DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id");
  Run("DECLARE streaming CURSOR FOR SELECT id FROM t ORDER BY id; DELETE FROM t");
  EXPECT_EQ(Run("FETCH 2 streaming"), "1\n2");
  EXPECT_EQ(Run("COMMIT; FETCH LAST c"), "3");
  EXPECT_EQ(Run("FETCH BACKWARD ALL c"), "2\n1");
  EXPECT_EQ(Run("MOVE 5 c"), "MOVE 3");
  EXPECT_EQ(Run("FETCH RELATIVE -2 c"), "2");
  EXPECT_EQ(Run("FETCH 0 c"), "2");
  EXPECT_EQ(Run("FETCH streaming"), "ERROR 34000");
  EXPECT_EQ(Run("FETCH ABSOLUTE 1 c"), "1");
  EXPECT_EQ(Run("BEGIN; DECLARE d NO SCROLL CURSOR FOR SELECT 1; FETCH d; FETCH PRIOR d"), "ERROR 55000");
}

TEST_F(SessionTest, TimeoutsAndCancelEndALockWait) {
  Run("BEGIN; UPDATE t SET v = 11 WHERE id = 1");
  EXPECT_EQ(RunSql(other_, "SET LOCAL lock_timeout = 10; DELETE FROM t"), "ERROR 55P03");
  EXPECT_EQ(RunSql(other_, "SET LOCAL statement_timeout = 10; DELETE FROM t"), "ERROR 57014");
  auto blocked = StartBlockedStatement(other_, "DELETE FROM t");
  EXPECT_EQ(Run(fmt::format("SELECT pg_blocking_pids({})", other_.GetProcessId())),
            fmt::format("{{{}}}", session_.GetProcessId()));
  EXPECT_EQ(Run("SELECT count(*) FROM pg_locks WHERE NOT granted"), "1");
  EXPECT_EQ(Run(fmt::format("SELECT pg_cancel_backend({})", other_.GetProcessId())), "t");
  EXPECT_EQ(blocked.get(), "ERROR 57014");
  EXPECT_EQ(RunSql(other_, "SELECT count(*) FROM t"), "3");
}

TEST(SessionImageTest, RestoresAnIdleSessionAfterARestart) {
  TestDatabase database;
  constexpr uint64_t kDatabaseId = 7;
  {
    LocalSession session(database.GetDatabase());
    session.Run(
        "CREATE TABLE t (id serial); CREATE TABLE u (a int); INSERT INTO t DEFAULT VALUES; SET lock_timeout "
        "= 5;"
        "PREPARE kept(int) AS SELECT id + $1 FROM t; PREPARE broken AS SELECT * FROM u; DROP TABLE u;"
        "SELECT pg_advisory_lock(1), pg_advisory_lock(1)");
    buffer::RecordFileWriter file(database.GetEngine().GetPool(), buffer::kSavedSessionsRootPage);
    SessionWriter writer(file);
    session.Save(writer);
    file.Finish(kDatabaseId);
    volume::Volume& volume = database.GetEngine().GetVolume();
    volume.WaitForCommitPoint(volume.GetAppendedLsn(), io::kNoDeadline);
  }
  database.CrashAndRestart();
  buffer::BufferPool& pool = database.GetEngine().GetPool();
  EXPECT_TRUE(buffer::RecordFileReader(pool, buffer::kSavedSessionsRootPage, kDatabaseId + 1).IsAtEnd());
  buffer::RecordFileReader file(pool, buffer::kSavedSessionsRootPage, kDatabaseId);
  SessionReader reader(file, database.GetDatabase().GetNotificationHub());
  LocalSession session(database.GetDatabase(), reader);
  EXPECT_TRUE(file.IsAtEnd());
  EXPECT_EQ(RunSql(session, "EXECUTE kept(2)"), "3");
  EXPECT_EQ(RunSql(session, "EXECUTE broken"), "ERROR 42P01");
  EXPECT_EQ(RunSql(session, "SELECT lastval(), current_setting('lock_timeout')"), "1|5ms");
  EXPECT_EQ(RunSql(session, "SELECT pg_advisory_unlock(1) FROM generate_series(1, 3)"), "t\nt\nf");
}

TEST(StacklessWaitTest, RerunSendsItsRowsOnce) {
  TestDatabase database({.max_parked_lock_waiters = 0});
  LocalSession holder(database.GetDatabase());
  LocalSession waiter(database.GetDatabase());
  holder.Run("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)");
  holder.Run("BEGIN; UPDATE t SET v = 5 WHERE id = 2");
  auto result =
      std::async(std::launch::async, [&] { return RunSql(waiter, "UPDATE t SET v = v + 1 RETURNING v"); });
  while (RunSql(holder, "SELECT count(*) FROM pg_locks WHERE NOT granted") != "1") io::SleepFor(kMillisecond);
  holder.Run("COMMIT");
  EXPECT_EQ(result.get(), "1\n6");
}

}  // namespace
}  // namespace tusker::sql
