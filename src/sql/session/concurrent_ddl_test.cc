// Random schema changes from several sessions at once must leave a catalog whose references all resolve.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "sql/session/testing/test_database.h"

namespace tusker::sql {
namespace {

// {0} and {1} are small random numbers.
constexpr std::string_view kStatements[] = {
    "CREATE SCHEMA s{0}",
    "CREATE TYPE e{0} AS ENUM ('a', 'b')",
    "CREATE SEQUENCE q{0}",
    "CREATE TABLE t{0} (id serial PRIMARY KEY, a int UNIQUE, b int DEFAULT 1)",
    "CREATE TABLE t{0} (id int PRIMARY KEY DEFAULT nextval('q{1}'), a int, b int, e e{1} DEFAULT 'a')",
    "CREATE TABLE t{0} (LIKE t{1} INCLUDING ALL)",
    "CREATE TABLE t{0} AS SELECT * FROM t{1}",
    "CREATE OR REPLACE VIEW v{0} AS SELECT id, a, 'a'::e{0} FROM t{1}",
    "CREATE OR REPLACE VIEW v{0} AS SELECT * FROM v{1}",
    "CREATE INDEX i{0} ON t{1} (b)",
    "CREATE UNIQUE INDEX CONCURRENTLY i{0} ON t{1} (a)",
    "ALTER TABLE t{0} ADD CONSTRAINT f{1} FOREIGN KEY (b) REFERENCES t{1} INITIALLY DEFERRED",
    "ALTER TABLE t{0} ADD CONSTRAINT f{1} FOREIGN KEY (b) REFERENCES t{1} ON DELETE CASCADE",
    "ALTER TABLE t{0} ADD CONSTRAINT f{1} FOREIGN KEY (b) REFERENCES t{1} (a) ON UPDATE CASCADE NOT VALID",
    "ALTER TABLE t{0} VALIDATE CONSTRAINT f{1}",
    "ALTER TABLE t{0} DROP CONSTRAINT f{1}",
    "ALTER TABLE t{0} ADD c{1} text DEFAULT nextval('q{1}') CHECK (c{1} <> 'b'::e{1}::text)",
    "ALTER TABLE t{0} DROP c{1}",
    "ALTER TABLE t{0} DROP a CASCADE, ADD a int",
    "ALTER TABLE t{0} ALTER b TYPE smallint USING b + 0",
    "ALTER TABLE t{0} RENAME TO t{1}",
    "ALTER TABLE t{0} SET SCHEMA s{1}",
    "ALTER TYPE e{0} RENAME TO e{1}",
    "ALTER TYPE e{0} RENAME VALUE 'b' TO 'c'",
    "ALTER TYPE e{0} SET SCHEMA s{1}",
    "ALTER SEQUENCE q{0} RENAME TO q{1}",
    "ALTER SEQUENCE q{0} RESTART OWNED BY t{1}.b",
    "ALTER SCHEMA s{0} RENAME TO s{1}",
    "COMMENT ON TABLE t{0} IS 'comment'",
    "DROP TABLE t{0} CASCADE",
    "DROP VIEW v{0} CASCADE",
    "DROP TYPE e{0} CASCADE",
    "DROP SEQUENCE q{0} CASCADE",
    "DROP SCHEMA s{0} CASCADE",
    "DROP INDEX i{0} CASCADE",
    "DROP INDEX CONCURRENTLY i{0}",
    "REINDEX TABLE t{0}",
    "TRUNCATE t{0} RESTART IDENTITY CASCADE",
    "ANALYZE",
    "INSERT INTO t{0} (id, a, b) VALUES ({1}, {1}, {0})",
    "INSERT INTO t{0} (a) VALUES (NULL)",
    "UPDATE t{0} SET a = a + 3 WHERE b = {1}",
    "DELETE FROM t{0} WHERE id = {1}",
    "SELECT * FROM v{0}",
    "SELECT pg_total_relation_size(oid) FROM pg_class WHERE relkind = 'r' AND oid >= 16384",
};

constexpr std::string_view kReadCatalogs =
    "SELECT count(pg_get_constraintdef(oid)) FROM pg_constraint; SELECT * FROM pg_indexes; SELECT * FROM "
    "pg_views;"
    "SELECT * FROM pg_attrdef; SELECT * FROM pg_depend; SELECT * FROM pg_sequences;"
    "SELECT count(*) FROM information_schema.columns; SELECT * FROM "
    "information_schema.referential_constraints";

void RunRandomStatements(LocalSession& session, std::mt19937& random, int transaction_count) {
  while (transaction_count-- > 0) {
    const bool is_block = random() % 3 == 0;
    if (is_block) session.Run("BEGIN");
    for (int count = is_block ? 3 : 1; count > 0; --count) {
      const std::string_view pattern = kStatements[random() % std::size(kStatements)];
      const std::string text = fmt::format(fmt::runtime(pattern), random() % 3, random() % 3);
      if (is_block) session.Run("SAVEPOINT s");
      const std::string result = RunSql(session, text);
      EXPECT_FALSE(result.starts_with("ERROR XX")) << text;
      if (session.GetTransactionStatus() == 'E') session.Run("ROLLBACK TO s");
    }
    if (is_block) RunSql(session, random() % 4 == 0 ? "ROLLBACK" : "COMMIT");
  }
}

void ExpectUsableCatalog(LocalSession& session) {
  EXPECT_FALSE(RunSql(session, kReadCatalogs).starts_with("ERROR"));
  const LocalResult relations = session.Run(
      "SELECT oid::regclass, relkind FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'v')")[0];
  for (const auto& row : relations.rows) {
    try {
      session.Run("SELECT * FROM " + *row[0]);
      if (*row[1] == "r") session.Run("INSERT INTO " + *row[0] + " DEFAULT VALUES");
    } catch (const Error& error) {
      EXPECT_TRUE(error.sqlstate.GetCode().starts_with("23")) << *row[0] << ": " << error.message;
    }
  }
}

TEST(ConcurrentDdlTest, CatalogStaysUsable) {
  TestDatabase database({.deadlock_check_delay_ns = kMillisecond});
  const std::vector<std::pair<std::string, std::string>> parameters = {{"search_path", "public, s0, s1, s2"}};
  for (int round = 0; round < 20; ++round) {
    std::vector<std::thread> threads;
    for (int index = 0; index < 4; ++index) {
      threads.emplace_back([&, index] {
        LocalSession session(database.GetDatabase(), "tusker", parameters);
        if (index % 2 == 0) session.Run("SET default_transaction_isolation = 'read committed'");
        std::mt19937 random(round * 4 + index);
        RunRandomStatements(session, random, 100);
      });
    }
    for (std::thread& thread : threads) thread.join();
    if (round % 5 == 4) database.CrashAndRestart();
    LocalSession session(database.GetDatabase());
    ExpectUsableCatalog(session);
  }
}

}  // namespace
}  // namespace tusker::sql
