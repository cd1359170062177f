#include "sql/binder/routine_uses.h"

namespace tusker::sql {

Type BindVariableType(const ast::TypeName& name, const BindContext& context, const Table*& table) {
  const ast::QualifiedName& written = name.name;
  const bool is_other_type =
      name.is_array ||
      ((written.schema.empty() || written.schema == "pg_catalog") &&
       FindBuiltinType(written.name) != nullptr) ||
      context.catalog->FindUserType(written.schema, written.name, context.search_path) != nullptr;
  table =
      is_other_type ? nullptr : context.catalog->FindTable(written.schema, written.name, context.search_path);
  return table != nullptr ? oid::kRecord : BindTypeName(name, context);
}

}  // namespace tusker::sql
