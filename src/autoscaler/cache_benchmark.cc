// Experiments on the real pool without storage: what a shrink keeps, and how well the estimator predicts.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "autoscaler/demand.h"
#include "buffer/buffer_pool.h"
#include "buffer/testing/null_volume.h"
#include "io/fiber.h"
#include "memory/accountant.h"

namespace tusker::autoscaler {
namespace {

constexpr int64_t kPageBytes = page::kPageBytes;

// Zipf accesses (exponent 0.8) to a hot set, and some uniform ones to 4 GiB. Both grow with `scale`.
class Workload {
 public:
  Workload(int64_t scale, int cold_percent, uint64_t seed = 1)
      : hot_page_count_(scale * 300 * kMiB / kPageBytes),
        page_count_(scale * 4 * kGiB / kPageBytes),
        cold_percent_(cold_percent),
        random_(seed) {}

  page::PageId GeneratePage() {
    const double fraction = std::uniform_real_distribution<double>()(random_);
    const bool is_cold = static_cast<int>(random_() % 100) < cold_percent_;
    const auto rank =
        static_cast<int64_t>(is_cold ? fraction * static_cast<double>(page_count_)
                                     : std::pow(fraction, 5) * static_cast<double>(hot_page_count_));
    return static_cast<page::PageId>(1 + rank * 7919 % page_count_);
  }

  // Returns the hit rate in percent.
  double Run(buffer::BufferPool& pool, int64_t access_count) {
    const int64_t old_miss_count = pool.GetStatistics().miss_count;
    for (int64_t step = 0; step < access_count; ++step) pool.FindPage(GeneratePage());
    return 100 - 100.0 * static_cast<double>(pool.GetStatistics().miss_count - old_miss_count) /
                     static_cast<double>(access_count);
  }

 private:
  int64_t hot_page_count_;
  int64_t page_count_;
  int cold_percent_;
  std::mt19937_64 random_;
};

struct Cache {
  explicit Cache(int64_t limit_bytes)
      : pool(volume, accountant,
             {.limit_bytes = limit_bytes, .max_limit_bytes = std::max(limit_bytes, kGiB)}) {}

