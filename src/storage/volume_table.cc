#include "storage/volume_table.h"

#include <absl/container/btree_set.h>

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"
#include "storage/key_rotation.h"
#include "storage/seeding/archive_source.h"
#include "storage/seeding/live_source.h"
#include "storage/seeding/source_root.h"

namespace tusker::storage {
namespace {

// Consecutive replays that must fail at the same blocks.
constexpr int kStableReplayCount = 3;
constexpr int kMaxReplayCount = 4 * kStableReplayCount;
constexpr int64_t kReplayDelayFactor = 5;  // Of disk_full_retry_ns.
constexpr size_t kConcurrentOpenCount = 16;

bool IsIntact(const RecoveredJournal& journal) {
  const bool has_no_batch = journal.live_segments.empty() && !journal.free_segments.empty();
  return !journal.is_damaged && journal.unreadable_blocks.empty() && !has_no_batch;
}

bool HaveSameDamage(const RecoveredJournal& left, const RecoveredJournal& right) {
  return left.unreadable_blocks == right.unreadable_blocks && left.is_damaged == right.is_damaged &&
         left.may_lack_several_batches == right.may_lack_several_batches &&
         left.last_header.number == right.last_header.number;
}

struct RequiredFile {
  VolumeId volume_id = 0;
  std::string name;
  uint64_t min_bytes = 0;
};

std::vector<RequiredFile> ListRequiredFiles(VolumeId volume_id, const StoreRoot& root) {
  std::vector<RequiredFile> files;
  if (root.runs != nullptr) {
    for (const RunFileRecord& file : root.runs->ListFiles())
      files.push_back({volume_id, GetRunFileName(file.owner_id, file.number), GetRunFileBytes(file)});
  }
  if (root.HasPageFile()) {
    uint64_t slot_count = root.GetMigrationProgress().block_count;
    for (const auto* blocks : {&root.image_directories, &root.delta_directories, &root.bitmap_blocks}) {
      for (const Location& block : *blocks)
        slot_count = std::max(slot_count, block.HasSlot() ? block.slot + uint64_t{1} : 0);
    }
    files.push_back({volume_id, GetPageFileName(volume_id), slot_count * page::kPageBytes});
  }
  return files;
}

}  // namespace

absl::Status VolumeTable::Recover(const RootsByStore& slice_roots) {
  const StorageNodeOptions& options = context_.options;
  const auto check_key = std::bind_front(CheckAndRecordKey, std::ref(context_));
  absl::StatusOr<uint64_t> salt;
  TUSKER_RETURN_IF_ERROR(RetryWhileDiskIsFull([&] {
    salt = OpenDataDirectory(context_.environment, options.data_directory, options.name, check_key);
    return salt.status();
  }));
  // Without any key, the journal refuses the start if a checkpoint has relied on an encrypted chunk.
  if (options.data_keys.GetCurrentId() != 0)
    TUSKER_RETURN_IF_ERROR(CheckLogFileKeys(context_.retention, check_key));

  ReplayedVolumes volumes;
  absl::StatusOr<RecoveredJournal> recovered;
  TUSKER_RETURN_IF_ERROR(RetryWhileDiskIsFull([&] {
    recovered = ReplayJournal(*salt, slice_roots, volumes);
    return recovered.status();
  }));
  absl::erase_if(volumes, [](const auto& entry) { return !entry.second.record.has_value(); });
  for (const auto& [volume_id, replayed] : volumes)
    TUSKER_RETURN_IF_ERROR(CheckAndRecordKeys(context_, replayed.record->root));
  for (const auto& [store_id, root] : slice_roots) TUSKER_RETURN_IF_ERROR(CheckAndRecordKeys(context_, root));
  TUSKER_ASSIGN_OR_RETURN(const absl::btree_set<VolumeId> incomplete_ids, ListVolumesWithoutPages(volumes));
  // This follows every check of the formats, and precedes every write in the new one.
  TUSKER_RETURN_IF_ERROR(RetryWhileDiskIsFull(
      [&] { return RaiseFormatVersion(context_.environment, options.data_directory, options.name); }));
  RemoveOrphanedPageFiles(volumes, slice_roots);
  TUSKER_ASSIGN_OR_RETURN(const LogFilesByVolume log_files, RemoveOrphanedLogFiles(volumes));
  context_.reserve.EndInterruptedLoan();
  StartVolumes(*salt, *std::move(recovered), std::move(volumes), incomplete_ids, log_files);
  return absl::OkStatus();
}

void VolumeTable::StartVolumes(uint64_t salt, RecoveredJournal recovered, ReplayedVolumes volumes,
                               const absl::btree_set<VolumeId>& incomplete_ids,
                               const LogFilesByVolume& log_files) {
  const StorageNodeOptions& options = context_.options;
  const std::string directory = GetJournalDirectory(options.data_directory);
  const bool is_damaged = recovered.is_damaged;
  const bool may_lack_records = recovered.may_lack_several_batches;
  if (is_damaged) LogError("the journal is damaged; this node will not vote until its peers have rebuilt it");
  bool has_old_key = false;
  for (const auto* segments : {&recovered.live_segments, &recovered.free_segments}) {
    for (const SegmentFile& segment : *segments) {
      if (segment.has_old_key) context_.old_key_paths.insert(GetSegmentPath(directory, segment.file_number));
      has_old_key = has_old_key || segment.has_old_key;
    }
  }
  context_.journal = std::make_unique<Journal>(
      context_.environment.disk, context_.fibers, options.journal, directory, salt, std::move(recovered),
      Journal::Callbacks{.on_space_change = context_.request_maintenance,
                         .on_failure = context_.fail,
                         .remove_file = std::bind_front(&SpaceReclaimer::RemoveFile, &context_.reclaimer),
                         .is_space_reserved = [this] { return context_.reserve.IsLent(); }},
      options.data_keys);
  // Even a node without volumes needs a newer batch before it can release those segments.
  if (has_old_key)
    context_.journal->Append(RecordType::kNothing, 0, {}, {},
                             [this](uint64_t) { context_.request_maintenance(); });

  for (auto& [volume_id, replayed] : volumes) {
    VolumeRecord& record = *replayed.record;
    // The lost batches may have held a promise or a frame of any volume.
    if (is_damaged) record.is_empty = true;
    record.is_root_current = !record.is_empty || (record.is_root_current && !may_lack_records);
    const bool has_two_records = replayed.earlier_copy_batch_number != 0;
    const auto volume_copy = std::make_shared<VolumeCopy>(context_, volume_id, std::move(replayed), false);
    if (incomplete_ids.contains(volume_id)) volume_copy->SetLacksPageFile();
    if (const auto files = log_files.find(volume_id); files != log_files.end())
      volume_copy->GetStored().GetRetainedLog().AdoptFiles(files->second);
    AddVolumeCopy(volume_copy);
    // Once every volume has been copied forward, the next recovery starts after the damage, and needs no old
    // key.
    if (is_damaged || has_old_key) {
      volume_copy->GetStored().CopyForward();
    } else if (!has_two_records) {
      volume_copy->GetStored().SaveRecord();
    }
  }
  // Holds are not stored, and the journal or a catch-up can take the log past its limit before they arrive.
  RetentionResources& retention = context_.retention;
  if (!retention.options.waits_for_holds || retention.options.max_bytes == 0) return;
  const bool has_controller = std::ranges::any_of(volume_copies_, [](const auto& item) {
    return item.second->GetStored().GetRecord().catalog_entry.version != 0;
  });
  retention.startup_hold_deadline_ns =
      has_controller ? INT64_MAX : context_.fibers.GetNowNs() + retention.options.max_age_ns;
}

// Damage is recorded for good, and a fault that passes may affect every node. So it counts only if several
// attempts agree, as does a journal without any batch.
absl::StatusOr<RecoveredJournal> VolumeTable::ReplayJournal(uint64_t salt, const RootsByStore& slice_roots,
                                                            ReplayedVolumes& volumes) {
  io::Disk& disk = context_.environment.disk;
  const std::string directory = GetJournalDirectory(context_.options.data_directory);
  absl::StatusOr<RecoveredJournal> journal;
  uint64_t unknown_batch_number = 0;
  const auto replay_batch = [&](const Batch& batch) {
    if (!ReplayBatch(batch, volumes)) unknown_batch_number = batch.header.number;
  };
  const auto check_device = [&] { return CanReadIdentity(disk, context_.options.data_directory); };
  for (int attempt_count = 1, stable_count = 0;; ++attempt_count) {
    volumes.clear();
    const auto previous = std::exchange(journal, RecoverJournal(disk, directory, salt, replay_batch,
                                                                check_device, context_.options.data_keys));
    if (journal.ok() ? IsIntact(*journal) : !absl::IsUnavailable(journal.status())) break;
    const bool is_unchanged =
        journal.ok() && previous.ok() ? HaveSameDamage(*journal, *previous) : journal.ok() == previous.ok();
    stable_count = is_unchanged ? stable_count + 1 : 1;
    if (stable_count == kStableReplayCount) break;
    if (attempt_count == kMaxReplayCount) {
      return absl::UnavailableError(fmt::format("reads of {} fail at changing offsets", directory));
    }
    context_.fibers.Sleep(kReplayDelayFactor * context_.options.journal.disk_full_retry_ns);
  }
  if (!journal.ok()) return journal;
  // Its checksum was valid, so this is no damage.
  if (unknown_batch_number != 0) {
    return absl::FailedPreconditionError(fmt::format(
        "batch {} in {} has a record type, log entry or redo version that this release cannot read",
        unknown_batch_number, directory));
  }
  if (!journal->live_segments.empty()) return journal;
  // The volumes' page files and retained log would be removed as orphans. Slices do not need the journal.
  TUSKER_ASSIGN_OR_RETURN(const LogFilesByVolume log_files, ListLogFiles(disk, context_.retention.directory));
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                          disk.ListDirectory(context_.store_resources.directory));
  const auto has_pages = [&](const std::string& name) {
    const auto file = disk.Open(context_.store_resources.directory + "/" + name, {});
    if (const auto store_id = ParseRunFileVolume(name)) return !slice_roots.contains(*store_id);
    return name.ends_with(".pages") &&
           (!file.ok() || (*file)->GetSize().value_or(UINT64_MAX) > page::kPageBytes);
  };
  const bool has_page_files = std::ranges::any_of(names, has_pages);
  if (!has_page_files && log_files.empty()) return journal;
  return absl::DataLossError(
      fmt::format("{} has {} but no journal that can be read; restore it, or empty the directory to "
                  "rebuild the node "
                  "from its peers",
                  context_.options.data_directory, has_page_files ? "page files" : "retained log"));
}

