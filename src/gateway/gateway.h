#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/controller_client.h"
#include "gateway/database.h"
#include "gateway/host_monitor.h"
#include "gateway/send_queue.h"
#include "io/system_loop.h"
#include "io/tls.h"
#include "io/tls_handshake_pool.h"
#include "rpc/server.h"
#include "service/metrics.h"

namespace tusker::gateway {

struct GatewayOptions {
  std::string name;
  std::string zone;
  std::string client_address;  // Shared with the other gateways of the machine.
  std::string peer_address;
  std::vector<std::string> controller_addresses;
  std::string cluster_key;
  std::string data_directory;
  // In place of the four above, for a gateway on an application's host: a file of database URLs.
  std::string database_urls_path;
  std::string certificate_path;
  std::string key_path;
  std::string tls_groups;  // See io::TlsCertificate::Load.
  bool allows_remote_plaintext = false;
  size_t links_per_database = 1;  // More links mean smaller batches (journal/scheduler.md).
  size_t max_connection_count = 16000;
  int64_t max_buffered_bytes = 256 * kMiB;
};

// One gateway process. Only the cryptography of TLS handshakes runs outside its loop. Lives as long as its
// loop.
class Gateway {
 public:
  struct Counters {
    uint64_t accepted_count = 0;
    uint64_t refused_count = 0;
    uint64_t login_query_count = 0;
    uint64_t routable_request_count = 0;
    uint64_t replica_read_count = 0;
    uint64_t replica_fallback_count = 0;
    uint64_t authentication_failure_count = 0;
    uint64_t answered_begin_count = 0;
    uint64_t interrupted_session_count = 0;
    uint64_t resumed_session_count = 0;
  };

  Gateway(const io::Environment& environment, GatewayOptions options);

  // Call it on a fiber. Clients are accepted once the routes are known, from the controller or the last run.
  absl::Status Start();
  // Reloads the certificate for new connections.
  absl::Status LoadCertificate();
  // Call it on a fiber. Reloads the file of database URLs, if there is one.
  absl::Status LoadDatabaseUrls();
  // Stops accepting connections, and exits when the last one has closed.
  void Drain();
  std::vector<service::Sample> CollectMetrics() const;

  const GatewayOptions& GetOptions() const { return options_; }
  bool IsDraining() const { return is_draining_; }
  bool IsOnApplicationHost() const { return !options_.database_urls_path.empty(); }
  // It belongs to the cluster, and has no connection to a controller.
  bool MayMissRoutes() const { return controller_ != nullptr && controller_->GetChannel() == nullptr; }
  const pgwire::GatewayProcess& GetProcess() const { return process_; }
  const io::Environment& GetEnvironment() const { return environment_; }
  io::EventLoop& GetLoop() const { return environment_.loop; }
  rpc::ChannelPool& GetPeers() { return peers_; }
  SendQueue& GetSendQueue() { return send_queue_; }
  StatePool& GetStatePool() { return state_pool_; }
  ConnectionSlots& GetSlots() { return slots_; }
  int64_t GetDatabaseCount() const { return std::ssize(database_ids_); }
  // The clients that are stalled with an enlarged input backlog.
  int& GetEnlargedBacklogCount() { return enlarged_backlog_count_; }
  Counters& GetCounters() { return counters_; }

