#include "controller/catalog_reader.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "archive/restore_point.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxDescribedCandidateCount = 20;

absl::Status MakeNoDatabaseError(const std::string& name) {
  return absl::NotFoundError(
      fmt::format("the archive has no database \"{}\" that existed at that time", name));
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

// Either of the two objects suffices if it is current. An error is never taken for the absence of both.
absl::StatusOr<std::optional<NameHistory>> ReadArchivedHistory(const CatalogObjects& objects,
                                                               const CatalogEntry& entry) {
  absl::StatusOr<std::optional<NameHistory>> versioned = std::optional<NameHistory>();
  if (entry.stored_version != 0)
    versioned = objects.name_histories.FindStruct<NameHistory>(
        NameHistory::FormatName(entry.id, entry.stored_version));
  if (versioned.ok() && versioned->has_value()) return versioned;
  TUSKER_ASSIGN_OR_RETURN(std::optional<NameHistory> history,
                          objects.name_histories.FindStruct<NameHistory>(NameHistory::FormatName(entry.id)));
  if (!history || history->version < entry.stored_version) TUSKER_RETURN_IF_ERROR(versioned.status());
  return history;
}

}  // namespace

CatalogEntry CatalogEntry::MakeFromRecord(const DatabaseRecord& record) {
  const int64_t retention_us = record.archive_retention_seconds * (kSecond / kMicrosecond);
  return {
      record.assignment.database_id,   record.version,
      record.create_time_us,           record.purge_time_us != 0 ? record.purge_time_us + retention_us : 0,
      record.assignment.database_name, true};
}

std::string CatalogEntry::FormatName() const {
  return fmt::format("{}.{:016x}.{}.{}.{}", database_name, id, version, create_time_us, expiry_time_us);
}

std::optional<CatalogEntry> CatalogEntry::ParseName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '.');
  CatalogEntry entry{.database_name = parts[0]};
  const bool is_valid = parts.size() == 5 && absl::SimpleHexAtoi(parts[1], &entry.id) &&
                        absl::SimpleAtoi(parts[2], &entry.version) &&
                        absl::SimpleAtoi(parts[3], &entry.create_time_us) &&
                        absl::SimpleAtoi(parts[4], &entry.expiry_time_us);
  entry.stored_version = entry.version;
  return is_valid ? std::optional(entry) : std::nullopt;
}

std::string NameHistory::FormatName(control::DatabaseId id) { return fmt::format("{:016x}", id); }

std::string NameHistory::FormatName(control::DatabaseId id, uint64_t version) {
  return fmt::format("{:016x}.{}", id, version);
}

CatalogObjects::CatalogObjects(const std::shared_ptr<archive::Backend>& backend)
    : entries(backend, archive::kCatalogPrefix),
      name_histories(backend, std::string(archive::kCatalogPrefix) + "/names"),
      expiry_markers(backend, std::string(archive::kCatalogPrefix) + "/expired") {}

absl::StatusOr<CatalogReader::Entries> CatalogReader::ListEntries(
    std::vector<CatalogEntry>* superseded_entries) const {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, objects_.entries.ListObjects());
  Entries entries;
  for (const std::string& name : names) {
    std::optional<CatalogEntry> entry = CatalogEntry::ParseName(name);
    if (!entry.has_value()) continue;
    const auto [position, is_first] = entries.emplace(entry->id, *entry);
    if (is_first || position->second.FormatName() == name) continue;
    if (position->second.version <= entry->version) std::swap(position->second, *entry);
    if (superseded_entries != nullptr) superseded_entries->push_back(*std::move(entry));
  }
  return entries;
}

absl::StatusOr<std::optional<NameHistory>> CatalogReader::ReadNameHistory(const CatalogEntry& entry) const {
  // The record can change or be deleted while a read is parked.
  std::optional<NameHistory> recorded;
  if (const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(entry.id)) {
    recorded = {entry.version, GetNameHistory(*record),
                record->is_name_history_complete || record->state == DatabaseState::kCreating,
                record->archive_retention_seconds};
  }
  TUSKER_ASSIGN_OR_RETURN(const std::optional<NameHistory> archived, ReadArchivedHistory(objects_, entry));
  if (recorded && entry.is_from_record) {
    if (archived) recorded->intervals = MergeNameHistories(recorded->intervals, archived->intervals);
    return recorded;
  }
  return archived && archived->version >= entry.version ? archived : std::nullopt;
}

