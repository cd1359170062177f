#include "resizing/replica_sizer.h"

#include "autoscaler/demand.h"
#include "io/fiber.h"

namespace tusker::resizing {
namespace {

constexpr int64_t kHostMaxLifetimeNs = 3 * kSecond;
// A sweep that ended before the grant would count a pool of the old size as warm.
constexpr int64_t kGrantTimeoutNs = 100 * kMillisecond;
constexpr int64_t kSampleIntervalNs = 250 * kMillisecond;

}  // namespace

ReplicaSizer::ReplicaSizer(buffer::BufferPool& pool, memory::Accountant& accountant, ResizeHost& host,
                           const control::ComputeConfig& config)
    : pool_(pool),
      accountant_(accountant),
      host_(host),
      scale_{config.assignment.pool_bytes_per_unit},
      memory_monitor_(accountant),
      grant_trimmer_(accountant, memory_monitor_, host),
      sampler_(pool, accountant, host, scale_),
      last_sample_ns_(io::GetMonotonicNs()),
      min_units_(config.assignment.min_units),
      requested_units_(config.initial_units) {
  ApplySize(config.initial_units);
  sampler_.Reset(last_sample_ns_);
}

void ReplicaSizer::FollowWriter(int writer_units) {
  const int64_t now_ns = io::GetMonotonicNs();
  const int allowed_units =
      now_ns < host_max_expiry_ns_ ? std::min(writer_units, host_max_units_) : writer_units;
  const int old_units = units_;
  if (allowed_units < units_) TryShrink(allowed_units);
  if (const int units = std::max(units_, writer_units); units != requested_units_ || units_ < old_units) {
    requested_units_ = units;
    host_.RequestUnits(units_, units, /*required_units=*/0);
    if (units > units_) grant_received_.WaitUntil(now_ns + kGrantTimeoutNs);
  }
  memory_monitor_.Measure();
  if (accountant_.GetFreeBytes() < 0) accountant_.Reclaim(-accountant_.GetFreeBytes());
  grant_trimmer_.Review(now_ns, /*last_busy_ns=*/0, requested_units_ <= min_units_ ? units_ : 0);
}

control::CacheDemand ReplicaSizer::EstimateCacheDemand() {
  if (const int64_t now_ns = io::GetMonotonicNs(); now_ns - last_sample_ns_ >= kSampleIntervalNs) {
    last_sample_ns_ = now_ns;
    const LoadSample sample = sampler_.TakeSample(now_ns);
    // A larger writer would not help a replica that its own host keeps small.
    cache_demand_ = {sample.working_set_bytes,
                     units_ >= requested_units_ ? sample.inputs.max_cache_growth_units : 0};
  }
  return cache_demand_;
}

void ReplicaSizer::TryShrink(int units) {
  pool_.SetLimit(scale_.GetPoolLimitBytes(units));
  const bool has_pool_shrunk = pool_.ShrinkToLimit().status == buffer::ShrinkResult::Status::kDone;
  memory_monitor_.Purge();
  const int64_t excess_bytes =
      accountant_.GetUsedBytes() + memory::Accountant::kFixedReserveBytes - scale_.GetMemoryCapBytes(units);
  const bool fits =
      has_pool_shrunk && (excess_bytes <= 0 || accountant_.Reclaim(excess_bytes) >= excess_bytes);
  if (fits || !has_pool_shrunk) return ApplySize(fits ? units : units_);
  // As on a writer, the size is the smallest that holds what no cache could give up.
  const int64_t needed_bytes =
      accountant_.GetUsedBytes() + accountant_.GetPromisedBytes() + memory::Accountant::kFixedReserveBytes;
  ApplySize(std::clamp(autoscaler::GetMemoryUnits(needed_bytes, scale_), units, units_));
}

void ReplicaSizer::ApplySize(int units) {
  units_ = units;
  accountant_.SetCap(scale_.GetMemoryCapBytes(units), scale_.GetMemoryCapBytes(units));
  pool_.SetLimit(scale_.GetPoolLimitBytes(units));
}

int ReplicaSizer::Stop() {
  requested_units_ = units_;
  host_.RequestUnits(units_, units_, /*required_units=*/0);
  return units_;
}

void ReplicaSizer::SetGrant(int units) {
  if (units_ < units && units <= requested_units_) ApplySize(units);
  grant_received_.NotifyAll();
}

void ReplicaSizer::RequestShrink(int max_units, int64_t max_memory_bytes) {
  grant_trimmer_.RequestLimit(max_memory_bytes);
  host_max_units_ = max_units;
  host_max_expiry_ns_ = max_units > 0 ? io::GetMonotonicNs() + kHostMaxLifetimeNs : 0;
}

control::ComputeStatus ReplicaSizer::GetStatus() const {
  return {.units = units_,
          .target_units = requested_units_,
          .buffer_pool_bytes = pool_.GetStatistics().resident_bytes,
          .memory_used_bytes = accountant_.GetUsedBytes(),
          .memory_cap_bytes = accountant_.GetCapBytes()};
}

}  // namespace tusker::resizing
