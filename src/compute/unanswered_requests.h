// Splits the messages that a lost compute has not answered into requests, and follows their transaction
// control to find those that certainly stayed inside a block. What they did to the session is not derived
// from their text: transaction::SessionMarks has that.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "sql/session/session.h"

namespace tusker::compute {

struct UnansweredRequest {
  // kOther unless the request is complete, and prepares and executes nothing but that one statement.
  enum class Kind : uint8_t { kOther, kBegin, kCommit, kCommitAndChain, kRollback, kReset };

  std::vector<std::string_view> messages;
  Kind kind = Kind::kOther;
  bool may_commit = false;
  bool may_end_block = false;
  bool is_only_reset = false;  // Like kReset, but the request may be incomplete.
};

// `session` has the prepared statements, and `transaction` is its transaction, before `input`. Throws 08P01
// if `input` is malformed.
std::vector<UnansweredRequest> ClassifyUnansweredRequests(const sql::Session& session,
                                                          const sql::TransactionImage& transaction,
                                                          std::string_view input);

}  // namespace tusker::compute
