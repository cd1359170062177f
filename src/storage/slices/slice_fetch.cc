#include "storage/slices/slice_fetch.h"

#include "common/fault_injection.h"
#include "io/parallel.h"
#include "storage/copy/peer_fetch.h"
#include "storage/copy/repair.h"
#include "storage_protocol/slice_messages.h"

namespace tusker::storage {
namespace {

constexpr int kMaxAttemptCount = 4;
constexpr int kRangesPerRepair = 64;

}  // namespace

SliceFetcher::SliceFetcher(NodeContext& context, const SlicedVolume& volume, uint32_t slice_index)
    : context_(context),
      volume_(volume),
      slice_index_(slice_index),
      slice_count_(volume.GetMap().slices.size()),
      turn_(context.environment.random.GenerateUint64() % kMemberCount) {
  for (const Member& holder : volume.GetMap().ListHolders(slice_index)) {
    if (holder.name != context.options.name) sources_.push_back({holder.address});
  }
  for (const Member& member : volume.known_log.configuration.GetAllMembers())
    sources_.push_back({member.address, true});
}

FetchPagesRequest SliceFetcher::MakeRequest(Lsn min_lsn, uint64_t first_page_id, uint64_t end_page_id) const {
  return {.credentials = MakeReaderCredentials(volume_.volume_id, volume_.known_log.history),
          .min_lsn = min_lsn,
          .first_page_id = static_cast<page::PageId>(first_page_id),
          .end_page_id = end_page_id};
}

absl::StatusOr<FetchPagesReply> SliceFetcher::CallSource(const Source& source,
                                                         const FetchPagesRequest& request) {
  return source.is_log_member
             ? context_.peers.Call(source.address, request)
             : context_.peers.Call(source.address, FetchSlicePagesRequest{slice_index_, request});
}

std::optional<std::vector<PageImage>> SliceFetcher::FetchPages(const FetchPagesRequest& request,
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
    context_.repair_rate.Pace(std::ssize(reply->images));
    return images;
  }
  return std::nullopt;
}

absl::Status SliceFetcher::FetchChangedPages(Lsn changed_after_lsn, Lsn min_lsn, ImageSink sink) {
  absl::Status status;
  uint64_t next_page_id = 0;  // The first that no fiber has taken.
  context_.fetch_helpers.Repeat(context_.options.page_fetches_per_volume, [&] {
    while (GetSliceIndex(next_page_id, slice_count_) != slice_index_)
      next_page_id = GetStripeEnd(next_page_id);
    if (!status.ok() || next_page_id >= kPageIdLimit) return false;
    uint64_t page_id = next_page_id;
    const uint64_t end_page_id = next_page_id = GetStripeEnd(page_id);
    for (int attempt_count = 0; status.ok() && page_id < end_page_id;) {
      FetchPagesRequest request = MakeRequest(min_lsn, page_id, end_page_id);
      request.changed_after_lsn = changed_after_lsn;
      if (const auto images = FetchPages(request, page_id)) {
        attempt_count = 0;
        const absl::Status sink_status = sink(*images);
        if (!sink_status.ok() && (status.ok() || IsRecoverableStoreError(status))) status = sink_status;
      } else if (++attempt_count == kMaxAttemptCount ||
                 !context_.fibers.Sleep(context_.options.retry_delay_ns << attempt_count)) {
        status.Update(absl::CancelledError("no peer supplies the pages"));
      }
    }
    next_page_id = std::max(next_page_id, page_id);
    return true;
  });
  return status;
}

bool SliceFetcher::RepairPages(DamagedPages& damaged_pages,
                               absl::FunctionRef<void(const std::vector<PageImage>&)> on_fetched) {
  bool has_progressed = false;
  uint64_t next_page_id = 0;
  for (int count = 0; count < kRangesPerRepair; ++count) {
    const std::optional<DamagedPages::Range> range = damaged_pages.FindNextRange(next_page_id);
    if (!range.has_value() || range->first_page_id < next_page_id) break;
    const auto images =
        FetchPages(MakeRequest(range->min_lsn, range->first_page_id, range->end_page_id), next_page_id);
    if (images.has_value()) {
      on_fetched(*images);
      ReplaceDamagedPages(context_, damaged_pages, *range, *images, next_page_id);
    }
    has_progressed = has_progressed || images.has_value();
    next_page_id =
        images.has_value() ? std::min(next_page_id, range->end_page_id) : uint64_t{range->first_page_id} + 1;
  }
  return has_progressed;
}

size_t SliceFetcher::CountCurrentSources() {
  const uint64_t page_id = slice_index_ * kPagesPerStripe;
  const FetchPagesRequest request = MakeRequest(volume_.known_log.end_lsn, page_id, page_id);
  const bool counts_log_members = !volume_.GetMap().is_serving;
  size_t count = 0;
  io::ForEachConcurrently(sources_.size(), sources_.size(), [&](size_t index) {
    if ((counts_log_members || !sources_[index].is_log_member) && CallSource(sources_[index], request).ok())
      ++count;
  });
  return count;
}

}  // namespace tusker::storage
