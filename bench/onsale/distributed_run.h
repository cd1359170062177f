// One on-sale from several client machines. Each runs an equal share of the sessions and of the rate, on the
// same sections, and the leader merges their histograms and acknowledgements.
#pragma once

#include "bench/onsale/onsale_workload.h"

namespace tusker::bench {

// In place of RunLoad. Afterwards `workload` has the records of every machine.
LoadResult LeadOnSale(const Target& target, LoadPlan plan, OnSaleWorkload& workload,
                      const SecondObserver& observer);

// `tusker bench join`: runs a share of the on-sale that another machine leads, and reports that share.
Report JoinOnSale(const BenchOptions& options);

}  // namespace tusker::bench
