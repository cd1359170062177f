#include "bench/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <cmath>
#include <vector>

namespace tusker::bench {
namespace {

using nlohmann::ordered_json;

constexpr double kLeft = 60;
constexpr double kPlotWidth = 820;
constexpr double kPlotHeight = 90;
constexpr double kPanelHeight = 130;
constexpr double kTop = 45;
constexpr const char* kColors[] = {"#1f6fb2", "#d9730d", "#2e8540", "#888888"};

struct Panel {
  const char* title;
  std::vector<std::pair<const char*, const char*>> series;  // Field and label.
  bool is_logarithmic = false;
};

void DrawText(std::string& svg, double x, double y, const std::string& text, const char* anchor = "start",
              const char* color = "#333") {
  svg += fmt::format("<text x=\"{:.0f}\" y=\"{:.0f}\" text-anchor=\"{}\" fill=\"{}\">{}</text>\n", x, y,
                     anchor, color, EscapeMarkup(text));
}

void DrawGridLine(std::string& svg, double x1, double y1, double x2, double y2) {
  svg += fmt::format("<path d=\"M{:.1f} {:.1f}L{:.1f} {:.1f}\" stroke=\"#ddd\"/>\n", x1, y1, x2, y2);
}

double GetX(const ordered_json& timeline, size_t second) {
  return kLeft + kPlotWidth * static_cast<double>(second) / static_cast<double>(timeline.size());
}

void DrawPanel(std::string& svg, const ordered_json& timeline, const Panel& panel, double top) {
  double maximum = 1;
  for (const auto& [field, label] : panel.series) {
    for (const ordered_json& second : timeline) maximum = std::max(maximum, second.at(field).get<double>());
  }
  constexpr double kLogarithmicMinimum = 0.1;
  const double magnitude = std::pow(10, std::floor(std::log10(maximum)));
  maximum = panel.is_logarithmic ? 10 * magnitude : std::ceil(maximum / magnitude) * magnitude;
  const auto get_y = [&](double value) {
    const double fraction = panel.is_logarithmic ? std::log(std::max(value / kLogarithmicMinimum, 1.0)) /
                                                       std::log(maximum / kLogarithmicMinimum)
                                                 : value / maximum;
    return top + kPlotHeight * (1 - fraction);
  };
  for (int step = 0;; ++step) {
    const double value = panel.is_logarithmic ? kLogarithmicMinimum * std::pow(10, step) : maximum * step / 2;
    if (value > maximum * 1.01) break;
    DrawGridLine(svg, kLeft, get_y(value), kLeft + kPlotWidth, get_y(value));
    DrawText(svg, kLeft - 6, get_y(value) + 4, fmt::format("{:g}", value), "end");
  }
  DrawText(svg, kLeft, top - 8, panel.title);
  for (size_t index = 0; index < panel.series.size(); ++index) {
    const auto [field, label] = panel.series[index];
    DrawText(svg, kLeft + 300 + 130 * static_cast<double>(index), top - 8, label, "start", kColors[index]);
    svg +=
        fmt::format("<polyline fill=\"none\" stroke=\"{}\" stroke-width=\"1.5\" points=\"", kColors[index]);
    for (size_t second = 0; second < timeline.size(); ++second) {
      svg += fmt::format("{:.1f},{:.1f} ", GetX(timeline, second), get_y(timeline[second].at(field)));
    }
    svg += "\"/>\n";
  }
}

}  // namespace

std::string EscapeMarkup(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

std::string DrawTimeline(const ordered_json& timeline) {
  const std::vector<Panel> panels = {
      {"Load", {{"transactions", "transactions/s"}, {"sessions", "sessions"}}},
      {"Units", {{"units", ""}}},
      {"Memory (MiB)",
       {{"pool_mib", "pool"},
        {"working_set_mib", "working set"},
        {"memory_mib", "process"},
        {"memory_cap_mib", "cap"}}},
      {"Hit rate (%)", {{"hit_percent", ""}}},
      {"p99 of each second (ms)", {{"read_p99_ms", "reads"}, {"write_p99_ms", "writes"}}, true}};
  const double bottom = kTop + kPanelHeight * static_cast<double>(panels.size() - 1) + kPlotHeight;
  std::string svg = fmt::format(
      "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{}\" height=\"{}\" font-family=\"sans-serif\" "
      "font-size=\"12\">\n"
      "<rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n",
      kLeft + kPlotWidth + 30, bottom + 30);
  double label_end_x = 0;
  for (size_t second = 0; second < timeline.size(); ++second) {
    const double x = GetX(timeline, second);
    if ((second > 0 && timeline[second].at("phase") == timeline[second - 1].at("phase")) || x < label_end_x)
      continue;
    DrawGridLine(svg, x, 4, x, bottom);
    DrawText(svg, x + 4, 16, timeline[second].at("phase"));
    DrawText(svg, x, bottom + 18, fmt::format("{} s", second), "middle");
    label_end_x = x + 40;
  }
  DrawText(svg, kLeft + kPlotWidth, bottom + 18, fmt::format("{} s", timeline.size()), "middle");
  for (size_t index = 0; index < panels.size(); ++index) {
    DrawPanel(svg, timeline, panels[index], kTop + kPanelHeight * static_cast<double>(index));
  }
  return svg + "</svg>\n";
}

}  // namespace tusker::bench
