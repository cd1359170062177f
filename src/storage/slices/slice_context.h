// What the slice copies of a node share, and what those of one volume share.
#pragma once

#include <array>
#include <mutex>

#include "absl/container/btree_map.h"
#include "storage/node_context.h"
#include "storage/pages/page_service.h"
#include "storage/slices/slice_record.h"

namespace tusker::storage {

// Of peer_timeout_ns. A copy without progress for this long neither holds the log nor limits its rate.
inline constexpr int64_t kSliceProgressTimeoutFactor = 15;

// The page services of the copies that are complete. Thread-safe.
class SlicePageServices {
 public:
  // A null `pages` removes the entry.
  void SetService(const SliceId& id, size_t slice_count, std::shared_ptr<PageService> pages) {
    const std::lock_guard lock(mutex_);
    std::vector<std::shared_ptr<PageService>>& slices = services_[id.volume_id];
    if (pages != nullptr) slices.resize(slice_count);
    if (id.slice_index < slices.size()) slices[id.slice_index].swap(pages);
    if (std::ranges::count(slices, nullptr, &std::shared_ptr<PageService>::get) == std::ssize(slices))
      services_.erase(id.volume_id);
  }

  // Returns null if this node has no complete copy of the page's slice.
  std::shared_ptr<PageService> FindService(VolumeId volume_id, page::PageId page_id) const {
    const std::lock_guard lock(mutex_);
    const auto position = services_.find(volume_id);
    return position == services_.end() ? nullptr
                                       : position->second[GetSliceIndex(page_id, position->second.size())];
  }

 private:
  mutable std::mutex mutex_;
  absl::btree_map<VolumeId, std::vector<std::shared_ptr<PageService>>> services_;  // Guarded by `mutex_`.
};

// Log thread only, except for `services` and `redo_bytes`.
struct SliceContext {
  NodeContext& node;
  // Against `options.redo_memory_bytes`, but apart from NodeContext::redo_bytes, for which appends wait.
  std::atomic<int64_t> redo_bytes{0};
  SlicePageServices services;
  int64_t copy_count = 0;
  Semaphore checkpoint_slots{node.options.max_concurrent_checkpoints};
  // Each fetch has many requests in flight. With few at a time, the first copies are complete early.
  Semaphore fetch_slots{2};
  bool has_journal_batches = false;
};

// Log thread only.
struct SlicedVolume {
  const SliceMap& GetMap() const { return *known_log.slice_map; }

  VolumeId volume_id = 0;
  uint64_t lineage_id = 0;
  LogSummary known_log;  // The newest committed log that this node has heard of. It has a slice map.
  bool is_purged = false;
};

}  // namespace tusker::storage
