#include "bench/onsale/sale_workload.h"

#include "bench/onsale/onsale_workload.h"
#include "bench/onsale/random_key_workload.h"

namespace tusker::bench {
namespace {

constexpr int64_t kPoolBytesPerUnit = 16 * kMiB;

int64_t GetRandomKeyDataBytes(const BenchOptions& options) {
  return options.data_bytes > 0 ? options.data_bytes : options.is_full_scale ? 2 * kGiB : 128 * kMiB;
}

}  // namespace

SaleParameters::SaleParameters(const BenchOptions& options)
    : rate(options.is_full_scale ? 40000 : 4000), session_count(options.is_full_scale ? 20000 : 1000) {
  if (options.style == "random-keys") {
    rate = options.is_full_scale ? 8000 : 500;
    // The largest pool holds half of the data.
    max_units =
        static_cast<int>(std::clamp<int64_t>(GetRandomKeyDataBytes(options) / 2 / kPoolBytesPerUnit, 2, 64));
  }
  if (options.rate > 0) rate = options.rate;
  if (options.session_count > 0) session_count = options.session_count;
  if (options.fixed_units > 0) min_units = max_units = options.fixed_units;
}

std::unique_ptr<SaleWorkload> PrepareSale(const std::string& url, const BenchOptions& options,
                                          double transaction_count) {
  if (options.style == "random-keys") return PrepareRandomKeySale(url, GetRandomKeyDataBytes(options));
  return std::make_unique<OnSaleWorkload>(
      PrepareDataset(url, DatasetShape::ForOptions(options), transaction_count), transaction_count,
      options.style);
}

}  // namespace tusker::bench
