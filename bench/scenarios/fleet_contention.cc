// Ten on-sales at once on hosts that cannot hold them all. Two of them have a schedule.
#include <absl/time/clock.h>
#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <set>

#include "admin/files.h"
#include "bench/compare/child_process.h"
#include "bench/onsale/dataset.h"
#include "bench/scenarios/fleet.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

using nlohmann::json;

constexpr size_t kSaleCount = 10;
constexpr size_t kScheduledCount = 2;
constexpr int64_t kSampleIntervalNs = 250 * kMillisecond;
// The second schedule is made when its host is already full, this long before it starts.
constexpr int kNoticeSeconds = 5;
constexpr double kMinBudgetUse = 0.9;

struct Sale {
  BenchOptions options;
  std::optional<Target> target;
  std::optional<ChildProcess> client;
  json first_status;
  int scheduled_units = 0;
  int64_t schedule_start_ns = 0;
  int min_units_in_schedule = INT32_MAX;
  int64_t unit_sum = 0;  // Over the samples in which its host was short.
  int64_t sample_count = 0;

  std::string GetReportPath(const char* extension) const {
    return std::filesystem::temp_directory_path() / (target->GetName() + extension);
  }
};

class Contention {
 public:
  Contention(const BenchOptions& options, admin::ApiClient& api)
      : api_(api),
        rate_(options.rate > 0        ? options.rate
              : options.is_full_scale ? 4000
                                      : 1500),
        session_count_(options.session_count > 0 ? options.session_count
                       : options.is_full_scale   ? 1000
                                                 : 100),
        ramp_seconds_(options.is_full_scale ? 10 : 2),
        peak_seconds_(options.peak_seconds > 0 ? options.peak_seconds
                      : options.is_full_scale  ? 60
                                               : 3 * kNoticeSeconds),
        sales_(kSaleCount) {
    const json nodes = api_.Call("GET", "/v1/nodes").at("nodes");
    for (const json& node : nodes) {
      if (node.at("role") == "agent") budget_units_[node.at("name")] = node.at("budget_units");
    }
    for (Sale& sale : sales_) sale.options = options;
  }

  ~Contention() {
    for (Sale& sale : sales_) {
      if (!sale.target) continue;
      sale.client.reset();
      std::error_code ignored;
      for (const char* extension : {".html", ".svg", ".json"})
        std::filesystem::remove(sale.GetReportPath(extension), ignored);
      try {
        api_.DropDatabase(sale.target->GetName(), /*purges=*/true);
      } catch (const std::exception& error) {
        fmt::print(stderr, "cannot purge database {}: {}\n", sale.target->GetName(), error.what());
      }
    }
  }

  void LoadDatabases() {
    std::vector<std::future<void>> loads;
    for (size_t index = 0; index < sales_.size(); ++index) {
      Sale& sale = sales_[index];
      sale.options.database_name = fmt::format("sale_{}_{}", getpid(), index);
      sale.target.emplace(sale.options);
      loads.push_back(std::async(std::launch::async, [this, &sale] {
        PrepareDataset(sale.target->GetUrl(), DatasetShape::ForScale(false),
                       rate_ * (ramp_seconds_ + peak_seconds_));
        sale.target->SetBounds(1, 1, /*waits=*/true);
        sale.target->SetBounds(1, 64, /*waits=*/false);
      }));
    }
    for (std::future<void>& load : loads) load.get();
  }