absl::StatusOr<absl::btree_set<VolumeId>> VolumeTable::ListVolumesWithoutPages(
    const ReplayedVolumes& volumes) const {
  std::vector<RequiredFile> files;
  for (const auto& [volume_id, replayed] : volumes) {
    std::ranges::move(ListRequiredFiles(volume_id, replayed.record->root), std::back_inserter(files));
  }
  absl::btree_set<VolumeId> volume_ids;
  absl::Status status;
  io::ForEachConcurrently(files.size(), kConcurrentOpenCount, [&](size_t index) {
    const auto& [volume_id, name, min_bytes] = files[index];
    const std::string path = context_.store_resources.directory + "/" + name;
    const auto file = context_.environment.disk.Open(path, {});
    const absl::StatusOr<uint64_t> size_bytes = file.ok() ? (*file)->GetSize() : file.status();
    if (!absl::IsNotFound(size_bytes.status())) status.Update(size_bytes.status());
    if (size_bytes.value_or(0) >= min_bytes) return;
    LogError("{} is missing or truncated; this copy will not vote until its peers have rebuilt it", path);
    volume_ids.insert(volume_id);
  });
  TUSKER_RETURN_IF_ERROR(status);
  return volume_ids;
}

absl::Status VolumeTable::RetryWhileDiskIsFull(absl::FunctionRef<absl::Status()> write) {
  absl::Status status = write();
  if (!absl::IsResourceExhausted(status)) return status;
  LogWarning("the start waits for disk space: {}", status.ToString());
  context_.reserve.Release();
  while (absl::IsResourceExhausted(status) &&
         context_.fibers.Sleep(context_.options.journal.disk_full_retry_ns))
    status = write();
  return status;
}

