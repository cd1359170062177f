// The ids of recently hot pages, kept in the volume itself so that they survive a shrink, a crash and a move.
#pragma once

#include <cstdint>
#include <vector>

#include "buffer/buffer_pool.h"

namespace tusker::resizing {

// One fiber at a time may use a volume's list. Both functions may park and throw like MiniTransaction, and
// allocate about kHotPageListBytesPerPage for each page of the list, which the caller reserves.
inline constexpr int64_t kHotPageListBytesPerPage = 20;

int64_t GetHotPageCount(buffer::BufferPool& pool);

// The hottest pages that fit in `frame_count` frames, in the order in which to read them: the very hottest
// first, and otherwise by id, so that neighbors share disk reads. Their frequencies mean nothing.
std::vector<buffer::RankedPage> LoadHotPages(buffer::BufferPool& pool, size_t frame_count);

// Merges the pool's used pages into the stored list, whose other entries lose rank and eventually drop out.
// They lose it each time that half as many hot pages have been saved as the list has;
// `saved_since_decay_count` counts those from call to call.
void SaveHotPages(buffer::BufferPool& pool, size_t max_page_count, size_t& saved_since_decay_count);

}  // namespace tusker::resizing
