#include "compute/link_grants.h"

#include <absl/container/flat_hash_set.h>

#include "common/crypto.h"
#include "io/fiber.h"
#include "io/random.h"
#include "pgwire/message.h"

namespace tusker::compute {
namespace {

using pgwire::kFirstTicketSessionId;
using pgwire::kTicketSessionIdCount;

constexpr int64_t kPreambleTimeoutNs = 10 * kSecond;
constexpr int64_t kEvictionTimeoutNs = 2 * kSecond;
// A startup packet has at most 10,000 bytes.
constexpr size_t kMaxNewSessionBytes = 16 * kKiB;

[[noreturn]] void ThrowTooManyGateways() {
  ThrowError(sqlstate::kTooManyConnections, "a database can have {} application gateways",
             pgwire::kMaxTicketCount);
}

void AppendTicket(std::string& output, const pgwire::LinkTicket& ticket) {
  const std::string text = EncodeBase64(Encode(ticket));
  pgwire::MessageWriter(output, 'S').AddString(pgwire::kLinkTicketParameter).AddString(text);
}

}  // namespace

LinkGrants::LinkGrants(uint64_t database_id, const std::string& cluster_key, LinkCloser close_link)
    : database_id_(database_id), cluster_key_(cluster_key), close_link_(std::move(close_link)) {}

void LinkGrants::SetAssignedLoginVersion(uint64_t version) {
  const std::lock_guard lock(mutex_);
  // It falls only with the record, which a controller of an older release stores without it.
  const bool has_fallen = version < std::exchange(assigned_login_version_, version);
  login_version_ = has_fallen ? version : std::max(login_version_, version);
}

void LinkGrants::RaiseLoginVersion(uint64_t version) {
  const std::lock_guard lock(mutex_);
  login_version_ = std::max(login_version_, version);
}

void LinkGrants::SetComputeAddress(std::string address) {
  const std::lock_guard lock(mutex_);
  compute_address_ = std::move(address);
}

std::shared_ptr<LinkGrant> LinkGrants::RedeemTicket(std::string_view ticket_id) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<LinkGrant> grant = FindGrantLocked(ticket_id);
  return grant == nullptr || std::exchange(grant->is_redeemed, true) ? nullptr : grant;
}

std::shared_ptr<LinkGrant> LinkGrants::FindGrantLocked(std::string_view ticket_id) {
  const int64_t now_ns = io::GetMonotonicNs();
  // A grant keeps its session ids for as long as a link refers to it.
  std::erase_if(grants_,
                [&](const auto& grant) { return grant.use_count() == 1 && grant->expiry_ns < now_ns; });
  for (const auto& grant : grants_) {
    if (grant->ticket.id == ticket_id) return grant;
  }
  return nullptr;
}

std::shared_ptr<const ReservedIdBlock> LinkGrants::ReserveIdBlock(pgwire::SessionId id,
                                                                  const std::string& user_name) {
  const std::lock_guard lock(mutex_);
  std::weak_ptr<const ReservedIdBlock>& entry =
      reserved_blocks_[id / kTicketSessionIdCount * kTicketSessionIdCount];
  std::shared_ptr<const ReservedIdBlock> block = entry.lock();
  if (block == nullptr) entry = block = std::make_shared<ReservedIdBlock>(ReservedIdBlock{user_name});
  return block;
}

pgwire::SessionId LinkGrants::ChooseIdBlockLocked(pgwire::SessionId preferred_id,
                                                  const std::string& user_name) {
  absl::erase_if(reserved_blocks_, [](const auto& entry) { return entry.second.expired(); });
  pgwire::SessionId first_id = preferred_id / kTicketSessionIdCount * kTicketSessionIdCount;
  if (const auto entry = reserved_blocks_.find(first_id); entry != reserved_blocks_.end()) {
    if (const auto block = entry->second.lock(); block != nullptr && block->user_name == user_name)
      return first_id;
  }
  absl::flat_hash_set<pgwire::SessionId> used_ids;
  for (const auto& grant : grants_) used_ids.insert(grant->ticket.first_session_id);
  for (const auto& [reserved_id, block] : reserved_blocks_) used_ids.insert(reserved_id);
  if (used_ids.size() >= pgwire::kMaxTicketCount) ThrowTooManyGateways();
  // At random, so that a new gateway rarely takes the ids of one that is still following an older compute's
  // move.
  while (first_id < kFirstTicketSessionId || first_id > INT32_MAX || used_ids.contains(first_id)) {
    first_id = kFirstTicketSessionId +
               io::GetSystemRandom().GenerateUint64() % pgwire::kMaxTicketCount * kTicketSessionIdCount;
  }
  return first_id;
}