  void RunSales() {
    for (Sale& sale : sales_)
      sale.first_status = api_.Call("GET", admin::ApiClient::GetDatabasePath(sale.target->GetName()));
    AddSchedule(sales_[0]);
    for (Sale& sale : sales_) {
      sale.client.emplace(std::vector<std::string>{
          std::filesystem::read_symlink("/proc/self/exe"), "bench", "onsale", "--variant=peak-only", "--url",
          sale.target->GetUrl(), fmt::format("--rate={}", rate_),
          fmt::format("--sessions={}", session_count_), fmt::format("--ramp-seconds={}", ramp_seconds_),
          fmt::format("--peak-seconds={}", peak_seconds_), "--report", sale.GetReportPath(".html")});
    }
    io::SleepFor((1 + ramp_seconds_) * kSecond);
    const int64_t start_ns = io::GetMonotonicNs();
    for (int64_t elapsed_ns = 0; elapsed_ns < peak_seconds_ * kSecond;
         elapsed_ns = io::GetMonotonicNs() - start_ns) {
      if (sales_[1].scheduled_units == 0 && elapsed_ns >= peak_seconds_ * kSecond / 4) AddSchedule(sales_[1]);
      TakeSample();
      io::SleepFor(kSampleIntervalNs);
    }
    // A schedule that was accepted late is checked too.
    io::SleepFor(std::max<int64_t>(sales_[1].schedule_start_ns - io::GetMonotonicNs(), 0));
    const int64_t now_ns = io::GetMonotonicNs();
    RecordScheduledUnits(ReadStatuses(), now_ns);
  }

  void AddResults(Report& report) {
    nlohmann::ordered_json rows;
    int replaced_count = 0;
    int unmet_schedule_count = 0;
    std::string failures;
    for (Sale& sale : sales_) {
      const json document = ReadClientReport(sale);
      const json& figures = document.at("figures");
      const json status = api_.Call("GET", admin::ApiClient::GetDatabasePath(sale.target->GetName()));
      replaced_count += status.at("pid") != sale.first_status.at("pid") &&
                        status.at("host") == sale.first_status.at("host");
      unmet_schedule_count += sale.min_units_in_schedule < sale.scheduled_units;
      // An overloaded database may leave transactions in its clients' queues. None that began may fail.
      for (const auto& [code, error] : figures.at("errors").items()) {
        if (code != "not_started") failures += fmt::format("{}: {}; ", sale.target->GetName(), error.dump());
      }
      for (const json& check : document.at("checks")) {
        const bool depends_on_speed =
            check.at("name") == "no transaction failed" || check.at("name") == "every session opened";
        if (check.at("passed") == false && !depends_on_speed)
          failures += fmt::format("{}: {}; ", sale.target->GetName(), check.dump());
      }
      rows.push_back(
          {{"host", sale.first_status.at("host")},
           {"scheduled_units", sale.scheduled_units},
           {"mean_units", std::round(10.0 * sale.unit_sum / std::max<int64_t>(sale.sample_count, 1)) / 10},
           {"peak_p99_ms", figures.at("phases").back().at("p99_ms")},
           {"transactions_per_second", figures.at("phases").back().at("transactions_per_second")}});
    }
    const double budget_use = budget_use_sum_ / std::max<int64_t>(short_sample_count_, 1);
    report.AddFigure("sales", rows);
    report.AddFigure("budget_in_use_percent", 100 * budget_use);
    report.AddCheck(
        "a host was short, and said so", short_sample_count_ > 0,
        short_sample_count_ > 0 ? shortage_reason_ : "lower \"tusker up --host-units\", or raise --rate");
    report.AddCheck("no host granted more than its budget", max_budget_use_ <= 1,
                    fmt::format("at most {:.0f}%", 100 * max_budget_use_));
    report.AddCheck("a short host had at least 90% of its budget in use", budget_use >= kMinBudgetUse,
                    fmt::format("{:.1f}% on average", 100 * budget_use));
    report.AddCheck("the scheduled databases had their units", unmet_schedule_count == 0,
                    fmt::format("{} of {} did not", unmet_schedule_count, kScheduledCount));
    report.AddCheck("no compute was killed", replaced_count == 0, fmt::format("{} were", replaced_count));
    report.AddCheck("nothing aborted, and every answer was right", failures.empty(), failures);
  }

