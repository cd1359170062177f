// Finds out what the requests that a lost compute has not answered may have done there.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "sql/session/session.h"

namespace tusker::compute {

struct UnansweredRequest {
  // kOther unless the request is complete, and prepares and executes nothing but that one statement.
  enum class Kind : uint8_t { kOther, kBegin, kCommit, kCommitAndChain, kRollback };

  std::vector<std::string_view> messages;
  Kind kind = Kind::kOther;
  bool may_commit = false;
  bool may_write = false;
  bool changes_session = false;  // Possibly, and possibly through an earlier request.
};

// `session` has the prepared statements, and `stage` is that of its transaction, before `input`. Throws 08P01
// if `input` is malformed.
std::vector<UnansweredRequest> ClassifyUnansweredRequests(const sql::Session& session,
                                                          sql::TransactionImage::Stage stage,
                                                          std::string_view input);

}  // namespace tusker::compute
