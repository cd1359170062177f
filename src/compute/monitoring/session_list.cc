#include "compute/monitoring/session_list.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "compute/monitoring/wait_sampler.h"
#include "io/clock.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "sql/parser/lexer.h"
#include "sql/session/monitoring/session_activity.h"
#include "transaction/engine.h"

namespace tusker::compute {
namespace {

// Like a constant, a comment can hold what a `read` token must not see.
std::string RemoveComments(std::string_view text) {
  std::string result;
  sql::Lexer lexer(text);
  const char* previous_end = text.begin();
  for (sql::Token token = lexer.ReadToken(); token.kind != sql::TokenKind::kEnd; token = lexer.ReadToken()) {
    const std::string_view gap(std::exchange(previous_end, token.text.end()), token.text.begin());
    result.append(gap.find_first_of("-/") == std::string_view::npos ? gap : " ").append(token.text);
  }
  return result;
}

constexpr size_t kMaxBlockingPidCount = 8;
constexpr int64_t kGatewayReplyDelayNs = 50 * kMillisecond;

enum class Rank : uint8_t { kRootBlocker, kWaitingBlocker, kNotIdle, kIdle };

// If the request waits in its gateway, the first call only asks for its text.
std::string PeekText(sql::Database& database, uint32_t pid) {
  std::string text;
  database.VisitSession(pid, [&](sql::SessionData& session) {
    text = session.client.PeekQueuedText(sql::kMaxQueryTextBytes + 1);
  });
  return text;
}

Rank GetRank(const sql::ActivityRow& row, bool is_blocker) {
  if (is_blocker) return row.wait_event == io::WaitEvent::kLock ? Rank::kWaitingBlocker : Rank::kRootBlocker;
  return row.state == sql::ActivityState::kIdle ? Rank::kIdle : Rank::kNotIdle;
}

// The holders of the lock, or else the conflicting waiters that are ahead in its queue.
std::vector<uint32_t> ListBlockingPids(sql::Database& database, uint32_t pid,
                                       const absl::flat_hash_set<uint32_t>& holder_pids) {
  std::vector<uint32_t> pids = database.GetEngine().GetBlockingSessionIds(pid);
  const auto is_waiter = [&](uint32_t other_pid) { return !holder_pids.contains(other_pid); };
  if (!std::ranges::all_of(pids, is_waiter)) std::erase_if(pids, is_waiter);
  pids.resize(std::min(pids.size(), kMaxBlockingPidCount));
  pids.shrink_to_fit();
  return pids;
}

}  // namespace

control::SessionList ListSessions(sql::Database& database, size_t max_count) {
  const std::vector<uint32_t> holders =
      database.GetEngine().ListAwaitedLockHolders(/*includes_transaction_locks=*/true);
  const absl::flat_hash_set<uint32_t> holder_pids(holders.begin(), holders.end());
  control::SessionList list;
  // A heap of the `max_count` first sessions, so that memory does not grow with their number.
  std::vector<std::tuple<Rank, int64_t, uint32_t>> selected;
  for (const uint32_t pid : database.ListProcessIds()) {
    io::YieldIfNeeded();
    const std::optional<sql::ActivityRow> row = database.FindActivity(pid);
    if (!row) continue;
    ++list.total_count;
    selected.emplace_back(GetRank(*row, holder_pids.contains(pid)), row->state_change_us, pid);
    std::ranges::push_heap(selected);
    if (selected.size() <= max_count) continue;
    std::ranges::pop_heap(selected);
    selected.pop_back();
  }
  std::ranges::sort_heap(selected);
  bool has_missing_text = false;
  for (const auto& [rank, state_change_us, pid] : selected) {
    io::YieldIfNeeded();
    const std::optional<sql::ActivityRow> row = database.FindActivity(pid);
    has_missing_text |=
        row && row->wait_event == io::WaitEvent::kAdmission && PeekText(database, pid).empty();
  }
  if (has_missing_text) io::SleepFor(kGatewayReplyDelayNs);
  for (const auto& [rank, state_change_us, pid] : selected) {
    io::YieldAfterLongStep();
    std::optional<sql::ActivityRow> row = database.FindActivity(pid);
    if (!row) continue;
    // A long message waits for memory before its statement begins.
    if (row->is_request_queued ||
        (row->wait_event == io::WaitEvent::kMemory && row->statement_text.empty())) {
      row->statement_text = PeekText(database, pid);
    } else if (row->statement_text.empty()) {
      row->statement_text = database.GetPlanCache().FindText(row->statement_id, sql::kMaxQueryTextBytes + 1);
    }
    list.sessions.push_back(
        {.pid = pid,
         .user_name = std::string(row->settings->Find("session_authorization").value_or("")),
         .application_name = std::string(row->settings->Find("application_name").value_or("")),
         .state = std::string(sql::GetStateName(row->state)),
         .wait = FormatWaitEvent(row->wait_event),
         .state_change_us = row->state_change_us,
         .transaction_start_us = row->transaction_start_us,
         .statement_text = sql::NormalizeText(RemoveComments(sql::TruncateQuery(row->statement_text)))});
    if (row->wait_event == io::WaitEvent::kLock)
      list.sessions.back().blocking_pids = ListBlockingPids(database, pid, holder_pids);
  }
  list.time_us = io::GetSystemClock().GetWallTimeUs();
  return list;
}

}  // namespace tusker::compute
