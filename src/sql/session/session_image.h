// The state of an idle session in a form that another compute of the same database can restore.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/codec.h"
#include "sql/session/lost_begin_names.h"
#include "sql/session/notifications/notification_hub.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

struct SessionImage {
  struct Column {
    std::string name;
    Oid type = 0;
    int32_t typmod = -1;
    TUSKER_FIELDS(name, type, typmod)
  };
  struct Statement {
    std::string name;  // Empty for the unnamed one.
    std::string text;
    std::vector<Oid> parameter_types;
    bool is_from_sql = false;
    bool is_query = false;
    bool returns_rows = false;
    std::vector<Column> columns;  // As the client knows them, whatever has happened to the schema since.
    PreparedConstants constants;
    PreparedConstants enum_constants;
    // Only with either of those.
    uint32_t descriptor_field_count = 0;     // See CountDescriptorFields.
    std::optional<std::string> search_path;  // That it was prepared under.
    std::vector<Oid> declared_types;         // As in PreparedStatement.
    uint32_t semantics_version = 0;          // See kSemanticsVersion. Also zero from release 0.2.0.
    bool is_deferred = false;                // Earlier releases take it for a query with that description.
    TUSKER_FIELDS(name, text, parameter_types, is_from_sql, is_query, returns_rows, columns, constants,
                  enum_constants, descriptor_field_count, search_path, declared_types, semantics_version,
                  is_deferred)
  };
  struct AdvisoryLock {
    uint64_t key = 0;
    bool is_key_pair = false;
    bool is_shared = false;
    uint32_t hold_count = 1;  // An older compute repeats the lock instead.
    TUSKER_FIELDS(key, is_key_pair, is_shared, hold_count)
  };

  SettingValues reset_settings;
  SettingValues settings;
  std::vector<Statement> statements;
  std::vector<SequenceValue> sequence_values;
  std::vector<AdvisoryLock> advisory_locks;
  int64_t backend_start_us = 0;
  std::vector<std::string> channels;
  std::vector<Notification> undelivered_notifications;
  LostStatements lost_statements;
  LostBeginNames::Hashes lost_begin_hashes;
  TUSKER_FIELDS(reset_settings, settings, statements, sequence_values, advisory_locks, backend_start_us,
                channels, undelivered_notifications, lost_statements, lost_begin_hashes)

  // True if no other session may run on the new compute before this one is restored: it could take one of the
  // locks, or send a notification that this one would miss.
  bool MustBeRestoredFirst() const { return !advisory_locks.empty() || !channels.empty(); }
};

// Of an idle session. Leaves out the statements and notifications, which sessions share (session_file.h).
// Only a compute of protocol version 2 or lower puts them into the image.
SessionImage CaptureSessionImage(const SessionData& session);
// Without a name.
SessionImage::Statement CaptureStatement(const PreparedStatement& statement, bool includes_text = true);
std::shared_ptr<PreparedStatement> RestoreStatement(ActiveSession& session,
                                                    const SessionImage::Statement& image);
// Keeps the image's description, and leaves analyzing the text to the first execution.
std::shared_ptr<PreparedStatement> RestoreUnanalyzedStatement(ActiveSession& session,
                                                              const SessionImage::Statement& image);
// An empty `name` is that of the unnamed statement.
void AddRestoredStatement(SessionData& session, std::string_view name,
                          std::shared_ptr<PreparedStatement> statement, bool is_from_sql);
// Restores everything but the settings. Throws 55P03 if another session holds one of the advisory locks.
void RestoreSessionImage(ActiveSession& session, const SessionImage& image);

}  // namespace tusker::sql
