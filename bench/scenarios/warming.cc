// `growth --variant warming`: fills an empty pool in each of four ways, while a load misses in the same
// table.
#include <fmt/core.h>

#include "bench/accounts/account_workload.h"
#include "bench/load/background_task.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kColdSeconds = 3;
constexpr int kMaxWarmingSeconds = 600;
// LZ4 then leaves about half of a page, as in the on-sale's tables.
constexpr double kRandomPaddingShare = 0.4;
constexpr int64_t kPollIntervalNs = 20 * kMillisecond;

class WarmingRun {
 public:
  explicit WarmingRun(const BenchOptions& options)
      : options_(options),
        target_(options),
        units_(options.fixed_units > 0 ? options.fixed_units
               : options.is_full_scale ? 64
                                       : 8),
        connection_(target_.GetUrl()) {
    RequireUnits(target_, units_);
    target_.SetBounds(units_, units_, /*waits=*/true);
    table_bytes_ = ReadStatus("buffer_pool_limit_bytes") * 3 / 4;
    workload_.emplace(target_.GetUrl(), PrepareAccounts(target_.GetUrl(), table_bytes_, kRandomPaddingShare),
                      [](double) {
                        return AccessPattern{.write_share = 0.1, .cold_read_share = 1, .cold_write_share = 1};
                      });
  }

  Report Run() {
    MeasureStatement("prewarm", "SELECT tusker_prewarm('accounts')");
    MeasureStatement("scan", "SELECT sum(balance) FROM accounts");
    MeasureHotPageList();
    MeasureStandby();
    workload_->CheckResults(target_.GetUrl(), report_);
    return std::move(report_);
  }

 private:
  int64_t ReadStatus(const char* column) {
    return connection_.Execute(fmt::format("SELECT {} FROM tusker_status", column)).GetInteger();
  }
  int64_t ReadPoolBytes() { return ReadStatus("buffer_pool_bytes"); }

  // Returns the bytes that `read_pool_bytes` has last reported.
  int64_t WaitUntilCached(absl::FunctionRef<int64_t()> read_pool_bytes) const {
    const int64_t deadline_ns = io::GetMonotonicNs() + kMaxWarmingSeconds / 4 * kSecond;
    int64_t pool_bytes = 0;
    while ((pool_bytes = read_pool_bytes()) < table_bytes_ * 9 / 10 && io::GetMonotonicNs() < deadline_ns)
      io::SleepFor(kPollIntervalNs);
    return pool_bytes;
  }

  // What the hot page list loads after the growth, before the statement starts, is not counted.
  void MeasureStatement(const std::string& name, const std::string& statement) {
    CoolDown(target_, units_, units_);
    MeasureBesideLoad(name, [&] {
      const int64_t start_bytes = ReadPoolBytes();
      connection_.Execute(statement);
      return std::pair(start_bytes, ReadPoolBytes());
    });
  }

  void MeasureHotPageList() {
    // From its third scan on, a page counts as used. The list is saved every 10 s.
    for (int second = 0; second < 16; ++second, io::SleepFor(kSecond))
      connection_.Execute(second < 5 ? "SELECT sum(balance) FROM accounts" : "SELECT 1");
    CoolDown(target_, 1, 1);
    MeasureBesideLoad("hot_page_list", [&] {
      const int64_t start_bytes = ReadPoolBytes();
      target_.SetBounds(units_, units_, /*waits=*/false);
      return std::pair(start_bytes, WaitUntilCached([&] { return ReadPoolBytes(); }));
    });
  }

  // The time includes the standby's start, and the delay of its reports.
  void MeasureStandby() {
    admin::ApiClient& api = target_.GetApi();
    const nlohmann::json nodes = api.Call("GET", "/v1/nodes").at("nodes");
    const auto is_host = [](const nlohmann::json& node) { return node.contains("budget_units"); };
    if (std::count_if(nodes.begin(), nodes.end(), is_host) < 2) return;
    const std::string path = admin::ApiClient::GetDatabasePath(target_.GetName());
    MeasureBesideLoad("standby", [&] {
      api.Call("PATCH", path, {{"min_replicas", 1}});
      return std::pair(int64_t{0}, WaitUntilCached([&] {
                         const nlohmann::json replicas = api.Call("GET", path).at("replicas");
                         const nlohmann::json bytes =
                             replicas.empty() ? nlohmann::json() : replicas[0].at("buffer_pool_bytes");
                         return bytes.is_null() ? 0 : bytes.get<int64_t>();
                       }));
    });
    api.Call("PATCH", path, {{"min_replicas", 0}});
  }

  // `warm` returns the size of the pool before and after.
  void MeasureBesideLoad(const std::string& name, absl::FunctionRef<std::pair<int64_t, int64_t>()> warm) {
    const double rate = options_.rate > 0 ? options_.rate : options_.is_full_scale ? 10000 : 500;
    const int session_count = options_.session_count > 0 ? options_.session_count
                              : options_.is_full_scale   ? 1000
                                                         : 50;
    LoadPlan plan{{{"cold", kColdSeconds, rate, rate, session_count},
                   {name, kMaxWarmingSeconds, rate, rate, session_count}},
                  ChooseProcessCount(options_, session_count, rate)};
    plan.seed = ++load_count_;
    int64_t duration_ns = 0;
    std::pair<int64_t, int64_t> pool_bytes;
    std::optional<BackgroundTask> warming;
    int finished_second_count = 0;
    const LoadResult result = RunLoad(target_, plan, *workload_, [&](int index, const Second&) {
      if (index + 1 == kColdSeconds) {
        warming.emplace([&](const std::atomic<bool>& /*is_stopping*/) {
          const int64_t start_ns = io::GetMonotonicNs();
          pool_bytes = warm();
          duration_ns = io::GetMonotonicNs() - start_ns;
        });
      }
      // The last second is wholly after the warming.
      return !warming || !warming->HasFinished() || ++finished_second_count < 2;
    });
    warming->Join();

    const double warmed_mib = static_cast<double>(pool_bytes.second - pool_bytes.first) / kMiB;
    report_.AddFigure(name + ".warmed_mib", warmed_mib);
    report_.AddFigure(name + ".mib_per_second", warmed_mib * kSecond / static_cast<double>(duration_ns));
    report_.AddFigure(name + ".p99_ms_before",
                      result.FindWorstWindow(1, kColdSeconds - 1, kColdSeconds).first);
    report_.AddFigure(name + ".worst_second_p99_ms", result.FindWorstWindow(1, kColdSeconds).first);
    report_.AddFigure(name + ".hit_percent_after", GetHitPercent(result.seconds.back().server));
    report_.AddCheck(name + " caches the table", pool_bytes.second >= table_bytes_ * 9 / 10,
                     fmt::format("{} of {} MiB", pool_bytes.second / kMiB, table_bytes_ / kMiB));
    report_.AddCheck(name + " starts cold", pool_bytes.first <= table_bytes_ * 3 / 4,
                     fmt::format("{} MiB were cached", pool_bytes.first / kMiB));
    report_.CheckNoFailures(result);
  }

  const BenchOptions& options_;
  const Target target_;
  const int units_;
  Connection connection_;
  int64_t table_bytes_ = 0;
  uint32_t load_count_ = 0;
  std::optional<AccountWorkload> workload_;
  Report report_{"growth"};
};

}  // namespace

Report RunWarming(const BenchOptions& options) { return WarmingRun(options).Run(); }

}  // namespace tusker::bench
