#include "controller/usage_ledger.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <cmath>

#include "common/checksum.h"
#include "control/state_file.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

// An etcd value is at most 1.5 MiB, which is about 14,000 entries with the longest names.
constexpr uint32_t kShardCount = 16;
constexpr uint64_t kStorageMeterId = 0;
constexpr int64_t kHoursPerRead = 24;
// A UsageRecord without entries. The hours before it have been deleted, even if the retention was raised
// later.
constexpr char kFirstKeptHourKey[] = "/tusker/first-usage-hour";
// A control::UsageBackupPosition for each host. A restore of etcd sets it back together with the usage.
constexpr char kBackupPositionPrefix[] = "/tusker/usage-backup/";

struct UsageRecord {
  int64_t hour = 0;
  std::vector<UsageEntry> entries;
  TUSKER_FIELDS(hour, entries)
};

uint32_t GetShard(const std::string& database_name) { return ComputeChecksum(database_name) % kShardCount; }

std::string GetKey(uint32_t shard, int64_t hour, uint64_t meter_id = 0) {
  return fmt::format("/tusker/usage/{:02}/{:010}/{:016x}", shard, hour, meter_id);
}

uint64_t ToMilliseconds(double seconds) { return static_cast<uint64_t>(std::llround(seconds * 1000)); }

// Each total is the highest one before the last compute, plus the most that was reported of that compute.
void MergeEntry(UsageEntry entry, UsageEntry& merged) {
  // An older release's entry may include part of any compute's usage.
  if (merged.compute_start_time_us != 0 && entry.compute_start_time_us >= merged.compute_start_time_us) {
    const bool is_new_compute = entry.compute_start_time_us > merged.compute_start_time_us;
    const auto raise_base = [&](uint64_t UsageEntry::*total, uint64_t UsageEntry::*base) {
      const uint64_t stored_base = merged.*(is_new_compute ? total : base);
      if (stored_base > entry.*base) entry.*total += stored_base - std::exchange(entry.*base, stored_base);
    };
    raise_base(&UsageEntry::unit_milliseconds, &UsageEntry::base_unit_milliseconds);
    raise_base(&UsageEntry::replica_unit_milliseconds, &UsageEntry::base_replica_unit_milliseconds);
  }
  if (entry.compute_start_time_us >= merged.compute_start_time_us) {
    merged.compute_start_time_us = entry.compute_start_time_us;
    merged.base_unit_milliseconds = entry.base_unit_milliseconds;
    merged.base_replica_unit_milliseconds = entry.base_replica_unit_milliseconds;
  }
  merged.stored_bytes = std::max(merged.stored_bytes, entry.stored_bytes);
  merged.unit_milliseconds = std::max(merged.unit_milliseconds, entry.unit_milliseconds);
  merged.replica_unit_milliseconds =
      std::max(merged.replica_unit_milliseconds, entry.replica_unit_milliseconds);
}

}  // namespace

absl::Status UsageLedger::RecordUnitSeconds(const std::vector<control::UsageReport>& reports) {
  EntriesByKey entries_by_key;
  for (const control::UsageReport& report : reports) {
    const uint32_t shard = GetShard(report.database_name);
    entries_by_key[{shard, report.hour, report.meter_id}].push_back(
        {.database_id = report.database_id,
         .database_name = report.database_name,
         .unit_milliseconds = ToMilliseconds(report.unit_seconds),
         .replica_unit_milliseconds = ToMilliseconds(report.replica_unit_seconds),
         .compute_start_time_us = report.compute_start_time_us,
         .base_unit_milliseconds = ToMilliseconds(report.base_unit_seconds),
         .base_replica_unit_milliseconds = ToMilliseconds(report.base_replica_unit_seconds)});
    if (report.stored_bytes != 0) {
      entries_by_key[{shard, report.hour, kStorageMeterId}].push_back(
          {report.database_id, report.database_name, report.stored_bytes});
    }
  }
  return MergeEntries(entries_by_key);
}

