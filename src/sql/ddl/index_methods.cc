#include "sql/ddl/index_methods.h"

#include "sql/catalog/index_methods.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/types/range.h"

namespace tusker::sql {
namespace {

// A B-tree entry holds about twice as much, which leaves room for the primary key.
constexpr int64_t kMaxBuiltKeyBytes = 2000;

// PostgreSQL's other methods accept values of any size, so a B-tree in their place must never refuse a row.
bool DoAllKeysFit(const Table& table, const Index& index) {
  int64_t key_bytes = 0;
  for (const IndexKey& key : index.keys) {
    const int32_t typmod = key.column_index < 0 ? -1 : table.columns[key.column_index].typmod;
    if (GetTypeLength(key.type_oid) > 0) {
      key_bytes += GetTypeLength(key.type_oid);
    } else if (typmod >= 0 && GetTypeCategory(key.type_oid) == 'S') {
      key_bytes += int64_t{4} * typmod;  // A character has at most 4 bytes.
    } else {
      return false;
    }
  }
  return key_bytes <= kMaxBuiltKeyBytes;
}

// Returns false if the extension is not installed.
bool LockExtension(const SchemaChange& change, std::string_view name) {
  bool is_installed = false;
  change.RepeatUntilStable([&] {
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    const std::optional<InstalledExtension> installed = FindInstalledExtension(*catalog, name);
    is_installed = installed.has_value();
    if (installed) change.Lock(installed->extension->oid, TableLockMode::kAccessShare);
  });
  return is_installed;
}

}  // namespace

void CheckOperatorClass(const SchemaChange& change, IndexMethod method, const IndexKey& key) {
  if (method == IndexMethod::kBtree && key.operator_class.empty()) return;
  const OperatorClass* operator_class = FindOperatorClass(method, key);
  if (NeedsBtreeGist(method, key)) {
    if (LockExtension(change, kBtreeGistExtensionName)) return;
  } else if (operator_class == nullptr && method == IndexMethod::kGist && !key.operator_class.empty()) {
    ThrowNotSupported(fmt::format("the GiST operator class {}", key.operator_class));
  }
  if (operator_class != nullptr && !operator_class->GetExtensionName().empty() &&
      !LockExtension(change, operator_class->GetExtensionName()))
    operator_class = nullptr;
  const std::string type_name = FormatTypeName(key.type_oid, &change.GetContext().functions);
  if (operator_class == nullptr) {
    ThrowError(sqlstate::kUndefinedObject, "{} for access method \"{}\"",
               key.operator_class.empty()
                   ? fmt::format("data type {} has no default operator class", type_name)
                   : fmt::format("operator class \"{}\" does not exist", key.operator_class),
               GetMethodInfo(method).name);
  }
  // The key of a built index ignores case, which such a class does not.
  if (key.type_oid == oid::kCitext && operator_class->type == oid::kText && method < IndexMethod::kGin)
    ThrowNotSupported(fmt::format("operator class {} for type citext", operator_class->name));
  if (!operator_class->AcceptsType(key.type_oid))
    ThrowError(sqlstate::kDatatypeMismatch, "operator class \"{}\" does not accept data type {}",
               operator_class->name, type_name);
}

IndexMethod ParseIndexMethod(std::string_view name) {
  const IndexMethodInfo* method = std::ranges::find(kIndexMethods, name, &IndexMethodInfo::name);
  if (method == std::end(kIndexMethods))
    ThrowNotSupported(fmt::format("the index access method \"{}\"", name));
  return static_cast<IndexMethod>(method - kIndexMethods);
}

void ApplyIndexMethod(const SchemaChange& change, const Table& table, Index& index) {
  if (index.method == IndexMethod::kBtree || index.IsExclusion()) return;
  const std::string_view method_name = GetMethodInfo(index.method).name;
  const auto refuse_if = [&](bool condition, std::string_view feature) {
    if (condition) ThrowNotSupported(fmt::format("{} with access method \"{}\"", feature, method_name));
  };
  refuse_if(index.is_unique, "a unique index");
  refuse_if(!index.included_columns.empty(), "INCLUDE");
  refuse_if(index.method == IndexMethod::kHash && index.keys.size() > 1, "a multicolumn index");
  for (const IndexKey& key : index.keys) {
    CheckOperatorClass(change, index.method, key);
    refuse_if(key.is_descending || key.is_nulls_first, "a sort order");
  }
  if (!index.is_unbuilt && (index.method >= IndexMethod::kGin || !DoAllKeysFit(table, index))) {
    index.is_unbuilt = true;
    change.SendNotice(sqlstate::kWarning,
                      fmt::format("{} index \"{}\" is defined but not built, so it will not speed up queries",
                                  method_name, index.name));
  }
  if (index.is_unbuilt) index.is_valid = index.is_ready = false;
}

bool NeedsBtreeGist(IndexMethod method, const IndexKey& key) {
  return method == IndexMethod::kGist && key.operator_class.empty() &&
         GetRepresentation(key.type_oid) <= Representation::kInterval && !IsExtensionType(key.type_oid);
}

void CheckExclusionOperators(const SchemaChange& change, const Index& index) {
  const std::string_view method_name = GetMethodInfo(index.method).name;
  if (index.method == IndexMethod::kBrin || index.method == IndexMethod::kGin ||
      (index.method == IndexMethod::kHash && index.keys.size() > 1))
    ThrowNotSupported(fmt::format("this exclusion constraint with access method \"{}\"", method_name));
  for (const IndexKey& key : index.keys) {
    CheckOperatorClass(change, index.method, key);
    if (IsMultirangeType(key.type_oid) && key.exclusion_operator != ExclusionOperator::kEqual)
      ThrowNotSupported("an exclusion constraint on a multirange");
    if (GetTypeCategory(key.type_oid) == 'I' && key.exclusion_operator == ExclusionOperator::kOverlaps)
      ThrowNotSupported("an exclusion constraint on overlapping networks");
    if (index.method != IndexMethod::kBtree && (key.is_descending || key.is_nulls_first))
      ThrowNotSupported(fmt::format("a sort order with access method \"{}\"", method_name));
    if (key.exclusion_operator == ExclusionOperator::kEqual ||
        (index.method == IndexMethod::kGist &&
         IsRangeType(key.type_oid) == (key.exclusion_operator != ExclusionOperator::kNotEqual)))
      continue;
    ThrowError(sqlstate::kWrongObjectType,
               "operator {} of type {} is not in an operator class of access method \"{}\"",
               kExclusionOperatorNames[static_cast<int>(key.exclusion_operator)],
               FormatTypeName(key.type_oid, &change.GetContext().functions), method_name);
  }
}

}  // namespace tusker::sql
