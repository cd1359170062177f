#include "pgwire/link_ticket.h"

#include <fmt/core.h>

#include "common/crypto.h"

namespace tusker::pgwire {

std::string SignHandover(std::string_view cluster_key, uint64_t database_id, SessionId id,
                         const OpenSession& session) {
  // The block of ids may change in the move.
  const std::string key =
      ComputeHmacSha256(cluster_key, fmt::format("handover {} {}", database_id, id % kTicketSessionIdCount));
  return ComputeHmacSha256(key, ComputeSha256(session.session_image) + session.pending_input);
}

}  // namespace tusker::pgwire
