// Schema changes and foreign keys between concurrent sessions, and across a crash.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <random>
#include <thread>

#include "sql/session/testing/test_database.h"

namespace tusker::sql {
namespace {

class SchemaChangeTest : public testing::TestWithParam<const char*> {
 protected:
  std::unique_ptr<LocalSession> Connect() {
    auto session = std::make_unique<LocalSession>(database_.GetDatabase());
    session->Run(fmt::format("SET default_transaction_isolation = '{}'", GetParam()));
    return session;
  }

  // Runs `text` in a new session.
  std::string Run(std::string_view text) { return RunSql(*Connect(), text); }

  // Starts `text`, and returns once it waits for a lock.
  std::future<std::string> StartBlocked(LocalSession& session, std::string text) {
    const uint32_t process_id = session.GetProcessId();
    auto result = std::async(std::launch::async, [&session, text] { return RunSql(session, text); });
    while (database_.GetEngine().GetEngine().GetBlockingSessionIds(process_id).empty()) {
      if (result.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) continue;
      ADD_FAILURE() << "did not wait: " << text;
      break;
    }
    return result;
  }

  // Runs `generate_statement`'s statements on several threads until `body` returns.
  void RunUnderLoad(const std::function<std::string(std::mt19937&)>& generate_statement,
                    const std::function<void(const std::atomic<int>& statement_count)>& body) {
    std::atomic<bool> is_done{false};
    std::atomic<int> statement_count{0};
    std::vector<std::thread> threads;
    for (int seed = 0; seed < 4; ++seed) {
      threads.emplace_back([&, seed] {
        const std::unique_ptr<LocalSession> session = Connect();
        for (std::mt19937 random(seed); !is_done; ++statement_count) {
          const std::string text = generate_statement(random);
          const std::string result = RunSql(*session, text);
          const bool is_expected = !result.starts_with("ERROR") || result.starts_with("ERROR 23") ||
                                   result.starts_with("ERROR 40");
          EXPECT_TRUE(is_expected) << text << ": " << result;
          if (session->GetTransactionStatus() != 'I') session->Run("ROLLBACK");
        }
      });
    }
    body(statement_count);
    is_done = true;
    for (std::thread& thread : threads) thread.join();
  }

  bool IsSnapshotIsolation() const { return std::string_view(GetParam()) == "repeatable read"; }

