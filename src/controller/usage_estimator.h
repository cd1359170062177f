#pragma once

#include "controller/state_store.h"
#include "controller/usage_ledger.h"

namespace tusker::controller {

// Follows each host's usage between its reports, in memory. When a host falls silent, it records what the
// host had used by its last progress. The ledger keeps the maximum, so a later report of the host replaces
// that.
class UsageEstimator {
 public:
  UsageEstimator(const StateStore& store, UsageLedger& ledger) : store_(store), ledger_(ledger) {}

  std::vector<control::UsageEnd> RecordProgress(const control::UsageProgress& progress);
  // Called periodically. Parks.
  void SaveEstimates();

 private:
  struct Sample {
    control::UsageRate rate;
    int64_t monotonic_ns = 0;  // On the host's clock.
  };
  struct Meter {
    std::map<control::DatabaseId, Sample> samples;
    int64_t monotonic_ns = 0;  // Of the last progress, on the host's clock.
    int64_t receipt_time_ns = 0;
    bool is_saved = false;
  };

  std::optional<int64_t> FindEndTimeUs(const control::UsageRate& rate) const;
  void QueueEstimate(const Meter& meter, const Sample& sample);

  const StateStore& store_;
  UsageLedger& ledger_;
  std::map<uint64_t, Meter> meters_;
  std::vector<control::UsageReport> estimates_;  // Not yet in the ledger.
};

}  // namespace tusker::controller
