#include "controller/archive_catalog.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "archive/restore_point.h"

namespace tusker::controller {
namespace {

constexpr int64_t kProbeIntervalNs = 10 * kSecond;
// For how long after a purge an archiver may still be writing.
constexpr int64_t kLastWriteDelayUs = 5 * kSecond / kMicrosecond;
constexpr size_t kMaxDescribedCandidateCount = 20;

std::string FormatId(control::DatabaseId id) { return fmt::format("{:016x}", id); }

ArchiveCatalog::Entry MakeEntry(const DatabaseRecord& record) {
  const int64_t retention_us = record.archive_retention_seconds * (kSecond / kMicrosecond);
  return {
      record.assignment.database_id,   record.version,
      record.create_time_us,           record.purge_time_us != 0 ? record.purge_time_us + retention_us : 0,
      record.assignment.database_name, true};
}

// The last interval of `name` that starts by `time_us`, or null.
const NameInterval* FindInterval(const std::vector<NameInterval>& history, const std::string& name,
                                 int64_t time_us) {
  const auto interval = std::find_if(history.rbegin(), history.rend(), [&](const NameInterval& each) {
    return each.name == name && each.start_time_us <= time_us;
  });
  return interval != history.rend() ? &*interval : nullptr;
}

bool HasNameAt(const std::vector<NameInterval>& history, const std::string& name, int64_t time_us) {
  const NameInterval* const interval = FindInterval(history, name, time_us);
  return interval != nullptr && (time_us < interval->end_time_us || interval->end_time_us == INT64_MAX);
}

bool HasAnyNameAt(const std::vector<NameInterval>& history, int64_t time_us) {
  return std::ranges::any_of(
      history, [&](const NameInterval& each) { return HasNameAt(history, each.name, time_us); });
}

// A record from an etcd snapshot lacks the later renames and drops of a database that has been purged. So a
// closed interval of `archived` that `recorded` should have, and does not, replaces `recorded` up to its end.
std::vector<NameInterval> MergeNameHistories(std::vector<NameInterval> recorded,
                                             std::vector<NameInterval> archived) {
  const auto is_missing = [&](const NameInterval& interval) {
    return interval.end_time_us != INT64_MAX && interval.start_time_us >= recorded[0].start_time_us &&
           std::ranges::count(recorded, interval.end_time_us, &NameInterval::end_time_us) == 0;
  };
  if (recorded.empty()) return recorded;
  while (!archived.empty() && !is_missing(archived.back())) archived.pop_back();
  if (archived.empty()) return recorded;
  const int64_t end_time_us = archived.back().end_time_us;
  std::ranges::copy_if(recorded, std::back_inserter(archived),
                       [&](const NameInterval& interval) { return interval.start_time_us >= end_time_us; });
  return archived;
}

}  // namespace

std::string ArchiveCatalog::Entry::FormatName() const {
  return fmt::format("{}.{:016x}.{}.{}.{}", database_name, id, version, create_time_us, expiry_time_us);
}

std::optional<ArchiveCatalog::Entry> ArchiveCatalog::Entry::ParseName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '.');
  Entry entry{.database_name = parts[0]};
  const bool is_valid = parts.size() == 5 && absl::SimpleHexAtoi(parts[1], &entry.id) &&
                        absl::SimpleAtoi(parts[2], &entry.version) &&
                        absl::SimpleAtoi(parts[3], &entry.create_time_us) &&
                        absl::SimpleAtoi(parts[4], &entry.expiry_time_us);
  return is_valid ? std::optional(entry) : std::nullopt;
}

absl::StatusOr<std::map<control::DatabaseId, ArchiveCatalog::Entry>> ArchiveCatalog::ListEntries() const {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, objects_.ListObjects());
  std::map<control::DatabaseId, Entry> entries;
  for (const std::string& name : names) {
    const std::optional<Entry> entry = Entry::ParseName(name);
    if (entry.has_value() && entries[entry->id].version <= entry->version) entries[entry->id] = *entry;
  }
  return entries;
}

