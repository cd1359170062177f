#include "controller/archive_catalog.h"

#include "archive/mount_table.h"
#include "archive/volume_index.h"
#include "common/log.h"

namespace tusker::controller {
namespace {

constexpr int64_t kMinListingIntervalNs = 10 * kSecond;
constexpr int64_t kListingIntervalNsPerEntry = 10 * kMillisecond;
// In one round, so that the entries of new databases do not wait for a fleet's repairs.
constexpr int kMaxRepairCount = 4;
// For how long after a purge an archiver may still be writing.
constexpr int64_t kLastWriteDelayUs = 5 * kSecond / kMicrosecond;

}  // namespace

bool ArchiveCatalog::IsNameShared(const std::string& name, control::DatabaseId id) const {
  const auto has_had_name = [&](const auto& item) {
    return item.first != id && std::ranges::count(GetNameHistory(item.second), name, &NameInterval::name) > 0;
  };
  return std::ranges::any_of(store_.GetDatabases(), has_had_name) ||
         std::ranges::any_of(store_.GetTombstones(), has_had_name) ||
         std::ranges::any_of(entries_, [&](const auto& item) {
           return item.first != id && item.second.database_name == name;
         });
}

absl::Status ArchiveCatalog::SaveChanges(int64_t confirmed_time_us) {
  progress_time_ns_ = clock_.GetMonotonicNs();
  const bool is_listing_due = term_ != store_.GetTerm() || progress_time_ns_ >= next_listing_time_ns_;
  if (is_listing_due) TUSKER_RETURN_IF_ERROR(LoadEntries());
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
    status.Update(SaveRecord(id, confirmed_time_us));
  }
  if (is_listing_due) {
    status.Update(FindLostHistories());
    status.Update(CheckNextEntry());
  }
  status.Update(RepairEntries());
  status.Update(RemoveSupersededEntries());
  status.Update(RemoveExpiredArchive(confirmed_time_us));
  status.Update(RemoveOrphanedObjects(confirmed_time_us));
  return status;
}

