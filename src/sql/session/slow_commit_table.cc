#include "sql/session/slow_commit_table.h"

#include "sql/session/active_session.h"
#include "transaction/engine.h"
#include "volume/slow_commit_log.h"

namespace tusker::sql {
namespace {

Value MakeMilliseconds(int64_t duration_ns) {
  const int64_t duration_us = duration_ns / kMicrosecond;
  return Value::FromFloat(static_cast<double>(duration_us) / 1000);
}

void ProduceSlowCommitRows(ExecutionContext& context, VirtualRowSink& sink) {
  const volume::SlowCommitLog* log = context.transaction.GetEngine().GetSlowCommitLog();
  if (log == nullptr) return;
  for (const volume::SlowCommit& commit : log->ListCommits()) {
    sink.AddRow({Value::FromInteger(UnixUsToTimestamp(commit.end_time_us)), MakeMilliseconds(commit.total_ns),
                 MakeMilliseconds(commit.send_wait_ns), MakeMilliseconds(commit.compute_pause_ns),
                 MakeMilliseconds(commit.GetTransferNs()), MakeMilliseconds(commit.node_wait_ns),
                 MakeMilliseconds(commit.journal_write_ns), Value::FromBytes(commit.node_name),
                 Value::FromBytes(commit.node_wait_reason), Value::FromInteger(commit.log_bytes),
                 Value::FromInteger(commit.bulk_bytes)});
  }
}

}  // namespace

void RegisterSlowCommitTable(Catalog& catalog) {
  catalog.RegisterVirtualTable(
      {"tusker_slow_commits",
       "committed_at timestamptz, total_ms float8, send_wait_ms float8, compute_pause_ms float8, "
       "transfer_ms float8, node_wait_ms float8, journal_write_ms float8, node text, node_wait_reason text, "
       "log_bytes int8, bulk_bytes int8",
       ProduceSlowCommitRows});
}

}  // namespace tusker::sql
