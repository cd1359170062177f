// Calls that exist only for databases with replicas (types 190-199). A peer of an older release ignores them.
#pragma once

#include "control/agent_messages.h"

namespace tusker::control {

struct ReplicaStreamLocation {
  std::string address;
  TUSKER_FIELDS(address)
};

// Replica to the writer's agent, and that agent to the writer, which listens only from the first call on.
struct OpenReplicaStream {
  static constexpr uint16_t kType = 190;
  using Reply = ReplicaStreamLocation;

  DatabaseId database_id = 0;
  std::string listen_address;  // Set by the agent.
  TUSKER_FIELDS(database_id, listen_address)
};

struct CacheListing {
  int units = 0;
  int64_t eviction_count = 0;
  std::vector<std::pair<uint32_t, uint8_t>> pages;  // The id and the frequency of each.
  uint64_t next_frame_index = 0;                    // Zero after the last part.
  int64_t loaded_page_count = 0;                    // Grows with each page that enters the pool.
  TUSKER_FIELDS(units, eviction_count, pages, next_frame_index, loaded_page_count)
};

// What a replica's own reads need. See autoscaler::Inputs.
struct CacheDemand {
  int64_t working_set_bytes = 0;
  int max_growth_units = 0;
  TUSKER_FIELDS(working_set_bytes, max_growth_units)
};

// Replica to writer, on the connection of the stream: the writer's size, and a part of its cache.
struct ListCache {
  static constexpr uint16_t kType = 191;
  using Reply = CacheListing;

  uint64_t first_frame_index = 0;
  CacheDemand demand;
  TUSKER_FIELDS(first_frame_index, demand)
};

// Agent to controller: the writer has exited. Succeeds if the controller has begun to promote the standby,
// for which it calls CommitHandover with `handover_id`.
struct RequestPromotion {
  static constexpr uint16_t kType = 192;
  using Reply = Acknowledgement;

  DatabaseId database_id = 0;
  uint64_t generation = 0;
  uint64_t handover_id = 0;
  TUSKER_FIELDS(database_id, generation, handover_id)
};

// Gateway to a replica's agent, and that agent to the replica. Returns the address for RunRead.
struct OpenReadService : OpenReplicaStream {
  static constexpr uint16_t kType = 193;
};

// Gateway to replica. The reply's payload is the protocol's replies through ReadyForQuery. After any failure
// the request has had no effect. kFailedPrecondition concerns the statement, and other codes the replica.
// kResourceExhausted means that it has too many unanswered calls.
struct RunRead {
  static constexpr uint16_t kType = 194;

  DatabaseId database_id = 0;
  std::string_view state;  // The session's settings and the statements that it binds: pgwire/session_state.h.
  std::string_view request;      // A Query message, or messages through a Sync.
  bool prefers_replica = false;  // Otherwise it is refused while the writer can still grow.
  // The reply then begins with a pgwire::kRoutedParseType message: the unnamed statement's description.
  bool describes_statement = false;
  TUSKER_FIELDS(database_id, state, request, prefers_replica, describes_statement)
};

}  // namespace tusker::control
