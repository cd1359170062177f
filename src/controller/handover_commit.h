// The commit point of a move, a rename or an upgrade. An agent resumes handed-over sessions by itself when
// the controller is late, so etcd cannot decide: the new record is stored as tentative, and takes effect only
// if the old compute's agent then gives the database up.
#pragma once

#include "controller/node_registry.h"

namespace tusker::controller {

// As Handover::id, which no agent issues: the change takes effect only if the old agent is still silent once
// etcd has stored it.
inline constexpr uint64_t kSilentHostHandoverId = 2;

// Parks. Stores `record`, publishes it if the old agent commits `handover`, and otherwise publishes the
// previous record again and fails with kAborted. `refusal` receives the result of
// NodeRegistry::PublishDatabase.
absl::Status CommitHandover(StateStore& store, NodeRegistry& nodes, const DatabaseRecord& record,
                            const Receipt& receipt, const control::Handover& handover, absl::Status& refusal);

// Parks. Decides the tentative records that earlier leaders have left. Call it before a node gets the state.
void ResolveInterruptedHandovers(StateStore& store, NodeRegistry& nodes);

}  // namespace tusker::controller
