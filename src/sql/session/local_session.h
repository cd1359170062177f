// A session inside the compute's own process, for prewarming and for tests. It does not wait for durability,
// so its results must not reach a client.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "io/sync.h"
#include "memory/account.h"
#include "sql/session/session.h"

namespace tusker::sql {

struct LocalResult {
  std::vector<ResultColumn> columns;
  std::vector<std::vector<std::optional<std::string>>> rows;  // As text. Those of COPY TO have one value.
  std::string command_tag;                                    // With the row count.
  std::vector<Error> notices;
};

// Use it on a fiber, or on a thread without a loop. Calls wait until the statement ends. On a fiber, its
// statements have a memory::AccountScope, like those of a client.
class LocalSession final : private SessionClient {
 public:
  using SessionClient::Sandbox;

  // `parameters` are those of a startup packet. The database's default timeouts and read-only mode are meant
  // for applications, and do not apply. Throws Error.
  explicit LocalSession(Database& database, std::string_view user_name = "tusker",
                        const std::vector<std::pair<std::string, std::string>>& parameters = {},
                        Sandbox sandbox = Sandbox::kNone);

  // Continues the next session of `reader`.
  LocalSession(Database& database, SessionReader& reader);

  void Save(SessionWriter& writer) const { session_.Save(writer); }

  // Runs a query string, and returns the result of each of its statements. COPY FROM STDIN reads `copy_data`.
  // Throws Error.
  std::vector<LocalResult> Run(std::string_view text, std::string_view copy_data = {});
  void RunAndDiscard(std::string_view text);

  uint32_t GetProcessId() const { return session_.GetProcessId(); }
  bool IsTerminated() const { return session_.GetTerminationError().has_value(); }
  // 'I', 'T' or 'E', as in ReadyForQuery.
  char GetTransactionStatus() const { return transaction_status_; }
  // Those of SessionClient::RecordRelation, each once.
  const std::vector<Oid>& GetRelationOids() const { return relation_oids_; }

 private:
  void OpenAccountScope(std::optional<memory::AccountScope>& scope);
  void CloseAccountScope(std::optional<memory::AccountScope>& scope);
  void RunToCompletion(std::string_view text, std::string_view copy_data,
                       std::optional<memory::AccountScope>& scope);

  void SendRowDescription(const ResultShape& shape) override;
  bool SendRow(const ResultShape& shape, const Value* row, TypeContext& context) override;
  void SendCommandComplete(std::string_view tag, std::optional<uint64_t> row_count) override;
  void SendEmptyQueryResponse() override {}
  void SendPortalSuspended() override {}
  void SendNotice(std::string_view /*severity*/, const Error& notice) override {
    if (keeps_rows_) current_.notices.push_back(notice);
  }
  void SendParameterStatus(std::string_view /*name*/, std::string_view /*value*/) override {}
  void SendCopyInResponse(bool /*is_binary*/, int /*column_count*/) override {}
  void SendCopyOutResponse(bool /*is_binary*/, int /*column_count*/) override {}
  bool SendCopyData(std::string_view data) override;
  void SendCopyDone() override {}
  size_t GetOutputMark() override { return 0; }
  void DiscardOutput(size_t /*mark*/) override { current_ = {}; }
  Origin GetOrigin() const override { return Origin::kInternal; }
  Sandbox GetSandbox() const override { return sandbox_; }
  void RecordRelation(Oid relation_oid) override;
  bool IsOutputFull() override { return false; }
  void WakeAfterLockWait() override;
  void WakeForTermination() override {}

  const Sandbox sandbox_ = Sandbox::kNone;
  memory::Account account_;
  int64_t transaction_start_ns_ = 0;
  bool keeps_rows_ = true;
  char transaction_status_ = 'I';
  LocalResult current_;
  std::vector<LocalResult> results_;
  std::vector<Oid> relation_oids_;

  std::mutex mutex_;
  io::ConditionVariable lock_wait_ended_;
  bool has_lock_wait_ended_ = false;  // Guarded by mutex_.

  Session session_;
};

}  // namespace tusker::sql
