// Messages that the controller exchanges with agents and gateways (types 170-189).
#pragma once

#include "control/agent_messages.h"
#include "pgwire/scram.h"

namespace tusker::control {

enum class NodeRole : uint8_t { kStorage, kAgent, kGateway, kController };

inline constexpr int64_t kHeartbeatIntervalNs = 500 * kMillisecond;
inline constexpr int64_t kHeartbeatTimeoutNs = 2500 * kMillisecond;

// Agent or gateway to controller, first on each connection. The controller answers with a complete HostUpdate
// or RouteUpdate, and then sends the changes.
struct RegisterNode {
  static constexpr uint16_t kType = 170;

  std::string name;
  NodeRole role = NodeRole::kAgent;
  std::string zone;
  std::string address;
  int budget_units = 0;  // Of an agent.
  TUSKER_FIELDS(name, role, zone, address, budget_units)
};

struct ComputeSummary {
  DatabaseId database_id = 0;
  std::string address;
  int granted_units = 0;
  TUSKER_FIELDS(database_id, address, granted_units)
};

// Agent or gateway to controller.
struct Heartbeat {
  static constexpr uint16_t kType = 171;
  using Reply = Acknowledgement;

  std::vector<ComputeSummary> changed_computes;  // Since the last heartbeat on this connection.
  TUSKER_FIELDS(changed_computes)
};

// Controller to agent.
struct HostUpdate {
  static constexpr uint16_t kType = 172;
  using Reply = Acknowledgement;

  bool is_complete = false;  // Every other database is removed.
  std::vector<Assignment> assignments;
  std::vector<DatabaseId> removed_database_ids;
  Handover handover;  // Of an assignment that has moved here.
  TUSKER_FIELDS(is_complete, assignments, removed_database_ids, handover)
};

struct Route {
  DatabaseId database_id = 0;
  std::string database_name;
  std::string owner_name;
  pgwire::ScramVerifier verifier;
  std::string agent_address;
  uint64_t generation = 0;
  TUSKER_FIELDS(database_id, database_name, owner_name, verifier, agent_address, generation)
};

// The top bits of a session id are the index of its gateway.
struct GatewayPeer {
  std::string name;
  uint32_t index = 0;
  std::string address;
  TUSKER_FIELDS(name, index, address)
};
inline constexpr uint32_t kMaxGatewayCount = 512;

// Controller to gateway.
struct RouteUpdate {
  static constexpr uint16_t kType = 173;
  using Reply = Acknowledgement;

  bool is_complete = false;  // Every other database is removed.
  std::vector<Route> routes;
  std::vector<DatabaseId> removed_database_ids;
  std::vector<GatewayPeer> gateways;  // Always all of them.
  TUSKER_FIELDS(is_complete, routes, removed_database_ids, gateways)
};

// A client's CancelRequest, from the gateway that received it to the one that has the session.
struct ForwardCancel {
  static constexpr uint16_t kType = 174;
  using Reply = Acknowledgement;

  uint32_t session_id = 0;
  uint32_t secret = 0;
  TUSKER_FIELDS(session_id, secret)
};

}  // namespace tusker::control
