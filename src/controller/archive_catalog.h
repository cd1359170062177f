#pragma once

#include "archive/object_store.h"
#include "controller/state_store.h"

namespace tusker::controller {

// The archive's list of databases, through which a restore finds one that etcd does not have. It also deletes
// the archive of a purged database, once that has expired.
class ArchiveCatalog {
 public:
  // The name of an object, which contains the database's control::Assignment.
  struct Entry {
    control::DatabaseId id = 0;
    uint64_t version = 0;
    int64_t create_time_us = 0;
    int64_t expiry_time_us = 0;  // Zero until the database is purged.
    std::string database_name;

    std::string FormatName() const;
    static std::optional<Entry> ParseName(const std::string& name);
  };

  ArchiveCatalog(const io::Environment& environment, StateStore& store, const std::string& directory)
      : environment_(environment),
        store_(store),
        directory_(directory),
        objects_(environment.disk, directory, archive::kCatalogPrefix) {}

  // Both park. SaveChanges makes no request unless a record has changed or an archive has expired.
  absl::Status SaveChanges();
  // The last database of that name that was created by `time_us`.
  absl::StatusOr<control::Assignment> FindDatabase(const std::string& name, int64_t time_us) const;

 private:
  absl::StatusOr<std::map<control::DatabaseId, Entry>> ListEntries() const;
  absl::Status CheckEveryVolumeIsListed(const std::map<control::DatabaseId, Entry>& entries) const;
  absl::Status SaveEntry(const Entry& entry, const control::Assignment& assignment);
  absl::Status SaveRecord(control::DatabaseId id);
  absl::Status RemoveExpiredArchive();

  const io::Environment environment_;
  StateStore& store_;
  const std::string directory_;
  const archive::ObjectStore objects_;
  int64_t term_ = 0;  // Of the members below.
  std::map<control::DatabaseId, Entry> entries_;
  // Of the databases that this leader has seen. Any other archive may be the last trace of a lost cluster.
  std::map<control::DatabaseId, int64_t> retention_seconds_;
};

}  // namespace tusker::controller