absl::Status ArchiveCatalog::CreateIfNew() {
  // Any other empty directory may be a mount point with nothing mounted.
  if (has_existed_ || !archive::IsMountPoint(path_)) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(const bool has_record, store_.HasArchiveRecord(path_));
  if (!has_record && !has_existed_) TUSKER_RETURN_IF_ERROR(backend_->CreateCatalog());
  has_existed_ = true;
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::LoadEntries() {
  const int64_t term = store_.GetTerm();
  TUSKER_RETURN_IF_ERROR(CreateIfNew());
  std::vector<CatalogEntry> superseded_entries;
  TUSKER_ASSIGN_OR_RETURN(entries_, reader_.ListEntries(&superseded_entries));
  has_existed_ = true;
  // A full etcd must not stop the archive. The next listing tries again.
  if (recorded_term_ != term && store_.PutArchiveRecord(path_).ok()) recorded_term_ = term;
  // Another cluster may be about to read or delete its own.
  std::erase_if(superseded_entries, [&](const CatalogEntry& entry) {
    return store_.FindDatabaseOrTombstone(entry.id) == nullptr && !IsPurged(entry.id);
  });
  superseded_entries_ = std::move(superseded_entries);
  if (std::exchange(term_, term) != term) monotonic_expiry_times_us_.clear();
  next_listing_time_ns_ =
      clock_.GetMonotonicNs() + kMinListingIntervalNs + std::ssize(entries_) * kListingIntervalNsPerEntry;
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::FindLostHistories() {
  if (entries_.empty()) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(std::vector<std::string> names, objects_.name_histories.ListObjects());
  std::ranges::sort(names);
  for (const auto& [id, entry] : entries_) {
    if (store_.FindDatabaseOrTombstone(id) != nullptr &&
        (!std::ranges::binary_search(names, NameHistory::FormatName(id)) ||
         !std::ranges::binary_search(names, NameHistory::FormatName(id, entry.version))))
      damaged_ids_.insert(id);
  }
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::CheckNextEntry() {
  const auto is_own = [&](const auto& item) { return store_.FindDatabaseOrTombstone(item.first) != nullptr; };
  auto next = std::find_if(entries_.upper_bound(checked_id_), entries_.end(), is_own);
  if (next == entries_.end()) next = std::ranges::find_if(entries_, is_own);
  if (next == entries_.end()) return absl::OkStatus();
  checked_id_ = next->first;
  const absl::Status status = CheckEntry(checked_id_);
  return absl::IsDataLoss(status) ? absl::OkStatus() : status;
}

absl::Status ArchiveCatalog::CheckEntry(control::DatabaseId id) {
  if (!HasEntry(id)) return absl::OkStatus();
  const CatalogEntry entry = entries_.at(id);
  absl::Status status = objects_.entries.ReadObject(entry.FormatName()).status();
  if (status.ok()) {
    // Earlier releases did not write this object, so its absence alone is no loss.
    const std::string name = NameHistory::FormatName(id, entry.version);
    TUSKER_ASSIGN_OR_RETURN(const auto verification, objects_.name_histories.VerifyObject(name));
    if (verification.is_damaged) status = objects_.name_histories.MakeDamageError(name);
  }
  if (!absl::IsDataLoss(status)) return status;
  if (!HasEntry(id) || entries_.at(id).version != entry.version) return absl::OkStatus();
  if (damaged_ids_.insert(id).second) LogWarning("{}, and is written again", GetStatusMessage(status));
  return status;
}

std::optional<CatalogEntry> ArchiveCatalog::MakeNewEntry(const DatabaseRecord& record) const {
  if (record.state == DatabaseState::kCreating || record.is_abandoned_creation) return std::nullopt;
  const auto saved = entries_.find(record.assignment.database_id);
  if (saved == entries_.end()) {
    return NeedsCatalogEntry(record, clock_.GetWallTimeUs())
               ? std::optional(CatalogEntry::MakeFromRecord(record))
               : std::nullopt;
  }
  const bool is_purged = record.state == DatabaseState::kPurging;
  if (is_purged ? saved->second.expiry_time_us != 0 : saved->second.version >= record.version)
    return std::nullopt;
  CatalogEntry entry = CatalogEntry::MakeFromRecord(record);
  entry.stored_version = saved->second.version;
  entry.version = std::max(entry.version, entry.stored_version + 1);
  return is_purged && entry.expiry_time_us == 0 ? std::nullopt : std::optional(entry);
}

absl::Status ArchiveCatalog::SaveRecord(control::DatabaseId id, int64_t confirmed_time_us) {
  const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id);
  const std::optional<CatalogEntry> entry = record != nullptr ? MakeNewEntry(*record) : std::nullopt;
  if (!entry) return absl::OkStatus();
  const absl::Status status = WriteEntry(*record, *entry);
  // A purge may be meant to free a full archive, so the deletion does not depend on this write.
  if (absl::IsResourceExhausted(status) && entry->expiry_time_us != 0 &&
      entry->expiry_time_us <= confirmed_time_us)
    TUSKER_RETURN_IF_ERROR(archive::OpenVolumeStore(backend_, id).RemoveAllObjects());
  TUSKER_RETURN_IF_ERROR(status);
  if (const CatalogEntry previous = std::exchange(entries_[id], *entry); previous.id != 0) {
    superseded_entries_.push_back(previous);
  } else {
    added_ids_.push_back(id);
  }
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::RepairEntries() {
  for (int count = 0; count < kMaxRepairCount && !damaged_ids_.empty() && term_ == store_.GetTerm();) {
    const control::DatabaseId id = *damaged_ids_.begin();
    // A record from an etcd snapshot must not replace what is newer.
    if (const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id);
        record != nullptr && HasEntry(id) &&
        (record->version >= entries_.at(id).version || record->state == DatabaseState::kPurging)) {
      CatalogEntry entry = entries_.at(id);
      entry.is_from_record = true;
      entry.stored_version = entry.version;
      TUSKER_RETURN_IF_ERROR(WriteEntry(*record, entry));
      ++count;
    }
    damaged_ids_.erase(id);
  }
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::WriteEntry(const DatabaseRecord& record, const CatalogEntry& entry) {
  // `record` does not survive a park.
  const std::string assignment = Encode(record.assignment);
  const int64_t first_name_time_us = record.is_name_history_complete && !record.name_history.empty()
                                         ? record.name_history.front().start_time_us
                                         : -1;
  // After a restore of etcd, the archived history has names that the record lacks.
  TUSKER_ASSIGN_OR_RETURN(std::optional<NameHistory> merged_history, reader_.ReadNameHistory(entry));
  NameHistory history = std::move(merged_history).value_or(NameHistory{entry.version});
  history.is_complete =
      !history.intervals.empty() && history.intervals.front().start_time_us == first_name_time_us;
  for (const std::string& name :
       {NameHistory::FormatName(entry.id), NameHistory::FormatName(entry.id, entry.version)})
    TUSKER_RETURN_IF_ERROR(objects_.name_histories.WriteObject(name, Encode(history)));
  TUSKER_RETURN_IF_ERROR(objects_.entries.WriteObject(entry.FormatName(), assignment));
  progress_time_ns_ = clock_.GetMonotonicNs();
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::RemoveSupersededEntries() {
  for (; !superseded_entries_.empty(); superseded_entries_.pop_back()) {
    const CatalogEntry& entry = superseded_entries_.back();
    if (!HasEntry(entry.id) || entries_.at(entry.id).version != entry.version)
      TUSKER_RETURN_IF_ERROR(
          objects_.name_histories.RemoveObject(NameHistory::FormatName(entry.id, entry.version)));
    TUSKER_RETURN_IF_ERROR(objects_.entries.RemoveObject(entry.FormatName()));
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> ArchiveCatalog::HasExpired(control::DatabaseId id) const {
  return objects_.expiry_markers.HasObject(NameHistory::FormatName(id));
}

absl::Status ArchiveCatalog::WriteExpiryMarker(control::DatabaseId id) {
  const absl::Status status = objects_.expiry_markers.WriteObject(NameHistory::FormatName(id), "");
  // The expiries of other archives may be what frees the disk.
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

absl::Status ArchiveCatalog::RemoveExpiredArchive(int64_t confirmed_time_us) {
  const int64_t now_us = clock_.GetWallTimeUs();
  const int64_t monotonic_us = clock_.GetMonotonicNs() / kMicrosecond;
  std::erase_if(monotonic_expiry_times_us_, [&](const auto& item) { return !IsPurged(item.first); });
  for (const auto& [id, entry] : entries_) {
    if (entry.expiry_time_us != 0)
      monotonic_expiry_times_us_.emplace(id, monotonic_us + entry.expiry_time_us - now_us);
  }
  const auto expired = std::ranges::find_if(monotonic_expiry_times_us_, [&](const auto& item) {
    return entries_.at(item.first).expiry_time_us <= confirmed_time_us && item.second <= monotonic_us;
  });
  if (expired == monotonic_expiry_times_us_.end()) return absl::OkStatus();
  const CatalogEntry entry = entries_.at(expired->first);
  TUSKER_RETURN_IF_ERROR(archive::OpenVolumeStore(backend_, entry.id).RemoveAllObjects());
  TUSKER_RETURN_IF_ERROR(WriteExpiryMarker(entry.id));
  // An earlier entry has no expiry, so it must not outlast this one.
  TUSKER_RETURN_IF_ERROR(RemoveSupersededEntries());
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> history_names,
                          objects_.name_histories.ListObjects(NameHistory::FormatName(entry.id)));
  for (const std::string& name : history_names)
    TUSKER_RETURN_IF_ERROR(objects_.name_histories.RemoveObject(name));
  TUSKER_RETURN_IF_ERROR(objects_.entries.RemoveObject(entry.FormatName()));
  entries_.erase(entry.id);
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::RemoveOrphanedObjects(int64_t now_us) {
  const auto& tombstones = store_.GetTombstones();
  std::erase_if(checked_tombstone_ids_, [&](control::DatabaseId id) { return !tombstones.contains(id); });
  const auto tombstone = std::ranges::find_if(tombstones, [&](const auto& item) {
    const auto& [id, record] = item;
    return !entries_.contains(id) && !checked_tombstone_ids_.contains(id) &&
           now_us > kLastWriteDelayUs + (record.name_history.empty()
                                             ? record.purge_time_us
                                             : CatalogEntry::MakeFromRecord(record).expiry_time_us);
  });
  if (tombstone == tombstones.end()) return absl::OkStatus();
  const control::DatabaseId id = tombstone->first;
  const bool has_expired = !tombstone->second.name_history.empty() && tombstone->second.purge_time_us != 0;
  const bool was_archived = has_expired && tombstone->second.archive_retention_seconds != 0;
  const archive::ObjectStore objects = archive::OpenVolumeStore(backend_, id);
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index, archive::VolumeIndex::Load(objects));
  // A database that an older release dropped has no name history either.
  if (has_expired || !index.HasWriterLog()) TUSKER_RETURN_IF_ERROR(objects.RemoveAllObjects());
  if (was_archived) {
    TUSKER_ASSIGN_OR_RETURN(const bool has_marker, HasExpired(id));
    if (!has_marker) TUSKER_RETURN_IF_ERROR(WriteExpiryMarker(id));
  }
  checked_tombstone_ids_.insert(id);
  return absl::OkStatus();
}

}  // namespace tusker::controller
