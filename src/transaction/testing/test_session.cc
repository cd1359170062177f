#include "transaction/testing/test_session.h"

#include "io/sync.h"

namespace tusker::transaction {

void RunStatement(Transaction& transaction, absl::FunctionRef<void()> body, const StatementOptions& options) {
  Statement statement;
  transaction.BeginStatement(statement, options);
  while (true) {
    try {
      body();
      return;
    } catch (const RerunStatement&) {
    }
    if (transaction.PrepareRerun()) continue;
    io::Event wait_ended;
    transaction.NotifyWhenLockWaitEnds([&wait_ended] { wait_ended.Set(); });
    wait_ended.Wait();
    transaction.FinishLockWait();
  }
}

std::string MakeTestRow(std::initializer_list<std::string_view> columns) {
  RowBuilder builder;
  for (const std::string_view column : columns) builder.AddColumn(column);
  return std::string(builder.Finish().GetBytes());
}

TestSession::~TestSession() {
  Abort();
  engine_.ReleaseSessionLocks(state_);
}

Transaction& TestSession::GetTransaction() {
  if (!transaction_) Begin();
  return *transaction_;
}

Lsn TestSession::Commit() {
  const Lsn lsn = GetTransaction().Commit();
  transaction_.reset();
  return lsn;
}

void TestSession::Run(absl::FunctionRef<void(Transaction&)> body, const StatementOptions& options) {
  Transaction& transaction = GetTransaction();
  RunStatement(
      transaction, [&] { body(transaction); }, options);
}

TreeId TestSession::CreateTree() {
  TreeId tree = 0;
  Run([&](Transaction& transaction) { tree = transaction.CreateTree(); });
  return tree;
}

std::optional<std::string> TestSession::Get(TreeId tree, std::string_view key, const ReadOptions& options) {
  std::optional<std::string> value;
  Run([&](Transaction& transaction) {
    if (RowBuffer row; transaction.Get(tree, key, row, options)) value = row.GetRow().GetColumn(0);
  });
  return value;
}

TestSession::Rows TestSession::Scan(TreeId tree, KeyRange range, const ReadOptions& options) {
  Rows rows;
  Run([&](Transaction& transaction) {
    Cursor cursor;
    cursor.Open(transaction, tree, range, options);
    while (cursor.Next()) rows.emplace_back(cursor.GetKey(), cursor.GetRow().GetColumn(0));
  });
  return rows;
}

bool TestSession::Insert(TreeId tree, std::string_view key, std::string_view value) {
  bool is_inserted = false;
  Run([&](Transaction& transaction) {
    is_inserted = transaction.Insert(tree, key, RowView(MakeTestRow({value})));
  });
  return is_inserted;
}

bool TestSession::Update(TreeId tree, std::string_view key, std::string_view value) {
  bool is_found = false;
  Run([&](Transaction& transaction) {
    is_found = transaction.LockRow(tree, key, {}) != RowStatus::kNotFound;
    if (is_found) transaction.Update(tree, key, RowView(MakeTestRow({value})));
  });
  return is_found;
}

bool TestSession::Delete(TreeId tree, std::string_view key) {
  bool is_found = false;
  Run([&](Transaction& transaction) {
    is_found = transaction.LockRow(tree, key, {RowLockMode::kUpdate}) != RowStatus::kNotFound;
    if (is_found) transaction.Delete(tree, key);
  });
  return is_found;
}

RowStatus TestSession::LockRow(TreeId tree, std::string_view key, RowLockMode mode, WaitPolicy wait_policy) {
  RowStatus status{};
  Run([&](Transaction& transaction) { status = transaction.LockRow(tree, key, {mode, wait_policy}); });
  return status;
}

}  // namespace tusker::transaction
