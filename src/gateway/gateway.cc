#include "gateway/gateway.h"

#include <absl/container/flat_hash_set.h>

#include <map>
#include <queue>

#include "common/checksum.h"
#include "common/error.h"
#include "common/log.h"
#include "control/state_file.h"
#include "gateway/saslprep.h"
#include "gateway/ticket_database.h"
#include "io/fiber.h"

namespace tusker::gateway {
namespace {

// A session id is the gateway's index above this many bits of a counter.
using pgwire::kSessionNumberBits;

static_assert(uint64_t{control::kMaxGatewayCount} << kSessionNumberBits <= pgwire::kFirstTicketSessionId);

// Past this, output is sent as it arrives, so that the links are read no faster than the gateway can send.
constexpr int64_t kMaxQueuedBytes = 16 * kMiB;
constexpr char kApplicationProtocol[] = "postgresql";
constexpr size_t kSaltBytes = 16;
constexpr size_t kHandshakeThreadCount = 2;
constexpr int64_t kCancelTimeoutNs = 2 * kSecond;
// A cancel request outlives its connection, so the connection limit does not bound their fibers.
constexpr int kMaxCancelFiberCount = 64;
constexpr int64_t kRoutePollIntervalNs = 2 * kMillisecond;
constexpr int64_t kSaveIntervalNs = 1 * kSecond;

}  // namespace

Gateway::Gateway(const io::Environment& environment, GatewayOptions options)
    : environment_(environment),
      options_(std::move(options)),
      handshake_pool_(kHandshakeThreadCount),
      peers_(environment, options_.cluster_key),
      // Random, because a compute may still hold sessions of the previous run.
      last_session_number_(static_cast<uint32_t>(environment.random.GenerateUint64())),
      send_queue_(environment.loop, [this](pgwire::SessionId id) {
        if (Client* client = FindClient(id)) client->SendQueuedOutput();
      }) {}

absl::Status Gateway::JoinCluster() {
  const auto on_message = std::bind_front(&Gateway::HandleMessage, this);
  TUSKER_ASSIGN_OR_RETURN(peer_server_,
                          rpc::Server::Listen(environment_, options_.peer_address, options_.cluster_key,
                                              {.on_message = on_message}));
  // Only one process at a time can listen there.
  process_ = {HashBytes(options_.name + ' ' + peer_server_->GetAddress()),
              environment_.random.GenerateUint64()};
  TUSKER_RETURN_IF_ERROR(control::CheckFormatVersion(GetRoutesPath(), environment_.disk));
  if (const auto saved = control::LoadState<control::RouteUpdate>(GetRoutesPath(), environment_.disk);
      saved.ok()) {
    ApplyRoutes(*saved);
  } else if (!absl::IsNotFound(saved.status())) {
    LogWarning("waiting for routes from the controller: {}", GetStatusMessage(saved.status()));
  }
  controller_ = std::make_unique<control::ControllerClient>(
      environment_, options_.controller_addresses, options_.cluster_key,
      control::RegisterNode{options_.name, control::NodeRole::kGateway, options_.zone,
                            peer_server_->GetAddress()},
      control::ControllerClient::Handlers{on_message, std::bind_front(&Gateway::MakeHeartbeat, this),
                                          [this](control::RegisterNode& request) {
                                            if (routes_received_.IsSet()) request.gateway_index = own_index_;
                                            request.channel_binding_address = GetChannelBindingAddress();
                                          }});
  routes_received_.Wait();
  return absl::OkStatus();
}

std::string Gateway::GetChannelBindingAddress() const {
  if (!certificate_.has_value() || GetCertificateHash().empty()) return "";
  // The address for clients usually names every interface.
  return options_.peer_address.substr(0, options_.peer_address.rfind(':')) + ":" +
         options_.client_address.substr(options_.client_address.rfind(':') + 1);
}

control::Heartbeat Gateway::MakeHeartbeat(bool is_first) {
  control::Heartbeat heartbeat{.silent_hosts = host_monitor_.ListSilentHosts()};
  if (is_first) {
    for (const auto& [id, database] : databases_) newly_linked_ids_.insert(id);
  }
  for (const control::DatabaseId id : std::exchange(newly_linked_ids_, {})) {
    const auto entry = databases_.find(id);
    if (auto compute = entry != databases_.end() ? entry->second->FindLinkedCompute() : std::nullopt)
      heartbeat.linked_computes.push_back(*std::move(compute));
  }
  return heartbeat;
}

void Gateway::ReportLinkedCompute(control::DatabaseId database_id) {
  newly_linked_ids_.insert(database_id);
  if (controller_ != nullptr) controller_->SendHeartbeatSoon();
}

absl::Status Gateway::LoadDatabaseUrls() {
  if (!IsOnApplicationHost()) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(const std::vector<DatabaseLogin> logins,
                          ReadDatabaseLogins(options_.database_urls_path));
  auto removed_ids = database_ids_;
  for (const DatabaseLogin& login : logins) {
    removed_ids.erase(login.database_name);
    // The id has a meaning only in this process. A ticket has the cluster's.
    const control::DatabaseId id =
        database_ids_.try_emplace(login.database_name, environment_.random.GenerateUint64()).first->second;
    std::shared_ptr<Database>& database = databases_[id];
    // An unchanged password keeps its verifier, so that the logins in progress succeed.
    const std::string salt = database != nullptr ? database->GetRoute().verifier.salt
                                                 : environment_.random.GenerateBytes(kSaltBytes);
    const control::Route route{id, login.database_name, login.user_name,
                               pgwire::MakeScramVerifier(NormalizePassword(login.password), salt)};
    if (database == nullptr) database = std::make_shared<TicketDatabase>(*this, route);
    database->SetRoute(route);
    static_cast<TicketDatabase&>(*database).SetLogin(login);
  }
  // The sessions of a removed URL stay, because the database may only have been renamed.
  for (const auto& [name, id] : removed_ids) database_ids_.erase(name);
  absl::erase_if(databases_, [&](const auto& entry) {
    const auto named = database_ids_.find(entry.second->GetRoute().database_name);
    return (named == database_ids_.end() || named->second != entry.first) && !entry.second->HasClients();
  });
  return absl::OkStatus();
}

absl::Status Gateway::Start() {
  TUSKER_RETURN_IF_ERROR(LoadCertificate());
  TUSKER_RETURN_IF_ERROR(IsOnApplicationHost() ? LoadDatabaseUrls() : JoinCluster());
  // Application gateways cannot forward cancel requests to each other, so each has a port of its own.
  TUSKER_ASSIGN_OR_RETURN(listener_, environment_.network.Listen(
                                         GetLoop(), options_.client_address,
                                         {.share_port = !IsOnApplicationHost(), .allows_stalled_peers = true},
                                         std::bind_front(&Gateway::AcceptClient, this)));
  LogInfo("serving {} databases on {}", databases_.size(), options_.client_address);
  return absl::OkStatus();
}

absl::Status Gateway::LoadCertificate() {
  if (options_.certificate_path.empty()) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(io::TlsCertificate certificate,
                          io::TlsCertificate::Load(options_.certificate_path, options_.key_path,
                                                   {kApplicationProtocol}, options_.tls_groups));
  // Without the SSL request, only ALPN shows that the client meant to reach this protocol.
  TUSKER_ASSIGN_OR_RETURN(
      direct_certificate_,
      io::TlsCertificate::Load(options_.certificate_path, options_.key_path,
                               {kApplicationProtocol, /*is_required=*/true}, options_.tls_groups));
  certificate_ = std::move(certificate);
  return absl::OkStatus();
}

void Gateway::Drain() {
  LogInfo("draining {} connections", clients_.size());
  is_draining_ = true;
  AdvanceDrain();
}

void Gateway::AdvanceDrain() {
  if (!is_draining_) return;
  if (listener_ == nullptr) {
    if (clients_.empty()) std::_Exit(0);
    return;
  }
  // No peer could forward the cancel requests of an application gateway's sessions.
  if (IsOnApplicationHost() && !clients_.empty()) return;
  if (std::exchange(is_closing_listener_, true)) return;
  // Long enough for the TCP handshakes in progress, and less than the time after which a client repeats one.
  constexpr int64_t kListenerCloseDelayNs = 500 * kMillisecond;
  listener_->IgnoreNewConnections();
  GetLoop().RunAfter(kListenerCloseDelayNs, [this] {
    listener_.reset();
    AdvanceDrain();
  });
}

std::vector<service::Sample> Gateway::CollectMetrics() const {
  return {
      {"tusker_gateway_connections", static_cast<double>(clients_.size())},
      {"tusker_gateway_max_connections", static_cast<double>(options_.max_connection_count)},
      {"tusker_gateway_databases", static_cast<double>(databases_.size())},
      {"tusker_gateway_buffered_bytes", static_cast<double>(buffered_bytes_)},
      {"tusker_gateway_accepted_total", static_cast<double>(counters_.accepted_count)},
      {"tusker_gateway_refused_total", static_cast<double>(counters_.refused_count)},
      {"tusker_gateway_routable_requests_total", static_cast<double>(counters_.routable_request_count)},
      {"tusker_gateway_replica_reads_total", static_cast<double>(counters_.replica_read_count)},
      {"tusker_gateway_replica_fallbacks_total", static_cast<double>(counters_.replica_fallback_count)},
      {"tusker_gateway_role_lookups_total", static_cast<double>(counters_.login_query_count)},
      {"tusker_gateway_answered_begins_total", static_cast<double>(counters_.answered_begin_count)},
      {"tusker_gateway_interrupted_sessions_total", static_cast<double>(counters_.interrupted_session_count)},
      {"tusker_gateway_resumed_sessions_total", static_cast<double>(counters_.resumed_session_count)},
      {"tusker_gateway_session_state_bytes", static_cast<double>(state_pool_.GetUsedBytes())},
      {"tusker_gateway_authentication_failures_total",
       static_cast<double>(counters_.authentication_failure_count)}};
}

const control::Route* Gateway::FindRoute(const std::string& database_name) const {
  const auto entry = database_ids_.find(database_name);
  return entry == database_ids_.end() ? nullptr : &databases_.at(entry->second)->GetRoute();
}

void Gateway::ConfirmRoutes(pgwire::SessionId id) {
  if (route_waiters_.empty()) GetLoop().RunAfter(kRoutePollIntervalNs, [this] { PollRouteWaiters(); });
  route_waiters_.push_back({id, GetLoop().GetClock().GetMonotonicNs()});
  if (controller_ != nullptr) controller_->SendHeartbeatSoon();
}

void Gateway::PollRouteWaiters() {
  const int64_t now_ns = GetLoop().GetClock().GetMonotonicNs();
  for (; !route_waiters_.empty(); route_waiters_.pop_front()) {
    const RouteWaiter waiter = route_waiters_.front();
    const bool is_confirmed = controller_ == nullptr || controller_->GetConfirmedTimeNs() > waiter.arrival_ns;
    if (!is_confirmed && !MayMissRoutes() && now_ns - waiter.arrival_ns < control::kHeartbeatTimeoutNs) {
      GetLoop().RunAfter(kRoutePollIntervalNs, [this] { PollRouteWaiters(); });
      return;
    }
    if (Client* client = FindClient(waiter.id)) client->ResumeHandshake(is_confirmed);
  }
}

Handshake::Policy Gateway::GetHandshakePolicy(bool is_loopback) {
  return {.offers_tls = certificate_.has_value(),
          .requires_tls = !is_loopback && !options_.allows_remote_plaintext,
          .find_route = [this](const std::string& name) { return FindRoute(name); },
          .cluster_key = options_.cluster_key};
}

std::unique_ptr<io::Stream> Gateway::StartTls(std::unique_ptr<io::Stream> stream, bool is_direct) {
  return (is_direct ? direct_certificate_ : certificate_)
      ->Accept(GetLoop(), std::move(stream), &handshake_pool_);
}

void Gateway::AcceptClient(std::unique_ptr<io::Stream> stream) {
  if (const std::optional<pgwire::SessionId> evicted_id = slots_.FindHandshakeToEvict()) {
    ++counters_.refused_count;
    RemoveClient(*evicted_id);
  }
  ++counters_.accepted_count;
  const uint32_t number_count =
      IsOnApplicationHost() ? pgwire::kTicketSessionIdCount : 1U << kSessionNumberBits;
  pgwire::SessionId id;
  do id = own_index_ << kSessionNumberBits | ++last_session_number_ % number_count;
  while (id == 0 || clients_.contains(id));
  clients_.emplace(id, std::make_unique<Client>(*this, id, std::move(stream)));
}

Client* Gateway::FindClient(pgwire::SessionId id) const {
  const auto entry = clients_.find(id);
  return entry == clients_.end() ? nullptr : entry->second.get();
}

void Gateway::RemoveClient(pgwire::SessionId id) {
  clients_.extract(id);
  AdvanceDrain();
}

void Gateway::ConnectToDatabase(Client& client, control::DatabaseId database_id) {
  const auto entry = databases_.find(database_id);
  if (entry == databases_.end()) ThrowError(sqlstate::kInvalidCatalogName, "the database was dropped");
  entry->second->AddClient(client);
}

void Gateway::ReportEndedSession(control::DatabaseId database_id, pgwire::SessionId id, IdBlock block,
                                 std::string resumption) {
  GetLoop().Post([=, this, payload = std::move(resumption)]() mutable {
    if (const auto entry = databases_.find(database_id); entry != databases_.end())
      entry->second->AddEndedSession(id, block, std::move(payload));
  });
}

void Gateway::CancelAndClose(control::ForwardCancel request, pgwire::SessionId sender_id) {
  GetLoop().Post([=, this] {
    if (IsOnApplicationHost()) {
      if (Client* client = FindClient(request.session_id % pgwire::kTicketSessionIdCount))
        client->Cancel(request.secret);
    }
    const auto owner =
        std::ranges::find(gateways_, request.session_id >> kSessionNumberBits, &control::GatewayPeer::index);
    if (owner == gateways_.end()) return RemoveClient(sender_id);
    // The protocol has no way to report that a cancel request failed.
    if (cancel_fiber_count_ == kMaxCancelFiberCount) {
      return peers_.GetChannel(owner->address)
          ->StartCall(request.kType, Encode(request), kCancelTimeoutNs,
                      [=, this](const auto&) { GetLoop().Post([=, this] { RemoveClient(sender_id); }); });
    }
    // Unlike StartCall, the pool's Call replaces a connection that has become silent.
    ++cancel_fiber_count_;
    GetLoop().SpawnFiber([=, this, address = owner->address] {
      peers_.Call(address, request, kCancelTimeoutNs).IgnoreError();
      --cancel_fiber_count_;
      RemoveClient(sender_id);
    });
  });
}

void Gateway::AddBufferedBytes(int64_t byte_count) {
  buffered_bytes_ += byte_count;
  if (buffered_bytes_ > options_.max_buffered_bytes && !std::exchange(is_eviction_scheduled_, true)) {
    GetLoop().Defer([this] { EvictStalledClients(); });
  }
}

bool Gateway::AddQueuedBytes(int64_t byte_count) {
  queued_bytes_ += byte_count;
  return queued_bytes_ <= kMaxQueuedBytes;
}

// The database that holds most loses a client, and that is the one which has held most for longest. So a
// client that is reading a large value goes after those that have stopped.
void Gateway::EvictStalledClients() {
  struct Backlogs {
    size_t total_bytes = 0;
    std::priority_queue<std::pair<double, pgwire::SessionId>> clients;
  };
  std::map<control::DatabaseId, Backlogs> databases;
  const int64_t now_ns = GetLoop().GetClock().GetMonotonicNs();
  for (const auto& [id, client] : clients_) {
    if (client->GetBufferedBytes() == 0) continue;
    Backlogs& backlogs = databases[client->GetDatabaseId()];
    backlogs.total_bytes += client->GetBufferedBytes();
    backlogs.clients.emplace(static_cast<double>(client->GetBufferedBytes()) *
                                 static_cast<double>(now_ns - client->GetBacklogStartNs() + 1),
                             id);
  }
  while (buffered_bytes_ > options_.max_buffered_bytes * 9 / 10) {
    Backlogs& backlogs = std::ranges::max_element(databases, {}, [](const auto& entry) {
                           return entry.second.total_bytes;
                         })->second;
    const pgwire::SessionId id = backlogs.clients.top().second;
    backlogs.clients.pop();
    const size_t backlog_bytes = FindClient(id)->GetBufferedBytes();
    backlogs.total_bytes -= backlog_bytes;
    LogWarning("closing session {}, which has not read {} bytes: the output buffers are full", id,
               backlog_bytes);
    RemoveClient(id);
  }
  is_eviction_scheduled_ = false;
}

void Gateway::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  rpc::AnswerCall<control::RouteUpdate>(channel, message, [this](const control::RouteUpdate& update) {
    ApplyRoutes(update);
    SaveRoutesSoon();
    return control::Acknowledgement();
  });
  rpc::AnswerCall<control::ForwardCancel>(channel, message, [this](const control::ForwardCancel& request) {
    if (Client* client = FindClient(request.session_id)) client->Cancel(request.secret);
    return control::Acknowledgement();
  });
}

