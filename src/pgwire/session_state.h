// The copy of a session's state with which its gateway continues it after a crash of its compute
// (journal/session-resumption.md).
//
// The payload of a kSessionState record is a sequence of StateChanges. It precedes the kData record whose
// replies report those changes, and takes effect with it. The gateway interprets only the keys.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/units.h"

namespace tusker::pgwire {

// A session with more state, or more unanswered input, ends with its compute.
inline constexpr size_t kMaxSessionStateBytes = 1 * kMiB;
inline constexpr size_t kMaxUnansweredBytes = 16 * kKiB;
// A gateway keeps this much of an unanswered Bind's body: enough for its two names, and for all of one
// without parameters.
inline constexpr size_t kMaxUnansweredBindBytes = 160;

// The value of the unnamed kSettings entry contains this if the session has a temporary schema.
inline constexpr std::string_view kTemporarySchemaMarker = "pg_temp_";

// The first byte of a key.
enum class StateKind : char {
  kReset = 'R',  // Removes every entry. The whole state follows.
  // The copy is incomplete until the next kReset. A value is the FATAL message of a terminated session.
  kDiscard = 'X',
  kSettings = 'S',
  kStatement = 'N',  // The rest of the key is the statement's name.
  kSequenceValues = 'V',
  // These two last only until the next kData record, so the compute repeats them while they apply. A
  // kTransaction also ends the earlier ones of its record.
  kTransaction = 'T',
  kUnresumable = 'U',
};

struct StateChange {
  std::string_view key;    // Not empty.
  std::string_view value;  // Empty: removes the entry.

  StateKind GetKind() const { return static_cast<StateKind>(key[0]); }
  std::string_view GetName() const { return key.substr(1); }
};

inline void AppendStateChange(std::string& changes, StateKind kind, std::string_view value = {},
                              std::string_view name = {}) {
  AppendVarint(changes, 1 + name.size());
  changes.append(1, static_cast<char>(kind)).append(name);
  AppendLengthPrefixed(changes, value);
}

// Makes `changes` also stand for a later reply, which would have been sent with `later_changes`.
inline void MergeStateChanges(std::string& changes, std::string_view later_changes) {
  if (!changes.empty()) AppendStateChange(changes, StateKind::kTransaction);
  changes.append(later_changes);
}

// Returns nothing at the end of `changes`, or if they are malformed, which also invalidates the reader.
inline std::optional<StateChange> ReadStateChange(ByteReader& changes) {
  if (changes.IsAtEnd()) return std::nullopt;
  const StateChange change{changes.ReadLengthPrefixed(), changes.ReadLengthPrefixed()};
  if (change.key.empty()) changes.Invalidate();
  return changes.IsValid() ? std::optional(change) : std::nullopt;
}

// The `pending_input` of an OpenSession whose `session_image` is only kSessionTokenPrefix. A compute that
// does not know this struct takes that for an unknown token, and ends the session.
struct ResumeSession {
  uint64_t lost_compute_id = 0;  // See RecordKind::kSessionState.
  std::string_view state;        // One StateChange for each entry.
  // The client's messages that have no reply. The parameters of a Bind may be truncated.
  std::string_view unanswered_input;
  bool has_request_failed = false;  // The client has the error of the first request, and no ReadyForQuery.
  std::string_view database_name;   // At the login.
  // With `has_request_failed`: the messages from the failed one on that precede `unanswered_input`. Nothing
  // if they were too long, and from a gateway of release 0.2.0.
  std::optional<std::string_view> skipped_input;
  // Of a CopyHandover. The compute still has that session if the move was called off.
  std::string_view handover_token;
  TUSKER_FIELDS(lost_compute_id, state, unanswered_input, has_request_failed, database_name, skipped_input,
                handover_token)
};

}  // namespace tusker::pgwire
