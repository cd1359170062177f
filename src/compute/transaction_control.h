// Recognizes the requests that begin or end a transaction, and the others that cannot fail in PostgreSQL,
// without parsing.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/parser/lexer.h"
#include "sql/session/session.h"

namespace tusker::compute {

enum class ControlKind : uint8_t {
  kNone,
  kBegin,
  kEnd,  // COMMIT or ROLLBACK without AND CHAIN, or ROLLBACK TO.
  // SAVEPOINT, RELEASE, DEALLOCATE, CLOSE, UNLISTEN, SET LOCAL, SET TRANSACTION, a call of
  // pg_advisory_unlock, or several statements of any kind in this list. Drivers ignore their errors, or do
  // not recover from them.
  kCleanup,
  // Likewise, with a SET, set_config, RESET, DISCARD or DEALLOCATE ALL, and without BEGIN or COMMIT. Pools
  // prepare a connection for its next user with it, and keep the connection after an error.
  kReset,
};

// Ignores the letter case.
bool IsWord(sql::Token token, std::string_view word);

// What has arrived of the text that the Query, Parse or Bind `message` refers to. `session` must not be
// running on another thread.
std::string_view GetStatementText(const sql::Session& session, std::string_view message);

ControlKind ClassifyControlText(std::string_view text);

// Of the Query, Parse or Bind message at the start of `input`, if it is complete.
// `session` must not be running on another thread.
ControlKind GetControlKind(const sql::Session& session, std::string_view input);

// Likewise, by what has arrived of an incomplete message, although its rest may be ordinary work. Nothing if
// that is too little to tell.
std::optional<ControlKind> PredictControlKind(const sql::Session& session, std::string_view message);

// Of the statement or portal that the Describe or Execute `message` names.
std::string_view GetTargetText(const sql::Session& session, std::string_view message);

bool StartsWithRollbackTo(std::string_view text);
// False for an empty text, and for the statements with which a driver leaves a transaction or a savepoint.
bool StartsWithNewWork(std::string_view text);

// The SAVEPOINT, RELEASE and ROLLBACK TO statements with which a text begins. The text may be incomplete.
struct SavepointPrefix {
  std::string_view text;  // Up to the last one's semicolon.
  std::string name;       // Of the last SAVEPOINT, also one without a semicolon. Empty if there is none.
};
SavepointPrefix FindSavepointPrefix(std::string_view text);

// Whether `input` starts with a complete request that only runs a BEGIN, and that needs output of its own. If
// that were discarded, no later request would report its failed block, or its named statement would be lost.
bool StartsWithSeparateBegin(const sql::Session& session, std::string_view input);

// The first statement of the Query message at the start of `input`, if that is a BEGIN. The
// message may be incomplete.
std::string_view FindLeadingBegin(std::string_view input);

}  // namespace tusker::compute
