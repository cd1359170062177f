// The conditions on an import's source without which its copy could lack rows. Each function throws
// std::runtime_error unless its condition holds.
#pragma once

#include <string>

#include "bench/load/connection.h"

namespace tusker::cli {

// Each connection keeps one server process, unlike behind a pooler in transaction or statement mode. There
// the settings of the import and of pg_dump would reach other clients' sessions, and not their own. Changes
// no setting.
void RequireDedicatedSessions(const std::string& url);

// The user may read every row of every table, and every sequence. `source` is from OpenImportSession.
void RequireReadableRelations(bench::Connection& source);

// If `source`, which is connected to `url`, is a standby: it receives and replays the log of a primary that
// answers. Returns the URL of that primary, or an empty string if `source` is no standby. A standby cannot
// tell whether its sender is the primary, so without a `primary_url` each sender is asked in turn. The
// senders get no password, except from the password file.
std::string FindPrimaryOfStandby(bench::Connection& source, const std::string& url, std::string primary_url);

// Waits until the standby has replayed all that the primary has written.
void RequireCurrentStandby(const std::string& url, const std::string& primary_url);

}  // namespace tusker::cli
