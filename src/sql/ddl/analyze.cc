#include <algorithm>
#include <random>

#include "sql/catalog/estimates.h"
#include "sql/ddl/column_statistics.h"
#include "sql/ddl/statements.h"
#include "sql/table/table_builder.h"
#include "sql/table/write_program.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

constexpr double kMaxScannedPageCount = 2048;  // A larger table is sampled by its leaves.
constexpr size_t kMaxScanSampleCount = 10000;
constexpr size_t kMaxLeafSampleCount = 3000;
constexpr size_t kMaxSampledValueCount = 40000;  // Of all columns together.
constexpr int kRunRowCount = 16;

class TableSampler {
 public:
  TableSampler(ExecutionContext& context, const Table& table)
      : context_(context),
        table_(table),
        program_(WriteProgram::Get(context, table)),
        reservation_(context.accountant, memory::Consumer::kOperators),
        random_(table.oid) {
    for (const Representation representation : program_.representations)
      samplers_.emplace_back(representation);
  }

  TableStatistics Compute() {
    const SizeEstimate size = EstimateTableSize(context_.catalog.GetCatalog(), table_);
    const size_t max_sample_count = std::max<size_t>(100, kMaxSampledValueCount / (samplers_.size() + 1));
    TableStatistics statistics{table_.oid, size.row_count};
    if (size.page_count <= kMaxScannedPageCount) {
      statistics.row_count =
          Scan(std::min(max_sample_count, kMaxScanSampleCount) / std::max(size.row_count, 1.0));
    } else {
      SampleLeaves(std::min(max_sample_count, kMaxLeafSampleCount));
    }
    for (ColumnSampler& sampler : samplers_)
      statistics.columns.push_back(sampler.Finish(statistics.row_count));
    return statistics;
  }

 private:
  // Returns the number of rows.
  int64_t Scan(double sampled_fraction) {
    std::bernoulli_distribution is_sampled(std::min(sampled_fraction, 1.0));
    int64_t row_count = 0;
    ScanLatestRows(context_, table_, [&](std::string_view, std::span<const Value> row) {
      AddRow(row, row_count++ == 0, is_sampled(random_));
    });
    return row_count;
  }

  void SampleLeaves(size_t leaf_count) {
    transaction::Transaction& transaction = context_.transaction;
    std::vector<Value> row(samplers_.size());
    transaction::Cursor cursor;
    for (const std::string& key : transaction.GetEngine().SampleKeys(table_.tree_id, leaf_count, random_())) {
      cursor.Open(transaction, table_.tree_id, {.lower = key},
                  transaction::MakeLatestRead(transaction::ReadProtection::kUnobserved));
      const int sampled_position = static_cast<int>(random_() % kRunRowCount);
      for (int position = 0; position < kRunRowCount && cursor.Next(); ++position) {
        program_.DecodeRow(cursor.GetRow(), row);
        AddRow(row, position == 0, position == sampled_position);
      }
    }
  }

  void AddRow(std::span<const Value> row, bool starts_run, bool is_sampled) {
    int64_t sample_bytes = 0;
    for (size_t index = 0; index < row.size(); ++index) {
      if (!IsComparable(table_.columns[index].type_oid)) continue;
      samplers_[index].AddNeighbor(row[index], starts_run);
      if (is_sampled) samplers_[index].AddSample(row[index]);
      sample_bytes += samplers_[index].GetBytes();
    }
    if (sample_bytes > reservation_.GetBytes()) reservation_.Grow(sample_bytes - reservation_.GetBytes());
  }

  ExecutionContext& context_;
  const Table& table_;
  const WriteProgram& program_;
  memory::Reservation reservation_;
  std::mt19937_64 random_;
  std::vector<ColumnSampler> samplers_;
};

void Analyze(const SchemaChange& change, Oid table_oid) {
  change.Lock(table_oid, TableLockMode::kShareUpdateExclusive);
  const TablePointer table = change.FindTable(table_oid);
  if (table == nullptr || table->kind != TableKind::kTable) return;
  change.GetContext().catalog.PutStatistics(TableSampler(change.GetContext(), *table).Compute());
}

}  // namespace

// Purge reclaims space continuously, which leaves nothing for VACUUM itself to do.
void Vacuum(SchemaChange& change, const ast::VacuumStatement& statement) {
  if (statement.is_vacuum) change.RequireNoTransactionBlock("VACUUM");
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  std::vector<Oid> oids;
  const PrivilegeChecker checker(*catalog, change.GetContext().functions);
  const auto add_if_owned = [&](const Table& table) {
    if (checker.OwnsTable(table)) return oids.push_back(table.oid);
    change.SendNotice(sqlstate::kWarning,
                      fmt::format("skipping \"{}\" --- only its owner can {} it", table.name,
                                  statement.is_vacuum ? "vacuum" : "analyze"));
  };
  for (const auto& [name, columns] : statement.tables) {
    const Table& table = catalog->GetTable(name.schema, name.name, change.GetSearchPath());
    checker.RequireSchemaUsage(table.schema_oid);
    for (const std::string_view column : columns) table.GetColumnIndex(column);
    add_if_owned(table);
  }
  for (const auto& [oid, table] : catalog->GetTables()) {
    if (statement.tables.empty() && table->kind == TableKind::kTable) add_if_owned(*table);
  }
  if (!statement.is_analyze) return;
  for (const Oid oid : oids) Analyze(change, oid);
}

}  // namespace tusker::sql
