// The cost of a statement from its protocol messages to its result, without sockets or storage nodes.
#include <benchmark/benchmark.h>

#include <random>

#include "compute/testing/client_messages.h"
#include "sql/session/testing/test_database.h"

namespace tusker::compute {
namespace {

constexpr int kRowCount = 100'000;

sql::Database& GetDatabase() {
  static sql::TestDatabase* const database = [] {
    auto* created = new sql::TestDatabase({}, kGiB);
    sql::LocalSession(created->GetDatabase())
        .Run(fmt::format(
            "CREATE TABLE seats (id int PRIMARY KEY, label text, price int, state int); INSERT INTO seats "
            "SELECT n, 'seat ' || n, n % 200, 0 FROM generate_series(0, {}) n; ANALYZE",
            kRowCount));
    return created;
  }();
  return database->GetDatabase();
}

// What libpq sends for a prepared statement.
std::string MakeExecution(std::string_view statement, const std::vector<std::string>& parameters) {
  return MakeBind("", statement, parameters) + MakeDescribe('P', "") + MakeExecute("") + MakeMessage('S');
}

void RunRequests(benchmark::State& state, std::string_view prepared_text,
                 const std::function<std::string(const std::string& key)>& make_request) {
  DirectSession session(GetDatabase());
  session.Exchange(MakeParse("s", prepared_text) + MakeMessage('S'));
  std::mt19937 random(state.thread_index());
  std::vector<std::string> requests(1024);
  for (std::string& request : requests) {
    // Each thread has its own rows.
    request = make_request(
        std::to_string(random() % (kRowCount / 16 - 50) + state.thread_index() * (kRowCount / 16)));
  }
  size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) session.Exchange(requests[index++ % requests.size()]);
  if (SummarizeMessages(session.Exchange(requests[0])).find("E(") != std::string::npos)
    state.SkipWithError("failed");
}

void RunPrepared(benchmark::State& state, std::string_view text) {
  RunRequests(state, text, [](const std::string& key) { return MakeExecution("s", {key}); });
}

void RunUnnamed(benchmark::State& state, std::string_view text) {
  RunRequests(state, "",
              [&](const std::string& key) { return MakeParse("", text) + MakeExecution("", {key}); });
}

void RunSimple(benchmark::State& state, const std::string& prefix) {
  RunRequests(state, "", [&](const std::string& key) { return MakeQuery(prefix + key); });
}

void RunUnnamedWithLiteral(benchmark::State& state, const std::string& prefix) {
  RunRequests(state, "",
              [&](const std::string& key) { return MakeParse("", prefix + key) + MakeExecution("", {}); });
}

void RunTransaction(benchmark::State& state) {
  RunRequests(state, "UPDATE seats SET state = state + 1 WHERE id = $1", [](const std::string& key) {
    return MakeQuery("BEGIN") + MakeExecution("s", {key}) + MakeQuery("COMMIT");
  });
}

BENCHMARK_CAPTURE(RunPrepared, constant, "SELECT $1::int")->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(RunPrepared, point, "SELECT price FROM seats WHERE id = $1")->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(RunPrepared, range, "SELECT * FROM seats WHERE id >= $1 AND id < $1 + 50")
    ->Threads(1)
    ->Threads(8);
BENCHMARK_CAPTURE(RunUnnamed, point, "SELECT price FROM seats WHERE id = $1")->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(RunSimple, point, "SELECT price FROM seats WHERE id = ")->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(RunUnnamedWithLiteral, point, "SELECT price FROM seats WHERE id = ");
BENCHMARK(RunTransaction);

}  // namespace
}  // namespace tusker::compute
