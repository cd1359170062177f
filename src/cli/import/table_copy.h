// Moves rows and sequence values from PostgreSQL. Failures throw std::runtime_error.
#pragma once

#include <memory>
#include <string>

#include "bench/load/connection.h"

namespace tusker::cli {

// The relations that pg_dump creates.
inline constexpr char kUserRelations[] = R"(
    pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE n.nspname !~ '^pg_' AND n.nspname <> 'information_schema' AND NOT EXISTS (
      SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'))";

// A session that no timeout ends and no policy restricts silently. It evaluates expressions under the
// defaults of `url`.
std::unique_ptr<bench::Connection> OpenEvaluationSession(const std::string& url);
// A session in which both servers print values alike and exactly, and which no timeout ends.
std::unique_ptr<bench::Connection> OpenImportSession(const std::string& url);

struct CopyTotals {
  int64_t table_count = 0;
  int64_t row_count = 0;
};

struct CopyOptions {
  std::string source_url;
  std::string snapshot;  // Exported by the transaction of `source`.
  std::string target_url;
  int job_count = 1;
  std::string evaluation_settings;  // From FormatEvaluationSettings.
};

// Begins the transaction that the whole import reads in, and returns its exported snapshot. It locks the
// tables first, because one that is truncated or rewritten after the snapshot would look empty.
std::string BeginSnapshot(bench::Connection& source);
// Copies every table, and then reads it back and compares the number of its rows and a digest of them.
// `source` counts the rows again.
CopyTotals CopyTables(bench::Connection& source, const CopyOptions& options);
std::vector<std::string> ListTables(bench::Connection& source);
std::vector<std::string> ListSequences(bench::Connection& source);
void CopySequences(bench::Connection& source, bench::Connection& target);

}  // namespace tusker::cli
