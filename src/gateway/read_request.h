// Recognizes the requests that a replica may be able to answer. Does no I/O.
#pragma once

#include <optional>

#include "gateway/session_copy.h"

namespace tusker::gateway {

struct ReadRequest {
  std::string state;  // The entries of the session's copy that the request needs.
  // The message that gives the writer's unnamed statement the state that the request leaves. May be empty.
  std::string_view unnamed_statement_change;
  uint64_t shape_hash = 0;  // Equal for requests that differ only in their parameters and literals.
};

// Returns nothing unless `input` is exactly one request, which runs a statement and prepares no named one.
std::optional<ReadRequest> ParseReadRequest(std::string_view input, const SessionCopy& copy);
// Whether the first message of `input` replaces or removes the unnamed statement.
bool ReplacesUnnamedStatement(std::string_view input);

}  // namespace tusker::gateway
