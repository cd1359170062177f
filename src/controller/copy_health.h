// How current the copies of a database's volume are.
#pragma once

#include <nlohmann/json.hpp>

#include "controller/node_registry.h"
#include "service/metrics.h"

namespace tusker::controller {

// The members that are up and could acknowledge the next commit promptly, as of their last reports.
std::vector<std::string> ListCurrentCopies(const NodeRegistry& nodes, const control::Assignment& assignment);

// Adds a sample for each copy that lags. The others have none, which spares six series for each database.
void AddCopyLagSamples(const NodeRegistry& nodes, const control::Assignment& assignment,
                       std::vector<service::Sample>& samples);

// Asks the members that are up, and returns each one's node, state and lag_bytes. Parks.
nlohmann::json DescribeCopies(NodeRegistry& nodes, const control::Assignment& assignment, bool is_stalled);

}  // namespace tusker::controller
