// Keeps a replica's pool like the writer's: the same pages, with the committed redo applied to them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "buffer/buffer_pool.h"
#include "volume/replica/replica_volume.h"

namespace tusker::buffer {

class BulkLoad;

// For the writer's pool. Appends the pages of at most `frame_count` frames from `first_frame_index` on to
// `pages`. Returns the index of the next frame, or zero after the last one. Thread-safe, and never parks.
size_t ListCachedPages(BufferPool& pool, size_t first_frame_index, size_t frame_count,
                       std::vector<RankedPage>& pages);

// A sweep passes each page of the writer's pool to MirrorPages. Belongs to the loop of the pool's volume, and
// never parks.
class CacheMirror final : public volume::ReplicaCache {
 public:
  explicit CacheMirror(BufferPool& pool) : pool_(pool.GetState()) {}

  void ApplyRedo(std::string_view redo, page::Lsn end_lsn) override;
  void Clear() override;

  // Gives pages the writer's frequency, and removes them from the front of `pages`. Starts loading the
  // missing ones from `min_loaded_frequency` on into unused frames. Stops after `max_read_count` reads, and
  // returns their number.
  size_t MirrorPages(std::span<const RankedPage>& pages, int min_loaded_frequency, size_t max_read_count);
  // If frames were short, evicts the pages that the sweep has not listed.
  void FinishSweep();
  // For a replica whose own reads have a working set, which the writer may not cache.
  void SetKeepsUsedPages(bool keeps_used_pages) { keeps_used_pages_ = keeps_used_pages; }
  // Since the last Clear, a sweep has found nearly all of the pages that it could load in the cache.
  bool IsWarm() const { return is_warm_; }

 private:
  // Without a `load`, a missing page stays missing.
  void MirrorPage(RankedPage page, BulkLoad* load);
  // Returns null if the page is missing or is being read.
  Frame* LatchCachedPage(page::PageId page_id);
  uint8_t GetKeptFrequency(const Frame& frame) const;
  void MarkListed(const Frame& frame);
  void EvictUnlistedPages();

  struct Sweep {
    std::vector<bool> is_frame_listed;
    std::array<size_t, 256> page_counts{};  // By frequency.
    size_t cached_count = 0;
    size_t missing_count = 0;
    bool lacks_frames = false;
  };

  PoolState& pool_;
  Sweep sweep_;
  uint8_t min_frequency_ = 0;          // Above zero if the pool is smaller than the writer's cache.
  bool is_sweep_interrupted_ = false;  // By Clear.
  bool is_warm_ = false;
  bool keeps_used_pages_ = false;
};

}  // namespace tusker::buffer
