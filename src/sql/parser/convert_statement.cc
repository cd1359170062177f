#include <cctype>

#include "sql/parser/lexer.h"
#include "sql/types/format.h"
#include "sql/types/text.h"
// PostgreSQL's headers come last.
#include "sql/parser/converter.h"

namespace tusker::sql {
namespace {

struct FeatureName {
  NodeTag tag;
  std::string_view name;
};

constexpr FeatureName kUnsupportedStatements[] = {
    {T_MergeStmt, "MERGE"},
    {T_CreateEventTrigStmt, "CREATE EVENT TRIGGER"},
    {T_AlterExtensionStmt, "ALTER EXTENSION"},
    {T_CreatedbStmt, "CREATE DATABASE (use tusker db create)"},
    {T_DropdbStmt, "DROP DATABASE (use tusker db drop)"},
    {T_CreateRangeStmt, "a range type"},
    {T_RefreshMatViewStmt, "a materialized view"},
};

// Other statements are named by their first two words.
std::string GetLeadingWords(std::string_view text) {
  std::string words;
  Lexer lexer(text);
  for (int count = 0; count < 2; ++count) {
    const Token token = lexer.ReadToken();
    if (token.kind != TokenKind::kWord) break;
    if (count > 0) words += ' ';
    for (const char character : token.text.substr(0, NAMEDATALEN)) {
      if (static_cast<unsigned char>(character) < 0x80) words += static_cast<char>(std::toupper(character));
    }
    if (words != "CREATE" && words != "ALTER" && words != "DROP") break;
  }
  return words;
}

ast::TransactionModes ConvertTransactionModes(const List* options) {
  ast::TransactionModes modes;
  for (const DefElem* option : GetItems<DefElem>(options)) {
    const std::string_view name = option->defname;
    const auto& value = CastNode<A_Const>(option->arg).val;
    if (name == "transaction_isolation") {
      const std::string_view level = value.sval.sval;
      modes.isolation = level == "serializable"      ? ast::IsolationLevel::kSerializable
                        : level == "repeatable read" ? ast::IsolationLevel::kRepeatableRead
                        : level == "read committed"  ? ast::IsolationLevel::kReadCommitted
                                                     : ast::IsolationLevel::kReadUncommitted;
    } else {
      (name == "transaction_read_only" ? modes.read_only : modes.deferrable) =
          value.ival.ival != 0 ? ast::Choice::kYes : ast::Choice::kNo;
    }
  }
  return modes;
}

// Of an Integer, Float, Boolean or String node.
std::string FormatScalar(const Node* node) {
  switch (nodeTag(node)) {
    case T_Integer:
      return std::to_string(CastNode<Integer>(node).ival);
    case T_Float:
      return CastNode<Float>(node).fval;
    case T_Boolean:
      return CastNode<Boolean>(node).boolval ? "true" : "false";
    case T_String:
      return CastNode<String>(node).sval;
    case T_A_Star:
      return "*";
    default:
      RefuseFeature("this kind of option value");
  }
}

const IntoClause* FindIntoClause(const SelectStmt* select) {
  while (select->op != SETOP_NONE) select = select->larg;
  return select->intoClause;
}

}  // namespace

bool ast::GetBooleanOption(const Option& option) {
  if (!option.has_value) return true;
  for (const char* word : {"true", "on", "1"}) {
    if (EqualsIgnoringCase(option.value, word)) return true;
  }
  for (const char* word : {"false", "off", "0"}) {
    if (EqualsIgnoringCase(option.value, word)) return false;
  }
  ThrowError(sqlstate::kSyntaxError, "{} requires a Boolean value", option.name);
}

ast::Option Converter::ConvertOption(const DefElem* raw) {
  ast::Option option{.name = CopyString(raw->defname),
                     .has_value = raw->arg != nullptr,
                     .location = GetLocation(raw->location)};
  if (raw->defnamespace != nullptr)
    option.name = arena_.Copy(fmt::format("{}.{}", raw->defnamespace, option.name));
  if (raw->arg == nullptr) return option;
  if (IsA(raw->arg, List)) {
    option.names = ConvertNames(&CastNode<List>(raw->arg));
  } else if (IsA(raw->arg, TypeName)) {
    option.type = arena_.New<ast::TypeName>(ConvertTypeName(CastNode<TypeName>(raw->arg)));
    option.value = option.type->name.name;
  } else {
    option.value = arena_.Copy(FormatScalar(raw->arg));
  }
  return option;
}

std::span<ast::Option> Converter::ConvertOptions(const List* list) {
  return ConvertList<DefElem>(list, [&](const DefElem* raw) { return ConvertOption(raw); });
}

ast::Statement* Converter::ConvertQueryStatement(const Node* node) {
  if (IsA(node, SelectStmt)) {
    const auto& select = CastNode<SelectStmt>(node);
    if (const IntoClause* into = FindIntoClause(&select)) {
      return ConvertCreateTableAs(*into, ConvertSelect(select, /*allows_into=*/true), false);
    }
  }
  auto* statement = NewStatement<ast::QueryStatement>("SELECT");
  statement->query = ConvertQuery(node);
  if (statement->query->kind == ast::QueryKind::kInsert) statement->command_tag = "INSERT";
  if (statement->query->kind == ast::QueryKind::kUpdate) statement->command_tag = "UPDATE";
  if (statement->query->kind == ast::QueryKind::kDelete) statement->command_tag = "DELETE";
  return statement;
}

ast::Statement* Converter::ConvertTransaction(const TransactionStmt& raw) {
  using Action = ast::TransactionStatement::Action;
  // In the order of TransactionStmtKind.
  static constexpr std::pair<Action, std::string_view> kForms[] = {
      {Action::kBegin, "BEGIN"},        {Action::kBegin, "START TRANSACTION"}, {Action::kCommit, "COMMIT"},
      {Action::kRollback, "ROLLBACK"},  {Action::kSavepoint, "SAVEPOINT"},     {Action::kRelease, "RELEASE"},
      {Action::kRollbackTo, "ROLLBACK"}};
  static_assert(std::size(kForms) == TRANS_STMT_PREPARE);
  if (raw.kind >= TRANS_STMT_PREPARE) RefuseFeature("two-phase commit");
  auto* statement = NewStatement<ast::TransactionStatement>(kForms[raw.kind].second);
  statement->action = kForms[raw.kind].first;
  statement->modes = ConvertTransactionModes(raw.options);
  statement->savepoint_name = CopyString(raw.savepoint_name);
  statement->is_chained = raw.chain;
  return statement;
}

std::string_view Converter::ConvertSettingName(const char* name) {
  std::string folded = name == nullptr ? "" : name;
  for (char& character : folded) character = ToLower(character);
  return arena_.Copy(folded);
}

std::string_view Converter::ConvertSettingValue(const Node* node) {
  // SET TIME ZONE INTERVAL '...' is the only form with a cast.
  const bool is_interval = IsA(node, TypeCast);
  if (is_interval) node = CastNode<TypeCast>(node).arg;
  if (!IsA(node, A_Const)) ThrowSyntaxError(-1, "a setting's value must be a constant");
  const std::string value = FormatScalar(&CastNode<A_Const>(node).val.node);
  return arena_.Copy(is_interval ? "INTERVAL '" + value + "'" : value);
}

ast::Statement* Converter::ConvertSet(const VariableSetStmt& raw) {
  using Action = ast::SetStatement::Action;
  if (raw.kind == VAR_SET_MULTI) {
    const std::string_view name = raw.name;
    if (name == "TRANSACTION SNAPSHOT") RefuseFeature("SET TRANSACTION SNAPSHOT");
    auto* statement = NewStatement<ast::SetTransactionStatement>("SET");
    statement->is_session_default = name == "SESSION CHARACTERISTICS";
    statement->modes = ConvertTransactionModes(raw.args);
    return statement;
  }
  auto* statement =
      NewStatement<ast::SetStatement>(raw.kind == VAR_RESET || raw.kind == VAR_RESET_ALL ? "RESET" : "SET");
  if (raw.kind == VAR_RESET || raw.kind == VAR_SET_DEFAULT) statement->action = Action::kReset;
  if (raw.kind == VAR_RESET_ALL) statement->action = Action::kResetAll;
  if (raw.kind == VAR_SET_CURRENT) statement->action = Action::kFromCurrent;
  statement->is_local = raw.is_local;
  statement->name = ConvertSettingName(raw.name);
  statement->values =
      ConvertList<Node>(raw.args, [&](const Node* node) { return ConvertSettingValue(node); });
  std::string joined;
  for (size_t index = 0; index < statement->values.size(); ++index) {
    if (index > 0) joined += ", ";
    const std::string_view value = statement->values[index];
    joined += statement->name == "search_path" ? QuoteIdentifier(value) : std::string(value);
  }
  statement->value = arena_.Copy(joined);
  return statement;
}

ast::Statement* Converter::ConvertPrepare(const PrepareStmt& raw) {
  auto* statement = NewStatement<ast::PrepareStatement>("PREPARE");
  statement->name = CopyString(raw.name);
  statement->parameter_types =
      ConvertList<TypeName>(raw.argtypes, [&](const TypeName* type) { return ConvertTypeName(*type); });
  ast::Statement* nested = ConvertQueryStatement(raw.query);
  if (nested->kind != ast::StatementKind::kQuery) RefuseFeature("PREPARE of SELECT INTO");
  statement->statement = static_cast<ast::QueryStatement*>(nested);
  // AS is a reserved word, so its first occurrence ends the prefix.
  Lexer lexer(statement_text_);
  Token token = lexer.ReadToken();
  while (token.kind != TokenKind::kEnd && !EqualsIgnoringCase(token.text, "as")) token = lexer.ReadToken();
  statement->query_text = statement_text_.substr(lexer.ReadToken().text.data() - statement_text_.data());
  return statement;
}

ast::Statement* Converter::ConvertCopy(const CopyStmt& raw) {
  if (raw.filename != nullptr)
    RefuseFeature("COPY with a server file or program (use STDIN, STDOUT or \\copy)");
  auto* statement = NewStatement<ast::CopyStatement>("COPY");
  statement->is_from = raw.is_from;
  if (raw.relation != nullptr) statement->table = ConvertRelationName(*raw.relation);
  if (raw.query != nullptr) statement->query = ConvertQuery(raw.query);
  statement->columns = ConvertNames(raw.attlist);
  statement->where = ConvertExpression(raw.whereClause);
  statement->options = ConvertOptions(raw.options);
  return statement;
}

ast::Statement* Converter::ConvertCursorStatement(const Node* node) {
  if (IsA(node, DeclareCursorStmt)) {
    const auto& raw = CastNode<DeclareCursorStmt>(node);
    auto* statement = NewStatement<ast::DeclareCursorStatement>("DECLARE CURSOR");
    statement->name = CopyString(raw.portalname);
    statement->is_binary = (raw.options & CURSOR_OPT_BINARY) != 0;
    statement->with_hold = (raw.options & CURSOR_OPT_HOLD) != 0;
    if ((raw.options & CURSOR_OPT_SCROLL) != 0) statement->scroll = ast::Choice::kYes;
    if ((raw.options & CURSOR_OPT_NO_SCROLL) != 0) statement->scroll = ast::Choice::kNo;
    statement->query = ConvertQuery(raw.query);
    return statement;
  }
  if (IsA(node, FetchStmt)) {
    using Direction = ast::FetchStatement::Direction;
    static_assert(FETCH_FORWARD == 0 && FETCH_RELATIVE == static_cast<int>(Direction::kRelative));
    const auto& raw = CastNode<FetchStmt>(node);
    auto* statement = NewStatement<ast::FetchStatement>(raw.ismove ? "MOVE" : "FETCH");
    statement->name = CopyString(raw.portalname);
    statement->is_move = raw.ismove;
    statement->direction = static_cast<Direction>(raw.direction);
    statement->count = raw.howMany;
    return statement;
  }
  const char* name = CastNode<ClosePortalStmt>(node).portalname;
  auto* statement =
      NewStatement<ast::CloseCursorStatement>(name == nullptr ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
  statement->name = CopyString(name);
  return statement;
}

ast::Statement* Converter::ConvertStatement(const Node* node) {
  const auto new_listen = [&](std::string_view tag, ast::ListenStatement::Action action, const char* channel,
                              const char* payload = nullptr) {
    auto* statement = NewStatement<ast::ListenStatement>(tag);
    statement->action = action;
    statement->channel = CopyString(channel);
    statement->payload = CopyString(payload);
    return statement;
  };
  switch (nodeTag(node)) {
    case T_SelectStmt:
    case T_InsertStmt:
    case T_UpdateStmt:
    case T_DeleteStmt:
      return ConvertQueryStatement(node);
    case T_TransactionStmt:
      return ConvertTransaction(CastNode<TransactionStmt>(node));
    case T_VariableSetStmt:
      return ConvertSet(CastNode<VariableSetStmt>(node));
    case T_PrepareStmt:
      return ConvertPrepare(CastNode<PrepareStmt>(node));
    case T_CopyStmt:
      return ConvertCopy(CastNode<CopyStmt>(node));
    case T_DeclareCursorStmt:
    case T_FetchStmt:
    case T_ClosePortalStmt:
      return ConvertCursorStatement(node);
    case T_CheckPointStmt:
      return NewStatement<ast::CheckpointStatement>("CHECKPOINT");
    case T_ListenStmt:
      return new_listen("LISTEN", ast::ListenStatement::Action::kListen,
                        CastNode<ListenStmt>(node).conditionname);
    case T_UnlistenStmt:
      return new_listen("UNLISTEN", ast::ListenStatement::Action::kUnlisten,
                        CastNode<UnlistenStmt>(node).conditionname);
    case T_NotifyStmt:
      return new_listen("NOTIFY", ast::ListenStatement::Action::kNotify,
                        CastNode<NotifyStmt>(node).conditionname, CastNode<NotifyStmt>(node).payload);
    case T_VariableShowStmt: {
      auto* statement = NewStatement<ast::ShowStatement>("SHOW");
      statement->name = ConvertSettingName(CastNode<VariableShowStmt>(node).name);
      return statement;
    }
    case T_ConstraintsSetStmt: {
      auto* statement = NewStatement<ast::SetConstraintsStatement>("SET CONSTRAINTS");
      statement->constraints = ConvertRelationNames(CastNode<ConstraintsSetStmt>(node).constraints);
      statement->is_deferred = CastNode<ConstraintsSetStmt>(node).deferred;
      return statement;
    }
    case T_DiscardStmt: {
      static constexpr std::string_view kTags[] = {"DISCARD ALL", "DISCARD PLANS", "DISCARD SEQUENCES",
                                                   "DISCARD TEMP"};
      static_assert(DISCARD_TEMP == static_cast<int>(ast::DiscardStatement::Scope::kTemporary));
      const DiscardMode mode = CastNode<DiscardStmt>(node).target;
      auto* statement = NewStatement<ast::DiscardStatement>(kTags[mode]);
      statement->scope = static_cast<ast::DiscardStatement::Scope>(mode);
      return statement;
    }
    case T_ExecuteStmt: {
      auto* statement = NewStatement<ast::ExecuteStatement>("EXECUTE");
      statement->name = CopyString(CastNode<ExecuteStmt>(node).name);
      statement->arguments = ConvertExpressions(CastNode<ExecuteStmt>(node).params);
      return statement;
    }
    case T_DeallocateStmt: {
      const char* name = CastNode<DeallocateStmt>(node).name;
      auto* statement =
          NewStatement<ast::DeallocateStatement>(name == nullptr ? "DEALLOCATE ALL" : "DEALLOCATE");
      statement->name = CopyString(name);
      return statement;
    }
    case T_ExplainStmt: {
      auto* statement = NewStatement<ast::ExplainStatement>("EXPLAIN");
      statement->options = ConvertOptions(CastNode<ExplainStmt>(node).options);
      statement->statement = ConvertStatement(CastNode<ExplainStmt>(node).query);
      return statement;
    }
    case T_LockStmt: {
      const auto& raw = CastNode<LockStmt>(node);
      auto* statement = NewStatement<ast::LockTableStatement>("LOCK TABLE");
      statement->tables = ConvertRelationNames(raw.relations);
      statement->mode = raw.mode;
      statement->is_nowait = raw.nowait;
      return statement;
    }
    case T_AlterDatabaseStmt: {
      const auto& raw = CastNode<AlterDatabaseStmt>(node);
      auto* statement = NewStatement<ast::AlterDatabaseSetStatement>("ALTER DATABASE");
      statement->database = CopyString(raw.dbname);
      statement->options =
          ConvertList<DefElem>(raw.options, [&](const DefElem* option) { return ConvertOption(option); });
      return statement;
    }
    case T_AlterDatabaseSetStmt: {
      const auto& raw = CastNode<AlterDatabaseSetStmt>(node);
      if (raw.setstmt->kind == VAR_SET_MULTI) RefuseFeature("ALTER DATABASE SET TRANSACTION");
      auto* statement = NewStatement<ast::AlterDatabaseSetStatement>("ALTER DATABASE");
      statement->database = CopyString(raw.dbname);
      statement->setting = static_cast<ast::SetStatement*>(ConvertSet(*raw.setstmt));
      return statement;
    }
    default:
      break;
  }
  if (ast::Statement* statement = ConvertExtensionStatement(node)) return statement;
  if (ast::Statement* statement = ConvertRoutineStatement(node)) return statement;
  if (ast::Statement* statement = ConvertRoleStatement(node)) return statement;
  if (ast::Statement* statement = ConvertTypeStatement(node)) return statement;
  if (ast::Statement* statement = ConvertSchemaChange(node)) return statement;
  for (const FeatureName& feature : kUnsupportedStatements) {
    if (feature.tag == nodeTag(node)) RefuseFeature(feature.name);
  }
  RefuseFeature("");
}

ast::Statement* Converter::ConvertTopLevel(const RawStmt& raw) {
  statement_text_ =
      text_.substr(raw.stmt_location, raw.stmt_len == 0 ? std::string_view::npos : raw.stmt_len);
  ast::Statement* statement = nullptr;
  std::string_view feature_name;
  try {
    statement = ConvertStatement(raw.stmt);
  } catch (const UnsupportedFeature& feature) {
    feature_name = feature.name;
  }
  if (statement == nullptr) {  // Outside the handler, because allocating may park.
    auto* unsupported = NewStatement<ast::UnsupportedStatement>("???");
    unsupported->feature =
        feature_name.empty() ? arena_.Copy(GetLeadingWords(statement_text_)) : feature_name;
    statement = unsupported;
  }
  statement->text = statement_text_;
  return statement;
}

}  // namespace tusker::sql