absl::Status ArchiveCatalog::SaveChanges(int64_t confirmed_time_us) {
  progress_time_ns_ = environment_.GetClock().GetMonotonicNs();
  if (const int64_t term = store_.GetTerm(); term != term_) {
    TUSKER_RETURN_IF_ERROR(backend_->CreateCatalog());
    TUSKER_ASSIGN_OR_RETURN(entries_, ListEntries());
    term_ = term;
  }
  TUSKER_RETURN_IF_ERROR(ReloadIfEmptied());
  // Only a stored purge lets an archive expire. Any other may be the last trace of a lost cluster.
  std::vector<control::DatabaseId> ids;
  for (const auto* records : {&store_.GetDatabases(), &store_.GetTombstones()}) {
    for (const auto& [id, record] : *records) {
      if (MakeNewEntry(record)) ids.push_back(id);
    }
  }
  absl::Status status;
  for (const control::DatabaseId id : ids) {
    if (term_ != store_.GetTerm()) return absl::OkStatus();
    status.Update(SaveRecord(id));
  }
  status.Update(RemoveExpiredArchive(confirmed_time_us));
  status.Update(RemoveOrphanedObjects(confirmed_time_us));
  return status;
}

std::optional<ArchiveCatalog::Entry> ArchiveCatalog::MakeNewEntry(const DatabaseRecord& record) const {
  if (record.state == DatabaseState::kCreating || record.is_abandoned_creation) return std::nullopt;
  const bool is_purged = record.state == DatabaseState::kPurging;
  const auto saved = entries_.find(record.assignment.database_id);
  if (saved != entries_.end()) {
    if (is_purged ? saved->second.expiry_time_us != 0 : saved->second.version >= record.version)
      return std::nullopt;
    Entry entry = MakeEntry(record);
    entry.version = std::max(entry.version, saved->second.version + 1);
    return is_purged && entry.expiry_time_us == 0 ? std::nullopt : std::optional(entry);
  }
  // A storage node may have archived a database that was purged before its first entry was written.
  const Entry entry = MakeEntry(record);
  const bool is_needed = is_purged ? !record.name_history.empty() &&
                                         entry.expiry_time_us > environment_.GetClock().GetWallTimeUs()
                                   : record.archive_retention_seconds != 0;
  return is_needed ? std::optional(entry) : std::nullopt;
}

absl::Status ArchiveCatalog::SaveRecord(control::DatabaseId id) {
  const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id);
  const std::optional<Entry> entry = record != nullptr ? MakeNewEntry(*record) : std::nullopt;
  if (!entry) return absl::OkStatus();
  const std::string assignment = Encode(record->assignment);
  const int retention_seconds = record->archive_retention_seconds;
  const int64_t first_name_time_us = record->is_name_history_complete && !record->name_history.empty()
                                         ? record->name_history.front().start_time_us
                                         : -1;
  // After a restore of etcd, the history that is overwritten below has names that the record lacks.
  if (const absl::Status status = name_histories_.ReadObject(FormatId(id)).status();
      !absl::IsDataLoss(status))
    TUSKER_RETURN_IF_ERROR(status);
  NameHistory history{entry->version, ReadNameHistory(*entry).value_or(std::vector<NameInterval>())};
  history.retention_seconds = retention_seconds;
  history.is_complete =
      !history.intervals.empty() && history.intervals.front().start_time_us == first_name_time_us;
  TUSKER_RETURN_IF_ERROR(name_histories_.WriteObject(FormatId(id), Encode(history)));
  TUSKER_RETURN_IF_ERROR(objects_.WriteObject(entry->FormatName(), assignment));
  progress_time_ns_ = environment_.GetClock().GetMonotonicNs();
  const Entry previous = std::exchange(entries_[id], *entry);
  if (previous.id != 0) return objects_.RemoveObject(previous.FormatName());
  added_ids_.push_back(id);
  return absl::OkStatus();
}

bool ArchiveCatalog::HasExpired(control::DatabaseId id) const {
  return expiry_markers_.HasObject(FormatId(id));
}

