#pragma once

#include "archive/object_store.h"
#include "controller/database_names.h"
#include "controller/state_store.h"
#include "controller/token_store.h"

namespace tusker::controller {

// The name of an object of the archive's catalog, which contains the database's control::Assignment.
struct CatalogEntry {
  control::DatabaseId id = 0;
  uint64_t version = 0;
  int64_t create_time_us = 0;
  int64_t expiry_time_us = 0;  // Zero until the database is purged.
  std::string database_name;
  bool is_from_record = false;  // Otherwise it was parsed from the name of an object.
  uint64_t stored_version = 0;  // Of the database's newest entry in the archive, or zero.

  static CatalogEntry MakeFromRecord(const DatabaseRecord& record);
  std::string FormatName() const;
  static std::optional<CatalogEntry> ParseName(const std::string& name);
};

// For a database that has none yet.
bool NeedsCatalogEntry(const DatabaseRecord& record, int64_t now_us);

// Written before the entry of the same version. An entry of ce991b7 has none.
struct NameHistory {
  uint64_t version = 0;
  std::vector<NameInterval> intervals;
  bool is_complete = false;              // The database had no name before the first interval.
  std::optional<int> retention_seconds;  // The one setting that the entry's assignment lacks.
  TUSKER_FIELDS(version, intervals, is_complete, retention_seconds)

  // It is stored twice. A write that was delayed can replace the first object with an older history, but
  // releases up to 0.2.0 read only that.
  static std::string FormatName(control::DatabaseId id);
  static std::string FormatName(control::DatabaseId id, uint64_t version);
};

struct CatalogObjects {
  explicit CatalogObjects(const std::shared_ptr<archive::Backend>& backend);

  archive::ObjectStore entries;
  archive::ObjectStore name_histories;
  archive::ObjectStore expiry_markers;  // Empty, and kept for good.
};

// Finds the database that a restore means, in the archive's catalog and the fleet's records. An error of the
// archive always fails the search. Every call parks.
class CatalogReader {
 public:
  using Entries = std::map<control::DatabaseId, CatalogEntry>;

  struct Source {
    control::Assignment assignment;  // Only the id and the name, if its entry is lost.
    bool is_purged = false;
    std::vector<NameInterval> name_history;  // Empty unless it was found by its name at a given time.
    std::optional<int> retention_seconds;    // Absent if only an entry of ce991b7 describes the database.
  };

  CatalogReader(io::Clock& clock, const StateStore& store, const std::shared_ptr<archive::Backend>& backend)
      : clock_(clock), store_(store), backend_(backend), objects_(backend) {}

  // The newest entry of each database. `superseded_entries`, if given, receives the others.
  absl::StatusOr<Entries> ListEntries(std::vector<CatalogEntry>* superseded_entries = nullptr) const;
  // Absent if the archive has no current one, and no record stands in for it.
  absl::StatusOr<std::optional<NameHistory>> ReadNameHistory(const CatalogEntry& entry) const;
  // The database that had the name at `time_us` or, if none is known to, the only one whose last name it is.
  // Fails, and lists the candidates, rather than guess. The result may have been renamed since, so this also
  // fails unless `token` covers its last name.
  absl::StatusOr<Source> FindDatabase(const DatabaseReference& reference, const TokenRecord& token,
                                      int64_t time_us) const;

  struct Predecessor {
    control::DatabaseId id = 0;
    int64_t undrop_time_us = INT64_MAX;
  };
  // The database that lost `name` at exactly `swap_time_us`, as one that is restored in place does.
  absl::StatusOr<std::optional<Predecessor>> FindPredecessor(const std::string& name,
                                                             int64_t swap_time_us) const;

 private:
  struct Candidates {
    std::vector<CatalogEntry> entries;
    bool has_certain_holder = false;  // A history shows that one of them had the name.
  };

  // ListEntries, with the records in place of their entries.
  absl::StatusOr<Entries> ListEntriesAndRecords(const std::string& name, int64_t time_us) const;
  // For an entry without a history: the database had no other name in this interval, but may have been
  // dropped in it.
  absl::StatusOr<NameInterval> EstimateNameInterval(const CatalogEntry& entry) const;
  absl::StatusOr<Candidates> ListCandidates(const Entries& entries, const std::string& name,
                                            int64_t time_us) const;
  absl::Status RemoveExpiredCandidates(std::vector<CatalogEntry>& candidates) const;
  // Fails if a volume without an entry may have had `name`.
  absl::Status CheckEveryVolumeIsListed(const Entries& entries, const std::string& name) const;
  absl::StatusOr<Source> FindUnlistedDatabase(const DatabaseReference& reference,
                                              const TokenRecord& token) const;
  absl::StatusOr<Source> ReadSource(const CatalogEntry& entry, const DatabaseReference& reference) const;
  absl::Status DescribeAmbiguity(std::vector<CatalogEntry> candidates, const std::string& name) const;
  std::string DescribeCandidate(const CatalogEntry& entry) const;

  io::Clock& clock_;
  const StateStore& store_;
  const std::shared_ptr<archive::Backend> backend_;
  const CatalogObjects objects_;
};

}  // namespace tusker::controller
