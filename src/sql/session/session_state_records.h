// The values of the entries in a gateway's copy of a session (see pgwire/session_state.h).
#pragma once

#include <cstdint>
#include <string_view>

#include "common/codec.h"
#include "common/error.h"

namespace tusker::sql {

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
  };

  bool operator==(const TransactionImage&) const = default;
  bool IsInBlock() const { return stage >= Stage::kBegun; }

  Stage stage = Stage::kNone;
  uint8_t isolation_level = 0;  // An ast::IsolationLevel.
  uint8_t flags = 0;
  uint64_t id = 0;                   // Zero until it writes.
  uint16_t lost_statement_bits = 0;  // See LostStatements.
  TUSKER_FIELDS(stage, isolation_level, flags, id, lost_statement_bits)
};

// Who stores the entries. An application gateway must not be able to change the settings, which name the
// role, or a statement's constants.
struct StateHolder {
  std::string_view signing_key;  // Empty for a gateway of the cluster.
  std::string_view user_name;    // Likewise.
};

// 40001, for a transaction that was open when its compute ended.
Error MakeLostTransactionError();

}  // namespace tusker::sql
