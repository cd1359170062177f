#include "sql/binder/routine_uses.h"

#include "sql/catalog/type_lookup.h"

namespace tusker::sql {

Type BindVariableType(const ast::TypeName& name, const BindContext& context, const Table*& table) {
  const ast::QualifiedName& written = name.name;
  const bool is_builtin =
      (written.schema.empty() || written.schema == "pg_catalog") && FindBuiltinType(written.name) != nullptr;
  table = nullptr;
  if (!name.is_array && !is_builtin) {
    const Oid type = FindUserTypeOid(*context.catalog, written.schema, written.name, context.search_path);
    table = type == 0 ? context.catalog->FindTable(written.schema, written.name, context.search_path)
            : IsCompositeType(type) ? FindTypeRelation(*context.catalog, type)
                                    : nullptr;
    if (table != nullptr && table->kind == TableKind::kDomain) table = nullptr;
  }
  return table != nullptr ? oid::kRecord : BindTypeName(name, context);
}

}  // namespace tusker::sql
