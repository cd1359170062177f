#include "sql/session/local_session.h"

#include "io/event_loop.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "memory/lost_memory_exception.h"
#include "pgwire/read_only_option.h"
#include "sql/session/database.h"
#include "sql/session/session_file.h"
#include "sql/types/format.h"

namespace tusker::sql {

LocalSession::LocalSession(Database& database, std::string_view user_name,
                           const std::vector<std::pair<std::string, std::string>>& parameters,
                           Sandbox sandbox)
    : sandbox_(sandbox), session_(database, *this, database.AllocateProcessId()) {
  std::vector<std::pair<std::string, std::string>> all_parameters = {
      {"options",
       "--statement_timeout=0 --lock_timeout=0 --idle_in_transaction_session_timeout=0 "
       "--idle_session_timeout=0 --default_transaction_read_only=off"}};
  if (sandbox != Sandbox::kNone) all_parameters[0].second += fmt::format(" --{}", pgwire::kReadOnlyOption);
  all_parameters.insert(all_parameters.end(), parameters.begin(), parameters.end());
  session_.Open(user_name, all_parameters);
}

LocalSession::LocalSession(Database& database, SessionReader& reader)
    : session_(database, *this, database.AllocateProcessId()) {
  session_.Load(reader.BeginSession(), reader);
  reader.FinishSession();
}

std::vector<LocalResult> LocalSession::Run(std::string_view text, std::string_view copy_data) {
  current_ = {};
  results_.clear();
  std::optional<Error> failure;
  if (transaction_status_ == 'I') transaction_start_ns_ = io::GetMonotonicNs();
  std::optional<memory::AccountScope> scope;
  OpenAccountScope(scope);
  try {
    if (std::optional<Error> termination = session_.GetTerminationError()) throw *std::move(termination);
    RunToCompletion(text, copy_data, scope);
  } catch (Error& error) {
    failure = std::move(error);
  } catch (memory::LostMemoryException& exception) {
    failure = std::move(exception.error);
  }
  if (failure) session_.HandleError(*failure);
  transaction_status_ = session_.BecomeReady();
  CloseAccountScope(scope);
  keeps_rows_ = true;
  if (failure) throw Error(*std::move(failure));
  return std::move(results_);
}

void LocalSession::RunAndDiscard(std::string_view text) {
  keeps_rows_ = false;
  Run(text);
}

void LocalSession::OpenAccountScope(std::optional<memory::AccountScope>& scope) {
  if (io::EventLoop::GetCurrent() != nullptr && io::GetAccountScope() == nullptr)
    scope.emplace(session_.GetDatabase().GetAccountant(), account_, transaction_start_ns_);
}

void LocalSession::CloseAccountScope(std::optional<memory::AccountScope>& scope) {
  if (scope) transaction_start_ns_ = scope->GetStartNs();
  scope.reset();
}

void LocalSession::RunToCompletion(std::string_view text, std::string_view copy_data,
                                   std::optional<memory::AccountScope>& scope) {
  for (Progress progress = session_.RunQuery(text); progress != Progress::kDone;) {
    if (progress == Progress::kAwaitingCopyData) {
      session_.WriteCopyData(std::exchange(copy_data, {}));
      progress = session_.FinishCopy();
      continue;
    }
    if (progress == Progress::kWaitingForLock) {
      // The arbiter counts a statement as running while it has a scope.
      if (scope) scope->RecordLockWait();
      CloseAccountScope(scope);
      std::unique_lock lock(mutex_);
      lock_wait_ended_.Wait(lock, [this] { return std::exchange(has_lock_wait_ended_, false); });
      OpenAccountScope(scope);
    }
    progress = session_.Resume();
  }
}

void LocalSession::SendRowDescription(const ResultShape& shape) {
  current_.columns.assign(shape.columns.begin(), shape.columns.end());
}

bool LocalSession::SendRow(const ResultShape& shape, const Value* row, TypeContext& context) {
  if (!keeps_rows_) return true;
  auto& values = current_.rows.emplace_back(shape.columns.size());
  for (size_t index = 0; index < values.size(); ++index) {
    if (!row[index].IsNull())
      FormatText(shape.columns[index].type.oid, row[index], context, values[index].emplace());
  }
  return true;
}

void LocalSession::SendCommandComplete(std::string_view tag, std::optional<uint64_t> row_count) {
  current_.command_tag = row_count ? fmt::format("{} {}", tag, *row_count) : std::string(tag);
  results_.push_back(std::exchange(current_, {}));
}

bool LocalSession::SendCopyData(std::string_view data) {
  if (keeps_rows_) current_.rows.push_back({std::string(data)});
  return true;
}

void LocalSession::RecordRelation(Oid relation_oid) {
  if (std::ranges::count(relation_oids_, relation_oid) == 0) relation_oids_.push_back(relation_oid);
}

void LocalSession::WakeAfterLockWait() {
  const std::lock_guard lock(mutex_);
  has_lock_wait_ended_ = true;
  lock_wait_ended_.NotifyAll();
}

}  // namespace tusker::sql
