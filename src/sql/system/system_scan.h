#pragma once

#include <absl/functional/function_ref.h>

#include <concepts>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/privileges.h"
#include "sql/catalog/virtual_table.h"
#include "sql/expression/execution_context.h"
#include "sql/system/definitions.h"

namespace tusker::sql {

// A column's name and value. A string must outlive the field.
struct SystemField {
  SystemField(std::string_view column, Value field_value) : name(column), value(field_value) {}
  template <std::integral Integer>  // Includes bool and "char".
  SystemField(std::string_view column, Integer integer) : name(column), value(Value::FromInteger(integer)) {}
  SystemField(std::string_view column, std::string_view text) : name(column), value(Value::FromBytes(text)) {}

  std::string_view name;
  Value value;
};

// The privileges on a relation that let a role see its rows in the views of information_schema.
namespace visibility {
inline constexpr PrivilegeMask kOwnerOnly = 0;
inline constexpr PrivilegeMask kColumn =
    privilege::kSelect | privilege::kInsert | privilege::kUpdate | privilege::kReferences;
inline constexpr PrivilegeMask kConstraint = privilege::kInsert | privilege::kUpdate | privilege::kDelete |
                                             privilege::kTruncate | privilege::kReferences |
                                             privilege::kTrigger;
inline constexpr PrivilegeMask kRelation = kConstraint | privilege::kSelect | privilege::kUsage;
}  // namespace visibility

// One scan of a system table, which a producer adds rows to.
class SystemScan {
 public:
  SystemScan(ExecutionContext& execution_context, const Table& system_table, VirtualRowSink& sink);

  // In pg_catalog, a column that is left out is zero or false if it is held as an integer. Otherwise, and in
  // information_schema and the statistics views, it is NULL.
  void AddRow(std::initializer_list<SystemField> fields);

  // These results are valid until the next AddRow returns.
  Value MakeText(std::string_view text) { return CopyBytes(arena_, text); }
  Value MakeTextOrNull(std::string_view text) { return text.empty() ? Value() : MakeText(text); }
  // NULL without elements.
  Value MakeTextArray(std::span<const std::string> elements, Oid element_type = oid::kText);
  // NULL while the object has its initial privileges, unless `shows_initial_grants`.
  Value MakeAccessList(SecuredKind kind, Oid object_oid, bool shows_initial_grants = false);
  Value MakeColumnNumberArray(std::span<const int> column_indexes);
  Value MakeIntegerVector(Oid element_type, std::span<const int64_t> elements);

  // Users' relations without domains, and with `includes_system` first the virtual tables.
  void VisitTables(absl::FunctionRef<void(const Table&)> visit, bool includes_system = false) const;
  void VisitDomains(absl::FunctionRef<void(const Table&)> visit) const;
  // For information_schema: the relations that the role owns or has one of `privileges` on.
  void VisitVisibleTables(PrivilegeMask privileges, absl::FunctionRef<void(const Table&)> visit,
                          bool includes_system = false) const;
  const std::string& GetSchemaName(Oid schema_oid) const { return catalog.FindSchema(schema_oid)->name; }

  ExecutionContext& context;
  const DefinitionFormatter formatter;
  const CatalogSnapshot& catalog;
  const PrivilegeChecker checker;
  const std::string database_name;
  const std::string owner_name;

 private:
  const Table& table_;
  VirtualRowSink& sink_;
  memory::Arena arena_;
  std::vector<Value> default_row_;
  std::vector<Value> row_;
};

struct SystemProducer {
  using Function = void (*)(SystemScan& scan);

  std::string_view table_name;
  Function produce;
};

std::span<const SystemProducer> GetRelationProducers();
std::span<const SystemProducer> GetDatabaseProducers();
std::span<const SystemProducer> GetStatisticsProducers();
std::span<const SystemProducer> GetDependencyProducers();
std::span<const SystemProducer> GetRoutineProducers();
std::span<const SystemProducer> GetRoleProducers();
std::span<const SystemProducer> GetInformationSchemaProducers();

inline Value MakeIntegerOrNull(std::optional<int64_t> integer) {
  return integer.has_value() ? Value::FromInteger(*integer) : Value();
}

}  // namespace tusker::sql