absl::StatusOr<NameInterval> CatalogReader::EstimateNameInterval(const CatalogEntry& entry) const {
  const auto change_time_us = std::max(entry.create_time_us, static_cast<int64_t>(entry.version));
  TUSKER_ASSIGN_OR_RETURN(const std::optional<control::Assignment> assignment,
                          objects_.entries.FindStruct<control::Assignment>(entry.FormatName()));
  const int64_t start_time_us =
      assignment ? GetNameStartTimeUs(*assignment, entry.create_time_us) : change_time_us;
  // The time of the purge is not recorded, so the interval ends at the last change before it.
  return NameInterval{entry.database_name, start_time_us,
                      entry.expiry_time_us != 0 ? change_time_us : INT64_MAX};
}

absl::StatusOr<CatalogReader::Candidates> CatalogReader::ListCandidates(const Entries& entries,
                                                                        const std::string& name,
                                                                        int64_t time_us) const {
  std::vector<CatalogEntry> holders;
  std::vector<CatalogEntry> own_holders;
  int64_t holder_start_time_us = INT64_MAX;
  bool has_certain_holder = false;
  // Each with the time until which it may have had the name, or zero if it did not have it by `time_us`.
  std::vector<std::pair<CatalogEntry, int64_t>> namesakes;
  // The other entries whose history starts after `time_us`.
  std::vector<CatalogEntry> unknown_name_entries;
  for (const auto& [id, entry] : entries) {
    const bool is_namesake = entry.database_name == name;
    // A rename raises the version to the wall-clock time.
    const auto change_time_us = static_cast<int64_t>(entry.version);
    if (entry.create_time_us > time_us || (!is_namesake && change_time_us < time_us)) continue;
    TUSKER_ASSIGN_OR_RETURN(const std::optional<NameHistory> exact_history, ReadNameHistory(entry));
    std::vector<NameInterval> history;
    if (exact_history) {
      history = exact_history->intervals;
    } else {
      TUSKER_ASSIGN_OR_RETURN(history.emplace_back(), EstimateNameInterval(entry));
    }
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
    } else if (is_name_unknown && !(exact_history && exact_history->is_complete)) {
      unknown_name_entries.push_back(entry);
    }
  }
  if (!own_holders.empty()) return Candidates{own_holders, true};
  // Intervals overlap if clusters share the archive, as one that rehearses a recovery does.
  const bool has_holder = !holders.empty();
  for (const auto& [entry, end_time_us] : namesakes) {
    if (!has_holder || end_time_us > holder_start_time_us) holders.push_back(entry);
  }
  // Any database whose name at `time_us` is not recorded may have had this one.
  if (!has_certain_holder && !holders.empty())
    std::ranges::copy(unknown_name_entries, std::back_inserter(holders));
  return Candidates{holders, has_certain_holder};
}

// A write that was delayed, or a deletion that 0.2.0 did not repeat, leaves an entry without an expiry.
absl::Status CatalogReader::RemoveExpiredCandidates(std::vector<CatalogEntry>& candidates) const {
  for (CatalogEntry& entry : std::exchange(candidates, {})) {
    bool has_expired = false;
    if (entry.expiry_time_us == 0 && !entry.is_from_record) {
      TUSKER_ASSIGN_OR_RETURN(has_expired,
                              objects_.expiry_markers.HasObject(NameHistory::FormatName(entry.id)));
    }
    if (!has_expired) candidates.push_back(std::move(entry));
  }
  return absl::OkStatus();
}

absl::Status CatalogReader::CheckEveryVolumeIsListed(const Entries& entries, const std::string& name) const {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> prefixes, backend_->ListNames(""));
  for (const std::string& prefix : prefixes) {
    control::DatabaseId id = 0;
    if (!absl::SimpleHexAtoi(prefix, &id) || entries.contains(id) ||
        store_.FindDatabaseOrTombstone(id) != nullptr)
      continue;
    TUSKER_ASSIGN_OR_RETURN(const std::optional<NameHistory> history, ReadNameHistory({id}));
    if (history && history->is_complete && FindInterval(history->intervals, name, INT64_MAX) == nullptr)
      continue;
    TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                            archive::VolumeIndex::Load(archive::OpenVolumeStore(backend_, id)));
    if (!index.HasWriterLog()) continue;
    return absl::FailedPreconditionError(
        fmt::format("the archive object that names database {} is missing; give NAME.ID, such as {} for that "
                    "database",
                    prefix, FormatQualifiedName(name, id)));
  }
  return absl::OkStatus();
}

