// How a gateway on an application's host, which has no cluster key, gets a link (journal/round-trips.md).
//
// It logs in through a gateway of the cluster like any client, with kLinkRequestOption as its `options`. The
// compute answers with a LinkTicket in a ParameterStatus. The gateway then connects to the compute, sends
// kTicketPreamble and the ticket's id, and starts an rpc::Channel with the ticket's key. That link may open
// sessions only as the same user, and only for a while after the last such login.
//
// After a move, its password or its database's name may be outdated. So it logs in with kResumptionOption,
// and with the signature of a handed-over session as the password. That gives a ticket only while the session
// is detached, and the link opens no new session until a login with the real password has renewed the ticket.
#pragma once

#include "common/units.h"
#include "pgwire/link.h"

namespace tusker::pgwire {

// Each is followed by an encoded struct in base64.
inline constexpr std::string_view kLinkRequestOption = "--tusker-link=";
inline constexpr std::string_view kResumptionOption = "--tusker-resume=";  // With a ResumptionClaim.
inline constexpr char kLinkTicketParameter[] = "tusker_link_ticket";
// Neither a channel's hello nor a TLS record starts with this byte.
inline constexpr char kTicketPreamble = 'A';
inline constexpr size_t kTicketIdBytes = 16;

inline constexpr int64_t kTicketLifetimeNs = 30 * kSecond;
// Each ticket has its own block of session ids, above those of the cluster's gateways.
inline constexpr SessionId kTicketSessionIdCount = 1 << 17;
inline constexpr SessionId kMaxTicketCount = 1024;
inline constexpr SessionId kFirstTicketSessionId = (1U << 31) - kMaxTicketCount * kTicketSessionIdCount;
// The compute buffers a whole batch, so this bounds the memory that such a link can take.
inline constexpr size_t kMaxTicketBatchBytes = 1 * kMiB;

struct LinkRequest {
  std::string renewed_ticket_id;  // Of a link that is open. If the compute knows it, it returns that ticket.
  SessionId preferred_first_session_id = 0;  // So that sessions keep their ids in a move.
  TUSKER_FIELDS(renewed_ticket_id, preferred_first_session_id)
};

struct LinkTicket {
  std::string id;
  std::string key;
  std::string compute_address;
  uint64_t database_id = 0;
  SessionId first_session_id = 0;
  bool accepts_session_state = false;  // An older compute closes a link that sends a ResumeSession.
  TUSKER_FIELDS(id, key, compute_address, database_id, first_session_id, accepts_session_state)
};

// Returns OpenSession::handover_signature. A compute restores a session's image without checks, so it must
// not change on its way there.
std::string SignHandover(std::string_view cluster_key, uint64_t database_id, SessionId id,
                         const OpenSession& session);

}  // namespace tusker::pgwire
