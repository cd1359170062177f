// The reads that the sessions of one link are running on replicas, as their gateway has reported them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>

#include "memory/accountant.h"
#include "pgwire/link.h"

namespace tusker::compute {

// Guarded by the link's lock.
class RoutedReads {
 public:
  struct Read {
    uint64_t number = 0;
    int64_t start_ns = 0;
    int64_t start_time_us = 0;
    std::string text;  // At most pgwire::RoutedRead::kMaxRequestBytes.
  };

  explicit RoutedReads(memory::Accountant& accountant) : reservation_(accountant, memory::Consumer::kLinks) {}

  void Add(pgwire::SessionId id, Read read) {
    if (reads_.insert_or_assign(id, std::move(read)).second) reservation_.ForceGrow(kReadBytes);
  }
  void Remove(pgwire::SessionId id) {
    if (!reads_.empty() && reads_.erase(id) > 0) reservation_.Shrink(kReadBytes);
  }
  // Null if the session has none.
  const Read* Find(pgwire::SessionId id) const {
    const auto entry = reads_.empty() ? reads_.end() : reads_.find(id);
    return entry != reads_.end() ? &entry->second : nullptr;
  }

 private:
  static constexpr int64_t kReadBytes = 2 * sizeof(Read) + pgwire::RoutedRead::kMaxRequestBytes;

  absl::flat_hash_map<pgwire::SessionId, Read> reads_;
  memory::Reservation reservation_;
};

}  // namespace tusker::compute
