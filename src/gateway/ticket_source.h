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

// Likewise, for a link that only resumes sessions. It uses neither the URL's password nor its database name.
absl::StatusOr<pgwire::LinkTicket> FetchResumptionTicket(const std::string& url,
                                                         const pgwire::ResumptionClaim& claim,
                                                         std::string_view handover_signature);

}  // namespace tusker::gateway
