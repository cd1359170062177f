#include "volume/testing/page_workload.h"

#include <fmt/core.h>

#include "common/check.h"
#include "io/fiber.h"
#include "io/sync.h"

namespace tusker::volume {

absl::StatusOr<std::string> ReadPageAndWait(Volume& volume, page::PageId page_id, page::Lsn min_lsn) {
  absl::StatusOr<std::string> result;
  io::Event finished;
  volume.ReadPage(page_id, min_lsn, [&](absl::StatusOr<std::string_view> image) {
    result = image.ok() ? absl::StatusOr<std::string>(std::string(*image)) : image.status();
    finished.Set();
  });
  finished.Wait();
  return result;
}

PageWorkload::PageWorkload(uint64_t seed, size_t page_count, page::PageId stride)
    : generator_(seed), stride_(stride), pages_(page_count, std::string(page::kPageBytes, '\0')) {}

page::Lsn PageWorkload::Append(Volume& volume, size_t count) {
  constexpr size_t kMaxWriteBytes = 400;
  for (size_t index = 0; index < count; ++index) {
    // A few pages are far busier than the rest.
    const size_t first_index = generator_() % (generator_() % 2 == 0 ? pages_.size() : 4);
    const size_t end_index = std::min(pages_.size(), first_index + 1 + generator_() % 3);
    std::string redo;
    for (size_t page_index = first_index; page_index < end_index; ++page_index) {
      const bool initializes_page = generator_() % 64 == 0;
      const size_t offset = page::kPageHeaderBytes +
                            generator_() % (page::kPageBytes - page::kPageHeaderBytes - kMaxWriteBytes);
      const size_t byte_count = 1 + generator_() % kMaxWriteBytes;
      page::AppendWriteRecord(redo, GetPageId(page_index),
                              initializes_page ? 0 : page::GetPageLsn(pages_[page_index].data()), offset,
                              std::string(byte_count, static_cast<char>(generator_())), initializes_page);
    }
    volume.WaitForLogSpace();
    const page::Lsn lsn = volume.Append(redo);
    page::RedoReader reader(redo);
    size_t page_index = first_index;
    for (page::RedoRecord record; reader.ReadRecord(record);) {
      TUSKER_CHECK(page::ApplyRedo(pages_[page_index++].data(), record, lsn) == page::ApplyResult::kApplied);
    }
  }
  return volume.GetAppendedLsn();
}

bool PageWorkload::Commit(Volume& volume, size_t count, int64_t timeout_ns) {
  const page::Lsn lsn = Append(volume, count);
  return volume.WaitForCommitPoint(lsn, io::GetMonotonicNs() + timeout_ns);
}

std::string PageWorkload::DescribeMismatch(size_t index, absl::StatusOr<std::string> image) const {
  if (!image.ok()) return fmt::format("page {}: {}", GetPageId(index), image.status().ToString());
  Store<uint32_t>(image->data() + page::kChecksumOffset, 0);
  if (*image == pages_[index]) return {};
  return fmt::format("page {} differs: it is at LSN {}, and LSN {} is expected", GetPageId(index),
                     page::GetPageLsn(image->data()), page::GetPageLsn(pages_[index].data()));
}

std::string PageWorkload::FindMismatch(Volume& volume) const {
  std::string mismatch;
  for (size_t index = 0; index < pages_.size() && mismatch.empty(); ++index)
    mismatch = DescribeMismatch(index, ReadPageAndWait(volume, GetPageId(index), volume.GetCommitPoint()));
  return mismatch;
}

std::string PageWorkload::FindMismatchInBulk(Volume& volume) const {
  std::vector<std::string> mismatches(pages_.size());
  std::atomic<size_t> pending_count = pages_.size();
  io::Event finished;
  std::vector<Volume::PageRead> reads;
  for (size_t index = 0; index < pages_.size(); ++index) {
    reads.push_back(
        {GetPageId(index), volume.GetCommitPoint(), [&, index](absl::StatusOr<std::string_view> image) {
           mismatches[index] = DescribeMismatch(index, absl::StatusOr<std::string>(image));
           if (--pending_count == 0) finished.Set();
         }});
  }
  volume.ReadPagesInBulk(std::move(reads));
  finished.Wait();
  return std::ranges::max(mismatches);
}

}  // namespace tusker::volume
