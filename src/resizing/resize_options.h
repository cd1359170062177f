// Switches that `SELECT tusker_set_resize_option(name, value)` changes until the compute restarts.
#pragma once

#include <string_view>

#include "autoscaler/policy.h"
#include "buffer/buffer_pool.h"

namespace tusker::resizing {

struct ResizeOptions {
  // Throws 22023 for an unknown name or value. ("all", "default") restores every option.
  void Set(std::string_view name, std::string_view value);

  autoscaler::Settings autoscaler;
  buffer::ShrinkPolicy shrink_policy = buffer::ShrinkPolicy::kByFrequency;
  // Takes the distinct pages of the last second as the working set. It needs no model, but its value follows
  // the request rate and the cold traffic, so it is only a baseline for benchmarks (journal/working-set.md).
  bool counts_distinct_pages = false;
  bool prewarms = true;
  buffer::MissControl miss_control;
};

}  // namespace tusker::resizing
