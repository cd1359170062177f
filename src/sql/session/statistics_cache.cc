#include "sql/session/statistics_cache.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <random>

#include "common/units.h"
#include "io/fiber.h"
#include "sql/catalog/estimates.h"
#include "sql/ddl/column_statistics.h"
#include "sql/table/write_program.h"
#include "transaction/engine.h"
#include "transaction/sampled_row.h"

namespace tusker::sql {
namespace {

constexpr int64_t kSampleLifetimeNs = 10 * kSecond;
// Neighboring rows are alike, so a run of them gives one sample, and tells how often each column changes.
constexpr int kRunRowCount = 16;
constexpr double kRunCostNs = 4 * kMicrosecond;
constexpr double kMinRunCount = 128;
constexpr double kMaxRunCount = 1024;
// Over four standard deviations of a frequency in the smallest sample.
constexpr double kMaxFrequencyDrift = 0.2;
constexpr double kMaxRowCountFactor = 1.5;

// Has no columns if too few rows were found.
TableStatistics SampleTable(ExecutionContext& context, const Table& table, double run_count,
                            double max_sample_count) {
  transaction::Engine& engine = context.catalog.GetCatalog().GetEngine();
  const WriteProgram& program = WriteProgram::Get(context, table);
  std::vector<ColumnSampler> samplers(program.representations.begin(), program.representations.end());
  std::vector<Value> row(samplers.size());
  int sample_count = 0;
  const auto add_row = [&](transaction::SampledRow& entry, bool starts_run, bool is_sampled) {
    const std::optional<transaction::RowView> stored_row = entry.Read(/*reads_overflow=*/is_sampled);
    if (!stored_row) return;
    program.DecodeRow(*stored_row, row);
    sample_count += is_sampled ? 1 : 0;
    for (size_t index = 0; index < row.size(); ++index) {
      if (!IsComparable(table.columns[index].type_oid)) continue;
      if (const uint32_t omitted_bytes = entry.GetOmittedBytes(index); omitted_bytes != 0) {
        samplers[index].AddOmittedValue(omitted_bytes, starts_run, is_sampled);
        continue;
      }
      samplers[index].AddNeighbor(row[index], starts_run);
      if (is_sampled) samplers[index].AddSample(row[index]);
    }
  };

  const SizeEstimate size = EstimateTableSize(context.catalog.GetCatalog(), table);
  TableStatistics statistics{table.oid, size.row_count};
  std::minstd_rand random(table.oid);
  if (size.page_count <= run_count) {
    std::bernoulli_distribution is_sampled(max_sample_count /
                                           std::max(statistics.row_count, max_sample_count));
    int row_count = 0;
    engine.SampleRows(table.tree_id, "", [&](transaction::SampledRow& entry) {
      add_row(entry, row_count++ == 0, is_sampled(random));
      return sample_count < 2 * max_sample_count;
    });
    statistics.row_count = row_count;
  } else {
    for (const std::string& key :
         engine.SampleKeys(table.tree_id, static_cast<size_t>(run_count), random())) {
      int position = 0;
      const auto sampled_position = static_cast<int>(random() % kRunRowCount);
      engine.SampleRows(table.tree_id, key, [&](transaction::SampledRow& entry) {
        add_row(entry, position == 0, position == sampled_position);
        return ++position < kRunRowCount;
      });
    }
  }
  if (sample_count == 0 || sample_count < std::min(statistics.row_count, kMinRunCount) / 2) return statistics;
  for (ColumnSampler& sampler : samplers) statistics.columns.push_back(sampler.Finish(statistics.row_count));
  return statistics;
}

bool HasLostFrequency(const ColumnStatistics& before, const ColumnStatistics& after) {
  return before.null_fraction - after.null_fraction > kMaxFrequencyDrift ||
         std::any_of(before.common_values.begin(), before.common_values.end(), [&](const auto& value) {
           const auto match = std::find_if(after.common_values.begin(), after.common_values.end(),
                                           [&](const auto& other) { return other.first == value.first; });
           return value.second - (match == after.common_values.end() ? 0 : match->second) >
                  kMaxFrequencyDrift;
         });
}

// Statistics from ANALYZE rest on a larger sample, so they stay in use until `sampled` contradicts them.
bool Contradicts(const TableStatistics& sampled, const TableStatistics& stored) {
  const auto [smaller_count, larger_count] = std::minmax(sampled.row_count, stored.row_count);
  return larger_count > kMaxRowCountFactor * smaller_count ||
         !std::equal(sampled.columns.begin(), sampled.columns.end(), stored.columns.begin(),
                     stored.columns.end(), [](const auto& first, const auto& second) {
                       return !HasLostFrequency(first, second) && !HasLostFrequency(second, first);
                     });
}

int64_t EstimateMemoryBytes(const TableStatistics& statistics) {
  size_t byte_count = 0;
  for (const ColumnStatistics& column : statistics.columns) {
    byte_count += sizeof(column) + (column.common_values.size() + column.histogram_bounds.size()) *
                                       (sizeof(std::string) + ColumnStatistics::kMaxStatisticBytes);
  }
  return static_cast<int64_t>(byte_count);
}

}  // namespace

std::shared_ptr<const TableStatistics> StatisticsCache::Find(const CatalogSnapshot& catalog, Oid table_oid) {
  const std::lock_guard lock(lock_);
  const auto entry = entries_.find(table_oid);
  return entry != entries_.end() && entry->second.catalog_version == catalog.GetVersion()
             ? entry->second.statistics
             : nullptr;
}

bool StatisticsCache::Refresh(ExecutionContext& context, const CatalogSnapshot& catalog, const Table& table,
                              double budget_ns) {
  const int64_t now_ns = io::GetMonotonicNs();
  std::unique_lock lock(lock_);
  Entry& entry = entries_[table.oid];
  if (entry.catalog_version != catalog.GetVersion()) {
    entry = {catalog.GetVersion()};
  } else if (now_ns < entry.sample_time_ns + kSampleLifetimeNs) {
    return false;
  }
  entry.sample_time_ns = now_ns;  // Other sessions go on with the old sample meanwhile.
  lock.unlock();

  struct ChargedStatistics {
    memory::Reservation reservation;
    TableStatistics statistics;
  };
  const auto charged =
      std::make_shared<ChargedStatistics>(memory::Reservation(context.accountant, memory::Consumer::kPlans));
  // Statistics are optional, so sampling never waits for memory. If none is free, caches give way to the
  // smallest sample.
  memory::Reservation sample_memory(context.accountant, memory::Consumer::kOperators);
  const auto row_bytes = static_cast<int64_t>(table.columns.size() * ColumnStatistics::kMaxStatisticBytes);
  double max_sample_count = kMaxRunCount;
  if (!sample_memory.TryGrow(static_cast<int64_t>(max_sample_count) * row_bytes)) {
    max_sample_count = kMinRunCount;
    if (!sample_memory.TryGrowOrReclaim(static_cast<int64_t>(max_sample_count) * row_bytes)) return false;
  }
  const TableStatistics& sampled = charged->statistics = SampleTable(
      context, table, std::clamp(budget_ns / kRunCostNs, kMinRunCount, max_sample_count), max_sample_count);
  const TableStatistics* stored = catalog.FindStatistics(table.oid);
  sample_memory.Shrink(sample_memory.GetBytes());
  const bool is_used = !sampled.columns.empty() && (stored == nullptr || Contradicts(sampled, *stored)) &&
                       charged->reservation.TryGrow(EstimateMemoryBytes(sampled));
  Entry new_entry{catalog.GetVersion(), now_ns};
  if (is_used) new_entry.statistics = {charged, &sampled};
  const std::lock_guard swap_lock(lock_);
  std::swap(entries_[table.oid], new_entry);
  return is_used;
}

void StatisticsCache::Clear() {
  absl::flat_hash_map<Oid, Entry> discarded;
  const std::lock_guard lock(lock_);
  discarded.swap(entries_);
}

}  // namespace tusker::sql
