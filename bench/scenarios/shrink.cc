// From 64 to 8 units under writes, with 50,000 modified pages cached.
#include <fmt/core.h>

#include <csignal>
#include <future>

#include "bench/accounts/account_workload.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kLargeUnits = 64;
constexpr int kSmallUnits = 8;
constexpr int64_t kModifiedPageCount = 50'000;
constexpr int kShrinkWindowSeconds = 10;
// Less than commit_timeout.
constexpr int64_t kStallNs = 5 * kSecond;

// Pauses one storage node in each zone for its lifetime.
class QuorumStall {
 public:
  explicit QuorumStall(const admin::LocalCluster& cluster) {
    std::map<std::string, int> pids_by_zone;
    for (const admin::LocalNode& node : cluster.GetNodes()) {
      if (node.role == "storage" && cluster.GetPid(node) != 0) pids_by_zone[node.zone] = cluster.GetPid(node);
    }
    for (const auto& [zone, pid] : pids_by_zone) pids_.push_back(pid);
    for (const int pid : pids_) kill(pid, SIGSTOP);
  }
  ~QuorumStall() {
    for (const int pid : pids_) kill(pid, SIGCONT);
  }

 private:
  std::vector<int> pids_;
};

struct ShrinkOutcome {
  double duration_seconds = 0;  // From the request, or from the end of the stall.
  std::string delay_reason;
};

double WaitForSmallSize(const Target& target) {
  const int64_t start_ns = io::GetMonotonicNs();
  target.SetBounds(kSmallUnits, kSmallUnits, /*waits=*/true);
  return static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond;
}

ShrinkOutcome ShrinkDuringStall(const Target& target, const std::string& modification_sql) {
  Connection writer(target.GetUrl());
  std::future<void> modification;
  ShrinkOutcome outcome;
  {
    const QuorumStall stall(target.GetLocalCluster());
    modification = std::async(std::launch::async, [&] { writer.Execute(modification_sql); });
    io::SleepFor(kStallNs / 2);
    target.SetBounds(kSmallUnits, kSmallUnits, /*waits=*/false);
    io::SleepFor(kStallNs / 2);
    const nlohmann::json status =
        target.GetApi().Call("GET", admin::ApiClient::GetDatabasePath(target.GetName()));
    if (status.value("resize_state", "") == "delayed")
      outcome.delay_reason = status.value("resize_reason", "");
  }
  outcome.duration_seconds = WaitForSmallSize(target);
  modification.get();
  return outcome;
}

// Returns whether the shrink's seconds were about as good as the steady ones at the small size.
bool AddComparison(const LoadPlan& plan, const LoadResult& result, Report& report) {
  const int shrink_second = plan.GetStartSecond("shrink");
  const int steady_second = plan.GetStartSecond("small");
  const Second steady = result.Merge(steady_second, INT32_MAX);
  double lowest_hit_percent = 100;
  for (int index = shrink_second; index < steady_second; ++index) {
    lowest_hit_percent = std::min(lowest_hit_percent, GetHitPercent(result.seconds[index].server));
  }
  const double worst_p99_ms = result.FindWorstWindow(1, shrink_second, steady_second).first;
  const double steady_p99_ms = steady.GetAllLatencies().GetQuantileMs(0.99);
  report.AddFigure("shrink_worst_second_p99_ms", worst_p99_ms);
  report.AddFigure("shrink_first_second_p99_ms",
                   result.seconds[shrink_second].GetAllLatencies().GetQuantileMs(0.99));
  report.AddFigure("steady_p99_ms", steady_p99_ms);
  report.AddFigure("steady_worst_second_p99_ms", result.FindWorstWindow(1, steady_second).first);
  report.AddFigure("shrink_lowest_hit_percent", lowest_hit_percent);
  report.AddFigure("steady_hit_percent", GetHitPercent(steady.server));
  return worst_p99_ms <= 2 * steady_p99_ms && lowest_hit_percent >= GetHitPercent(steady.server) - 2;
}

}  // namespace

Report RunShrink(const BenchOptions& options) {
  const bool is_stalled = options.variant == "stalled";
  const double rate = options.rate > 0 ? options.rate : options.is_full_scale ? 15000 : 5000;
  const int session_count = options.session_count > 0 ? options.session_count : 256;
  const int steady_seconds =
      std::max(2, static_cast<int>((options.is_full_scale ? 20 : 10) * options.time_scale));
  const LoadPlan plan{{{"large", steady_seconds, rate, rate, session_count},
                       {"shrink", kShrinkWindowSeconds, rate, rate, session_count},
                       {"small", steady_seconds, rate, rate, session_count}},
                      ChooseProcessCount(options, session_count, rate)};

  const Target target(options);
  RequireUnits(target, kLargeUnits);
  if (is_stalled) target.GetLocalCluster();
  target.SetBounds(kLargeUnits, kLargeUnits, /*waits=*/true);
  const int64_t page_count = PrepareAccounts(target.GetUrl(), GetTableBytes(options, 768 * kMiB));
  const AccessPattern pattern{.hot_bytes = (options.variant.starts_with("exceeds") ? 300 : 96) * kMiB,
                              .write_share = 0.8};
  AccountWorkload workload(target.GetUrl(), page_count, [&](double) { return pattern; });

  // The modified pages come first, so that the hot set lies in the memory that the shrink releases.
  CoolDown(target, kLargeUnits, kLargeUnits);
  const std::string modification_sql = MakePageModificationSql(page_count, kModifiedPageCount);
  Connection(target.GetUrl())
      .Execute(fmt::format("{}; SELECT count(token) FROM accounts WHERE id < {}", modification_sql,
                           pattern.hot_bytes / (8 * kKiB) * kAccountsPerPage));

  std::future<ShrinkOutcome> shrink;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index + 1 != plan.GetStartSecond("shrink")) return true;
    shrink = std::async(std::launch::async, [&] {
      return is_stalled ? ShrinkDuringStall(target, modification_sql)
                        : ShrinkOutcome{WaitForSmallSize(target)};
    });
    return true;
  });
  const ShrinkOutcome outcome = shrink.get();

  Report report("shrink");
  report.AddLoad(result);
  report.AddFigure(is_stalled ? "seconds_to_shrink_after_stall" : "seconds_to_shrink",
                   outcome.duration_seconds);
  const bool is_invisible = AddComparison(plan, result, report);
  report.AddFigure("meets_target",
                   outcome.duration_seconds <= kShrinkWindowSeconds && (is_stalled || is_invisible));
  if (is_stalled) {
    report.AddCheck("the shrink was delayed for the quorum",
                    outcome.delay_reason.find("quorum") != std::string::npos, outcome.delay_reason);
  }
  report.CheckNoFailures(result);
  target.SetBounds(1, kLargeUnits, /*waits=*/false);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace tusker::bench
