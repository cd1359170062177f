#include "sql/parser/deparser.h"

#include <cctype>

#include "io/fiber.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

using Kind = ast::ExpressionKind;

// The standard spellings of built-in types. The modifiers go between `prefix` and `suffix`.
struct TypeSpelling {
  std::string_view name;
  std::string_view prefix;
  std::string_view suffix;
};

constexpr TypeSpelling kTypeSpellings[] = {
    {"int2", "smallint"},
    {"int4", "integer"},
    {"int8", "bigint"},
    {"float4", "real"},
    {"float8", "double precision"},
    {"bool", "boolean"},
    {"numeric", "numeric"},
    {"varchar", "character varying"},
    {"time", "time", " without time zone"},
    {"timetz", "time", " with time zone"},
    {"timestamp", "timestamp", " without time zone"},
    {"timestamptz", "timestamp", " with time zone"},
};

class Deparser {
 public:
  std::string TakeText() { return std::move(text_); }

  void Write(std::string_view text) { text_ += text; }
  void Write(const ast::Expression* expression);
  void Write(const ast::Query* query);
  void Write(const ast::TypeName& type);

 private:
  struct Identifier {
    std::string_view name;
  };

  template <typename First, typename Second, typename... Rest>
  void Write(const First& first, const Second& second, const Rest&... rest) {
    Write(first);
    Write(second, rest...);
  }
  template <typename T>
  void WriteList(std::span<T> items, std::string_view separator = ", ") {
    for (size_t index = 0; index < items.size(); ++index) {
      if (index > 0) Write(separator);
      if constexpr (std::is_same_v<T, std::string_view>) {
        Write(Identifier{items[index]});
      } else {
        Write(items[index]);
      }
    }
  }
  // Writes nothing for an empty list.
  template <typename T>
  void WriteClause(std::string_view prefix, std::span<T> items, std::string_view suffix = "") {
    if (items.empty()) return;
    Write(prefix);
    WriteList(items);
    Write(suffix);
  }
  void WriteClause(std::string_view prefix, const ast::Expression* expression, std::string_view suffix = "") {
    if (expression != nullptr) Write(prefix, expression, suffix);
  }

  void Write(Identifier identifier) { text_ += QuoteIdentifier(identifier.name); }
  void Write(int64_t number) { text_ += std::to_string(number); }
  void Write(ast::ExpressionList row) { WriteClause("(", row, ")"); }
  void Write(const ast::QualifiedName& name);
  void Write(const ast::SortKey& key);
  void Write(const ast::FrameEdge& edge);
  void Write(const ast::Window& window);
  void Write(const ast::Target& target);
  void Write(const ast::FromItem* item);
  void Write(const ast::Cte& cte);
  void Write(const ast::ColumnDeclaration& column) { Write(Identifier{column.name}, " ", column.type); }
  void Write(const ast::Assignment& assignment);
  void Write(const ast::IndexElement& element);
  void Write(const ast::OnConflict& conflict);
  void WriteUpperCase(std::string_view word);
  void WriteString(std::string_view value);
  void WriteOperand(const ast::Expression* operand);
  void WriteOperator(ast::NameList names);
  void WriteCall(std::string_view name, ast::ExpressionList arguments);
  void WriteCall(const ast::Expression& expression);
  void WriteCase(const ast::Expression& expression);
  void WriteSubscripts(const ast::Expression& expression);
  void WriteJoin(const ast::FromItem& item);
  void WriteSelect(const ast::Query& query);
  void WriteModification(const ast::Query& query);

  std::string text_;
};

void Deparser::WriteUpperCase(std::string_view word) {
  for (const char character : word) text_ += static_cast<char>(std::toupper(character));
}

void Deparser::WriteString(std::string_view value) {
  text_ += '\'';
  for (const char character : value) text_.append(character == '\'' ? 2 : 1, character);
  text_ += '\'';
}

void Deparser::Write(const ast::QualifiedName& name) {
  if (!name.database.empty()) Write(Identifier{name.database}, ".");
  if (!name.schema.empty()) Write(Identifier{name.schema}, ".");
  Write(Identifier{name.name});
}

