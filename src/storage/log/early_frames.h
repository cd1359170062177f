// Frames of the writer's stream that a node cannot append yet, because of a gap before them or a lack of
// memory.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/fault_injection.h"
#include "storage/scheduling/memory_charge.h"
#include "storage_protocol/log_format.h"

namespace tusker::storage {

class EarlyFrames {
 public:
  explicit EarlyFrames(std::atomic<int64_t>& total_bytes) : charge_(total_bytes) {}

  bool IsEmpty() const { return frames_.empty(); }
  Lsn GetFirstLsn() const { return frames_.begin()->first; }

  Lsn GetFirstEndLsn() const { return GetFirstLsn() + frames_.begin()->second.size(); }

  void Add(Lsn start_lsn, std::string_view frame) {
    std::string& stored = frames_[start_lsn];
    if (stored.size() >= frame.size()) return;
    charge_.Add(static_cast<int64_t>(frame.size() - stored.size()) + (stored.empty() ? kEntryBytes : 0));
    stored = frame;
  }

  std::string TakeFirst() { return Take(frames_.begin()); }
  void DropLast() { Take(std::prev(frames_.end())); }

  // Takes the first frame, which must not start after `lsn`, and returns its part from `lsn` on, if any.
  std::string TakeFirstFrom(Lsn lsn) {
    const size_t overlap_bytes = lsn - GetFirstLsn();
    std::string frame = TakeFirst();
    if (overlap_bytes == 0) return frame;
    if (overlap_bytes >= frame.size()) return {};
    CountRarePath("overlapping_frame_trimmed");
    frame.erase(0, overlap_bytes);
    return IsWellFormedFrame(lsn, frame) ? frame : std::string();
  }

  void Clear() {
    frames_.clear();
    charge_.Add(-charge_.GetBytes());
  }

 private:
  static constexpr int64_t kEntryBytes = 64;

  std::string Take(absl::btree_map<Lsn, std::string>::iterator position) {
    std::string frame = std::move(position->second);
    frames_.erase(position);
    charge_.Add(-static_cast<int64_t>(frame.size()) - kEntryBytes);
    return frame;
  }

  MemoryCharge charge_;
  absl::btree_map<Lsn, std::string> frames_;  // By start LSN. They may overlap.
};

}  // namespace tusker::storage
