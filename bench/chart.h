#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace tusker::bench {

// An SVG picture of a report's timeline: load, units, memory, hit rate and p99, one panel each.
std::string DrawTimeline(const nlohmann::ordered_json& timeline);

std::string EscapeMarkup(const std::string& text);

}  // namespace tusker::bench
