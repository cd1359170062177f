// The page service of one volume: builds pages from the page store and the redo index, and folds redo into
// them. Loop thread only.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "storage/node_context.h"
#include "storage/pages/redo_index.h"

namespace tusker::storage {

class Materializer {
 public:
  // `on_damage` runs when a page joins the damaged ones. It must not park.
  Materializer(NodeContext& context, VolumeId volume_id, const VolumeRecord& record,
               std::function<void()> on_damage);

  RedoIndex& GetIndex() { return index_; }
  const RedoIndex& GetIndex() const { return index_; }
  PageStore& GetStore() { return store_; }
  const PageStore& GetStore() const { return store_; }

  // The log is committed and flushed through this LSN, so it may become part of a page's base.
  Lsn GetFoldLimit() const { return fold_limit_; }
  void RaiseFoldLimit(Lsn lsn) { fold_limit_ = std::max(fold_limit_, lsn); }
  // Makes every loop below end early.
  void Cancel() { is_cancelled_ = true; }

  // These park.

  // The page with all redo through `lsn`, and possibly committed redo after it. Fails with kDataLoss if the
  // page is damaged.
  absl::StatusOr<BlockPointer> BuildPage(page::PageId page_id, Lsn lsn, CachePolicy policy);
  // The same for several pages, with concurrent reads.
  std::vector<absl::StatusOr<BlockPointer>> BuildPages(const std::vector<page::PageId>& page_ids, Lsn lsn,
                                                       CachePolicy policy);
  // Ascending ids, from `first_page_id` on, of up to `max_count` pages that may have changed after `lsn`.
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count);
  // Folds, in memory, the pages that have reached the threshold.
  void FoldPages();
  // Reads every stored block, and adds the bad pages to the damaged ones. The caller has verified the map.
  absl::Status ScrubPages();
  absl::StatusOr<PageHashes> HashPages(page::PageId first_page_id);

  // These park, and need the store's writer role.

  // Stores every page that has redo through `lsn`. Fails with kDataLoss if one is damaged.
  absl::Status WritePagesThrough(Lsn lsn);
  // Stores committed images from a peer, all as new as `min_lsn`.
  absl::Status StorePeerImages(std::span<const PageImage> images, Lsn min_lsn);

  // Each damaged page, with the LSN that its replacement must include.
  const absl::btree_map<page::PageId, Lsn>& GetDamagedPages() const { return damaged_pages_; }
  // Adds to them the next pages whose locations were in a damaged map block. Returns the id to continue from,
  // or kPageIdLimit. Parks.
  uint64_t ReportLostPages(uint64_t first_page_id);
  // `image` includes all redo through `included_lsn`. Does nothing unless the page is damaged and that is
  // enough.
  void RepairPage(const PageImage& image, Lsn included_lsn);

 private:
  bool IsCancelled() const { return is_cancelled_ || context_.fibers.IsStopping(); }
  absl::Status StoreImages(std::span<const PageImage> images, CachePolicy policy);
  void SetFoldedImage(const PageImage& image);
  absl::Status ReportDamage(page::PageId page_id);

  NodeContext& context_;
  const VolumeId volume_id_;
  const uint64_t lineage_id_;
  const std::function<void()> on_damage_;
  PageStore store_;
  RedoIndex index_;
  Lsn fold_limit_;
  // Images from peers can be ahead of the fold limit. No base includes more of the log than this and that
  // limit.
  Lsn base_limit_ = 0;
  bool is_cancelled_ = false;
  uint64_t damage_count_ = 0;
  absl::btree_map<page::PageId, Lsn> damaged_pages_;
};

}  // namespace tusker::storage