void Gateway::ApplyRoutes(const control::RouteUpdate& update) {
  absl::flat_hash_set<control::DatabaseId> removed_ids(update.removed_database_ids.begin(),
                                                       update.removed_database_ids.end());
  if (update.is_complete) {
    for (const auto& [id, database] : databases_) removed_ids.insert(id);
    for (const control::Route& route : update.routes) removed_ids.erase(route.database_id);
    for (const control::DatabaseId id : update.retained_database_ids) removed_ids.erase(id);
  }
  for (const control::DatabaseId id : removed_ids) RemoveDatabase(id);
  for (const control::Route& route : update.routes) ApplyRoute(route);
  host_monitor_.SetHosts(update.agent_addresses);
  gateways_ = update.gateways;
  for (const control::GatewayPeer& peer : gateways_) {
    if (peer.name == options_.name) own_index_ = peer.index;
  }
  routes_received_.Set();
}

void Gateway::ApplyRoute(const control::Route& route) {
  // It brings back no password, and takes no other database's name.
  if (route.is_unaudited) {
    const auto holder = database_ids_.find(route.database_name);
    const auto known = databases_.find(route.database_id);
    if ((holder != database_ids_.end() && holder->second != route.database_id) ||
        (known != databases_.end() && route.login_version < known->second->GetRoute().login_version))
      return;
  }
  std::shared_ptr<Database>& database = databases_[route.database_id];
  if (database == nullptr) database = std::make_shared<Database>(*this, route);
  // A restored etcd, or a leader that has yet to decide a handover, can have an older generation than the
  // compute that serves.
  if (route.generation < database->GetRoute().generation && database->FindLinkedCompute()) return;
  if (const std::string& old_address = database->GetRoute().agent_address;
      old_address != route.agent_address) {
    departure_times_ns_[old_address] = GetLoop().GetClock().GetMonotonicNs();
    // A database that returns must not wait because of its own departure.
    departure_times_ns_.erase(route.agent_address);
  }
  ForgetName(database->GetRoute());
  database->SetRoute(route);
  database_ids_[route.database_name] = route.database_id;
}

