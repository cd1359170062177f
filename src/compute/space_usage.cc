#include "compute/space_usage.h"

#include "common/units.h"
#include "io/clock.h"
#include "io/fiber.h"
#include "page/page.h"
#include "sql/session/database.h"
#include "transaction/engine.h"

namespace tusker::compute {
namespace {

// Thousands of writes can fail each second, so their errors share a measurement.
constexpr int64_t kMeasurementLifetimeNs = 100 * kMillisecond;
// A busy database always has a younger transaction that is slightly behind.
constexpr double kMinBlockingTransactionSeconds = 1;

struct CachedUsage {
  std::mutex mutex;
  int64_t expiry_ns = 0;
  control::SpaceUsage usage;
};

void AnnotateError(const control::SpaceUsage& usage, Error& error) {
  error.detail = fmt::format("{:.1f} MiB are in use, of which {:.1f} MiB are undo.",
                             static_cast<double>(usage.used_bytes.value_or(0)) / kMiB,
                             static_cast<double>(usage.undo_bytes) / kMiB);
  if (usage.oldest_snapshot_lag_bytes == 0 ||
      usage.oldest_transaction_seconds < kMinBlockingTransactionSeconds)
    return;
  error.detail += fmt::format(
      " An old snapshot retains undo, deleted rows and dropped tables. The oldest transaction, of process "
      "{}, "
      "has been open for {:.0f} s.",
      usage.oldest_transaction_pid, usage.oldest_transaction_seconds);
  error.hint = fmt::format("First end old transactions, such as with pg_terminate_backend({}). {}",
                           usage.oldest_transaction_pid, error.hint);
}

}  // namespace

control::SpaceUsage MeasureSpaceUsage(sql::Database& database, const buffer::SpaceLimit& limit) {
  const transaction::EngineStatistics statistics = database.GetEngine().GetStatistics();
  control::SpaceUsage usage{.used_bytes = limit.GetUsedBytes(),
                            .undo_bytes = statistics.undo_page_count * int64_t{page::kPageBytes},
                            .oldest_snapshot_lag_bytes = statistics.oldest_snapshot_lag_bytes};
  if (const std::optional<sql::OpenTransaction> oldest = database.FindOldestTransaction()) {
    const int64_t age_us = std::max<int64_t>(0, io::GetSystemClock().GetWallTimeUs() - oldest->start_time_us);
    usage.oldest_transaction_pid = oldest->process_id;
    usage.oldest_transaction_seconds = static_cast<double>(age_us) * kMicrosecond / kSecond;
  }
  return usage;
}

std::function<void(Error&)> MakeSpaceErrorAnnotator(sql::Database& database,
                                                    const buffer::SpaceLimit& limit) {
  return [&database, &limit, cache = std::make_shared<CachedUsage>()](Error& error) {
    std::unique_lock lock(cache->mutex);
    if (io::GetMonotonicNs() >= cache->expiry_ns) {
      cache->usage = MeasureSpaceUsage(database, limit);
      cache->expiry_ns = io::GetMonotonicNs() + kMeasurementLifetimeNs;
    }
    const control::SpaceUsage usage = cache->usage;
    lock.unlock();
    AnnotateError(usage, error);
  };
}

}  // namespace tusker::compute
