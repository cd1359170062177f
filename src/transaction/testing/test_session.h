// Drives transactions as the session layer does, for tests and benchmarks. Rows are written as text columns.
#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "transaction/cursor.h"
#include "transaction/transaction.h"

namespace tusker::transaction {

// Runs `body` as one statement, with reruns. A stackless lock wait blocks the caller outside of `body`.
void RunStatement(Transaction& transaction, absl::FunctionRef<void()> body,
                  const StatementOptions& options = {});

// The bytes of a row, for RowView.
std::string MakeTestRow(std::initializer_list<std::string_view> columns);

// Each data method is one statement, and begins a transaction at the default level if none is open.
class TestSession {
 public:
  using Rows = std::vector<std::pair<std::string, std::string>>;  // Keys, and first columns.

  explicit TestSession(Engine& engine, uint32_t session_id = 0) : engine_(engine), state_(session_id) {}
  ~TestSession();

  SessionState& GetState() { return state_; }
  Transaction& GetTransaction();

  void Begin(IsolationLevel level = IsolationLevel::kSnapshot) {
    transaction_.emplace(engine_, state_, level);
  }
  Lsn Commit();
  void Abort() { transaction_.reset(); }
  void Run(absl::FunctionRef<void(Transaction&)> body, const StatementOptions& options = {});

  TreeId CreateTree();
  std::optional<std::string> Get(TreeId tree, std::string_view key, const ReadOptions& options = {});
  Rows Scan(TreeId tree, KeyRange range = {}, const ReadOptions& options = {});
  bool Insert(TreeId tree, std::string_view key, std::string_view value);
  // Both return false if there is no such row.
  bool Update(TreeId tree, std::string_view key, std::string_view value);
  bool Delete(TreeId tree, std::string_view key);
  RowStatus LockRow(TreeId tree, std::string_view key, RowLockMode mode,
                    WaitPolicy wait_policy = WaitPolicy::kWait);

 private:
  Engine& engine_;
  SessionState state_;
  std::optional<Transaction> transaction_;
};

}  // namespace tusker::transaction