void Deparser::Write(const ast::TypeName& type) {
  TypeSpelling spelling;
  if (type.name.schema == "pg_catalog") {
    for (const TypeSpelling& candidate : kTypeSpellings) {
      if (candidate.name == type.name.name) spelling = candidate;
    }
    if (type.name.name == "bpchar" && !type.modifiers.empty()) spelling.prefix = "character";
    if (type.name.name == "interval" && type.modifiers.empty()) spelling.prefix = "interval";
  }
  if (spelling.prefix.empty()) Write(type.name);
  Write(spelling.prefix);
  for (size_t index = 0; index < type.modifiers.size(); ++index) {
    Write(index == 0 ? "(" : ",", int64_t{type.modifiers[index]});
  }
  Write(type.modifiers.empty() ? "" : ")", spelling.suffix, type.is_array ? "[]" : "");
}

void Deparser::Write(const ast::SortKey& key) {
  Write(key.expression, key.is_descending ? " DESC" : "");
  if (key.nulls_first != key.is_descending) Write(key.nulls_first ? " NULLS FIRST" : " NULLS LAST");
}

void Deparser::Write(const ast::FrameEdge& edge) {
  static constexpr std::string_view kWords[] = {"UNBOUNDED PRECEDING", "PRECEDING", "CURRENT ROW",
                                                "FOLLOWING", "UNBOUNDED FOLLOWING"};
  WriteClause("", edge.offset, " ");
  Write(kWords[static_cast<size_t>(edge.kind)]);
}

// Writes "name AS (...)" for a definition with a name.
void Deparser::Write(const ast::Window& window) {
  static constexpr std::string_view kModes[] = {"RANGE", "ROWS", "GROUPS"};
  static constexpr std::string_view kExclusions[] = {"", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP",
                                                     " EXCLUDE TIES"};
  if (!window.name.empty()) Write(Identifier{window.name}, " AS ");
  Write("(");
  const auto separate = [&] { Write(text_.back() == '(' ? "" : " "); };
  if (!window.base_name.empty()) Write(Identifier{window.base_name});
  if (!window.partition_by.empty()) separate();
  WriteClause("PARTITION BY ", window.partition_by);
  if (!window.order_by.empty()) separate();
  WriteClause("ORDER BY ", window.order_by);
  if (window.has_frame) {
    separate();
    Write(kModes[static_cast<size_t>(window.frame_mode)], " BETWEEN ", window.frame_start, " AND ",
          window.frame_end, kExclusions[static_cast<size_t>(window.frame_exclusion)]);
  }
  Write(")");
}

// For the left of ::, which binds tighter than a minus sign.
void Deparser::WriteOperand(const ast::Expression* operand) {
  const bool is_negative = (operand->kind == Kind::kInteger && operand->integer < 0) ||
                           (operand->kind == Kind::kNumber && operand->text.starts_with('-'));
  Write(is_negative ? "(" : "", operand, is_negative ? ")" : "");
}

void Deparser::WriteOperator(ast::NameList names) {
  if (names.size() == 1) return Write(names[0]);
  Write("OPERATOR(");
  WriteList(names.first(names.size() - 1), ".");
  Write(".", names.back(), ")");
}

void Deparser::WriteCall(std::string_view name, ast::ExpressionList arguments) {
  Write(name, "(");
  WriteList(arguments);
  Write(")");
}

void Deparser::WriteCall(const ast::Expression& expression) {
  const ast::CallOptions options = expression.call != nullptr ? *expression.call : ast::CallOptions{};
  if (!expression.text.empty()) Write(kRoutineOidPrefix, expression.text, "*/");
  WriteList(expression.names, ".");
  Write("(", options.is_star ? "*" : "", options.is_distinct ? "DISTINCT " : "");
  const size_t plain_count =
      expression.variadic_position != 0 ? expression.variadic_position - 1 : expression.arguments.size();
  WriteList(expression.arguments.first(plain_count));
  WriteClause(plain_count > 0 ? ", VARIADIC ARRAY[" : "VARIADIC ARRAY[",
              expression.arguments.subspan(plain_count), "]");
  WriteClause(options.is_within_group ? ") WITHIN GROUP (ORDER BY " : " ORDER BY ", options.order_by);
  Write(")");
  WriteClause(" FILTER (WHERE ", options.filter, ")");
  if (options.over == nullptr) return;
  if (options.over->name.empty()) return Write(" OVER ", *options.over);
  Write(" OVER ", Identifier{options.over->name});
}

void Deparser::WriteCase(const ast::Expression& expression) {
  ast::ExpressionList arguments = expression.arguments;
  Write("CASE");
  if (expression.kind == Kind::kSimpleCase) {
    Write(" ", arguments[0]);
    arguments = arguments.subspan(1);
  }
  for (; arguments.size() > 1; arguments = arguments.subspan(2)) {
    Write(" WHEN ", arguments[0], " THEN ", arguments[1]);
  }
  Write(" ELSE ", arguments[0], " END");
}

