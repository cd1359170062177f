// Times cached plans in process, through the simple protocol's session code but without formatting results.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <random>

#include "common/units.h"
#include "sql/session/testing/test_database.h"

namespace tusker::sql {
namespace {

constexpr int kSectionCount = 2000;
constexpr int kOrderCount = 100'000;

Database& GetDatabase() {
  static Database& database = []() -> Database& {
    auto* test_database = new TestDatabase({}, /*pool_limit_bytes=*/kGiB);
    LocalSession(test_database->GetDatabase())
        .RunAndDiscard(fmt::format(R"(
      CREATE TABLE events (id int PRIMARY KEY, name text NOT NULL);
      CREATE TABLE sections (id int PRIMARY KEY, event_id int REFERENCES events, name text, sold int CHECK (sold >= 0));
      CREATE TABLE seats (section_id int REFERENCES sections, number int, price int, is_sold bool NOT NULL,
                          cart_id int8, held_until timestamptz, label text, notes text, PRIMARY KEY (section_id, number));
      CREATE TABLE orders (id int8 PRIMARY KEY, section_id int REFERENCES sections, total int8);
      CREATE TABLE tickets (order_id int8 REFERENCES orders, number int, barcode text, PRIMARY KEY (order_id, number));
      INSERT INTO events SELECT n, 'Concert ' || n FROM generate_series(0, {0} / 20) n;
      INSERT INTO sections SELECT n, n / 20, 'Section ' || n, 0 FROM generate_series(0, {0}) n;
      INSERT INTO seats SELECT s, n, 5000, n <= 250, NULL, NULL, 'Row 1, seat ' || n, 'Gate 1, stairs 2, clear view'
        FROM generate_series(0, {0}) s, generate_series(1, 500) n;
      INSERT INTO orders SELECT n, n % {0}, 9950 FROM generate_series(0, {1}) n;
      INSERT INTO tickets SELECT o, n, md5(o::text) FROM generate_series(0, {1}) o, generate_series(1, 4) n;
      CREATE FUNCTION read_sections(first_id int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE result int;
        BEGIN
          FOR n IN 0..9 LOOP SELECT sold INTO result FROM sections WHERE id = first_id + n; END LOOP;
          RETURN result;
        END $$;
      CREATE FUNCTION sell(section int) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN UPDATE sections SET sold = sold + 1 WHERE id = section; END $$;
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

constexpr char kSeatMap[] = R"(
  SELECT number, label, price, is_sold OR coalesce(held_until > now(), false) FROM seats
  WHERE section_id = {} AND number BETWEEN 251 AND 300 ORDER BY number)";
constexpr char kOrderLookup[] = R"(
  SELECT o.total, e.name, s.name, t.number, t.barcode FROM orders o JOIN sections s ON s.id = o.section_id
  JOIN events e ON e.id = s.event_id JOIN tickets t ON t.order_id = o.id WHERE o.id = {})";
// The holds expire at once, so that every run finds the same seats after the 250 that are sold.
constexpr char kClaim[] = R"(
  WITH free AS (SELECT number FROM seats WHERE section_id = {0} AND NOT is_sold
                AND (held_until IS NULL OR held_until < now()) ORDER BY number LIMIT 3 FOR UPDATE SKIP LOCKED)
  UPDATE seats SET cart_id = 1, held_until = now() FROM free
  WHERE section_id = {0} AND seats.number = free.number RETURNING seats.number)";
constexpr char kSale[] = R"(
  UPDATE seats SET price = price + 1 WHERE section_id = {} AND number = ANY ('{{7,8,9}}'::int[]) AND is_sold
  RETURNING number, price)";
constexpr char kDistinctSort[] =
    "SELECT DISTINCT label FROM seats WHERE section_id = {} AND number <= 100 ORDER BY 1";

BENCHMARK_CAPTURE(RunStatement, constant, "SELECT {}", 100);
BENCHMARK_CAPTURE(RunStatement, point, "SELECT sold FROM sections WHERE id = {}", kSectionCount);
BENCHMARK_CAPTURE(RunStatement, seat_map, kSeatMap, kSectionCount)->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(RunStatement, order_lookup, kOrderLookup, kOrderCount)->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(RunStatement, distinct_sort, kDistinctSort, kSectionCount)->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(RunStatement, claim, kClaim, kSectionCount);
BENCHMARK_CAPTURE(RunStatement, sale, kSale, kSectionCount);
BENCHMARK_CAPTURE(RunStatement, function_with_10_points, "SELECT read_sections({})", kSectionCount - 10);
BENCHMARK_CAPTURE(RunStatement, function_with_counter, "SELECT sell({})", kSectionCount);
BENCHMARK_CAPTURE(RunStatement, counter, "UPDATE sections SET sold = sold + 1 WHERE id = {}", kSectionCount);

}  // namespace
}  // namespace tusker::sql