// A user loses a grant only to one that has no more than itself, so no role can lock out another's gateway.
void LinkGrants::EvictGrant(std::unique_lock<std::mutex>& lock, const std::string& user_name) {
  absl::flat_hash_map<std::string, int> counts;
  for (const auto& grant : grants_) ++counts[grant->user_name];
  const int own_count = counts[user_name];
  const auto unused = std::ranges::max_element(
      grants_, {}, [&](const auto& grant) { return grant.use_count() == 1 ? counts[grant->user_name] : 0; });
  if (unused != grants_.end() && unused->use_count() == 1 && counts[(*unused)->user_name] >= own_count) {
    grants_.erase(unused);
    return;
  }
  const auto largest = std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  if (grants_.size() < pgwire::kMaxTicketCount || largest->second <= own_count + 1) return;
  lock.unlock();
  // This reference keeps the grant's ids from every other login, until the link's sessions have ended.
  const std::shared_ptr<LinkGrant> evicted = close_link_(largest->first);
  const int64_t deadline_ns = io::GetMonotonicNs() + kEvictionTimeoutNs;
  while (evicted.use_count() > 2 && io::GetMonotonicNs() < deadline_ns) io::SleepFor(kMillisecond);
  lock.lock();
  if (evicted.use_count() == 2) std::erase(grants_, evicted);
}

LinkGrant& LinkGrants::AddGrant(std::unique_lock<std::mutex>& lock, pgwire::SessionId preferred_id,
                                const std::string& user_name) {
  if (grants_.size() + reserved_blocks_.size() >= pgwire::kMaxTicketCount) EvictGrant(lock, user_name);
  if (grants_.size() >= pgwire::kMaxTicketCount) ThrowTooManyGateways();
  const pgwire::SessionId first_id = ChooseIdBlockLocked(preferred_id, user_name);
  io::Random& random = io::GetSystemRandom();
  return *grants_.emplace_back(std::make_shared<LinkGrant>(LinkGrant{
      .ticket = {random.GenerateBytes(pgwire::kTicketIdBytes), random.GenerateBytes(kSha256Bytes),
                 compute_address_, database_id_, first_id, /*accepts_session_state=*/true},
      .user_name = user_name,
      .state_key =
          ComputeHmacSha256(cluster_key_, fmt::format("session state {} {}", database_id_, user_name)),
      .expiry_ns = io::GetMonotonicNs() + pgwire::kTicketLifetimeNs}));
}

pgwire::LinkTicket LinkGrants::IssueTicket(const pgwire::LinkRequest& request,
                                           const pgwire::OpenSession& session) {
  std::unique_lock lock(mutex_);
  const uint64_t login_version = login_version_;
  LinkGrant* grant = FindGrantLocked(request.renewed_ticket_id).get();
  if (grant == nullptr || grant->user_name != session.user_name ||
      (grant->has_login && grant->role_oid != session.role_oid)) {
    // A login that the gateway abandoned during an outage can still get a ticket with its sessions' ids.
    std::erase_if(grants_, [&](const auto& other) {
      return !other->is_redeemed && other->user_name == session.user_name &&
             other->ticket.first_session_id == request.preferred_first_session_id;
    });
    grant = &AddGrant(lock, request.preferred_first_session_id, session.user_name);
  }
  grant->has_login = true;
  grant->role_oid = session.role_oid;
  grant->role_verifier = session.role_verifier;
  grant->owner_name = session.owner_name;
  grant->login_version = login_version;
  grant->expiry_ns = io::GetMonotonicNs() + pgwire::kTicketLifetimeNs;
  return grant->ticket;
}

void LinkGrants::IssueResumptionTicket(pgwire::SessionId id, const std::string& user_name,
                                       std::string& output) {
  std::unique_lock lock(mutex_);
  const pgwire::LinkTicket ticket = AddGrant(lock, id, user_name).ticket;
  lock.unlock();
  AppendTicket(output, ticket);
}

std::string LinkGrants::SignHandover(pgwire::SessionId id, const pgwire::OpenSession& session) const {
  return pgwire::SignHandover(cluster_key_, database_id_, id, session);
}

