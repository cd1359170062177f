#pragma once

#include "archive/object_store.h"
#include "controller/database_names.h"
#include "controller/state_store.h"
#include "controller/token_store.h"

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
    bool is_from_record = false;  // Otherwise it was parsed from the name of an object.
    // Fixed when the expiry is first seen, so that a later step of the wall clock deletes nothing early.
    std::optional<int64_t> monotonic_expiry_time_us;

    std::string FormatName() const;
    static std::optional<Entry> ParseName(const std::string& name);
  };

  struct Source {
    control::Assignment assignment;
    bool is_purged = false;
    std::vector<NameInterval> name_history;  // Empty unless it was found by its name at a given time.
  };

  ArchiveCatalog(const io::Environment& environment, StateStore& store,
                 const std::shared_ptr<archive::Backend>& backend)
      : environment_(environment),
        store_(store),
        backend_(backend),
        objects_(backend, archive::kCatalogPrefix),
        name_histories_(backend, std::string(archive::kCatalogPrefix) + "/names"),
        expiry_markers_(backend, std::string(archive::kCatalogPrefix) + "/expired") {}

  bool HasEntry(control::DatabaseId id) const { return entries_.contains(id); }
  bool IsPurged(control::DatabaseId id) const { return HasEntry(id) && entries_.at(id).expiry_time_us != 0; }
  // The monotonic time at which SaveChanges last started or saved an entry.
  int64_t GetProgressTimeNs() const { return progress_time_ns_; }
  // True if the database has been purged, and its archive then deleted. Parks.
  bool HasExpired(control::DatabaseId id) const;
  // Those whose entry was absent when it was written, so that their other objects may be lost too.
  std::vector<control::DatabaseId> TakeAddedIds() { return std::exchange(added_ids_, {}); }

  // Both park. Unless a record has changed or an archive has expired, SaveChanges only checks now and then
  // that one entry still exists.
  // Only an archive that has expired by `confirmed_time_us` is deleted, since one machine's clock may be
  // wrong.
  absl::Status SaveChanges(int64_t confirmed_time_us);
  // The database that had the name at `time_us` or, if none is known to, the only one whose last name it is.
  // Fails, and lists the candidates, rather than guess. The result may have been renamed since, so this also
  // fails unless `token` covers its last name.
  absl::StatusOr<Source> FindDatabase(const DatabaseReference& reference, const TokenRecord& token,
                                      int64_t time_us) const;
  // Parks. No value if only an entry of an older release describes the database.
  std::optional<int> FindRetentionSeconds(control::DatabaseId id) const;

 private:
  // Written before the entry of the same version. An entry of an older release has none.
  struct NameHistory {
    uint64_t version = 0;
    std::vector<NameInterval> intervals;
    bool is_complete = false;              // The database had no name before the first interval.
    std::optional<int> retention_seconds;  // The one setting that the entry's assignment lacks.
    TUSKER_FIELDS(version, intervals, is_complete, retention_seconds)
  };

  // Absent if an older release wrote `entry`, and no current record stands in for it.
  std::optional<std::vector<NameInterval>> ReadNameHistory(const Entry& entry) const;
  bool IsNameHistoryComplete(const Entry& entry) const;
  bool HasHadName(const Entry& entry, const std::string& name) const;
  // For an entry of an older release: the database had no other name in this interval, but may have been
  // dropped in it.
  NameInterval EstimateNameInterval(const Entry& entry) const;
  absl::Status DescribeAmbiguity(std::vector<Entry> candidates, const std::string& name) const;
  std::vector<Entry> ListCandidates(const std::map<control::DatabaseId, Entry>& entries,
                                    const std::string& name, int64_t time_us) const;
  std::string DescribeCandidate(const Entry& entry) const;
  absl::StatusOr<std::map<control::DatabaseId, Entry>> ListEntries() const;
  absl::Status CheckEveryVolumeIsListed(const std::map<control::DatabaseId, Entry>& entries) const;
  // The entry that `record` needs, unless the archive has it.
  std::optional<Entry> MakeNewEntry(const DatabaseRecord& record) const;
  absl::Status SaveRecord(control::DatabaseId id);
  absl::Status ReloadIfEmptied();
  absl::Status WriteExpiryMarker(control::DatabaseId id);
  absl::Status RemoveExpiredArchive(int64_t confirmed_time_us);
  // Of a purged database without an entry: the first image of a clone or restore that never became ready, or
  // what an archiver wrote while its archive was deleted.
  absl::Status RemoveOrphanedObjects(int64_t now_us);

  const io::Environment environment_;
  StateStore& store_;
  const std::shared_ptr<archive::Backend> backend_;
  const archive::ObjectStore objects_;
  const archive::ObjectStore name_histories_;
  const archive::ObjectStore expiry_markers_;  // Empty, and kept for good.
  int64_t term_ = 0;                           // Of the members below.
  std::map<control::DatabaseId, Entry> entries_;
  std::set<control::DatabaseId> checked_tombstone_ids_;
  std::vector<control::DatabaseId> added_ids_;
  int64_t next_probe_time_ns_ = 0;
  int64_t progress_time_ns_ = 0;
};

}  // namespace tusker::controller
