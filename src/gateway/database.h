#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/controller_messages.h"
#include "gateway/link.h"

namespace tusker::gateway {

// A database's route, its links, and the authenticated clients that wait for one.
class Database : public std::enable_shared_from_this<Database> {
 public:
  Database(Gateway& gateway, control::Route route) : gateway_(gateway), route_(std::move(route)) {
    UpdateRouter();
  }
  virtual ~Database() = default;

  const control::Route& GetRoute() const { return route_; }
  // A new generation closes the links to the old compute, which is being fenced.
  void SetRoute(control::Route route);
  std::optional<control::ComputeSummary> FindLinkedCompute() const;
  bool HasClients() const;
  // Ends every session.
  void MarkDropped();

  // Attaches the client to a link, at once or when the compute serves. A session that follows a move waits
  // without a timeout.
  void AddClient(Client& client);
  // For a session that has ended while it had no compute. The next one opens it with `resumption` and closes
  // it, and so drops its temporary tables.
  void AddEndedSession(pgwire::SessionId id, IdBlock block, std::string resumption);

 protected:
  struct WaitingClient {
    pgwire::SessionId id;
    int64_t deadline_ns;
    // Of a session that follows a move. If its client leaves, the next compute still has to be told.
    std::string handover;
    std::optional<IdBlock> token_block;  // See Client::GetTokenBlock.
    int64_t idle_deadline_ns = 0;        // Set if it has lost its compute. Applies while it has no request.
    int64_t ticket_request_ns = 0;       // Set for the login of an application gateway.
    std::string final_resumption;        // See AddEndedSession. The entry then stands for no client.
  };

  // Returns null if the client has to wait for OpenLink.
  virtual Link* FindLink(const WaitingClient& /*waiting*/) { return FindLeastLoadedLink(); }
  // Returns the reason if it fails. kPermissionDenied ends the wait of the clients that have no token.
  virtual absl::Status OpenLink();

  // The open link with the fewest sessions, or null.
  Link* FindLeastLoadedLink();
  // Returns false if the database was dropped.
  bool AddLink(std::shared_ptr<Link> link);
  void StartConnecting();
  const std::vector<WaitingClient>& GetWaitingClients() const { return waiting_clients_; }
  void RefuseWaitingClients(absl::FunctionRef<bool(const WaitingClient&)> matches,
                            const absl::Status& reason);

  Gateway& gateway_;

 private:
  bool HasOpenLink(std::optional<uint64_t> generation = {}) const;
  void RemoveUnusedLinks();
  void UpdateRouter();
  void AttachOrEnqueue(Client& client);
  // For an entry without a client.
  void ReportEndedSession(Link& link, const WaitingClient& waiting) const;
  Client* FindClient(const WaitingClient& waiting) const;
  void RefuseClient(Client& client, const absl::Status& reason) const;
  // A wait behind the starts or failovers of other databases counts only from their last progress.
  void PostponeDeadlines(std::optional<int64_t> progress_ns);
  // Refuses the logins of application gateways with the message that postpones their own deadlines.
  void ReportProgressToGateways(int64_t progress_ns);
  void ServeWaitingClients(const absl::Status& last_attempt);
  // Keeps the links to a compute of `kept_generation`.
  void CloseLinks(const Error& error, std::optional<uint64_t> kept_generation = {});

  control::Route route_;
  std::string compute_address_;  // The last one that the agent gave, for use while the agent is down.
  std::vector<std::shared_ptr<Link>> links_;
  std::shared_ptr<ReplicaRouter> router_;  // Null unless the route has had a replica.
  std::vector<WaitingClient> waiting_clients_;
  bool is_connecting_ = false;
  bool is_dropped_ = false;
};

}  // namespace tusker::gateway
