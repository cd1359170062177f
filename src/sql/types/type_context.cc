#include "sql/types/type_context.h"

#include "common/error.h"

namespace tusker::sql {

std::span<const CompositeField> TypeContext::GetCompositeFields(Oid composite_type) {
  ThrowError(sqlstate::kUndefinedObject, "type with OID {} does not exist", composite_type);
}

void TypeContext::CheckDomain(Oid domain, Value /*value*/) {
  ThrowError(sqlstate::kUndefinedObject, "type with OID {} does not exist", domain);
}

}  // namespace tusker::sql
