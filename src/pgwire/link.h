// The link between a gateway and a compute: an rpc::Channel that carries many sessions.
//
// The gateway connects and sends LinkHello. After that both ends send only kLinkBatch messages, each a
// sequence of records. A session stays on one link. When the link closes, its sessions end in that
// compute, and the gateway may resume them in the next one (session_state.h).
//
// kData is a byte stream, which may split a message anywhere. Credit bounds the buffers in both directions.
// Sending n bytes of payload in kData or kPartialData costs n credit, and the `credit_bytes` of any record
// adds to the other end's.
//
// - The gateway never sends more than its credit, which starts at kInitialInputCreditBytes. The compute
//   returns credit as it consumes input. It grants more for a message that is longer than that, and for COPY,
//   once it has reserved the memory, and narrows the window again by returning less than it consumes.
// - The initial credit of all sessions may exceed the compute's memory. When that is short, the compute sends
//   input that has to wait back in kReturnedData, and asks for it with kRecall when the session can run.
// - The compute produces output while its credit, which starts at kInitialOutputCreditBytes, is positive, and
//   may overdraw it by one message. The gateway returns credit as the client reads, at the latest once half
//   of the initial credit is due.
//
// Any message renews the link's lease, as does the answer to a ping of the channel (compute/link_lease.cc).
//
// Before a database moves, its compute waits until every session is between transactions, and sends kPause.
// The gateway stops sending input, and answers with kPause. The compute then detaches each session
// with kHandOver, whose payload the gateway gives the next compute in kOpen. That is the same compute if the
// move is called off. From protocol version 3 on, the payload is only a token (compute/detached_sessions.h),
// and the compute answers that kOpen at once, with kCredit if it has nothing else. A gateway that sends no
// input before the answer can repeat the kOpen on another link.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/codec.h"

namespace tusker::pgwire {

inline constexpr uint16_t kLinkBatch = 101;
inline constexpr uint32_t kInitialInputCreditBytes = 1024;
inline constexpr uint32_t kInitialOutputCreditBytes = 128 * 1024;
// The size of a kUncreditedData record, and how many of them a link may have unanswered.
inline constexpr size_t kMaxUncreditedBytes = 16 * 1024;
inline constexpr int kMaxUncreditedSessionCount = 16;

// The type of an empty frontend message, for computes of protocol version 2. It precedes a request for BEGIN
// that the gateway has already answered. The compute runs the request without answering, and ends the session
// if it fails. Being part of the byte stream, the message also survives a move.
inline constexpr char kAnsweredBeginType = 'b';

// The type of a frontend message with the body of a Parse, for computes of protocol version 5. A replica has
// run that Parse, so the writer takes no lock for it, and cannot make the session's next request wait. The
// replica's description of the statement may follow that body.
inline constexpr char kRoutedParseType = 'r';

// Positive as an int32, unique in its database, and shown to the client as its backend process id.
using SessionId = uint32_t;
// The bits above these are the index of the session's gateway, if that belongs to the cluster.
inline constexpr int kSessionNumberBits = 22;

// Starts an OpenSession::session_image that is a token. As the length of an encoded struct, it exceeds every
// input, so a compute that knows no tokens finds it malformed.
inline constexpr std::string_view kSessionTokenPrefix = "\xff\xff\xff\xff";

// Identifies the process of a cluster's gateway. Two with the same `gateway_id` never run at the same time.
struct GatewayProcess {
  uint64_t gateway_id = 0;  // Zero: unknown.
  uint64_t random_id = 0;
  TUSKER_FIELDS(gateway_id, random_id)
};

// The compute closes the link if it serves another database.
struct LinkHello {
  static constexpr uint16_t kType = 100;

