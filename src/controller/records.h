// What the controller stores in etcd.
#pragma once

#include "control/controller_messages.h"

namespace tusker::controller {

enum class DatabaseState : uint8_t {
  kCreating,  // Its volume is being created. No client has its password.
  kReady,
  kDropped,  // Its compute is stopped, and its data is kept for the grace period.
  kPurging,  // Its copies are being deleted.
};

struct DatabaseRecord {
  control::Assignment assignment;
  DatabaseState state = DatabaseState::kCreating;
  std::string host;
  pgwire::ScramVerifier verifier;
  int64_t create_time_us = 0;
  int64_t drop_time_us = 0;
  uint64_t last_schedule_id = 0;
  // While the membership changes: the members that it changes to.
  std::vector<storage::Member> next_members;
  TUSKER_FIELDS(assignment, state, host, verifier, create_time_us, drop_time_us, last_schedule_id,
                next_members)
};

struct NodeRecord {
  std::string name;
  control::NodeRole role = control::NodeRole::kStorage;
  std::string zone;
  std::string address;
  int budget_units = 0;
  uint32_t gateway_index = 0;
  bool is_draining = false;  // It gets nothing new, and what it has moves away.
  TUSKER_FIELDS(name, role, zone, address, budget_units, gateway_index, is_draining)

  bool operator==(const NodeRecord&) const = default;
};

}  // namespace tusker::controller