absl::StatusOr<LogFilesByVolume> VolumeTable::RemoveOrphanedLogFiles(const ReplayedVolumes& volumes) {
  io::Disk& disk = context_.environment.disk;
  TUSKER_ASSIGN_OR_RETURN(LogFilesByVolume log_files, ListLogFiles(disk, context_.retention.directory));
  for (const auto& [volume_id, files] : log_files) {
    if (volumes.contains(volume_id)) continue;
    RetainedLog orphaned_log(context_.retention, volume_id);
    orphaned_log.AdoptFiles(files);
    TUSKER_RETURN_IF_ERROR(orphaned_log.Delete());
  }
  // The previous process may have ended between a removal and its sync.
  TUSKER_RETURN_IF_ERROR(disk.SyncDirectory(context_.retention.directory));
  return log_files;
}

void VolumeTable::RemoveOrphanedPageFiles(const ReplayedVolumes& volumes, const RootsByStore& slice_roots) {
  io::Disk& disk = context_.environment.disk;
  const std::string& directory = context_.store_resources.directory;
  absl::btree_set<std::string> used_names;
  for (const auto& [volume_id, replayed] : volumes) {
    for (RequiredFile& file : ListRequiredFiles(volume_id, replayed.record->root))
      used_names.insert(std::move(file.name));
  }
  for (const std::string& name : disk.ListDirectory(directory).value_or(std::vector<std::string>())) {
    if (used_names.contains(name) || !(name.ends_with(".pages") || ParseRunFileVolume(name).has_value()))
      continue;
    if (slice_roots.contains(ParseRunFileVolume(name).value_or(0))) continue;
    CountRarePath("orphaned_page_file_removed");
    disk.Remove(directory + "/" + name).IgnoreError();
  }
}