std::optional<int64_t> Gateway::FindDepartureTimeNs(const std::string& agent_address) const {
  const auto entry = departure_times_ns_.find(agent_address);
  return entry != departure_times_ns_.end() ? std::optional(entry->second) : std::nullopt;
}

void Gateway::FollowRoute(const control::Route& route) {
  ApplyRoute(route);
  SaveRoutesSoon();
}

void Gateway::ForgetName(const control::Route& route) {
  // Another database may have taken the name in the same update.
  const auto entry = database_ids_.find(route.database_name);
  if (entry != database_ids_.end() && entry->second == route.database_id) database_ids_.erase(entry);
}

void Gateway::RemoveDatabase(control::DatabaseId database_id) {
  const auto node = databases_.extract(database_id);
  if (node.empty()) return;
  ForgetName(node.mapped()->GetRoute());
  node.mapped()->MarkDropped();
}

void Gateway::SaveRoutesSoon() {
  are_routes_unsaved_ = true;
  if (std::exchange(is_saving_routes_, true)) return;
  GetLoop().SpawnFiber([this] {
    while (std::exchange(are_routes_unsaved_, false)) {
      control::RouteUpdate snapshot{.is_complete = true, .gateways = gateways_};
      for (const auto& [id, database] : databases_) snapshot.routes.push_back(database->GetRoute());
      const absl::Status status =
          io::ReplaceFile(environment_.disk, GetRoutesPath(), control::EncodeState(snapshot));
      if (!status.ok()) LogWarning("cannot save the routes: {}", GetStatusMessage(status));
      io::SleepFor(kSaveIntervalNs * static_cast<int64_t>(databases_.size()) / 1000);
    }
    is_saving_routes_ = false;
  });
}

}  // namespace tusker::gateway
