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
// A startup packet has at most 10,000 bytes.
constexpr size_t kMaxNewSessionBytes = 16 * kKiB;

[[noreturn]] void ThrowTooManyGateways() {
  ThrowError(sqlstate::kTooManyConnections, "a database can have {} application gateways",
             pgwire::kMaxTicketCount);
}

}  // namespace

LinkGrants::LinkGrants(uint64_t database_id, const std::string& cluster_key)
    : database_id_(database_id), cluster_key_(cluster_key) {}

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

// A role that collects tickets loses its own, oldest first, and so cannot keep another's gateway from getting
// one.
void LinkGrants::EvictUnusedGrantLocked() {
  absl::flat_hash_map<uint32_t, int> unused_counts;
  for (const auto& grant : grants_) unused_counts[grant->role_oid] += grant.use_count() == 1;
  const auto evicted = std::ranges::max_element(grants_, {}, [&](const auto& grant) {
    return grant.use_count() == 1 ? unused_counts[grant->role_oid] : 0;
  });
  if (evicted != grants_.end() && evicted->use_count() == 1) grants_.erase(evicted);
}

pgwire::LinkTicket LinkGrants::IssueTicket(const pgwire::LinkRequest& request,
                                           const pgwire::OpenSession& session) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<LinkGrant> grant = FindGrantLocked(request.renewed_ticket_id);
  if (grant == nullptr || grant->user_name != session.user_name || grant->role_oid != session.role_oid) {
    if (grants_.size() + reserved_blocks_.size() >= pgwire::kMaxTicketCount) EvictUnusedGrantLocked();
    if (grants_.size() >= pgwire::kMaxTicketCount) ThrowTooManyGateways();
    const pgwire::SessionId first_id =
        ChooseIdBlockLocked(request.preferred_first_session_id, session.user_name);
    io::Random& random = io::GetSystemRandom();
    grant = grants_.emplace_back(std::make_shared<LinkGrant>());
    grant->ticket = {random.GenerateBytes(pgwire::kTicketIdBytes), random.GenerateBytes(kSha256Bytes),
                     compute_address_, database_id_, first_id};
    grant->user_name = session.user_name;
    grant->role_oid = session.role_oid;
    grant->owner_name = session.owner_name;
  }
  grant->expiry_ns = io::GetMonotonicNs() + pgwire::kTicketLifetimeNs;
  return grant->ticket;
}

std::string LinkGrants::SignHandover(pgwire::SessionId id, const pgwire::OpenSession& session) const {
  // The block of ids may change in the move.
  const std::string key = ComputeHmacSha256(
      cluster_key_, fmt::format("handover {} {}", database_id_, id % kTicketSessionIdCount));
  return ComputeHmacSha256(key, ComputeSha256(session.session_image) + session.pending_input);
}

bool LinkGrants::IsRecordPermitted(const LinkGrant& grant, const pgwire::LinkRecord& record) const {
  if (record.kind == pgwire::RecordKind::kPause) return true;
  if (record.session_id - grant.ticket.first_session_id >= kTicketSessionIdCount) return false;
  if (record.kind != pgwire::RecordKind::kOpen) return true;
  const auto session = Decode<pgwire::OpenSession>(record.payload);
  if (!session) return false;
  // Comparing whole encodings also refuses every field that such a link may not set.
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

void LinkGrants::AdmitSession(const LinkGrant* grant, pgwire::OpenSession& session, std::string& output) {
  if (grant != nullptr && grant->expiry_ns < io::GetMonotonicNs())
    ThrowError(sqlstate::kCannotConnectNow, "the login of the application gateway has expired");
  if (grant != nullptr && grant->role_oid != session.role_oid)
    ThrowError(sqlstate::kInvalidAuthorizationSpecification,
               "the role of the application gateway has been dropped or renamed");
  if (grant != nullptr) session.owner_name = grant->owner_name;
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
  const std::string ticket = EncodeBase64(Encode(IssueTicket(*request, session)));
  pgwire::MessageWriter(output, 'S').AddString(pgwire::kLinkTicketParameter).AddString(ticket);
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
