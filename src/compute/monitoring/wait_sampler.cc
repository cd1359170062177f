#include "compute/monitoring/wait_sampler.h"

#include <absl/hash/hash.h>

#include "common/units.h"
#include "io/clock.h"
#include "io/fiber.h"
#include "sql/session/active_session.h"
#include "sql/session/monitoring/session_activity.h"
#include "sql/session/session_roles.h"

namespace tusker::compute {
namespace {

constexpr int64_t kMeanIntervalNs = 100 * kMillisecond;
// A longer interval means that the process was paused, which says nothing about the sessions' waits.
constexpr int64_t kMaxIntervalNs = 1 * kSecond;
constexpr size_t kMaxSampledSessionCount = 256;
constexpr size_t kMaxCachedTextCount = 64;

}  // namespace

std::string FormatWaitEvent(io::WaitEvent event) {
  const io::WaitEventName name = io::GetWaitEventName(event);
  return fmt::format("{}:{}", name.type, name.name);
}

WaitSampler::WaitSampler(sql::Database& database, io::EventLoop& loop)
    : database_(database), loop_(loop), reservation_(database.GetAccountant(), memory::Consumer::kSessions) {
  database.GetCatalog().RegisterVirtualTable({"tusker_wait_history",
                                              "start_time timestamptz, wait_event_type text, wait_event "
                                              "text, query_id int8, query text, seconds float8",
                                              std::bind_front(&WaitSampler::ProduceHistoryRows, this)});
}

void WaitSampler::NotifyActivity() {
  if (state_.load(std::memory_order_relaxed) != State::kNotified &&
      state_.exchange(State::kNotified) == State::kStopped)
    loop_.Post([this] { ScheduleSample(); });
}

void WaitSampler::ScheduleSample() {
  const int64_t now_ns = io::GetMonotonicNs();
  // A fixed interval would meet a periodic client in the same phase each time.
  const auto jitter_ns = static_cast<int64_t>(absl::Hash<int64_t>()(now_ns) % kMeanIntervalNs);
  loop_.RunAfter(kMeanIntervalNs / 2 + jitter_ns,
                 [this, now_ns] { TakeSample(std::min(io::GetMonotonicNs() - now_ns, kMaxIntervalNs)); });
}

void WaitSampler::TakeSample(int64_t elapsed_ns) {
  bool is_active = state_.exchange(State::kSampling) == State::kNotified;
  // Each sampled session stands for `stride` sessions, and that many samples visit them all.
  const std::vector<uint32_t> process_ids = database_.ListProcessIds();
  const size_t stride = process_ids.size() / kMaxSampledSessionCount + 1;
  const double seconds = static_cast<double>(stride) * static_cast<double>(elapsed_ns) / kSecond;
  const int64_t time_us = io::GetSystemClock().GetWallTimeUs();
  for (size_t index = sample_count_++ % stride; index < process_ids.size(); index += stride)
    is_active |= SampleSession(process_ids[index], time_us, seconds);
  idle_sample_count_ = is_active ? 0 : idle_sample_count_ + 1;
  State expected = State::kSampling;
  if (idle_sample_count_ < stride || !state_.compare_exchange_strong(expected, State::kStopped))
    return ScheduleSample();
  statement_texts_ = {};
}

bool WaitSampler::SampleSession(uint32_t process_id, int64_t time_us, double seconds) {
  sql::ActivityRow row;
  database_.VisitSession(process_id, [&](sql::SessionData& session) { row = sql::ReadActivity(session); });
  if (row.state != sql::ActivityState::kActive) return false;
  std::string_view text = row.statement_text;
  if (text.empty() && !row.is_request_queued) text = FindStatementText(row.statement_id);
  const std::lock_guard lock(mutex_);
  wait_seconds_[static_cast<size_t>(row.wait_event)] += seconds;
  history_.AddTime(time_us, text, row.wait_event, seconds);
  if (const int64_t growth_bytes = history_.EstimateBytes() - reservation_.GetBytes(); growth_bytes > 0)
    reservation_.ForceGrow(growth_bytes);
  return true;
}

std::string_view WaitSampler::FindStatementText(uint32_t statement_id) {
  if (statement_id == 0) return {};
  if (statement_texts_.size() >= kMaxCachedTextCount) statement_texts_.clear();
  const auto [entry, is_new] = statement_texts_.try_emplace(statement_id);
  if (is_new) entry->second = database_.GetPlanCache().FindText(statement_id, sql::kMaxQueryTextBytes + 1);
  return sql::TruncateQuery(entry->second);
}

std::vector<std::pair<std::string, double>> WaitSampler::ListWaitSeconds() {
  std::vector<std::pair<std::string, double>> seconds;
  seconds.reserve(io::kWaitEventCount);
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < io::kWaitEventCount; ++index)
    seconds.emplace_back(FormatWaitEvent(static_cast<io::WaitEvent>(index)), wait_seconds_[index]);
  return seconds;
}

void WaitSampler::ProduceHistoryRows(sql::ExecutionContext& context, sql::VirtualRowSink& sink) {
  using sql::Value;
  // Rows do not record their role, so only the owner sees the texts.
  const bool is_owner = sql::CanInspectSessionsOf(
      static_cast<sql::SessionContext&>(context.functions).GetSession(), sql::kOwnerRoleOid);
  std::unique_lock lock(mutex_);
  const std::deque<WaitHistory::Row> rows = history_.GetRows();
  lock.unlock();
  for (const WaitHistory::Row& row : rows) {
    const io::WaitEventName name = io::GetWaitEventName(row.event);
    Value query_id = Value::Null();
    Value text = Value::Null();
    if (row.statement != nullptr) {
      query_id = Value::FromInteger(static_cast<int64_t>(row.statement->query_id));
      text = Value::FromBytes(is_owner ? std::string_view(row.statement->text) : "<insufficient privilege>");
    }
    sink.AddRow({Value::FromInteger(sql::UnixUsToTimestamp(row.start_time_us)), Value::FromBytes(name.type),
                 Value::FromBytes(name.name), query_id, text, Value::FromFloat(row.seconds)});
  }
}

}  // namespace tusker::compute
