#include "storage/slices/slice_fetch.h"

#include "io/parallel.h"
#include "storage/copy/peer_fetch.h"
#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

SliceFetcher::SliceFetcher(NodeContext& context, const SlicedVolume& volume, uint32_t slice_index,
                           int attempt_count, ImageObserver on_fetched)
    : context_(context),
      volume_(volume),
      slice_index_(slice_index),
      attempt_count_(attempt_count),
      on_fetched_(std::move(on_fetched)),
      turn_(context.environment.random.GenerateUint64() % kMemberCount) {
  for (const Member& holder : volume.GetMap().ListHolders(slice_index)) {
    if (holder.name != context.options.name) sources_.push_back({holder.address});
  }
  for (const Member& member : volume.known_log.configuration.GetAllMembers())
    sources_.push_back({member.address, true});
}

PeerCredentials SliceFetcher::MakeCredentials() const {
  return MakeReaderCredentials(volume_.volume_id, volume_.known_log.history);
}

absl::StatusOr<FetchPagesReply> SliceFetcher::CallSource(const Source& source,
                                                         const FetchPagesRequest& request) {
  return source.is_log_member
             ? context_.peers.Call(source.address, request)
             : context_.peers.Call(source.address, FetchSlicePagesRequest{slice_index_, request});
}

std::optional<std::vector<PageImage>> SliceFetcher::TryEachSource(const FetchPagesRequest& request,
                                                                  uint64_t& next_page_id) {
  const auto get_rank = [is_serving = volume_.GetMap().is_serving](const Source* source) {
    return std::pair(source->is_log_member == is_serving, source->failure_count);
  };
  std::vector<Source*> sources;
  sources.reserve(sources_.size());
  for (Source& source : sources_) sources.push_back(&source);
  std::ranges::stable_sort(sources, {}, get_rank);
  const auto best_sources = std::ranges::equal_range(sources, get_rank(sources.front()), {}, get_rank);
  std::swap(sources.front(), sources[turn_++ % best_sources.size()]);
  for (Source* source : sources) {
    const absl::StatusOr<FetchPagesReply> reply = CallSource(*source, request);
    ++source->failure_count;
    if (!reply.ok()) continue;
    auto images =
        context_.background_workers.Call([&] { return VerifyImages(request, *reply, volume_.lineage_id); });
    if (!images.has_value()) continue;
    source->failure_count = 0;
    next_page_id = reply->next_page_id;
    return images;
  }
  return std::nullopt;
}

std::optional<std::vector<PageImage>> SliceFetcher::FetchPages(FetchPagesRequest request,
                                                               uint64_t& next_page_id) {
  for (int attempt = 1;; ++attempt) {
    request.credentials = MakeCredentials();
    if (auto images = TryEachSource(request, next_page_id))
      return on_fetched_(*images) ? std::move(images) : std::nullopt;
    if (attempt == attempt_count_ || !context_.fibers.Sleep(context_.options.retry_delay_ns << attempt))
      return std::nullopt;
  }
}

size_t SliceFetcher::CountCurrentSources() {
  const auto page_id = static_cast<page::PageId>(slice_index_ * kPagesPerStripe);
  const FetchPagesRequest request{MakeCredentials(), volume_.known_log.end_lsn, page_id, 0, page_id};
  const bool counts_log_members = !volume_.GetMap().is_serving;
  size_t count = 0;
  io::ForEachConcurrently(sources_.size(), sources_.size(), [&](size_t index) {
    if ((counts_log_members || !sources_[index].is_log_member) && CallSource(sources_[index], request).ok())
      ++count;
  });
  return count;
}

}  // namespace tusker::storage
