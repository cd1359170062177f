// Confirmations of the commands that destroy data. Each asks on a terminal, and throws std::runtime_error
// unless the user agrees. Without a terminal, the error names --yes.
#pragma once

#include "admin/api_client.h"

namespace tusker::cli {

// `reference` is NAME or NAME.ID.
void ConfirmPurge(admin::ApiClient& api, const std::string& reference);
// Asks only if the database may have restorable history that `retention_seconds` does not cover.
void ConfirmRetention(admin::ApiClient& api, const std::string& name, int64_t retention_seconds);

}  // namespace tusker::cli
