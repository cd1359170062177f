#include "storage/seeding/shared_files.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "common/fault_injection.h"
#include "common/status.h"
#include "io/parallel.h"
#include "storage/format/data_directory.h"

namespace tusker::storage {
namespace {

constexpr size_t kConcurrentLinkCount = 4;
// Of peer_timeout_ns.
constexpr int64_t kCheckpointTimeoutFactor = 15;
// Of retry_delay_ns.
constexpr int64_t kPollIntervalDivisor = 4;

// The links of one owner. Parks.
class LinkSet {
 public:
  LinkSet(StoreResources& resources, VolumeId owner_id) : resources_(resources), owner_id_(owner_id) {}

  // Fails with kNotFound if one of `files` has been removed.
  absl::Status AddLinks(const std::vector<RunFileRecord>& files) {
    absl::Status status;
    io::ForEachConcurrently(files.size(), kConcurrentLinkCount, [&](size_t index) {
      const RunFileRecord& file = files[index];
      if (!status.ok() || numbers_.contains(file.number)) return;
      const absl::Status link_status =
          resources_.disk.Link(GetPath(file.owner_id, file.number), GetPath(owner_id_, file.number));
      if (link_status.ok()) numbers_.insert(file.number);
      status.Update(link_status);
    });
    return status;
  }

  void RemoveLinksExcept(const std::vector<RunFileRecord>& files) {
    for (const RunFileRecord& file : files) numbers_.erase(file.number);
    for (const uint64_t number : numbers_) RemoveFileInSteps(resources_, GetPath(owner_id_, number));
  }

 private:
  std::string GetPath(VolumeId owner_id, uint64_t number) const {
    return resources_.directory + "/" + GetRunFileName(owner_id, number);
  }

  StoreResources& resources_;
  const VolumeId owner_id_;
  absl::btree_set<uint64_t> numbers_;
};

std::vector<RunFileRecord> ListRunFiles(const StoreRoot& root) {
  return root.runs != nullptr ? root.runs->ListFiles() : std::vector<RunFileRecord>();
}

StoreRoot ChangeOwner(StoreRoot root, VolumeId owner_id) {
  if (root.runs == nullptr) return root;
  RunRoot runs = *root.runs;
  for (RunFileRecord& run : runs.runs) run.owner_id = owner_id;
  for (PartitionRecord& partition : runs.partitions) {
    for (RunFileRecord& base : partition.bases) base.owner_id = owner_id;
  }
  root.runs = std::make_shared<const RunRoot>(std::move(runs));
  return root;
}

absl::StatusOr<StoreRoot> LinkCurrentRoot(NodeContext& context, LinkSet& links, Lsn start_lsn,
                                          absl::FunctionRef<absl::StatusOr<PublishedPages>()> request_pages) {
  const StorageNodeOptions& options = context.options;
  const int64_t start_ns = context.fibers.GetNowNs();
  ++context.checkpoint_waiter_count;
  const absl::Cleanup end_wait = [&] { --context.checkpoint_waiter_count; };
  while (true) {
    TUSKER_ASSIGN_OR_RETURN(const PublishedPages pages, request_pages());
    absl::Status status = absl::UnavailableError(
        fmt::format("the source's copy has log through LSN {} and a checkpoint at {}, but the clone needs {}",
                    pages.applied_lsn, pages.checkpoint_lsn, start_lsn));
    if (pages.checkpoint_lsn >= start_lsn || IsMutationEnabled("share_files_without_checkpoint")) {
      status = context.background_workers.Call([&] { return links.AddLinks(ListRunFiles(pages.root)); });
      if (status.ok()) return pages.root;
      if (!absl::IsNotFound(status)) return status;
      CountRarePath("shared_file_superseded");  // The source has published another root since.
    }
    const int64_t timeout_factor = pages.applied_lsn >= start_lsn ? kCheckpointTimeoutFactor : 1;
    if (context.fibers.GetNowNs() - start_ns > timeout_factor * options.peer_timeout_ns ||
        !context.fibers.Sleep(options.retry_delay_ns / kPollIntervalDivisor))
      return status;
  }
}

}  // namespace

absl::StatusOr<PublishedPages> RequestPublishedPages(VolumeCopy* source, const SeedOrigin& origin) {
  if (source == nullptr || source->GetTrust() == Trust::kEmpty ||
      source->GetStored().HasDivergedFrom(origin.history))
    return absl::FailedPreconditionError("this node has no complete copy of the source");
  const StoredVolume& stored = source->GetStored();
  if (!stored.HasWholePages())
    return absl::FailedPreconditionError("the source's pages have just moved to slices; repeat the clone");
  PublishedPages pages{stored.GetPages().GetEndLsn(), stored.GetRecord().checkpoint.end_lsn,
                       stored.GetRecord().root};
  if (pages.root.HasPageFile())
    return absl::FailedPreconditionError("the source is still being converted to storage format 3");
  if (pages.checkpoint_lsn < origin.start_lsn && origin.start_lsn <= pages.applied_lsn)
    source->StartCheckpoint();
  return pages;
}

absl::StatusOr<StoreRoot> LinkPublishedFiles(
    NodeContext& context, VolumeId owner_id, Lsn start_lsn,
    absl::FunctionRef<absl::StatusOr<PublishedPages>()> request_pages) {
  LinkSet links(context.store_resources, owner_id);
  const absl::StatusOr<StoreRoot> root = LinkCurrentRoot(context, links, start_lsn, request_pages);
  context.background_workers.Run([&] { links.RemoveLinksExcept(ListRunFiles(root.value_or(StoreRoot()))); });
  if (!root.ok()) return root.status();
  return ChangeOwner(*root, owner_id);
}

}  // namespace tusker::storage
