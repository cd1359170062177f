#include "sql/ddl/schema_change.h"

#include "sql/catalog/identifiers.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/row_types.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/compare.h"

namespace tusker::sql {
namespace {

// OIDs are below 2^31, which leaves these lock ids free.
constexpr uint32_t kNameLockBit = uint32_t{1} << 31;

std::string MakeObjectName(std::string_view table_name, std::string_view detail, std::string_view suffix,
                           int attempt) {
  const std::string ending =
      attempt == 0 ? fmt::format("_{}", suffix) : fmt::format("_{}{}", suffix, attempt);
  const size_t available_bytes = kMaxIdentifierBytes - ending.size() - (detail.empty() ? 0 : 1);
  size_t table_bytes = table_name.size();
  size_t detail_bytes = detail.size();
  while (table_bytes + detail_bytes > available_bytes)
    --(table_bytes > detail_bytes ? table_bytes : detail_bytes);
  return fmt::format("{}{}{}{}", TruncateUtf8(table_name, table_bytes), detail.empty() ? "" : "_",
                     TruncateUtf8(detail, detail_bytes), ending);
}

bool IsConstraintNameUsed(const CatalogSnapshot& catalog, Oid schema_oid, std::string_view name) {
  return std::any_of(catalog.GetTables().begin(), catalog.GetTables().end(), [&](const auto& entry) {
    return entry.second->schema_oid == schema_oid && entry.second->FindConstraint(name) != nullptr;
  });
}

}  // namespace

SchemaChange::SchemaChange(ExecutionContext& context, DdlSession& session)
    : context_(&context), session_(session), search_path_(context.functions.GetSearchPathOids()) {}

BindContext SchemaChange::MakeBindContext() const {
  return {GetCatalog(), search_path_, context_->functions, &context_->accountant};
}

void SchemaChange::RequireNoTransactionBlock(std::string_view command) const {
  if (!session_.IsOnlyStatement()) {
    ThrowError(sqlstate::kActiveSqlTransaction, "{} cannot run inside a transaction block", command);
  }
}

void SchemaChange::ThrowOrSkip(bool is_conditional, SqlState state, const std::string& message) const {
  if (!is_conditional) throw Error(state, message);
  SendNotice(message.ends_with("already exists") ? state : sqlstate::kSuccessfulCompletion,
             message + ", skipping");
}

void SchemaChange::RepeatUntilStable(absl::FunctionRef<void()> resolve) const {
  for (uint64_t version = 0; version != context_->catalog.GetVersion();) {
    version = context_->catalog.GetVersion();
    resolve();
  }
}

void SchemaChange::CheckDatabase(const ast::QualifiedName& name) const {
  if (!name.database.empty() && name.database != context_->functions.GetDatabaseName()) {
    ThrowNotSupported("a reference to another database");
  }
}

void SchemaChange::Authorize(const Table& table, PrivilegeMask sufficient_privileges) const {
  PrivilegeChecker(*GetCatalog(), context_->functions).RequireOwnershipOr(table, sufficient_privileges);
}

Oid SchemaChange::LockRelation(const ast::QualifiedName& name, TableLockMode mode,
                               PrivilegeMask sufficient_privileges) const {
  CheckDatabase(name);
  // While the lock is awaited, the name may come to mean another relation.
  for (Oid locked_oid = 0;;) {
    const std::shared_ptr<const CatalogSnapshot> catalog = GetCatalog();
    const Oid oid = catalog->FindRelationOid(name.schema, name.name, search_path_);
    if (oid < kFirstUserObjectOid) return oid;
    const Table* indexed_table = catalog->FindIndex(oid).table;
    const Table& table = indexed_table != nullptr ? *indexed_table : *catalog->FindTable(oid);
    RequireNoForeignTemporarySchema(*catalog, table.schema_oid, context_->functions);
    PrivilegeChecker(*catalog, context_->functions).RequireOwnershipOr(table, sufficient_privileges);
    if (oid == locked_oid) return oid;
    Lock(table.oid, mode);
    locked_oid = oid;
  }
}

TablePointer SchemaChange::OpenRelation(const ast::QualifiedName& name, TableLockMode mode, bool if_exists,
                                        PrivilegeMask sufficient_privileges) const {
  const Oid oid = LockRelation(name, mode, sufficient_privileges);
  if (oid == 0) {
    if (!name.schema.empty() && !if_exists) OpenSchema(name.schema, TableLockMode::kAccessShare);
    ThrowOrSkip(if_exists, sqlstate::kUndefinedTable,
                fmt::format("relation \"{}\" does not exist", FormatWrittenName(name)));
    return nullptr;
  }
  if (oid < kFirstUserObjectOid) {
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied: \"{}\" is a system catalog", name.name);
  }
  TablePointer table = FindTable(oid);
  if (table == nullptr) ThrowError(sqlstate::kWrongObjectType, "\"{}\" is an index", name.name);
  if (table->IsType()) ThrowError(sqlstate::kWrongObjectType, "\"{}\" is a composite type", name.name);
  return table;
}

