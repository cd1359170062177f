// The commit point of a change of compute. An agent starts computes by itself when the controller is late, so
// etcd cannot decide: the new record is stored as tentative, and takes effect only if the old compute's agent
// then gives the database up, or is still silent. No leader guesses: a change stays undecided until there is
// evidence.
#pragma once

#include "controller/fleet.h"

namespace tusker::controller {

// As Handover::id, which no agent issues: the change is a failover from a silent agent, which Failover
// decides.
inline constexpr uint64_t kSilentHostHandoverId = 2;

// Every function parks.

// Asks the old agent to commit the database's tentative change, and finishes or calls it off. Fails with
// kAborted unless it has taken effect. The caller holds the lock of the database's name.
absl::Status CommitHandover(StateStore& store, NodeRegistry& nodes, control::DatabaseId id,
                            const control::Handover& handover, absl::Status& refusal);
// Under the same lock, these publish and store the decision. `refusal` receives the result of
// NodeRegistry::PublishDatabase.
absl::Status FinishHandover(StateStore& store, NodeRegistry& nodes, control::DatabaseId id,
                            const control::Handover& handover, absl::Status& refusal);
absl::Status CallOffHandover(StateStore& store, NodeRegistry& nodes, control::DatabaseId id);

// Looks for evidence on the undecided changes, or on those from or to `host`. Call it before a node gets the
// state, and periodically.
void ResolveInterruptedHandovers(StateStore& store, NodeRegistry& nodes, Fleet& fleet,
                                 const std::optional<std::string>& host = {});

}  // namespace tusker::controller
