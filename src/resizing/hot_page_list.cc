#include "resizing/hot_page_list.h"

#include <algorithm>
#include <array>
#include <exception>
#include <string>

#include "buffer/access_tracker.h"
#include "buffer/overflow.h"
#include "io/blocking.h"
#include "io/fiber.h"

namespace tusker::resizing {
namespace {

using buffer::RankedPage;

// The root page refers to an overflow value: for each page in id order, a varint id difference and a rank
// byte.
struct Root {
  uint32_t format_version = 0;
  uint32_t page_count = 0;
  buffer::OverflowReference list;
};

constexpr uint32_t kFormatVersion = 1;
// Pages that are hot now rank above those that only were. An entry survives about 15 decays without being
// hot.
constexpr int kCurrentRank = 128;
// That of a page which has been used once since it was loaded. In a hot set that is reused slowly, many are.
constexpr int kUsedOnceRank = 32;
constexpr size_t kPagesPerYield = 256;
// Sorting this many takes about a millisecond.
constexpr size_t kMinOffloadedPageCount = 65536;
// This share of the pool is loaded first.
constexpr size_t kHottestShareDivisor = 16;

// Runs `compute`, which must not park, on another thread if `page_count` is large. The caller's thread also
// purges and resizes.
void OffloadIfLarge(size_t page_count, absl::FunctionRef<void()> compute) {
  if (page_count < kMinOffloadedPageCount) return compute();
  std::exception_ptr exception;
  io::RunBlocking([&] {
    try {
      compute();
    } catch (...) {
      exception = std::current_exception();
    }
  });
  if (exception != nullptr) std::rethrow_exception(exception);
}

Root ReadStoredRoot(buffer::BufferPool& pool) {
  Root root;
  pool.ReadBytes(buffer::kHotPageListRootPage, page::kPageHeaderBytes,
                 {reinterpret_cast<char*>(&root), sizeof root});
  return root;
}

// A list in another format reads as empty.
Root ReadRoot(buffer::BufferPool& pool) {
  const Root root = ReadStoredRoot(pool);
  return root.format_version == kFormatVersion ? root : Root{};
}

std::string ReadEncodedList(buffer::BufferPool& pool, const Root& root) {
  std::string encoded(root.list.byte_count, '\0');
  buffer::ReadOverflow(pool, root.list, encoded);
  return encoded;
}

// In id order.
std::vector<RankedPage> DecodeList(const Root& root, std::string_view encoded) {
  std::vector<RankedPage> pages;
  pages.reserve(root.page_count);
  page::PageId page_id = 0;
  for (ByteReader reader(encoded); !reader.IsAtEnd();) {
    page_id += static_cast<page::PageId>(reader.ReadVarint());
    pages.push_back({page_id, reader.Read<uint8_t>()});
  }
  return pages;
}

// A stable counting sort by one byte. It yields, which std::sort cannot.
template <typename GetByte>
void SortByByte(std::vector<RankedPage>& pages, GetByte get_byte) {
  std::array<size_t, 257> offsets{};
  for (const RankedPage& page : pages) ++offsets[static_cast<uint8_t>(get_byte(page)) + 1];
  for (size_t value = 1; value < offsets.size(); ++value) offsets[value] += offsets[value - 1];
  std::vector<RankedPage> sorted(pages.size());
  for (size_t index = 0; index < pages.size(); ++index) {
    sorted[offsets[static_cast<uint8_t>(get_byte(pages[index]))]++] = pages[index];
    if (index % kPagesPerYield == 0) io::YieldIfNeeded();
  }
  pages = std::move(sorted);
}

void SortByDescendingRank(std::vector<RankedPage>& pages) {
  SortByByte(pages, [](RankedPage page) { return UINT8_MAX - page.frequency; });
}

void SortById(std::vector<RankedPage>& pages) {
  for (int shift = 0; shift < 32; shift += 8) {
    SortByByte(pages, [&](RankedPage page) { return page.page_id >> shift; });
  }
}

std::string EncodeList(const std::vector<RankedPage>& pages) {
  std::string encoded;
  page::PageId previous_page_id = 0;
  for (const RankedPage& page : pages) {
    AppendVarint(encoded, page.page_id - std::exchange(previous_page_id, page.page_id));
    Append<uint8_t>(encoded, page.frequency);
  }
  return encoded;
}

// `pages` are the pool's, with their frequencies. The result has ranks, and is in id order.
std::vector<RankedPage> MergeLists(std::vector<RankedPage> pages, std::vector<RankedPage> old_pages,
                                   size_t max_page_count, size_t& saved_since_decay_count) {
  for (RankedPage& page : pages) {
    const bool is_hot = page.frequency >= buffer::AccessTracker::kMinHotFrequency;
    page.frequency = static_cast<uint8_t>(is_hot ? kCurrentRank + page.frequency / 2 : kUsedOnceRank);
    saved_since_decay_count += is_hot ? 1 : 0;
  }
  // The light traffic between two peaks must not age the first peak's pages out of the list.
  const bool decays = saved_since_decay_count >= old_pages.size() / 2;
  if (decays) saved_since_decay_count = 0;
  pages.reserve(pages.size() + old_pages.size());
  for (const RankedPage& page : std::exchange(old_pages, {})) {
    const int decayed_rank = std::min(page.frequency * 3 / 4, kCurrentRank - 1);
    const auto rank =
        static_cast<uint8_t>(decays || page.frequency >= kCurrentRank ? decayed_rank : page.frequency);
    if (rank > 0) pages.push_back({page.page_id, rank});
  }
  // The sorts are stable, so each page keeps its highest rank.
  SortByDescendingRank(pages);
  SortById(pages);
  pages.erase(std::unique(pages.begin(), pages.end(),
                          [](RankedPage left, RankedPage right) { return left.page_id == right.page_id; }),
              pages.end());
  if (pages.size() > max_page_count) {
    SortByDescendingRank(pages);
    pages.resize(max_page_count);
    SortById(pages);
  }
  return pages;
}

}  // namespace

int64_t GetHotPageCount(buffer::BufferPool& pool) { return ReadRoot(pool).page_count; }

std::vector<RankedPage> LoadHotPages(buffer::BufferPool& pool, size_t frame_count) {
  const Root root = ReadRoot(pool);
  std::string encoded = ReadEncodedList(pool, root);
  std::vector<RankedPage> pages;
  OffloadIfLarge(root.page_count, [&] {
    pages = DecodeList(root, std::exchange(encoded, {}));
    SortByDescendingRank(pages);
    pages.resize(std::min(pages.size(), frame_count));
    for (size_t index = 0; index < pages.size(); ++index)
      pages[index].frequency = index < frame_count / kHottestShareDivisor ? 1 : 0;
    SortById(pages);
    SortByDescendingRank(pages);
  });
  return pages;
}

void SaveHotPages(buffer::BufferPool& pool, size_t max_page_count, size_t& saved_since_decay_count) {
  // Replacing the list of a later release would leak its overflow pages.
  if (ReadStoredRoot(pool).format_version > kFormatVersion) return;
  const Root root = ReadRoot(pool);
  std::string encoded = ReadEncodedList(pool, root);
  size_t page_count = 0;
  OffloadIfLarge(root.page_count + pool.GetStatistics().allocated_bytes / page::kPageBytes, [&] {
    std::vector<RankedPage> pages = pool.ListUsedPages(max_page_count);
    if (pages.empty()) return;
    pages = MergeLists(std::move(pages), DecodeList(root, std::exchange(encoded, {})), max_page_count,
                       saved_since_decay_count);
    page_count = pages.size();
    encoded = EncodeList(pages);
  });
  if (page_count == 0) return;

  // It is logged in chunks, at the pace of bulk writes.
  buffer::PendingOverflow list(pool, encoded);
  buffer::MiniTransaction mini_transaction(pool);
  const buffer::LatchedPage root_page = mini_transaction.Latch(buffer::kHotPageListRootPage);
  const auto old_root = Load<Root>(root_page.data + page::kPageHeaderBytes);
  if (old_root.format_version == kFormatVersion) buffer::FreeOverflow(mini_transaction, old_root.list);
  mini_transaction.WriteValue<Root>(
      root_page, page::kPageHeaderBytes,
      {kFormatVersion, static_cast<uint32_t>(page_count), list.Attach(mini_transaction)});
}

}  // namespace tusker::resizing
