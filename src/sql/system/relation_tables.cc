// The tables of pg_catalog that describe relations and their parts.
#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/index_methods.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/parser/parser.h"
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"

namespace tusker::sql {
namespace {

char GetRelationKind(const Table& table) {
  constexpr Oid kFirstSystemViewOid = 12000;
  if (table.kind == TableKind::kVirtual) return table.oid < kFirstSystemViewOid ? 'r' : 'v';
  if (table.kind == TableKind::kCompositeType) return 'c';
  return table.kind == TableKind::kView ? 'v' : table.kind == TableKind::kSequence ? 'S' : 'r';
}

int64_t CountConstraints(const Table& table, ConstraintKind kind) {
  return std::count_if(table.constraints.begin(), table.constraints.end(),
                       [&](const Constraint& constraint) { return constraint.kind == kind; });
}

// PostgreSQL implements foreign keys as triggers, and psql lists them only for tables that have some.
bool HasTriggers(const SystemScan& scan, const Table& table) {
  return !table.triggers.empty() || CountConstraints(table, ConstraintKind::kForeignKey) > 0 ||
         !scan.catalog.GetReferences(table.oid).empty();
}

void ProduceClasses(SystemScan& scan) {
  scan.VisitTables(
      [&](const Table& table) {
        const char persistence = IsTemporarySchema(scan.catalog, table.schema_oid) ? 't' : 'p';
        const char kind = GetRelationKind(table);
        const TableStatistics* statistics = scan.catalog.FindStatistics(table.oid);
        const Value row_count =
            Value::FromFloat(statistics == nullptr ? -1 : static_cast<float>(statistics->row_count));
        scan.AddRow(
            {{"oid", table.oid},
             {"relname", table.name},
             {"relnamespace", table.schema_oid},
             {"reltype", kind == 'S' || table.kind == TableKind::kVirtual ? 0 : GetRelationType(table.oid)},
             {"relowner", table.owner_oid},
             {"relam", kind == 'r' ? kHeapAccessMethodOid : 0},
             {"relfilenode", kind == 'v' || kind == 'c' ? 0 : table.oid},
             {"reltuples", row_count},
             {"relhasindex", !table.indexes.empty()},
             {"relpersistence", persistence},
             {"relkind", kind},
             {"relacl", scan.MakeAccessList(GetSecuredKind(table), table.oid)},
             {"relnatts", table.columns.size()},
             {"relchecks", CountConstraints(table, ConstraintKind::kCheck)},
             {"relhasrules", kind == 'v'},
             {"relhastriggers", HasTriggers(scan, table)},
             {"relrowsecurity", table.has_row_security},
             {"relforcerowsecurity", table.forces_row_security},
             {"relispopulated", true},
             {"relreplident", table.kind == TableKind::kTable ? table.replica_identity : 'n'},
             {"reloptions", scan.MakeTextArray(table.storage_options)}});
        for (const Index& index : table.indexes) {
          scan.AddRow({{"oid", index.oid},
                       {"relname", index.name},
                       {"relnamespace", table.schema_oid},
                       {"relowner", table.owner_oid},
                       {"relam", GetMethodInfo(index.method).oid},
                       {"relfilenode", index.oid},
                       {"reltuples", row_count},
                       {"relpersistence", persistence},
                       {"relkind", 'i'},
                       {"relnatts", index.keys.size() + index.included_columns.size()},
                       {"relispopulated", true},
                       {"relreplident", 'n'},
                       {"reloptions", scan.MakeTextArray(index.storage_options)}});
        }
      },
      /*includes_system=*/true);
}

void AddAttribute(SystemScan& scan, Oid relation_oid, size_t number, const Column& column) {
  const int16_t length = GetTypeLength(column.type_oid);
  scan.AddRow({{"attrelid", relation_oid},
               {"attname", column.name},
               {"atttypid", column.is_dropped ? 0 : column.GetType().GetDeclared().oid},
               {"attstattarget", -1},
               {"attlen", length},
               {"attnum", number},
               {"attndims",
                IsArrayType(column.GetType().GetDeclared().oid) ? std::max(column.dimension_count, 1) : 0},
               {"attcacheoff", -1},
               {"atttypmod", column.GetType().GetDeclared().typmod},
               {"attbyval", length > 0 && length <= 8},
               {"attalign", 'i'},
               {"attstorage", GetStorageCode(column.type_oid)},
               {"attnotnull", column.is_not_null},
               {"atthasdef", column.default_oid != 0},
               {"atthasmissing", column.missing_value.has_value()},
               {"attidentity", "\0da"[static_cast<int>(column.identity)]},
               {"attgenerated", column.generation_expression.empty() ? '\0' : 's'},
               {"attisdropped", column.is_dropped},
               {"attoptions",
                scan.MakeTextArray(std::vector<std::string>(column.is_counter ? 1 : 0, "counter=true"))},
               {"attislocal", true},
               {"attcollation", GetCollationOid(column.type_oid, column.collation_oid)}});
}

void AddIndexAttributes(SystemScan& scan, const Table& table, const Index& index) {
  size_t number = 0;
  const auto add_column = [&](int column_index) {
    const Column& column = table.columns[column_index];
    AddAttribute(scan, index.oid, ++number,
                 {column.name, column.type_oid, column.typmod, column.collation_oid});
  };
  for (const IndexKey& key : index.keys) {
    if (key.column_index >= 0) {
      add_column(key.column_index);
      continue;
    }
    memory::Arena arena;
    const ast::Expression& expression = *ParseExpression(key.expression, arena);
    const std::string name(expression.kind == ast::ExpressionKind::kCall ? expression.names.back() : "expr");
    AddAttribute(scan, index.oid, ++number, {name, key.type_oid});
  }
  for (const int column_index : index.included_columns) add_column(column_index);
}

void ProduceAttributes(SystemScan& scan) {
  scan.VisitTables(
      [&](const Table& table) {
        for (size_t index = 0; index < table.columns.size(); ++index) {
          AddAttribute(scan, table.oid, index + 1, table.columns[index]);
        }
        for (const Index& index : table.indexes) AddIndexAttributes(scan, table, index.GetDeclaredForm());
      },
      /*includes_system=*/true);
}

void ProduceDefaults(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const Column& column = table.columns[index];
      if (column.default_oid == 0) continue;
      scan.AddRow({{"oid", column.default_oid},
                   {"adrelid", table.oid},
                   {"adnum", index + 1},
                   {"adbin", scan.formatter.FormatDefault(column, &table)}});
    }
  });
}

