// The log of a volume is a sequence of entries, and an LSN is a byte offset into it:
//
//   uint32 kind << 28 | body length, body
//
// A frame is a run of whole entries. Two logs that have the same epoch at an LSN are equal up to it.
#pragma once

#include <string_view>
#include <vector>

#include "storage_protocol/slice_map.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

enum class EntryKind : uint8_t {
  kRedo = 1,           // One mini-transaction.
  kMarker = 2,         // An EpochStart. The first entry that each writer appends.
  kConfiguration = 3,  // A Configuration.
  kSliceMap = 4,       // A SliceMap.
  kSkip = 15,          // Only in a slice frame. It has no body, and advances the LSN by its length.
};

inline constexpr size_t kEntryHeaderBytes = 4;
inline constexpr int kEntryKindShift = 28;

inline uint32_t MakeEntryHeader(EntryKind kind, size_t body_bytes) {
  return static_cast<uint32_t>(kind) << kEntryKindShift | static_cast<uint32_t>(body_bytes);
}

struct LogEntry {
  EntryKind kind = EntryKind::kRedo;
  std::string_view body;
  Lsn start_lsn = 0;
  Lsn end_lsn = 0;
};

// Iterates over untrusted bytes.
class FrameReader {
 public:
  FrameReader(Lsn start_lsn, std::string_view frame) : reader_(frame), lsn_(start_lsn) {}

  // Returns false at the end and on malformed input; IsValid tells which.
  bool ReadEntry(LogEntry& entry);
  bool IsValid() const { return reader_.IsValid(); }
  // The end of the last entry read.
  Lsn GetLsn() const { return lsn_; }

 private:
  ByteReader reader_;
  Lsn lsn_;
};

// True if `frame` consists of whole entries whose bodies parse, and no marker has an unknown redo version.
bool IsWellFormedFrame(Lsn start_lsn, std::string_view frame);

// An opening under an operator's lowered assumption, which may have abandoned committed log.
struct ForcedOpening {
  Epoch epoch;
  Lsn start_lsn = 0;
  Epoch previous_epoch;  // Of the log entry that ends at `start_lsn`.
  TUSKER_FIELDS(epoch, start_lsn, previous_epoch)
};

struct EpochStart {
  Epoch epoch;
  Lsn start_lsn = 0;          // Of the marker.
  int64_t lease_ns = 0;       // The duration of this writer's read leases.
  uint32_t redo_version = 0;  // The highest that this writer may emit.
  // In log order. Each marker repeats them, so that they outlast the pruning of the history.
  std::vector<ForcedOpening> forced_openings;
  TUSKER_FIELDS(epoch, start_lsn, lease_ns, redo_version, forced_openings)
};

// In log order. An entry may be pruned from the front once its successor's marker has committed.
using History = std::vector<EpochStart>;

// The highest that a writer in `history` may have emitted.
uint32_t FindRedoVersion(const History& history);

// The epoch of the log entry that ends at `lsn`, or the zero epoch if `history` starts later.
Epoch GetEpochAt(const History& history, Lsn lsn);

// The LSN up to which a log (`history`, `end_lsn`) is known to equal the log of `other_history`, whose last
// epoch has no end yet.
Lsn FindCommonPrefix(const History& history, Lsn end_lsn, const History& other_history);

std::vector<ForcedOpening> ListForcedOpenings(const History& history);
// Keeps the list short by merging its oldest entries, which can only make more logs count as abandoned.
void AddForcedOpening(std::vector<ForcedOpening>& openings, const ForcedOpening& opening);

// True if the later log of `other_history` does not continue a log (`history`) that is committed through
// `commit_point`.
bool HasDiverged(const History& history, Lsn commit_point, const History& other_history);

struct Configuration {
  std::vector<Member> members;
  // Not empty in a JOINT configuration, which needs a quorum in both sets.
  std::vector<Member> next_members;
  // Members that missed the volume's creation, and have not been admitted since.
  std::vector<std::string> absent_names;
  TUSKER_FIELDS(members, next_members, absent_names)

  bool IsJoint() const { return !next_members.empty(); }
  // Of both sets, without duplicates.
  std::vector<Member> GetAllMembers() const;
};

// What follows from the entries of a log up to `end_lsn`.
struct LogSummary {
  Lsn end_lsn = 0;
  History history;
  Configuration configuration;
  Lsn configuration_lsn = 0;  // The end of its entry, or zero for the volume's first configuration.
  std::optional<SliceMap> slice_map;
  Lsn slice_map_lsn = 0;  // The end of its entry, or zero.
  TUSKER_FIELDS(end_lsn, history, configuration, configuration_lsn, slice_map, slice_map_lsn)

  Epoch GetLastEpoch() const { return GetEpochAt(history, end_lsn); }
  bool IsNewerThan(const LogSummary& other) const {
    return std::pair(GetLastEpoch(), end_lsn) > std::pair(other.GetLastEpoch(), other.end_lsn);
  }
  bool HasValidSliceMap() const {
    return slice_map.has_value() && ValidateSliceMap(*slice_map).ok() && !configuration.members.empty();
  }
};

}  // namespace tusker::storage
