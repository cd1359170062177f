// What a scenario gives the load generator.
#pragma once

#include <functional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "bench/load/connection.h"
#include "common/units.h"

namespace tusker::bench {

inline constexpr int kMaxProcessCount = 256;
// For LoadPlan::max_queue_delay_ns, when more is offered than the server can serve.
inline constexpr int64_t kOverloadQueueDelayNs = 100 * kMillisecond;

// The rate and the number of sessions change linearly within a phase. Sessions never close.
struct Phase {
  std::string name;
  int duration_seconds = 0;
  double start_rate = 0;  // Transactions a second.
  double end_rate = 0;
  int end_session_count = 0;  // The first phase starts with all of its sessions open.
};

struct LoadPlan {
  std::vector<Phase> phases;
  int process_count = 1;  // On each machine.
  // A transaction that has waited this long for a session is given up, and counts with this latency.
  int64_t max_queue_delay_ns = 30 * kSecond;
  // The phases are those of the whole run, of which each machine runs an equal share.
  int machine_index = 0;
  int machine_count = 1;
  // Called once the first sessions are open. Without it, the load starts at once.
  std::function<int64_t()> choose_start_ns;
  // If not zero, each session sets it. A transaction that succeeds later than this after its intended start
  // counts as the error "too_late".
  int statement_timeout_ms = 0;
  // If not empty, sessions use this URL instead of the target's.
  std::string session_url;
  uint32_t seed = 0;  // Runs with the same seed draw the same keys.

  int GetDurationSeconds() const;
  // The second at which the first phase of this name starts.
  int GetStartSecond(const std::string& phase_name) const;
  // Past the end, the last phase with a rate of zero.
  const Phase& GetPhase(double time_seconds) const;
  double GetRate(double time_seconds) const;
  int GetSessionCount(double time_seconds) const;
  double GetExpectedTransactionCount() const;
};

// Thrown by a transaction that got an answer which cannot be right. It fails the run.
class WrongAnswer : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct TransactionContext {
  Connection& connection;
  std::mt19937_64& random;
  size_t session_index;  // Within this client process.
  double time_seconds;   // The intended start, since the load began.
  int process_index = 0;
  bool is_write = false;

  int64_t DrawUniform(int64_t minimum, int64_t maximum) {
    return std::uniform_int_distribution<int64_t>(minimum, maximum)(random);
  }
  bool DrawChance(double probability) { return std::bernoulli_distribution(probability)(random); }
};

using NamedStatements = std::vector<std::pair<std::string, std::string>>;

// Each client process has its own copy, made by fork. State that they share lives in a SharedArray.
class Workload {
 public:
  virtual ~Workload() = default;

  // Names and texts, prepared in every session.
  virtual NamedStatements ListStatements() const = 0;
  // Runs on a fiber, and sets `context.is_write` first. After a SqlError, the generator rolls back.
  virtual void RunTransaction(TransactionContext& context) = 0;

  // A probe has the round trips and the commit of a transaction of the mix, but does no work. Probes arrive
  // in addition to the transactions, and their latencies are kept apart.
  virtual bool HasProbes() const { return false; }
  virtual void RunProbe(TransactionContext& /*context*/) {}
};

// Draws ranks from 0 to count - 1 with probability proportional to (rank + 1) ^ -exponent.
std::discrete_distribution<int> MakeZipfDistribution(int count, double exponent);

}  // namespace tusker::bench
