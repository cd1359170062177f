#include "cli/import/source_checks.h"

#include <fmt/core.h>

#include <array>
#include <chrono>
#include <set>
#include <thread>

#include "cli/import/pg_dump.h"
#include "cli/import/table_copy.h"

namespace tusker::cli {
namespace {

using bench::Connection;
using std::chrono::steady_clock;

constexpr int kProbeRoundCount = 10;
constexpr int kMaxSenderCount = 16;
// An idle primary flushes the last part of its log within 15 s.
constexpr auto kStandbyProgressTimeout = std::chrono::seconds(30);
constexpr auto kStandbyPollInterval = std::chrono::milliseconds(100);

[[noreturn]] void ThrowStandbyError(std::string_view reason) {
  throw std::runtime_error(fmt::format(
      "nothing was imported, because the source is a standby that may lack commits: {}. Import from "
      "the primary, or pass --allow-live-source for a rehearsal",
      reason));
}

bool IsStandby(Connection& server) {
  return server.Execute("SELECT pg_is_in_recovery()::int").GetInteger() != 0;
}

void RequireReplayingStandby(Connection& source) {
  const bench::QueryResult receiver =
      source.Execute("SELECT status, pg_is_wal_replay_paused()::int FROM pg_stat_wal_receiver");
  if (receiver.GetRowCount() == 0) ThrowStandbyError("it is not connected to its primary");
  if (*receiver.GetText(0, 0) == '\0') ThrowStandbyError("its user needs pg_read_all_stats to show its lag");
  if (receiver.GetInteger(0, 1) != 0) ThrowStandbyError("its replay is paused");
}

std::string FollowSenders(const std::string& url) {
  std::string server_url = url;
  std::string address;
  try {
    for (int sender_count = 0; sender_count <= kMaxSenderCount; ++sender_count) {
      const std::unique_ptr<Connection> server = OpenImportSession(server_url);
      if (!IsStandby(*server)) return server_url;
      const bench::QueryResult sender = server->Execute(
          "SELECT sender_host, sender_port FROM pg_stat_wal_receiver WHERE sender_host <> ''");
      if (sender.GetRowCount() == 0)
        ThrowStandbyError(fmt::format("its sender {} is not connected to a primary", address));
      address = fmt::format("{}:{}", sender.GetText(0, 0), sender.GetText(0, 1));
      server_url = ReplaceConnectionParameters(url, {{"host", sender.GetText(0, 0)},
                                                     {"port", sender.GetText(0, 1)},
                                                     {"hostaddr", ""},
                                                     {"password", ""},
                                                     {"target_session_attrs", "any"},
                                                     {"connect_timeout", "10"}});
    }
  } catch (const bench::SqlError& error) {
    throw std::runtime_error(fmt::format(
        "nothing was imported, because the source is a standby, and only its primary knows whether it lacks "
        "commits. "
        "Pass --primary URL, or --allow-live-source for a rehearsal. Its sender {} cannot be asked: {}",
        address, error.what()));
  }
  ThrowStandbyError("none of its senders is a primary");
}

// Returns the end of the primary's log. Log positions are comparable only on one timeline of one cluster.
std::string ReadPrimaryLsn(Connection& standby, const std::string& primary_url) {
  const std::unique_ptr<Connection> primary = OpenImportSession(primary_url);
  if (IsStandby(*primary)) ThrowStandbyError("the server that should be its primary is a standby too");
  const bench::QueryResult state = primary->Execute(R"(
      SELECT system_identifier || ' ' || ('x' || left(pg_walfile_name(lsn), 8))::bit(32)::int, lsn
      FROM pg_control_system(), pg_current_wal_lsn() lsn)");
  const std::string timeline = standby
                                   .Execute(R"(
      SELECT system_identifier || ' ' || (SELECT greatest(received_tli, receive_start_tli) FROM pg_stat_wal_receiver)
      FROM pg_control_system())")
                                   .GetText();
  if (timeline != state.GetText(0, 0))
    ThrowStandbyError(fmt::format("its system identifier and timeline are {}, and the primary's are {}",
                                  timeline, state.GetText(0, 0)));
  return state.GetText(0, 1);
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

std::string FindPrimaryOfStandby(Connection& source, const std::string& url, std::string primary_url) {
  if (!IsStandby(source)) return "";
  RequireReplayingStandby(source);
  if (primary_url.empty()) primary_url = FollowSenders(url);
  ReadPrimaryLsn(source, primary_url);
  return primary_url;
}

void RequireCurrentStandby(const std::string& url, const std::string& primary_url) {
  const std::unique_ptr<Connection> monitor = OpenImportSession(url);
  RequireReplayingStandby(*monitor);
  const std::string primary_lsn = ReadPrimaryLsn(*monitor, primary_url);
  std::string replayed_lsn;
  for (auto progress_time = steady_clock::now();; std::this_thread::sleep_for(kStandbyPollInterval)) {
    const bench::QueryResult replay = monitor->ExecuteUnnamed(
        "SELECT lsn, (lsn >= $1::pg_lsn)::int FROM pg_last_wal_replay_lsn() lsn", {primary_lsn});
    if (replay.GetInteger(0, 1) != 0) return;
    RequireReplayingStandby(*monitor);
    if (std::exchange(replayed_lsn, replay.GetText(0, 0)) != replayed_lsn)
      progress_time = steady_clock::now();
    if (steady_clock::now() - progress_time > kStandbyProgressTimeout)
      ThrowStandbyError(
          fmt::format("its replay stays at {}, and the primary's log ends at {}", replayed_lsn, primary_lsn));
  }
}

}  // namespace tusker::cli
