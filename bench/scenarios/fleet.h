// What the variants of the fleet scenario share.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "bench/report.h"

namespace tusker::bench {

inline constexpr size_t kFleetThreadCount = 32;
inline constexpr int kNeighborQueriesPerSecond = 100;

// Small databases, each with an open session. They exist from Create until destruction.
class IdleFleet {
 public:
  IdleFleet(admin::ApiClient& api, size_t database_count)
      : api_(api), urls_(database_count), sessions_(database_count) {}
  ~IdleFleet();

  size_t GetDatabaseCount() const { return urls_.size(); }

  // Each returns the seconds that it took.
  double Create();
  double Load();
  double Reconnect();
  // Adds a column, fills it from a price list and indexes it, in this many databases at a time.
  double Migrate(size_t concurrency);

  // Queries the databases in turn, open-loop.
  Histogram RunQueries(size_t query_count);
  void CheckAllAnswers();
  int GetWrongAnswerCount() const { return wrong_answer_count_; }

 private:
  void CheckAnswer(size_t index);
  double ForEachDatabase(const std::function<void(size_t)>& body, size_t thread_count = kFleetThreadCount);

  admin::ApiClient& api_;
  std::vector<std::string> urls_;
  std::vector<std::unique_ptr<Connection>> sessions_;
  bool is_migrated_ = false;
  size_t next_index_ = 0;
  std::atomic<int> wrong_answer_count_ = 0;
};

Report RunContention(const BenchOptions& options, admin::ApiClient& api);

}  // namespace tusker::bench