absl::Status ArchiveCatalog::WriteExpiryMarker(control::DatabaseId id) {
  const absl::Status status = expiry_markers_.WriteObject(FormatId(id), "");
  // The expiries of other archives may be what frees the disk.
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

absl::Status ArchiveCatalog::RemoveExpiredArchive(int64_t confirmed_time_us) {
  const int64_t now_us = environment_.GetClock().GetWallTimeUs();
  const int64_t monotonic_us = environment_.GetClock().GetMonotonicNs() / kMicrosecond;
  for (auto& [id, entry] : entries_) {
    if (entry.expiry_time_us != 0 && !entry.monotonic_expiry_time_us)
      entry.monotonic_expiry_time_us = monotonic_us + entry.expiry_time_us - now_us;
  }
  const auto expired = std::ranges::find_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    return entry.expiry_time_us != 0 && entry.expiry_time_us <= confirmed_time_us &&
           entry.monotonic_expiry_time_us <= monotonic_us;
  });
  if (expired == entries_.end()) return absl::OkStatus();
  TUSKER_RETURN_IF_ERROR(archive::OpenVolumeStore(backend_, expired->first).RemoveAllObjects());
  TUSKER_RETURN_IF_ERROR(WriteExpiryMarker(expired->first));
  TUSKER_RETURN_IF_ERROR(name_histories_.RemoveObject(FormatId(expired->first)));
  TUSKER_RETURN_IF_ERROR(objects_.RemoveObject(expired->second.FormatName()));
  entries_.erase(expired);
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::ReloadIfEmptied() {
  const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
  if (now_ns < next_probe_time_ns_) return absl::OkStatus();
  if (!entries_.empty() && !objects_.HasObject(entries_.begin()->second.FormatName())) {
    TUSKER_ASSIGN_OR_RETURN(entries_, ListEntries());
  }
  next_probe_time_ns_ = now_ns + kProbeIntervalNs;
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::RemoveOrphanedObjects(int64_t now_us) {
  const auto& tombstones = store_.GetTombstones();
  std::erase_if(checked_tombstone_ids_, [&](control::DatabaseId id) { return !tombstones.contains(id); });
  const auto tombstone = std::ranges::find_if(tombstones, [&](const auto& item) {
    const auto& [id, record] = item;
    return !entries_.contains(id) && !checked_tombstone_ids_.contains(id) &&
           now_us > kLastWriteDelayUs + (record.name_history.empty() ? record.purge_time_us
                                                                     : MakeEntry(record).expiry_time_us);
  });
  if (tombstone == tombstones.end()) return absl::OkStatus();
  const control::DatabaseId id = tombstone->first;
  const bool has_expired = !tombstone->second.name_history.empty() && tombstone->second.purge_time_us != 0;
  const bool was_archived = has_expired && tombstone->second.archive_retention_seconds != 0;
  const archive::ObjectStore objects = archive::OpenVolumeStore(backend_, id);
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index, archive::VolumeIndex::Load(objects));
  // A database that an older release dropped has no name history either.
  if (has_expired || !index.HasWriterLog()) TUSKER_RETURN_IF_ERROR(objects.RemoveAllObjects());
  if (was_archived && !HasExpired(id)) TUSKER_RETURN_IF_ERROR(WriteExpiryMarker(id));
  checked_tombstone_ids_.insert(id);
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::CheckEveryVolumeIsListed(
    const std::map<control::DatabaseId, Entry>& entries) const {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, backend_->ListNames(""));
  for (const std::string& name : names) {
    control::DatabaseId id = 0;
    if (absl::SimpleHexAtoi(name, &id) && !entries.contains(id) &&
        store_.FindDatabaseOrTombstone(id) == nullptr) {
      TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                              archive::VolumeIndex::Load(archive::OpenVolumeStore(backend_, id)));
      if (!index.HasWriterLog()) continue;
      return absl::FailedPreconditionError(fmt::format(
          "the archive object that names database {} is missing; give NAME.ID, or a time instead of "
          "\"latest\"",
          name));
    }
  }
  return absl::OkStatus();
}

std::optional<std::vector<NameInterval>> ArchiveCatalog::ReadNameHistory(const Entry& entry) const {
  const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(entry.id);
  // The record can change or be deleted while the read is parked.
  const auto recorded = record != nullptr ? std::optional(GetNameHistory(*record)) : std::nullopt;
  auto history = name_histories_.ReadStruct<NameHistory>(FormatId(entry.id));
  if (recorded && entry.is_from_record)
    return history.ok() ? MergeNameHistories(*recorded, history->intervals) : *recorded;
  if (history.ok() && history->version >= entry.version) return std::move(history->intervals);
  return std::nullopt;
}

bool ArchiveCatalog::IsNameHistoryComplete(const Entry& entry) const {
  if (const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(entry.id))
    return record->is_name_history_complete || record->state == DatabaseState::kCreating;
  const auto history = name_histories_.ReadStruct<NameHistory>(FormatId(entry.id));
  return history.ok() && history->version >= entry.version && history->is_complete;
}

bool ArchiveCatalog::HasHadName(const Entry& entry, const std::string& name) const {
  return entry.database_name == name ||
         FindInterval(ReadNameHistory(entry).value_or(std::vector<NameInterval>()), name, INT64_MAX) !=
             nullptr;
}

