#include "sql/ddl/storage_options.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "sql/types/scalar_format.h"

namespace tusker::sql {
namespace {

void StoreOptions(std::span<const ast::Option> options,
                  std::initializer_list<std::string_view> known_prefixes,
                  std::vector<std::string>& stored_options) {
  for (const ast::Option& option : options) {
    if (std::none_of(known_prefixes.begin(), known_prefixes.end(),
                     [&](std::string_view prefix) { return option.name.starts_with(prefix); })) {
      ThrowError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"", option.name);
    }
    if (option.name == "oids" && GetBooleanOption(option)) ThrowNotSupported("a table WITH OIDS");
    if (int percent = 0;
        option.name == "fillfactor" &&
        (!absl::SimpleAtoi(std::string(option.value), &percent) || percent < 10 || percent > 100))
      ThrowError(sqlstate::kInvalidParameterValue, "fillfactor must be an integer from 10 to 100, not \"{}\"",
                 option.value);
    // Neither is an option of the relation itself.
    if (option.name == "oids" || option.name.starts_with("toast.")) continue;
    ResetStorageOptions({&option, 1}, stored_options);
    stored_options.push_back(fmt::format("{}={}", option.name, option.has_value ? option.value : "true"));
  }
}

void SetViewOptions(std::span<const ast::Option> options, Table& view) {
  for (const ast::Option& option : options) {
    if (option.name != "security_invoker") ThrowNotSupported(fmt::format("the view option {}", option.name));
    ResetStorageOptions({&option, 1}, view.storage_options);
    const std::optional<bool> value = option.has_value ? ParseBool(option.value) : true;
    if (!value.has_value()) {
      ThrowError(sqlstate::kInvalidParameterValue, "invalid value for boolean option \"{}\": {}", option.name,
                 option.value);
    }
    view.storage_options.push_back(fmt::format("{}={}", option.name, *value));
  }
}

void CheckIdentifiesRows(const Table& table, const Index& index) {
  const std::string message = fmt::format("index \"{}\" cannot be used as replica identity", index.name);
  if (!index.is_unique) throw Error(sqlstate::kWrongObjectType, message);
  for (const IndexKey& key : index.keys) {
    if (key.column_index < 0 || !index.predicate.empty())
      throw Error(sqlstate::kFeatureNotSupported, message);
    if (!table.columns[key.column_index].is_not_null) throw Error(sqlstate::kWrongObjectType, message);
  }
}

}  // namespace

void SetStorageOptions(std::span<const ast::Option> options, Table& table) {
  if (table.kind == TableKind::kView) return SetViewOptions(options, table);
  if (table.kind != TableKind::kTable)
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a table", table.name);
  StoreOptions(options,
               {"fillfactor", "autovacuum_", "vacuum_", "log_autovacuum_", "toast", "parallel_workers",
                "user_catalog_table", "oids"},
               table.storage_options);
}

void SetStorageOptions(std::span<const ast::Option> options, Index& index) {
  StoreOptions(options,
               {"fillfactor", "deduplicate_items", "vacuum_cleanup_index_scale_factor", "pages_per_range",
                "autosummarize", "fastupdate", "gin_pending_list_limit", "buffering"},
               index.storage_options);
}

void ResetStorageOptions(std::span<const ast::Option> options, std::vector<std::string>& stored_options) {
  for (const ast::Option& option : options) {
    std::erase_if(stored_options,
                  [&](std::string_view stored) { return stored.substr(0, stored.find('=')) == option.name; });
  }
}

void SetReplicaIdentity(const ast::AlterTableAction& action, Table& table) {
  table.replica_identity = action.replica_identity;
  bool is_index_missing = !action.name.empty();
  for (Index& index : table.indexes) {
    index.is_replica_identity = index.name == action.name;
    if (!index.is_replica_identity) continue;
    CheckIdentifiesRows(table, index);
    is_index_missing = false;
  }
  if (is_index_missing)
    ThrowError(sqlstate::kUndefinedObject, "index \"{}\" for table \"{}\" does not exist", action.name,
               table.name);
}

void CheckStorageHint(const ast::AlterTableAction& action, const Table& table) {
  if (action.name.empty()) return;
  const Column& column = table.columns[table.GetColumnIndex(action.name)];
  if (action.needs_variable_length && GetTypeLength(column.type_oid) > 0)
    ThrowNotSupported("a storage type other than PLAIN for a column of fixed length");
}

void CheckClusteringIndex(const CatalogSnapshot& catalog, const Table& table, std::string_view index_name) {
  const Oid index_oid = catalog.FindRelationOid(table.schema_oid, index_name);
  const Index* index = table.FindIndex(index_oid);
  if (index == nullptr) {
    ThrowError(index_oid == 0 ? sqlstate::kUndefinedObject : sqlstate::kWrongObjectType,
               "table \"{}\" has no index \"{}\"", table.name, index_name);
  }
  if (!index->predicate.empty()) ThrowNotSupported("CLUSTER ON a partial index");
}

}  // namespace tusker::sql