  buffer::NullVolume volume;
  memory::Accountant accountant;
  buffer::BufferPool pool;
};

// Fills the pool with a scan, so that the hot pages end up at any address.
void WarmUp(buffer::BufferPool& pool, Workload& workload, int64_t scale) {
  for (int64_t index = 0; index < scale * kGiB / kPageBytes; ++index) {
    pool.FindPage(static_cast<page::PageId>(1 + index * 3), buffer::AccessHint::kScan);
  }
  workload.Run(pool, scale * 3'000'000);
}

// The argument is the target in MiB.
void BenchmarkHitRateAfterShrink(benchmark::State& state) {
  Cache cache(kGiB);
  Workload workload(1, 1);
  WarmUp(cache.pool, workload, 1);
  cache.pool.SetLimit(state.range(0) * kMiB);
  for ([[maybe_unused]] auto iteration : state) {
    cache.pool.ShrinkToLimit();
  }
  state.counters["first_hit_rate"] = workload.Run(cache.pool, 10'000);
  workload.Run(cache.pool, 3'000'000);
  state.counters["steady_hit_rate"] = workload.Run(cache.pool, 1'000'000);
}
BENCHMARK(BenchmarkHitRateAfterShrink)->Arg(128)->Arg(384)->Iterations(1)->Unit(benchmark::kMillisecond);

// Runs `work` beside a reader, and adds the durations of the reader's slow accesses to `slow_access_ns`.
template <typename Work>
void RecordSlowAccesses(buffer::BufferPool& pool, Workload& workload, std::vector<int64_t>& slow_access_ns,
                        Work work) {
  constexpr int64_t kSlowAccessNs = 20 * kMicrosecond;
  std::atomic<bool> is_started = false;
  std::atomic<bool> is_done = false;
  std::thread reader([&] {
    is_started = true;
    while (!is_done) {
      const page::PageId page_id = workload.GeneratePage();
      const int64_t start_ns = io::GetMonotonicNs();
      pool.FindPage(page_id);
      const int64_t duration_ns = io::GetMonotonicNs() - start_ns;
      if (duration_ns > kSlowAccessNs) slow_access_ns.push_back(duration_ns);
    }
  });
  while (!is_started) std::this_thread::yield();
  work();
  is_done = true;
  reader.join();
}

void ReportSlowAccesses(benchmark::State& state, const std::string& prefix,
                        std::vector<int64_t> durations_ns) {
  std::sort(durations_ns.rbegin(), durations_ns.rend());
  durations_ns.resize(10);
  state.counters[prefix + "_max_us"] = static_cast<double>(durations_ns.front()) / kMicrosecond;
  state.counters[prefix + "_tenth_us"] = static_cast<double>(durations_ns.back()) / kMicrosecond;
}

// Shrinks a pool of the argument's GiB to an eighth beside a reader, and reports the slowest and the tenth
// slowest access. A maximum rises with the time observed, so a smaller pool is shrunk as many times more
// often, and the reader is also observed for the same time without a shrink.
void BenchmarkPauseDuringShrink(benchmark::State& state) {
  const int64_t scale = state.range(0);
  Cache cache(scale * kGiB);
  Workload workload(scale, 1);
  std::vector<int64_t> shrinking_ns;
  std::vector<int64_t> steady_ns;
  for ([[maybe_unused]] auto iteration : state) {
    cache.pool.SetLimit(scale * kGiB);
    WarmUp(cache.pool, workload, scale);
    int64_t duration_ns = 0;
    RecordSlowAccesses(cache.pool, workload, shrinking_ns, [&] {
      const int64_t start_ns = io::GetMonotonicNs();
      cache.pool.SetLimit(scale * kGiB / 8);
      cache.pool.ShrinkToLimit();
      duration_ns = io::GetMonotonicNs() - start_ns;
    });
    state.SetIterationTime(static_cast<double>(duration_ns) / kSecond);
    RecordSlowAccesses(cache.pool, workload, steady_ns, [&] { io::SleepFor(duration_ns); });
  }
  ReportSlowAccesses(state, "shrinking", shrinking_ns);
  ReportSlowAccesses(state, "steady", steady_ns);
}
BENCHMARK(BenchmarkPauseDuringShrink)->Arg(1)->Iterations(8)->UseManualTime()->Unit(benchmark::kMillisecond);
BENCHMARK(BenchmarkPauseDuringShrink)->Arg(8)->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);
BENCHMARK(BenchmarkPauseDuringShrink)->Arg(32)->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);

// Arguments: the pool in MiB, and the cold percentage. Runs 150,000 accesses a second for 15 s.
void BenchmarkPredictedMissRatio(benchmark::State& state) {
  Cache cache(state.range(0) * kMiB);
  Workload workload(1, static_cast<int>(state.range(1)));
  buffer::MissRatioCurve curve;
  double hit_rate = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const int64_t start_ns = io::GetMonotonicNs();
    for (int64_t step = 1; step <= 150; ++step) {
      hit_rate += (workload.Run(cache.pool, 15'000) - hit_rate) / 20;
      io::SleepFor(start_ns + step * 100 * kMillisecond - io::GetMonotonicNs());
      curve = cache.pool.GetMissRatioCurve();
    }
  }
  state.counters["miss_percent"] = 100 - hit_rate;
  state.counters["predicted_percent"] = 100 * curve.GetMissRatio(state.range(0) * kMiB);
  state.counters["working_set_mib"] = static_cast<double>(ChooseWorkingSetBytes(curve, UnitScale())) / kMiB;
}
BENCHMARK(BenchmarkPredictedMissRatio)
    ->ArgsProduct({{32, 128, 256, 320, 512}, {1, 5}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace tusker::autoscaler
