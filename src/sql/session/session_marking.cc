#include "sql/session/session_marking.h"

#include "sql/session/database.h"
#include "sql/session/session.h"
#include "transaction/engine.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::sql {
namespace {

using transaction::SessionMarks;

// A session with more new values ends if the reply is lost.
constexpr size_t kMaxSequenceMarkBytes = 1024;

}  // namespace

void MarkSequenceValues(SessionData& session) {
  if (!session.may_save_sequence_value) return;
  std::string payload;
  for (const SequenceValue& entry : session.sequence_values) {
    // The last entry identifies lastval.
    if (!entry.is_unconfirmed && &entry != &session.sequence_values.back()) continue;
    Append<Oid>(payload, entry.sequence);
    Append<int64_t>(payload, entry.value);
  }
  if (payload.size() > kMaxSequenceMarkBytes) {
    session.has_unmarked_change = true;
    return;
  }
  SessionMarks& marks = session.database.GetEngine().GetSessionMarks();
  const uint32_t session_id = session.engine_state.GetSessionId();
  session.has_stored_mark ? marks.WriteAgain(session_id, SessionMarks::Kind::kSequenceValues, payload)
                          : marks.Write(session_id, SessionMarks::Kind::kSequenceValues, payload);
  session.has_stored_mark = true;
}

void Session::ConfirmReplies() {
  data_.has_unmarked_change = data_.has_unconfirmed_commit = data_.may_save_sequence_value = false;
  if (!data_.has_unconfirmed_sequence_value) return;
  data_.has_unconfirmed_sequence_value = false;
  for (SequenceValue& entry : data_.sequence_values) entry.is_unconfirmed = false;
}

void Session::ReleaseMark(int64_t delay_ns) {
  if (data_.has_stored_mark) data_.database.GetEngine().GetSessionMarks().Release(GetProcessId(), delay_ns);
  data_.has_stored_mark = false;
}

bool Session::ApplyMarks(uint64_t lost_compute_id, const TransactionImage& transaction,
                         bool has_unanswered_request) {
  if (lost_compute_id == 0) return !has_unanswered_request;  // A replica only borrows the state.
  SessionMarks& marks = data_.database.GetEngine().GetSessionMarks();
  const ReportedMarks reported = transaction.reported_marks.value_or(ReportedMarks());
  bool are_marks_known = true;
  const auto find_new_payload = [&](SessionMarks::Kind kind) -> std::optional<std::string> {
    std::optional<SessionMarks::Mark> mark = marks.FindMark(lost_compute_id, GetProcessId(), kind);
    are_marks_known &= mark.has_value() || kind == SessionMarks::Kind::kTermination;
    if (!mark || mark->number <= (reported.compute_id == lost_compute_id ? reported.newest_number : 0))
      return std::nullopt;
    return std::move(mark->payload);
  };
  if (find_new_payload(SessionMarks::Kind::kTermination) ||
      marks.WasTerminatedWhileDetached(GetProcessId(), data_.activity.backend_start_us))
    throw transaction::MakeInterruptionError(transaction::Interruption::kTerminate);
  if (!has_unanswered_request) return true;
  if (find_new_payload(SessionMarks::Kind::kChange))
    ThrowError(sqlstate::kCrashShutdown, "a transaction that changes the session may have been committed");
  const std::string payload = find_new_payload(SessionMarks::Kind::kSequenceValues).value_or("");
  for (ByteReader reader(payload); reader.IsValid() && !reader.IsAtEnd();) {
    const SequenceValue marked{.sequence = reader.Read<Oid>(), .value = reader.Read<int64_t>()};
    std::erase_if(data_.sequence_values,
                  [&](const SequenceValue& entry) { return entry.sequence == marked.sequence; });
    data_.sequence_values.push_back(marked);
    MarkCopyOutdated();
  }
  return are_marks_known;
}

}  // namespace tusker::sql
