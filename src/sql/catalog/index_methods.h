// PostgreSQL's index access methods and operator classes. They matter only to definitions and their
// reflection.
#pragma once

#include <span>
#include <string_view>

#include "sql/catalog/descriptors.h"

namespace tusker::sql {

struct IndexMethodInfo {
  Oid oid;
  std::string_view name;
};
// Indexed by IndexMethod.
inline constexpr IndexMethodInfo kIndexMethods[] = {
    {403, "btree"}, {405, "hash"}, {3580, "brin"}, {2742, "gin"}, {783, "gist"}};

constexpr const IndexMethodInfo& GetMethodInfo(IndexMethod method) {
  return kIndexMethods[static_cast<size_t>(method)];
}

struct OperatorClass {
  Oid oid;
  IndexMethod method;
  std::string_view name;
  Oid type;
  bool is_default;

  bool AcceptsType(Oid key_type) const;
  std::string_view GetExtensionName() const;  // Empty if it is built in.
};

std::span<const OperatorClass> GetOperatorClasses();
// The class that the key names, or else the default one for its type. Null if there is none.
const OperatorClass* FindOperatorClass(IndexMethod method, const IndexKey& key);

}  // namespace tusker::sql