void AddIndex(SystemScan& scan, const Table& table, const Index& index) {
  std::vector<int64_t> column_numbers;
  std::vector<int64_t> collations;
  std::vector<int64_t> classes;
  std::vector<int64_t> options;
  std::vector<std::string> expressions;
  for (const IndexKey& key : index.keys) {
    column_numbers.push_back(key.column_index + 1);
    const Oid column_collation_oid =
        key.column_index >= 0 ? table.columns[key.column_index].collation_oid : 0;
    const Oid key_collation_oid = IsCollatable(key.type_oid) ? key.collation_oid.value_or(0) : 0;
    collations.push_back(
        GetCollationOid(key.type_oid, key_collation_oid != 0 ? key_collation_oid : column_collation_oid));
    const OperatorClass* operator_class = FindOperatorClass(index.method, key);
    classes.push_back(operator_class == nullptr ? 0 : operator_class->oid);
    options.push_back((key.is_descending ? 1 : 0) | (key.is_nulls_first ? 2 : 0));
    if (key.column_index < 0) expressions.push_back(scan.formatter.FormatExpression(key.expression));
  }
  for (const int column : index.included_columns) column_numbers.push_back(column + 1);
  const Constraint* key = table.FindOwningConstraint(index.oid);
  scan.AddRow({{"indexrelid", index.oid},
               {"indrelid", table.oid},
               {"indnatts", column_numbers.size()},
               {"indnkeyatts", index.keys.size()},
               {"indisunique", !index.IsExclusion() && (index.is_unique || key != nullptr)},
               {"indisexclusion", index.IsExclusion()},
               {"indnullsnotdistinct", index.is_nulls_not_distinct},
               {"indisprimary", key != nullptr && key->kind == ConstraintKind::kPrimaryKey},
               {"indimmediate", key == nullptr || !key->is_deferrable},
               {"indisvalid", index.is_valid || index.is_unbuilt},
               {"indisreplident", index.is_replica_identity},
               {"indisready", index.is_ready || index.is_unbuilt},
               {"indislive", true},
               {"indkey", scan.MakeIntegerVector(oid::kInt2, column_numbers)},
               {"indcollation", scan.MakeIntegerVector(oid::kOid, collations)},
               {"indclass", scan.MakeIntegerVector(oid::kOid, classes)},
               {"indoption", scan.MakeIntegerVector(oid::kInt2, options)},
               {"indexprs", scan.MakeTextOrNull(fmt::format("{}", fmt::join(expressions, ", ")))},
               {"indpred", scan.MakeTextOrNull(scan.formatter.FormatExpression(index.predicate))}});
}

void ProduceIndexes(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    for (const Index& index : table.indexes) AddIndex(scan, table, index.GetDeclaredForm());
  });
}

// -1 stands for an expression.
std::vector<int> ListConstrainedColumns(const Table& table, const Constraint& constraint) {
  if (constraint.kind != ConstraintKind::kExclusion) return constraint.columns;
  const std::vector<IndexKey>& keys = table.FindIndex(constraint.index_oid)->keys;
  std::vector<int> columns(keys.size());
  for (const IndexKey& key : keys) columns[key.declared_position] = key.column_index;
  return columns;
}

