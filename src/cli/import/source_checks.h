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

// If `source` is a standby, it receives and replays log, and shows its lag.
void RequireReplayingStandby(bench::Connection& source);

// If `source` is a standby, waits until it has replayed what its sender had when the transaction of `source`
// began.
void RequireCurrentStandby(bench::Connection& source, const std::string& url);

}  // namespace tusker::cli
