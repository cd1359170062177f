#include "gateway/database.h"

#include "common/error.h"
#include "common/status.h"
#include "gateway/gateway.h"
#include "io/fiber.h"

namespace tusker::gateway {
namespace {

constexpr int64_t kComputeWaitTimeoutNs = 15 * kSecond;
constexpr int64_t kIdleSessionWaitTimeoutNs = 60 * kSecond;
constexpr int64_t kAttemptTimeoutNs = 1 * kSecond;
constexpr int64_t kMaxAttemptNs = 3 * kAttemptTimeoutNs;
// Less than an application gateway's timeout for a login, and long enough to pace its attempts.
constexpr int64_t kProgressReportDelayNs = 1 * kSecond;
constexpr size_t kMaxTokenBytes = 128;
constexpr int64_t kRetryDelayNs = 10 * kMillisecond;
// A further link, which another worker of the compute can serve, opens once each link has this many sessions.
constexpr size_t kClientsPerNewLink = 4;

void OpenAndClose(Link& link, pgwire::SessionId id, std::string_view payload) {
  link.Send({pgwire::RecordKind::kOpen, id, 0, payload});
  link.Send({pgwire::RecordKind::kClose, id});
}

}  // namespace

void Database::SetRoute(control::Route route) {
  const bool has_moved = route.generation != route_.generation;
  route_ = std::move(route);
  UpdateRouter();
  // It is not saved with the route, because only the agent can tell a restarted gateway that that is
  // outdated.
  std::string address = std::exchange(route_.compute_address, "");
  // The controller's address may be that of an earlier compute of the same generation.
  if (has_moved ? !HasOpenLink(route_.generation) : !address.empty() && !HasOpenLink())
    compute_address_ = std::move(address);
  if (!has_moved) return;
  CloseLinks(MakeComputeLostError(), route_.generation);
}

void Database::UpdateRouter() {
  if (router_ == nullptr && route_.replica_agent_addresses.empty()) return;
  if (router_ == nullptr) router_ = std::make_shared<ReplicaRouter>(gateway_);
  router_->SetRoute(route_);
  for (const auto& link : links_) link->SetRouter(router_);
}

bool Database::HasOpenLink(std::optional<uint64_t> generation) const {
  return std::ranges::any_of(links_, [&](const auto& link) {
    return link->IsOpen() && (!generation || link->GetGeneration() == generation);
  });
}

std::optional<control::ComputeSummary> Database::FindLinkedCompute() const {
  if (compute_address_.empty() || !HasOpenLink()) return std::nullopt;
  return control::ComputeSummary{
      .database_id = route_.database_id, .address = compute_address_, .generation = route_.generation};
}

bool Database::HasClients() const {
  return !waiting_clients_.empty() || std::ranges::any_of(links_, &Link::GetClientCount);
}

void Database::MarkDropped() {
  is_dropped_ = true;
  CloseLinks(Error(sqlstate::kDatabaseDropped, "terminating connection because the database was dropped"));
}

void Database::CloseLinks(const Error& error, std::optional<uint64_t> kept_generation) {
  std::vector<std::shared_ptr<Link>> closed_links;
  for (auto& link : std::exchange(links_, {}))
    (link->GetGeneration() == kept_generation ? links_ : closed_links).push_back(std::move(link));
  for (const auto& link : closed_links) link->Close(error);
}

void Database::RemoveUnusedLinks() {
  // A paused link stays until its sessions have been handed over.
  std::erase_if(links_, [](const auto& link) { return !link->IsOpen() && link->GetClientCount() == 0; });
}

Link* Database::FindLeastLoadedLink() {
  RemoveUnusedLinks();
  Link* best = nullptr;
  for (const auto& link : links_) {
    if (link->IsOpen() && (best == nullptr || link->GetClientCount() < best->GetClientCount()))
      best = link.get();
  }
  return best;
}

void Database::AddClient(Client& client) {
  if (!gateway_.MayMissRoutes() || !client.GetHandover().empty() || client.HasLostCompute() ||
      FindLeastLoadedLink() == nullptr)
    return AttachOrEnqueue(client);
  // Like OpenLink, it asks the agent whether the password and the name are still those of the route.
  const auto finish = [this, self = shared_from_this(), id = client.GetId()](const absl::Status& status) {
    Client* const checked = gateway_.FindClient(id);
    if (checked == nullptr) return;
    absl::IsUnauthenticated(status) ? RefuseClient(*checked, status) : AttachOrEnqueue(*checked);
  };
  gateway_.GetPeers()
      .GetChannel(route_.agent_address)
      ->StartCall(control::LocateCompute::kType,
                  Encode(control::LocateCompute{route_.database_id, route_.login_version}), kAttemptTimeoutNs,
                  [&loop = gateway_.GetLoop(), finish](absl::StatusOr<std::string_view> reply) {
                    loop.Post(std::bind_front(finish, reply.status()));
                  });
}

void Database::AddEndedSession(pgwire::SessionId id, IdBlock block, std::string resumption) {
  if (waiting_clients_.size() >= gateway_.GetOptions().max_connection_count) return;
  WaitingClient waiting{.id = id,
                        .deadline_ns = io::GetMonotonicNs() + kComputeWaitTimeoutNs,
                        .token_block = block,
                        .final_resumption = std::move(resumption)};
  if (Link* link = FindLink(waiting)) return ReportEndedSession(*link, waiting);
  waiting_clients_.push_back(std::move(waiting));
  StartConnecting();
}

void Database::ReportEndedSession(Link& link, const WaitingClient& waiting) const {
  if (waiting.final_resumption.empty()) return OpenAndClose(link, waiting.id, waiting.handover);
  // A compute closes a link that opens an id twice, and a new client may have this one.
  if (link.AcceptsSessionState() && !link.HasClient(waiting.id))
    OpenAndClose(link, waiting.id, waiting.final_resumption);
}

Client* Database::FindClient(const WaitingClient& waiting) const {
  return waiting.final_resumption.empty() ? gateway_.FindClient(waiting.id) : nullptr;
}

void Database::RefuseClient(Client& client, const absl::Status& reason) const {
  if (client.HasLostCompute()) {
    Error error = MakeComputeLostError();
    error.detail = fmt::format("The session cannot be resumed: {}.", GetStatusMessage(reason));
    return client.Fail(error);
  }
  client.Fail(Error(
      sqlstate::kCannotConnectNow,
      fmt::format("database \"{}\" is not available: {}", route_.database_name, GetStatusMessage(reason))));
}

void Database::RefuseWaitingClients(absl::FunctionRef<bool(const WaitingClient&)> matches,
                                    const absl::Status& reason) {
  for (WaitingClient& waiting : std::exchange(waiting_clients_, {})) {
    if (!matches(waiting)) {
      waiting_clients_.push_back(std::move(waiting));
    } else if (Client* client = FindClient(waiting)) {
      RefuseClient(*client, reason);
    }
  }
}

void Database::AttachOrEnqueue(Client& client) {
  const bool is_short = client.GetHandover().size() <= kMaxTokenBytes;
  WaitingClient waiting{client.GetId(), io::GetMonotonicNs() + kComputeWaitTimeoutNs,
                        std::string(is_short ? client.GetHandover() : ""),
                        is_short ? client.GetTokenBlock() : std::nullopt};
  if (client.HasLostCompute()) waiting.idle_deadline_ns = io::GetMonotonicNs() + kIdleSessionWaitTimeoutNs;
  if (client.RequestsTicket()) waiting.ticket_request_ns = io::GetMonotonicNs();
  Link* const link = FindLink(waiting);
  if (link == nullptr) {
    waiting_clients_.push_back(std::move(waiting));
    return StartConnecting();
  }
  client.AttachToLink(*link, route_);
  if (link->GetClientCount() >= kClientsPerNewLink &&
      links_.size() < gateway_.GetOptions().links_per_database) {
    StartConnecting();
  }
}

void Database::StartConnecting() {
  if (std::exchange(is_connecting_, true)) return;
  gateway_.GetLoop().SpawnFiber([this, self = shared_from_this()] {
    for (int64_t last_attempt_ns = io::GetMonotonicNs();;) {
      const absl::Status status = OpenLink();
      const int64_t now_ns = io::GetMonotonicNs();
      // An attempt that outlasts its timeouts has failed only because this process was paused.
      const bool was_paused = now_ns - std::exchange(last_attempt_ns, now_ns) > kMaxAttemptNs;
      if (was_paused && !status.ok() && !gateway_.IsOnApplicationHost()) {
        for (WaitingClient& waiting : waiting_clients_) waiting.deadline_ns = now_ns + kComputeWaitTimeoutNs;
      }
      const bool is_queued =
          GetStatusMessage(status).find(control::LocateCompute::kQueuedMessage) != std::string::npos;
      const std::optional<int64_t> progress_ns =
          is_queued ? now_ns : gateway_.FindDepartureTimeNs(route_.agent_address);
      PostponeDeadlines(progress_ns);
      ServeWaitingClients(status);
      if (progress_ns) ReportProgressToGateways(*progress_ns);
      if (waiting_clients_.empty()) break;
      io::SleepFor(kRetryDelayNs);
    }
    is_connecting_ = false;
  });
}

void Database::PostponeDeadlines(std::optional<int64_t> progress_ns) {
  if (!progress_ns) return;
  for (WaitingClient& waiting : waiting_clients_) {
    waiting.deadline_ns = std::max(waiting.deadline_ns, *progress_ns + kComputeWaitTimeoutNs);
  }
}

void Database::ReportProgressToGateways(int64_t progress_ns) {
  const int64_t now_ns = io::GetMonotonicNs();
  RefuseWaitingClients(
      [&](const WaitingClient& waiting) {
        return waiting.ticket_request_ns != 0 &&
               now_ns - waiting.ticket_request_ns >= kProgressReportDelayNs &&
               progress_ns >= waiting.ticket_request_ns - kMaxAttemptNs;
      },
      absl::UnavailableError(control::LocateCompute::kQueuedMessage));
}

absl::Status Database::OpenLink() {
  const uint64_t generation = route_.generation;
  const absl::StatusOr<control::ComputeLocation> location = gateway_.GetPeers().Call(
      route_.agent_address, control::LocateCompute{route_.database_id, route_.login_version, generation},
      kAttemptTimeoutNs);
  if (location.ok() && location->address.empty()) {
    const auto route = Decode<control::Route>(location->successor_route);
    if (route && !is_dropped_ && route->generation > route_.generation) gateway_.FollowRoute(*route);
    return absl::UnavailableError("it is moving to another compute");
  }
  if (absl::IsFailedPrecondition(location.status()) || absl::IsUnauthenticated(location.status()))
    return location.status();
  if (!location.ok() && compute_address_.empty()) {
    return absl::UnavailableError("the agent of its host does not answer: " +
                                  GetStatusMessage(location.status()));
  }
  const std::string address = location.ok() ? location->address : compute_address_;
  std::shared_ptr<Link> link =
      Link::Connect(gateway_.GetEnvironment(),
                    {.key = gateway_.GetOptions().cluster_key,
                     .compute_address = address,
                     .database_id = route_.database_id},
                    route_.database_id, io::GetMonotonicNs() + kAttemptTimeoutNs, gateway_.GetProcess());
  if (link != nullptr && location.ok()) link->SetGeneration(location->generation);
  if (link == nullptr || generation != route_.generation || !AddLink(std::move(link))) {
    return absl::UnavailableError("its compute process does not answer");
  }
  compute_address_ = address;
  gateway_.ReportLinkedCompute(route_.database_id);
  return absl::OkStatus();
}

bool Database::AddLink(std::shared_ptr<Link> link) {
  RemoveUnusedLinks();
  link->SetRouter(router_);
  if (!is_dropped_) links_.push_back(std::move(link));
  return !is_dropped_;
}

void Database::ServeWaitingClients(const absl::Status& last_attempt) {
  if (last_attempt.ok()) {
    // The compute opens sessions in the order of their arrival.
    std::ranges::stable_partition(waiting_clients_, [this](const WaitingClient& waiting) {
      const Client* const client = FindClient(waiting);
      return client != nullptr && client->HasWaitingRequest();
    });
  }
  const int64_t now_ns = io::GetMonotonicNs();
  for (WaitingClient& waiting : std::exchange(waiting_clients_, {})) {
    Client* const client = FindClient(waiting);
    if (client != nullptr && client->HasLostCompute() && !client->HasWaitingRequest()) {
      waiting.deadline_ns =
          std::max(waiting.deadline_ns, std::min(now_ns + kComputeWaitTimeoutNs, waiting.idle_deadline_ns));
    }
    Link* const link = FindLink(waiting);
    const bool is_refused = is_dropped_ || (absl::IsPermissionDenied(last_attempt) && !waiting.token_block);
    const bool has_expired = now_ns >= waiting.deadline_ns;
    if (client == nullptr) {
      if (waiting.handover.empty() && waiting.final_resumption.empty()) continue;
      if (link == nullptr) {
        if (!is_refused && !has_expired) waiting_clients_.push_back(waiting);
        continue;
      }
      ReportEndedSession(*link, waiting);
    } else if (link != nullptr) {
      client->AttachToLink(*link, route_);
    } else if (is_refused ||
               ((has_expired || absl::IsUnauthenticated(last_attempt)) && client->GetHandover().empty())) {
      RefuseClient(*client, last_attempt);
    } else {
      waiting_clients_.push_back(waiting);
    }
  }
}

}  // namespace tusker::gateway
