// The values of the entries in a gateway's copy of a session (see pgwire/session_state.h).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "common/error.h"
#include "sql/parser/ast_statement.h"
#include "sql/session/lost_begin_names.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

// A request that has had its error, and whose messages are skipped until its Sync.
struct FailedRequestImage {
  bool operator==(const FailedRequestImage&) const = default;

  bool is_server_failure = false;  // A skipped BEGIN then leaves a failed block.
  bool opens_block = false;        // One has been skipped so far. These are its modes:
  ast::IsolationLevel isolation = ast::IsolationLevel::kUnspecified;
  ast::Choice read_only = ast::Choice::kUnspecified;
  ast::Choice deferrable = ast::Choice::kUnspecified;
  TUSKER_FIELDS(is_server_failure, opens_block, isolation, read_only, deferrable)
};

// The replies so far report the changes behind the marks of that compute up to that number. See
// transaction::SessionMarks.
struct ReportedMarks {
  bool operator==(const ReportedMarks&) const = default;

  uint64_t compute_id = 0;
  uint64_t newest_number = 0;
  TUSKER_FIELDS(compute_id, newest_number)
};

// The value of pgwire::StateKind::kTransaction: the transaction as of the last reply.
struct TransactionImage {
  enum class Stage : uint8_t {
    kNone,
    kImplicit,
    kBegun,  // A block in which only BEGIN has run.
    kRunning,
    kFailed,
  };
  enum Flag : uint8_t {
    kReadOnly = 1,
    kDeferrable = 2,
    kChangesSession = 4,       // Its commit changes the session's settings or channels.
    kHasUnnamedStatement = 8,  // Otherwise the entry of the unnamed statement is outdated.
    kMayNotify = 16,           // Its commit can be observed even if it has no id.
    // Release 0.2.0 sets none of these.
    kHasNoControlPortal = 32,  // No open portal of the block is a BEGIN, COMMIT or ROLLBACK.
    kMayHaveCommitted = 64,    // Some of its work may be saved, so 40001 would be false.
    kListsReportedSettings = 128,
  };

  bool operator==(const TransactionImage&) const = default;
  bool HasFlag(Flag flag) const { return (flags & flag) != 0; }
  bool IsInBlock() const { return stage >= Stage::kBegun; }

  Stage stage = Stage::kNone;
  uint8_t isolation_level = 0;  // An ast::IsolationLevel.
  uint8_t flags = 0;
  uint64_t id = 0;                   // Zero until it writes.
  uint16_t lost_statement_bits = 0;  // See LostStatements.
  // Those for which the client's last ParameterStatus differs from the copy's settings.
  std::vector<std::string> reported_setting_names;
  std::optional<ReportedMarks> reported_marks;  // Only for a session with a mark.
  std::optional<FailedRequestImage> failed_request;
  LostBeginNames::Hashes lost_begin_hashes;
  TUSKER_FIELDS(stage, isolation_level, flags, id, lost_statement_bits, reported_setting_names,
                reported_marks, failed_request, lost_begin_hashes)
};

// What the protocol layer adds to a TransactionImage.
struct RequestState {
  // Unless it is kNone, the next message reports the loss of an implicit transaction.
  LostBlock lost_implicit_transaction = LostBlock::kNone;
  std::optional<FailedRequestImage> failed_request;
  bool is_resumable = true;
};

// Who stores the entries. An application gateway must not be able to change the settings, which name the
// role, or a statement's constants.
struct StateHolder {
  std::string_view signing_key;  // Empty for a gateway of the cluster.
  std::string_view user_name;    // Likewise.
};

// 40001 for a transaction that was open when its compute ended, or 08007 if it may have been saved.
Error MakeLostBlockError(LostBlock loss);

}  // namespace tusker::sql
