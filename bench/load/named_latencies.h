#pragma once

#include <cstring>
#include <map>
#include <string>

#include "bench/load/histogram.h"
#include "bench/load/shared_memory.h"
#include "bench/load/workload.h"
#include "common/check.h"
#include "io/fiber.h"

namespace tusker::bench {

// A histogram for each of a few names, which the client processes fill and their parent reads. Names must be
// string literals, whose addresses are the same in a forked process.
class NamedLatencies {
 public:
  // Returns the result of `run`. Records nothing if that throws.
  template <typename Run>
  auto Measure(const TransactionContext& context, const char* name, const Run& run) {
    const int64_t start_ns = io::GetMonotonicNs();
    auto result = run();
    FindOrAdd(context.process_index, name).Add(io::GetMonotonicNs() - start_ns);
    return result;
  }

  std::map<std::string, Histogram> MergeProcesses() const {
    std::map<std::string, Histogram> latencies;
    for (size_t index = 0; index < names_.size(); ++index) {
      if (names_[index] != nullptr) latencies[names_[index]].Merge(histograms_[index]);
    }
    return latencies;
  }

 private:
  static constexpr size_t kMaxNameCount = 24;

  Histogram& FindOrAdd(size_t process_index, const char* name) {
    size_t index = process_index * kMaxNameCount;
    while (names_[index] != nullptr && std::strcmp(names_[index], name) != 0) {
      ++index;
      TUSKER_CHECK(index % kMaxNameCount != 0);
    }
    names_[index] = name;
    return histograms_[index];
  }

  SharedArray<const char*> names_{kMaxProcessCount * kMaxNameCount};
  SharedArray<Histogram> histograms_{kMaxProcessCount * kMaxNameCount};
};

}  // namespace tusker::bench
