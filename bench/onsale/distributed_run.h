// One on-sale from several client machines. Each runs an equal share of the sessions and of the rate, on the
// same sections, and the leader merges their histograms and acknowledgements.
#pragma once

#include "bench/onsale/onsale_workload.h"

namespace tusker::bench {

// RunLoad, as the leader of `plan.machine_count` machines. Several need an OnSaleWorkload, which afterwards
// has the records of every machine.
LoadResult RunSale(const Target& target, LoadPlan plan, SaleWorkload& sale_workload,
                   const SecondObserver& observer);

// Sleeps until --start-at, if it was given. Throws if that time has passed.
void WaitUntilStartTime(const BenchOptions& options);

// `tusker bench join`: runs a share of the on-sale that another machine leads, and reports that share.
Report JoinOnSale(const BenchOptions& options);

}  // namespace tusker::bench