bool LinkGrants::IsRecordPermitted(const LinkGrant& grant, const pgwire::LinkRecord& record) const {
  if (record.kind == pgwire::RecordKind::kPause) return true;
  if (record.session_id - grant.ticket.first_session_id >= kTicketSessionIdCount) return false;
  if (record.kind != pgwire::RecordKind::kOpen) return true;
  const auto session = Decode<pgwire::OpenSession>(record.payload);
  if (!session) return false;
  // Comparing whole encodings also refuses every field that such a link may not set.
  if (session->session_image == pgwire::kSessionTokenPrefix) {
    // The entries of the state have signatures of their own.
    return record.payload == Encode(pgwire::OpenSession{.session_image = session->session_image,
                                                        .pending_input = session->pending_input});
  }
  if (!session->session_image.empty()) {
    return AreSecretsEqual(
        record.payload,
        Encode(pgwire::OpenSession{.session_image = session->session_image,
                                   .pending_input = session->pending_input,
                                   .handover_signature = SignHandover(record.session_id, *session)}));
  }
  return record.payload.size() <= kMaxNewSessionBytes &&
         record.payload ==
             Encode(pgwire::OpenSession{grant.user_name, session->parameters, session->is_encrypted});
}

void LinkGrants::CheckLogin(const LinkGrant* grant, pgwire::TrustedOpenSession& session) {
  const std::lock_guard lock(mutex_);
  if (grant != nullptr && (!grant->has_login || grant->expiry_ns < io::GetMonotonicNs()))
    ThrowError(sqlstate::kCannotConnectNow, "the login of the application gateway has expired");
  if (grant != nullptr && grant->role_oid != session.role_oid)
    ThrowError(sqlstate::kInvalidAuthorizationSpecification,
               "the role of the application gateway has been dropped or renamed");
  if (grant != nullptr && grant->role_verifier != session.role_verifier)
    ThrowError(sqlstate::kCannotConnectNow,
               "the role's password has changed or expired since the application gateway logged in");
  if (grant != nullptr) session.owner_name = grant->owner_name;
  const uint64_t version =
      grant != nullptr ? grant->login_version : session.login_version.value_or(login_version_);
  // The passwords of other roles are not in a route.
  if (version < login_version_ && session.owner_name.empty()) {
    ThrowError(sqlstate::kCannotConnectNow,
               "the database's password has changed, and this gateway has not been told yet");
  }
  login_version_ = std::max(login_version_, version);
}

void LinkGrants::AdmitSession(const LinkGrant* grant, pgwire::TrustedOpenSession& session,
                              std::string& output) {
  CheckLogin(grant, session);
  const auto option =
      std::find_if(session.parameters.begin(), session.parameters.end(), [](const auto& parameter) {
        return parameter.first == "options" && parameter.second.starts_with(pgwire::kLinkRequestOption);
      });
  if (option == session.parameters.end()) return;
  // Otherwise a link could renew its own ticket after the password has changed.
  if (grant != nullptr)
    ThrowError(sqlstate::kInvalidAuthorizationSpecification,
               "an application gateway must log in through a gateway of the cluster");
  const auto request = Decode<pgwire::LinkRequest>(
      DecodeBase64(option->second.substr(pgwire::kLinkRequestOption.size())).value_or(""));
  if (!request) ThrowError(sqlstate::kProtocolViolation, "malformed link request");
  session.parameters.erase(option);
  AppendTicket(output, IssueTicket(*request, session));
}

class PreambleReader::PendingStream final : private io::StreamHandler {
 public:
  PendingStream(PreambleReader& reader, std::unique_ptr<io::Stream> stream)
      : reader_(reader),
        stream_(std::move(stream)),
        timer_(reader.loop_.RunAfter(kPreambleTimeoutNs, [this] { Remove(); })) {
    stream_->SetHandler(this);
  }
  ~PendingStream() { reader_.loop_.CancelTimer(timer_); }

 private:
  size_t OnData(std::string_view input) override {
    const size_t preamble_bytes = input[0] == pgwire::kTicketPreamble ? 1 + pgwire::kTicketIdBytes : 0;
    if (input.size() < preamble_bytes) return 0;
    const std::shared_ptr<LinkGrant> grant =
        preamble_bytes == 0 ? nullptr : reader_.grants_.RedeemTicket(input.substr(1, pgwire::kTicketIdBytes));
    if (preamble_bytes == 0 || grant != nullptr) reader_.on_link_(std::move(stream_), grant);
    Remove();
    return preamble_bytes;
  }
  void OnClose(const absl::Status& /*reason*/) override { Remove(); }

  // Destroys this object.
  void Remove() {
    reader_.streams_.remove_if([this](const PendingStream& other) { return &other == this; });
  }

  PreambleReader& reader_;
  std::unique_ptr<io::Stream> stream_;
  const io::TimerId timer_;
};

PreambleReader::PreambleReader(io::EventLoop& loop, LinkGrants& grants, LinkHandler on_link)
    : loop_(loop), grants_(grants), on_link_(std::move(on_link)) {}

PreambleReader::~PreambleReader() = default;

void PreambleReader::AddStream(std::unique_ptr<io::Stream> stream) {
  streams_.emplace_back(*this, std::move(stream));
}

}  // namespace tusker::compute
