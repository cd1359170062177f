#include "bench/report.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "bench/chart.h"

namespace tusker::bench {
namespace {

using nlohmann::ordered_json;

constexpr int kWindowSeconds = 5;

double ConvertToMib(int64_t bytes) { return RoundFigure(static_cast<double>(bytes) / kMiB); }

ordered_json DescribeLatencies(const Histogram& latencies) {
  return {{"count", latencies.GetCount()},
          {"p50_ms", latencies.GetQuantileMs(0.5)},
          {"p99_ms", latencies.GetQuantileMs(0.99)},
          {"p99_9_ms", latencies.GetQuantileMs(0.999)},
          {"max_ms", latencies.GetQuantileMs(1)}};
}

ordered_json DescribeCpu(const ServerSecond& server) {
  ordered_json cores = ordered_json::object();
  for (const auto& [tier, core_count] : server.cpu_cores) cores[tier] = RoundFigure(core_count);
  return cores;
}

ordered_json DescribeSecond(const Second& second) {
  const ServerSecond& server = second.server;
  return {{"phase", second.phase},
          {"sessions", second.session_count},
          {"transactions", second.completed_count},
          {"errors", second.error_count},
          {"p50_ms", second.GetAllLatencies().GetQuantileMs(0.5)},
          {"p99_ms", second.GetAllLatencies().GetQuantileMs(0.99)},
          {"read_p99_ms", second.reads.GetQuantileMs(0.99)},
          {"write_p99_ms", second.writes.GetQuantileMs(0.99)},
          {"client_delay_p99_ms", second.dispatch_delays.GetQuantileMs(0.99)},
          {"units", server.units},
          {"pool_mib", ConvertToMib(server.buffer_pool_bytes)},
          {"working_set_mib", ConvertToMib(server.working_set_bytes)},
          {"memory_mib", ConvertToMib(server.max_memory_bytes)},
          {"memory_cap_mib", ConvertToMib(server.memory_cap_bytes)},
          {"hit_percent", RoundFigure(GetHitPercent(server))},
          {"page_misses", server.page_miss_count},
          {"resize_state", server.resize_state},
          {"resize_reason", server.resize_reason},
          {"stolen_cpu_seconds", RoundFigure(server.stolen_cpu_seconds)},
          {"cpu_cores", DescribeCpu(server)}};
}

// The highest ratio of the compute's CPU time to what its units allow, over any window.
double FindWorstCpuFraction(const LoadResult& result) {
  double worst_fraction = 0;
  for (int index = 0; index + kWindowSeconds <= static_cast<int>(result.seconds.size()); ++index) {
    ServerSecond window = result.Merge(index, index + kWindowSeconds).server;
    if (window.unit_seconds == 0) continue;
    const double allowed_cores = UnitScale::GetCpuCores(1) * window.unit_seconds / kWindowSeconds;
    worst_fraction = std::max(worst_fraction, window.cpu_cores["compute"] / allowed_cores);
  }
  return worst_fraction;
}

void WriteFile(const std::filesystem::path& path, const std::string& contents) {
  if (!(std::ofstream(path) << contents << std::flush))
    throw std::runtime_error("cannot write " + path.string());
}

}  // namespace

double RoundFigure(double value) { return std::round(value * 1000) / 1000; }

ordered_json DescribeTransactionCost(const LoadResult& result, int first_second, int end_second) {
  const Second sum = result.Merge(first_second, end_second);
  const auto count = static_cast<double>(std::max<uint64_t>(sum.completed_count, 1));
  ordered_json cost = {{"page_misses", RoundFigure(static_cast<double>(sum.server.page_miss_count) / count)}};
  for (const auto& [tier, cores] : sum.server.cpu_cores)
    cost[tier + "_cpu_us"] = RoundFigure(cores * (end_second - first_second) * 1e6 / count);
  for (const auto& [name, value] : sum.server.io) cost[name] = RoundFigure(value / count);
  return cost;
}

Report::Report(const std::string& scenario_name)
    : document_{{"scenario", scenario_name},
                {"figures", ordered_json::object()},
                {"checks", ordered_json::array()},
                {"timeline", ordered_json::array()}} {}

void Report::AddFigure(const std::string& name, ordered_json value) {
  document_["figures"][name] = value.is_number_float() ? ordered_json(RoundFigure(value)) : std::move(value);
}

void Report::AddLatencies(const std::string& name, const Histogram& latencies) {
  AddFigure(name, DescribeLatencies(latencies));
}

void Report::AddCheck(const std::string& name, bool has_passed, const std::string& detail) {
  document_["checks"].push_back({{"name", name}, {"passed", has_passed}, {"detail", detail}});
}

void Report::AddLoad(const LoadResult& result) {
  const Second total = result.Merge(0, INT32_MAX);
  const auto [worst_p99_ms, worst_second] = result.FindWorstWindow(kWindowSeconds);
  AddFigure("worst_window_p99_ms", worst_p99_ms);
  AddFigure("worst_window_start_second", worst_second);
  AddFigure("worst_window_stolen_cpu_seconds",
            result.Merge(worst_second, worst_second + kWindowSeconds).server.stolen_cpu_seconds);
  AddFigure("stolen_cpu_seconds", total.server.stolen_cpu_seconds);
  AddLatencies("reads", total.reads);
  AddLatencies("writes", total.writes);
  AddLatencies("client_delays", total.dispatch_delays);
  AddLatencies("connects", result.connect_latencies);
  ordered_json errors = ordered_json::object();
  for (const auto& [code, error] : result.errors)
    errors[code] = {{"count", error.count}, {"example", error.first_message}};
  AddFigure("errors", errors);
  AddFigure("disconnects", result.disconnect_count);
  AddFigure("max_sessions", total.session_count);
  AddFigure("sessions_that_took_part", result.used_session_count);
  if (total.server.max_units > 0) {
    AddFigure("max_units", total.server.max_units);
    AddFigure("final_units", total.server.units);
    AddFigure("unit_seconds", total.server.unit_seconds);
  }
  const auto wrong_answers = result.errors.find("wrong_answer");
  AddCheck("every answer was right", wrong_answers == result.errors.end(),
           wrong_answers == result.errors.end() ? "" : wrong_answers->second.first_message);
  if (total.server.max_memory_bytes > 0) {
    AddFigure("max_cpu_percent_of_units", 100 * FindWorstCpuFraction(result));
    AddFigure("max_gateway_memory_mib", ConvertToMib(total.server.max_gateway_memory_bytes));
    AddCheck("the compute stayed within its memory cap", total.server.max_cap_fraction <= 1,
             fmt::format("at most {:.1f}% of it", 100 * total.server.max_cap_fraction));
  }

  for (int first = 0, end = 0; first < static_cast<int>(result.seconds.size()); first = end) {
    const std::string& name = result.seconds[first].phase;
    while (end < static_cast<int>(result.seconds.size()) && result.seconds[end].phase == name) ++end;
    const Second phase = result.Merge(first, end);
    document_["figures"]["phases"].push_back(
        {{"name", name},
         {"transactions_per_second", phase.completed_count / (end - first)},
         {"p50_ms", phase.GetAllLatencies().GetQuantileMs(0.5)},
         {"p99_ms", phase.GetAllLatencies().GetQuantileMs(0.99)},
         {"mean_units", RoundFigure(phase.server.unit_seconds / (end - first))},
         {"hit_percent", RoundFigure(GetHitPercent(phase.server))},
         {"cpu_cores", DescribeCpu(phase.server)}});
  }
  for (const Second& second : result.seconds) document_["timeline"].push_back(DescribeSecond(second));
}

void Report::CheckNoFailures(const LoadResult& result, const std::set<std::string>& expected_codes) {
  AddCheck("no connection closed", result.disconnect_count == 0,
           fmt::format("{} closed", result.disconnect_count));
  uint64_t error_count = 0;
  std::string example;
  for (const auto& [code, error] : result.errors) {
    if (expected_codes.contains(code)) continue;
    error_count += error.count;
    example = fmt::format(", such as with {}: {}", code, error.first_message);
  }
  AddCheck("no transaction failed", error_count == 0, fmt::format("{} failed{}", error_count, example));
}

void Report::MergeChecks(const Report& other) {
  ordered_json& checks = document_["checks"];
  for (const ordered_json& check : other.document_.at("checks")) {
    const auto earlier = std::find_if(checks.begin(), checks.end(), [&](const ordered_json& each) {
      return each.at("name") == check.at("name");
    });
    if (earlier == checks.end()) {
      checks.push_back(check);
    } else if (earlier->at("passed").get<bool>()) {
      *earlier = check;
    }
  }
}

bool Report::HasPassed() const {
  const ordered_json& checks = document_.at("checks");
  return std::all_of(checks.begin(), checks.end(),
                     [](const ordered_json& check) { return check.at("passed").get<bool>(); });
}

std::string Report::FormatText() const {
  std::string text;
  for (const auto& [name, value] : document_.at("figures").items()) {
    for (const ordered_json& line : value.is_array() ? value : ordered_json::array({value})) {
      text += fmt::format("{:<33} {}\n", name,
                          absl::StrReplaceAll(line.dump(), {{"\"", ""}, {",", ", "}, {":", " "}}));
    }
  }
  for (const ordered_json& check : document_.at("checks")) {
    const std::string detail = check.at("detail");
    text += fmt::format("{:<8}{}{}\n", check.at("passed").get<bool>() ? "ok" : "FAILED",
                        check.at("name").get<std::string>(), detail.empty() ? "" : " (" + detail + ")");
  }
  return text;
}

void Report::Publish(const BenchOptions& options) const {
  const std::string json_text = document_.dump(-1, ' ', false, ordered_json::error_handler_t::replace) + "\n";
  fmt::print("{}", options.prints_json ? json_text : "\n" + FormatText());
  if (options.report_path.empty()) return;
  std::filesystem::path path = options.report_path;
  const std::string chart = DrawTimeline(document_.at("timeline"));
  WriteFile(path, fmt::format("<!DOCTYPE html>\n<meta charset=\"utf-8\">\n<title>tusker bench {0}</title>\n"
                              "<h1>tusker bench {0}</h1>\n{1}<pre>{2}</pre>\n",
                              EscapeMarkup(document_.at("scenario")), chart, EscapeMarkup(FormatText())));
  WriteFile(path.replace_extension(".svg"), chart);
  WriteFile(path.replace_extension(".json"), json_text);
}

}  // namespace tusker::bench