void Deparser::WriteSubscripts(const ast::Expression& expression) {
  const ast::ExpressionList arguments = expression.arguments;
  const bool is_column = arguments[0]->kind == Kind::kColumn;
  Write(is_column ? "" : "(", arguments[0], is_column ? "" : ")");
  for (size_t index = 1; index < arguments.size(); ++index) {
    Write("[");
    WriteClause("", arguments[index]);
    if (expression.kind == Kind::kSlice) {
      Write(":");
      WriteClause("", arguments[++index]);
    }
    Write("]");
  }
}

void Deparser::Write(const ast::Expression* expression) {
  io::CheckStackDepth();
  const ast::ExpressionList arguments = expression->arguments;
  const std::string_view negation = expression->is_negated ? "NOT " : "";
  switch (expression->kind) {
    case Kind::kNull:
      return Write("NULL");
    case Kind::kBoolean:
      return Write(expression->integer != 0 ? "true" : "false");
    case Kind::kInteger:
      return Write(expression->integer);
    case Kind::kNumber:
      return Write(expression->text);
    case Kind::kString:
      return WriteString(expression->text);
    case Kind::kParameter:
      return Write("$", expression->integer);
    case Kind::kColumn:
      return WriteList(expression->names, ".");
    case Kind::kStar:
      WriteList(expression->names, ".");
      return Write(expression->names.empty() ? "*" : ".*");
    case Kind::kDefault:
      return Write("DEFAULT");
    case Kind::kCall:
      return WriteCall(*expression);
    case Kind::kValueFunction:
      WriteUpperCase(expression->text);
      if (expression->integer >= 0) Write("(", expression->integer, ")");
      return;
    case Kind::kNamedArgument:
      return Write(Identifier{expression->text}, " => ", arguments[0]);
    case Kind::kOperator:
      Write("(");
      if (arguments.size() == 2) Write(arguments[0], " ");
      WriteOperator(expression->names);
      return Write(" ", arguments.back(), ")");
    case Kind::kAnyArray:
    case Kind::kAllArray:
    case Kind::kAnySubquery:
    case Kind::kAllSubquery: {
      const bool is_any = expression->kind == Kind::kAnyArray || expression->kind == Kind::kAnySubquery;
      Write("(", arguments[0], " ");
      WriteOperator(expression->names);
      Write(is_any ? " ANY (" : " ALL (");
      if (arguments.size() == 1) return Write(expression->query, "))");
      if (arguments[1]->kind != Kind::kScalarSubquery) return Write(arguments[1], "))");
      return Write("COALESCE(", arguments[1], ")))");  // Otherwise it would parse as ANY (subquery).
    }
    case Kind::kAnd:
    case Kind::kOr:
      Write("(");
      WriteList(arguments, expression->kind == Kind::kAnd ? " AND " : " OR ");
      return Write(")");
    case Kind::kNot:
      return Write("(NOT ", arguments[0], ")");
    case Kind::kIsNull:
      return Write("(", arguments[0], " IS ", negation, "NULL)");
    case Kind::kIsTrue:
      return Write("(", arguments[0], " IS ", negation, "TRUE)");
    case Kind::kIsFalse:
      return Write("(", arguments[0], " IS ", negation, "FALSE)");
    case Kind::kIsUnknown:
      return Write("(", arguments[0], " IS ", negation, "UNKNOWN)");
    case Kind::kIsDistinct:
      return Write("(", arguments[0], " IS ", negation, "DISTINCT FROM ", arguments[1], ")");
    case Kind::kIn:
      return Write("(", arguments[0], " ", negation, "IN ", arguments.subspan(1), ")");
    case Kind::kBetween:
    case Kind::kBetweenSymmetric:
      return Write("(", arguments[0], " ", negation, "BETWEEN ",
                   expression->kind == Kind::kBetween ? "" : "SYMMETRIC ", arguments[1], " AND ",
                   arguments[2], ")");
    case Kind::kNullIf:
      Write(expression->text);
      return WriteCall("NULLIF", arguments);
    case Kind::kCoalesce:
      return WriteCall("COALESCE", arguments);
    case Kind::kGreatest:
      return WriteCall("GREATEST", arguments);
    case Kind::kLeast:
      return WriteCall("LEAST", arguments);
    case Kind::kRow:
      return WriteCall("ROW", arguments);
    case Kind::kCase:
    case Kind::kSimpleCase:
      return WriteCase(*expression);
    case Kind::kCast:
      if (arguments[0]->kind == Kind::kColumn) {
        Write("(", arguments[0], ")");
      } else {
        WriteOperand(arguments[0]);
      }
      return Write("::", *expression->type);
    case Kind::kCollate:
      Write("(", arguments[0], " COLLATE ");
      WriteList(expression->names, ".");
      return Write(")");
    case Kind::kArray:
      Write("ARRAY[");
      WriteList(arguments);
      return Write("]");
    case Kind::kSubscript:
    case Kind::kSlice:
      return WriteSubscripts(*expression);
    case Kind::kField:
      if (expression->text.empty()) return Write("(", arguments[0], ").*");
      return Write("(", arguments[0], ").", Identifier{expression->text});
    case Kind::kExists:
      return Write("(EXISTS (", expression->query, "))");
    case Kind::kScalarSubquery:
      return Write("(", expression->query, ")");
    case Kind::kArraySubquery:
      return Write("ARRAY(", expression->query, ")");
  }
}