void ProduceConstraints(SystemScan& scan) {
  const auto add_constraints = [&](const Table& table) {
    const bool is_domain = table.kind == TableKind::kDomain;
    for (const Constraint& constraint : table.constraints) {
      const bool is_foreign = constraint.kind == ConstraintKind::kForeignKey;
      const auto get_action_code = [&](ReferentialAction action) {
        return is_foreign ? "arcnd"[static_cast<int>(action)] : ' ';
      };
      scan.AddRow({{"oid", constraint.oid},
                   {"conname", constraint.name},
                   {"connamespace", table.schema_oid},
                   {"contype", "pucfx"[static_cast<int>(constraint.kind)]},
                   {"condeferrable", constraint.is_deferrable},
                   {"condeferred", constraint.is_initially_deferred},
                   {"convalidated", constraint.is_validated},
                   {"conrelid", is_domain ? 0 : table.oid},
                   {"contypid", is_domain ? GetRelationType(table.oid) : 0},
                   {"conindid", constraint.index_oid},
                   {"confrelid", constraint.referenced_table_oid},
                   {"confupdtype", get_action_code(constraint.on_update)},
                   {"confdeltype", get_action_code(constraint.on_delete)},
                   {"confmatchtype", !is_foreign                ? ' '
                                     : constraint.is_match_full ? 'f'
                                                                : 's'},
                   {"conislocal", true},
                   {"connoinherit", constraint.kind != ConstraintKind::kCheck},
                   {"conkey", scan.MakeColumnNumberArray(ListConstrainedColumns(table, constraint))},
                   {"confkey", scan.MakeColumnNumberArray(constraint.referenced_columns)},
                   {"confdelsetcols", scan.MakeColumnNumberArray(constraint.on_delete_columns)},
                   {"conbin", scan.MakeTextOrNull(scan.formatter.FormatCheck(table, constraint))}});
    }
  };
  scan.VisitTables(add_constraints);
  scan.VisitDomains(add_constraints);
}

void ProduceSequences(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    if (!table.sequence.has_value()) return;
    const SequenceOptions& options = *table.sequence;
    scan.AddRow({{"seqrelid", table.oid},
                 {"seqtypid", options.type_oid},
                 {"seqstart", options.start_value},
                 {"seqincrement", options.increment},
                 {"seqmax", options.max_value},
                 {"seqmin", options.min_value},
                 {"seqcache", options.cache_size},
                 {"seqcycle", options.is_cyclic}});
  });
}

void ProduceRules(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    if (!table.view.has_value()) return;
    scan.AddRow({{"oid", GetRuleOid(table.oid)},
                 {"rulename", "_RETURN"},
                 {"ev_class", table.oid},
                 {"ev_type", '1'},
                 {"ev_enabled", 'O'},
                 {"is_instead", true},
                 {"ev_qual", "<>"},
                 {"ev_action", table.view->query}});
  });
}

void ProduceTableList(SystemScan& scan) {
  scan.VisitTables(
      [&](const Table& table) {
        if (GetRelationKind(table) != 'r') return;
        scan.AddRow({{"schemaname", scan.GetSchemaName(table.schema_oid)},
                     {"tablename", table.name},
                     {"tableowner", scan.owner_name},
                     {"hasindexes", !table.indexes.empty()},
                     {"rowsecurity", table.has_row_security},
                     {"hastriggers", HasTriggers(scan, table)}});
      },
      /*includes_system=*/true);
}

void ProduceViewList(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    if (!table.view.has_value()) return;
    scan.AddRow({{"schemaname", scan.GetSchemaName(table.schema_oid)},
                 {"viewname", table.name},
                 {"viewowner", scan.owner_name},
                 {"definition", scan.formatter.FormatView(table)}});
  });
}

void ProduceIndexList(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    for (const Index& index : table.indexes) {
      scan.AddRow({{"schemaname", scan.GetSchemaName(table.schema_oid)},
                   {"tablename", table.name},
                   {"indexname", index.name},
                   {"indexdef", scan.formatter.FormatIndex(table, index, false)}});
    }
  });
}

void ProduceSequenceList(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    if (!table.sequence.has_value()) return;
    const SequenceOptions& options = *table.sequence;
    const SequencePosition position =
        scan.checker.CanRead(table) ? scan.context.functions.ReadSequencePosition(table) : SequencePosition();
    scan.AddRow({{"schemaname", scan.GetSchemaName(table.schema_oid)},
                 {"sequencename", table.name},
                 {"sequenceowner", scan.owner_name},
                 {"data_type", options.type_oid},
                 {"start_value", options.start_value},
                 {"min_value", options.min_value},
                 {"max_value", options.max_value},
                 {"increment_by", options.increment},
                 {"cycle", options.is_cyclic},
                 {"cache_size", options.cache_size},
                 {"last_value", position.is_called ? Value::FromInteger(position.last_value) : Value()}});
  });
}

constexpr SystemProducer kProducers[] = {
    {"pg_class", ProduceClasses},          {"pg_attribute", ProduceAttributes},
    {"pg_attrdef", ProduceDefaults},       {"pg_index", ProduceIndexes},
    {"pg_constraint", ProduceConstraints}, {"pg_sequence", ProduceSequences},
    {"pg_rewrite", ProduceRules},          {"pg_tables", ProduceTableList},
    {"pg_views", ProduceViewList},         {"pg_indexes", ProduceIndexList},
    {"pg_sequences", ProduceSequenceList},
};

}  // namespace

std::span<const SystemProducer> GetRelationProducers() { return kProducers; }

}  // namespace tusker::sql
