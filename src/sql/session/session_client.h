// Where a session sends its results. The protocol layer implements it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/error.h"
#include "io/wait_event.h"
#include "sql/types/type.h"
#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

class SessionUndo;

struct SessionUndoDeleter {
  void operator()(SessionUndo* undo) const;
};
using SessionUndoPointer = std::unique_ptr<SessionUndo, SessionUndoDeleter>;

struct ResultColumn {
  std::string name;
  Type type;
  Oid table_oid = 0;
  int16_t column_number = 0;
  int16_t type_length = -1;  // pg_type.typlen.

  bool operator==(const ResultColumn&) const = default;
};

// The protocol's format codes: none (all text), one for all values, or one for each.
struct Formats {
  std::span<const int16_t> codes;

  bool IsBinary(size_t index) const { return !codes.empty() && codes[codes.size() == 1 ? 0 : index] != 0; }
};

struct ResultShape {
  std::span<const ResultColumn> columns;
  Formats formats;
};

// Why a call that runs statements has returned.
enum class Progress : uint8_t {
  kDone,
  kWaitingForLock,    // Call nothing until WakeAfterLockWait, and then Resume.
  kOutputFull,        // Call Resume when the client has room for more output.
  kAwaitingCopyData,  // Call WriteCopyData and then FinishCopy, or HandleError.
};

// Except for the Wake methods, a session calls it only from within its own methods.
class SessionClient {
 public:
  virtual void SendRowDescription(const ResultShape& shape) = 0;
  // Returns false once so much output is buffered that the statement should pause.
  virtual bool SendRow(const ResultShape& shape, const Value* row, TypeContext& context) = 0;
  virtual void SendCommandComplete(std::string_view tag, std::optional<uint64_t> row_count) = 0;
  virtual void SendEmptyQueryResponse() = 0;
  virtual void SendPortalSuspended() = 0;
  virtual void SendNotice(std::string_view severity, const Error& notice) = 0;
  virtual void SendParameterStatus(std::string_view name, std::string_view value) = 0;
  virtual void SendNotification(uint32_t /*sender_id*/, std::string_view /*channel*/,
                                std::string_view /*payload*/) {}

  virtual void SendCopyInResponse(bool is_binary, int column_count) = 0;
  virtual void SendCopyOutResponse(bool is_binary, int column_count) = 0;
  // Returns false like SendRow.
  virtual bool SendCopyData(std::string_view data) = 0;
  virtual void SendCopyDone() = 0;

  // A statement that is rerun discards what it has sent during the current call.
  virtual size_t GetOutputMark() = 0;
  virtual void DiscardOutput(size_t mark) = 0;
  // Continues `hash` over the rows that were sent since `mark`. Nothing if the client cannot.
  virtual std::optional<uint64_t> HashRows(size_t /*mark*/, uint64_t /*hash*/) { return std::nullopt; }
  // A client that may discard output after the call that produced it keeps this pointer beside that output,
  // and resets it when it sends the output. See Session::AbandonOutput.
  virtual SessionUndoPointer* GetUndoSlot() { return nullptr; }
  virtual bool IsOutputFull() = 0;
  // True if a paused statement is resumed only to free its memory, because its client does not read.
  virtual bool ShouldSpillResult() { return false; }
  // How long the request has waited in the server's queues, which counts toward the statement_timeout of its
  // first statement. Zero on further calls.
  virtual int64_t TakeQueueTimeNs() { return 0; }

  // Connection limits refuse only a login, and do not count an internal session.
  enum class Origin : uint8_t { kLogin, kMove, kInternal };
  virtual Origin GetOrigin() const { return Origin::kLogin; }

  // For SQL from someone who may neither change data nor disturb other sessions. No statement changes it.
  // kPlanOnly also ends each statement with 57014 before it evaluates anything, and kBindOnly before it is
  // planned, since the planner reads rows. See sandbox.h.
  enum class Sandbox : uint8_t { kNone, kReadOnly, kPlanOnly, kBindOnly };
  virtual Sandbox GetSandbox() const { return Sandbox::kNone; }
  // Under Sandbox::kBindOnly, for each table and index that a query could read.
  virtual void RecordRelation(Oid /*relation_oid*/) {}

  // On any thread. False while a request or a reply waits for the server, so that no idle timeout applies.
  // Call Session::RestartIdleTimeout when such a wait ends.
  virtual bool IsAwaited() { return true; }

  struct Wait {
    io::WaitEvent event = io::WaitEvent::kNone;
    bool is_before_turn = false;  // A request waits for the session to be called.
    // Of a read that runs on a replica. Zero if there is none.
    int64_t routed_start_time_us = 0;
    std::string routed_text;
  };
  // On any thread. Nothing if the client does not track its waits.
  virtual std::optional<Wait> FindWait() { return std::nullopt; }
  // On any thread. The start of the SQL of a request that waits for its turn, if that has arrived. Not
  // validated.
  virtual std::string PeekQueuedText(size_t /*max_bytes*/) { return {}; }

  // These run on any thread, and must only schedule work.
  // Exactly once after each Progress::kWaitingForLock, possibly before the session has returned it.
  virtual void WakeAfterLockWait() = 0;
  // Session::GetTerminationError has a value now.
  virtual void WakeForTermination() = 0;
  // The running statement was cancelled, or has timed out. If it is paused, Resume throws. Also for a cancel
  // request while no statement runs, since the client may hold a request that waits for admission.
  virtual void WakeForInterruption() {}
  // Session::DeliverNotifications may have something to send.
  virtual void WakeForNotification() {}

 protected:
  ~SessionClient() = default;
};

}  // namespace tusker::sql
