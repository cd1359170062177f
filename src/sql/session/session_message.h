// What the simple and the extended protocol of Session share. Only for its own source files.
#pragma once

#include <cstdint>
#include <string_view>

#include "io/clock.h"
#include "io/fiber.h"
#include "sql/session/active_session.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

// Up to this size, text and parameters are copied to the heap without a charge of their own.
constexpr size_t kMaxUnchargedBytes = 1024;

inline bool IsBegin(const ast::Statement* syntax) {
  return syntax != nullptr && syntax->kind == ast::StatementKind::kTransaction &&
         syntax->As<ast::TransactionStatement>().action == ast::TransactionStatement::Action::kBegin;
}

// RESET or DISCARD, in any spelling.
bool IsReset(const ast::Statement* syntax);

// Parsing a long text may wait for memory, so statement_timeout covers it too.
void StartParseTimeout(SessionData& data, std::string_view text);

// Off without the extension, because it reads the clock and the statement's text: see journal/extensions.md.
void RecordStatistics(ActiveSession& session, const Portal& portal);

// Ends the waits of a message whose statement has not started, and so has no deadline yet.
class MessageInterruption {
 public:
  explicit MessageInterruption(const SessionData& data) : data_(data) {}

  void CheckInterruption() const {
    data_.engine_state.CheckInterruption();
    const int64_t timeout_ns = data_.settings->statement_timeout_ns;
    if (timeout_ns == 0) return;
    const int64_t now_ns = io::GetMonotonicNs();
    if (deadline_ns_ == 0) deadline_ns_ = now_ns + timeout_ns;
    if (now_ns >= deadline_ns_)
      throw transaction::MakeInterruptionError(transaction::Interruption::kStatementTimeout);
  }

 private:
  const SessionData& data_;
  mutable int64_t deadline_ns_ = 0;  // From the first check.
  const io::InterruptionScope scope_{this};
};

}  // namespace tusker::sql
