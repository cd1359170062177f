// DECLARE, FETCH, MOVE and CLOSE. A cursor is a named portal. It streams from its query, and keeps the rows
// that it has read only if it was declared SCROLL. A cursor WITH HOLD stores all of its rows when it is
// declared.
#pragma once

#include "sql/session/active_session.h"

namespace tusker::sql {

// `portal` is the one that runs the statement.
void DeclareCursor(ActiveSession& session, Portal& portal);
void StartFetch(ActiveSession& session, Portal& portal);
// An empty name closes all of them.
void CloseCursor(ActiveSession& session, std::string_view name);

// Before the commit of a block: runs the rest of the queries of its WITH HOLD cursors.
void FinishHoldableCursors(ActiveSession& session);
// For a rerun of the first FETCH: the cursor's query starts again.
void ReopenCursor(ActiveSession& session, Portal& cursor);
// Call it before the client gets rows of the cursor, whose statement is current if it is open.
void ForbidCursorRerun(Portal& cursor);
// Throws 34000 if there is no such cursor.
Portal& GetCursor(ActiveSession& session, std::string_view name);
// Returns the cursor that a FETCH reads, ready to produce rows.
Portal& ResumeFetchedCursor(ActiveSession& session, Portal& fetch);
// Returns the next row of a FETCH, or null at its end.
const Value* FetchRow(Portal& fetch, Portal& cursor);
// For a FETCH that has read all its rows: a later Execute reads only `fetch.stored_rows`, if any.
void DetachFetch(Portal& fetch);

// Whether `portal` is a query that Bind has made, and that has not started.
bool IsUnstartedQuery(const Portal& portal);
// Locks the tables of such a portal, which is session.running_portal. Unless the query writes, also takes its
// snapshot, so that it shows no later change.
void OpenBoundQuery(ActiveSession& session, Portal& portal);

// Call it before a client's cursor or named portal is created. Parks and throws like
// Accountant::WaitForSessionState.
void WaitForCursorMemory(const ActiveSession& session, bool is_holdable);

}  // namespace tusker::sql
