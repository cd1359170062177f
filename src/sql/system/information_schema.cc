#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/catalog/type_lookup.h"
#include "sql/system/system_scan.h"

namespace tusker::sql {
namespace {

std::string_view FormatYesOrNo(bool value) { return value ? "YES" : "NO"; }

struct TypeDescription {
  std::string data_type;
  std::string udt_name;
  Oid udt_schema_oid = kPgCatalogSchemaOid;
  std::optional<int64_t> character_length;
  std::optional<int64_t> octet_length;
  std::optional<int64_t> precision;
  std::optional<int64_t> radix;
  std::optional<int64_t> scale;
  std::optional<int64_t> datetime_precision;
  std::string interval_type;
};

void DescribeModifiers(Type type, TypeDescription& description) {
  const int32_t modifier = type.typmod - kTypmodOffset;
  if (type.oid == oid::kText || type.oid == oid::kVarchar || type.oid == oid::kBpchar) {
    if (modifier >= 0) description.character_length = modifier;
    description.octet_length = modifier >= 0 ? 4 * modifier : 1 << 30;
  } else if (type.oid == oid::kBit || type.oid == oid::kVarbit) {
    if (type.typmod >= 0) description.character_length = type.typmod;
  } else if (IsIntegerType(type.oid)) {
    description.precision = 8 * GetTypeLength(type.oid);
    description.radix = 2;
    description.scale = 0;
  } else if (type.oid == oid::kFloat4 || type.oid == oid::kFloat8) {
    description.precision = type.oid == oid::kFloat4 ? 24 : 53;
    description.radix = 2;
  } else if (type.oid == oid::kNumeric) {
    description.radix = 10;
    if (modifier < 0) return;
    description.precision = modifier >> 16;
    description.scale = modifier & 0xffff;
  } else if (GetTypeCategory(type.oid) == 'D' || type.oid == oid::kInterval) {
    const int32_t digit_count = type.typmod & 0xffff;
    description.datetime_precision = type.oid == oid::kDate ? 0 : digit_count == 0xffff ? 6 : digit_count;
    // The name is "interval", the fields if there are any, and the precision.
    const std::string name = type.oid == oid::kInterval ? FormatTypeName(type) : "";
    if (const size_t space = name.find(' '); space != std::string::npos)
      description.interval_type = absl::AsciiStrToUpper(name.substr(space + 1));
  }
}

TypeDescription DescribeType(const CatalogSnapshot& catalog, Type type) {
  TypeDescription description;
  if (const std::optional<RelationName> name = FindTypeName(catalog, type.oid)) {
    description = {"USER-DEFINED", fmt::format("{}{}", IsArrayType(type.oid) ? "_" : "", name->name),
                   name->schema_oid};
  } else {
    const TypeInfo& builtin = *FindBuiltinType(type.oid);
    description = {std::string(builtin.sql_name), std::string(builtin.name)};
  }
  if (IsArrayType(type.oid)) description.data_type = "ARRAY";
  DescribeModifiers(type, description);
  return description;
}

void ProduceSchemas(SystemScan& scan) {
  for (const auto& [oid, schema] : scan.catalog.GetSchemas()) {
    if (scan.checker.GetPrivileges(SecuredKind::kSchema, oid) == 0) continue;
    scan.AddRow({{"catalog_name", scan.database_name},
                 {"schema_name", schema->name},
                 {"schema_owner", scan.owner_name}});
  }
}

std::vector<bool> ListUpdatableColumns(SystemScan& scan, const Table& table) {
  if (table.kind != TableKind::kView)
    return std::vector<bool>(table.columns.size(), table.kind == TableKind::kTable);
  return ListUpdatableColumns(
      table,
      {scan.context.catalog.GetListedSnapshot(), {}, scan.context.functions, &scan.context.accountant});
}

bool IsUpdatable(SystemScan& scan, const Table& table) {
  return table.kind == TableKind::kTable || std::ranges::count(ListUpdatableColumns(scan, table), true) > 0;
}

void ProduceTables(SystemScan& scan) {
  scan.VisitVisibleTables(
      visibility::kRelation,
      [&](const Table& table) {
        if (table.kind == TableKind::kSequence) return;
        const bool is_stored = table.kind == TableKind::kTable;
        scan.AddRow({{"table_catalog", scan.database_name},
                     {"table_schema", scan.GetSchemaName(table.schema_oid)},
                     {"table_name", table.name},
                     {"table_type", !is_stored                                          ? "VIEW"
                                    : IsTemporarySchema(scan.catalog, table.schema_oid) ? "LOCAL TEMPORARY"
                                                                                        : "BASE TABLE"},
                     {"is_insertable_into", FormatYesOrNo(IsUpdatable(scan, table))},
                     {"is_typed", "NO"}});
      },
      /*includes_system=*/true);
}

void AddColumn(SystemScan& scan, const Table& table, size_t column_index, bool is_updatable) {
  const Column& column = table.columns[column_index];
  const Table* domain =
      IsArrayType(column.domain_oid) ? nullptr : FindTypeRelation(scan.catalog, column.domain_oid);
  const TypeDescription type =
      DescribeType(scan.catalog, domain != nullptr ? column.GetType() : column.GetType().GetDeclared());
  const bool is_generated = !column.generation_expression.empty();
  const std::string expression = scan.formatter.FormatDefault(column);
  const SequenceOptions* identity = column.identity == IdentityKind::kNone
                                        ? nullptr
                                        : &*scan.catalog.FindTable(column.default_sequence_oid)->sequence;
  const auto format_option = [&](int64_t SequenceOptions::*option) {
    return identity == nullptr ? Value() : scan.MakeText(std::to_string(identity->*option));
  };
  std::string_view collation_name;
  for (const Collation& collation : kCollations) {
    if (collation.oid == GetCollationOid(column.type_oid, column.collation_oid) &&
        collation.oid != kDefaultCollationOid)
      collation_name = collation.name;
  }
  constexpr std::string_view kIdentityNames[] = {"", "BY DEFAULT", "ALWAYS"};
  scan.AddRow(
      {{"table_catalog", scan.database_name},
       {"table_schema", scan.GetSchemaName(table.schema_oid)},
       {"table_name", table.name},
       {"column_name", column.name},
       {"ordinal_position", column_index + 1},
       {"column_default", scan.MakeTextOrNull(is_generated ? "" : expression)},
       {"is_nullable",
        FormatYesOrNo(!column.is_not_null && (domain == nullptr || !domain->columns[0].is_not_null))},
       {"domain_catalog", scan.MakeTextOrNull(domain != nullptr ? scan.database_name : "")},
       {"domain_schema",
        scan.MakeTextOrNull(domain != nullptr ? scan.GetSchemaName(domain->schema_oid) : "")},
       {"domain_name", scan.MakeTextOrNull(domain != nullptr ? domain->name : "")},
       {"data_type", type.data_type},
       {"character_maximum_length", MakeIntegerOrNull(type.character_length)},
       {"character_octet_length", MakeIntegerOrNull(type.octet_length)},
       {"numeric_precision", MakeIntegerOrNull(type.precision)},
       {"numeric_precision_radix", MakeIntegerOrNull(type.radix)},
       {"numeric_scale", MakeIntegerOrNull(type.scale)},
       {"datetime_precision", MakeIntegerOrNull(type.datetime_precision)},
       {"interval_type", scan.MakeTextOrNull(type.interval_type)},
       {"collation_catalog", scan.MakeTextOrNull(collation_name.empty() ? "" : scan.database_name)},
       {"collation_schema", scan.MakeTextOrNull(collation_name.empty() ? "" : "pg_catalog")},
       {"collation_name", scan.MakeTextOrNull(collation_name)},
       {"udt_catalog", scan.database_name},
       {"udt_schema", scan.GetSchemaName(type.udt_schema_oid)},
       {"udt_name", type.udt_name},
       {"dtd_identifier", std::to_string(column_index + 1)},
       {"is_self_referencing", "NO"},
       {"is_identity", FormatYesOrNo(identity != nullptr)},
       {"identity_generation", scan.MakeTextOrNull(kIdentityNames[static_cast<int>(column.identity)])},
       {"identity_start", format_option(&SequenceOptions::start_value)},
       {"identity_increment", format_option(&SequenceOptions::increment)},
       {"identity_maximum", format_option(&SequenceOptions::max_value)},
       {"identity_minimum", format_option(&SequenceOptions::min_value)},
       {"identity_cycle", FormatYesOrNo(identity != nullptr && identity->is_cyclic)},
       {"is_generated", is_generated ? "ALWAYS" : "NEVER"},
       {"generation_expression", scan.MakeTextOrNull(is_generated ? expression : "")},
       {"is_updatable", FormatYesOrNo(is_updatable)}});
}

void ProduceColumns(SystemScan& scan) {
  scan.VisitVisibleTables(
      visibility::kColumn,
      [&](const Table& table) {
        const std::vector<bool> updatable_flags = ListUpdatableColumns(scan, table);
        for (size_t index = 0; table.kind != TableKind::kSequence && index < table.columns.size(); ++index) {
          if (!table.columns[index].is_dropped) AddColumn(scan, table, index, updatable_flags[index]);
        }
      },
      /*includes_system=*/true);
}

void ProduceDomains(SystemScan& scan) {
  scan.VisitDomains([&](const Table& domain) {
    const TypeDescription type = DescribeType(scan.catalog, domain.columns[0].GetType().GetDeclared());
    scan.AddRow({{"domain_catalog", scan.database_name},
                 {"domain_schema", scan.GetSchemaName(domain.schema_oid)},
                 {"domain_name", domain.name},
                 {"data_type", type.data_type},
                 {"character_maximum_length", MakeIntegerOrNull(type.character_length)},
                 {"character_octet_length", MakeIntegerOrNull(type.octet_length)},
                 {"numeric_precision", MakeIntegerOrNull(type.precision)},
                 {"numeric_precision_radix", MakeIntegerOrNull(type.radix)},
                 {"numeric_scale", MakeIntegerOrNull(type.scale)},
                 {"datetime_precision", MakeIntegerOrNull(type.datetime_precision)},
                 {"interval_type", scan.MakeTextOrNull(type.interval_type)},
                 {"domain_default", scan.MakeTextOrNull(scan.formatter.FormatDefault(domain.columns[0]))},
                 {"udt_catalog", scan.database_name},
                 {"udt_schema", scan.GetSchemaName(type.udt_schema_oid)},
                 {"udt_name", type.udt_name},
                 {"dtd_identifier", "1"}});
  });
}

void ProduceViews(SystemScan& scan) {
  scan.VisitVisibleTables(visibility::kRelation, [&](const Table& table) {
    if (!table.view.has_value()) return;
    const bool is_owner = scan.checker.OwnsTable(table);
    const bool is_updatable = IsUpdatable(scan, table);
    scan.AddRow({{"table_catalog", scan.database_name},
                 {"table_schema", scan.GetSchemaName(table.schema_oid)},
                 {"table_name", table.name},
                 {"view_definition", is_owner ? scan.MakeText(scan.formatter.FormatView(table)) : Value()},
                 {"check_option", "NONE"},
                 {"is_updatable", FormatYesOrNo(is_updatable)},
                 {"is_insertable_into", FormatYesOrNo(is_updatable)},
                 {"is_trigger_updatable", "NO"},
                 {"is_trigger_deletable", "NO"},
                 {"is_trigger_insertable_into", "NO"}});
  });
}

void ProduceSequences(SystemScan& scan) {
  scan.VisitVisibleTables(visibility::kRelation, [&](const Table& table) {
    if (!table.sequence.has_value() || scan.catalog.IsIdentitySequence(table)) return;
    const SequenceOptions& options = *table.sequence;
    const TypeDescription type = DescribeType(scan.catalog, options.type_oid);
    scan.AddRow({{"sequence_catalog", scan.database_name},
                 {"sequence_schema", scan.GetSchemaName(table.schema_oid)},
                 {"sequence_name", table.name},
                 {"data_type", type.data_type},
                 {"numeric_precision", *type.precision},
                 {"numeric_precision_radix", 2},
                 {"numeric_scale", 0},
                 {"start_value", std::to_string(options.start_value)},
                 {"minimum_value", std::to_string(options.min_value)},
                 {"maximum_value", std::to_string(options.max_value)},
                 {"increment", std::to_string(options.increment)},
                 {"cycle_option", FormatYesOrNo(options.is_cyclic)}});
  });
}

void VisitConstraints(
    const SystemScan& scan, PrivilegeMask privileges,
    absl::FunctionRef<void(const Table&, const std::string& schema_name, const Constraint&)> visit) {
  scan.VisitVisibleTables(privileges, [&](const Table& table) {
    for (const Constraint& constraint : table.constraints) {
      if (constraint.kind != ConstraintKind::kExclusion)
        visit(table, scan.GetSchemaName(table.schema_oid), constraint);
    }
  });
}

void ProduceTableConstraints(SystemScan& scan) {
  VisitConstraints(
      scan, visibility::kConstraint,
      [&](const Table& table, const std::string& schema_name, const Constraint& constraint) {
        constexpr std::string_view kKindNames[] = {"PRIMARY KEY", "UNIQUE", "CHECK", "FOREIGN KEY"};
        const std::string_view nulls_distinct =
            constraint.kind == ConstraintKind::kUnique
                ? FormatYesOrNo(!table.FindIndex(constraint.index_oid)->is_nulls_not_distinct)
                : "";
        scan.AddRow({{"constraint_catalog", scan.database_name},
                     {"constraint_schema", schema_name},
                     {"constraint_name", constraint.name},
                     {"table_catalog", scan.database_name},
                     {"table_schema", schema_name},
                     {"table_name", table.name},
                     {"constraint_type", kKindNames[static_cast<int>(constraint.kind)]},
                     {"is_deferrable", FormatYesOrNo(constraint.is_deferrable)},
                     {"initially_deferred", FormatYesOrNo(constraint.is_initially_deferred)},
                     {"enforced", "YES"},
                     {"nulls_distinct", scan.MakeTextOrNull(nulls_distinct)}});
      });
}

void ProduceCheckConstraints(SystemScan& scan) {
  VisitConstraints(
      scan, visibility::kOwnerOnly,
      [&](const Table&, const std::string& schema_name, const Constraint& constraint) {
        if (constraint.kind != ConstraintKind::kCheck) return;
        scan.AddRow(
            {{"constraint_catalog", scan.database_name},
             {"constraint_schema", schema_name},
             {"constraint_name", constraint.name},
             {"check_clause", "(" + scan.formatter.FormatExpression(constraint.check_expression) + ")"}});
      });
}

std::optional<int64_t> FindPositionInReferencedKey(const SystemScan& scan, const Constraint& constraint,
                                                   size_t position) {
  if (constraint.kind != ConstraintKind::kForeignKey) return std::nullopt;
  const std::vector<IndexKey>& keys = scan.catalog.FindIndex(constraint.index_oid).index->keys;
  const auto key = std::find_if(keys.begin(), keys.end(), [&](const IndexKey& each) {
    return each.column_index == constraint.referenced_columns[position];
  });
  return key - keys.begin() + 1;
}

void ProduceKeyColumns(SystemScan& scan) {
  VisitConstraints(
      scan, visibility::kColumn,
      [&](const Table& table, const std::string& schema_name, const Constraint& constraint) {
        for (size_t position = 0;
             constraint.kind != ConstraintKind::kCheck && position < constraint.columns.size(); ++position) {
          scan.AddRow({{"constraint_catalog", scan.database_name},
                       {"constraint_schema", schema_name},
                       {"constraint_name", constraint.name},
                       {"table_catalog", scan.database_name},
                       {"table_schema", schema_name},
                       {"table_name", table.name},
                       {"column_name", table.columns[constraint.columns[position]].name},
                       {"ordinal_position", position + 1},
                       {"position_in_unique_constraint",
                        MakeIntegerOrNull(FindPositionInReferencedKey(scan, constraint, position))}});
        }
      });
}

void ProduceConstraintColumns(SystemScan& scan) {
  VisitConstraints(
      scan, visibility::kOwnerOnly,
      [&](const Table& table, const std::string& schema_name, const Constraint& constraint) {
        const bool is_foreign = constraint.kind == ConstraintKind::kForeignKey;
        const Table& used = is_foreign ? *scan.catalog.FindTable(constraint.referenced_table_oid) : table;
        for (const int column : is_foreign ? constraint.referenced_columns : constraint.columns) {
          scan.AddRow({{"table_catalog", scan.database_name},
                       {"table_schema", scan.GetSchemaName(used.schema_oid)},
                       {"table_name", used.name},
                       {"column_name", used.columns[column].name},
                       {"constraint_catalog", scan.database_name},
                       {"constraint_schema", schema_name},
                       {"constraint_name", constraint.name}});
        }
      });
}

void ProduceReferentialConstraints(SystemScan& scan) {
  VisitConstraints(
      scan, visibility::kConstraint,
      [&](const Table&, const std::string& schema_name, const Constraint& constraint) {
        if (constraint.kind != ConstraintKind::kForeignKey) return;
        const Table& parent = *scan.catalog.FindTable(constraint.referenced_table_oid);
        const Constraint* key = parent.FindOwningConstraint(constraint.index_oid);
        const auto name_if_key = [&](const std::string& name) {
          return key == nullptr ? Value() : Value::FromBytes(name);
        };
        scan.AddRow({{"constraint_catalog", scan.database_name},
                     {"constraint_schema", schema_name},
                     {"constraint_name", constraint.name},
                     {"unique_constraint_catalog", name_if_key(scan.database_name)},
                     {"unique_constraint_schema", name_if_key(scan.GetSchemaName(parent.schema_oid))},
                     {"unique_constraint_name", name_if_key(parent.FindIndex(constraint.index_oid)->name)},
                     {"match_option", constraint.is_match_full ? "FULL" : "NONE"},
                     {"update_rule", GetActionName(constraint.on_update)},
                     {"delete_rule", GetActionName(constraint.on_delete)}});
      });
}

constexpr SystemProducer kProducers[] = {
    {"schemata", ProduceSchemas},
    {"tables", ProduceTables},
    {"columns", ProduceColumns},
    {"domains", ProduceDomains},
    {"views", ProduceViews},
    {"sequences", ProduceSequences},
    {"table_constraints", ProduceTableConstraints},
    {"check_constraints", ProduceCheckConstraints},
    {"key_column_usage", ProduceKeyColumns},
    {"constraint_column_usage", ProduceConstraintColumns},
    {"referential_constraints", ProduceReferentialConstraints},
};

}  // namespace

std::span<const SystemProducer> GetInformationSchemaProducers() { return kProducers; }

}  // namespace tusker::sql
