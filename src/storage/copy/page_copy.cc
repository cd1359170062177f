#include "storage/copy/page_copy.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "storage/copy/held_log.h"
#include "storage/copy/volume_copy.h"
#include "storage/shard/changed_page_copy.h"

namespace tusker::storage {
namespace {

// Asks the peers in turn, and looks for others once all have failed.
class RotatingPeers final : public PageSource {
 public:
  RotatingPeers(VolumeCopy& volume_copy, std::vector<Source> sources)
      : volume_copy_(volume_copy), sources_(std::move(sources)) {}

  std::optional<std::vector<PageImage>> FetchPages(FetchPagesRequest request,
                                                   uint64_t& next_page_id) override {
    for (int failure_count = 0; failure_count <= kMaxFailureCount * int{kMemberCount}; ++failure_count) {
      const std::optional<Member> peer = ChoosePeer();
      if (!peer.has_value()) break;
      request.credentials = volume_copy_.MakePeerCredentials();
      if (auto images = storage::FetchPages(volume_copy_, *peer, request, next_page_id)) return images;
      std::erase_if(sources_, [&](const Source& source) { return source.peer.name == peer->name; });
    }
    has_failed_ = true;
    return std::nullopt;
  }

 private:
  // Returns nothing if no peer answers.
  std::optional<Member> ChoosePeer() {
    const std::lock_guard lock(survey_mutex_);
    for (int failure_count = 1; !has_failed_ && !volume_copy_.IsShuttingDown(); ++failure_count) {
      if (!sources_.empty()) return sources_[turn_++ % sources_.size()].peer;
      has_failed_ = failure_count > kMaxFailureCount;
      if (has_failed_) break;
      SleepAfterFailure(volume_copy_.GetContext(), failure_count);
      sources_ = FindSources(volume_copy_, volume_copy_.GetStored().GetLog().GetEndLsn());
    }
    return std::nullopt;
  }

  VolumeCopy& volume_copy_;
  std::vector<Source> sources_;
  size_t turn_ = 0;
  bool has_failed_ = false;
  Semaphore survey_mutex_{1};  // Lets one fiber at a time look for peers.
};

}  // namespace

bool CopyPages(VolumeCopy& volume_copy, std::vector<Source> sources) {
  StoredVolume& stored = volume_copy.GetStored();
  const LogSummary target =
      std::max_element(sources.begin(), sources.end(), [](const Source& left, const Source& right) {
        return left.range.committed.end_lsn < right.range.committed.end_lsn;
      })->range.committed;
  NodeContext& context = volume_copy.GetContext();
  const auto work = context.disk_probe.TrackWork(context.options.peer_timeout_ns);
  std::lock_guard store_lock(stored.GetStoreMutex());
  if (!volume_copy.NeedsLog() || !stored.HasWholePages() || target.end_lsn <= stored.GetLog().GetEndLsn())
    return false;

  CountRarePath("pages_fetched_from_peer");
  LogInfo("volume {}: copying the pages that changed between LSN {} and {}", stored.GetId(),
          stored.GetRecord().checkpoint.end_lsn, target.end_lsn);
  stored.RaiseCommitPoint(target.end_lsn);
  volume_copy.SetCopyingPages(true);
  CopyHeldLog(volume_copy, sources, target.end_lsn);
  volume_copy.GetSpool().Start(target.end_lsn);
  RotatingPeers peers(volume_copy, std::move(sources));
  absl::Status status = CopyChangedPages(stored.GetShard(), peers, target.end_lsn);
  if (status.ok()) status = stored.SkipTo(target);
  volume_copy.SetCopyingPages(false);
  if (!status.ok()) volume_copy.GetSpool().Stop();
  if (!status.ok() && !IsRecoverableStoreError(status)) volume_copy.GetContext().fail(status);
  volume_copy.RecordActivity();
  volume_copy.GetContext().request_maintenance();
  volume_copy.Advance();
  if (absl::IsResourceExhausted(status)) volume_copy.HandleFullDisk();
  if (status.ok()) volume_copy.HandlePublication();
  return status.ok();
}

}  // namespace tusker::storage