void Deparser::Write(const ast::Target& target) {
  Write(target.expression);
  if (!target.alias.empty()) Write(" AS ", Identifier{target.alias});
}

void Deparser::WriteJoin(const ast::FromItem& item) {
  static constexpr std::string_view kWords[] = {" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN "};
  const bool is_cross = !item.is_natural && item.condition == nullptr && item.using_columns.empty();
  Write("(", item.left, item.is_natural ? " NATURAL" : "", is_cross ? " CROSS" : "",
        kWords[static_cast<size_t>(item.join_kind)], item.right);
  WriteClause(" ON ", item.condition);
  WriteClause(" USING (", item.using_columns, ")");
  if (!item.using_alias.empty()) Write(" AS ", Identifier{item.using_alias});
  Write(")");
}

void Deparser::Write(const ast::FromItem* item) {
  io::CheckStackDepth();
  if (item->is_lateral) Write("LATERAL ");
  switch (item->kind) {
    case ast::FromKind::kTable:
      Write(item->table);
      break;
    case ast::FromKind::kSubquery:
      Write("(", item->query, ")");
      break;
    case ast::FromKind::kFunctions:
      if (item->calls.size() > 1) {
        WriteCall("ROWS FROM", item->calls);
      } else if (item->calls[0]->kind == Kind::kCast) {
        Write("CAST(", item->calls[0]->arguments[0], " AS ", *item->calls[0]->type, ")");
      } else {
        Write(item->calls[0]);
      }
      if (item->has_ordinality) Write(" WITH ORDINALITY");
      break;
    case ast::FromKind::kJoin:
      WriteJoin(*item);
      break;
  }
  if (!item->alias.empty()) Write(" ", Identifier{item->alias});
  WriteClause("(", item->column_aliases, ")");
  WriteClause(item->alias.empty() ? " AS (" : "(", item->column_declarations, ")");
}

void Deparser::Write(const ast::Cte& cte) {
  static constexpr std::string_view kWords[] = {"", "MATERIALIZED ", "NOT MATERIALIZED "};
  Write(Identifier{cte.name});
  WriteClause("(", cte.column_aliases, ")");
  Write(" AS ", kWords[static_cast<size_t>(cte.materialization)], "(", cte.query, ")");
}

void Deparser::WriteSelect(const ast::Query& query) {
  Write("SELECT", query.is_distinct ? " DISTINCT" : "");
  WriteClause(" DISTINCT ON (", query.distinct_on, ")");
  WriteClause(" ", query.targets);
  WriteClause(" FROM ", query.from);
  WriteClause(" WHERE ", query.where);
  WriteClause(" GROUP BY ", query.group_by);
  if (query.has_empty_grouping_set && query.group_by.empty()) Write(" GROUP BY ()");
  WriteClause(" HAVING ", query.having);
  WriteClause(" WINDOW ", query.windows);
}

void Deparser::Write(const ast::Assignment& assignment) {
  Write(assignment.source_index == 0 ? "(" : "", Identifier{assignment.column});
  for (const ast::Expression* subscript : assignment.subscripts)
    ast::IsFieldStep(subscript) ? Write(".", Identifier{subscript->text}) : Write("[", subscript, "]");
  if (assignment.source_index + 1 < assignment.source_count) return;
  WriteClause(assignment.source_index >= 0 ? ") = " : " = ", assignment.value);
}

