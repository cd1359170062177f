#include "storage_protocol/log_format.h"

#include <algorithm>

#include "page/redo.h"

namespace tusker::storage {
namespace {

constexpr size_t kMaxForcedOpeningCount = 16;

bool IsWellFormedEntry(const LogEntry& entry) {
  switch (entry.kind) {
    case EntryKind::kRedo: {
      page::RedoReader reader(entry.body);
      for (page::RedoRecord record; reader.ReadRecord(record);) {
      }
      return reader.IsValid();
    }
    case EntryKind::kMarker: {
      const auto marker = Decode<EpochStart>(entry.body);
      return marker.has_value() && marker->start_lsn == entry.start_lsn &&
             marker->redo_version <= page::kRedoVersion;
    }
    case EntryKind::kConfiguration:
      return Decode<Configuration>(entry.body).has_value();
    case EntryKind::kSliceMap: {
      const auto map = Decode<SliceMap>(entry.body);
      return map.has_value() && ValidateSliceMap(*map).ok();
    }
    case EntryKind::kSkip:
      break;
  }
  return false;
}

}  // namespace

bool FrameReader::ReadEntry(LogEntry& entry) {
  if (reader_.IsAtEnd()) return false;
  const auto header = reader_.Read<uint32_t>();
  entry.kind = static_cast<EntryKind>(header >> kEntryKindShift);
  const uint32_t length = header & ((1U << kEntryKindShift) - 1);
  const bool is_skip = entry.kind == EntryKind::kSkip;
  entry.body = reader_.ReadBytes(is_skip ? 0 : length);
  entry.start_lsn = lsn_;
  lsn_ += is_skip ? length : kEntryHeaderBytes + entry.body.size();
  entry.end_lsn = lsn_;
  return reader_.IsValid();
}

bool IsWellFormedFrame(Lsn start_lsn, std::string_view frame) {
  if (start_lsn + frame.size() < start_lsn) return false;
  FrameReader reader(start_lsn, frame);
  for (LogEntry entry; reader.ReadEntry(entry);) {
    if (!IsWellFormedEntry(entry)) return false;
  }
  return reader.IsValid();
}

uint32_t FindRedoVersion(const History& history) {
  uint32_t redo_version = 0;
  for (const EpochStart& start : history) redo_version = std::max(redo_version, start.redo_version);
  return redo_version;
}

Epoch GetEpochAt(const History& history, Lsn lsn) {
  for (auto start = history.rbegin(); start != history.rend(); ++start) {
    if (start->start_lsn < lsn) return start->epoch;
  }
  return {};
}

Lsn FindCommonPrefix(const History& history, Lsn end_lsn, const History& other_history) {
  for (auto start = history.rbegin(); start != history.rend(); ++start) {
    if (start->start_lsn >= end_lsn) continue;
    auto other = std::find_if(other_history.begin(), other_history.end(),
                              [&](const EpochStart& candidate) { return candidate.epoch == start->epoch; });
    if (other != other_history.end()) {
      return ++other == other_history.end() ? end_lsn : std::min(end_lsn, other->start_lsn);
    }
    end_lsn = start->start_lsn;
  }
  return 0;
}

std::vector<ForcedOpening> ListForcedOpenings(const History& history) {
  // A writer of an earlier release does not repeat them.
  for (auto start = history.rbegin(); start != history.rend(); ++start) {
    if (!start->forced_openings.empty()) return start->forced_openings;
  }
  return {};
}

void AddForcedOpening(std::vector<ForcedOpening>& openings, const ForcedOpening& opening) {
  openings.push_back(opening);
  if (openings.size() <= kMaxForcedOpeningCount) return;
  openings[0].epoch = openings[1].epoch;
  openings.erase(openings.begin() + 1);
}

bool HasDiverged(const History& history, Lsn commit_point, const History& other_history) {
  const Epoch epoch = GetEpochAt(history, commit_point);
  if (epoch == Epoch() || other_history.empty() || other_history.back().epoch <= epoch) return false;
  if (commit_point > other_history.front().start_lsn) return GetEpochAt(other_history, commit_point) != epoch;
  // That part of the history is pruned. Any other opening adopts all that has committed.
  return std::ranges::any_of(ListForcedOpenings(other_history), [&](const ForcedOpening& forced) {
    return forced.epoch > epoch &&
           std::pair(epoch, commit_point) > std::pair(forced.previous_epoch, forced.start_lsn);
  });
}

std::vector<Member> Configuration::GetAllMembers() const {
  std::vector<Member> all_members = members;
  for (const Member& member : next_members) {
    if (FindMember(members, member.name) == nullptr) all_members.push_back(member);
  }
  return all_members;
}

}  // namespace tusker::storage
