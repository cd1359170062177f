// --style random-keys: one table of bookings with a random UUID as its key, five secondary indexes on random
// UUIDs, and 500 incompressible bytes a row. Accesses are uniform, so all of the data is the hot set.
//
// - 40% transfers: one UPDATE replaces a booking's document and two of its indexed columns.
// - 40% resales: an interactive transaction with the same UPDATE, and the INSERT of a new booking.
// - 20% lookups, by the primary key or by a secondary index.
#pragma once

#include "bench/onsale/sale_workload.h"

namespace tusker::bench {

// Loads about `data_bytes` of pages unless an earlier run did, and returns the workload.
std::unique_ptr<SaleWorkload> PrepareRandomKeySale(const std::string& url, int64_t data_bytes);

}  // namespace tusker::bench
