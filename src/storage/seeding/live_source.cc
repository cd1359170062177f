#include "storage/seeding/live_source.h"

#include <fmt/core.h>

#include "common/checksum.h"
#include "common/status.h"
#include "storage/copy/peer_fetch.h"
#include "storage/copy/peer_service.h"

namespace tusker::storage {
namespace {

constexpr int64_t kSourceTimeoutNs = 20 * kSecond;

class LiveSource final : public SeedSource {
 public:
  LiveSource(NodeContext& context, SeedOrigin origin) : context_(context), origin_(std::move(origin)) {}

  absl::Status ReadPages(ImageSink sink) override {
    absl::Status status;
    context_.fetch_helpers.Repeat(context_.options.page_fetches_per_volume, [&] {
      if (!status.ok() || next_page_id_ >= kPageIdLimit) return false;
      status.Update(ReadNextLeaf(sink));
      return true;
    });
    return status;
  }

  absl::StatusOr<std::string> ReadLog(Lsn start_lsn) override {
    const FetchLogRequest request{MakeCredentials(), start_lsn,
                                  static_cast<uint32_t>(context_.options.fetch_log_bytes)};
    std::string frame;
    TUSKER_RETURN_IF_ERROR(CallMembers(request, log_turn_, [&](FetchLogReply& reply) {
      if (start_lsn < reply.first_lsn)
        return absl::OutOfRangeError(fmt::format("the log at LSN {} is no longer retained", start_lsn));
      TUSKER_ASSIGN_OR_RETURN(frame, TakeCommittedLog(start_lsn, reply));
      return absl::OkStatus();
    }));
    if (!frame.empty()) missing_log_count_ = 0;
    if (frame.empty()) ++log_turn_;  // That member may be cut off from the writer.
    return frame;
  }

 private:
  PeerCredentials MakeCredentials() const {
    return MakeReaderCredentials(origin_.volume_id, origin_.history);
  }

  absl::Status ReadNextLeaf(ImageSink sink) {
    uint64_t page_id = next_page_id_;
    const uint64_t end_page_id = next_page_id_ = (page_id | (kMapFanout - 1)) + 1;
    while (page_id < end_page_id) {
      const FetchPagesRequest request{MakeCredentials(), origin_.start_lsn,
                                      static_cast<page::PageId>(page_id), 0, end_page_id};
      std::optional<std::vector<PageImage>> images;
      TUSKER_RETURN_IF_ERROR(CallMembers(request, page_turn_, [&](const FetchPagesReply& reply) {
        images = VerifyImages(request, reply, origin_.lineage_id);
        page_id = reply.next_page_id;
        return images.has_value() ? absl::OkStatus() : absl::DataLossError("a page in the reply is damaged");
      }));
      TUSKER_RETURN_IF_ERROR(sink(*images));
    }
    next_page_id_ = std::max(next_page_id_, page_id);
    return absl::OkStatus();
  }

  // Asks the members from `turn` on, until `accept`, which runs on a background thread, takes a reply.
  template <typename Request, typename Accept>
  absl::Status CallMembers(const Request& request, size_t& turn, Accept accept) {
    const int64_t deadline_ns = context_.fibers.GetNowNs() + kSourceTimeoutNs;
    for (size_t index = turn;; ++index) {
      const Member& member = origin_.members[index % origin_.members.size()];
      auto reply = context_.peers.Call(member.address, request);
      const absl::Status status =
          reply.ok() ? context_.background_workers.Call([&] { return accept(*reply); }) : reply.status();
      if (status.ok()) {
        turn = std::max(turn, index);
        return absl::OkStatus();
      }
      // A node whose linked root is that old must not delay a branch. Its copy is rebuilt.
      if (origin_.is_branch && absl::IsOutOfRange(status)) ++missing_log_count_;
      if (context_.fibers.GetNowNs() >= deadline_ns || missing_log_count_ >= origin_.members.size() ||
          !context_.fibers.Sleep(context_.options.retry_delay_ns)) {
        return absl::UnavailableError(
            fmt::format("no copy of the source can be read; {}: {}", member.name, GetStatusMessage(status)));
      }
    }
  }

  NodeContext& context_;
  const SeedOrigin origin_;
  uint64_t next_page_id_ = 0;  // The first that no fiber has taken.
  size_t page_turn_ = 0;
  size_t log_turn_ = 0;
  size_t missing_log_count_ = 0;  // Of the replies that no longer had the next log.
};

}  // namespace

std::unique_ptr<SeedSource> MakeLiveSource(NodeContext& context, SeedOrigin origin,
                                           const Member& local_node) {
  std::ranges::stable_sort(origin.members, {}, [&](const Member& member) {
    return std::pair(member.name != local_node.name, member.zone != local_node.zone);
  });
  return std::make_unique<LiveSource>(context, std::move(origin));
}

}  // namespace tusker::storage