  uint64_t database_id = 0;
  bool stores_returned_input = false;  // The gateway knows kReturnedData and kRecall.
  uint64_t login_version = 0;  // From the controller, whose assignments do not pass an agent that is down.
  bool stores_session_state = false;  // The gateway knows kSessionState.
  GatewayProcess process;
  bool sends_input_prefix = false;  // The gateway knows kInputPrefix.
  TUSKER_FIELDS(database_id, stores_returned_input, login_version, stores_session_state, process,
                sends_input_prefix)
};

// The gateway has sent the client AuthenticationOk, and adds BackendKeyData before the compute's answer. That
// is ParameterStatus and ReadyForQuery, or a FATAL error and kClose.
struct OpenSession {
  std::string user_name;
  // The startup packet's other parameters, `options` among them, without `user` and `database`.
  std::vector<std::pair<std::string, std::string>> parameters;
  bool is_encrypted = false;
  // Set instead of the above for a session that continues from another compute, which sends the client
  // nothing.
  std::string session_image;  // Or a token.
  std::string pending_input;
  std::string handover_signature;  // Of those two, for a gateway without the cluster key.
  std::string owner_name;          // Of the database. Empty if `user_name` is the owner.
  // Instead of opening a session, the compute sends the encoded ScramVerifier of `user_name`, if that role
  // has a valid password, and closes. For an empty name, it sends those of all roles as RoleVerifiers.
  bool is_login_query = false;
  uint32_t role_oid = 0;      // Not sent: the compute looks it up. 0 for the owner.
  std::string role_verifier;  // Likewise.
  TUSKER_FIELDS(user_name, parameters, is_encrypted, session_image, pending_input, handover_signature,
                owner_name, is_login_query)
};

// Whether the encoded OpenSession is a login, and not a session that continues. It allocates nothing.
inline bool IsLogin(std::string_view payload) {
  struct Prefix {
    std::string_view user_name;
    TUSKER_FIELDS(user_name)
  };
  return !Decode<Prefix>(payload).value_or(Prefix()).user_name.empty();
}

// Names a session that is between two computes.
struct ResumptionClaim {
  uint64_t database_id = 0;
  SessionId session_id = 0;
  std::string token;
  TUSKER_FIELDS(database_id, session_id, token)
};

// What a gateway with the cluster key sends. OpenSession itself must not grow, because a compute compares the
// whole encoding that an application gateway of any release has sent.
struct TrustedOpenSession : OpenSession {
  // Of the route whose password the gateway has checked. See control::Assignment.
  std::optional<uint64_t> login_version;
  // Instead of opening a session, the compute sends a ticket for that session's link, and closes.
  // `session_image` is then kSessionTokenPrefix, which a compute that does not know this field refuses.
  std::optional<ResumptionClaim> claim;
  TUSKER_FIELDS(user_name, parameters, is_encrypted, session_image, pending_input, handover_signature,
                owner_name, is_login_query, login_version, claim)
};

// Role names with their encoded ScramVerifiers.
using RoleVerifiers = std::vector<std::pair<std::string, std::string>>;

enum class RecordKind : uint8_t {
  kOpen,         // To the compute. The payload is an OpenSession.
  kData,         // Protocol bytes. From the compute, they end at the end of a message.
  kPartialData,  // From the compute: protocol bytes that end inside a message.
  kCredit,       // No payload.
  // To the compute: an authenticated CancelRequest. From it: pg_cancel_backend has reached the RoutedRead
  // whose encoded number is the payload.
  kCancel,
  kClose,     // The session has ended, after the data before it. Not answered; later records are ignored.
  kPause,     // For the whole link.
  kHandOver,  // From the compute. With the kPartialData records since kPause, an OpenSession.
  // To a compute of protocol version 2: like kData, but free. It saves a long statement the round trip in
  // which it would ask for credit. The session's earlier requests must all have been answered.
  kUncreditedData,
  // From the compute: input for the gateway to store. To the compute: all that it has stored for the session,
  // which precedes any kData since the last one that was returned. Neither affects credit.
  kReturnedData,
  kRecall,  // From the compute: answered with kReturnedData, also on a paused link.
  // From the compute: see session_state.h. A compute that sends these begins the link with one for session 0,
  // whose payload is the encoded random id of its process. To such a compute: asks for a session's whole
  // state.
  kSessionState,
  // To a compute of protocol version 5: a RoutedRead. It ends with one of these without a payload, or with
  // the session's next input.
  kRoutedRead,
  // From the compute, without a payload: answered with up to kMaxInputPrefixBytes of the returned input,
  // which stays in the gateway.
  kInputPrefix,
};

inline constexpr size_t kMaxInputPrefixBytes = 1200;

// A request that has been running on a replica for a while.
struct RoutedRead {
  static constexpr size_t kMaxRequestBytes = 1200;

  uint64_t number = 0;
  int64_t elapsed_ns = 0;
  std::string request_prefix;
  TUSKER_FIELDS(number, elapsed_ns, request_prefix)
};

struct LinkRecord {
  RecordKind kind = RecordKind::kData;
  SessionId session_id = 0;
  uint32_t credit_bytes = 0;
  std::string_view payload;
};

inline constexpr size_t kRecordHeaderBytes = 13;

inline void AppendRecord(std::string& batch, const LinkRecord& record) {
  char header[kRecordHeaderBytes];
  header[0] = static_cast<char>(record.kind);
  Store<uint32_t>(header + 1, record.session_id);
  Store<uint32_t>(header + 5, record.credit_bytes);
  Store<uint32_t>(header + 9, record.payload.size());
  batch.append(header, sizeof header).append(record.payload);
}

// Returns nothing at the end of the batch, or if it is malformed, which also invalidates `batch`.
inline std::optional<LinkRecord> ReadRecord(ByteReader& batch) {
  if (batch.IsAtEnd()) return std::nullopt;
  LinkRecord record;
  record.kind = static_cast<RecordKind>(batch.Read<uint8_t>());
  record.session_id = batch.Read<uint32_t>();
  record.credit_bytes = batch.Read<uint32_t>();
  record.payload = batch.ReadBytes(batch.Read<uint32_t>());
  if (record.kind > RecordKind::kInputPrefix) batch.Invalidate();
  if (!batch.IsValid()) return std::nullopt;
  return record;
}

}  // namespace tusker::pgwire
