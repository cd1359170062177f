// Updates for the tests of page stores.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "storage/pages/page_store.h"

namespace tusker::storage {

inline constexpr uint64_t kLineageId = 5;

inline PageUpdate MakeImage(page::PageId page_id, Lsn lsn, bool is_blank = false) {
  std::shared_ptr<Block> block = CopyBlock(GetZeroBlock()->bytes);
  page::SetPageLsn(block->bytes, lsn);
  block->bytes[page::kPageHeaderBytes] = is_blank ? 0 : 1;
  return {page_id, block};
}

// Makes random redo, and applies it to its own copy of each page.
class PageModel {
 public:
  PageUpdate MakeRedo(page::PageId page_id, size_t record_count, size_t record_bytes) {
    PageUpdate update{page_id};
    Block& image = images_[page_id];
    for (size_t index = 0; index < record_count; ++index) {
      std::string& redo = redo_.emplace_back();
      page::AppendWriteRecord(redo, page_id, page::GetPageLsn(image.bytes),
                              page::kPageHeaderBytes + generator_() % 4000,
                              std::string(record_bytes, static_cast<char>(1 + generator_() % 255)));
      LoggedRecord& record = update.records.emplace_back(LoggedRecord{lsn_ += redo.size()});
      page::RedoReader(redo).ReadRecord(record.redo);
      EXPECT_EQ(page::ApplyRedo(image.bytes, record.redo, record.lsn), page::ApplyResult::kApplied);
    }
    page::SetPageChecksum(image.bytes, kLineageId, page_id);
    return update;
  }
  const std::map<page::PageId, Block>& GetImages() const { return images_; }
  Lsn GetLogBytes() const { return lsn_; }

 private:
  std::mt19937_64 generator_{1};
  std::map<page::PageId, Block> images_;
  std::deque<std::string> redo_;
  Lsn lsn_ = 0;
};

}  // namespace tusker::storage
