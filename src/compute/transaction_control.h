// Recognizes the requests that begin or end a transaction, without parsing or allocating.
#pragma once

#include <cstdint>
#include <string_view>

#include "sql/parser/lexer.h"
#include "sql/session/session.h"

namespace tusker::compute {

enum class ControlKind : uint8_t {
  kNone,
  kBegin,
  kEnd,  // COMMIT or ROLLBACK without AND CHAIN, or ROLLBACK TO.
};

// Ignores the letter case.
bool IsWord(sql::Token token, std::string_view word);

// What has arrived of the text that the Query, Parse or Bind `message` refers to. `session` must not be
// running on another thread.
std::string_view GetStatementText(const sql::Session& session, std::string_view message);

// Of the Query, Parse or Bind message at the start of `input`, if it is complete and has one statement.
// `session` must not be running on another thread.
ControlKind GetControlKind(const sql::Session& session, std::string_view input);

// Of the statement or portal that the Describe or Execute `message` names.
ControlKind GetTargetControlKind(const sql::Session& session, std::string_view message);

// The first statement of the Query message at the start of `input`, if that is a BEGIN. The
// message may be incomplete.
std::string_view FindLeadingBegin(std::string_view input);

}  // namespace tusker::compute
