// Frames of the writer's stream that a node cannot append yet, because of a gap before them or a lack of
// memory.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/fault_injection.h"
#include "storage/log/shared_bytes.h"
#include "storage/scheduling/memory_charge.h"
#include "storage_protocol/log_format.h"

namespace tusker::storage {

class EarlyFrames {
 public:
  explicit EarlyFrames(std::atomic<int64_t>& total_bytes) : charge_(total_bytes) {}

  bool IsEmpty() const { return frames_.empty(); }
  Lsn GetFirstLsn() const { return frames_.begin()->first; }

  const SharedBytes& GetFirstFrame() const { return frames_.begin()->second; }
  Lsn GetFirstEndLsn() const { return GetFirstLsn() + GetFirstFrame().view.size(); }

  // `frame` must not be empty.
  void Add(Lsn start_lsn, SharedBytes frame) {
    SharedBytes& stored = frames_[start_lsn];
    if (stored.view.size() >= frame.view.size()) return;
    charge_.Add(GetMemoryBytes(frame) - GetMemoryBytes(stored));
    stored = std::move(frame);
  }

  SharedBytes TakeFirst() { return Take(frames_.begin()); }
  void DropLast() { Take(std::prev(frames_.end())); }

  // Takes the first frame, which must not start after `lsn`, and returns its part from `lsn` on, if any.
  SharedBytes TakeFirstFrom(Lsn lsn) {
    const size_t overlap_bytes = lsn - GetFirstLsn();
    SharedBytes frame = TakeFirst();
    if (overlap_bytes == 0) return frame;
    if (overlap_bytes >= frame.view.size()) return {};
    CountRarePath("overlapping_frame_trimmed");
    const std::string_view part = frame.view.substr(overlap_bytes);
    return IsWellFormedFrame(lsn, part) ? SharedBytes::Take(std::string(part)) : SharedBytes();
  }

  void Clear() {
    frames_.clear();
    charge_.Add(-charge_.GetBytes());
  }

 private:
  static constexpr int64_t kEntryBytes = 64;

  static int64_t GetMemoryBytes(const SharedBytes& frame) {
    return frame.owner != nullptr ? std::ssize(*frame.owner) + kEntryBytes : 0;
  }

  SharedBytes Take(absl::btree_map<Lsn, SharedBytes>::iterator position) {
    SharedBytes frame = std::move(position->second);
    frames_.erase(position);
    charge_.Add(-GetMemoryBytes(frame));
    return frame;
  }

  MemoryCharge charge_;
  absl::btree_map<Lsn, SharedBytes> frames_;  // By start LSN. They may overlap.
};

}  // namespace tusker::storage
