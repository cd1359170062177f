#include "storage/storage_node.h"

#include <absl/container/btree_set.h>

#include <cstdlib>

#include "common/log.h"
#include "common/status.h"
#include "storage/key_rotation.h"
#include "storage/migration/migrator.h"
#include "storage/server/connection_set.h"

namespace tusker::storage {
namespace {

absl::Status ValidateOptions(const StorageNodeOptions& options) {
  const JournalOptions& journal = options.journal;
  if (journal.segment_bytes <= 0 || journal.segment_bytes % kBatchAlignment != 0) {
    return absl::InvalidArgumentError(
        fmt::format("journal.segment_bytes is {}, but must be a positive multiple of {}",
                    journal.segment_bytes, kBatchAlignment));
  }
  if (options.max_history_length < 1 || options.pages_per_transfer < 1) {
    return absl::InvalidArgumentError("max_history_length and pages_per_transfer must be positive");
  }
  if (!MakeEmptyRunRoot(options.runs)->IsReadable() || options.runs.runs_per_tier < 2 ||
      options.runs.write_bytes < 1 || options.runs.max_entries_per_page < 2)
    return absl::InvalidArgumentError(
        "runs.pages_per_partition and runs.write_bytes must be positive, and runs.runs_per_tier and "
        "runs.max_entries_per_page at least 2");
  if (std::cmp_greater(options.max_delta_bytes, kMaxDeltaRecordBytes) ||
      options.redo_memory_bytes > kMaxRedoMemoryBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "max_delta_bytes is {} and redo_memory_bytes is {}, but their limits are {} and {}",
        options.max_delta_bytes, options.redo_memory_bytes, kMaxDeltaRecordBytes, kMaxRedoMemoryBytes));
  }
  return absl::OkStatus();
}

class RunningNode final : public StorageNode {
 public:
  RunningNode(const io::Environment& environment, StorageNodeOptions options)
      : context_(environment, std::move(options)) {
    context_.request_maintenance = [this] { maintenance_.RequestReview(); };
    context_.request_disk_space = [this](DiskShortage shortage) { maintenance_.RequestDiskSpace(shortage); };
    context_.fold_replaced_pages = [this] { maintenance_.FoldReplacedPages(); };
    context_.allocate_reserve = [this] { maintenance_.AllocateReserve(); };
    context_.note_activity = [this] { maintenance_.RecordActivity(); };
    context_.start_repair = [this](VolumeId volume_id) {
      if (const std::shared_ptr<VolumeCopy> volume_copy = volumes_.Find(volume_id))
        volume_copy->StartRepair();
    };
    context_.start_publication = [this](VolumeId volume_id) {
      if (const std::shared_ptr<VolumeCopy> volume_copy = volumes_.Find(volume_id))
        volume_copy->StartPublication();
    };
    context_.fail = [this](const absl::Status& error) { Fail(error); };
  }

  absl::Status Initialize() {
    TUSKER_ASSIGN_OR_RETURN(const RootsByStore slice_roots, slices_.ReadRecords());
    TUSKER_RETURN_IF_ERROR(volumes_.Recover(slice_roots));
    if (context_.fibers.IsStopping()) return absl::InternalError("the node failed during recovery");
    auto listener = context_.environment.network.Listen(
        context_.environment.loop, context_.options.listen_address, {.adds_local_socket = true},
        [this](std::unique_ptr<io::Stream> stream) { connections_.Accept(std::move(stream)); });
    if (!listener.ok()) return listener.status();
    listener_ = *std::move(listener);
    address_ = listener_->GetAddress();
    maintenance_.Start();
    slices_.Start();
    migrator_.Start();
    if (context_.options.scrub_interval_ns > 0) context_.fibers.Start([this] { ScrubPeriodically(); });
    if (!context_.old_key_paths.empty())
      context_.fibers.Start(
          [this] { ReplaceFilesWithOldKeys(context_, std::bind_front(&RunningNode::ScrubShards, this)); });
    AnnounceRestart();
    return absl::OkStatus();
  }

  void Stop() override {
    RequestStop();
    context_.fibers.Join();
  }

  std::string GetAddress() const override { return address_; }
  NodeStatus GetStatus(const NodeStatusRequest& request) const override {
    return handler_.GetStatus(request);
  }

 private:
  void ScrubShards(ShardFilter is_selected) {
    maintenance_.ScrubVolumes(is_selected);
    slices_.ScrubSlices(is_selected);
  }

  void ScrubPeriodically() {
    const int64_t interval_ns = context_.options.scrub_interval_ns;
    // A random start keeps the nodes apart, and lets a node that restarts often still scrub.
    auto delay_ns = static_cast<int64_t>(context_.environment.random.GenerateUint64() % interval_ns);
    for (; context_.fibers.Sleep(delay_ns); delay_ns = interval_ns)
      ScrubShards([](VolumeId) { return true; });
  }

  // An idle writer does not poll. The peers pass this on to it, so that it readmits this node.
  void AnnounceRestart() {
    absl::btree_set<std::string> addresses;
    for (const auto& [volume_id, volume_copy] : volumes_.GetVolumeCopies()) {
      for (const Member& peer : volume_copy->GetPeers()) addresses.insert(peer.address);
    }
    for (const std::string& address : addresses) {
      context_.peers.Send(address, NodeRestartedMessage{context_.options.name});
    }
  }

  void RequestStop() {
    context_.fibers.RequestStop();
    listener_ = nullptr;
    connections_.CloseAll();
    context_.peers.Close();
    context_.slice_log_peers.Close();
    context_.slice_read_peers.Close();
    slices_.Interrupt();
    for (const auto& [volume_id, volume_copy] : volumes_.GetVolumeCopies())
      volume_copy->GetStored().Interrupt();
  }

  void Fail(const absl::Status& error) {
    if (context_.fibers.IsStopping()) return;
    LogError("stopping after a disk failure: {}", error.ToString());
    RequestStop();
    if (!context_.options.on_failure) std::abort();
    context_.options.on_failure(error);
  }

  NodeContext context_;
  SliceTable slices_{context_};
  VolumeTable volumes_{context_, slices_};
  Maintenance maintenance_{context_, volumes_.GetVolumeCopies()};
  Migrator migrator_{context_, volumes_.GetVolumeCopies()};
  RequestHandler handler_{context_, volumes_, slices_};
  ConnectionSet connections_{context_, volumes_, slices_, handler_};
  std::unique_ptr<io::Listener> listener_;
  std::string address_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<StorageNode>> StorageNode::Start(const io::Environment& environment,
                                                                StorageNodeOptions options) {
  if (absl::Status status = ValidateOptions(options); !status.ok()) return status;
  auto node = std::make_unique<RunningNode>(environment, std::move(options));
  if (absl::Status status = node->Initialize(); !status.ok()) {
    node->Stop();
    return status;
  }
  return node;
}

}  // namespace tusker::storage
