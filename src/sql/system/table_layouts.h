// The names, OIDs and columns of PostgreSQL 15's system tables. A table that has no row producer is empty.
#pragma once

#include <span>
#include <string_view>

#include "sql/types/type.h"

namespace tusker::sql {

struct TableLayout {
  std::string_view name;
  Oid oid;
  std::string_view columns;  // As in VirtualTableDefinition.
};

std::span<const TableLayout> GetPgCatalogLayouts();
std::span<const TableLayout> GetStatisticsLayouts();
std::span<const TableLayout> GetInformationSchemaLayouts();

// The system tables that pg_depend and pg_description refer to.
inline constexpr Oid kPgAttrdefOid = 2604;
inline constexpr Oid kPgClassOid = 1259;
inline constexpr Oid kPgConstraintOid = 2606;
inline constexpr Oid kPgExtensionOid = 3079;
inline constexpr Oid kPgOpclassOid = 2616;
inline constexpr Oid kPgNamespaceOid = 2615;
inline constexpr Oid kPgProcOid = 1255;
inline constexpr Oid kPgRewriteOid = 2618;
inline constexpr Oid kPgTriggerOid = 2620;
inline constexpr Oid kPgPolicyOid = 3256;
inline constexpr Oid kPgTypeOid = 1247;

inline constexpr Oid kHeapAccessMethodOid = 2;
inline constexpr Oid kDefaultTablespaceOid = 1663;

// The OID of a view's rule in pg_rewrite. Other objects have even OIDs.
constexpr Oid GetRuleOid(Oid view_oid) { return view_oid + 1; }

}  // namespace tusker::sql
