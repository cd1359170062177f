// Fetches the pages of one slice from its other copies, or from the log members. Log thread only.
#pragma once

#include "storage/slices/slice_context.h"

namespace tusker::storage {

// Every call parks.
class SliceFetcher {
 public:
  using ImageSink = absl::FunctionRef<absl::Status(const std::vector<PageImage>&)>;

  SliceFetcher(NodeContext& context, const SlicedVolume& volume, uint32_t slice_index);

  // Passes on the pages that changed after `changed_after_lsn`, each as of `min_lsn` or later. Concurrent
  // calls of `sink` are for different stripes. Fails with kCancelled if no source has a page.
  absl::Status FetchChangedPages(Lsn changed_after_lsn, Lsn min_lsn, ImageSink sink);
  // Fetches replacements for the next damaged pages. Returns false if it got none. `on_fetched` sees them
  // before any reader does, and must not park.
  bool RepairPages(DamagedPages& damaged_pages,
                   absl::FunctionRef<void(const std::vector<PageImage>&)> on_fetched);
  // The other copies that have the known log. Before the slices serve, the log members count too.
  size_t CountCurrentSources();

 private:
  struct Source {
    std::string address;
    bool is_log_member = false;
    int failure_count = 0;  // Since its last success.
  };

  FetchPagesRequest MakeRequest(Lsn min_lsn, uint64_t first_page_id, uint64_t end_page_id) const;
  absl::StatusOr<FetchPagesReply> CallSource(const Source& source, const FetchPagesRequest& request);
  // Tries each source once.
  std::optional<std::vector<PageImage>> FetchPages(const FetchPagesRequest& request, uint64_t& next_page_id);

  NodeContext& context_;
  const SlicedVolume& volume_;
  const uint32_t slice_index_;
  const size_t slice_count_;
  std::vector<Source> sources_;
  size_t turn_;
};

}  // namespace tusker::storage
