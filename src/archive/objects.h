// The objects of one volume. Their names hold all that a listing needs to plan a restore.
#pragma once

#include <optional>

#include "common/units.h"
#include "storage_protocol/archiving.h"
#include "storage_protocol/log_format.h"

namespace tusker::archive {

using storage::Lsn;

// A writer's clock that is further ahead causes a ClockMarker.
inline constexpr int64_t kMaxClockSkewUs = 5 * kSecond / kMicrosecond;

// The end of a log entry, with the epoch of its writer. Later entries compare higher.
struct Position {
  uint64_t generation = 0;
  uint64_t counter = 0;
  Lsn lsn = 0;

  auto operator<=>(const Position&) const = default;
};

Position GetPosition(const storage::History& history, Lsn lsn);
// True if the log of `history` does not continue the committed log that ends at `position`.
bool IsAbandoned(const Position& position, storage::History history);

// Of the names of ClockMarker and TimingMarker.
inline constexpr char kClockMarkerPrefix[] = "clock-";

// Is empty, and precedes the log object that ends at `end`. It shows that the writer's clock differed from
// the controller's, or that one of the object's commits has a lower time than the commit before it.
struct TimingMarker {
  Position end;
  int64_t min_commit_time_us = 0;  // Without a commit: what the writer's clock showed when the log began.
  storage::ClockSkew skew;

  std::string FormatName() const;
  static std::optional<TimingMarker> ParseName(const std::string& name);
};

// Contains whole, committed log entries.
struct LogObject {
  static constexpr uint32_t kHasClockMarker = 1;
  static constexpr uint32_t kHasTimingMarker = 2;

  Position start;
  Position end;
  int64_t max_commit_time_us = 0;  // Zero if no transaction commits in it.
  uint64_t nonce = 0;
  std::optional<int64_t> marker_time_us;  // Of its ClockMarker. Not part of the name, nor are the next two.
  std::optional<TimingMarker> timing;
  bool lacks_marker = false;  // Its flags name a marker that the listing did not have.

  // The nonce tells which markers precede the object, because a listing can miss one. It also has 16 bits
  // of the id of the object's key, so that a listing shows a change of keys.
  static uint64_t MakeNonce(uint32_t marker_flags, uint32_t random_bits, uint32_t key_id = 0);
  // False for an object of 0.2.0 or earlier.
  bool IsTaggedWithKey(uint32_t key_id) const;
  // Absent for an object of 0.2.0 or earlier.
  std::optional<uint32_t> GetMarkerFlags() const;
  // A time by which all of its transactions had committed, or zero without any.
  int64_t GetEndTimeUs() const { return marker_time_us.value_or(max_commit_time_us); }
  std::string FormatName() const;
  static std::optional<LogObject> ParseName(const std::string& name);
};

// Contains a Manifest. With the log from `start` through at least `min_end_lsn`, it yields a volume.
struct ImageObject {
  Position start;
  Lsn min_end_lsn = 0;
  int64_t time_us = 0;  // When its last page had been read.
  uint64_t nonce = 0;

  std::string FormatName() const;
  static std::optional<ImageObject> ParseName(const std::string& name);
};

// Contains a storage::FetchPagesReply with pages of one leaf of the page map.
struct PagesObject {
  Position start;  // This and `nonce` are those of the image that wrote it.
  uint64_t nonce = 0;
  uint32_t leaf_index = 0;

  std::string FormatName() const;
  static std::optional<PagesObject> ParseName(const std::string& name);
};

// Is empty. It shows that the volume committed its log through `end`, even if the objects of that log are
// lost.
struct EndMarker {
  Position end;
  uint64_t nonce = 0;

  std::string FormatName() const;
  static std::optional<EndMarker> ParseName(const std::string& name);
};

// Is empty. It shows that the archiver skipped the log after `start`, so that later log is of no use until an
// image follows. Without it, such log means that objects have been lost.
struct GapMarker {
  Position start;
  uint64_t nonce = 0;

  std::string FormatName() const;
  static std::optional<GapMarker> ParseName(const std::string& name);
};

// Is empty. It shows that a forced recovery cut the volume's log before `end`, so that an archive without a
// later image ends in commits that the volume does not have.
struct AbandonmentMarker {
  Position end;
  uint64_t nonce = 0;

  std::string FormatName() const;
  static std::optional<AbandonmentMarker> ParseName(const std::string& name);
};

// Is empty. The controller writes it before a purge: no commit through `time_us` lies beyond `end`.
struct PurgeMarker {
  Position end;
  int64_t time_us = 0;

  std::string FormatName() const;
  static std::optional<PurgeMarker> ParseName(const std::string& name);
};

// Is empty, and precedes the log object that ends at `end`. It shows that the writer's clock was ahead: that
// log had been committed by `time_us` on the clocks of both the archiver and the controller.
struct ClockMarker {
  Position end;
  int64_t time_us = 0;

  std::string FormatName() const;
  static std::optional<ClockMarker> ParseName(const std::string& name);
};

// Is empty. It exists from the request of a forced recovery until the archive shows what that has abandoned.
struct RecoveryMarker {
  static constexpr char kPrefix[] = "recovery-";

  uint64_t nonce = 0;

  std::string FormatName() const;
  static std::optional<RecoveryMarker> ParseName(const std::string& name);
};

// Is empty. It shows that an object had a wrong checksum when it was read back.
struct DamageMarker {
  std::string object_name;

  std::string FormatName() const;
  static std::optional<DamageMarker> ParseName(const std::string& name);
};

// Is empty. In an archive that is no longer written, it shows that the log and pages objects whose names have
// `names_hash` are encrypted with the key `key_id`.
struct KeyMarker {
  uint64_t key_id = 0;
  uint64_t names_hash = 0;

  std::string FormatName() const;
  static std::optional<KeyMarker> ParseName(const std::string& name);
};

struct Manifest {
  uint64_t lineage_id = 0;
  uint32_t redo_version = 0;
  // Of PagesObjects: those of the previous image, unless this one is full, and then its own. Later ones win.
  std::vector<std::string> object_names;
  uint64_t page_count = 0;    // In all of them.
  uint64_t stored_bytes = 0;  // An estimate of the volume's size.
  uint32_t key_id = 0;        // Of all of them.
  TUSKER_FIELDS(lineage_id, redo_version, object_names, page_count, stored_bytes, key_id)
};

// The writer's wall-clock time, if `entry` commits a transaction or announces the change of a sequence.
std::optional<int64_t> ParseCommitTimeUs(const storage::LogEntry& entry);

}  // namespace tusker::archive
