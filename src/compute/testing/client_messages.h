// Builds the messages of a PostgreSQL client, and summarizes those of a server.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "compute/protocol_session.h"

namespace tusker::compute {

std::string MakeQuery(std::string_view text);
std::string MakeParse(std::string_view name, std::string_view text);
// Parameters and results are in the text format.
std::string MakeBind(std::string_view portal, std::string_view statement,
                     const std::vector<std::string>& parameters = {});
std::string MakeDescribe(char kind, std::string_view name);
std::string MakeExecute(std::string_view portal, int32_t row_limit = 0);
std::string MakeMessage(char type, std::string_view body = {});
// Parse, Bind and Execute of the unnamed statement.
std::string MakeExtendedQuery(std::string_view text);

// One word for each message: "1 2 D(1|a) C(SELECT 1) E(22012) Z(I)". Leaves out ParameterStatus.
std::string SummarizeMessages(std::string_view output);

// A protocol session without a link, whose statements must not wait for locks.
class DirectSession final : public ProtocolSession {
 public:
  explicit DirectSession(sql::Database& database);
  DirectSession(sql::Database& database, const pgwire::ResumeSession& request,
                const sql::StateHolder& holder);

  // Returns the output, which is valid until the next call. Input after the last complete message is dropped.
  const std::string& Exchange(std::string_view input);

 private:
  void WakeAfterLockWait() override {}
  void WakeForTermination() override {}
  sql::SessionUndoPointer* GetUndoSlot() override { return &undo_; }
  void StoreDiscardedMessages(std::unique_ptr<DiscardedMessages> messages) override {
    discarded_messages_ = std::move(messages);
  }
  DiscardedMessages& FindDiscardedMessages() override { return *discarded_messages_; }

  sql::SessionUndoPointer undo_;
  std::unique_ptr<DiscardedMessages> discarded_messages_;
  std::string turn_output_;
  std::string whole_output_;
};

}  // namespace tusker::compute