std::optional<int> ArchiveCatalog::FindRetentionSeconds(control::DatabaseId id) const {
  if (const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id))
    return record->archive_retention_seconds;
  return name_histories_.ReadStruct<NameHistory>(FormatId(id)).value_or(NameHistory()).retention_seconds;
}

NameInterval ArchiveCatalog::EstimateNameInterval(const Entry& entry) const {
  const auto change_time_us = std::max(entry.create_time_us, static_cast<int64_t>(entry.version));
  const auto assignment = objects_.ReadStruct<control::Assignment>(entry.FormatName());
  const int64_t start_time_us =
      assignment.ok() ? GetNameStartTimeUs(*assignment, entry.create_time_us) : change_time_us;
  // The time of the purge is not recorded, so the interval ends at the last change before it.
  return {entry.database_name, start_time_us, entry.expiry_time_us != 0 ? change_time_us : INT64_MAX};
}

std::vector<ArchiveCatalog::Entry> ArchiveCatalog::ListCandidates(
    const std::map<control::DatabaseId, Entry>& entries, const std::string& name, int64_t time_us) const {
  std::vector<Entry> holders;
  std::vector<Entry> own_holders;
  int64_t holder_start_time_us = INT64_MAX;
  bool has_certain_holder = false;
  // Each with the time until which it may have had the name, or zero if it did not have it by `time_us`.
  std::vector<std::pair<Entry, int64_t>> namesakes;
  // The other entries whose history starts after `time_us`.
  std::vector<Entry> unknown_name_entries;
  for (const auto& [id, entry] : entries) {
    const bool is_namesake = entry.database_name == name;
    // A rename raises the version to the wall-clock time.
    const auto change_time_us = static_cast<int64_t>(entry.version);
    if (entry.create_time_us > time_us || (!is_namesake && change_time_us < time_us)) continue;
    const std::optional<std::vector<NameInterval>> exact_history = ReadNameHistory(entry);
    const std::vector<NameInterval> history =
        exact_history ? *exact_history : std::vector{EstimateNameInterval(entry)};
    const NameInterval* const interval = FindInterval(history, name, time_us);
    const int64_t known_time_us = history.empty() ? change_time_us : history[0].start_time_us;
    const bool is_name_unknown = history.empty() || time_us < known_time_us;
    if (HasNameAt(history, name, time_us)) {
      const bool is_own = exact_history && store_.FindDatabaseOrTombstone(id) != nullptr;
      (is_own ? own_holders : holders).push_back(entry);
      has_certain_holder |= exact_history.has_value();
      holder_start_time_us = std::min(holder_start_time_us, interval->start_time_us);
    } else if (is_name_unknown && (is_namesake || (!history.empty() && history[0].name == name))) {
      namesakes.emplace_back(entry, known_time_us);
    } else if (is_namesake || (interval != nullptr && !HasAnyNameAt(history, time_us))) {
      namesakes.emplace_back(entry, interval != nullptr ? interval->end_time_us : 0);
    } else if (is_name_unknown && !IsNameHistoryComplete(entry)) {
      unknown_name_entries.push_back(entry);
    }
  }
  if (!own_holders.empty()) return own_holders;
  // Intervals overlap if clusters share the archive, as one that rehearses a recovery does.
  const bool has_holder = !holders.empty();
  for (const auto& [entry, end_time_us] : namesakes) {
    if (!has_holder || end_time_us > holder_start_time_us) holders.push_back(entry);
  }
  // Any database whose name at `time_us` is not recorded may have had this one.
  if (!has_certain_holder && !holders.empty())
    std::ranges::copy(unknown_name_entries, std::back_inserter(holders));
  return holders;
}

std::string ArchiveCatalog::DescribeCandidate(const Entry& entry) const {
  const auto index = archive::VolumeIndex::Load(archive::OpenVolumeStore(backend_, entry.id));
  std::string contents = index.ok() ? "nothing is archived" : GetStatusMessage(index.status());
  if (const auto ranges = index.ok() ? index->ListTimeRanges() : decltype(index->ListTimeRanges())();
      !ranges.empty())
    contents = "archived until " + archive::FormatTime(ranges.back().end_time_us);
  return fmt::format("{}: created {}, {}{}", FormatQualifiedName(entry.database_name, entry.id),
                     archive::FormatTime(entry.create_time_us), contents,
                     entry.expiry_time_us != 0 ? ", purged" : "");
}

