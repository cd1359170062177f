#include "storage/copy/peer_fetch.h"

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "storage/copy/volume_copy.h"

namespace tusker::storage {
namespace {

constexpr int kMaxBackoffShift = 4;

template <typename Request>
absl::StatusOr<typename Request::Reply> CallPeer(NodeContext& context, const Member& peer,
                                                 const Request& request) {
  std::lock_guard lock(context.fetch_slots);
  return context.peers.Call(peer.address, request);
}

struct Survey {
  std::vector<Source> sources;
  size_t pending_count = 0;
  io::ConditionVariable changed;
};

std::shared_ptr<Survey> StartSurvey(VolumeCopy& volume_copy, Lsn lsn, bool includes_higher_epochs = false) {
  NodeContext& context = volume_copy.GetContext();
  auto survey = std::make_shared<Survey>();
  FetchLogRequest request{volume_copy.MakePeerCredentials(), lsn, 0};
  if (includes_higher_epochs)
    request.credentials = MakeReaderCredentials(request.credentials.volume_id, request.credentials.history);
  for (const Member& peer : volume_copy.GetPeers()) {
    ++survey->pending_count;
    context.peers.StartCall(peer.address, request, [survey, peer, lsn](std::optional<FetchLogReply> reply) {
      if (reply.has_value() && reply->end_lsn > lsn) survey->sources.push_back({peer, *std::move(reply)});
      --survey->pending_count;
      survey->changed.NotifyAll();
    });
  }
  return survey;
}

}  // namespace

bool SleepAfterFailure(NodeContext& context, int failure_count) {
  return context.fibers.Sleep(context.options.retry_delay_ns
                              << std::min(failure_count - 1, kMaxBackoffShift));
}

std::vector<Source> FindSources(VolumeCopy& volume_copy, Lsn lsn, bool includes_higher_epochs) {
  NodeContext& context = volume_copy.GetContext();
  const std::shared_ptr<Survey> survey = StartSurvey(volume_copy, lsn, includes_higher_epochs);
  while (survey->pending_count > 0 && survey->sources.empty()) survey->changed.Wait();
  const int64_t deadline_ns = context.fibers.GetNowNs() + context.options.retry_delay_ns;
  const auto has_log = [&] {
    return std::any_of(survey->sources.begin(), survey->sources.end(),
                       [&](const Source& source) { return source.HasLogAt(lsn); });
  };
  while (survey->pending_count > 0 && !has_log() && survey->changed.WaitUntil(deadline_ns)) {
  }
  return survey->sources;
}

bool HasMatchingSources(VolumeCopy& volume_copy, Lsn lsn, int min_count,
                        absl::FunctionRef<bool(const Source&)> matches) {
  const std::shared_ptr<Survey> survey = StartSurvey(volume_copy, lsn);
  while (std::ranges::count_if(survey->sources, matches) < min_count) {
    if (survey->pending_count == 0) return false;
    survey->changed.Wait();
  }
  return true;
}

std::string FetchLog(VolumeCopy& volume_copy, const Member& peer, Lsn start_lsn, int64_t max_bytes) {
  NodeContext& context = volume_copy.GetContext();
  const FetchLogRequest request{volume_copy.MakePeerCredentials(), start_lsn,
                                static_cast<uint32_t>(max_bytes)};
  auto reply = CallPeer(context, peer, request);
  const bool is_valid = reply.ok() && context.background_workers.Call([&] {
    return ComputeChecksum(reply->frame, start_lsn) == reply->checksum &&
           IsWellFormedFrame(start_lsn, reply->frame);
  });
  if (!is_valid || volume_copy.IsShuttingDown() ||
      request.credentials.epoch != volume_copy.GetPromisedEpoch())
    return {};
  CountRarePath("log_fetched_from_peer");
  context.counters.fetched_log_bytes += reply->frame.size();
  volume_copy.GetStored().RaiseCommitPoint(reply->committed.end_lsn);
  return std::move(reply->frame);
}

std::optional<std::vector<PageImage>> FetchPages(VolumeCopy& volume_copy, const Member& peer,
                                                 const FetchPagesRequest& request, uint64_t& next_page_id) {
  const auto reply = CallPeer(volume_copy.GetContext(), peer, request);
  if (!reply.ok()) return std::nullopt;
  const uint64_t lineage_id = volume_copy.GetStored().GetRecord().identity.lineage_id;
  auto images = volume_copy.GetContext().background_workers.Call(
      [&] { return VerifyImages(request, *reply, lineage_id); });
  if (images.has_value()) next_page_id = reply->next_page_id;
  return images;
}

std::optional<std::vector<PageImage>> VerifyImages(const FetchPagesRequest& request,
                                                   const FetchPagesReply& reply, uint64_t lineage_id) {
  if (reply.images.size() != reply.page_ids.size() * page::kPageBytes ||
      reply.next_page_id <= request.first_page_id)
    return std::nullopt;
  std::vector<PageImage> images;
  for (const page::PageId page_id : reply.page_ids) {
    const char* bytes = reply.images.data() + images.size() * page::kPageBytes;
    const bool is_unwritten = std::string_view(bytes, page::kPageBytes) == GetZeroBlock()->GetView();
    if (!is_unwritten && !page::VerifyPageChecksum(bytes, lineage_id, page_id)) return std::nullopt;
    images.push_back({page_id, CopyBlock(bytes)});
  }
  return images;
}

}  // namespace tusker::storage