TablePointer SchemaChange::OpenTable(const ast::QualifiedName& name, TableLockMode mode, TableKind kind,
                                     bool if_exists, PrivilegeMask sufficient_privileges) const {
  TablePointer table = OpenRelation(name, mode, if_exists, sufficient_privileges);
  if (table != nullptr && table->kind != kind) {
    ThrowError(sqlstate::kWrongObjectType, "\"{}\" is not a {}", name.name, GetKindName(kind));
  }
  return table;
}

TablePointer SchemaChange::FindTable(Oid oid) const {
  const std::shared_ptr<const CatalogSnapshot> catalog = GetCatalog();
  const Table* table = catalog->FindTable(oid);
  return table == nullptr ? nullptr : TablePointer(catalog, table);
}

TablePointer SchemaChange::LockTable(Oid oid, TableLockMode mode) const {
  Lock(oid, mode);
  TablePointer table = FindTable(oid);
  if (table == nullptr)
    ThrowError(sqlstate::kUndefinedTable, "relation with OID {} was dropped concurrently", oid);
  return table;
}

TablePointer SchemaChange::PutTable(Table table) const {
  const Oid oid = table.oid;
  if (table.creator_role_oid == 0 && IsTemporary(table.schema_oid)) {
    TablePointer existing = FindTable(oid);
    if (existing == nullptr && table.sequence.has_value())
      existing = FindTable(table.sequence->owner_table_oid);
    table.creator_role_oid =
        existing != nullptr ? existing->creator_role_oid : GetCurrentRoleOid(context_->functions);
  }
  for (Index& index : table.indexes) ApplyIndexMethod(*this, table, index);
  PutRelationWithRowType(*this, std::move(table));
  return FindTable(oid);
}

TablePointer SchemaChange::EditTable(Oid oid, absl::FunctionRef<void(Table&)> edit) const {
  // OIDs are even. The lock on the next number excludes other editors of the descriptor.
  Lock(oid | 1, TableLockMode::kExclusive);
  Table table = *LockTable(oid, TableLockMode::kAccessShare);
  edit(table);
  return PutTable(std::move(table));
}

bool SchemaChange::IsTemporary(Oid schema_oid) const { return IsTemporarySchema(*GetCatalog(), schema_oid); }

void SchemaChange::RequirePermanentSchemas(Oid old_schema_oid, Oid new_schema_oid) const {
  if (IsTemporary(old_schema_oid) || IsTemporary(new_schema_oid))
    ThrowError(sqlstate::kFeatureNotSupported, "cannot move objects into or out of temporary schemas");
}

void SchemaChange::RequireCreationPrivilege(bool is_temporary, std::string_view name) const {
  const std::shared_ptr<const CatalogSnapshot> catalog = GetCatalog();
  const PrivilegeChecker checker(*catalog, context_->functions);
  if (is_temporary
          ? (checker.GetPrivileges(SecuredKind::kDatabase, kDatabaseOid) & privilege::kTemporary) != 0
          : checker.IsOwner())
    return;
  throw Error(sqlstate::kInsufficientPrivilege, fmt::format("permission denied to create \"{}\"", name))
      .WithHint(is_temporary
                    ? "Temporary objects need the TEMPORARY privilege on the database."
                    : "Only the database's owner and the members of that role can change permanent objects.");
}

Oid SchemaChange::OpenCreationSchema(const ast::QualifiedName& name, ast::Persistence persistence) const {
  CheckDatabase(name);
  std::string schema_name(name.schema);
  const bool is_temporary = persistence == ast::Persistence::kTemporary;
  if (schema_name.empty() ? is_temporary || context_->functions.IsTemporarySchemaFirst()
                          : schema_name == kTemporarySchemaAlias ||
                                schema_name == context_->functions.GetTemporarySchemaName()) {
    RequireCreationPrivilege(/*is_temporary=*/true, name.name);
    return OpenTemporarySchema();
  }
  if (is_temporary || schema_name.starts_with(kTemporarySchemaPrefix)) {
    ThrowError(sqlstate::kInvalidTableDefinition, "schema \"{}\" is not the temporary schema of this session",
               schema_name);
  }
  RequireCreationPrivilege(/*is_temporary=*/false, name.name);
  if (schema_name.empty()) {
    const auto first = std::ranges::find_if(search_path_, [this](Oid oid) { return !IsTemporary(oid); });
    if (first == search_path_.end())
      ThrowError(sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
    schema_name = GetCatalog()->FindSchema(*first)->name;
  }
  const Oid oid = OpenSchema(schema_name, TableLockMode::kAccessShare).oid;
  if (oid == kPgCatalogSchemaOid || oid == kInformationSchemaOid) {
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied to create \"{}.{}\"", schema_name,
               name.name);
  }
  return oid;
}

