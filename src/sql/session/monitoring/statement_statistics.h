// The counters of pg_stat_statements. They are in memory, so a restart resets them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "common/spin_lock.h"
#include "memory/accountant.h"

namespace tusker::sql {

uint64_t ComputeQueryId(std::string_view text);
// Replaces constants with $n, and keeps at most 1,024 bytes.
std::string NormalizeText(std::string_view text);

// Thread-safe. Statements that differ only in constants, spacing, comments and the case of keywords share an
// entry.
class StatementStatistics {
 public:
  struct Entry {
    uint64_t query_id = 0;
    std::string text;  // With $n in place of constants, which may be secrets.
    int64_t call_count = 0;
    int64_t row_count = 0;
    int64_t total_us = 0;
    int64_t min_us = INT64_MAX;
    int64_t max_us = 0;
    double sum_of_squares = 0;  // Of the durations in microseconds.
    // The total time of the entries that it displaced. Without it, new statements would only displace each
    // other.
    int64_t inherited_us = 0;
    TUSKER_FIELDS(query_id, text, call_count, row_count, total_us, min_us, max_us, sum_of_squares,
                  inherited_us)
  };

  explicit StatementStatistics(memory::Accountant& accountant)
      : reservation_(accountant, memory::Consumer::kSessions) {}

  // Never parks.
  void Record(std::string_view text, int64_t duration_us, int64_t row_count);
  std::vector<Entry> ListEntries();
  // For a handover: the entries with the most total time whose encodings fit in `max_bytes`.
  std::vector<Entry> SaveEntries(size_t max_bytes);
  // Skips an entry if its statement is known or its shard is full.
  void LoadEntries(std::vector<Entry> entries);
  void Reset();

 private:
  struct alignas(64) Shard {
    SpinLock lock;
    absl::flat_hash_map<uint64_t, Entry> entries;  // Guarded by lock.
  };

  Shard& GetShard(uint64_t query_id) { return shards_[(query_id >> 32) % shards_.size()]; }
  // Requires the shard's lock.
  Entry& AddEntry(Shard& shard, uint64_t query_id, std::string_view text);
  void ChargeEntry(const Entry& entry, bool is_added);

  std::array<Shard, 16> shards_;
  SpinLock reservation_lock_;  // Taken after a shard's.
  memory::Reservation reservation_;
};

}  // namespace tusker::sql