  TestDatabase database_;
};

INSTANTIATE_TEST_SUITE_P(Levels, SchemaChangeTest, testing::Values("repeatable read", "read committed"));

TEST_P(SchemaChangeTest, CatalogSurvivesACrash) {
  Run("CREATE TYPE mood AS ENUM ('sad', 'glad');"
      "CREATE TABLE t (id serial PRIMARY KEY, mood mood DEFAULT 'glad' CHECK (mood > 'sad'));"
      "INSERT INTO t DEFAULT VALUES; ALTER TABLE t ADD extra int DEFAULT 7; CREATE VIEW v AS SELECT * FROM t;"
      "CREATE SCHEMA kept; ALTER TABLE t SET SCHEMA kept; ALTER VIEW v SET SCHEMA kept;"
      "ALTER TYPE mood SET SCHEMA kept; DROP SCHEMA public; ANALYZE");
  database_.CrashAndRestart();
  EXPECT_EQ(Run("SELECT * FROM kept.v"), "1|glad|7");
  EXPECT_EQ(Run("INSERT INTO kept.t DEFAULT VALUES RETURNING id > 1"), "t");
  EXPECT_EQ(Run("INSERT INTO kept.t (mood) VALUES ('sad')"), "ERROR 23514");
  EXPECT_EQ(Run("SELECT reltuples FROM pg_class WHERE relname = 't'"), "1");
  EXPECT_EQ(Run("CREATE TABLE public.u ()"), "ERROR 3F000");
}

TEST_P(SchemaChangeTest, SecondCreatorOfANameWaitsAndFails) {
  const auto first = Connect();
  const auto second = Connect();
  first->Run("BEGIN; CREATE TABLE t (a int)");
  EXPECT_EQ(Run("SELECT * FROM t"), "ERROR 42P01");
  auto result = StartBlocked(*second, "CREATE TABLE t (b int)");
  first->Run("COMMIT");
  EXPECT_EQ(result.get(), "ERROR 42P07");
}

TEST_P(SchemaChangeTest, ConcurrentIndexBuildsAreBothKept) {
  Run("CREATE TABLE t (a int, b int)");
  const auto first = Connect();
  const auto second = Connect();
  first->Run("BEGIN; CREATE INDEX ON t (a)");
  auto result = StartBlocked(*second, "CREATE INDEX ON t (b)");
  first->Run("COMMIT");
  EXPECT_EQ(result.get(), "CREATE INDEX");
  EXPECT_EQ(Run("SELECT count(*) FROM pg_indexes"), "2");
}

TEST_P(SchemaChangeTest, OlderSnapshotMaintainsANewerIndexWithoutReadingIt) {
  Run("CREATE TABLE t (id int PRIMARY KEY, a int); CREATE TABLE other (a int); INSERT INTO other VALUES (1);"
      "INSERT INTO t SELECT n, n FROM generate_series(1, 2000) n");
  const auto reader = Connect();
  reader->Run("BEGIN; SELECT * FROM other");
  Run("UPDATE other SET a = 2; UPDATE t SET a = -5 WHERE id = 5; CREATE INDEX ON t (a)");
  EXPECT_EQ(RunSql(*reader, "SELECT count(*) FROM t WHERE a = 5"), IsSnapshotIsolation() ? "1" : "0");
  EXPECT_EQ(RunSql(*reader, "UPDATE t SET a = -6 WHERE id = 6; COMMIT"), "COMMIT");
  EXPECT_EQ(Run("SELECT id FROM t WHERE a = -6"), "6");
  EXPECT_EQ(Run("SELECT count(*) FROM t WHERE a = 6"), "0");
}

TEST_P(SchemaChangeTest, BuilderDoesNotSeeLaterRowsThroughItsIndex) {
  Run("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t SELECT n, n FROM generate_series(1, 2000) "
      "n");
  const auto builder = Connect();
  builder->Run("BEGIN; SELECT count(*) FROM t");
  Run("INSERT INTO t VALUES (0, 0)");
  builder->Run("CREATE INDEX ON t (a)");
  EXPECT_EQ(RunSql(*builder, "SELECT count(*) FROM t WHERE a = 0"), IsSnapshotIsolation() ? "0" : "1");
  builder->Run("COMMIT");
  EXPECT_EQ(Run("SELECT count(*) FROM t WHERE a = 0"), "1");
}

TEST_P(SchemaChangeTest, RewrittenTableAdvancesTheSnapshotOrFails) {
  Run("CREATE TABLE t (a int); CREATE TABLE other (a int); INSERT INTO t VALUES (1); INSERT INTO other "
      "VALUES (1)");
  const auto unaffected = Connect();
  const auto stale = Connect();
  unaffected->Run("BEGIN; SELECT 1");
  stale->Run("BEGIN; SELECT * FROM other");
  Run("UPDATE other SET a = 2; ALTER TABLE t ADD PRIMARY KEY (a)");
  EXPECT_EQ(RunSql(*unaffected, "SELECT * FROM t"), "1");
  EXPECT_EQ(RunSql(*stale, "SELECT * FROM t"), IsSnapshotIsolation() ? "ERROR 40001" : "1");
}

TEST_P(SchemaChangeTest, ParentAndChildWaitForEachOther) {
  Run("CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, note int);"
      "CREATE TABLE child (id int REFERENCES parent, code int REFERENCES parent (code));"
      "INSERT INTO parent SELECT n, n FROM generate_series(1, 3) n");
  const auto first = Connect();
  const auto second = Connect();
  first->Run("BEGIN; INSERT INTO child VALUES (1, 1)");
  EXPECT_EQ(Run("UPDATE parent SET note = 1, code = code WHERE id = 1"), "UPDATE 1");
  auto result = StartBlocked(*second, "DELETE FROM parent WHERE id = 1");
  first->Run("COMMIT");
  EXPECT_EQ(result.get(), "ERROR 23503");

  first->Run("BEGIN; DELETE FROM parent WHERE id = 2");
  result = StartBlocked(*second, "INSERT INTO child (id) VALUES (2)");
  first->Run("COMMIT");
  EXPECT_EQ(result.get(), "ERROR 23503");

  first->Run("BEGIN; UPDATE parent SET code = 30 WHERE id = 3");
  result = StartBlocked(*second, "INSERT INTO child (code) VALUES (3)");
  first->Run("COMMIT");
  EXPECT_EQ(result.get(), "ERROR 23503");
}

TEST_P(SchemaChangeTest, CascadeReachesAChildThatIsNewerThanTheSnapshot) {
  Run("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent ON DELETE "
      "CASCADE);"
      "INSERT INTO parent VALUES (1), (2)");
  const auto session = Connect();
  session->Run("BEGIN; SELECT * FROM parent");
  Run("INSERT INTO child VALUES (1)");
  EXPECT_EQ(RunSql(*session, "DELETE FROM parent WHERE id = 1; COMMIT; SELECT count(*) FROM child"), "0");
  session->Run("BEGIN; SELECT * FROM child");
  Run("INSERT INTO child VALUES (2)");
  EXPECT_EQ(RunSql(*session, "DELETE FROM parent WHERE id = 2"),
            IsSnapshotIsolation() ? "ERROR 40001" : "DELETE 1");
}

TEST_P(SchemaChangeTest, OnlyOneWriterOfADeferrableKeyCommits) {
  Run("CREATE TABLE t (id int PRIMARY KEY, position int UNIQUE DEFERRABLE)");
  const auto first = Connect();
  const auto second = Connect();
  first->Run("BEGIN; INSERT INTO t VALUES (1, 1)");
  second->Run("BEGIN; INSERT INTO t VALUES (2, 1)");
  EXPECT_EQ(RunSql(*second, "COMMIT"), "COMMIT");
  EXPECT_EQ(RunSql(*first, "COMMIT"), "ERROR 23505");
}

TEST_P(SchemaChangeTest, InterleavedBulkLoadsRollBackIndependently) {
  Run("CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE); CREATE TABLE keyless (id int); CREATE INDEX ON "
      "keyless (id)");
  const auto kept = Connect();
  const auto undone = Connect();
  for (int round = 0; round < 3; ++round) {
    for (LocalSession* session : {undone.get(), kept.get()}) {
      std::string pairs;
      std::string singles;
      for (int number = round * 4000 + (session == kept.get()); number < (round + 1) * 4000; number += 2) {
        pairs += fmt::format("{}\t{}\n", number, -number);
        singles += fmt::format("{}\n", number);
      }
      ASSERT_EQ(RunSql(*session, round == 0 ? "BEGIN; COPY t FROM STDIN" : "COPY t FROM STDIN", pairs),
                "COPY 2000");
      ASSERT_EQ(RunSql(*session, "COPY keyless FROM STDIN", singles), "COPY 2000");
    }
  }
  undone->Run("ROLLBACK");
  kept->Run("COMMIT");
  database_.GetEngine().GetEngine().WaitForPurge();
  EXPECT_EQ(Run("SELECT count(*), sum(id % 2) FROM t"), "6000|6000");
  EXPECT_EQ(Run("SELECT count(*), sum(id % 2) FROM keyless"), "6000|6000");
  EXPECT_EQ(Run("SELECT count(*) FROM t WHERE a BETWEEN -4100 AND -4001"), "50");
  EXPECT_EQ(Run("SELECT count(*) FROM keyless WHERE id BETWEEN 4001 AND 4100"), "50");
}

TEST_P(SchemaChangeTest, RandomWritesLeaveNoOrphan) {
  Run("CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE);"
      "CREATE TABLE cascaded (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE CASCADE ON "
      "UPDATE CASCADE);"
      "CREATE INDEX ON cascaded (parent_id);"
      "CREATE TABLE deferred (id int PRIMARY KEY, code int REFERENCES parent (code) DEFERRABLE INITIALLY "
      "DEFERRED)");
  static constexpr std::string_view kStatements[] = {
      "INSERT INTO parent VALUES ({0}, {1}) ON CONFLICT DO NOTHING",
      "INSERT INTO parent VALUES ({0}, {1}) ON CONFLICT (code) DO UPDATE SET id = {0}",
      "DELETE FROM parent WHERE id = {0}",
      "UPDATE parent SET code = {1} WHERE id = {0}",
      "INSERT INTO cascaded VALUES ({0}, {1}) ON CONFLICT (id) DO UPDATE SET parent_id = {1}",
      "UPDATE cascaded SET id = {1} WHERE id = {0}",
      ("BEGIN; INSERT INTO deferred VALUES ({0}, {1}); INSERT INTO parent VALUES ({0}, {1}) ON CONFLICT DO "
       "NOTHING; COMMIT"),
      "UPDATE deferred SET id = {1} WHERE id = {0}",
      "DELETE FROM deferred WHERE id IN ({0}, {1})",
  };
  const auto generate_statement = [](std::mt19937& random) {
    const std::string_view text = kStatements[random() % std::size(kStatements)];
    return fmt::format(fmt::runtime(text), random() % 8, random() % 8);
  };
  RunUnderLoad(generate_statement, [&](const std::atomic<int>& statement_count) {
    const auto session = Connect();
    while (statement_count < 5000) {
      ASSERT_EQ(
          RunSql(*session,
                 "SELECT (SELECT count(*) FROM cascaded WHERE parent_id NOT IN (SELECT id FROM parent)),"
                 "(SELECT count(*) FROM deferred WHERE code NOT IN (SELECT code FROM parent))"),
          "0|0");
    }
  });
}

TEST_P(SchemaChangeTest, IndexesBuiltUnderLoadMatchTheTable) {
  Run("CREATE TABLE t (id int PRIMARY KEY, a int, b int);"
      "INSERT INTO t SELECT n, n, n FROM generate_series(0, 2999) n");
  static constexpr std::string_view kStatements[] = {
      "UPDATE t SET a = {1} WHERE id = {0}",
      "UPDATE t SET id = {1}, b = {1} WHERE id = {0}",
      "DELETE FROM t WHERE id = {0}",
      "INSERT INTO t VALUES ({0}, {1}, {0})",
      "BEGIN; UPDATE t SET a = {1} WHERE id = {0}; DELETE FROM t WHERE id = {1}; ROLLBACK",
  };
  const auto generate_statement = [](std::mt19937& random) {
    const std::string_view text = kStatements[random() % std::size(kStatements)];
    return fmt::format(fmt::runtime(text), random() % 3000, random() % 3000);
  };
  RunUnderLoad(generate_statement, [&](const std::atomic<int>& /*statement_count*/) {
    for (const char* option : {"CONCURRENTLY", "", "CONCURRENTLY", "CONCURRENTLY"}) {
      EXPECT_EQ(Run(fmt::format("CREATE INDEX {} by_a ON t (a)", option)), "CREATE INDEX");
      EXPECT_EQ(Run(fmt::format("CREATE UNIQUE INDEX {} by_b ON t (b)", option)), "CREATE INDEX");
      for (const char* column : {"a", "b"}) {
        const std::string through_index = fmt::format(
            "SELECT id FROM generate_series(0, 2999) n, LATERAL (SELECT id FROM t WHERE {} = n LIMIT 9999) s",
            column);
        EXPECT_NE(Run("EXPLAIN " + through_index).find(fmt::format("by_{}", column)), std::string::npos);
        EXPECT_EQ(
            Run(fmt::format("({0} EXCEPT ALL SELECT id FROM t) UNION ALL (SELECT id FROM t EXCEPT ALL {0})",
                            through_index)),
            "");
      }
      EXPECT_EQ(Run(fmt::format("DROP INDEX {} by_a", option)), "DROP INDEX");
      EXPECT_EQ(Run(fmt::format("DROP INDEX {} by_b", option)), "DROP INDEX");
    }
  });
}

}  // namespace
}  // namespace tusker::sql
