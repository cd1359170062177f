// An application gateway's login to one database (see pgwire/link_ticket.h).
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "pgwire/link_ticket.h"

namespace tusker::gateway {

struct DatabaseLogin {
  std::string url;
  std::string database_name;
  std::string user_name;
  std::string password;
};

// Reads a URL from each line. Errors name the line, and never quote it.
absl::StatusOr<std::vector<DatabaseLogin>> ReadDatabaseLogins(const std::string& path);

// Parks the calling fiber. Fails with kPermissionDenied if trying again cannot help.
absl::StatusOr<pgwire::LinkTicket> FetchTicket(const std::string& url, const pgwire::LinkRequest& request);

}  // namespace tusker::gateway
