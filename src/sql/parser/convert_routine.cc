// Statements about functions, procedures and triggers.
#include <algorithm>

#include "sql/parser/lexer.h"
#include "sql/types/text.h"

// PostgreSQL's headers come last.
#include "sql/parser/converter.h"

namespace tusker::sql {
namespace {

using ast::ObjectAction;

constexpr int kInsteadOfTiming = 64;

bool IsRoutineOrTrigger(ObjectType type) {
  return type == OBJECT_FUNCTION || type == OBJECT_PROCEDURE || type == OBJECT_ROUTINE ||
         type == OBJECT_TRIGGER;
}

std::string_view GetCommandTag(ObjectType type, ObjectAction action) {
  if (action == ObjectAction::kComment) return "COMMENT";
  const bool is_drop = action == ObjectAction::kDrop;
  if (type == OBJECT_TRIGGER) return is_drop ? "DROP TRIGGER" : "ALTER TRIGGER";
  if (type == OBJECT_PROCEDURE) return is_drop ? "DROP PROCEDURE" : "ALTER PROCEDURE";
  if (type == OBJECT_ROUTINE) return is_drop ? "DROP ROUTINE" : "ALTER ROUTINE";
  return is_drop ? "DROP FUNCTION" : "ALTER FUNCTION";
}

// Converts the RETURN or BEGIN ATOMIC clause at the end of `statement_text` to a list of statements.
std::string ExtractStandardBody(std::string_view statement_text) {
  Lexer lexer(statement_text);
  Token token = lexer.ReadToken();
  std::string_view previous;
  bool is_atomic = false;
  bool has_passed_parameters = false;
  for (int depth = 0; token.kind != TokenKind::kEnd && !is_atomic;
       previous = token.text, token = lexer.ReadToken()) {
    depth += static_cast<int>(token.text == "(") - static_cast<int>(token.text == ")");
    has_passed_parameters |= token.text == ")";
    if (depth > 0 || !has_passed_parameters) continue;
    if (EqualsIgnoringCase(token.text, "return")) break;
    is_atomic = EqualsIgnoringCase(previous, "begin") && EqualsIgnoringCase(token.text, "atomic");
  }
  std::string body;
  for (bool is_statement_start = true; token.kind != TokenKind::kEnd;) {
    const Token next = lexer.ReadToken();
    if (is_atomic && next.kind == TokenKind::kEnd) break;
    body += is_statement_start && EqualsIgnoringCase(token.text, "return") ? "SELECT" : token.text;
    body.append(token.text.end(), next.text.begin());
    is_statement_start = token.text == ";";
    token = next;
  }
  return body;
}

}  // namespace

ast::RoutineType Converter::ConvertRoutineType(const TypeName& raw) {
  if (raw.pct_type) {
    const ast::NameList names = ConvertNames(raw.names);
    return {{ConvertQualifiedName(names.first(names.size() - 1), raw.location)}, names.back()};
  }
  TypeName element = raw;
  element.setof = false;
  return {ConvertTypeName(element)};
}

std::span<ast::RoutineParameter> Converter::ConvertRoutineParameters(const List* list) {
  return ConvertList<FunctionParameter>(list, [&](const FunctionParameter* raw) {
    return ast::RoutineParameter{
        CopyString(raw->name), ConvertRoutineType(*raw->argType),
        raw->mode == FUNC_PARAM_DEFAULT ? ParameterMode::kIn : static_cast<ParameterMode>(raw->mode),
        ConvertExpression(raw->defexpr)};
  });
}

ast::RoutineAttributes Converter::ConvertRoutineAttributes(const List* list) {
  std::vector<ast::Option> options;
  std::vector<ast::SetStatement*> settings;
  for (const DefElem* raw : GetItems<DefElem>(list)) {
    const std::string_view name = raw->defname;
    if (name == "window" || name == "transform" || name == "support")
      RefuseFeature("WINDOW, TRANSFORM or SUPPORT in a function's definition");
    if (name == "set") {
      const auto& setting = CastNode<VariableSetStmt>(raw->arg);
      if (setting.kind == VAR_SET_MULTI) RefuseFeature("SET TRANSACTION in a function's definition");
      settings.push_back(static_cast<ast::SetStatement*>(ConvertSet(setting)));
    } else if (std::any_of(options.begin(), options.end(),
                           [&](const auto& other) { return other.name == name; })) {
      ThrowSyntaxError(raw->location, "conflicting or redundant options");
    } else {
      options.push_back(ConvertOption(raw));
    }
  }
  return {CopyArray(options), CopyArray(settings)};
}

ast::Statement* Converter::ConvertCreateRoutine(const CreateFunctionStmt& raw) {
  auto* statement =
      NewStatement<ast::CreateRoutineStatement>(raw.is_procedure ? "CREATE PROCEDURE" : "CREATE FUNCTION");
  statement->name = ConvertQualifiedName(ConvertNames(raw.funcname));
  statement->is_procedure = raw.is_procedure;
  statement->or_replace = raw.replace;
  statement->parameters = ConvertRoutineParameters(raw.parameters);
  if (raw.returnType != nullptr) {
    statement->result_type = ConvertRoutineType(*raw.returnType);
    statement->returns_set = raw.returnType->setof;
  }
  statement->attributes = ConvertRoutineAttributes(raw.options);
  int body_count = 0;
  if (raw.sql_body != nullptr) {
    statement->language = "sql";
    statement->body = arena_.Copy(ExtractStandardBody(statement_text_));
    statement->body_form =
        IsA(raw.sql_body, ReturnStmt) ? RoutineBodyForm::kReturn : RoutineBodyForm::kAtomic;
    ++body_count;
  }
  for (const ast::Option& option : statement->attributes.options) {
    if (option.name == "language") statement->language = option.value;
    if (option.name != "as") continue;
    statement->body = option.names[0];
    ++body_count;
  }
  if (statement->language.empty()) ThrowError(sqlstate::kInvalidFunctionDefinition, "no language specified");
  if (body_count != 1) {
    ThrowError(sqlstate::kInvalidFunctionDefinition, "{} function body specified",
               body_count == 0 ? "no" : "duplicate");
  }
  if (raw.sql_body != nullptr && statement->language != "sql")
    ThrowError(sqlstate::kInvalidFunctionDefinition, "inline SQL function body only valid for language SQL");
  return statement;
}

ast::Statement* Converter::ConvertCreateTrigger(const CreateTrigStmt& raw) {
  if (raw.isconstraint) RefuseFeature("CREATE CONSTRAINT TRIGGER");
  if (raw.timing == kInsteadOfTiming) RefuseFeature("an INSTEAD OF trigger");
  if (raw.transitionRels != nullptr) RefuseFeature("a transition table (REFERENCING)");
  auto* statement = NewStatement<ast::CreateTriggerStatement>("CREATE TRIGGER");
  statement->name = CopyString(raw.trigname);
  statement->table = ConvertRelationName(*raw.relation);
  statement->or_replace = raw.replace;
  statement->type = raw.timing | raw.events | (raw.row ? trigger_type::kRow : 0);
  statement->columns = ConvertNames(raw.columns);
  statement->condition = ConvertExpression(raw.whenClause);
  statement->function = ConvertQualifiedName(ConvertNames(raw.funcname));
  statement->arguments = ConvertNames(raw.args);
  return statement;
}

// `drop` is null unless `action` is kDrop, and then replaces `object`.
ast::Statement* Converter::ConvertObjectAction(ObjectType type, ObjectAction action, const Node* object,
                                               const char* value, const DropStmt* drop) {
  if (!IsRoutineOrTrigger(type)) return nullptr;
  const auto objects = drop != nullptr ? GetItems(drop->objects) : std::span<const Node* const>(&object, 1);
  const bool if_exists = drop != nullptr && drop->missing_ok;
  if (type == OBJECT_TRIGGER) {
    auto* statement = NewStatement<ast::AlterTriggerStatement>(GetCommandTag(type, action));
    statement->action = action;
    statement->value = CopyString(value);
    statement->if_exists = if_exists;
    if (action == ObjectAction::kRename) {
      statement->table = ConvertRelationName(*CastNode<RenameStmt>(object).relation);
      statement->name = CopyString(CastNode<RenameStmt>(object).subname);
    } else {
      const ast::NameList names = ConvertNames(&CastNode<List>(objects[0]));
      statement->table = ConvertQualifiedName(names.first(names.size() - 1));
      statement->name = names.back();
    }
    return statement;
  }
  auto* statement = NewStatement<ast::AlterRoutineStatement>(GetCommandTag(type, action));
  statement->action = action;
  statement->value = CopyString(value);
  statement->if_exists = if_exists;
  statement->is_cascade = drop != nullptr && drop->behavior == DROP_CASCADE;
  statement->routines = ConvertRoutineNames(type, objects);
  return statement;
}

ast::RoutineName::Kind Converter::GetRoutineKind(ObjectType type) {
  using enum ast::RoutineName::Kind;
  return type == OBJECT_FUNCTION ? kFunction : type == OBJECT_PROCEDURE ? kProcedure : kAny;
}

std::span<ast::RoutineName> Converter::ConvertRoutineNames(ObjectType type,
                                                           std::span<const Node* const> objects) {
  const std::span<ast::RoutineName> names = arena_.NewArray<ast::RoutineName>(objects.size());
  for (size_t index = 0; index < objects.size(); ++index) {
    const auto& raw = CastNode<ObjectWithArgs>(objects[index]);
    ast::RoutineName& name = names[index];
    name.kind = GetRoutineKind(type);
    name.name = ConvertQualifiedName(ConvertNames(raw.objname));
    if (!raw.args_unspecified) name.parameters = ConvertRoutineParameters(raw.objfuncargs);
  }
  return names;
}

ast::Statement* Converter::ConvertRoutineStatement(const Node* node) {
  switch (nodeTag(node)) {
    case T_CreateFunctionStmt:
      return ConvertCreateRoutine(CastNode<CreateFunctionStmt>(node));
    case T_CreateTrigStmt:
      return ConvertCreateTrigger(CastNode<CreateTrigStmt>(node));
    case T_DoStmt: {
      auto* statement = NewStatement<ast::DoStatement>("DO");
      for (const ast::Option& option : ConvertRoutineAttributes(CastNode<DoStmt>(node).args).options)
        (option.name == "as" ? statement->body : statement->language) = option.value;
      return statement;
    }
    case T_CallStmt: {
      ast::Expression* call = ConvertCall(*CastNode<CallStmt>(node).funccall);
      if (call->call != nullptr)
        ThrowSyntaxError(call->location, "CALL does not accept *, DISTINCT or ORDER BY");
      call->call = arena_.New<ast::CallOptions>(ast::CallOptions{.is_procedure = true});
      auto* statement = NewStatement<ast::CallStatement>("CALL");
      statement->query = arena_.New<ast::Query>();
      statement->query->targets = CopyArray<ast::Target>({{call}});
      return statement;
    }
    case T_AlterFunctionStmt: {
      const auto& raw = CastNode<AlterFunctionStmt>(node);
      auto* statement = static_cast<ast::AlterRoutineStatement*>(ConvertObjectAction(
          raw.objtype, ObjectAction::kSetAttributes, reinterpret_cast<const Node*>(raw.func), nullptr));
      statement->attributes = ConvertRoutineAttributes(raw.actions);
      return statement;
    }
    case T_DropStmt: {
      const auto& raw = CastNode<DropStmt>(node);
      return ConvertObjectAction(raw.removeType, ObjectAction::kDrop, nullptr, nullptr, &raw);
    }
    case T_RenameStmt: {
      const auto& raw = CastNode<RenameStmt>(node);
      return ConvertObjectAction(raw.renameType, ObjectAction::kRename,
                                 raw.renameType == OBJECT_TRIGGER ? node : raw.object, raw.newname);
    }
    case T_AlterObjectSchemaStmt: {
      const auto& raw = CastNode<AlterObjectSchemaStmt>(node);
      return ConvertObjectAction(raw.objectType, ObjectAction::kSetSchema, raw.object, raw.newschema);
    }
    case T_AlterOwnerStmt: {
      const auto& raw = CastNode<AlterOwnerStmt>(node);
      return ConvertObjectAction(raw.objectType, ObjectAction::kSetOwner, raw.object,
                                 GetRoleName(*raw.newowner));
    }
    case T_CommentStmt: {
      const auto& raw = CastNode<CommentStmt>(node);
      return ConvertObjectAction(raw.objtype, ObjectAction::kComment, raw.object, raw.comment);
    }
    default:
      return nullptr;
  }
}

}  // namespace tusker::sql
