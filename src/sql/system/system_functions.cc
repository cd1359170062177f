#include "sql/system/system_functions.h"

#include <fmt/format.h>

#include "common/error.h"
#include "page/page.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/type_lookup.h"
#include "sql/functions/adapter.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/system/definitions.h"
#include "sql/system/routine_definitions.h"
#include "sql/types/array.h"
#include "sql/types/format.h"
#include "transaction/transaction.h"

namespace tusker::sql {
namespace {

constexpr int64_t kPageBytes = page::kPageBytes;

CatalogFunctionContext& GetContext(const FunctionCall& call) {
  return static_cast<CatalogFunctionContext&>(call.context);
}

const CatalogSnapshot& GetCatalog(const FunctionCall& call) { return GetContext(call).GetCatalogSnapshot(); }

Value MakeTextOrNull(const FunctionCall& call, std::string_view text) {
  return text.empty() ? Value() : CopyBytes(call.arena, text);
}

// The optional last argument of the pg_get_* functions.
bool IsPretty(const FunctionCall& call, const Value* arguments) {
  return call.argument_types.back().oid == oid::kBool && arguments[call.argument_types.size() - 1].GetBool();
}

// The relation that an argument of type text or oid names.
Oid GetRelationOid(const FunctionCall& call, const Value* arguments, size_t position) {
  if (GetRepresentation(call.argument_types[position].oid) == Representation::kInteger) {
    return arguments[position].GetInteger();
  }
  return ParseText(oid::kRegclass, arguments[position].GetBytes(), call.context, call.arena).GetInteger();
}

std::pair<const Table*, const Constraint*> FindConstraint(const CatalogSnapshot& catalog,
                                                          Oid constraint_oid) {
  for (const auto& [oid, table] : catalog.GetTables()) {
    if (const Constraint* constraint = table->FindConstraint(constraint_oid))
      return {table.get(), constraint};
  }
  return {};
}

// The columns of type pg_node_tree already hold SQL text.
Value GetExpression(const FunctionCall& call, const Value* arguments) {
  return IsPretty(call, arguments) ? Value::FromBytes(StripOuterParentheses(arguments[0].GetBytes()))
                                   : arguments[0];
}

Value GetIndexDefinition(const FunctionCall& call, const Value* arguments) {
  const DefinitionFormatter formatter(GetContext(call));
  const auto [table, index] = formatter.GetCatalog().FindIndex(arguments[0].GetInteger());
  if (index == nullptr) return {};
  const size_t number = call.argument_types.size() > 1 ? arguments[1].GetInteger() : 0;
  if (number == 0)
    return CopyBytes(call.arena, formatter.FormatIndex(*table, *index, IsPretty(call, arguments)));
  if (number > index->keys.size() + index->included_columns.size()) return Value::FromBytes("");
  return CopyBytes(call.arena,
                   formatter.FormatIndexColumn(*table, *index, number - 1, IsPretty(call, arguments)));
}

Value GetConstraintDefinition(const FunctionCall& call, const Value* arguments) {
  const DefinitionFormatter formatter(GetContext(call));
  const auto [table, constraint] = FindConstraint(formatter.GetCatalog(), arguments[0].GetInteger());
  if (constraint == nullptr) return {};
  return CopyBytes(call.arena, formatter.FormatConstraint(*table, *constraint, IsPretty(call, arguments)));
}

Value GetViewDefinition(const FunctionCall& call, const Value* arguments) {
  const DefinitionFormatter formatter(GetContext(call));
  const Table* view = formatter.GetCatalog().FindTable(GetRelationOid(call, arguments, 0));
  return view == nullptr || !view->view.has_value() ? Value()
                                                    : CopyBytes(call.arena, formatter.FormatView(*view));
}

Value GetSerialSequence(const FunctionCall& call, const Value* arguments) {
  const CatalogSnapshot& catalog = GetCatalog(call);
  const Table* table = catalog.FindTable(GetRelationOid(call, arguments, 0));
  if (table == nullptr) return {};
  const std::vector<Oid> oids =
      catalog.FindOwnedSequences(table->oid, table->GetColumnIndex(arguments[1].GetBytes()));
  if (oids.empty()) return {};
  const Table& sequence = *catalog.FindTable(oids[0]);
  return CopyBytes(call.arena, FormatQualifiedName(catalog, sequence.schema_oid, sequence.name));
}

Value GetRoleName(const FunctionCall& call, const Value* arguments) {
  const int64_t role = arguments[0].GetInteger();
  return CopyBytes(
      call.arena,
      FindRoleName(GetCatalog(call), role, call.context).value_or(fmt::format("unknown (OID={})", role)));
}

Value GetTemporarySchemaOid(const FunctionCall& call, const Value* /*arguments*/) {
  const Schema* schema = GetCatalog(call).FindSchema(call.context.GetTemporarySchemaName());
  return Value::FromInteger(schema != nullptr ? schema->oid : 0);
}

Value IsOtherTemporarySchema(const FunctionCall& call, const Value* arguments) {
  return Value::FromBool(IsForeignTemporarySchema(GetCatalog(call), arguments[0].GetInteger(), call.context));
}

Value IsRelationVisible(const FunctionCall& call, const Value* arguments) {
  const CatalogSnapshot& catalog = GetCatalog(call);
  const Oid oid = arguments[0].GetInteger();
  const std::optional<RelationName> relation = FindRelationName(catalog, oid);
  if (!relation.has_value()) return {};
  return Value::FromBool(catalog.FindRelationOid("", relation->name, GetContext(call).GetSearchPathOids()) ==
                         oid);
}

Value IsTypeVisible(const FunctionCall& call, const Value* arguments) {
  const CatalogSnapshot& catalog = GetCatalog(call);
  const Oid oid = arguments[0].GetInteger();
  const std::optional<RelationName> name = FindTypeName(catalog, oid);
  if (!name) return FindBuiltinType(oid) == nullptr ? Value() : Value::FromBool(true);
  return Value::FromBool(FindUserTypeOid(catalog, "", name->name, GetContext(call).GetSearchPathOids()) ==
                         (oid & ~Oid{1}));
}

// OIDs are unique across catalogs, so the name of the catalog can only rule a comment out.
Value GetObjectDescription(const FunctionCall& call, const Value* arguments) {
  const CatalogSnapshot& catalog = GetCatalog(call);
  const Oid oid = arguments[0].GetInteger();
  const auto describe = [&](std::string_view catalog_name, const std::string& comment) {
    const bool is_match = call.argument_types.size() == 1 || arguments[1].GetBytes() == catalog_name;
    return MakeTextOrNull(call, is_match ? comment : "");
  };
  if (const Schema* schema = catalog.FindSchema(oid)) return describe("pg_namespace", schema->comment);
  if (const Table* table = catalog.FindTable(oid))
    return describe("pg_class", table->IsType() ? "" : table->comment);
  if (const Table* table = FindTypeRelation(catalog, oid))
    return describe("pg_type", table->IsType() && !IsArrayType(oid) ? table->comment : "");
  if (const Index* index = catalog.FindIndex(oid).index) return describe("pg_class", index->comment);
  if (const UserType* type = catalog.FindUserType(oid); type != nullptr && type->oid == oid) {
    return describe("pg_type", type->comment);
  }
  if (const Routine* routine = catalog.FindRoutine(oid)) return describe("pg_proc", routine->comment);
  if (const Trigger* trigger = FindTrigger(catalog, oid).second)
    return describe("pg_trigger", trigger->comment);
  for (const auto& [table_oid, table] : catalog.GetTables()) {
    for (const Policy& policy : table->policies) {
      if (policy.oid == oid) return describe("pg_policy", policy.comment);
    }
  }
  const Constraint* constraint = FindConstraint(catalog, oid).second;
  return constraint == nullptr ? Value() : describe("pg_constraint", constraint->comment);
}

Value GetColumnDescription(const FunctionCall& call, const Value* arguments) {
  const Table* table = GetCatalog(call).FindTable(arguments[0].GetInteger());
  const size_t index = arguments[1].GetInteger() - 1;
  return table == nullptr || index >= table->columns.size()
             ? Value()
             : MakeTextOrNull(call, table->columns[index].comment);
}

Value ReturnTrue(const FunctionCall& /*call*/, const Value* /*arguments*/) { return Value::FromBool(true); }
// For objects of which there are none.
Value ReturnNull(const FunctionCall& /*call*/, const Value* /*arguments*/) { return {}; }

Value GetDefaultAcl(const FunctionCall& call, const Value* arguments) {
  constexpr std::pair<char, std::string_view> kOwnerPrivileges[] = {
      {'r', "arwdDxt"}, {'s', "rwU"}, {'n', "UC"}, {'d', "CTc"},
      {'f', "X"},       {'T', "U"},   {'l', "U"},  {'t', "C"}};
  const std::string owner = QuoteIdentifier(call.context.GetOwnerName());
  std::vector<Value> items;
  for (const auto& [object_type, privileges] : kOwnerPrivileges) {
    if (object_type != arguments[0].GetInteger()) continue;
    if (std::string_view("dflT").find(object_type) != std::string_view::npos)  // PUBLIC has privileges.
      items.push_back(
          CopyBytes(call.arena, fmt::format("={}/{}", object_type == 'd' ? "Tc" : privileges, owner)));
    items.push_back(CopyBytes(call.arena, fmt::format("{}={}/{}", owner, privileges, owner)));
  }
  return MakeArray(oid::kAclitem, items, call.arena);
}

// kRelation lacks the overflow values, as PostgreSQL's lacks TOAST.
enum class SizePart : uint8_t { kRelation, kTable, kIndexes, kTotal };

// The primary key is the table's own tree, and so takes no space as an index.
int64_t MeasureLockedBytes(const FunctionCall& call, Oid table_oid, Oid relation_oid, SizePart part) {
  transaction::Transaction& transaction = GetContext(call).GetCatalogTransaction().GetTransaction();
  const Table* table = GetCatalog(call).FindTable(table_oid);
  if (table == nullptr || table->kind != TableKind::kTable) return 0;
  const bool is_table = relation_oid == table_oid;
  int64_t page_count = 0;
  if (is_table && part != SizePart::kIndexes)
    page_count = transaction.GetEngine().EstimateTree(table->tree_id).page_count;
  if (is_table && (part == SizePart::kTable || part == SizePart::kTotal))
    page_count += transaction.GetEngine().EstimateOverflowPageCount(table->tree_id);
  for (const Index& index : table->indexes) {
    const bool is_counted = is_table ? part == SizePart::kIndexes || part == SizePart::kTotal
                                     : index.oid == relation_oid && part != SizePart::kIndexes;
    if (!is_counted) continue;
    for (const transaction::TreeId tree : index.ListOwnTrees())
      page_count += transaction.GetEngine().EstimateTree(tree).page_count;
  }
  return page_count * kPageBytes;
}

int64_t MeasureBytes(const FunctionCall& call, Oid table_oid, Oid relation_oid, SizePart part) {
  int64_t bytes = 0;
  GetContext(call).GetCatalogTransaction().GetTransaction().RunWithAccessShareLock(
      table_oid, [&] { bytes = MeasureLockedBytes(call, table_oid, relation_oid, part); });
  return bytes;
}

template <SizePart part>
Value GetRelationSize(const FunctionCall& call, const Value* arguments) {
  const CatalogSnapshot& catalog = GetCatalog(call);
  const Oid oid = arguments[0].GetInteger();
  const Table* table =
      catalog.FindTable(oid) != nullptr ? catalog.FindTable(oid) : catalog.FindIndex(oid).table;
  return table == nullptr ? Value() : Value::FromInteger(MeasureBytes(call, table->oid, oid, part));
}

Value GetDatabaseSize(const FunctionCall& call, const Value* arguments) {
  if (call.argument_types[0].oid == oid::kName && arguments[0].GetBytes() != call.context.GetDatabaseName()) {
    ThrowError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", arguments[0].GetBytes());
  }
  return Value::FromInteger(
      GetContext(call).GetCatalogTransaction().GetTransaction().GetEngine().CountUsedBytes());
}

Value GetTablespaceLocation(const FunctionCall& /*call*/, const Value* /*arguments*/) {
  return Value::FromBytes("");
}

class OptionGenerator : public RowGenerator {
 public:
  explicit OptionGenerator(std::span<const Value> options) : options_(options) {}

