#include "storage/runs/read_amplification.h"

#include <cmath>

namespace tusker::storage {
namespace {

constexpr double kAveragedMissCount = 256;
// A merge of all runs leaves one read of the base file and one of the run.
constexpr size_t kUnavoidableReadCount = 2;
// Bounds the burst of a merge that starts with saved credit.
constexpr int64_t kMaxCreditWriteCount = 8;

}  // namespace

void ReadAmplification::RecordMiss(size_t read_count) {
  const double mean = mean_read_count_.load(std::memory_order_relaxed);
  mean_read_count_.store(mean + (static_cast<double>(read_count) - mean) / kAveragedMissCount,
                         std::memory_order_relaxed);
  if (read_count <= kUnavoidableReadCount ||
      merge_credit_bytes_ >= kMaxCreditWriteCount * options_.write_bytes)
    return;
  merge_credit_bytes_ +=
      static_cast<int64_t>((read_count - kUnavoidableReadCount) * options_.merged_bytes_per_saved_read);
}

int ReadAmplification::GetMaxMissCount(int max_read_count) const {
  return static_cast<int>(std::ceil(max_read_count / mean_read_count_.load(std::memory_order_relaxed)));
}

bool ReadAmplification::TrySpendMergeCredit(int64_t byte_count) {
  if (merge_credit_bytes_ < byte_count) return false;
  merge_credit_bytes_ -= byte_count;
  return true;
}

}  // namespace tusker::storage
