#include "gateway/handshake.h"

#include <map>

#include "common/crypto.h"
#include "pgwire/link_ticket.h"
#include "pgwire/message.h"
#include "pgwire/read_only_login.h"
#include "pgwire/read_only_option.h"

namespace tusker::gateway {
namespace {

constexpr size_t kMaxCachedVerifierCount = 16384;
constexpr size_t kMaxPacketBytes = 10000;
constexpr uint32_t kCancelRequestCode = 80877102;
constexpr uint32_t kSslRequestCode = 80877103;
constexpr uint32_t kGssRequestCode = 80877104;
constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr size_t kNonceBytes = 18;
// The first byte of a TLS connection. As that of a startup packet, it would mean a length of 352 MiB.
constexpr char kTlsHandshakeRecordType = 0x16;

enum AuthenticationCode : int32_t { kOk = 0, kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };

}  // namespace

Handshake::Step Handshake::Advance(std::string_view& input, std::string& output) {
  if (needs_route_) return StartAuthentication(output);
  if (exchange_) {
    const size_t size_bytes = pgwire::GetMessageSize(input, kMaxPacketBytes);
    if (size_bytes == 0 || input.size() < size_bytes) return Step::kNeedsInput;
    if (input[0] != 'p')
      ThrowError(sqlstate::kProtocolViolation, "expected SASL response, got message type {}", int{input[0]});
    const std::string_view body = input.substr(0, size_bytes).substr(pgwire::kMessageHeaderBytes);
    input.remove_prefix(size_bytes);
    return HandleSaslMessage(body, output);
  }
  if (policy_.offers_tls && !session_.is_encrypted && negotiation_count_ == 0 &&
      input.starts_with(kTlsHandshakeRecordType)) {
    session_.is_encrypted = true;
    return Step::kStartDirectTls;
  }
  if (input.size() < sizeof(uint32_t)) return Step::kNeedsInput;
  const auto size_bytes = LoadBigEndian<uint32_t>(input.data());
  if (size_bytes < 8 || size_bytes > kMaxPacketBytes) {
    ThrowError(sqlstate::kProtocolViolation, "invalid length of startup packet: {}", size_bytes);
  }
  if (input.size() < size_bytes) return Step::kNeedsInput;
  const std::string_view body = input.substr(0, size_bytes).substr(sizeof(uint32_t));
  input.remove_prefix(size_bytes);
  return HandleStartupPacket(body, !input.empty(), output);
}

Handshake::Step Handshake::HandleStartupPacket(std::string_view body, bool has_more_input,
                                               std::string& output) {
  pgwire::MessageReader reader(body);
  const auto code = static_cast<uint32_t>(reader.ReadInt32());
  if (code == kCancelRequestCode) {
    cancel_request_.session_id = reader.ReadInt32();
    cancel_request_.secret = reader.ReadInt32();
    return Step::kCancel;
  }
  if (code != kSslRequestCode && code != kGssRequestCode) {
    ParseStartupParameters(code, reader.GetRemaining(), output);
    if (!StartResumptionLogin()) return StartAuthentication(output);
    OfferMechanisms(output);
    return Step::kContinue;
  }
  if (session_.is_encrypted || ++negotiation_count_ > 2) {
    ThrowError(sqlstate::kProtocolViolation, "repeated encryption request");
  }
  if (code == kGssRequestCode || !policy_.offers_tls) {
    output.push_back('N');
    return Step::kContinue;
  }
  // Bytes that precede the TLS handshake could have been inserted on the path.
  if (has_more_input) ThrowError(sqlstate::kProtocolViolation, "received unencrypted data after SSL request");
  output.push_back('S');
  session_.is_encrypted = true;
  return Step::kStartTls;
}

void Handshake::ParseStartupParameters(uint32_t version, std::string_view parameters, std::string& output) {
  if (version >> 16 != kProtocolVersion >> 16) {
    ThrowError(sqlstate::kFeatureNotSupported, "unsupported frontend protocol {}.{}: server supports 3.0",
               version >> 16, version & 0xffff);
  }
  pgwire::MessageReader reader(parameters);
  std::vector<std::string_view> unknown_extensions;
  for (std::string_view name; !(name = reader.ReadString()).empty();) {
    const std::string_view value = reader.ReadString();
    if (name == "user") {
      session_.user_name = value;
    } else if (name == "database") {
      database_name_ = value;
    } else if (name.starts_with("_pq_.")) {
      unknown_extensions.push_back(name);
    } else if (name != "channel_binding" && name != "sslrootcert") {
      // asyncpg or postgres.js sends those two parts of a URL as settings.
      session_.parameters.emplace_back(name, value);
    }
  }
  reader.ExpectEnd();
  if (version != kProtocolVersion || !unknown_extensions.empty()) {
    pgwire::MessageWriter negotiation(output, 'v');
    negotiation.AddInt32(kProtocolVersion).AddInt32(static_cast<int32_t>(unknown_extensions.size()));
    for (const std::string_view name : unknown_extensions) negotiation.AddString(name);
  }

  if (session_.user_name.empty()) {
    ThrowError(sqlstate::kInvalidAuthorizationSpecification, "no user name specified in startup packet");
  }
  if (policy_.requires_tls && !session_.is_encrypted) {
    ThrowError(sqlstate::kInvalidAuthorizationSpecification, "connections from other machines must use TLS");
  }
  if (database_name_.empty()) database_name_ = session_.user_name;
}

Handshake::Step Handshake::StartAuthentication(std::string& output) {
  const control::Route* route = policy_.find_route(database_name_);
  if (route == nullptr && needs_route_)
    ThrowError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", database_name_);
  needs_route_ = route == nullptr;
  if (route == nullptr) return Step::kNeedsRoute;
  database_id_ = route->database_id;
  verifier_ = route->verifier;
  session_.login_version = route->login_version;
  if (session_.user_name == pgwire::MakeReadOnlyUserName(route->owner_name) && !policy_.cluster_key.empty()) {
    StartReadOnlyLogin(*route);
    session_.user_name = route->owner_name;
  }
  if (session_.user_name == route->owner_name) {
    OfferMechanisms(output);
    return Step::kContinue;
  }
  session_.owner_name = route->owner_name;
  // An unknown role gets a constant salt too, so that the exchange does not reveal which roles exist.
  verifier_.salt =
      ComputeHmacSha256(verifier_.server_key, "salt " + session_.user_name).substr(0, verifier_.salt.size());
  verifier_.stored_key = random_.GenerateBytes(verifier_.stored_key.size());
  return Step::kNeedsVerifier;
}

bool Handshake::RequestsTicket() const {
  return session_.claim || std::ranges::any_of(session_.parameters, [](const auto& parameter) {
           return parameter.first == "options" && parameter.second.starts_with(pgwire::kLinkRequestOption);
         });
}

void Handshake::StartReadOnlyLogin(const control::Route& route) {
  // A ticket would let its holder open the owner's ordinary sessions.
  if (RequestsTicket()) {
    ThrowError(sqlstate::kInvalidAuthorizationSpecification,
               "an application gateway cannot use the read-only URL");
  }
  // The last options take precedence.
  session_.parameters.emplace_back("options", "--" + std::string(pgwire::kReadOnlyOption));
  session_.parameters.emplace_back(pgwire::kReadOnlyLoginParameter, "on");
  // A derivation takes milliseconds, which anyone who knows the database's name could otherwise cause at
  // will.
  thread_local std::map<control::DatabaseId, std::pair<pgwire::ScramVerifier, pgwire::ScramVerifier>> cache;
  if (cache.size() >= kMaxCachedVerifierCount) cache.clear();
  auto& [owner_verifier, verifier] = cache[route.database_id];
  if (std::exchange(owner_verifier, route.verifier) != route.verifier)
    verifier = pgwire::MakeScramVerifier(pgwire::MakeReadOnlyPassword(route.verifier), route.verifier.salt);
  verifier_ = verifier;
}

bool Handshake::StartResumptionLogin() {
  const auto option = std::ranges::find_if(session_.parameters, [](const auto& parameter) {
    return parameter.first == "options" && parameter.second.starts_with(pgwire::kResumptionOption);
  });
  if (option == session_.parameters.end() || policy_.cluster_key.empty()) return false;
  session_.claim = Decode<pgwire::ResumptionClaim>(
      DecodeBase64(option->second.substr(pgwire::kResumptionOption.size())).value_or(""));
  if (!session_.claim) ThrowError(sqlstate::kProtocolViolation, "malformed resumption request");
  const pgwire::ResumptionClaim& claim = *session_.claim;
  session_.session_image = pgwire::kSessionTokenPrefix;
  database_id_ = claim.database_id;
  database_name_.clear();
  const std::string signature = pgwire::SignHandover(policy_.cluster_key, claim.database_id, claim.session_id,
                                                     {.session_image = claim.token});
  // The password has 256 random bits, so more iterations would only give strangers a way to use the CPU.
  verifier_ = pgwire::MakeScramVerifier(EncodeBase64(signature), random_.GenerateBytes(kNonceBytes),
                                        /*iteration_count=*/1);
  return true;
}

bool Handshake::SetVerifier(std::string_view encoded_verifier) {
  const auto verifier = Decode<pgwire::ScramVerifier>(encoded_verifier);
  verifier_ = verifier.value_or(verifier_);
  return verifier.has_value() || encoded_verifier.empty();
}

void Handshake::OfferMechanisms(std::string& output) {
  exchange_.emplace(verifier_, EncodeBase64(random_.GenerateBytes(kNonceBytes)), certificate_hash_);
  pgwire::MessageWriter offer(output, 'R');
  offer.AddInt32(kSasl);
  if (!certificate_hash_.empty()) offer.AddString(pgwire::kBoundScramMechanism);
  offer.AddString(pgwire::kScramMechanism).AddByte('\0');
}

Handshake::Step Handshake::HandleSaslMessage(std::string_view body, std::string& output) {
  if (!std::exchange(has_sent_challenge_, true)) {
    pgwire::MessageReader reader(body);
    const std::string_view mechanism = reader.ReadString();
    const std::string challenge =
        exchange_->AnswerFirstMessage(mechanism, reader.ReadBytes(static_cast<uint32_t>(reader.ReadInt32())));
    pgwire::MessageWriter(output, 'R').AddInt32(kSaslContinue).AddBytes(challenge);
    return Step::kContinue;
  }
  const std::optional<std::string> signature = exchange_->AnswerFinalMessage(body);
  if (!signature) {
    ThrowError(sqlstate::kInvalidPassword, "password authentication failed for user \"{}\"",
               session_.user_name);
  }
  pgwire::MessageWriter(output, 'R').AddInt32(kSaslFinal).AddBytes(*signature);
  pgwire::MessageWriter(output, 'R').AddInt32(kOk);
  return Step::kAuthenticated;
}

}  // namespace tusker::gateway
