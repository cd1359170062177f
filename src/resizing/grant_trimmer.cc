#include "resizing/grant_trimmer.h"

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace tusker::resizing {
namespace {

// Enough for a short statement, which then runs without a request.
constexpr int64_t kMinHeadroomBytes = 1536 * kKiB;
constexpr int64_t kMinChangeBytes = 512 * kKiB;
constexpr int64_t kIdleHoldNs = 5 * kSecond;
constexpr int64_t kShortageLifetimeNs = 2 * kSecond;
constexpr int64_t kShortageIdleHoldNs = 50 * kMillisecond;
constexpr int64_t kShortageHoldNs = kSecond;

}  // namespace

void GrantTrimmer::RecordShortage(int64_t now_ns) { shortage_end_ns_ = now_ns + kShortageLifetimeNs; }

void GrantTrimmer::Review(int64_t now_ns, int64_t last_busy_ns, int minimum_units) {
  const int64_t grant_bytes = accountant_.GetGrantBytes();
  if (grant_bytes > grant_bytes_ || accountant_.GetUsedBytes() > peak_used_bytes_ + kMinChangeBytes ||
      accountant_.IsShort()) {
    peak_used_bytes_ = accountant_.GetUsedBytes();
    last_growth_ns_ = now_ns;
  }
  grant_bytes_ = grant_bytes;
  is_settled_ = true;
  const int64_t limit_bytes = std::exchange(limit_bytes_, 0);
  if (minimum_units == 0) return;
  if (limit_bytes > 0) {
    monitor_.Purge();
    accountant_.Reclaim(accountant_.GetUsedBytes() + kMinHeadroomBytes - limit_bytes);
    is_settled_ = false;
    return host_.ReturnMemory(minimum_units, std::max(limit_bytes, accountant_.GetUsedBytes()));
  }

  const int64_t stable_ns = now_ns - last_growth_ns_;
  const int64_t idle_ns = std::min(stable_ns, now_ns - last_busy_ns);
  const bool is_host_short = now_ns < shortage_end_ns_;
  const bool is_due =
      is_host_short ? idle_ns >= kShortageIdleHoldNs || stable_ns >= kShortageHoldNs : idle_ns >= kIdleHoldNs;
  if (is_due && is_host_short) {
    host_.ReleaseIdleMemory();
    if (idle_ns >= kShortageHoldNs) accountant_.Reclaim(accountant_.GetUsedBytes());
    monitor_.Purge();
  }
  const int64_t used_bytes = accountant_.GetUsedBytes();
  const int64_t needed_bytes = used_bytes + std::max(kMinHeadroomBytes, used_bytes / 8);
  const bool is_excessive =
      needed_bytes + kMinChangeBytes <= std::min(grant_bytes, accountant_.GetCapBytes());
  if (is_due && is_excessive) {
    peak_used_bytes_ = used_bytes;
    host_.ReturnMemory(minimum_units, needed_bytes);
  }
  is_settled_ = !is_excessive && !is_host_short;
}

}  // namespace tusker::resizing
