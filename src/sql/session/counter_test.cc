#include <random>
#include <thread>

#include "sql/session/testing/sql_fixture.h"

namespace tusker::sql {
namespace {

class CounterTest : public SqlFixture {
 protected:
  CounterTest() {
    Execute(
        "CREATE TABLE t (id int PRIMARY KEY, sold int, held bigint, capacity int, name text);"
        "ALTER TABLE t ALTER sold SET (counter = true), ALTER held SET (counter = on);"
        "INSERT INTO t VALUES (1, 0, 0, 20)");
  }

  bool IsIncrement(const std::string& update = "sold = sold + 1 WHERE id = 1") {
    const std::string plan = Explain("UPDATE t SET " + update);
    EXPECT_THAT(plan, testing::StartsWith("Update")) << update;
    return plan.find("Row Lock: INCREMENT") != std::string::npos;
  }
};

TEST_F(CounterTest, OnlyAdditionsUnderConvexConditionsAreIncrements) {
  for (const char* update :
       {"sold = sold + capacity * 2 - 1, held = 3 + held WHERE id = 1",
        "sold = sold - 1::bigint WHERE id = 1 AND sold BETWEEN 1 AND 9 AND name LIKE 'a%'",
        "held = held + 1 WHERE id = 1 AND (capacity IS NULL OR 2 * sold + held < capacity * 1.1)"}) {
    EXPECT_TRUE(IsIncrement(update)) << update;
  }
  for (const char* update :
       {"sold = sold + 1", "sold = 1 - sold WHERE id = 1", "sold = sold + held WHERE id = 1",
        "sold = held + 1 WHERE id = 1", "sold = sold + 0.5 WHERE id = 1",
        "sold = sold + 1, name = '' WHERE id = 1", "capacity = capacity + 1 WHERE id = 1",
        "sold = sold + 1 WHERE id = 1 RETURNING sold", "sold = sold + 1 WHERE id = 1 AND sold <> 5",
        "sold = sold + 1 WHERE id = 1 AND sold % 2 = 0", "sold = sold + 1 WHERE id = 1 AND sold * held < 9",
        "sold = sold + 1 WHERE id = 1 AND (sold < 2 OR sold > 4)",
        "sold = sold + 1 WHERE id = 1 AND sold::text < '5'"}) {
    EXPECT_FALSE(IsIncrement(update)) << update;
  }
}

TEST_F(CounterTest, DerivedValuesRuleOutIncrements) {
  for (const char* change :
       {"CREATE INDEX ON t (sold)", "CREATE INDEX ON t ((sold + 1))",
        "CREATE INDEX ON t (name) INCLUDE (sold)", "CREATE INDEX ON t (name) WHERE sold > 0",
        "ALTER TABLE t ADD CHECK (sold <> 13)", "ALTER TABLE t ADD FOREIGN KEY (sold) REFERENCES t NOT VALID",
        "ALTER TABLE t ADD free int GENERATED ALWAYS AS (capacity - sold) STORED"}) {
    EXPECT_TRUE(IsIncrement());
    Execute(std::string("BEGIN;") + change);
    EXPECT_FALSE(IsIncrement()) << change;
    Execute("ROLLBACK");
  }
}

TEST_F(CounterTest, DeclarationIsValidatedAndListed) {
  EXPECT_EQ(Query("ALTER TABLE t ALTER name SET (counter = true)"), "ERROR 42804");
  EXPECT_EQ(Query("ALTER TABLE t ALTER sold TYPE numeric"), "ERROR 42804");
  EXPECT_EQ(Query("ALTER TABLE t ALTER sold SET (countr = true)"), "ERROR 22023");
  Execute("ALTER TABLE t ALTER held SET (counter = false, n_distinct = 5)");
  EXPECT_EQ(Query("SELECT attname, attoptions FROM pg_attribute WHERE attoptions IS NOT NULL"),
            "sold|{counter=true}");
}

TEST_F(CounterTest, ConcurrentTransactionsKeepTheBoundAndTheSum) {
  Execute("ALTER TABLE t ADD CHECK (sold >= 0 AND held >= 0 AND sold + held <= capacity)");
  std::atomic<int> expected_sum = 0;
  std::vector<std::jthread> threads;
  for (int thread_index = 0; thread_index < 6; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      LocalSession session(database_.GetDatabase());
      std::mt19937 random(thread_index);
      for (int count = 0; count < 400; ++count) {
        const int amount = static_cast<int>(random() % 9) - 4;
        const bool is_commit = random() % 4 != 0;
        const char* column = random() % 2 == 0 ? "sold" : "held";
        const std::string result =
            RunSql(session, fmt::format("BEGIN; UPDATE t SET {0} = {0} + {1} WHERE id = 1; {2}; {3}", column,
                                        amount, random() % 16 == 0 ? "UPDATE t SET name = sold" : "",
                                        is_commit ? "COMMIT" : "ROLLBACK"));
        if (result == "COMMIT") expected_sum += amount;
        EXPECT_THAT(result, testing::AnyOf("COMMIT", "ROLLBACK", "ERROR 23514", "ERROR 40P01"));
        EXPECT_EQ(RunSql(session, "ROLLBACK; SELECT * FROM tusker_check('t')"), "");
      }
    });
  }
  threads.clear();
  EXPECT_EQ(Query("SELECT sold + held FROM t FOR UPDATE"), std::to_string(expected_sum));
}

}  // namespace
}  // namespace tusker::sql
