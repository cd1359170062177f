#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/controller_messages.h"
#include "gateway/link.h"

namespace tusker::gateway {

// A database's route, its links, and the authenticated clients that wait for one.
class Database final : public std::enable_shared_from_this<Database> {
 public:
  Database(Gateway& gateway, control::Route route) : gateway_(gateway), route_(std::move(route)) {}

  const control::Route& GetRoute() const { return route_; }
  // A new generation ends the sessions on the old compute, which is being fenced.
  void SetRoute(control::Route route);
  // Ends every session.
  void MarkDropped();

  // Attaches the client to a link, at once or when the compute serves.
  void AddClient(Client& client);

 private:
  struct WaitingClient {
    pgwire::SessionId id;
    int64_t deadline_ns;
  };

  // The open link with the fewest sessions, or null.
  Link* FindLeastLoadedLink();
  void StartConnecting();
  // Returns the reason if it fails.
  absl::Status OpenLink();
  void ServeWaitingClients(const absl::Status& last_attempt);
  void CloseLinks(const Error& error);

  Gateway& gateway_;
  control::Route route_;
  std::string compute_address_;  // The last one that the agent gave, for use while the agent is down.
  std::vector<std::shared_ptr<Link>> links_;
  std::vector<WaitingClient> waiting_clients_;
  bool is_connecting_ = false;
  bool is_dropped_ = false;
};

}  // namespace tusker::gateway