void VolumeTable::AddVolumeCopy(const std::shared_ptr<VolumeCopy>& volume_copy) {
  catalog_fetcher_.StartFetchIfNeeded(volume_copy);
  const std::lock_guard lock(mutex_);
  volume_copies_.emplace(volume_copy->GetStored().GetId(), volume_copy);
}

std::shared_ptr<PageService> VolumeTable::FindPageService(VolumeId volume_id) const {
  const std::lock_guard lock(mutex_);
  const auto position = volume_copies_.find(volume_id);
  return position != volume_copies_.end() ? position->second->GetStored().GetPages().shared_from_this()
                                          : nullptr;
}

std::shared_ptr<VolumeCopy> VolumeTable::Find(VolumeId volume_id) const {
  const auto position = volume_copies_.find(volume_id);
  if (position == volume_copies_.end() || position->second->GetStored().IsDeleted()) return nullptr;
  return position->second;
}

absl::StatusOr<std::shared_ptr<VolumeCopy>> VolumeTable::FindOrCreate(VolumeId volume_id,
                                                                      const VolumeIdentity& identity,
                                                                      bool is_empty) {
  if (auto volume_copy = Find(volume_id)) return volume_copy;
  if (volume_id == 0) return absl::InvalidArgumentError("the volume id must not be zero");
  if (volume_copies_.contains(volume_id)) {
    return absl::UnavailableError(fmt::format("volume {} is being deleted", volume_id));
  }
  // The volume's writer has started without this copy.
  if (CancelSeeding(volume_id))
    return absl::UnavailableError(fmt::format("the seeding of volume {} is being cancelled", volume_id));
  if (is_empty) CountRarePath("empty_copy_created");
  VolumeRecord record{.identity = identity, .is_empty = is_empty, .is_root_current = true};
  record.checkpoint.configuration.members = identity.first_members;
  return CreateVolumeCopy(volume_id, std::move(record));
}

std::shared_ptr<VolumeCopy> VolumeTable::CreateVolumeCopy(VolumeId volume_id, VolumeRecord record) {
  const bool is_empty = record.is_empty;
  auto volume_copy = std::make_shared<VolumeCopy>(context_, volume_id,
                                                  ReplayedVolume{.record = std::move(record)}, !is_empty);
  volume_copy->GetStored().SaveRecord();
  AddVolumeCopy(volume_copy);
  return volume_copy;
}