std::string CatalogReader::DescribeCandidate(const CatalogEntry& entry) const {
  const auto describe_contents = [&]() -> absl::StatusOr<std::string> {
    const archive::ObjectStore objects = archive::OpenVolumeStore(backend_, entry.id);
    TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index, archive::VolumeIndex::Load(objects));
    TUSKER_ASSIGN_OR_RETURN(const auto ranges, index.ListRestorableRanges(objects));
    return ranges.empty() ? "nothing is archived"
                          : "archived until " + archive::FormatTime(ranges.back().end_time_us);
  };
  const absl::StatusOr<std::string> contents = describe_contents();
  return fmt::format("{}: created {}, {}{}", FormatQualifiedName(entry.database_name, entry.id),
                     archive::FormatTime(entry.create_time_us),
                     contents.ok() ? *contents : GetStatusMessage(contents.status()),
                     entry.expiry_time_us != 0 ? ", purged" : "");
}

absl::Status CatalogReader::DescribeAmbiguity(std::vector<CatalogEntry> candidates,
                                              const std::string& name) const {
  std::ranges::sort(candidates, {}, [&](const CatalogEntry& entry) {
    return std::pair(entry.database_name != name, entry.create_time_us);
  });
  std::vector<std::string> descriptions;
  for (const CatalogEntry& entry : candidates) {
    // A description lists the database's objects, which is too slow for a whole fleet.
    descriptions.push_back(descriptions.size() < kMaxDescribedCandidateCount
                               ? DescribeCandidate(entry)
                               : FormatQualifiedName(entry.database_name, entry.id));
  }
  return MakeAmbiguousNameError(name, descriptions);
}

absl::StatusOr<CatalogReader::Entries> CatalogReader::ListEntriesAndRecords(const std::string& name,
                                                                            int64_t time_us) const {
  TUSKER_ASSIGN_OR_RETURN(Entries entries, ListEntries());
  // The records may be ahead of their entries or, after a restore of etcd, behind them.
  for (const auto* records : {&store_.GetDatabases(), &store_.GetTombstones()}) {
    for (const auto& [id, record] : *records) {
      CatalogEntry entry = CatalogEntry::MakeFromRecord(record);
      // A purge is final, whatever a restored record says. A database without an archive still had its name.
      const bool uses_record = entries.contains(id) ? entries.at(id).expiry_time_us == 0
                                                    : NeedsCatalogEntry(record, clock_.GetWallTimeUs()) ||
                                                          record.state == DatabaseState::kReady ||
                                                          HasNameAt(GetNameHistory(record), name, time_us);
      if (!uses_record || record.state == DatabaseState::kCreating || record.is_abandoned_creation) continue;
      entry.stored_version = entries[id].version;
      entry.version = std::max(entry.version, entry.stored_version);
      entries[id] = std::move(entry);
    }
  }
  return entries;
}

bool NeedsCatalogEntry(const DatabaseRecord& record, int64_t now_us) {
  if (record.state != DatabaseState::kPurging) return record.archive_retention_seconds != 0;
  // A storage node may have archived a database that was purged before its first entry was written.
  return !record.name_history.empty() && CatalogEntry::MakeFromRecord(record).expiry_time_us > now_us;
}

absl::StatusOr<CatalogReader::Source> CatalogReader::FindUnlistedDatabase(const DatabaseReference& reference,
                                                                          const TokenRecord& token) const {
  const control::DatabaseId id = *reference.id;
  // Nothing proves which name it had last.
  if (!token.database_pattern.empty() || store_.FindDatabaseOrTombstone(id) != nullptr)
    return MakeNoDatabaseError(reference.name);
  TUSKER_ASSIGN_OR_RETURN(const std::optional<NameHistory> history, ReadNameHistory({id}));
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> image_names,
                          archive::OpenVolumeStore(backend_, id).ListObjects("image-"));
  if (image_names.empty() || (history && history->is_complete &&
                              FindInterval(history->intervals, reference.name, INT64_MAX) == nullptr))
    return MakeNoDatabaseError(reference.name);
  return Source{.assignment = {id, reference.name},
                .retention_seconds = history ? history->retention_seconds : std::nullopt};
}

