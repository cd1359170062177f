#include "cli/import/source_checks.h"

#include <fmt/core.h>

#include <array>
#include <chrono>
#include <set>
#include <thread>

#include "cli/import/table_copy.h"

namespace tusker::cli {
namespace {

using bench::Connection;
using std::chrono::steady_clock;

constexpr int kProbeRoundCount = 10;
// An idle primary sends a message every 30 s by default.
constexpr auto kStandbyProgressTimeout = std::chrono::seconds(90);
constexpr auto kStandbyPollInterval = std::chrono::milliseconds(100);

[[noreturn]] void ThrowStandbyError(std::string_view reason) {
  throw std::runtime_error(fmt::format(
      "nothing was imported, because the source is a standby that may lack commits: {}. Import from "
      "the primary, or pass --allow-live-source for a rehearsal",
      reason));
}

}  // namespace

void RequireDedicatedSessions(const std::string& url) {
  // A pooler that reuses the last server gives both clients the same one, and any other changes the server.
  std::array<Connection, 2> clients = {Connection(url), Connection(url)};
  std::array<std::set<int64_t>, 2> pids;
  for (int round = 0; round < kProbeRoundCount; ++round) {
    for (const size_t index : {0, 0, 1, 1})
      pids[index].insert(clients[index].Execute("SELECT pg_catalog.pg_backend_pid()").GetInteger());
    if (pids[0].size() == 1 && pids[1].size() == 1 && pids[0] != pids[1]) continue;
    throw std::runtime_error(
        "nothing was imported, because --from names a connection pooler that shares server sessions among "
        "its "
        "clients; name the server itself, or a pool in session mode");
  }
}

void RequireReadableRelations(Connection& source) {
  for (const std::vector<std::string>& names : {ListTables(source), ListSequences(source)}) {
    for (const std::string& name : names) {
      try {
        source.Execute(fmt::format("SELECT * FROM ONLY {} LIMIT 0", name));
      } catch (const bench::SqlError& error) {
        throw std::runtime_error(fmt::format(
            "nothing was imported, because the source's user cannot read all of {}: {}", name, error.what()));
      }
    }
  }
}

void RequireReplayingStandby(Connection& source) {
  if (source.Execute("SELECT pg_is_in_recovery()::int").GetInteger() == 0) return;
  const bench::QueryResult receiver =
      source.Execute("SELECT status, pg_is_wal_replay_paused()::int FROM pg_stat_wal_receiver");
  if (receiver.GetRowCount() == 0) ThrowStandbyError("it is not connected to its primary");
  if (*receiver.GetText(0, 0) == '\0') ThrowStandbyError("its user needs pg_read_all_stats to show its lag");
  if (receiver.GetInteger(0, 1) != 0) ThrowStandbyError("its replay is paused");
}

void RequireCurrentStandby(Connection& source, const std::string& url) {
  if (source.Execute("SELECT pg_is_in_recovery()::int").GetInteger() == 0) return;
  const std::string start_time = source.Execute("SELECT now()").GetText();
  const std::unique_ptr<Connection> monitor = OpenImportSession(url);
  std::string primary_lsn;
  std::string replayed_lsn;
  for (auto progress_time = steady_clock::now();; std::this_thread::sleep_for(kStandbyPollInterval)) {
    RequireReplayingStandby(*monitor);
    const bench::QueryResult receiver = monitor->ExecuteUnnamed(R"(
        SELECT (SELECT latest_end_lsn FROM pg_stat_wal_receiver WHERE last_msg_receipt_time > $1),
          pg_last_wal_replay_lsn())",
                                                                {start_time});
    if (primary_lsn.empty()) primary_lsn = receiver.GetText(0, 0);
    if (std::exchange(replayed_lsn, receiver.GetText(0, 1)) != replayed_lsn)
      progress_time = steady_clock::now();
    if (!primary_lsn.empty() &&
        monitor->ExecuteUnnamed("SELECT ($1::pg_lsn >= $2)::int", {replayed_lsn, primary_lsn}).GetInteger() !=
            0)
      return;
    if (steady_clock::now() - progress_time > kStandbyProgressTimeout)
      ThrowStandbyError(primary_lsn.empty() ? "its primary is silent"
                                            : "it does not replay what it has received");
  }
}

}  // namespace tusker::cli
