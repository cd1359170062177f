// Carries an idle session's cursors WITH HOLD through a move, as records of its file (session_file.h).
#pragma once

#include <cstdint>

#include "buffer/record_file.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

// The sessions are paused while their cursors are written, so a session with more postpones the move.
inline constexpr int64_t kMaxMovedCursorBytes = int64_t{64} << 20;

// These three take a session outside a transaction.
bool CanWriteCursors(const SessionData& session);
uint32_t CountCursors(const SessionData& session);
// Each cursor is a record, the records with its rows, and an empty record.
void WriteCursors(const SessionData& session, buffer::RecordFileWriter& file);

// Reads one cursor up to its empty record, which it leaves to SkipCursor if it throws.
void ReadCursor(ActiveSession& session, buffer::RecordFileReader& file);
void SkipCursor(buffer::RecordFileReader& file);

}  // namespace tusker::sql