absl::StatusOr<control::UsageReports> UsageLedger::AddStoredBytes(std::vector<control::UsageReport> reports) {
  std::map<std::string, std::multimap<control::DatabaseId, control::UsageReport*>> reports_by_key;
  for (control::UsageReport& report : reports) {
    reports_by_key[GetKey(GetShard(report.database_name), report.hour, kStorageMeterId)].emplace(
        report.database_id, &report);
  }
  for (const auto& [key, reports_by_id] : reports_by_key) {
    TUSKER_ASSIGN_OR_RETURN(const auto stored, etcd_.ReadRange(key, ""));
    if (stored.empty()) continue;
    TUSKER_ASSIGN_OR_RETURN(const UsageRecord record, control::DecodeState<UsageRecord>(stored[0].value));
    for (const UsageEntry& entry : record.entries) {
      for (auto [first, end] = reports_by_id.equal_range(entry.database_id); first != end; ++first) {
        if (first->second->database_name == entry.database_name)
          first->second->stored_bytes = entry.stored_bytes;
      }
    }
  }
  return control::UsageReports{std::move(reports)};
}

absl::StatusOr<control::UsageBackupPosition> UsageLedger::RestoreUsage(const control::RestoreUsage& request) {
  const std::string key = kBackupPositionPrefix + request.host;
  TUSKER_ASSIGN_OR_RETURN(const auto stored, etcd_.ReadRange(key, ""));
  control::UsageBackupPosition position;
  if (!stored.empty()) {
    TUSKER_ASSIGN_OR_RETURN(position, control::DecodeState<control::UsageBackupPosition>(stored[0].value));
  }
  position.retention_hours = retention_hours_;
  if (position.sequence != request.previous_sequence) return position;
  TUSKER_RETURN_IF_ERROR(RecordUnitSeconds(request.reports));
  if (request.sequence <= position.sequence) return position;
  position.sequence = request.sequence;
  TUSKER_RETURN_IF_ERROR(etcd_
                             .ApplyIfUnchanged({{key, stored.empty() ? 0 : stored[0].revision}},
                                               {{key, control::EncodeState(position)}})
                             .status());
  return position;
}

absl::Status UsageLedger::RecordStoredBytes(const std::vector<UsageEntry>& entries) {
  const int64_t hour = GetCurrentHour();
  EntriesByKey entries_by_key;
  for (const UsageEntry& entry : entries)
    entries_by_key[{GetShard(entry.database_name), hour, kStorageMeterId}].push_back(entry);
  TUSKER_RETURN_IF_ERROR(MergeEntries(entries_by_key));

  // Only when the hour advances by one, so that a brief jump of the clock does not erase the ledger.
  if (std::exchange(last_cleanup_hour_, hour) != hour - 1) return absl::OkStatus();
  return DeleteExpiredHours(hour);
}

absl::Status UsageLedger::DeleteExpiredHours(int64_t current_hour) {
  TUSKER_ASSIGN_OR_RETURN(const int64_t first_kept_hour, ReadFirstKeptHour(current_hour));
  absl::Status status =
      etcd_.ApplyIfUnchanged({}, {{kFirstKeptHourKey, control::EncodeState(UsageRecord{first_kept_hour})}})
          .status();
  // A full etcd needs the deletion.
  if (!status.ok() && !absl::IsResourceExhausted(status)) return status;
  const int64_t end_hour = std::max<int64_t>(current_hour - retention_hours_, 0);
  for (uint32_t shard = 0; shard < kShardCount; ++shard)
    TUSKER_RETURN_IF_ERROR(etcd_.DeleteRange(GetKey(shard, 0), GetKey(shard, end_hour)));
  return status;
}

absl::StatusOr<int64_t> UsageLedger::ReadFirstKeptHour(int64_t current_hour) {
  TUSKER_ASSIGN_OR_RETURN(const auto stored, etcd_.ReadRange(kFirstKeptHourKey, ""));
  UsageRecord record;
  if (!stored.empty()) {
    TUSKER_ASSIGN_OR_RETURN(record, control::DecodeState<UsageRecord>(stored[0].value));
  }
  return std::clamp(record.hour, current_hour - retention_hours_, current_hour);
}

absl::Status UsageLedger::CheckHourIsKept(int64_t hour) {
  TUSKER_ASSIGN_OR_RETURN(const int64_t first_kept_hour, ReadFirstKeptHour(GetCurrentHour()));
  if (hour >= first_kept_hour) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "start_time must not be before {}, because earlier usage is not kept (--usage-retention-days is {})",
      absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::UnixEpoch() + absl::Hours(first_kept_hour),
                       absl::UTCTimeZone()),
      retention_hours_ / 24));
}

