// Times cached plans in process, through the simple protocol's session code but without formatting results.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <random>

#include "common/units.h"
#include "sql/session/testing/test_database.h"

namespace tusker::sql {
namespace {

constexpr int kSectionCount = 4000;
constexpr int kOrderCount = 100'000;

Database& GetDatabase() {
  static Database& database = []() -> Database& {
    auto* test_database = new TestDatabase({}, /*pool_limit_bytes=*/kGiB);
    LocalSession(test_database->GetDatabase())
        .RunAndDiscard(fmt::format(R"(
      CREATE TABLE sections (id int PRIMARY KEY, sold int NOT NULL);
      CREATE TABLE seats (section_id int REFERENCES sections, number int, state smallint NOT NULL, price int,
                          label text, PRIMARY KEY (section_id, number));
      CREATE TABLE orders (id int8 PRIMARY KEY, customer_id int NOT NULL, total numeric(10, 2));
      CREATE INDEX ON orders (customer_id);
      CREATE TABLE tickets (order_id int8 REFERENCES orders, section_id int, number int,
                            PRIMARY KEY (order_id, section_id, number));
      INSERT INTO sections SELECT n, 0 FROM generate_series(0, {0}) n;
      INSERT INTO seats SELECT s, n, 0, 5000, 'Row ' || n FROM generate_series(0, {0}) s, generate_series(1, 200) n;
      INSERT INTO orders SELECT n, n % ({1} / 2), 99.5 FROM generate_series(0, {1}) n;
      INSERT INTO tickets SELECT o, o % {0}, n FROM generate_series(0, {1}) o, generate_series(1, 3) n;
      ANALYZE)",
                                   kSectionCount, kOrderCount));
    return test_database->GetDatabase();
  }();
  return database;
}

// `format` takes a random key below `key_count`.
void RunStatement(benchmark::State& state, const char* format, int key_count) {
  LocalSession session(GetDatabase());
  std::mt19937 random(state.thread_index());
  std::vector<std::string> texts(4096);
  for (std::string& text : texts) text = fmt::format(fmt::runtime(format), random() % key_count);
  size_t index = 0;
  while (state.KeepRunning()) session.RunAndDiscard(texts[index++ % texts.size()]);
}

// NOLINTNEXTLINE(bugprone-macro-parentheses): `name` is an identifier.
#define TUSKER_STATEMENT_BENCHMARK(name, format, key_count) \
  BENCHMARK_CAPTURE(RunStatement, name, format, key_count)->Threads(1)->Threads(8)

TUSKER_STATEMENT_BENCHMARK(constant, "SELECT {}", 100);
TUSKER_STATEMENT_BENCHMARK(point, "SELECT sold FROM sections WHERE id = {}", kSectionCount);
TUSKER_STATEMENT_BENCHMARK(range,
                           "SELECT number, state, price, label FROM seats WHERE section_id = {} AND "
                           "number BETWEEN 51 AND 100 ORDER BY number",
                           kSectionCount);
TUSKER_STATEMENT_BENCHMARK(distinct_sort,
                           "SELECT DISTINCT label FROM seats WHERE section_id = {} AND number <= 100 "
                           "ORDER BY label",
                           kSectionCount);
TUSKER_STATEMENT_BENCHMARK(
    join,
    "SELECT o.id, o.total, s.label FROM orders o JOIN tickets t ON t.order_id = o.id "
    "JOIN seats s USING (section_id, number) WHERE o.customer_id = {} ORDER BY o.id DESC, s.label",
    kOrderCount / 2);
TUSKER_STATEMENT_BENCHMARK(
    claim,
    "UPDATE seats SET price = price + 1 WHERE (section_id, number) IN (SELECT section_id, "
    "number FROM seats WHERE section_id = {} AND state = 0 ORDER BY number LIMIT 3 "
    "FOR UPDATE SKIP LOCKED) RETURNING number, price",
    kSectionCount);
TUSKER_STATEMENT_BENCHMARK(counter, "UPDATE sections SET sold = sold + 1 WHERE id = {}", kSectionCount);

}  // namespace
}  // namespace tusker::sql
