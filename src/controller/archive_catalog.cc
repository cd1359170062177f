#include "controller/archive_catalog.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "archive/restore_point.h"

namespace tusker::controller {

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

absl::Status ArchiveCatalog::SaveChanges() {
  if (const int64_t term = store_.GetTerm(); term != term_) {
    TUSKER_RETURN_IF_ERROR(environment_.disk.CreateDirectories(directory_ + "/" + archive::kCatalogPrefix));
    TUSKER_ASSIGN_OR_RETURN(entries_, ListEntries());
    retention_seconds_.clear();
    term_ = term;
  }
  for (const auto& [id, record] : store_.GetDatabases())
    retention_seconds_[id] = record.archive_retention_seconds;
  absl::Status status;
  for (auto position = retention_seconds_.begin(); position != retention_seconds_.end();) {
    if (term_ != store_.GetTerm()) return absl::OkStatus();
    status.Update(SaveRecord(position++->first));
  }
  status.Update(RemoveExpiredArchive());
  return status;
}

absl::Status ArchiveCatalog::SaveRecord(control::DatabaseId id) {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  const auto saved = entries_.find(id);
  if (record != nullptr && record->state != DatabaseState::kPurging) {
    const bool is_current = saved != entries_.end() ? saved->second.version >= record->version
                                                    : record->archive_retention_seconds == 0;
    if (is_current || record->state == DatabaseState::kCreating) return absl::OkStatus();
    return SaveEntry({id, record->version, record->create_time_us, 0, record->assignment.database_name},
                     record->assignment);
  }
  if (saved != entries_.end() && saved->second.expiry_time_us == 0) {
    Entry entry = saved->second;
    TUSKER_ASSIGN_OR_RETURN(const auto assignment,
                            objects_.ReadStruct<control::Assignment>(entry.FormatName()));
    ++entry.version;
    entry.expiry_time_us =
        environment_.GetClock().GetWallTimeUs() + retention_seconds_[id] * (kSecond / kMicrosecond);
    TUSKER_RETURN_IF_ERROR(SaveEntry(entry, assignment));
  }
  retention_seconds_.erase(id);
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::SaveEntry(const Entry& entry, const control::Assignment& assignment) {
  TUSKER_RETURN_IF_ERROR(objects_.WriteObject(entry.FormatName(), Encode(assignment)));
  const Entry previous = std::exchange(entries_[entry.id], entry);
  return previous.id != 0 ? objects_.RemoveObject(previous.FormatName()) : absl::OkStatus();
}

absl::Status ArchiveCatalog::RemoveExpiredArchive() {
  const int64_t now_us = environment_.GetClock().GetWallTimeUs();
  const auto expired = std::ranges::find_if(entries_, [&](const auto& item) {
    return item.second.expiry_time_us != 0 && item.second.expiry_time_us <= now_us;
  });
  if (expired == entries_.end()) return absl::OkStatus();
  TUSKER_RETURN_IF_ERROR(
      archive::OpenVolumeStore(environment_.disk, directory_, expired->first).RemoveAllObjects());
  TUSKER_RETURN_IF_ERROR(objects_.RemoveObject(expired->second.FormatName()));
  entries_.erase(expired);
  return absl::OkStatus();
}

absl::Status ArchiveCatalog::CheckEveryVolumeIsListed(
    const std::map<control::DatabaseId, Entry>& entries) const {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, environment_.disk.ListDirectory(directory_));
  for (const std::string& name : names) {
    control::DatabaseId id = 0;
    if (absl::SimpleHexAtoi(name, &id) && !entries.contains(id) && store_.FindDatabase(id) == nullptr) {
      return absl::FailedPreconditionError(fmt::format(
          "the archive object that names database {} is missing; give a time instead of \"latest\"", name));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<control::Assignment> ArchiveCatalog::FindDatabase(const std::string& name,
                                                                 int64_t time_us) const {
  TUSKER_ASSIGN_OR_RETURN(const auto entries, ListEntries());
  // A missing entry would select an older database of the name. For any other time, its log ends too early.
  if (time_us == archive::kLatestTimeUs) TUSKER_RETURN_IF_ERROR(CheckEveryVolumeIsListed(entries));
  const Entry* last = nullptr;
  for (const auto& [id, entry] : entries) {
    if (entry.database_name != name || entry.create_time_us > time_us) continue;
    if (last == nullptr || entry.create_time_us > last->create_time_us) last = &entry;
  }
  if (last != nullptr) return objects_.ReadStruct<control::Assignment>(last->FormatName());
  return absl::NotFoundError(
      fmt::format("the archive has no database \"{}\" that existed at that time", name));
}

}  // namespace tusker::controller
