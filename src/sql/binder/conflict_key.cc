#include "sql/binder/conflict_key.h"

#include <algorithm>

#include "common/error.h"
#include "sql/catalog/index_methods.h"

namespace tusker::sql {
namespace {

Oid GetNamedCollation(const ast::IndexElement& element) {
  const Collation* collation = std::ranges::find(kCollations, element.collation, &Collation::name);
  if (collation == std::end(kCollations))
    ThrowError(sqlstate::kUndefinedObject, "collation \"{}\" for encoding \"UTF8\" does not exist",
               element.collation);
  return collation->oid;
}

const OperatorClass& GetNamedOperatorClass(const ast::IndexElement& element) {
  const OperatorClass* operator_class =
      FindOperatorClass(IndexMethod::kBtree, {.operator_class = std::string(element.operator_class)});
  if (operator_class == nullptr) {
    ThrowError(sqlstate::kUndefinedObject, "operator class \"{}\" does not exist for access method \"btree\"",
               element.operator_class);
  }
  return *operator_class;
}

// A key whose collation is not known may have any.
bool MayHaveCollation(const Table& table, const IndexKey& key, Oid collation_oid) {
  if (!IsCollatable(key.type_oid)) return false;
  if (key.collation_oid != Oid{0}) return key.collation_oid.value_or(collation_oid) == collation_oid;
  if (key.column_index < 0) return true;
  const Oid column_oid = table.columns[key.column_index].collation_oid;
  return collation_oid == (column_oid != 0 ? column_oid : kDefaultCollationOid);
}

// text_ops and varchar_ops, for example, are one family.
bool HasOperatorFamily(const IndexKey& key, const OperatorClass& expected) {
  const OperatorClass* actual = FindOperatorClass(IndexMethod::kBtree, key);
  return actual != nullptr && actual->type == expected.type &&
         actual->name.ends_with("_pattern_ops") == expected.name.ends_with("_pattern_ops");
}

}  // namespace

void ValidateConflictKey(const ast::IndexElement& element) {
  if (!element.collation.empty()) GetNamedCollation(element);
  if (!element.operator_class.empty()) GetNamedOperatorClass(element);
}

bool HasConflictKeyOptions(const Table& table, const IndexKey& key, const ast::IndexElement& element) {
  return (element.collation.empty() || MayHaveCollation(table, key, GetNamedCollation(element))) &&
         (element.operator_class.empty() || HasOperatorFamily(key, GetNamedOperatorClass(element)));
}

}  // namespace tusker::sql
