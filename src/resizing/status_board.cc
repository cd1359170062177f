#include "resizing/status_board.h"

#include <utility>

namespace tusker::resizing {
namespace {

constexpr size_t kMaxEventCount = 512;

}  // namespace

double StatusBoard::GetUnitSeconds(int64_t now_ns) const {
  return status_.unit_seconds + status_.units * static_cast<double>(now_ns - publish_time_ns_) / kSecond;
}

void StatusBoard::Publish(control::ComputeStatus status, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  status.unit_seconds = GetUnitSeconds(now_ns);
  status_ = std::move(status);
  publish_time_ns_ = now_ns;
}

control::ComputeStatus StatusBoard::GetStatus(int64_t now_ns) const {
  const std::lock_guard lock(mutex_);
  control::ComputeStatus status = status_;
  status.unit_seconds = GetUnitSeconds(now_ns);
  return status;
}

void StatusBoard::AddEvent(control::ResizeEvent event) {
  const std::lock_guard lock(mutex_);
  if (history_.size() == kMaxEventCount) history_.pop_front();
  history_.push_back(std::move(event));
}

std::vector<control::ResizeEvent> StatusBoard::GetHistory() const {
  const std::lock_guard lock(mutex_);
  return {history_.begin(), history_.end()};
}

}  // namespace tusker::resizing