  const control::Route* FindRoute(const std::string& database_name) const;
  // Calls the client's ResumeHandshake once every route that the controller has now has arrived, or after a
  // timeout. A gateway notices a lost controller only late, so a missing route alone proves nothing.
  void ConfirmRoutes(pgwire::SessionId id);
  Handshake::Policy GetHandshakePolicy(bool is_loopback);
  std::unique_ptr<io::Stream> StartTls(std::unique_ptr<io::Stream> stream, bool is_direct);
  const std::string& GetCertificateHash() const { return certificate_->GetEndPointHash(); }
  Client* FindClient(pgwire::SessionId id) const;
  void RemoveClient(pgwire::SessionId id);
  // Throws if the database was dropped.
  void ConnectToDatabase(Client& client, control::DatabaseId database_id);
  // See Database::AddEndedSession. It is called in a later iteration of the loop, unless the database is
  // gone.
  void ReportEndedSession(control::DatabaseId database_id, pgwire::SessionId id, IdBlock block,
                          std::string resumption);
  // The compute's agent may stop before it has told the controller the address.
  void ReportLinkedCompute(control::DatabaseId database_id);
  // When a database last left that host, as one after the other does in its failover.
  std::optional<int64_t> FindDepartureTimeNs(const std::string& agent_address) const;
  // Applies and saves a route that an agent has supplied.
  void FollowRoute(const control::Route& route);
  // Delivers the request to the gateway that has the session, and then closes the connection that sent it.
  void CancelAndClose(control::ForwardCancel request, pgwire::SessionId sender_id);
  // Output that clients have not read.
  void AddBufferedBytes(int64_t byte_count);
  // Output that waits for the send queue. Returns false if there is too much of it.
  bool AddQueuedBytes(int64_t byte_count);

 private:
  struct RouteWaiter {
    pgwire::SessionId id;
    int64_t arrival_ns;
  };

  void PollRouteWaiters();
  // Parks until the routes are known.
  absl::Status JoinCluster();
  // In a drain, closes the listener once it is not needed, and then exits once no connection is left.
  void AdvanceDrain();
  void AcceptClient(std::unique_ptr<io::Stream> stream);
  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  std::string GetChannelBindingAddress() const;
  control::Heartbeat MakeHeartbeat(bool is_first);
  void ApplyRoutes(const control::RouteUpdate& update);
  void ApplyRoute(const control::Route& route);
  void ForgetName(const control::Route& route);
  void RemoveDatabase(control::DatabaseId database_id);
  void SaveRoutesSoon();
  void EvictStalledClients();
  std::string GetRoutesPath() const { return options_.data_directory + "/routes"; }

  const io::Environment environment_;
  const GatewayOptions options_;
  std::optional<io::TlsCertificate> certificate_;
  std::optional<io::TlsCertificate> direct_certificate_;  // For clients that skip the SSL request.
  io::TlsHandshakePool handshake_pool_;
  rpc::ChannelPool peers_;
  HostMonitor host_monitor_{environment_, options_.cluster_key};
  std::unique_ptr<rpc::Server> peer_server_;
  std::unique_ptr<control::ControllerClient> controller_;
  std::unique_ptr<io::Listener> listener_;

  io::Event routes_received_;
  std::vector<control::GatewayPeer> gateways_;
  uint32_t own_index_ = 0;
  pgwire::GatewayProcess process_;
  absl::flat_hash_map<control::DatabaseId, std::shared_ptr<Database>> databases_;
  absl::flat_hash_map<std::string, control::DatabaseId> database_ids_;
  absl::flat_hash_map<std::string, int64_t> departure_times_ns_;  // By the agent's address.
  std::set<control::DatabaseId> newly_linked_ids_;                // Since the last heartbeat.
  std::deque<RouteWaiter> route_waiters_;  // PollRouteWaiters is scheduled while there are any.
  bool are_routes_unsaved_ = false;
  bool is_saving_routes_ = false;

  int enlarged_backlog_count_ = 0;
  StatePool state_pool_{static_cast<size_t>(options_.max_buffered_bytes)};
  ConnectionSlots slots_{options_.max_connection_count};
  absl::flat_hash_map<pgwire::SessionId, std::unique_ptr<Client>> clients_;
  uint32_t last_session_number_;
  SendQueue send_queue_;
  int64_t queued_bytes_ = 0;
  int64_t buffered_bytes_ = 0;
  bool is_eviction_scheduled_ = false;
  int cancel_fiber_count_ = 0;
  bool is_draining_ = false;
  bool is_closing_listener_ = false;
  Counters counters_;
};

}  // namespace tusker::gateway