absl::StatusOr<CatalogReader::Source> CatalogReader::ReadSource(const CatalogEntry& entry,
                                                                const DatabaseReference& reference) const {
  TUSKER_ASSIGN_OR_RETURN(const std::optional<NameHistory> found_history, ReadNameHistory(entry));
  const NameHistory history = found_history.value_or(NameHistory());
  const bool has_had_name = entry.database_name == reference.name ||
                            FindInterval(history.intervals, reference.name, INT64_MAX) != nullptr;
  if (reference.id && !has_had_name) return MakeNoDatabaseError(reference.name);
  Source source{.is_purged = entry.expiry_time_us != 0, .retention_seconds = history.retention_seconds};
  if (!reference.id) source.name_history = history.intervals;
  if (const DatabaseRecord* record = store_.FindDatabaseOrTombstone(entry.id)) {
    source.assignment = record->assignment;
    source.retention_seconds = record->archive_retention_seconds;
    return source;
  }
  TUSKER_ASSIGN_OR_RETURN(const std::optional<control::Assignment> assignment,
                          objects_.entries.FindStruct<control::Assignment>(entry.FormatName()));
  // The data does not depend on the settings.
  source.assignment = assignment.value_or(control::Assignment{entry.id, entry.database_name});
  return source;
}

absl::StatusOr<CatalogReader::Source> CatalogReader::FindDatabase(const DatabaseReference& reference,
                                                                  const TokenRecord& token,
                                                                  int64_t time_us) const {
  TUSKER_RETURN_IF_ERROR(token.AuthorizeDatabase(reference.name));
  const bool is_latest = time_us == archive::kLatestTimeUs;
  const auto make_source = [](const DatabaseRecord& record) {
    return Source{
        record.assignment, record.state == DatabaseState::kPurging, {}, record.archive_retention_seconds};
  };
  if (const DatabaseRecord* record = reference.id ? store_.FindDatabase(*reference.id) : nullptr;
      record != nullptr && reference.Matches(*record))
    return make_source(*record);
  TUSKER_ASSIGN_OR_RETURN(const Entries entries, ListEntriesAndRecords(reference.name, time_us));
  if (const DatabaseRecord* record = store_.FindLiveDatabase(reference.name);
      record != nullptr && !reference.id && is_latest &&
      entries.at(record->assignment.database_id).is_from_record)
    return make_source(*record);
  if (reference.id && !entries.contains(*reference.id)) return FindUnlistedDatabase(reference, token);
  Candidates candidates;
  if (reference.id) {
    candidates.entries = {entries.at(*reference.id)};
  } else {
    TUSKER_ASSIGN_OR_RETURN(candidates, ListCandidates(entries, reference.name, time_us));
    // A missing entry would select another database of the name.
    if (is_latest || !candidates.has_certain_holder)
      TUSKER_RETURN_IF_ERROR(CheckEveryVolumeIsListed(entries, reference.name));
  }
  if (is_latest && candidates.entries.size() > 1)
    TUSKER_RETURN_IF_ERROR(RemoveExpiredCandidates(candidates.entries));
  if (candidates.entries.size() > 1) {
    std::erase_if(candidates.entries,
                  [&](const CatalogEntry& entry) { return !token.CoversDatabase(entry.database_name); });
    return DescribeAmbiguity(std::move(candidates.entries), reference.name);
  }
  if (candidates.entries.empty()) return MakeNoDatabaseError(reference.name);
  const CatalogEntry& entry = candidates.entries[0];
  if (entry.expiry_time_us != 0 && entry.expiry_time_us <= clock_.GetWallTimeUs())
    return MakeNoDatabaseError(reference.name);
  TUSKER_ASSIGN_OR_RETURN(Source source, ReadSource(entry, reference));
  if (is_latest) source.name_history.clear();
  // A record from an etcd snapshot can lack a rename that the entry has.
  TUSKER_RETURN_IF_ERROR(token.AuthorizeDatabase(entry.database_name));
  TUSKER_RETURN_IF_ERROR(token.AuthorizeDatabase(source.assignment.database_name));
  return source;
}

absl::StatusOr<std::optional<CatalogReader::Predecessor>> CatalogReader::FindPredecessor(
    const std::string& name, int64_t swap_time_us) const {
  TUSKER_ASSIGN_OR_RETURN(const Entries entries, ListEntriesAndRecords(name, swap_time_us - 1));
  TUSKER_ASSIGN_OR_RETURN(const Candidates candidates, ListCandidates(entries, name, swap_time_us - 1));
  for (const CatalogEntry& entry : candidates.entries) {
    TUSKER_ASSIGN_OR_RETURN(const std::optional<NameHistory> history, ReadNameHistory(entry));
    if (!history || (entry.expiry_time_us != 0 && entry.expiry_time_us <= clock_.GetWallTimeUs())) continue;
    const auto interval = std::ranges::find(history->intervals, swap_time_us, &NameInterval::end_time_us);
    if (interval == history->intervals.end()) continue;
    return Predecessor{entry.id,
                       interval + 1 != history->intervals.end() ? (interval + 1)->start_time_us : INT64_MAX};
  }
  return std::nullopt;
}

}  // namespace tusker::controller
