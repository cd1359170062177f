#include "storage_protocol/slice_frame.h"

#include <algorithm>
#include <array>
#include <bitset>

#include "common/checksum.h"
#include "page/redo.h"

namespace tusker::storage {
namespace {

class SliceFrameBuilder {
 public:
  explicit SliceFrameBuilder(Lsn start_lsn) : lsn_(start_lsn) {}

  bool NeedsEntry(const LogEntry& entry) const { return entry.start_lsn >= lsn_; }
  bool HasPendingRecords() const { return !records_.empty(); }
  void AddRecord(std::string_view record) { records_ += record; }

  void FinishEntry(Lsn end_lsn) {
    SkipTo(end_lsn - kEntryHeaderBytes - records_.size());
    Append<uint32_t>(frame_, MakeEntryHeader(EntryKind::kRedo, records_.size()));
    frame_ += records_;
    records_.clear();
    lsn_ = end_lsn;
  }

  std::string FinishFrame(Lsn end_lsn) {
    SkipTo(end_lsn);
    return std::move(frame_);
  }

 private:
  void SkipTo(Lsn lsn) {
    if (lsn > lsn_) Append<uint32_t>(frame_, MakeEntryHeader(EntryKind::kSkip, lsn - lsn_));
  }

  Lsn lsn_;
  std::string frame_;
  std::string records_;
};

uint32_t ComputeFramesChecksum(const FetchSliceLogReply& reply) {
  uint64_t checksum = reply.end_lsn;
  for (const std::string& frame : reply.frames) checksum = ComputeChecksum(frame, checksum);
  return ComputeChecksum(Encode(reply.markers), checksum);
}

bool IsValidSliceFrame(std::string_view frame, const SlicePosition& position, uint32_t slice_count,
                       Lsn end_lsn) {
  FrameReader reader(position.lsn, frame);
  for (LogEntry entry; reader.ReadEntry(entry);) {
    page::RedoReader redo_reader(entry.body);
    for (page::RedoRecord record; redo_reader.ReadRecord(record);) {
      if (GetSliceIndex(record.page_id, slice_count) != position.slice_index) return false;
    }
    if (!redo_reader.IsValid() || (entry.kind != EntryKind::kRedo && entry.kind != EntryKind::kSkip))
      return false;
  }
  return reader.IsValid() && reader.GetLsn() == std::max(position.lsn, end_lsn);
}

}  // namespace

bool IsValidSliceLogRequest(const FetchSliceLogRequest& request) {
  if (request.slice_count == 0 || request.slice_count > kMaxSliceCount) return false;
  std::bitset<kMaxSliceCount> slices;
  for (const SlicePosition& position : request.positions) {
    if (position.slice_index < request.slice_count) slices.set(position.slice_index);
  }
  return slices.count() == request.positions.size();
}

Lsn GetStartLsn(const FetchSliceLogRequest& request) {
  if (request.positions.empty()) return request.known_end_lsn;
  return std::ranges::min(request.positions, {}, &SlicePosition::lsn).lsn;
}

void BuildSliceFrames(const FetchSliceLogRequest& request, const std::vector<std::string_view>& log,
                      FetchSliceLogReply& reply) {
  std::array<std::optional<SliceFrameBuilder>, kMaxSliceCount> builders;
  for (const SlicePosition& position : request.positions)
    builders[position.slice_index].emplace(position.lsn);
  std::vector<SliceFrameBuilder*> pending_builders;
  reply.end_lsn = GetStartLsn(request);
  for (const std::string_view part : log) {
    FrameReader reader(std::exchange(reply.end_lsn, reply.end_lsn + part.size()), part);
    for (LogEntry entry; reader.ReadEntry(entry);) {
      if (entry.kind == EntryKind::kMarker)
        reply.markers.push_back(Decode<EpochStart>(entry.body).value_or(EpochStart()));
      if (entry.kind != EntryKind::kRedo) continue;
      page::RedoReader redo_reader(entry.body);
      std::string_view remaining = entry.body;
      for (page::RedoRecord record; redo_reader.ReadRecord(record); remaining = redo_reader.GetRemaining()) {
        std::optional<SliceFrameBuilder>& builder =
            builders[GetSliceIndex(record.page_id, request.slice_count)];
        if (!builder.has_value() || !builder->NeedsEntry(entry)) continue;
        if (!builder->HasPendingRecords()) pending_builders.push_back(&*builder);
        builder->AddRecord(remaining.substr(0, remaining.size() - redo_reader.GetRemaining().size()));
      }
      for (SliceFrameBuilder* builder : pending_builders) builder->FinishEntry(entry.end_lsn);
      pending_builders.clear();
    }
  }
  for (const SlicePosition& position : request.positions)
    reply.frames.push_back(builders[position.slice_index]->FinishFrame(reply.end_lsn));
  reply.checksum = ComputeFramesChecksum(reply);
}

bool VerifySliceFrames(const FetchSliceLogRequest& request, const FetchSliceLogReply& reply) {
  if (reply.frames.size() != request.positions.size()) return false;
  for (size_t index = 0; index < reply.frames.size(); ++index) {
    if (!IsValidSliceFrame(reply.frames[index], request.positions[index], request.slice_count, reply.end_lsn))
      return false;
  }
  return reply.checksum == ComputeFramesChecksum(reply);
}

}  // namespace tusker::storage