absl::StatusOr<SeedProgress> VolumeTable::SeedVolume(const SeedVolumeRequest& request) {
  const VolumeId volume_id = request.volume.volume_id;
  if (const auto position = seedings_.find(volume_id); position != seedings_.end())
    return position->second->PollProgress(request);
  const Member* const member = FindMember(request.volume.members, context_.options.name);
  const std::optional<uint64_t> slice_mask = slices_.FindCompleteMask(volume_id);
  const std::shared_ptr<VolumeCopy> volume_copy = Find(volume_id);
  const bool has_seeded_copy =
      volume_copy != nullptr && volume_copy->GetTrust() != Trust::kEmpty &&
      volume_copy->GetStored().GetRecord().checkpoint.end_lsn == request.end_lsn &&
      volume_copy->GetStored().HasWholePages() != request.origin.slice_map.has_value();
  if (member != nullptr ? has_seeded_copy : slice_mask.has_value() && request.end_lsn.has_value())
    return SeedProgress{.stage = SeedStage::kComplete, .slice_mask = slice_mask.value_or(0)};
  if (request.end_lsn.has_value() || volume_copies_.contains(volume_id) || slice_mask.has_value())
    return absl::AbortedError(kSeedingInterruptedMessage);
  if (volume_id == 0 || request.origin.members.empty() == request.origin.archive_path.empty())
    return absl::InvalidArgumentError("a seeding needs a volume id and either members or an archive");
  if (request.origin.redo_version > page::kRedoVersion) {
    return absl::AbortedError(fmt::format("the source has redo version {}, but this node applies version {}",
                                          request.origin.redo_version, page::kRedoVersion));
  }
  // A queue could deadlock, because a seeding waits for those of its volume on the other nodes.
  if (std::ssize(seedings_) >= context_.options.max_concurrent_tasks) {
    return absl::AbortedError(fmt::format("the node is at its limit of {} clones and restores; retry later",
                                          context_.options.max_concurrent_tasks));
  }
  const auto pin_source_root = [this, origin = request.origin](
                                   uint32_t slice_index,
                                   VolumeId owner_id) -> absl::StatusOr<PublishedPages> {
    if (!origin.slice_map.has_value()) return PinSourceRoot(Find(origin.volume_id), origin, owner_id);
    TUSKER_ASSIGN_OR_RETURN(const auto copy, slices_.FindCopy({origin.volume_id, slice_index}));
    return copy->PinRoot(owner_id, origin.start_lsn, origin.history);
  };
  const std::vector<Member> nodes = ListSeedingNodes(request.volume.members, request.origin);
  const auto seeding = std::make_shared<Seeding>(
      context_, request,
      request.origin.members.empty()
          ? MakeArchiveSource(context_, request.origin)
          : MakeLiveSource(context_, request.origin, *FindMember(nodes, context_.options.name)),
      pin_source_root);
  seedings_.emplace(volume_id, seeding);
  context_.fibers.StartDeferred([this, volume_id, seeding] { RunSeeding(volume_id, *seeding); });
  return seeding->PollProgress(request);
}

void VolumeTable::RunSeeding(VolumeId volume_id, Seeding& seeding) {
  // A start refuses page files without a journal.
  const auto has_journal = std::make_shared<bool>(false);
  context_.journal->Append(RecordType::kNothing, volume_id, {}, {},
                           [has_journal](uint64_t) { *has_journal = true; });
  while (!*has_journal && !context_.journal->IsDiskFull() &&
         context_.fibers.Sleep(context_.options.retry_delay_ns / 8)) {
  }
  absl::StatusOr<SeededRecords> records = seeding.BuildVolume(snapshots_);
  const absl::Status status =
      records.ok() ? slices_.AddSeededCopies(volume_id, records->slices) : records.status();
  if (!status.ok()) {
    LogWarning("volume {} was not seeded: {}", volume_id, GetStatusMessage(status));
    seeding.RecordError(status);
  } else if (records->volume.has_value() && !context_.fibers.IsStopping()) {
    CreateVolumeCopy(volume_id, *std::move(records->volume))->StartSliceMonitor();
  }
  while (seeding.HasUnreportedError() && context_.fibers.Sleep(context_.options.retry_delay_ns)) {
  }
  seedings_.erase(volume_id);
}

bool VolumeTable::CancelSeeding(VolumeId volume_id) {
  const auto position = seedings_.find(volume_id);
  if (position == seedings_.end()) return false;
  position->second->Cancel();
  return true;
}

void VolumeTable::Delete(VolumeId volume_id) {
  while (CancelSeeding(volume_id) && context_.fibers.Sleep(context_.options.retry_delay_ns)) {
  }
  snapshots_.RemoveSnapshot(volume_id);
  if (const std::shared_ptr<VolumeCopy> volume_copy = Find(volume_id)) {
    volume_copy->GetStored().Delete();
    if (context_.fibers.IsStopping()) return;
    {
      const std::lock_guard lock(mutex_);
      volume_copies_.erase(volume_id);
    }
    context_.request_maintenance();
  }
  const auto is_being_deleted = [&] {
    return volume_copies_.contains(volume_id) && Find(volume_id) == nullptr;
  };
  while (is_being_deleted() && context_.fibers.Sleep(context_.options.retry_delay_ns)) {
  }
}

}  // namespace tusker::storage
