// Fetches the pages of one slice from its other copies, or from the log members. Log thread only.
#pragma once

#include "storage/shard/page_source.h"
#include "storage/slices/slice_context.h"

namespace tusker::storage {

// Every call parks.
class SliceFetcher final : public PageSource {
 public:
  // Sees the images of each reply before any reader does. Returns false to discard them. It must not park.
  using ImageObserver = std::function<bool(const std::vector<PageImage>&)>;

  // A fetch tries each source up to `attempt_count` times.
  SliceFetcher(NodeContext& context, const SlicedVolume& volume, uint32_t slice_index, int attempt_count = 1,
               ImageObserver on_fetched = nullptr);

  // Requires `on_fetched`.
  std::optional<std::vector<PageImage>> FetchPages(FetchPagesRequest request,
                                                   uint64_t& next_page_id) override;
  // The other copies that have the known log. Before the slices serve, the log members count too.
  size_t CountCurrentSources();

 private:
  struct Source {
    std::string address;
    bool is_log_member = false;
    int failure_count = 0;  // Since its last success.
  };

  PeerCredentials MakeCredentials() const;
  absl::StatusOr<FetchPagesReply> CallSource(const Source& source, const FetchPagesRequest& request);
  std::optional<std::vector<PageImage>> TryEachSource(const FetchPagesRequest& request,
                                                      uint64_t& next_page_id);

  NodeContext& context_;
  const SlicedVolume& volume_;
  const uint32_t slice_index_;
  const int attempt_count_;
  const ImageObserver on_fetched_;
  std::vector<Source> sources_;
  size_t turn_;
};

}  // namespace tusker::storage
