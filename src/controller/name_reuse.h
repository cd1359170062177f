// Clients with one connection string must never commit to two databases.
#pragma once

#include "controller/node_registry.h"

namespace tusker::controller {

// Parks, under the lock of `name`, before the database `claimant_id` takes that name. Fails while another
// database, which was renamed or dropped, may have a session that logged in under it.
absl::Status CheckNameHasNoSessions(const StateStore& store, NodeRegistry& nodes, const std::string& name,
                                    control::DatabaseId claimant_id);

// Parks. Fails while a dropped database named `name` is not fenced and may have a compute.
absl::Status CheckDroppedWritersHaveEnded(const StateStore& store, NodeRegistry& nodes,
                                          const std::string& name);

// Fails if the database's compute or agent is of a release whose handover loses the names that the sessions
// logged in under. After a rename, the old name would seem free. Parks.
absl::Status CheckRenameKeepsLoginNames(NodeRegistry& nodes, const DatabaseRecord& record);

}  // namespace tusker::controller
