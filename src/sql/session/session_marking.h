// What a session records in transaction::SessionMarks before a commit (journal/session-marks.md).
#pragma once

#include "sql/session/session_data.h"

namespace tusker::sql {

// Before a commit that saves work. Records the values of currval that the work may contain, unless the
// gateway has them. Parks, and throws like a write.
void MarkSequenceValues(SessionData& session);

}  // namespace tusker::sql