absl::Status UsageLedger::MergeEntries(const EntriesByKey& entries_by_key) {
  absl::Status status;
  auto next = entries_by_key.begin();
  io::ForEachConcurrently(entries_by_key.size(), kShardCount, [&](size_t) {
    const auto& [key, entries] = *next++;
    absl::Status merged;
    do merged = MergeIntoKey(key, entries);
    while (absl::IsAborted(merged));
    status.Update(merged);
  });
  return status;
}

absl::Status UsageLedger::MergeIntoKey(const Key& key, const std::vector<UsageEntry>& entries) {
  const auto [shard, hour, meter_id] = key;
  const std::string etcd_key = GetKey(shard, hour, meter_id);
  TUSKER_ASSIGN_OR_RETURN(const auto stored, etcd_.ReadPrefix(etcd_key));
  UsageRecord record{hour};
  if (!stored.empty()) {
    TUSKER_ASSIGN_OR_RETURN(record, control::DecodeState<UsageRecord>(stored[0].value));
  }
  std::map<std::pair<control::DatabaseId, std::string>, size_t> indexes;
  for (size_t index = 0; index < record.entries.size(); ++index)
    indexes[{record.entries[index].database_id, record.entries[index].database_name}] = index;
  for (const UsageEntry& entry : entries) {
    const auto [position, is_new] =
        indexes.emplace(std::pair(entry.database_id, entry.database_name), record.entries.size());
    if (is_new) record.entries.push_back(entry);
    MergeEntry(entry, record.entries[position->second]);
  }
  const std::string value = control::EncodeState(record);
  if (!stored.empty() && stored[0].value == value) return absl::OkStatus();
  const auto revision =
      etcd_.ApplyIfUnchanged({{etcd_key, stored.empty() ? 0 : stored[0].revision}}, {{etcd_key, value}});
  ++change_count_;
  return revision.status();
}

absl::Status UsageLedger::ReadUsage(const std::string& database_name, int64_t first_hour, int64_t end_hour,
                                    const Visitor& visit) {
  TUSKER_RETURN_IF_ERROR(CheckHourIsKept(first_hour));
  // An agent's clock may be ahead.
  end_hour = std::min(end_hour, GetCurrentHour() + kHoursPerRead);
  const auto visit_if_selected = [&](int64_t hour, const UsageEntry& entry) {
    if (database_name.empty() || entry.database_name == database_name) visit(hour, entry);
  };
  absl::Status status;
  io::ForEachConcurrently(kShardCount, kShardCount, [&](size_t shard) {
    if (!database_name.empty() && shard != GetShard(database_name)) return;
    for (int64_t hour = first_hour; hour < end_hour && status.ok(); hour += kHoursPerRead)
      status.Update(ReadHours(shard, hour, std::min(hour + kHoursPerRead, end_hour), visit_if_selected));
  });
  return status.ok() ? CheckHourIsKept(first_hour) : status;  // It may have expired meanwhile.
}

absl::Status UsageLedger::ReadHours(uint32_t shard, int64_t first_hour, int64_t end_hour,
                                    const Visitor& visit) {
  TUSKER_ASSIGN_OR_RETURN(const auto values,
                          etcd_.ReadRange(GetKey(shard, first_hour), GetKey(shard, end_hour)));
  std::map<std::tuple<int64_t, control::DatabaseId, std::string>, UsageEntry> sums;
  for (const EtcdClient::Entry& value : values) {
    TUSKER_ASSIGN_OR_RETURN(const UsageRecord record, control::DecodeState<UsageRecord>(value.value));
    for (const UsageEntry& entry : record.entries) {
      const auto [position, is_new] =
          sums.emplace(std::tuple(record.hour, entry.database_id, entry.database_name), entry);
      if (is_new) continue;
      position->second.stored_bytes += entry.stored_bytes;
      position->second.unit_milliseconds += entry.unit_milliseconds;
      position->second.replica_unit_milliseconds += entry.replica_unit_milliseconds;
    }
  }
  for (const auto& [key, entry] : sums) visit(std::get<0>(key), entry);
  return absl::OkStatus();
}

}  // namespace tusker::controller
