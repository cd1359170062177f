// Writes idle sessions to a record file, and reads them in another compute of the same database. A statement
// or a batch of notifications that sessions share is stored once, and is shared again afterwards.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "buffer/record_file.h"
#include "sql/session/session_image.h"

namespace tusker::sql {

// No session of the database may run while it exists.
class SessionWriter {
 public:
  explicit SessionWriter(buffer::RecordFileWriter& file) : file_(file) {}

  void Write(const SessionData& session);

 private:
  buffer::RecordFileWriter& file_;
  // The keys are owned, so that no other object can take the address of one that a closed session has freed.
  absl::flat_hash_map<std::shared_ptr<PreparedStatement>, uint32_t> statement_indexes_;
  absl::flat_hash_map<std::shared_ptr<const NotificationHub::Batch>, uint32_t> batch_indexes_;
  uint32_t statement_count_ = 0;
};

// The first record of a session. It is followed by the batches and then the statements that no earlier
// session has, and by its cursors. Indexes count the file's records of each kind.
struct StoredSession {
  struct StatementReference {
    std::string name;  // Empty for the unnamed one.
    uint32_t index = 0;
    bool is_from_sql = false;
    bool is_spilled = false;  // No other session refers to it.
    bool is_copied = false;   // It is spilled, and the gateway's copy of the session has it.
    TUSKER_FIELDS(name, index, is_from_sql, is_spilled, is_copied)
  };
  struct BatchReference {
    uint32_t index = 0;
    uint64_t next_notification_index = 0;
    TUSKER_FIELDS(index, next_notification_index)
  };

  SessionImage image;
  std::vector<StatementReference> statements;
  std::vector<BatchReference> batches;
  uint32_t total_statement_count = 0;  // In the file, up to the end of this session.
  uint32_t total_batch_count = 0;
  int64_t notification_cap_bytes = 0;  // See NotificationHub::GetQueueCapBytes.
  uint32_t cursor_count = 0;
  TUSKER_FIELDS(image, statements, batches, total_statement_count, total_batch_count, notification_cap_bytes,
                cursor_count)
};

class SessionReader {
 public:
  SessionReader(buffer::RecordFileReader& file, NotificationHub& hub) : file_(file), hub_(hub) {}

  // Call FinishSession before the next one, also if the session could not be restored.
  const SessionImage& BeginSession();
  void RestoreStatements(ActiveSession& session);
  void RestoreCursors(ActiveSession& session);
  void RestoreNotifications(SessionData& session);
  void FinishSession();
  // Of the last call of RestoreStatements, or null.
  const SettingsPointer& GetLastSettings() const { return last_settings_; }

 private:
  // The image is dropped once the statement has been restored in a form that sessions can share.
  struct Statement {
    std::unique_ptr<SessionImage::Statement> image;
    std::shared_ptr<PreparedStatement> restored;
  };

  void ReadStatements(size_t total_count);

  buffer::RecordFileReader& file_;
  NotificationHub& hub_;
  StoredSession session_;
  SettingsPointer last_settings_;
  std::vector<Statement> statements_;
  std::vector<std::shared_ptr<const NotificationHub::Batch>> batches_;
};

// Throws XX001 if the record is malformed.
template <typename Record>
Record ReadRecord(buffer::RecordFileReader& file) {
  std::optional<Record> record = Decode<Record>(file.Read());
  if (!record) ThrowError(sqlstate::kDataCorrupted, "the saved sessions have a malformed record");
  return *std::move(record);
}

}  // namespace tusker::sql