Schema SchemaChange::OpenSchema(std::string_view name, TableLockMode mode) const {
  for (Oid locked_oid = 0;;) {
    const std::shared_ptr<const CatalogSnapshot> catalog = GetCatalog();
    const Schema* schema = catalog->FindSchema(name);
    if (schema == nullptr) ThrowError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name);
    if (schema->oid == locked_oid) return *schema;
    locked_oid = schema->oid;
    Lock(locked_oid, mode);
  }
}

std::optional<UserType> SchemaChange::FindAndLockUserType(const ast::QualifiedName& name,
                                                          TableLockMode mode) const {
  CheckDatabase(name);
  for (Oid locked_oid = 0;;) {
    const std::shared_ptr<const CatalogSnapshot> catalog = GetCatalog();
    const UserType* type = catalog->FindUserType(name.schema, name.name, search_path_);
    if (type == nullptr) return std::nullopt;
    if (IsExtensionType(type->oid)) {
      ThrowError(sqlstate::kDependentObjectsStillExist,
                 "cannot change or drop type {} because extension {} requires it", type->name,
                 FindExtensionOfType(type->oid));
    }
    if (type->oid == locked_oid) return *type;
    locked_oid = type->oid;
    Lock(locked_oid, mode);
  }
}

UserType SchemaChange::OpenUserType(const ast::QualifiedName& name, TableLockMode mode) const {
  std::optional<UserType> type = FindAndLockUserType(name, mode);
  if (!type.has_value()) {
    ThrowError(sqlstate::kUndefinedObject, "type \"{}\" does not exist", FormatWrittenName(name));
  }
  return std::move(*type);
}

Type SchemaChange::OpenType(const ast::TypeName& name) const {
  Type type;
  RepeatUntilStable([&] {
    type = BindTypeName(name, MakeBindContext());
    if (const Oid oid = GetTypeObjectOid(type.GetDeclared().oid); oid != 0)
      Lock(oid, TableLockMode::kAccessShare);
  });
  return type;
}

void SchemaChange::LockName(Oid scope_oid, std::string_view name) const {
  const uint64_t hash = HashValue(Representation::kText, Value::FromBytes(name)) + scope_oid;
  Lock(static_cast<uint32_t>(hash) | kNameLockBit, TableLockMode::kExclusive);
}

bool SchemaChange::ClaimRelationName(Oid schema_oid, std::string_view name, bool if_not_exists) const {
  if (GetCatalog()->FindRelationOid(schema_oid, name) == 0) {
    LockName(schema_oid, name);
    if (GetCatalog()->FindRelationOid(schema_oid, name) == 0) return true;
  }
  ThrowOrSkip(if_not_exists, sqlstate::kDuplicateTable, fmt::format("relation \"{}\" already exists", name));
  return false;
}

void SchemaChange::RequireUnusedTypeName(Oid schema_oid, std::string_view name) const {
  LockName(schema_oid, name);
  const std::shared_ptr<const CatalogSnapshot> catalog = GetCatalog();
  const Table* table = catalog->FindTable(catalog->FindRelationOid(schema_oid, name));
  if (catalog->FindUserType("", name, SearchPath(&schema_oid, 1)) != nullptr ||
      catalog->FindDomain(schema_oid, name) != nullptr ||
      (table != nullptr && table->kind != TableKind::kSequence)) {
    ThrowError(sqlstate::kDuplicateObject, "type \"{}\" already exists", name);
  }
}

std::string SchemaChange::ChooseRelationName(const Table& table, std::string_view detail,
                                             std::string_view suffix) const {
  for (int attempt = 0;; ++attempt) {
    std::string name = MakeObjectName(table.name, detail, suffix, attempt);
    if (GetCatalog()->FindRelationOid(table.schema_oid, name) != 0 || table.FindConstraint(name) != nullptr) {
      continue;
    }
    LockName(table.schema_oid, name);
    if (GetCatalog()->FindRelationOid(table.schema_oid, name) == 0) return name;
  }
}

std::string SchemaChange::ChooseConstraintName(const Table& table, std::string_view detail,
                                               std::string_view suffix) const {
  for (int attempt = 0;; ++attempt) {
    std::string name = MakeObjectName(table.name, detail, suffix, attempt);
    if (!IsConstraintNameUsed(*GetCatalog(), table.schema_oid, name)) return name;
  }
}

std::string FormatWrittenName(const ast::QualifiedName& name) {
  return fmt::format("{}{}{}", name.schema, name.schema.empty() ? "" : ".", name.name);
}

std::string_view GetKindName(TableKind kind) {
  if (kind == TableKind::kCompositeType || kind == TableKind::kDomain) return "type";
  return kind == TableKind::kView ? "view" : kind == TableKind::kSequence ? "sequence" : "table";
}

const Constraint& GetConstraint(const Table& table, std::string_view name) {
  const Constraint* constraint = table.FindConstraint(name);
  if (constraint == nullptr) {
    ThrowError(sqlstate::kUndefinedObject, "constraint \"{}\" of relation \"{}\" does not exist", name,
               table.name);
  }
  return *constraint;
}

}  // namespace tusker::sql
