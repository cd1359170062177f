#include "sql/parser/converter.h"

namespace tusker::sql {
namespace {

using ast::ObjectKind;

// Refuses other kinds under the statement's first words, such as DROP FUNCTION.
ObjectKind ConvertObjectKind(ObjectType type) {
  switch (type) {
    case OBJECT_TABLE:
      return ObjectKind::kTable;
    case OBJECT_INDEX:
      return ObjectKind::kIndex;
    case OBJECT_VIEW:
      return ObjectKind::kView;
    case OBJECT_SEQUENCE:
      return ObjectKind::kSequence;
    case OBJECT_SCHEMA:
      return ObjectKind::kSchema;
    case OBJECT_TYPE:
      return ObjectKind::kType;
    case OBJECT_DOMAIN:
      return ObjectKind::kDomain;
    case OBJECT_DOMCONSTRAINT:
      return ObjectKind::kDomainConstraint;
    case OBJECT_ATTRIBUTE:
    case OBJECT_COLUMN:
      return ObjectKind::kColumn;
    case OBJECT_TABCONSTRAINT:
      return ObjectKind::kConstraint;
    case OBJECT_DATABASE:
      return ObjectKind::kDatabase;
    case OBJECT_MATVIEW:
      RefuseFeature("a materialized view");
    case OBJECT_EXTENSION:
      RefuseFeature("an extension");
    default:
      RefuseFeature("");
  }
}

// These tables are in the order of ObjectKind.
constexpr std::string_view kAlterTags[] = {"ALTER TABLE",  "ALTER INDEX",    "ALTER VIEW",   "ALTER SEQUENCE",
                                           "ALTER SCHEMA", "ALTER TYPE",     "ALTER DOMAIN", "ALTER TABLE",
                                           "ALTER TABLE",  "ALTER DATABASE", "ALTER DOMAIN"};
constexpr std::string_view kDropTags[] = {"DROP TABLE",  "DROP INDEX", "DROP VIEW",  "DROP SEQUENCE",
                                          "DROP SCHEMA", "DROP TYPE",  "DROP DOMAIN"};

std::string_view GetAlterTag(ObjectKind kind) { return kAlterTags[static_cast<size_t>(kind)]; }

ast::Persistence GetPersistence(const RangeVar& relation) {
  if (relation.relpersistence == 't') return ast::Persistence::kTemporary;
  return relation.relpersistence == 'u' ? ast::Persistence::kUnlogged : ast::Persistence::kPermanent;
}

ast::Identity ConvertIdentity(int code) {
  return code == 'a' ? ast::Identity::kAlways : ast::Identity::kByDefault;
}

ast::ReferentialAction ConvertReferentialAction(char code) {
  switch (code) {
    case FKCONSTR_ACTION_RESTRICT:
      return ast::ReferentialAction::kRestrict;
    case FKCONSTR_ACTION_CASCADE:
      return ast::ReferentialAction::kCascade;
    case FKCONSTR_ACTION_SETNULL:
      return ast::ReferentialAction::kSetNull;
    case FKCONSTR_ACTION_SETDEFAULT:
      return ast::ReferentialAction::kSetDefault;
    default:
      return ast::ReferentialAction::kNoAction;
  }
}

void CheckTableAccessMethod(const char* name) {
  if (name != nullptr && std::string_view(name) != "heap") RefuseFeature("a table access method");
}

}  // namespace

ast::Constraint Converter::ConvertConstraint(const Constraint& raw) {
  ast::Constraint constraint;
  constraint.name = CopyString(raw.conname);
  constraint.is_deferrable = raw.deferrable;
  constraint.is_initially_deferred = raw.initdeferred;
  constraint.is_not_valid = raw.skip_validation;
  constraint.location = GetLocation(raw.location);
  switch (raw.contype) {
    case CONSTR_CHECK:
      constraint.check = ConvertExpression(raw.raw_expr);
      break;
    case CONSTR_PRIMARY:
    case CONSTR_UNIQUE:
      CheckTablespace(raw.indexspace);
      constraint.kind =
          raw.contype == CONSTR_PRIMARY ? ast::ConstraintKind::kPrimaryKey : ast::ConstraintKind::kUnique;
      constraint.columns = ConvertNames(raw.keys);
      constraint.included_columns = ConvertNames(raw.including);
      constraint.nulls_not_distinct = raw.nulls_not_distinct;
      constraint.using_index = CopyString(raw.indexname);
      constraint.storage_options = ConvertOptions(raw.options);
      break;
    case CONSTR_FOREIGN:
      constraint.kind = ast::ConstraintKind::kForeignKey;
      if (raw.pktable == nullptr) break;  // ALTER CONSTRAINT.
      constraint.columns = ConvertNames(raw.fk_attrs);
      constraint.referenced_table = ConvertRelationName(*raw.pktable);
      constraint.referenced_columns = ConvertNames(raw.pk_attrs);
      constraint.is_match_full = raw.fk_matchtype == FKCONSTR_MATCH_FULL;
      constraint.on_update = ConvertReferentialAction(raw.fk_upd_action);
      constraint.on_delete = ConvertReferentialAction(raw.fk_del_action);
      constraint.on_delete_columns = ConvertNames(raw.fk_del_set_cols);
      break;
    case CONSTR_EXCLUSION:
      CheckTablespace(raw.indexspace);
      constraint.kind = ast::ConstraintKind::kExclusion;
      constraint.access_method = CopyString(raw.access_method);
      constraint.elements = ConvertList<List>(raw.exclusions, [&](const List* pair) {
        return ConvertIndexElement(GetItems<IndexElem>(pair)[0]);
      });
      constraint.operators = ConvertList<List>(
          raw.exclusions, [&](const List* pair) { return ConvertNames(GetItems<List>(pair)[1]).back(); });
      constraint.predicate = ConvertExpression(raw.where_clause);
      constraint.included_columns = ConvertNames(raw.including);
      constraint.storage_options = ConvertOptions(raw.options);
      break;
    default:
      RefuseFeature("this kind of constraint");
  }
  return constraint;
}

ast::ColumnDefinition Converter::ConvertColumnDefinition(const ColumnDef& raw) {
  if (raw.typeName == nullptr || raw.fdwoptions != nullptr) RefuseFeature("column options");
  CheckCompressionMethod(raw.compression);
  ast::ColumnDefinition column;
  column.name = CopyString(raw.colname);
  column.type = ConvertTypeName(*raw.typeName);
  column.location = GetLocation(raw.location);
  if (raw.collClause != nullptr) column.collation = ConvertNames(raw.collClause->collname).back();

  std::vector<ast::Constraint> constraints;
  bool is_nullable = false;
  bool accepts_attributes = false;  // The previous item is a constraint that can be deferred.
  int value_source_count = 0;
  for (const Constraint* item : GetItems<Constraint>(raw.constraints)) {
    const ConstrType type = item->contype;
    if (type >= CONSTR_ATTR_DEFERRABLE) {
      if (!accepts_attributes) ThrowSyntaxError(item->location, "misplaced DEFERRABLE or INITIALLY clause");
      ast::Constraint& last = constraints.back();
      if (type == CONSTR_ATTR_NOT_DEFERRABLE && last.is_initially_deferred) {
        ThrowSyntaxError(item->location, "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
      }
      last.is_deferrable |= type == CONSTR_ATTR_DEFERRABLE || type == CONSTR_ATTR_DEFERRED;
      last.is_initially_deferred |= type == CONSTR_ATTR_DEFERRED;
      continue;
    }
    accepts_attributes = type >= CONSTR_PRIMARY;
    if (type == CONSTR_NULL) {
      is_nullable = true;
    } else if (type == CONSTR_NOTNULL) {
      column.is_not_null = true;
    } else if (type == CONSTR_DEFAULT || type == CONSTR_GENERATED) {
      (type == CONSTR_DEFAULT ? column.default_value : column.generated) = ConvertExpression(item->raw_expr);
      ++value_source_count;
    } else if (type == CONSTR_IDENTITY) {
      column.identity = ConvertIdentity(item->generated_when);
      column.sequence_options = ConvertOptions(item->options);
      column.is_not_null = true;
      ++value_source_count;
    } else {
      constraints.push_back(ConvertConstraint(*item));
      constraints.back().columns = CopyArray<std::string_view>({column.name});
    }
    if (is_nullable && column.is_not_null) {
      ThrowSyntaxError(item->location,
                       fmt::format("conflicting NULL/NOT NULL declarations for column \"{}\"", column.name));
    }
    if (value_source_count > 1) {
      ThrowSyntaxError(
          item->location,
          fmt::format("multiple default, identity or generation clauses specified for column \"{}\"",
                      column.name));
    }
  }
  column.constraints = CopyArray(constraints);
  return column;
}

ast::Statement* Converter::ConvertCreateTable(const CreateStmt& raw) {
  if (raw.partspec != nullptr || raw.partbound != nullptr) RefuseFeature("partitioning");
  if (raw.inhRelations != nullptr) RefuseFeature("table inheritance");
  if (raw.ofTypename != nullptr) RefuseFeature("a typed table");
  CheckTablespace(raw.tablespacename);
  CheckTableAccessMethod(raw.accessMethod);
  auto* statement = NewStatement<ast::CreateTableStatement>("CREATE TABLE");
  statement->table = ConvertRelationName(*raw.relation);
  statement->persistence = GetPersistence(*raw.relation);
  statement->if_not_exists = raw.if_not_exists;
  statement->storage_options = ConvertOptions(raw.options);
  static_assert(ONCOMMIT_DROP == static_cast<int>(ast::OnCommit::kDrop));
  statement->on_commit = static_cast<ast::OnCommit>(raw.oncommit);

  std::vector<ast::ColumnDefinition> columns;
  std::vector<ast::Constraint> constraints;
  std::vector<ast::LikeClause> like_clauses;
  for (const Node* element : GetItems(raw.tableElts)) {
    if (IsA(element, ColumnDef)) {
      ast::ColumnDefinition& column =
          columns.emplace_back(ConvertColumnDefinition(CastNode<ColumnDef>(element)));
      constraints.insert(constraints.end(), column.constraints.begin(), column.constraints.end());
      column.constraints = {};
    } else if (IsA(element, Constraint)) {
      constraints.push_back(ConvertConstraint(CastNode<Constraint>(element)));
    } else {
      const auto& like = CastNode<TableLikeClause>(element);
      const auto includes = [&](uint32_t option) { return (like.options & option) != 0; };
      like_clauses.push_back({ConvertRelationName(*like.relation), static_cast<uint32_t>(columns.size()),
                              includes(CREATE_TABLE_LIKE_DEFAULTS), includes(CREATE_TABLE_LIKE_CONSTRAINTS),
                              includes(CREATE_TABLE_LIKE_INDEXES), includes(CREATE_TABLE_LIKE_IDENTITY),
                              includes(CREATE_TABLE_LIKE_GENERATED), includes(CREATE_TABLE_LIKE_COMMENTS)});
    }
  }
  statement->columns = CopyArray(columns);
  statement->constraints = CopyArray(constraints);
  statement->like_clauses = CopyArray(like_clauses);
  return statement;
}

ast::Statement* Converter::ConvertCreateTableAs(const IntoClause& into, ast::Query* query,
                                                bool if_not_exists) {
  CheckTablespace(into.tableSpaceName);
  CheckTableAccessMethod(into.accessMethod);
  auto* statement = NewStatement<ast::CreateTableAsStatement>("CREATE TABLE AS");
  statement->table = ConvertRelationName(*into.rel);
  statement->persistence = GetPersistence(*into.rel);
  statement->on_commit = static_cast<ast::OnCommit>(into.onCommit);
  statement->if_not_exists = if_not_exists;
  statement->column_names = ConvertNames(into.colNames);
  statement->query = query;
  statement->with_data = !into.skipData;
  statement->storage_options = ConvertOptions(into.options);
  return statement;
}

ast::Statement* Converter::ConvertCreateIndex(const IndexStmt& raw) {
  CheckTablespace(raw.tableSpace);
  auto* statement = NewStatement<ast::CreateIndexStatement>("CREATE INDEX");
  statement->name = CopyString(raw.idxname);
  statement->table = ConvertRelationName(*raw.relation);
  statement->access_method = CopyString(raw.accessMethod);
  statement->is_unique = raw.unique;
  statement->nulls_not_distinct = raw.nulls_not_distinct;
  statement->is_concurrent = raw.concurrent;
  statement->if_not_exists = raw.if_not_exists;
  statement->elements = ConvertIndexElements(raw.indexParams);
  statement->included_columns =
      ConvertList<IndexElem>(raw.indexIncludingParams, [&](const IndexElem* element) {
        if (element->name == nullptr) RefuseFeature("an expression in INCLUDE");
        return CopyString(element->name);
      });
  statement->predicate = ConvertExpression(raw.whereClause);
  statement->storage_options = ConvertOptions(raw.options);
  return statement;
}

ast::Statement* Converter::ConvertCreateView(const ViewStmt& raw) {
  if (raw.withCheckOption != NO_CHECK_OPTION) RefuseFeature("WITH CHECK OPTION");
  auto* statement = NewStatement<ast::CreateViewStatement>("CREATE VIEW");
  statement->view = ConvertRelationName(*raw.view);
  statement->persistence = GetPersistence(*raw.view);
  statement->or_replace = raw.replace;
  statement->options = ConvertOptions(raw.options);
  statement->column_names = ConvertNames(raw.aliases);
  statement->query = ConvertQuery(raw.query);
  return statement;
}

ast::Statement* Converter::ConvertAlterEnum(const AlterEnumStmt& raw) {
  using Action = ast::AlterEnumStatement::Action;
  auto* statement = NewStatement<ast::AlterEnumStatement>("ALTER TYPE");
  statement->type = ConvertQualifiedName(ConvertNames(raw.typeName));
  statement->new_label = CopyString(raw.newVal);
  statement->if_not_exists = raw.skipIfNewValExists;
  if (raw.oldVal != nullptr) {
    statement->action = Action::kRename;
    statement->existing_label = CopyString(raw.oldVal);
  } else if (raw.newValNeighbor != nullptr) {
    statement->action = raw.newValIsAfter ? Action::kAddAfter : Action::kAddBefore;
    statement->existing_label = CopyString(raw.newValNeighbor);
  }
  return statement;
}

ast::AlterTableAction Converter::ConvertAlterTableAction(const AlterTableCmd& raw) {
  using Kind = ast::AlterTableAction::Kind;
  ast::AlterTableAction action;
  action.name = CopyString(raw.name);
  action.is_conditional = raw.missing_ok;
  action.is_cascade = raw.behavior == DROP_CASCADE;
  const auto with_kind = [&](Kind kind) {
    action.kind = kind;
    return action;
  };
  switch (raw.subtype) {
    case AT_AddColumn:
      action.column =
          arena_.New<ast::ColumnDefinition>(ConvertColumnDefinition(CastNode<ColumnDef>(raw.def)));
      action.name = action.column->name;
      return with_kind(Kind::kAddColumn);
    case AT_AlterColumnType:
      action.column =
          arena_.New<ast::ColumnDefinition>(ConvertColumnDefinition(CastNode<ColumnDef>(raw.def)));
      action.expression = ConvertExpression(CastNode<ColumnDef>(raw.def).raw_default);
      return with_kind(Kind::kSetType);
    case AT_ColumnDefault:
      action.expression = ConvertExpression(raw.def);
      return with_kind(raw.def == nullptr ? Kind::kDropDefault : Kind::kSetDefault);
    case AT_DropColumn:
      return with_kind(Kind::kDropColumn);
    case AT_SetNotNull:
      return with_kind(Kind::kSetNotNull);
    case AT_DropNotNull:
      return with_kind(Kind::kDropNotNull);
    case AT_DropIdentity:
      return with_kind(Kind::kDropIdentity);
    case AT_DropExpression:
      return with_kind(Kind::kDropExpression);
    case AT_ValidateConstraint:
      return with_kind(Kind::kValidateConstraint);
    case AT_DropConstraint:
      return with_kind(Kind::kDropConstraint);
    case AT_AddIdentity:
      action.identity = ConvertIdentity(CastNode<Constraint>(raw.def).generated_when);
      action.options = ConvertOptions(CastNode<Constraint>(raw.def).options);
      return with_kind(Kind::kAddIdentity);
    case AT_SetIdentity: {
      std::vector<ast::Option> options;
      for (const ast::Option& option : ConvertOptions(&CastNode<List>(raw.def))) {
        if (option.name == "generated") {
          action.identity = ConvertIdentity(std::stoi(std::string(option.value)));
        } else {
          options.push_back(option);
        }
      }
      action.options = CopyArray(options);
      return with_kind(Kind::kSetIdentity);
    }
    case AT_AddConstraint:
    case AT_AlterConstraint:
      action.constraint = arena_.New<ast::Constraint>(ConvertConstraint(CastNode<Constraint>(raw.def)));
      action.name = action.constraint->name;
      return with_kind(raw.subtype == AT_AddConstraint ? Kind::kAddConstraint : Kind::kAlterConstraint);
    case AT_EnableTrig:
    case AT_EnableTrigAll:
    case AT_EnableTrigUser:
      return {.kind = Kind::kSetTriggerMode, .name = CopyString(raw.name)};
    case AT_EnableAlwaysTrig:
      return {.kind = Kind::kSetTriggerMode, .name = CopyString(raw.name), .trigger_mode = 'A'};
    case AT_EnableReplicaTrig:
      return {.kind = Kind::kSetTriggerMode, .name = CopyString(raw.name), .trigger_mode = 'R'};
    case AT_DisableTrig:
    case AT_DisableTrigUser:
      return {.kind = Kind::kSetTriggerMode, .name = CopyString(raw.name), .trigger_mode = 'D'};
    case AT_EnableRowSecurity:
    case AT_DisableRowSecurity:
      return {.kind = Kind::kSetRowSecurity, .is_enabled = raw.subtype == AT_EnableRowSecurity};
    case AT_ForceRowSecurity:
    case AT_NoForceRowSecurity:
      return {.kind = Kind::kForceRowSecurity, .is_enabled = raw.subtype == AT_ForceRowSecurity};
    case AT_ChangeOwner:
      action.name = CopyString(GetRoleName(*raw.newowner));
      return with_kind(Kind::kSetOwner);
    case AT_SetOptions:
    case AT_ResetOptions:
      action.options = ConvertOptions(&CastNode<List>(raw.def));
      return with_kind(raw.subtype == AT_SetOptions ? Kind::kSetColumnOptions : Kind::kResetColumnOptions);
    case AT_SetStatistics:
    case AT_SetStorage:
    case AT_SetCompression:
      return ConvertColumnHint(raw);
    case AT_ClusterOn:
      return with_kind(Kind::kClusterOn);
    case AT_DropCluster:
    case AT_SetLogged:
    case AT_SetUnLogged:
    case AT_DropOids:
      action.name = {};
      return with_kind(Kind::kStorageHint);
    case AT_SetRelOptions:
    case AT_ResetRelOptions:
      action.options = ConvertOptions(&CastNode<List>(raw.def));
      return with_kind(raw.subtype == AT_SetRelOptions ? Kind::kSetOptions : Kind::kResetOptions);
    case AT_ReplicaIdentity:
      action.replica_identity = CastNode<ReplicaIdentityStmt>(raw.def).identity_type;
      action.name = CopyString(CastNode<ReplicaIdentityStmt>(raw.def).name);
      return with_kind(Kind::kSetReplicaIdentity);
    case AT_AttachPartition:
    case AT_DetachPartition:
    case AT_DetachPartitionFinalize:
      RefuseFeature("partitioning");
    case AT_AddInherit:
    case AT_DropInherit:
      RefuseFeature("table inheritance");
    case AT_SetTableSpace:
      RefuseFeature("TABLESPACE");
    default:
      if (raw.subtype >= AT_EnableTrig && raw.subtype <= AT_DisableRule) {
        RefuseFeature("DISABLE TRIGGER ALL (use DISABLE TRIGGER USER), or enabling or disabling a rule");
      }
      RefuseFeature("this form of ALTER TABLE");
  }
}

ast::Statement* Converter::ConvertAlterTable(const AlterTableStmt& raw) {
  const ObjectKind kind = ConvertObjectKind(raw.objtype);
  auto* statement = NewStatement<ast::AlterTableStatement>(GetAlterTag(kind));
  statement->object_kind = kind;
  statement->table = ConvertRelationName(*raw.relation);
  statement->if_exists = raw.missing_ok;
  statement->actions = ConvertList<AlterTableCmd>(
      raw.cmds, [&](const AlterTableCmd* command) { return ConvertAlterTableAction(*command); });
  return statement;
}

// The grammar names an object by `relation`, or by `object`: a String, a List of them, or a TypeName.
ast::ObjectName Converter::ConvertObjectName(ObjectType type, const RangeVar* relation, const Node* object) {
  ast::ObjectName result{.kind = ConvertObjectKind(type)};
  if (relation != nullptr) {
    result.name = ConvertRelationName(*relation);
  } else if (object == nullptr) {
    return result;
  } else if (IsA(object, String)) {
    result.name.name = CopyString(CastNode<String>(object).sval);
  } else if (IsA(object, TypeName)) {
    result.name = ConvertTypeName(CastNode<TypeName>(object)).name;
  } else if (const auto items = GetItems(&CastNode<List>(object));
             IsA(items[0], TypeName)) {  // A constraint of a domain.
    result.name = ConvertTypeName(CastNode<TypeName>(items[0])).name;
    result.member = CopyString(CastNode<String>(items[1]).sval);
  } else {
    ast::NameList names = ConvertNames(&CastNode<List>(object));
    if (result.kind == ObjectKind::kColumn || result.kind == ObjectKind::kConstraint) {
      if (names.size() < 2) ThrowSyntaxError(-1, "column name must be qualified");
      result.member = names.back();
      names = names.first(names.size() - 1);
    }
    result.name = ConvertQualifiedName(names);
  }
  return result;
}

ast::Statement* Converter::ConvertRename(const RenameStmt& raw) {
  ast::ObjectName object = ConvertObjectName(raw.renameType, raw.relation, raw.object);
  const bool is_named_by_subname = object.kind == ObjectKind::kSchema || object.kind == ObjectKind::kDatabase;
  (is_named_by_subname ? object.name.name : object.member) = CopyString(raw.subname);
  const bool is_column = object.kind == ObjectKind::kColumn;
  auto* statement = NewStatement<ast::RenameStatement>(
      GetAlterTag(is_column ? ConvertObjectKind(raw.relationType) : object.kind));
  statement->object = object;
  statement->new_name = CopyString(raw.newname);
  statement->if_exists = raw.missing_ok;
  return statement;
}

ast::Statement* Converter::ConvertDrop(const DropStmt& raw) {
  const ObjectKind kind = ConvertObjectKind(raw.removeType);
  TUSKER_CHECK(static_cast<size_t>(kind) < std::size(kDropTags));
  auto* statement = NewStatement<ast::DropStatement>(kDropTags[static_cast<size_t>(kind)]);
  statement->object_kind = kind;
  statement->names = ConvertList<Node>(raw.objects, [&](const Node* object) {
    if (IsA(object, TypeName) && CastNode<TypeName>(object).arrayBounds != nullptr)
      RefuseFeature("dropping an array type");
    return ConvertObjectName(raw.removeType, nullptr, object).name;
  });
  statement->if_exists = raw.missing_ok;
  statement->is_cascade = raw.behavior == DROP_CASCADE;
  statement->is_concurrent = raw.concurrent;
  return statement;
}

ast::Statement* Converter::ConvertSchemaChange(const Node* node) {
  switch (nodeTag(node)) {
    case T_CreateStmt:
      return ConvertCreateTable(CastNode<CreateStmt>(node));
    case T_IndexStmt:
      return ConvertCreateIndex(CastNode<IndexStmt>(node));
    case T_ViewStmt:
      return ConvertCreateView(CastNode<ViewStmt>(node));
    case T_AlterEnumStmt:
      return ConvertAlterEnum(CastNode<AlterEnumStmt>(node));
    case T_AlterTableStmt:
      return ConvertAlterTable(CastNode<AlterTableStmt>(node));
    case T_RenameStmt:
      return ConvertRename(CastNode<RenameStmt>(node));
    case T_DropStmt:
      return ConvertDrop(CastNode<DropStmt>(node));
    case T_VacuumStmt:
      return ConvertVacuum(CastNode<VacuumStmt>(node));
    case T_ReindexStmt:
      return ConvertReindex(CastNode<ReindexStmt>(node));
    case T_CreateTableAsStmt: {
      const auto& raw = CastNode<CreateTableAsStmt>(node);
      if (raw.objtype != OBJECT_TABLE) RefuseFeature("a materialized view");
      if (!IsA(raw.query, SelectStmt)) RefuseFeature("CREATE TABLE AS EXECUTE");
      return ConvertCreateTableAs(*raw.into, ConvertQuery(raw.query), raw.if_not_exists);
    }
    case T_CreateSchemaStmt: {
      const auto& raw = CastNode<CreateSchemaStmt>(node);
      if (raw.schemaElts != nullptr) RefuseFeature("CREATE SCHEMA with nested statements");
      if (raw.schemaname == nullptr) RefuseFeature("CREATE SCHEMA without a name");
      auto* statement = NewStatement<ast::CreateSchemaStatement>("CREATE SCHEMA");
      statement->name = CopyString(raw.schemaname);
      if (raw.authrole != nullptr) statement->owner = CopyString(GetRoleName(*raw.authrole));
      statement->if_not_exists = raw.if_not_exists;
      return statement;
    }
    case T_CreateEnumStmt: {
      auto* statement = NewStatement<ast::CreateEnumStatement>("CREATE TYPE");
      statement->type = ConvertQualifiedName(ConvertNames(CastNode<CreateEnumStmt>(node).typeName));
      statement->labels = ConvertNames(CastNode<CreateEnumStmt>(node).vals);
      return statement;
    }
    case T_CreateSeqStmt: {
      const auto& raw = CastNode<CreateSeqStmt>(node);
      auto* statement = NewStatement<ast::CreateSequenceStatement>("CREATE SEQUENCE");
      statement->sequence = ConvertRelationName(*raw.sequence);
      statement->persistence = GetPersistence(*raw.sequence);
      statement->if_not_exists = raw.if_not_exists;
      statement->options = ConvertOptions(raw.options);
      return statement;
    }
    case T_AlterSeqStmt: {
      const auto& raw = CastNode<AlterSeqStmt>(node);
      auto* statement = NewStatement<ast::AlterSequenceStatement>("ALTER SEQUENCE");
      statement->sequence = ConvertRelationName(*raw.sequence);
      statement->if_exists = raw.missing_ok;
      statement->options = ConvertOptions(raw.options);
      return statement;
    }
    case T_AlterObjectSchemaStmt: {
      const auto& raw = CastNode<AlterObjectSchemaStmt>(node);
      auto* statement = NewStatement<ast::SetSchemaStatement>(GetAlterTag(ConvertObjectKind(raw.objectType)));
      statement->object = ConvertObjectName(raw.objectType, raw.relation, raw.object);
      statement->new_schema = CopyString(raw.newschema);
      statement->if_exists = raw.missing_ok;
      return statement;
    }
    case T_AlterOwnerStmt: {
      const auto& raw = CastNode<AlterOwnerStmt>(node);
      auto* statement =
          NewStatement<ast::AlterOwnerStatement>(GetAlterTag(ConvertObjectKind(raw.objectType)));
      statement->object = ConvertObjectName(raw.objectType, raw.relation, raw.object);
      statement->owner = CopyString(GetRoleName(*raw.newowner));
      return statement;
    }
    case T_TruncateStmt: {
      const auto& raw = CastNode<TruncateStmt>(node);
      auto* statement = NewStatement<ast::TruncateStatement>("TRUNCATE TABLE");
      statement->tables = ConvertRelationNames(raw.relations);
      statement->restarts_identity = raw.restart_seqs;
      statement->is_cascade = raw.behavior == DROP_CASCADE;
      return statement;
    }
    case T_CommentStmt: {
      const auto& raw = CastNode<CommentStmt>(node);
      auto* statement = NewStatement<ast::CommentStatement>("COMMENT");
      statement->object = ConvertObjectName(raw.objtype, nullptr, raw.object);
      statement->comment = CopyString(raw.comment);
      return statement;
    }
    default:
      return nullptr;
  }
}

}  // namespace tusker::sql
