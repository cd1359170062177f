#include "sql/session/session_file.h"

#include "io/fiber.h"
#include "sql/session/active_session.h"
#include "sql/session/cursor_file.h"
#include "sql/session/database.h"
#include "sql/session/session.h"
#include "sql/session/spilled_statements.h"

namespace tusker::sql {

void SessionWriter::Write(const SessionData& session) {
  StoredSession stored{.image = CaptureSessionImage(session)};
  std::vector<const NotificationHub::Batch*> new_batches;
  for (const auto& [batch, next_index] : session.database.GetNotificationHub().GetQueue(session)) {
    const auto [entry, is_new] = batch_indexes_.try_emplace(batch, batch_indexes_.size());
    if (is_new) new_batches.push_back(batch.get());
    stored.batches.push_back({entry->second, next_index});
  }
  std::vector<const PreparedStatement*> new_statements;
  const auto add_statement = [&](std::string name, const auto& statement, bool is_from_sql) {
    const auto [entry, is_new] = statement_indexes_.try_emplace(statement, statement_count_);
    statement_count_ += is_new ? 1 : 0;
    if (is_new) new_statements.push_back(statement.get());
    stored.statements.push_back({std::move(name), entry->second, is_from_sql});
  };
  if (session.IsUnnamedSpilled())
    stored.statements.push_back({.index = statement_count_++,
                                 .is_spilled = true,
                                 .is_copied = session.unnamed_copy == UnnamedCopy::kCurrent});
  if (session.unnamed_statement != nullptr) add_statement("", session.unnamed_statement, false);
  for (const NamedStatement* named : session.statements.GetAll())
    add_statement(named->name, named->statement, named->is_from_sql);
  stored.total_statement_count = statement_count_;
  stored.cursor_count = CountCursors(session);
  stored.total_batch_count = batch_indexes_.size();
  stored.notification_cap_bytes = session.database.GetNotificationHub().GetQueueCapBytes(session);

  file_.Append(Encode(stored));
  for (const NotificationHub::Batch* batch : new_batches)
    file_.Append(Encode(NotificationHub::GetNotifications(*batch)));
  if (session.IsUnnamedSpilled()) file_.Append(Encode(session.database.GetSpilledStatements().Read(session)));
  for (const PreparedStatement* statement : new_statements)
    file_.Append(Encode(CaptureStatement(*statement)));
  WriteCursors(session, file_);
}

const SessionImage& SessionReader::BeginSession() {
  session_ = ReadRecord<StoredSession>(file_);
  while (batches_.size() < session_.total_batch_count)
    batches_.push_back(hub_.MakeDurableBatch(ReadRecord<std::vector<Notification>>(file_)));
  return session_.image;
}

void SessionReader::ReadStatements(size_t total_count) {
  while (statements_.size() < total_count)
    statements_.push_back(
        {std::make_unique<SessionImage::Statement>(ReadRecord<SessionImage::Statement>(file_))});
}

void SessionReader::RestoreStatements(ActiveSession& session) {
  last_settings_ = session.data.settings;
  for (const StoredSession::StatementReference& reference : session_.statements) {
    ReadStatements(reference.index + 1);
    Statement& statement = statements_[reference.index];
    if (reference.is_spilled) {
      session.data.database.GetSpilledStatements().Add(session.data,
                                                       RestoreUnanalyzedStatement(session, *statement.image));
      session.data.unnamed_copy = reference.is_copied ? UnnamedCopy::kCurrent : UnnamedCopy::kOmitted;
      statement = {};
      continue;
    }
    const std::shared_ptr<PreparedStatement> restored =
        statement.restored != nullptr ? statement.restored : RestoreStatement(session, *statement.image);
    if (!restored->is_private) statement = {.restored = restored};
    AddRestoredStatement(session.data, reference.name, restored, reference.is_from_sql);
    io::YieldIfNeeded();
  }
}

void SessionReader::RestoreNotifications(SessionData& session) {
  std::vector<NotificationHub::QueuedBatch> queue;
  queue.reserve(session_.batches.size());
  for (const StoredSession::BatchReference& reference : session_.batches)
    queue.push_back({batches_.at(reference.index), reference.next_notification_index});
  hub_.Requeue(session, queue);
  hub_.InheritQueueCap(session, session_.notification_cap_bytes);
}

void SessionReader::RestoreCursors(ActiveSession& session) {
  ReadStatements(session_.total_statement_count);
  for (; session_.cursor_count > 0; --session_.cursor_count) ReadCursor(session, file_);
}

void SessionReader::FinishSession() {
  ReadStatements(session_.total_statement_count);
  for (; session_.cursor_count > 0; --session_.cursor_count) SkipCursor(file_);
}

bool Session::IsIdle() const {
  if (data_.active == nullptr) return !data_.activity.failed_block.is_open;
  return data_.activity.state == ActivityState::kIdle && CanWriteCursors(data_);
}

void Session::Save(SessionWriter& writer) const { writer.Write(data_); }

void Session::Load(const SessionImage& image, SessionReader& reader) {
  Restore(image, reader.GetLastSettings());
  reader.RestoreStatements(Activate());
  reader.RestoreCursors(Activate());
  Sync();
  BecomeReady();
  reader.RestoreNotifications(data_);
}

}  // namespace tusker::sql
