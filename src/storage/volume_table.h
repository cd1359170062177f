// The volumes of a node: their recovery, creation and deletion. Log thread only, except for FindPageService.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "storage/catalog_fetcher.h"
#include "storage/maintenance.h"
#include "storage/seeding/seeding.h"
#include "storage/slices/slice_table.h"

namespace tusker::storage {

class VolumeTable {
 public:
  VolumeTable(NodeContext& context, SliceTable& slices) : context_(context), slices_(slices) {}

  // Opens the data directory and the journal, and restores every volume as suspect or empty. Parks.
  // All page files of the stores in `slice_roots` stay.
  absl::Status Recover(const RootsByStore& slice_roots);

  const VolumeCopies& GetVolumeCopies() const { return volume_copies_; }
  // Returns null for a volume that is unknown or being deleted.
  std::shared_ptr<VolumeCopy> Find(VolumeId volume_id) const;
  // Returns null for an unknown volume.
  std::shared_ptr<PageService> FindPageService(VolumeId volume_id) const;

  // Returns the existing copy, or a new one whose record is on its way to the journal.
  absl::StatusOr<std::shared_ptr<VolumeCopy>> FindOrCreate(VolumeId volume_id, const VolumeIdentity& identity,
                                                           bool is_empty);
  // This node must be one of ListSeedingNodes. In stage kComplete, the volume's record is on its way to
  // the journal. A failure of the seeding is kAborted.
  absl::StatusOr<SeedProgress> SeedVolume(const SeedVolumeRequest& request);
  // True if the volume has a seeding, which still owns its files.
  bool IsSeeding(VolumeId volume_id) const { return seedings_.contains(volume_id); }
  // Returns IsSeeding.
  bool CancelSeeding(VolumeId volume_id);
  CreationSnapshots& GetSnapshots() { return snapshots_; }
  // Parks.
  void Delete(VolumeId volume_id);

 private:
  absl::StatusOr<RecoveredJournal> ReplayJournal(uint64_t salt, const RootsByStore& slice_roots,
                                                 ReplayedVolumes& volumes);
  // Those whose page file is missing, or too short for their root.
  absl::StatusOr<absl::btree_set<VolumeId>> ListVolumesWithoutPages(const ReplayedVolumes& volumes) const;
  absl::Status RetryWhileDiskIsFull(absl::FunctionRef<absl::Status()> write);
  void AddVolumeCopy(const std::shared_ptr<VolumeCopy>& volume_copy);
  std::shared_ptr<VolumeCopy> CreateVolumeCopy(VolumeId volume_id, VolumeRecord record);
  void RunSeeding(VolumeId volume_id, Seeding& seeding);
  // These two must precede StartVolumes, after which a file without an owner may be one that is being
  // written.
  void RemoveOrphanedPageFiles(const ReplayedVolumes& volumes, const RootsByStore& slice_roots);
  // Returns the files that it has listed.
  absl::StatusOr<LogFilesByVolume> RemoveOrphanedLogFiles(const ReplayedVolumes& volumes);
  // The last step of the recovery. It creates the journal and the copies, which start background work, so it
  // never parks.
  void StartVolumes(uint64_t salt, RecoveredJournal recovered, ReplayedVolumes volumes,
                    const absl::btree_set<VolumeId>& incomplete_ids, const LogFilesByVolume& log_files);

  NodeContext& context_;
  SliceTable& slices_;
  CatalogFetcher catalog_fetcher_{context_};
  mutable std::mutex mutex_;  // The log thread holds it to change `replicas_`, and other threads to read it.
  VolumeCopies volume_copies_;
  absl::btree_map<VolumeId, std::shared_ptr<Seeding>> seedings_;  // Of volumes that have no copy.
  CreationSnapshots snapshots_{context_};
};

}  // namespace tusker::storage
