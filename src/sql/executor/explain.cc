#include "sql/executor/explain.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "io/fiber.h"
#include "sql/executor/execution_state.h"
#include "sql/executor/plan_description.h"

namespace tusker::sql {
namespace {

// Costs are shown in microseconds, and times in milliseconds.
constexpr double kNsPerCostUnit = 1e3;
constexpr double kNsPerTimeUnit = 1e6;

// Averages over the runs of a node.
struct Measurement {
  explicit Measurement(const NodeStatistics& statistics) : loop_count(statistics.open_count) {
    const auto divisor = static_cast<double>(std::max<int64_t>(loop_count, 1));
    startup_ms = static_cast<double>(statistics.first_row_ns) / kNsPerTimeUnit / divisor;
    total_ms = static_cast<double>(statistics.total_ns) / kNsPerTimeUnit / divisor;
    row_count = std::llround(static_cast<double>(statistics.row_count) / divisor);
  }

  int64_t loop_count;
  double startup_ms;
  double total_ms;
  int64_t row_count;
};

class PlanFormatter {
 public:
  PlanFormatter(const ExplainOptions& options, const std::vector<NodeStatistics>& statistics)
      : options_(options), statistics_(statistics) {}

  void AppendLines(const NodeDescription& description, size_t indent, std::vector<std::string>& lines) const {
    io::CheckStackDepth();
    if (!description.subplan_name.empty()) {
      lines.push_back(std::string(indent, ' ') + description.subplan_name);
      indent += 2;
    }
    const std::string prefix = lines.empty() ? "" : std::string(indent, ' ') + "->  ";
    lines.push_back(prefix + FormatTitle(description) + FormatNumbers(*description.node));
    indent = prefix.size() + 2;
    for (const auto& [name, text] : description.details)
      lines.push_back(fmt::format("{:{}}{}: {}", "", indent, name, text));
    for (const NodeDescription& child : description.children) AppendLines(child, indent, lines);
  }

  nlohmann::ordered_json ToJson(const NodeDescription& description) const {
    io::CheckStackDepth();
    nlohmann::ordered_json object = {{"Node Type", description.type}};
    for (const auto& [name, text] :
         {std::pair("Subplan Name", description.subplan_name),
          std::pair("Index Name", description.index_name),
          std::pair("Relation Name", description.relation_name), std::pair("Alias", description.alias)}) {
      if (!text.empty()) object[name] = text;
    }
    const Estimate& estimate = description.node->estimate;
    if (options_.shows_costs) {
      object["Startup Cost"] = estimate.startup_cost / kNsPerCostUnit;
      object["Total Cost"] = estimate.total_cost / kNsPerCostUnit;
      object["Plan Rows"] = std::llround(std::min(estimate.row_count, 1e18));
    }
    if (options_.is_analyze) {
      const Measurement measurement(statistics_[description.node->id]);
      if (options_.shows_timing) {
        object["Actual Startup Time"] = measurement.startup_ms;
        object["Actual Total Time"] = measurement.total_ms;
      }
      object["Actual Rows"] = measurement.row_count;
      object["Actual Loops"] = measurement.loop_count;
    }
    for (const auto& [name, text] : description.details) object[name] = text;
    for (const NodeDescription& child : description.children) object["Plans"].push_back(ToJson(child));
    return object;
  }

 private:
  static std::string FormatTitle(const NodeDescription& description) {
    std::string title = description.type;
    if (!description.index_name.empty()) title += " using " + description.index_name;
    if (!description.relation_name.empty()) title += " on " + description.relation_name;
    if (description.alias != description.relation_name) title += " " + description.alias;
    return title;
  }

  std::string FormatNumbers(const PlanNode& node) const {
    std::string text;
    if (options_.shows_costs) {
      text = fmt::format("  (cost={:.2f}..{:.2f} rows={:.0f})", node.estimate.startup_cost / kNsPerCostUnit,
                         node.estimate.total_cost / kNsPerCostUnit, node.estimate.row_count);
    }
    if (!options_.is_analyze) return text;
    const Measurement measurement(statistics_[node.id]);
    if (measurement.loop_count == 0) return text + " (never executed)";
    text += " (actual ";
    if (options_.shows_timing)
      text += fmt::format("time={:.3f}..{:.3f} ", measurement.startup_ms, measurement.total_ms);
    return text + fmt::format("rows={} loops={})", measurement.row_count, measurement.loop_count);
  }

  const ExplainOptions& options_;
  const std::vector<NodeStatistics>& statistics_;
};

}  // namespace

std::vector<std::string> ExplainPlan(const Plan& plan, const ExplainOptions& options,
                                     ExecutionContext& context, std::span<const Value> parameters) {
  std::vector<NodeStatistics> statistics(plan.GetTree().node_count);
  const int64_t start_ns = io::GetMonotonicNs();
  if (options.is_analyze) {
    alignas(8) char inline_memory[1024];
    ExecutionState state(plan, context, parameters, inline_memory);
    state.Instrument(statistics.data(), options.shows_timing);
    while (state.Next() != nullptr) {
    }
  }
  const double execution_ms = static_cast<double>(io::GetMonotonicNs() - start_ns) / kNsPerTimeUnit;
  const bool shows_summary = options.is_analyze && options.shows_summary;

  const NodeDescription root =
      DescribePlan(plan.GetTree(), ExpressionPrinter(plan.GetStatement(), context.functions, parameters));
  ExplainOptions shown_options = options;
  // Estimates count the index entries in a range, which would disclose the values of hidden rows.
  if (plan.GetStatement().has_hidden_rows) shown_options.shows_costs = false;
  const PlanFormatter formatter(shown_options, statistics);
  if (options.is_json) {
    nlohmann::ordered_json result = {{"Plan", formatter.ToJson(root)}};
    if (shows_summary) result["Execution Time"] = execution_ms;
    return {nlohmann::ordered_json::array({result}).dump(2)};
  }
  std::vector<std::string> lines;
  formatter.AppendLines(root, 0, lines);
  if (shows_summary) lines.push_back(fmt::format("Execution Time: {:.3f} ms", execution_ms));
  return lines;
}

}  // namespace tusker::sql