  bool GenerateRow(memory::Arena& /*row_arena*/, Value* columns) override {
    while (!options_.empty() && options_.front().IsNull()) options_ = options_.subspan(1);
    if (options_.empty()) return false;
    const std::string_view option = options_.front().GetBytes();
    options_ = options_.subspan(1);
    const size_t separator = option.find('=');
    columns[0] = Value::FromBytes(option.substr(0, separator));
    columns[1] =
        separator == std::string_view::npos ? Value() : Value::FromBytes(option.substr(separator + 1));
    return true;
  }

 private:
  std::span<const Value> options_;
};

RowGenerator* OpenOptions(const FunctionCall& call, const Value* arguments) {
  return call.arena.New<OptionGenerator>(ArrayView(arguments[0]).GetElements(call.arena));
}

RowGenerator* OpenEmptySet(const FunctionCall& call, const Value* /*arguments*/) {
  return call.arena.New<OptionGenerator>(std::span<const Value>());
}

RowGenerator* OpenAvailableExtensions(const FunctionCall& call, const Value* /*arguments*/) {
  return MakeGenerator(call.arena, [rest = GetAvailableExtensions()](memory::Arena&, Value* columns) mutable {
    if (rest.empty()) return false;
    std::ranges::transform(std::array{rest[0].name, rest[0].version, rest[0].description}, columns,
                           Value::FromBytes);
    rest = rest.subspan(1);
    return true;
  });
}

constexpr OutputColumn kExtensionColumns[] = {
    {"name", oid::kName}, {"default_version", oid::kText}, {"comment", oid::kText}};
constexpr OutputColumn kOptionColumns[] = {{"option_name", oid::kText}, {"option_value", oid::kText}};
constexpr OutputColumn kAncestorColumns[] = {{"relid", oid::kRegclass}};

constexpr Function Define(std::string_view name, std::initializer_list<Oid> arguments, Oid result,
                          ScalarFunction scalar) {
  return DefineScalar(name, arguments, result, scalar).Stable();
}

using oid::kBool;
using oid::kInt4;
using oid::kInt8;
using oid::kName;
using oid::kOid;
using oid::kRegclass;
using oid::kText;

constexpr Function kFunctions[] = {
    Define("pg_get_expr", {oid::kPgNodeTree, kOid}, kText, GetExpression),
    Define("pg_get_expr", {oid::kPgNodeTree, kOid, kBool}, kText, GetExpression),
    Define("pg_get_indexdef", {kOid}, kText, GetIndexDefinition),
    Define("pg_get_indexdef", {kOid, kInt4, kBool}, kText, GetIndexDefinition),
    Define("pg_get_constraintdef", {kOid}, kText, GetConstraintDefinition),
    Define("pg_get_constraintdef", {kOid, kBool}, kText, GetConstraintDefinition),
    Define("pg_get_viewdef", {kOid}, kText, GetViewDefinition),
    Define("pg_get_viewdef", {kOid, kBool}, kText, GetViewDefinition),
    Define("pg_get_viewdef", {kOid, kInt4}, kText, GetViewDefinition),
    Define("pg_get_viewdef", {kText}, kText, GetViewDefinition),
    Define("pg_get_viewdef", {kText, kBool}, kText, GetViewDefinition),
    Define("pg_get_serial_sequence", {kText, kText}, kText, GetSerialSequence),
    Define("pg_get_userbyid", {kOid}, kName, GetRoleName),
    Define("pg_get_partkeydef", {kOid}, kText, ReturnNull),
    Define("pg_get_partition_constraintdef", {kOid}, kText, ReturnNull),
    Define("pg_get_ruledef", {kOid}, kText, ReturnNull),
    Define("pg_get_ruledef", {kOid, kBool}, kText, ReturnNull),
    Define("pg_get_statisticsobjdef", {kOid}, kText, ReturnNull),
    Define("pg_get_statisticsobjdef_columns", {kOid}, kText, ReturnNull),
    Define("pg_table_is_visible", {kOid}, kBool, IsRelationVisible),
    Define("pg_type_is_visible", {kOid}, kBool, IsTypeVisible),
    Define("pg_collation_is_visible", {kOid}, kBool, ReturnTrue),
    Define("pg_relation_is_publishable", {kRegclass}, kBool, ReturnTrue),
    Define("obj_description", {kOid}, kText, GetObjectDescription),
    Define("obj_description", {kOid, kName}, kText, GetObjectDescription),
    Define("col_description", {kOid, kInt4}, kText, GetColumnDescription),
    Define("shobj_description", {kOid, kName}, kText, ReturnNull),
    Define("acldefault", {oid::kChar, kOid}, oid::kAclitemArray, GetDefaultAcl),
    Define("pg_my_temp_schema", {}, kOid, GetTemporarySchemaOid),
    Define("pg_is_other_temp_schema", {kOid}, kBool, IsOtherTemporarySchema),
    Define("pg_relation_size", {kRegclass}, kInt8, GetRelationSize<SizePart::kRelation>).Volatile(),
    Define("pg_table_size", {kRegclass}, kInt8, GetRelationSize<SizePart::kTable>).Volatile(),
    Define("pg_indexes_size", {kRegclass}, kInt8, GetRelationSize<SizePart::kIndexes>).Volatile(),
    Define("pg_total_relation_size", {kRegclass}, kInt8, GetRelationSize<SizePart::kTotal>).Volatile(),
    Define("pg_database_size", {kName}, kInt8, GetDatabaseSize).Volatile(),
    Define("pg_database_size", {kOid}, kInt8, GetDatabaseSize).Volatile(),
    Define("pg_tablespace_location", {kOid}, kText, GetTablespaceLocation),
    DefineSet("pg_available_extensions", {}, oid::kRecord, OpenAvailableExtensions, kExtensionColumns),
    DefineSet("pg_options_to_table", {oid::kTextArray}, oid::kRecord, OpenOptions, kOptionColumns),
    DefineSet("pg_partition_ancestors", {kRegclass}, kRegclass, OpenEmptySet, kAncestorColumns),
};

}  // namespace

std::span<const Function> GetSystemFunctions() { return kFunctions; }

}  // namespace tusker::sql
