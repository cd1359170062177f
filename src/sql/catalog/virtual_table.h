// Tables whose rows are computed when a query scans them.
#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Whether the column holds the OID of the table or index that a row of the system table describes.
bool IsRelationColumn(const Table& table, size_t column_index);

// The executor implements this.
class VirtualRowSink {
 public:
  // One value for each column. The sink copies the bytes that they point to, and may park or throw.
  virtual void AddRow(std::span<const Value> row) = 0;
  void AddRow(std::initializer_list<Value> row) { AddRow(std::span<const Value>(row.begin(), row.size())); }

  // If set, the query discards the rows whose relation column has another value, so they may be left out.
  std::optional<Oid> relation_oid;

 protected:
  ~VirtualRowSink() = default;
};

// The strings must be literals.
struct VirtualTableDefinition {
  std::string_view name;
  // Names and types as in pg_type.typname, with "[]" for arrays: "pid int4, state text, blockers int4[]".
  std::string_view columns;
  VirtualRowProducer produce_rows;  // Empty: the table has no rows.
  Oid schema_oid = kPgCatalogSchemaOid;
  Oid oid = 0;  // 0: assigned at registration.
};

// Builds a descriptor when it is first used, so that an idle compute pays only for the definitions.
// Thread-safe, except that all registration precedes the first session.
class VirtualTableRegistry {
 public:
  using SequenceRowProducer = void (*)(Oid sequence_oid, ExecutionContext&, VirtualRowSink&);

  void Register(VirtualTableDefinition definition);
  void SetSequenceRowProducer(SequenceRowProducer producer) { produce_sequence_row_ = producer; }

  // Gives a table of kind kSequence the columns and the one row that SELECT reads from a sequence.
  void DefineSequenceRelation(Table& sequence) const;

  // Returns 0 if there is no such table.
  Oid FindOid(Oid schema_oid, std::string_view name) const;
  const Table* Find(Oid oid) const;
  // The descriptors are temporary.
  void VisitAll(absl::FunctionRef<void(const Table&)> visit) const;

 private:
  struct Entry {
    VirtualTableDefinition definition;
    mutable std::unique_ptr<const Table> table;  // Guarded by mutex_.
  };

  const Table* GetDescriptor(const Entry& entry) const;

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
  SequenceRowProducer produce_sequence_row_ = nullptr;
};

}  // namespace tusker::sql
