#include "sql/session/cursor_file.h"

#include "common/units.h"
#include "io/fiber.h"
#include "sql/session/active_session.h"
#include "sql/session/database.h"
#include "sql/session/session_file.h"

namespace tusker::sql {
namespace {

constexpr size_t kRowBatchBytes = 64 * kKiB;

struct StoredCursor {
  struct Column {
    std::string name;
    Oid type = 0;
    int32_t typmod = -1;
    Oid table_oid = 0;
    int16_t column_number = 0;
    int16_t type_length = -1;
    TUSKER_FIELDS(name, type, typmod, table_oid, column_number, type_length)
  };

  std::string name;
  std::string text;
  bool is_scrollable = false;
  bool is_binary = false;
  uint64_t position = 0;
  std::vector<Column> columns;
  TUSKER_FIELDS(name, text, is_scrollable, is_binary, position, columns)
};

void WriteCursor(const Portal& cursor, buffer::RecordFileWriter& file) {
  StoredCursor stored{std::string(cursor.name), std::string(cursor.text), cursor.is_scrollable,
                      !cursor.formats.empty(), cursor.position};
  for (const ResultColumn& column : cursor.columns) {
    stored.columns.push_back({column.name, column.type.oid, column.type.typmod, column.table_oid,
                              column.column_number, column.type_length});
  }
  file.Append(Encode(stored));
  std::string batch;
  for (uint64_t index = 0; index < cursor.produced_count; ++index) {
    const bool is_reachable = cursor.is_scrollable || index >= cursor.position;
    AppendLengthPrefixed(batch, is_reachable ? cursor.stored_rows->ReadRecord(index) : "");
    if (batch.size() < kRowBatchBytes && index + 1 < cursor.produced_count) continue;
    file.Append(std::exchange(batch, {}));
    io::YieldIfNeeded();
  }
  file.Append("");
  // What stays in memory after this is what the successor needs too.
  cursor.stored_rows->TrySpill();
}

}  // namespace

bool CanWriteCursors(const SessionData& session) {
  if (session.active == nullptr) return true;
  int64_t total_bytes = 0;
  for (const auto& portal : session.active->named_portals) {
    if (portal->stored_rows == nullptr || !portal->is_exhausted) return false;
    total_bytes += portal->stored_rows->GetTotalBytes();
  }
  return total_bytes <= kMaxMovedCursorBytes;
}

uint32_t CountCursors(const SessionData& session) {
  return session.active != nullptr ? session.active->named_portals.size() : 0;
}

void WriteCursors(const SessionData& session, buffer::RecordFileWriter& file) {
  if (session.active == nullptr) return;
  for (const auto& portal : session.active->named_portals) WriteCursor(*portal, file);
}

void ReadCursor(ActiveSession& session, buffer::RecordFileReader& file) {
  const auto stored = ReadRecord<StoredCursor>(file);
  Portal& cursor = session.CreatePortal(stored.name);
  cursor.savepoint_serial = -1;
  cursor.state = Portal::State::kRunning;
  cursor.source = Portal::Source::kRows;
  cursor.is_declared = cursor.is_holdable = cursor.is_exhausted = true;
  cursor.returns_rows = cursor.counts_rows = true;
  cursor.is_scrollable = stored.is_scrollable;
  cursor.command_tag = "SELECT";
  cursor.text = cursor.arena.Copy(stored.text);
  cursor.position = stored.position;
  if (stored.is_binary) cursor.formats = {1};
  std::vector<ResultColumn> columns;
  columns.reserve(stored.columns.size());
  for (const StoredCursor::Column& column : stored.columns) {
    columns.push_back({column.name,
                       {column.type, column.typmod},
                       column.table_oid,
                       column.column_number,
                       column.type_length});
  }
  cursor.SetOwnColumns(std::move(columns));
  Database& database = session.data.database;
  cursor.stored_rows =
      std::make_unique<StoredRows>(database.GetSpillSpace(), database.GetAccountant(), cursor.columns.size());
  for (std::string batch; !(batch = file.Read()).empty(); io::YieldIfNeeded()) {
    for (ByteReader rows(batch); rows.IsValid() && !rows.IsAtEnd(); ++cursor.produced_count)
      cursor.stored_rows->AppendRecord(rows.ReadLengthPrefixed());
  }
  // Nothing reclaims an idle session's rows, and later sessions need the memory.
  cursor.stored_rows->TrySpill();
}

void SkipCursor(buffer::RecordFileReader& file) {
  while (!file.Read().empty()) io::YieldIfNeeded();
}

}  // namespace tusker::sql
