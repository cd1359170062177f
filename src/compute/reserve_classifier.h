// Recognizes the requests that may use Lane::kReserved. They cannot wait for a lock, so waiters never occupy
// it.
#pragma once

#include <cstdint>
#include <string_view>

#include "sql/session/session.h"

namespace tusker::compute {

enum class ReserveKind : uint8_t {
  kNone,
  kStandalone,      // SET, RESET, SHOW, or a SELECT that reads only pg_ relations. Outside a transaction.
  kAdministration,  // Such a SELECT that lists or signals sessions. It may also begin or continue a block.
};

// kNone unless all of `input` is one request, after any BEGIN that the gateway has answered. `session` must
// not be running on another thread.
ReserveKind ClassifyReserveRequest(const sql::Session& session, std::string_view input);

}  // namespace tusker::compute