absl::Status ArchiveCatalog::DescribeAmbiguity(std::vector<Entry> candidates, const std::string& name) const {
  std::ranges::sort(candidates, {}, [&](const Entry& entry) {
    return std::pair(entry.database_name != name, entry.create_time_us);
  });
  std::vector<std::string> descriptions;
  for (const Entry& entry : candidates) {
    // A description lists the database's objects, which is too slow for a whole fleet.
    descriptions.push_back(descriptions.size() < kMaxDescribedCandidateCount
                               ? DescribeCandidate(entry)
                               : FormatQualifiedName(entry.database_name, entry.id));
  }
  return MakeAmbiguousNameError(name, descriptions);
}

absl::StatusOr<ArchiveCatalog::Source> ArchiveCatalog::FindDatabase(const DatabaseReference& reference,
                                                                    const TokenRecord& token,
                                                                    int64_t time_us) const {
  TUSKER_RETURN_IF_ERROR(token.AuthorizeDatabase(reference.name));
  // SaveChanges may not have run yet.
  if (term_ == 0) backend_->CreateCatalog().IgnoreError();
  if (const DatabaseRecord* record = reference.id ? store_.FindDatabase(*reference.id) : nullptr;
      record != nullptr && reference.Matches(*record))
    return Source{record->assignment, record->state == DatabaseState::kPurging};
  TUSKER_ASSIGN_OR_RETURN(auto entries, ListEntries());
  // The records may be ahead of their entries or, after a restore of etcd, behind them.
  for (const auto* records : {&store_.GetDatabases(), &store_.GetTombstones()}) {
    for (const auto& [id, record] : *records) {
      // A purge is final, whatever a restored record says. A database without an archive still had its name.
      const bool uses_record = entries.contains(id)
                                   ? entries.at(id).expiry_time_us == 0
                                   : MakeNewEntry(record) || record.state == DatabaseState::kReady ||
                                         HasNameAt(GetNameHistory(record), reference.name, time_us);
      if (!uses_record || record.state == DatabaseState::kCreating || record.is_abandoned_creation) continue;
      const uint64_t archived_version = std::exchange(entries[id], MakeEntry(record)).version;
      entries[id].version = std::max(record.version, archived_version);
    }
  }
  if (const DatabaseRecord* record = store_.FindLiveDatabase(reference.name);
      record != nullptr && !reference.id && time_us == archive::kLatestTimeUs &&
      entries.at(record->assignment.database_id).is_from_record)
    return Source{record->assignment};
  const int64_t now_us = environment_.GetClock().GetWallTimeUs();
  std::vector<Entry> candidates;
  if (!reference.id) {
    // A missing entry would select another database of the name.
    if (time_us == archive::kLatestTimeUs) TUSKER_RETURN_IF_ERROR(CheckEveryVolumeIsListed(entries));
    candidates = ListCandidates(entries, reference.name, time_us);
  } else if (entries.contains(*reference.id) && HasHadName(entries.at(*reference.id), reference.name)) {
    candidates = {entries.at(*reference.id)};
  }
  if (candidates.size() > 1) {
    std::erase_if(candidates, [&](const Entry& entry) { return !token.CoversDatabase(entry.database_name); });
    return DescribeAmbiguity(std::move(candidates), reference.name);
  }
  if (candidates.empty() || (candidates[0].expiry_time_us != 0 && candidates[0].expiry_time_us <= now_us)) {
    return absl::NotFoundError(
        fmt::format("the archive has no database \"{}\" that existed at that time", reference.name));
  }
  Source source{.is_purged = candidates[0].expiry_time_us != 0};
  if (!reference.id && time_us != archive::kLatestTimeUs)
    source.name_history = ReadNameHistory(candidates[0]).value_or(std::vector<NameInterval>());
  if (const DatabaseRecord* record = store_.FindDatabaseOrTombstone(candidates[0].id)) {
    source.assignment = record->assignment;
  } else {
    TUSKER_ASSIGN_OR_RETURN(source.assignment,
                            objects_.ReadStruct<control::Assignment>(candidates[0].FormatName()));
  }
  // A record from an etcd snapshot can lack a rename that the entry has.
  TUSKER_RETURN_IF_ERROR(token.AuthorizeDatabase(candidates[0].database_name));
  TUSKER_RETURN_IF_ERROR(token.AuthorizeDatabase(source.assignment.database_name));
  return source;
}

}  // namespace tusker::controller
