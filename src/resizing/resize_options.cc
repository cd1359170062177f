#include "resizing/resize_options.h"

#include <charconv>

#include "common/error.h"

namespace tusker::resizing {
namespace {

// Returns true for `true_value`.
bool ParseChoice(std::string_view name, std::string_view value, std::string_view true_value,
                 std::string_view false_value) {
  if (value != true_value && value != false_value) {
    ThrowError(sqlstate::kInvalidParameterValue, R"(resize option "{}" must be "{}" or "{}", not "{}")", name,
               true_value, false_value, value);
  }
  return value == true_value;
}

int64_t ParseInteger(std::string_view name, std::string_view value, int64_t minimum, int64_t maximum) {
  int64_t number = minimum - 1;
  const char* const end = value.data() + value.size();
  if (std::from_chars(value.data(), end, number).ptr != end || number < minimum || number > maximum) {
    ThrowError(sqlstate::kInvalidParameterValue,
               R"(resize option "{}" must be an integer from {} to {}, not "{}")", name, minimum, maximum,
               value);
  }
  return number;
}

}  // namespace

void ResizeOptions::Set(std::string_view name, std::string_view value) {
  if (name == "all" && value == "default") {
    *this = {};
  } else if (name == "hold_seconds") {
    autoscaler.hold_ns = ParseInteger(name, value, 0, autoscaler.max_hold_ns / kSecond) * kSecond;
  } else if (name == "cpu_percent") {
    autoscaler.cpu_utilization = static_cast<double>(ParseInteger(name, value, 20, 90)) / 100;
  } else if (name == "scaling") {
    autoscaler.follows_demand = ParseChoice(name, value, "follow_demand", "hold");
  } else if (name == "shrink_victims") {
    shrink_policy = ParseChoice(name, value, "address", "frequency") ? buffer::ShrinkPolicy::kByAddress
                                                                     : buffer::ShrinkPolicy::kByFrequency;
  } else if (name == "estimator") {
    counts_distinct_pages = ParseChoice(name, value, "distinct_pages", "curve");
  } else if (name == "prewarm") {
    prewarms = ParseChoice(name, value, "on", "off");
  } else if (name == "merge_misses") {
    miss_control.merges_misses = ParseChoice(name, value, "on", "off");
  } else if (name == "read_ahead") {
    miss_control.reads_ahead = ParseChoice(name, value, "on", "off");
  } else if (name == "prefault") {
    miss_control.prefaults = ParseChoice(name, value, "on", "off");
  } else {
    ThrowError(
        sqlstate::kInvalidParameterValue,
        R"(unknown resize option "{}"; the options are hold_seconds, cpu_percent, scaling, shrink_victims, estimator, )"
        "prewarm, merge_misses, read_ahead and prefault",
        name);
  }
}

}  // namespace tusker::resizing
