#include "storage/migration/migrator.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

// A step takes at most this fraction of the free space, which the journal and the merges also need.
constexpr uint64_t kFreeSpaceDivisor = 4;
// Fewer pages would not make up for the index and the padding of their run.
constexpr uint64_t kMinStepPageCount = 16;

}  // namespace

uint64_t EstimateUnconvertedBytes(const StoreRoot& root) {
  if (!root.HasPageFile()) return 0;
  const MigrationProgress progress = root.GetMigrationProgress();
  return std::min(progress.block_count, progress.page_id_limit - progress.converted_limit) * page::kPageBytes;
}

void Migrator::Start() {
  for (const auto& [volume_id, volume_copy] : volume_copies_) {
    // A copy that lacks a file is deleted and rebuilt instead.
    if (volume_copy->GetStored().GetRecord().root.HasPageFile() && !volume_copy->LacksPageFile())
      pending_ids_.push_back(volume_id);
  }
  if (pending_ids_.empty()) return;
  LogInfo("converting the page files of {} volumes to run files", pending_ids_.size());
  context_.fibers.Start([this] {
    const StorageNodeOptions& options = context_.options;
    // The copies first catch up on what they missed during the restart.
    int64_t delay_ns = options.peer_timeout_ns;
    while (context_.fibers.Sleep(delay_ns)) {
      if (MigrateVolumes()) return LogInfo("all page files are converted");
      delay_ns = std::exchange(has_progressed_, false) ? options.retry_delay_ns
                                                       : std::min(2 * delay_ns, options.idle_timeout_ns);
    }
  });
}

bool Migrator::MigrateVolumes() {
  for (const VolumeId volume_id : std::exchange(pending_ids_, {})) {
    const auto position = volume_copies_.find(volume_id);
    if (position == volume_copies_.end()) continue;
    const std::shared_ptr<VolumeCopy> volume_copy = position->second;
    auto* const store = dynamic_cast<MigratingStore*>(&volume_copy->GetStored().GetPages().GetStore());
    if (store == nullptr) continue;  // The copy has been rebuilt.
    const uint64_t start_limit = store->GetPageFile().GetConvertedLimit();
    const absl::Status status = MigrateVolume(*volume_copy, *store);
    if (store->GetPageFile().GetConvertedLimit() > start_limit) has_progressed_ = true;
    store->GetPageFile().Close();
    context_.note_activity();
    if (status.ok()) continue;
    if (!IsRecoverableStoreError(status)) context_.fail(status);
    CountRarePath("migration_postponed");
    pending_ids_.push_back(volume_id);
  }
  return pending_ids_.empty();
}

absl::Status Migrator::MigrateVolume(VolumeCopy& volume_copy, MigratingStore& store) {
  PageFile& page_file = store.GetPageFile();
  WorkerPool& workers = context_.background_workers;
  const uint64_t max_page_count = context_.options.migration_step_page_count;
  // An earlier attempt may have ended between a publication and its holes.
  uint64_t punched_limit =
      page_file.GetConvertedLimit() - std::min(page_file.GetConvertedLimit(), max_page_count);
  StoreRepairedPages(volume_copy);
  for (bool has_freed_space = false;;) {
    const uint64_t free_page_count = context_.disk_budget.GetAvailableBytes() / page::kPageBytes;
    const absl::Status status = ConvertPages(
        volume_copy, store,
        std::min(max_page_count, std::max(free_page_count / kFreeSpaceDivisor, kMinStepPageCount)));
    if (absl::IsResourceExhausted(status) && !std::exchange(has_freed_space, true)) {
      CountRarePath("migration_freed_space");
      context_.reserve.Release();
      workers.Run([&] { page_file.PunchFreeSlots(); });
      continue;
    }
    TUSKER_RETURN_IF_ERROR(status);
    const uint64_t converted_limit = page_file.GetConvertedLimit();
    if (converted_limit == page_file.GetPageIdLimit()) break;
    workers.Run(
        [&] { page_file.PunchPages(std::exchange(punched_limit, converted_limit), converted_limit); });
  }
  workers.Run([&] { page_file.Remove(); });
  CountRarePath("page_file_converted");
  return absl::OkStatus();
}

// The conversion reads only the store. A repair that ends during a checkpoint starts no further one, so its
// last pages would stay in memory until the redo is old.
void Migrator::StoreRepairedPages(VolumeCopy& volume_copy) {
  const DamagedPages& damaged_pages = volume_copy.GetStored().GetPages().GetDamagedPages();
  // A full disk refuses the checkpoints until the conversion has made room.
  const int64_t deadline_ns = context_.fibers.GetNowNs() + context_.options.peer_timeout_ns;
  while (damaged_pages.GetMemoryBytes() > 0 && damaged_pages.GetDamagedCount() == 0 &&
         context_.fibers.GetNowNs() < deadline_ns) {
    volume_copy.StartCheckpoint();
    if (!context_.fibers.Sleep(context_.options.retry_delay_ns)) return;
  }
}

absl::Status Migrator::ConvertPages(VolumeCopy& volume_copy, MigratingStore& store, size_t page_count) {
  StoredVolume& stored = volume_copy.GetStored();
  PageService& pages = stored.GetPages();
  std::unique_lock store_lock(stored.GetStoreMutex());
  TUSKER_RETURN_IF_ERROR(pages.CheckRunning());
  const absl::StatusOr<size_t> converted_count = context_.background_workers.Call([&] {
    CompactionListener& listener = pages;
    return store.ConvertPages(page_count, [&](page::PageId page_id) { listener.HandleDamagedPage(page_id); });
  });
  if (IsMutationEnabled("punch_before_publication"))
    store.GetPageFile().PunchPages(0, store.GetPageFile().GetConvertedLimit());
  // The inputs of finished merges may take the space that the step lacks.
  if (converted_count.ok() || store.HasSupersededFiles()) TUSKER_RETURN_IF_ERROR(stored.PublishPages());
  store_lock.unlock();
  TUSKER_RETURN_IF_ERROR(converted_count.status());
  rate_.Pace(static_cast<int64_t>(*converted_count * page::kPageBytes));
  // A backlog of merges would slow the volume's log.
  while (store.GetMaxLogBytesPerSecond() != INT64_MAX && context_.run_resources.merge_count > 0 &&
         context_.fibers.Sleep(context_.options.retry_delay_ns)) {
  }
  return absl::OkStatus();
}

}  // namespace tusker::storage
