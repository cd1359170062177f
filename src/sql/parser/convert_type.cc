// CREATE TYPE ... AS, CREATE DOMAIN and ALTER DOMAIN. A domain arrives as a table with the column "value".
#include "sql/parser/converter.h"

namespace tusker::sql {
ast::Statement* Converter::ConvertTypeStatement(const Node* node) {
  const auto require_domain_constraint = [&](const Constraint& raw) {
    if (raw.contype >= CONSTR_ATTR_DEFERRABLE) RefuseFeature("a deferrable constraint of a domain");
    if (raw.contype == CONSTR_IDENTITY || raw.contype == CONSTR_GENERATED || raw.contype > CONSTR_CHECK)
      ThrowSyntaxError(raw.location, "a domain can have only a default, NOT NULL and check constraints");
  };
  if (IsA(node, CompositeTypeStmt)) {
    const auto& raw = CastNode<CompositeTypeStmt>(node);
    auto* statement = NewStatement<ast::CreateTypeStatement>("CREATE TYPE");
    statement->type = ConvertRelationName(*raw.typevar);
    statement->columns = ConvertList<ColumnDef>(
        raw.coldeflist, [&](const ColumnDef* column) { return ConvertColumnDefinition(*column); });
    return statement;
  }
  if (IsA(node, CreateDomainStmt)) {
    const auto& raw = CastNode<CreateDomainStmt>(node);
    for (const Constraint* constraint : GetItems<Constraint>(raw.constraints))
      require_domain_constraint(*constraint);
    ColumnDef column{};
    column.typeName = raw.typeName;
    column.collClause = raw.collClause;
    column.constraints = raw.constraints;
    auto* statement = NewStatement<ast::CreateTypeStatement>("CREATE DOMAIN");
    statement->is_domain = true;
    statement->type = ConvertQualifiedName(ConvertNames(raw.domainname));
    statement->columns = CopyArray<ast::ColumnDefinition>({ConvertColumnDefinition(column)});
    statement->columns[0].name = "value";
    return statement;
  }
  if (!IsA(node, AlterDomainStmt)) return nullptr;
  using Kind = ast::AlterTableAction::Kind;
  const auto& raw = CastNode<AlterDomainStmt>(node);
  ast::AlterTableAction action{.name = CopyString(raw.name),
                               .is_conditional = raw.missing_ok,
                               .is_cascade = raw.behavior == DROP_CASCADE};
  if (raw.subtype == 'T') {
    action.kind = Kind::kSetDefault;
    action.expression = ConvertExpression(raw.def);
  } else if (raw.subtype == 'C') {
    require_domain_constraint(CastNode<Constraint>(raw.def));
    action.kind = Kind::kAddConstraint;
    action.constraint = arena_.New<ast::Constraint>(ConvertConstraint(CastNode<Constraint>(raw.def)));
  } else {
    action.kind = raw.subtype == 'N'   ? Kind::kDropNotNull
                  : raw.subtype == 'O' ? Kind::kSetNotNull
                  : raw.subtype == 'X' ? Kind::kDropConstraint
                                       : Kind::kValidateConstraint;
  }
  auto* statement = NewStatement<ast::AlterTableStatement>("ALTER DOMAIN");
  statement->object_kind = ast::ObjectKind::kDomain;
  statement->table = ConvertQualifiedName(ConvertNames(raw.typeName));
  statement->actions = CopyArray<ast::AlterTableAction>({action});
  return statement;
}

}  // namespace tusker::sql
