#include "sql/ddl/extensions.h"

#include "sql/catalog/index_methods.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/stored_expression.h"
#include "sql/parser/parser.h"
#include "sql/table/write_program.h"

namespace tusker::sql {
namespace {

using Action = ast::ExtensionStatement::Action;

// Other editors of a schema's descriptor take this lock or a stronger one.
void EditExtensions(const SchemaChange& change, Oid schema_oid,
                    absl::FunctionRef<void(std::vector<Extension>&)> edit) {
  change.Lock(schema_oid, TableLockMode::kShareUpdateExclusive);
  Schema schema = *change.GetCatalog()->FindSchema(schema_oid);
  edit(schema.extensions);
  change.GetContext().catalog.PutSchema(std::move(schema));
}

void CreateExtension(const SchemaChange& change, std::string_view name,
                     std::span<const ast::Option> options) {
  const AvailableExtension* available = FindAvailableExtension(name);
  if (available == nullptr) ThrowNotSupported(fmt::format("extension \"{}\"", name));
  ast::QualifiedName qualified_name{.name = name};
  for (const ast::Option& option : options) {
    if (option.name == "schema") qualified_name.schema = option.value;
    if (option.name == "new_version" && option.value != available->version)
      ThrowNotSupported(fmt::format("version {} of extension \"{}\"", option.value, name));
  }
  const Oid schema_oid = change.OpenCreationSchema(qualified_name);
  const Extension extension{change.AllocateOid(), std::string(name), std::string(available->description)};
  EditExtensions(change, schema_oid,
                 [&](std::vector<Extension>& extensions) { extensions.push_back(extension); });
  for (const Oid type : available->types) {
    const std::string type_name(FindExtensionType(type)->name);
    change.RequireUnusedTypeName(schema_oid, type_name);
    change.GetContext().catalog.PutUserType({.oid = type, .schema_oid = schema_oid, .name = type_name});
  }
  for (const Function& function : available->get_functions()) {
    Routine routine{.schema_oid = schema_oid,
                    .name = std::string(function.name),
                    .language = RoutineLanguage::kNative,
                    .result_type = {function.result_type},
                    .returns_set = function.kind == FunctionKind::kSetReturning,
                    .body = std::string(name),
                    .volatility = function.volatility,
                    .is_strict = function.is_strict,
                    .parallel_safety = 's',
                    .cost = 1};
    for (const Oid type : std::span(function.argument_types).first(function.argument_count))
      routine.parameters.push_back({.type = {type}});
    AddRoutine(change, std::move(routine));
  }
}

// Uses of operators are not recorded, so this binds every definition whose text could have one.
void RequireNoUseOfTrigramOperators(const SchemaChange& change, const Table& table) {
  const auto could_use_operator = [](const std::string& text) {
    return std::ranges::any_of(GetTrigramOperators(), [&](const Function& function) {
      return text.find(function.name) != std::string::npos;
    });
  };
  const auto rebind = [&](const std::string& text) {
    if (could_use_operator(text))
      RebindExpression(change, text, {.usage = ExpressionUsage::kTransform, .table = &table});
  };
  try {
    if (memory::Arena arena; table.view && could_use_operator(table.view->query))
      BindQuery(*ParseQuery(table.view->query, arena), MakeStoredExpressionContext(change.GetContext()));
    for (const Column& column : table.columns)
      rebind(column.default_expression + column.generation_expression);
    for (const Constraint& constraint : table.constraints) rebind(constraint.check_expression);
    for (const Index& index : table.indexes) {
      rebind(index.predicate);
      for (const IndexKey& key : index.keys) rebind(key.expression);
    }
  } catch (const Error& error) {
    if (error.sqlstate != sqlstate::kUndefinedFunction && error.sqlstate != sqlstate::kFeatureNotSupported)
      throw;
    ThrowError(sqlstate::kDependentObjectsStillExist,
               "cannot drop extension pg_trgm because \"{}\" uses its operators", table.name);
  }
}

bool UsesExtension(const Index& index, std::string_view name) {
  return std::ranges::any_of(index.keys, [&](const IndexKey& key) {
    if (name == kBtreeGistExtensionName) return NeedsBtreeGist(index.method, key);
    const OperatorClass* operator_class = FindOperatorClass(index.method, key);
    return operator_class != nullptr && operator_class->GetExtensionName() == name;
  });
}

}  // namespace

void ObjectDropper::DropExtension(const Schema& schema, const Extension& extension) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  for (const auto& [oid, routine] : catalog->GetRoutines()) {
    if (routine->language == RoutineLanguage::kNative && routine->body == extension.name) DropRoutine(oid);
  }
  for (const Oid type : FindAvailableExtension(extension.name)->types) DropUserType(type);
  EditExtensions(change_, schema.oid, [&](std::vector<Extension>& extensions) {
    std::erase_if(extensions, [&](const Extension& each) { return each.oid == extension.oid; });
  });
  if (extension.name != kTrigramExtensionName && extension.name != kBtreeGistExtensionName) return;
  // Whoever creates an index with one of its operator classes holds a lock on the extension.
  change_.Lock(extension.oid, TableLockMode::kAccessExclusive);
  const std::shared_ptr<const CatalogSnapshot> remaining = change_.GetCatalog();
  for (const auto& [oid, table] : remaining->GetTables()) {
    for (const Index& index : table->indexes) {
      if (!UsesExtension(index, extension.name)) continue;
      AllowCascade("index " + index.name, "extension " + extension.name);
      DropIndex(oid, index.oid);
    }
    if (const TablePointer current = change_.FindTable(oid);
        current != nullptr && extension.name == kTrigramExtensionName)
      RequireNoUseOfTrigramOperators(change_, *current);
  }
}

void ChangeExtensions(SchemaChange& change, const ast::ExtensionStatement& statement) {
  for (const std::string_view name : statement.names) {
    change.LockName(kPgCatalogSchemaOid, fmt::format("extension {}", name));
    std::shared_ptr<const CatalogSnapshot> catalog;
    std::optional<InstalledExtension> installed;
    change.RepeatUntilStable([&] {
      catalog = change.GetCatalog();
      installed = FindInstalledExtension(*catalog, name);
      if (installed) change.Lock(installed->schema->oid, TableLockMode::kAccessShare);
    });
    if (statement.action == Action::kCreate && !installed) {
      CreateExtension(change, name, statement.options);
    } else if (statement.action == Action::kCreate) {
      change.ThrowOrSkip(statement.is_conditional, sqlstate::kDuplicateObject,
                         fmt::format("extension \"{}\" already exists", name));
    } else if (!installed) {
      change.ThrowOrSkip(statement.is_conditional, sqlstate::kUndefinedObject,
                         fmt::format("extension \"{}\" does not exist", name));
    } else if (installed->schema->oid == kPgCatalogSchemaOid) {
      // Old dumps repeat the comment of plpgsql.
      if (statement.comment != installed->extension->comment)
        ThrowNotSupported("changing the extension plpgsql");
    } else if (statement.action == Action::kDrop) {
      ObjectDropper(change, statement.is_cascade).DropExtension(*installed->schema, *installed->extension);
    } else {
      EditExtensions(change, installed->schema->oid, [&](std::vector<Extension>& extensions) {
        GetByOid(extensions, installed->extension->oid).comment = statement.comment;
      });
    }
  }
}

void RequireNoExtensionMember(const Routine& routine) {
  if (routine.language != RoutineLanguage::kNative) return;
  ThrowError(sqlstate::kDependentObjectsStillExist,
             "cannot change or drop function {} because extension {} requires it", routine.name,
             routine.body);
}

}  // namespace tusker::sql
