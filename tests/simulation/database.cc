#include "tests/simulation/database.h"

#include <algorithm>

#include "buffer/allocator_page.h"
#include "buffer/mini_transaction.h"
#include "common/compact_integer.h"
#include "common/fault_injection.h"
#include "tests/simulation/report.h"
#include "transaction/cursor.h"
#include "transaction/root_page.h"

namespace tusker::simulation {
namespace {

using transaction::RowView;
using transaction::Transaction;
using transaction::TreeId;

constexpr std::string_view kTreeIdsKey = "trees";
constexpr size_t kNumberDigits = 8;
constexpr size_t kMaxPoolFrameCount = 1024;
// One value in this many needs overflow pages.
constexpr uint64_t kLargeValueInterval = 32;
constexpr size_t kLargeValueBytes = 20'000;

std::string FormatNumber(uint64_t number) { return fmt::format("{:0{}}", number, kNumberDigits); }

uint64_t ParseNumber(std::string_view text) {
  return std::strtoull(std::string(text.substr(0, kNumberDigits)).c_str(), nullptr, 10);
}

uint32_t ReadUint32(buffer::BufferPool& pool, page::PageId page_id, size_t offset) {
  char bytes[sizeof(uint32_t)];
  pool.ReadBytes(page_id, offset, bytes);
  return Load<uint32_t>(bytes);
}

size_t CountFreePages(buffer::BufferPool& pool) {
  std::set<page::PageId> page_ids;
  const auto add_page = [&](page::PageId page_id) {
    if (!page_ids.insert(page_id).second)
      ReportViolation("double free: page {} is in the free list twice", page_id);
  };
  page::PageId list = ReadUint32(pool, buffer::kAllocatorPage, buffer::kFreeListHeadOffset);
  for (; list != page::kNoPage; list = ReadUint32(pool, list, buffer::kNextListOffset)) {
    add_page(list);
    for (size_t index = ReadUint32(pool, list, buffer::kListCountOffset); index > 0; --index)
      add_page(ReadUint32(pool, list, buffer::GetListEntryOffset(index - 1)));
  }
  return page_ids.size();
}

template <typename Visit>
void ScanTree(Transaction& transaction, TreeId tree, Visit visit) {
  RunStatement(transaction, [&] {
    transaction::Cursor cursor;
    for (cursor.Open(transaction, tree, {}); cursor.Next();) visit(cursor.GetKey(), cursor.GetRow());
  });
}

}  // namespace

void RunStatement(Transaction& transaction, absl::FunctionRef<void()> body,
                  const transaction::StatementOptions& options) {
  transaction::Statement statement;
  transaction.BeginStatement(statement, options);
  while (true) {
    try {
      return body();
    } catch (const transaction::RerunStatement&) {
    }
    if (transaction.PrepareRerun()) continue;
    io::Event wait_ended;
    transaction.NotifyWhenLockWaitEnds([&wait_ended] { wait_ended.Set(); });
    wait_ended.Wait();
    transaction.FinishLockWait();
  }
}

Database::Database(Writer& owner, const DatabaseOptions& database_options, CommitHistory& commit_history,
                   DatabaseRecord& database_record,
                   std::set<transaction::TransactionId> earlier_transaction_ids)
    : writer(owner),
      options(database_options),
      history(commit_history),
      record(database_record),
      pool(*writer.volume, writer.accountant,
           {.limit_bytes = static_cast<int64_t>(options.pool_frame_count * page::kPageBytes),
            .max_limit_bytes = kMaxPoolFrameCount * page::kPageBytes,
            .frames_per_chunk = kFramesPerChunk}),
      model(options.row_count + 1),
      earlier_transaction_ids_(std::move(earlier_transaction_ids)) {
  writer.volume->AddListener(this);
}

std::string Database::MakeRowKey(size_t row_number) const {
  return std::string(options.key_padding_bytes, 'k') + FormatNumber(row_number);
}

std::string Database::MakeIndexKey(size_t row_number, ValueId value) const {
  return FormatNumber(row_number) + FormatNumber(value) + std::string(options.key_padding_bytes, 'i');
}

std::string Database::MakeLedgerKey(uint64_t ledger_number) { return FormatNumber(ledger_number); }

std::string Database::MakeRow(ValueId value) const {
  const uint64_t hash = HashInteger(value);
  const size_t max_bytes = value % kLargeValueInterval == 0 ? kLargeValueBytes : options.max_value_bytes;
  transaction::RowBuilder builder;
  builder.AddColumn(FormatNumber(value));
  // Many versions have equal padding, which makes their redo and undo compact.
  builder.AddColumn(hash % 2 == 0 ? std::string(options.max_value_bytes / 2, 'p')
                                  : std::string((hash >> 8) % max_bytes, static_cast<char>(hash >> 56)));
  return std::string(builder.Finish().GetBytes());
}

std::string Database::MakeCounterRow(int64_t value) {
  char bytes[sizeof value];
  transaction::RowBuilder builder;
  builder.AddColumn({bytes, StoreCompactInteger(bytes, value)});
  return std::string(builder.Finish().GetBytes());
}

int64_t Database::ParseCounterRow(RowView row) { return LoadCompactInteger(row.GetColumn(0)); }

size_t Database::ParseRowKey(std::string_view key) const {
  const size_t row_number = ParseNumber(key.substr(std::min(key.size(), options.key_padding_bytes)));
  if (row_number >= options.row_count || key != MakeRowKey(row_number))
    ReportViolation("wrong row: a key of the table is damaged");
  return row_number;
}

ValueId Database::ParseRow(RowView row) const {
  const ValueId value = row.GetColumnCount() == 2 ? ParseNumber(row.GetColumn(0)) : kNoRow;
  if (value == kNoRow || row.GetBytes() != MakeRow(value))
    ReportViolation("wrong row: the bytes of value {} are damaged", value);
  return value;
}

RowRead Database::ParseIndexKey(std::string_view key) const {
  const RowRead entry{ParseNumber(key), ParseNumber(key.substr(std::min(key.size(), kNumberDigits)))};
  if (entry.row_number >= options.row_count || key != MakeIndexKey(entry.row_number, entry.value))
    ReportViolation("wrong row: a key of the index is damaged");
  return entry;
}

void Database::OpenTrees(transaction::SessionState& session) {
  Transaction transaction(*engine, session);
  RunStatement(transaction, [&] {
    transaction::RowBuffer row;
    const bool exists = transaction.Get(engine->GetCatalogTree(), kTreeIdsKey, row);
    size_t column_index = 0;
    for (TreeId* tree : {&table_tree, &index_tree, &ledger_tree}) {
      *tree = exists ? ParseNumber(row.GetRow().GetColumn(column_index++)) : transaction.CreateTree();
    }
    if (exists) return;
    StoreTreeIds(transaction, index_tree);
    transaction.Put(engine->GetCatalogTree(), kCounterKey, RowView(MakeCounterRow(0)));
  });
  transaction.Commit();
}

void Database::StoreTreeIds(Transaction& transaction, TreeId new_index_tree) const {
  transaction::RowBuilder builder;
  for (const TreeId tree : {table_tree, new_index_tree, ledger_tree}) builder.AddColumn(FormatNumber(tree));
  transaction.Put(engine->GetCatalogTree(), kTreeIdsKey, builder.Finish());
}

CommitId Database::FindHead(Transaction& transaction) {
  std::vector<CommitId> commits{kEmptyVolume};
  ScanTree(transaction, ledger_tree, [&](std::string_view key, RowView) {
    const auto entry = record.ledger.find(ParseNumber(key));
    if (entry == record.ledger.end())
      ReportViolation("aborted write: transaction {} is visible, but never committed", key);
    commits.push_back(entry->second);
  });
  std::sort(commits.begin(), commits.end());
  if (commits != history.ListPath(commits.back()))
    ReportViolation("lost commit: the {} commits through commit {} have gaps", commits.size() - 1,
                    commits.back());
  return commits.back();
}

void Database::VerifyRows(Transaction& transaction) {
  const auto expected_counter = static_cast<int64_t>(model.GetValue(options.row_count, model.GetDepth()));
  ScanTree(transaction, engine->GetCatalogTree(), [&](std::string_view key, RowView row) {
    if (key == kCounterKey && ParseCounterRow(row) != expected_counter)
      ReportViolation("wrong counter: it is {}, but {} is expected", ParseCounterRow(row), expected_counter);
  });
  std::vector<ValueId> table_values(options.row_count, kNoRow);
  std::vector<ValueId> index_values(options.row_count, kNoRow);
  ScanTree(transaction, table_tree,
           [&](std::string_view key, RowView row) { table_values[ParseRowKey(key)] = ParseRow(row); });
  ScanTree(transaction, index_tree, [&](std::string_view key, RowView) {
    const RowRead entry = ParseIndexKey(key);
    if (std::exchange(index_values[entry.row_number], entry.value) != kNoRow)
      ReportViolation("partial transaction: the index has two entries for row {}", entry.row_number);
  });
  for (size_t row_number = 0; row_number < options.row_count; ++row_number) {
    const ValueId expected_value = model.GetValue(row_number, model.GetDepth());
    if (table_values[row_number] == expected_value && index_values[row_number] == expected_value) continue;
    ReportViolation(
        "partial transaction: row {} has value {} in the table and {} in the index, but {} is expected",
        row_number, table_values[row_number], index_values[row_number], expected_value);
  }
}

void Database::VerifyTransactionStatuses() {
  std::set<transaction::TransactionId> committed_ids;
  for (const CommitId commit : path) committed_ids.insert(record.commits[commit].transaction_id);
  for (const transaction::TransactionId id : earlier_transaction_ids_) {
    const transaction::TransactionStatus status = engine->GetTransactionStatus(id);
    const bool is_committed = committed_ids.contains(id);
    if (status == (is_committed ? transaction::TransactionStatus::kCommitted
                                : transaction::TransactionStatus::kAborted))
      continue;
    ReportViolation("wrong status: transaction id {} has status {}, but is_committed is {}", id,
                    static_cast<int>(status), is_committed);
  }
}

void Database::Recover(CommitId required) {
  if (engine == nullptr)
    engine = std::make_unique<transaction::Engine>(pool, *writer.volume, writer.accountant, writer.process,
                                                   options.engine);
  transaction::SessionState session;
  OpenTrees(session);
  Transaction transaction(*engine, session);
  if (path.empty()) {
    path = history.ListPath(FindHead(transaction));
    for (size_t depth = 1; depth < path.size(); ++depth)
      model.ApplyCommit(record.commits[path[depth]].writes);
  }
  VerifyRows(transaction);
  VerifyTransactionStatuses();
  // The clients' sessions do not share this one's dependency on the creation of the trees.
  writer.volume->WaitForCommitPoint(session.GetDependencyLsn(), io::kNoDeadline);
  history.RecordOpening(writer, path.back(), required);
}

void Database::VerifyAfterPurge() {
  engine->WaitForPurge();
  transaction::SessionState session;
  Transaction transaction(*engine, session);
  if (FindHead(transaction) != path.back()) ReportViolation("lost commit: purge removed a row of the ledger");
  VerifyRows(transaction);
}

void Database::VerifyNoPageLeaks() {
  transaction::SessionState session;
  Transaction transaction(*engine, session);
  RunStatement(transaction, [&] {
    for (const TreeId tree : {table_tree, index_tree, ledger_tree}) transaction.DropTree(tree);
  });
  transaction.Commit();
  engine->WaitForPurge();
  const int64_t used_count = buffer::GetAllocatedPageCount(pool) - CountFreePages(pool);
  // The estimate is exact for a tree of one page.
  const int64_t expected_count =
      engine->GetStatistics().undo_page_count + engine->EstimateTree(transaction::kStatusTree).entry_count;
  if (used_count != expected_count)
    ReportViolation("page leak: {} pages are in use, but the undo logs and the status log have {}",
                    used_count, expected_count);
}

CommitId Database::RecordCommit(uint64_t ledger_number, page::Lsn lsn, DatabaseRecord::Commit commit) {
  model.ApplyCommit(commit.writes);
  record.commits.push_back(std::move(commit));
  return record.ledger[ledger_number] = path.emplace_back(history.RecordAppend(writer, lsn));
}

size_t Database::GetDurableDepth() const {
  size_t depth = model.GetDepth();
  while (history.GetLsn(path[depth]) > writer.volume->GetCommitPoint()) --depth;
  return depth;
}

bool Database::WaitForRelease(compute::OutputGate gate) {
  while (!writer.IsFenced()) {
    gate.RequestRelease(*writer.volume);
    const compute::OutputGate::Decision decision =
        gate.Decide(*writer.volume, writer.options.commit_timeout_ns);
    if (decision == compute::OutputGate::Decision::kRelease) return true;
    if (decision == compute::OutputGate::Decision::kDiscard) break;
    volume_changed_.WaitUntil(io::GetMonotonicNs() + writer.options.stall_threshold_ns);
  }
  CountRarePath("simulator.output_discarded");
  return false;
}

bool Database::TryLockForSession(transaction::SessionState& session, uint64_t key) {
  const transaction::AdvisoryLock lock{.key = key, .is_session_level = true};
  const uint32_t hold_count = engine->CountSessionLockHolds(session, lock);
  Transaction transaction(*engine, session);
  RunStatement(transaction, [&] { transaction.LockAdvisory(lock); });
  transaction.Commit();
  compute::OutputGate gate;
  gate.AddRequirements(session.GetDependencyLsn(), /*needs_read_lease=*/true, /*has_commit=*/false);
  if (WaitForRelease(gate)) return true;
  CountRarePath("simulator.session_lock_discarded");
  if (!IsMutationEnabled("keep_discarded_session_lock"))
    engine->ReduceSessionLockHolds(session, lock, hold_count);
  session.ResetDependencyLsn(writer.volume->GetCommitPoint());
  return false;
}

void Database::Resize(size_t frame_count) {
  Trace("resizing the pool to {} frames", frame_count);
  const auto limit_bytes = static_cast<int64_t>(frame_count * page::kPageBytes);
  const buffer::PoolStatistics statistics = pool.GetStatistics();
  if (statistics.eviction_count > 0) CountRarePath("simulator.resize_of_evicting_pool");
  const bool is_shrink = statistics.allocated_bytes > limit_bytes;
  pool.SetLimit(limit_bytes);
  if (!is_shrink || pool.ShrinkToLimit().status != buffer::ShrinkResult::Status::kDone) return;
  CountRarePath("simulator.pool_shrunk");
  if (const int64_t allocated_bytes = pool.GetStatistics().allocated_bytes; allocated_bytes > limit_bytes)
    ReportViolation("pool over its limit: {} bytes are allocated after a shrink to {}", allocated_bytes,
                    limit_bytes);
}

}  // namespace tusker::simulation
