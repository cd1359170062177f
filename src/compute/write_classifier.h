// Tells from its text whether a request writes, so that it need not queue for the error of a lost quorum.
#pragma once

#include <cstdint>
#include <string_view>

#include "sql/session/session.h"

namespace tusker::compute {

enum class WriteKind : uint8_t {
  kNone,
  kPossible,  // A utility statement, or a query that locks rows or may call a routine.
  kCertain,   // INSERT, UPDATE or DELETE, also in a WITH clause.
};

// Of the first statement other than BEGIN that the messages in `input` run. The last message may be
// incomplete. `session` must not be running on another thread.
WriteKind ClassifyWrite(const sql::Session& session, std::string_view input);

}  // namespace tusker::compute
