#pragma once

#include "controller/catalog_reader.h"

namespace tusker::controller {

// Writes and repairs the archive's list of databases, through which a restore finds one that etcd does not
// have. It also deletes the archive of a purged database, once that has expired.
class ArchiveCatalog {
 public:
  // `path` is that of the location of `backend`.
  ArchiveCatalog(io::Clock& clock, StateStore& store, std::string path,
                 const std::shared_ptr<archive::Backend>& backend)
      : clock_(clock),
        store_(store),
        path_(std::move(path)),
        backend_(backend),
        objects_(backend),
        reader_(clock, store, backend) {}

  bool IsLoaded() const { return term_ == store_.GetTerm(); }
  bool HasEntry(control::DatabaseId id) const { return entries_.contains(id); }
  bool IsPurged(control::DatabaseId id) const { return HasEntry(id) && entries_.at(id).expiry_time_us != 0; }
  // Whether another database than `id` has or had the name.
  bool IsNameShared(const std::string& name, control::DatabaseId id) const;
  // The monotonic time at which SaveChanges last started or saved an entry.
  int64_t GetProgressTimeNs() const { return progress_time_ns_; }
  // Those whose entry was absent when it was written, so that their other objects may be lost too.
  std::vector<control::DatabaseId> TakeAddedIds() { return std::exchange(added_ids_, {}); }

  // These park.
  // Creates the catalog if its directory is a mounted file system, and it is not known to have existed.
  absl::Status CreateIfNew();
  // True if the database has been purged, and its archive then deleted.
  absl::StatusOr<bool> HasExpired(control::DatabaseId id) const;
  // Reads the database's entry and name history back. Fails with kDataLoss if one is missing or damaged, and
  // SaveChanges then writes it again.
  absl::Status CheckEntry(control::DatabaseId id);
  // Unless a record has changed or an archive has expired, it only compares the catalog with the records now
  // and then. Only an archive that has expired by `confirmed_time_us` is deleted, since one machine's clock
  // may be wrong.
  absl::Status SaveChanges(int64_t confirmed_time_us);

 private:
  // Lists the catalog, to find what is lost and what a failed or delayed request has left behind.
  absl::Status LoadEntries();
  absl::Status FindLostHistories();
  absl::Status CheckNextEntry();
  // The entry that `record` needs, unless the archive has it.
  std::optional<CatalogEntry> MakeNewEntry(const DatabaseRecord& record) const;
  absl::Status SaveRecord(control::DatabaseId id, int64_t confirmed_time_us);
  absl::Status RepairEntries();
  absl::Status WriteEntry(const DatabaseRecord& record, const CatalogEntry& entry);
  absl::Status RemoveSupersededEntries();
  absl::Status WriteExpiryMarker(control::DatabaseId id);
  absl::Status RemoveExpiredArchive(int64_t confirmed_time_us);
  // Of a purged database without an entry: the first image of a clone or restore that never became ready, or
  // what an archiver wrote while its archive was deleted.
  absl::Status RemoveOrphanedObjects(int64_t now_us);

  io::Clock& clock_;
  StateStore& store_;
  const std::string path_;
  const std::shared_ptr<archive::Backend> backend_;
  const CatalogObjects objects_;
  const CatalogReader reader_;
  bool has_existed_ = false;
  int64_t recorded_term_ = 0;  // The last one in which etcd had the archive's record.
  int64_t term_ = 0;           // Of the members below.
  CatalogReader::Entries entries_;
  std::vector<CatalogEntry> superseded_entries_;
  std::set<control::DatabaseId> damaged_ids_;
  // Each is fixed when the expiry is first seen, so that a later step of the wall clock deletes nothing
  // early.
  std::map<control::DatabaseId, int64_t> monotonic_expiry_times_us_;
  std::set<control::DatabaseId> checked_tombstone_ids_;
  std::vector<control::DatabaseId> added_ids_;
  control::DatabaseId checked_id_ = 0;
  int64_t next_listing_time_ns_ = 0;
  int64_t progress_time_ns_ = 0;
};

}  // namespace tusker::controller
