// tusker db import.
#pragma once

#include "admin/api_client.h"

namespace tusker::cli {

struct ImportOptions {
  std::string source_url;
  std::string primary_url;  // Optional, for a source that is a standby.
  int job_count = 4;
  bool only_checks = false;
  bool skips_unsupported = false;
  bool accepts_byte_order = false;  // Although the source has a linguistic collation.
  bool allows_live_source = false;  // For a rehearsal: keeps a copy that lacks the source's later writes.
};

// `settings` is the body of the request that creates the database. The import fills a database of another
// name and renames that, so the requested name never has a partial copy. Returns the URL, or nothing after a
// mere check. Failures throw std::runtime_error.
std::optional<std::string> ImportDatabase(admin::ApiClient& api, nlohmann::json settings,
                                          const ImportOptions& options);

}  // namespace tusker::cli