void Deparser::Write(const ast::IndexElement& element) {
  if (element.expression == nullptr) Write(Identifier{element.column});
  WriteClause("(", element.expression, ")");
  if (!element.collation.empty()) Write(" COLLATE ", Identifier{element.collation});
  if (!element.operator_class.empty()) Write(" ", Identifier{element.operator_class});
  Write(element.is_descending ? " DESC" : "", element.nulls_first ? " NULLS FIRST" : "");
}

void Deparser::Write(const ast::OnConflict& conflict) {
  Write(" ON CONFLICT");
  WriteClause(" (", conflict.index_elements, ")");
  WriteClause(" WHERE ", conflict.index_predicate);
  if (!conflict.constraint_name.empty()) Write(" ON CONSTRAINT ", Identifier{conflict.constraint_name});
  Write(conflict.is_update ? " DO UPDATE" : " DO NOTHING");
  WriteClause(" SET ", conflict.assignments);
  WriteClause(" WHERE ", conflict.condition);
}

void Deparser::WriteModification(const ast::Query& query) {
  static constexpr std::string_view kOverriding[] = {"", " OVERRIDING USER VALUE",
                                                     " OVERRIDING SYSTEM VALUE"};
  const bool is_insert = query.kind == ast::QueryKind::kInsert;
  const bool is_update = query.kind == ast::QueryKind::kUpdate;
  Write(is_insert ? "INSERT INTO " : is_update ? "UPDATE " : "DELETE FROM ", query.target->table);
  if (!query.target->alias.empty()) Write(" AS ", Identifier{query.target->alias});
  WriteClause(is_insert ? " (" : " SET ", query.assignments, is_insert ? ")" : "");
  Write(kOverriding[static_cast<size_t>(query.overriding)]);
  if (is_insert && query.source == nullptr) Write(" DEFAULT VALUES");
  if (query.source != nullptr) Write(" ", query.source);
  if (query.on_conflict != nullptr) Write(*query.on_conflict);
  WriteClause(is_update ? " FROM " : " USING ", query.from);
  WriteClause(" WHERE ", query.where);
  WriteClause(" RETURNING ", query.targets);
}

void Deparser::Write(const ast::Query* query) {
  static constexpr std::string_view kOperators[] = {") UNION ", ") INTERSECT ", ") EXCEPT "};
  static constexpr std::string_view kStrengths[] = {"", " FOR KEY SHARE", " FOR SHARE", " FOR NO KEY UPDATE",
                                                    " FOR UPDATE"};
  static constexpr std::string_view kWaits[] = {"", " SKIP LOCKED", " NOWAIT"};
  io::CheckStackDepth();
  WriteClause(query->is_recursive ? "WITH RECURSIVE " : "WITH ", query->ctes, " ");
  if (query->IsModification()) return WriteModification(*query);
  if (query->kind == ast::QueryKind::kSetOperation) {
    Write("(", query->left, kOperators[static_cast<size_t>(query->set_operator)],
          query->is_all ? "ALL (" : "(", query->right, ")");
  } else if (query->kind == ast::QueryKind::kValues) {
    WriteClause("VALUES ", query->rows);
  } else {
    WriteSelect(*query);
  }
  WriteClause(" ORDER BY ", query->order_by);
  WriteClause(" OFFSET ", query->offset);
  WriteClause(query->with_ties ? " FETCH FIRST (" : " LIMIT ", query->limit,
              query->with_ties ? ") ROWS WITH TIES" : "");
  for (const ast::LockingClause& clause : query->locking) {
    Write(kStrengths[static_cast<size_t>(clause.strength)]);
    WriteClause(" OF ", clause.tables);
    Write(kWaits[static_cast<size_t>(clause.wait)]);
  }
}

template <typename Node>
std::string Deparse(const Node& node) {
  Deparser deparser;
  deparser.Write(node);
  return deparser.TakeText();
}

}  // namespace

std::string DeparseExpression(const ast::Expression& expression) { return Deparse(&expression); }
std::string DeparseQuery(const ast::Query& query) { return Deparse(&query); }
std::string DeparseTypeName(const ast::TypeName& type) { return Deparse(type); }

void VisitExpression(ast::Expression& expression, absl::FunctionRef<void(ast::Expression&)> visit) {
  io::CheckStackDepth();
  visit(expression);
  for (ast::Expression* argument : expression.arguments) {
    if (argument != nullptr) VisitExpression(*argument, visit);
  }
}

}  // namespace tusker::sql
