#include <fmt/core.h>
#include <unistd.h>

#include <future>

#include "bench/scenarios/fleet.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kRowCount = 1000;
// The migration needs several times the memory of an idle database for a list of this length.
constexpr int kPriceListRowCount = 10000;

std::string GetName(size_t index) { return fmt::format("fleet_{}_{}", getpid(), index); }

}  // namespace

IdleFleet::~IdleFleet() {
  try {
    ForEachDatabase([&](size_t index) {
      if (!urls_[index].empty()) api_.DropDatabase(GetName(index), /*purges=*/true);
    });
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot purge the fleet's databases: {}\n", error.what());
  }
}

double IdleFleet::Create() {
  return ForEachDatabase([&](size_t index) {
    urls_[index] = api_.CreateDatabase({{"name", GetName(index)}});
    sessions_[index] = std::make_unique<Connection>(urls_[index]);
  });
}

double IdleFleet::Load() {
  return ForEachDatabase([&](size_t index) {
    sessions_[index]->Execute(fmt::format(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity bigint, description text); "
        "INSERT INTO stock SELECT id, id + {}, repeat('x', 100) FROM generate_series(1, {}) AS id",
        index * kRowCount, kRowCount));
  });
}

double IdleFleet::Reconnect() {
  return ForEachDatabase(
      [&](size_t index) { sessions_[index] = std::make_unique<Connection>(urls_[index]); });
}

double IdleFleet::Migrate(size_t concurrency) {
  is_migrated_ = true;
  std::string factors = "(1, 1)";
  for (int id = 2; id <= kPriceListRowCount; ++id) factors += fmt::format(", ({}, 1)", id);
  const std::string sql = fmt::format(
      "ALTER TABLE stock ADD price bigint; "
      "UPDATE stock SET price = quantity * factor FROM (VALUES {}) AS list (id, factor) WHERE stock.id = "
      "list.id; "
      "CREATE INDEX ON stock (price)",
      factors);
  return ForEachDatabase([&](size_t index) { sessions_[index]->Execute(sql); }, concurrency);
}

Histogram IdleFleet::RunQueries(size_t query_count) {
  Histogram latencies;
  const int64_t start_ns = io::GetMonotonicNs();
  for (size_t count = 0; count < query_count; ++count) {
    const int64_t due_ns = start_ns + static_cast<int64_t>(count) * kSecond / kNeighborQueriesPerSecond;
    io::SleepFor(due_ns - io::GetMonotonicNs());
    CheckAnswer(next_index_++ % sessions_.size());
    latencies.Add(io::GetMonotonicNs() - due_ns);
  }
  return latencies;
}

void IdleFleet::CheckAllAnswers() {
  ForEachDatabase([&](size_t index) { CheckAnswer(index); });
}

// Each database has its own values, so an answer from another one is wrong.
void IdleFleet::CheckAnswer(size_t index) {
  const size_t id = index * 7 % kRowCount + 1;
  const QueryResult result = sessions_[index]->Execute(
      fmt::format("SELECT {} FROM stock WHERE id = {}", is_migrated_ ? "price" : "quantity", id));
  wrong_answer_count_ +=
      result.GetRowCount() != 1 || result.GetInteger() != static_cast<int64_t>(index * kRowCount + id);
}

double IdleFleet::ForEachDatabase(const std::function<void(size_t)>& body, size_t thread_count) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads;
  std::promise<void> start;  // Its destruction also releases the threads, if one of them cannot be created.
  const std::shared_future<void> started = start.get_future();
  for (size_t thread = 0; thread < thread_count; ++thread) {
    threads.push_back(std::async(std::launch::async, [&, started] {
      started.get();
      for (size_t index; (index = next_index++) < urls_.size();) body(index);
    }));
  }
  const int64_t start_ns = io::GetMonotonicNs();
  start.set_value();
  for (std::future<void>& thread : threads) thread.get();
  return static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond;
}

}  // namespace tusker::bench