 private:
  // Two of them fit one host.
  void AddSchedule(Sale& sale) {
    sale.scheduled_units = std::min(64, 1 + std::max(1, budget_units_.at(sale.first_status.at("host")) / 4));
    const absl::Time start_time = absl::Now() + absl::Seconds(kNoticeSeconds);
    api_.Call("POST", admin::ApiClient::GetDatabasePath(sale.target->GetName()) + "/schedules",
              {{"start_time", absl::FormatTime(start_time, absl::UTCTimeZone())},
               {"end_time", absl::FormatTime(start_time + absl::Hours(48), absl::UTCTimeZone())},
               {"units", sale.scheduled_units}});
    // No host knows of the schedule until etcd has stored it, which takes seconds on a slow disk.
    sale.schedule_start_ns = io::GetMonotonicNs() + kNoticeSeconds * kSecond;
  }

  std::map<std::string, json> ReadStatuses() {
    std::map<std::string, json> statuses;
    const json databases = api_.Call("GET", "/v1/databases?status=true").at("databases");
    for (const json& database : databases) {
      if (database.at("state") == "ready") statuses[database.at("name")] = database;
    }
    return statuses;
  }

  void RecordScheduledUnits(const std::map<std::string, json>& statuses, int64_t now_ns) {
    for (Sale& sale : sales_) {
      const auto entry = statuses.find(sale.target->GetName());
      if (entry == statuses.end() || sale.scheduled_units == 0 || now_ns < sale.schedule_start_ns) continue;
      sale.min_units_in_schedule = std::min(sale.min_units_in_schedule, entry->second.at("units").get<int>());
    }
  }

  void TakeSample() {
    const int64_t now_ns = io::GetMonotonicNs();
    // The databases are not read at one instant, so a unit that changes hands could count twice. The smaller
    // of two readings was held in between.
    const std::map<std::string, json> earlier_statuses = ReadStatuses();
    const std::map<std::string, json> statuses = ReadStatuses();
    std::map<std::string, int> used_units;
    std::set<std::string> short_hosts;
    for (const auto& [name, status] : statuses) {
      if (!earlier_statuses.contains(name)) continue;
      used_units[status.at("host")] +=
          std::min(status.at("units").get<int>(), earlier_statuses.at(name).at("units").get<int>()) - 1;
      if (status.at("resize_state") != "delayed" || status.at("units") >= status.at("target_units")) continue;
      short_hosts.insert(status.at("host").get<std::string>());
      shortage_reason_ = status.at("resize_reason");
    }
    for (const auto& [host, units] : used_units) {
      const double budget_use = static_cast<double>(units) / budget_units_.at(host);
      max_budget_use_ = std::max(max_budget_use_, budget_use);
      if (!short_hosts.contains(host)) continue;
      budget_use_sum_ += budget_use;
      ++short_sample_count_;
    }
    RecordScheduledUnits(statuses, now_ns);
    for (Sale& sale : sales_) {
      const auto entry = statuses.find(sale.target->GetName());
      if (entry == statuses.end()) continue;
      const int units = entry->second.at("units");
      if (!short_hosts.contains(entry->second.at("host"))) continue;
      sale.unit_sum += units;
      ++sale.sample_count;
    }
  }

  static json ReadClientReport(Sale& sale) {
    try {
      sale.client->Wait();
    } catch (const std::runtime_error&) {
      // A client whose checks failed has still written its report.
      if (!std::filesystem::exists(sale.GetReportPath(".json"))) throw;
    }
    return json::parse(admin::ReadTextFile(sale.GetReportPath(".json")));
  }

  admin::ApiClient& api_;
  const double rate_;
  const int session_count_;
  const int ramp_seconds_;
  const int peak_seconds_;
  std::vector<Sale> sales_;
  std::map<std::string, int> budget_units_;  // By host.
  std::string shortage_reason_;
  double max_budget_use_ = 0;
  double budget_use_sum_ = 0;
  int64_t short_sample_count_ = 0;
};

}  // namespace

Report RunContention(const BenchOptions& options, admin::ApiClient& api) {
  Report report("fleet");
  Contention contention(options, api);
  contention.LoadDatabases();
  fmt::print(stderr, "Running {} on-sales.\n", kSaleCount);
  contention.RunSales();
  contention.AddResults(report);
  return report;
}

}  // namespace tusker::bench
