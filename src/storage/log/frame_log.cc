#include "storage/log/frame_log.h"

#include <algorithm>

#include "common/check.h"

namespace tusker::storage {
namespace {

std::deque<Frame>::const_iterator FindFirstEndingAfter(const std::deque<Frame>& frames, Lsn lsn) {
  return std::partition_point(frames.begin(), frames.end(),
                              [&](const Frame& frame) { return frame.GetEndLsn() <= lsn; });
}

}  // namespace

FrameLog::FrameLog(const LogSummary& checkpoint, std::atomic<int64_t>& pending_total_bytes)
    : pending_charge_(pending_total_bytes) {
  Reset(checkpoint);
}

Lsn FrameLog::GetFirstLsn() const { return pending_.empty() ? end_lsn_ : pending_.front().start_lsn; }

LogSummary FrameLog::Summarize(Lsn lsn, bool includes_slice_map) const {
  LogSummary summary{.end_lsn = lsn, .history = history_};
  while (!summary.history.empty() && summary.history.back().start_lsn >= lsn) summary.history.pop_back();
  auto configuration = std::prev(configurations_.end());
  while (configuration != configurations_.begin() && configuration->first > lsn) --configuration;
  std::tie(summary.configuration_lsn, summary.configuration) = *configuration;
  if (!HasSliceMapAt(lsn)) return summary;
  const auto slice_map =
      std::prev(std::ranges::upper_bound(slice_maps_, lsn, {}, &std::pair<Lsn, SliceMap>::first));
  summary.slice_map_lsn = slice_map->first;
  if (includes_slice_map) summary.slice_map = slice_map->second;
  return summary;
}

Lsn FrameLog::FindFrameBoundary(Lsn lsn) const {
  const auto next = FindFirstEndingAfter(pending_, lsn);
  return next == pending_.begin() ? 0 : std::prev(next)->GetEndLsn();
}

const Frame& FrameLog::Append(SharedBytes bytes) {
  const Frame& frame = pending_.emplace_back(Frame{end_lsn_, std::move(bytes), ++last_sequence_});
  pending_charge_.Add(frame.GetMemoryBytes());
  end_lsn_ = frame.GetEndLsn();
  IndexControlEntries(frame);
  return frame;
}

void FrameLog::IndexControlEntries(const Frame& frame) {
  FrameReader reader(frame.start_lsn, frame.bytes.view);
  for (LogEntry entry; reader.ReadEntry(entry);) {
    if (entry.kind == EntryKind::kMarker) {
      history_.push_back(*Decode<EpochStart>(entry.body));
    } else if (entry.kind == EntryKind::kConfiguration) {
      configurations_.emplace_back(entry.end_lsn, *Decode<Configuration>(entry.body));
    } else if (entry.kind == EntryKind::kSliceMap) {
      slice_maps_.emplace_back(entry.end_lsn, *Decode<SliceMap>(entry.body));
    }
  }
}

void FrameLog::MarkFlushed(uint64_t sequence, uint64_t batch_number) {
  if (flushed_count_ == pending_.size() || pending_[flushed_count_].sequence != sequence) return;
  Frame& frame = pending_[flushed_count_++];
  frame.batch_number = batch_number;
  flushed_lsn_ = frame.GetEndLsn();
}

void FrameLog::Truncate(Lsn end_lsn) {
  TUSKER_CHECK(!pending_.empty() && end_lsn >= pending_.front().start_lsn && end_lsn < end_lsn_);
  while (!pending_.empty() && pending_.back().start_lsn >= end_lsn) {
    pending_charge_.Add(-pending_.back().GetMemoryBytes());
    pending_.pop_back();
  }
  if (!pending_.empty()) {
    Frame& last = pending_.back();
    last.bytes.view = last.bytes.view.substr(0, end_lsn - last.start_lsn);
  }
  end_lsn_ = end_lsn;
  flushed_lsn_ = std::min(flushed_lsn_, end_lsn);
  flushed_count_ = std::min(flushed_count_, pending_.size());
  while (!history_.empty() && history_.back().start_lsn >= end_lsn) history_.pop_back();
  while (configurations_.size() > 1 && configurations_.back().first > end_lsn) configurations_.pop_back();
  while (!slice_maps_.empty() && slice_maps_.back().first > end_lsn) slice_maps_.pop_back();
}

bool FrameLog::AdvanceCheckpoint(const LogSummary& checkpoint, size_t max_count) {
  for (; !pending_.empty() && pending_.front().GetEndLsn() <= checkpoint.end_lsn; --max_count) {
    if (max_count == 0) return false;
    pending_charge_.Add(-pending_.front().GetMemoryBytes());
    pending_.pop_front();
    --flushed_count_;
  }
  if (!checkpoint.history.empty()) {
    const Lsn first_lsn = checkpoint.history.front().start_lsn;
    std::erase_if(history_, [&](const EpochStart& start) { return start.start_lsn < first_lsn; });
  }
  std::erase_if(configurations_,
                [&](const auto& entry) { return entry.first < checkpoint.configuration_lsn; });
  std::erase_if(slice_maps_, [&](const auto& entry) { return entry.first < checkpoint.slice_map_lsn; });
  return true;
}

void FrameLog::Reset(const LogSummary& checkpoint) {
  pending_.clear();
  pending_charge_.Add(-pending_charge_.GetBytes());
  flushed_count_ = 0;
  end_lsn_ = checkpoint.end_lsn;
  flushed_lsn_ = checkpoint.end_lsn;
  history_ = checkpoint.history;
  configurations_ = {{checkpoint.configuration_lsn, checkpoint.configuration}};
  slice_maps_.clear();
  if (checkpoint.slice_map.has_value())
    slice_maps_.emplace_back(checkpoint.slice_map_lsn, *checkpoint.slice_map);
}

std::vector<SharedBytes> FrameLog::Read(Lsn start_lsn, Lsn end_lsn, size_t max_bytes) const {
  std::vector<SharedBytes> parts;
  Lsn lsn = start_lsn;
  for (auto frame = FindFirstEndingAfter(pending_, start_lsn);
       frame != pending_.end() && lsn - start_lsn < max_bytes && lsn < end_lsn; ++frame) {
    // A long frame that this node fetched is passed on whole.
    parts.emplace_back(frame->bytes).view = frame->bytes.view.substr(lsn - frame->start_lsn, end_lsn - lsn);
    lsn += parts.back().view.size();
  }
  return parts;
}

}  // namespace tusker::storage
