#include "tests/simulation/campaign.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>
#include <set>

namespace tusker::simulation {
namespace {

struct CounterTotal {
  int64_t event_count = 0;
  int64_t seed_count = 0;
};

int RunCampaign(const RunOptions& options, const RunBody& body, bool prints_counters) {
  std::map<std::string, CounterTotal> totals;
  uint64_t failure_count = 0;
  uint64_t trace_hash = 0;
  RunSeeds(options, body, [&](const RunResult& result) {
    trace_hash += result.trace_hash;
    for (const auto& [name, count] : result.counters) {
      totals[name].event_count += count;
      ++totals[name].seed_count;
    }
    if (result.outcome != RunResult::Outcome::kPassed) {
      ++failure_count;
      fmt::print("seed {} failed:\n{}", result.seed, result.output);
    }
    return true;
  });
  if (prints_counters) {
    fmt::print("{:<48} {:>12} {:>8}\n", "counter", "events", "seeds");
    for (const auto& [name, total] : totals)
      fmt::print("{:<48} {:>12} {:>8}\n", name, total.event_count, total.seed_count);
  }
  fmt::print("{} of {} seeds passed; trace hash {:016x}\n", options.seed_count - failure_count,
             options.seed_count, trace_hash);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace

int RunCampaignFromFlags(int argument_count, char** arguments, const RunBody& random_body,
                         const std::vector<Scenario>& scenarios) {
  RunOptions options;
  bool prints_counters = false;
  CLI::App app("Runs Tusker's code under simulated faults.");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "The number of consecutive seeds")->capture_default_str();
  app.add_option("--jobs", options.job_count, "The number of seeds that run at once")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);

  std::map<std::string, RunBody> bodies{{"random", random_body}};
  std::set<std::string> mutations;
  for (const Scenario& scenario : scenarios) {
    bodies[scenario.name] = scenario.body;
    if (!scenario.mutation.empty()) mutations.insert(scenario.mutation);
  }
  app.add_option("--mutation", options.mutation, "A known-wrong shortcut to enable")
      ->check(CLI::IsMember(mutations));
  std::string scenario_name = "random";
  app.add_option("--scenario", scenario_name, "The schedule of faults")
      ->capture_default_str()
      ->check(CLI::IsMember(bodies));
  app.add_flag("--verbose", options.is_verbose, "Print every fault, rare path and log line");
  app.add_flag("--counters", prints_counters, "Print how often each rare path was reached");
  CLI11_PARSE(app, argument_count, arguments);
  return RunCampaign(options, bodies.at(scenario_name), prints_counters);
}

}  // namespace tusker::simulation
