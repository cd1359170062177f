// The API's routes for the sessions of a database. They bypass the gateways and the compute's admission.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "common/status.h"
#include "control/session_messages.h"
#include "controller/api_call.h"

namespace tusker::controller {

using nlohmann::json;

namespace {

constexpr int64_t kCallTimeoutNs = 5 * kSecond;
constexpr size_t kDefaultSessionCount = 100;
constexpr size_t kMaxSessionCount = 500;

template <typename Request>
absl::StatusOr<typename Request::Reply> CallHost(Fleet& fleet, NodeRegistry& nodes,
                                                 const std::string& database_name, Request request) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet.GetReadyDatabase(database_name));
  request.database_id = record.assignment.database_id;
  auto reply = nodes.CallAgent(record.host, request, kCallTimeoutNs);
  if (reply.ok() || absl::IsNotFound(reply.status())) return reply;
  return absl::FailedPreconditionError(fmt::format(
      "database \"{}\" on host {}: {}{}", database_name, record.host, GetStatusMessage(reply.status()),
      absl::IsDeadlineExceeded(reply.status()) ? "; its agent or compute hangs, or is of an older release"
                                               : ""));
}

// Without it, a repeated request would act on the compute's successor. A full etcd must not fail the request.
absl::Status StoreReceipt(StateStore& store, const Receipt& receipt) {
  const absl::Status status = store.PutReceipt(receipt);
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

json DescribeSession(const control::SessionDescription& session, int64_t time_us) {
  const auto get_age_seconds = [&](int64_t start_us) {
    return start_us == 0 ? json() : json(static_cast<double>(std::max<int64_t>(time_us - start_us, 0)) / 1e6);
  };
  return {{"pid", session.pid},
          {"user", session.user_name},
          {"application", session.application_name},
          {"state", session.state},
          {"wait", session.wait},
          {"state_seconds", get_age_seconds(session.state_change_us)},
          {"transaction_seconds", get_age_seconds(session.transaction_start_us)},
          {"blocked_by", session.blocking_pids},
          {"query", session.statement_text}};
}

}  // namespace

Api::Result Api::ListSessions(const Call& call) {
  const auto limit =
      static_cast<uint32_t>(GetCountParameter(call.query, "limit", kDefaultSessionCount, kMaxSessionCount));
  TUSKER_ASSIGN_OR_RETURN(
      const control::SessionList list,
      CallHost(fleet_, nodes_, call.arguments[0], control::ListSessions{.max_count = limit}));
  json sessions = json::array();
  for (const control::SessionDescription& session : list.sessions)
    sessions.push_back(DescribeSession(session, list.time_us));
  return json{{"sessions", sessions}, {"total_count", list.total_count}};
}

Api::Result Api::SignalSession(const Call& call) {
  control::SignalSession request{.terminates = call.route.ends_with("/terminate")};
  if (!absl::SimpleAtoi(call.arguments[1], &request.pid))
    return absl::InvalidArgumentError("a session's pid is a positive 32-bit integer");
  TUSKER_RETURN_IF_ERROR(CallHost(fleet_, nodes_, call.arguments[0], request).status());
  return MakeEmptyReply(StoreReceipt(store_, call.receipt));
}

Api::Result Api::RestartDatabase(const Call& call) {
  const control::RestartCompute request{.request_id = call.receipt.key_hash.empty() ? call.receipt.salt
                                                                                    : call.receipt.key_hash};
  TUSKER_RETURN_IF_ERROR(CallHost(fleet_, nodes_, call.arguments[0], request).status());
  return MakeEmptyReply(StoreReceipt(store_, call.receipt));
}

}  // namespace tusker::controller
