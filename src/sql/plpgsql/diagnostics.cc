#include "sql/plpgsql/diagnostics.h"

#include <algorithm>

#include "sql/plpgsql/conditions.h"
#include "sql/types/scratch_memory.h"

namespace tusker::sql::plpgsql {
namespace {

// Bounds the context of an error that unwinds a deep recursion.
constexpr size_t kMaxContextBytes = 4096;

struct ErrorField {
  std::string_view option_name;  // In RAISE.
  std::string_view item_name;    // In GET STACKED DIAGNOSTICS.
  std::string Error::*member;
};

constexpr ErrorField kErrorFields[] = {
    {"message", "message_text", &Error::message},
    {"detail", "pg_exception_detail", &Error::detail},
    {"hint", "pg_exception_hint", &Error::hint},
    {"", "pg_exception_context", &Error::context},
    {"column", "column_name", &Error::column_name},
    {"constraint", "constraint_name", &Error::constraint_name},
    {"table", "table_name", &Error::table_name},
    {"schema", "schema_name", &Error::schema_name},
};

// In the order of StatementKind.
constexpr std::string_view kStatementNames[] = {"statement block",
                                                "assignment",
                                                "IF",
                                                "CASE",
                                                "LOOP",
                                                "FOR with integer loop variable",
                                                "FOR over SELECT rows",
                                                "FOREACH over array",
                                                "EXIT",
                                                "CONTINUE",
                                                "RETURN",
                                                "RETURN NEXT",
                                                "RETURN QUERY",
                                                "RETURN",
                                                "RAISE",
                                                "ASSERT",
                                                "SQL statement",
                                                "PERFORM",
                                                "CALL",
                                                "GET DIAGNOSTICS",
                                                "OPEN",
                                                "FETCH",
                                                "CLOSE",
                                                "COMMIT",
                                                "ROLLBACK"};
static_assert(std::size(kStatementNames) == static_cast<size_t>(StatementKind::kRollback) + 1);

std::string FormatMessage(std::string_view format, FragmentList arguments, Frame& frame) {
  std::string message;
  size_t argument_index = 0;
  for (size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%') {
      message += format[index];
    } else if (format.substr(index).starts_with("%%")) {
      message += format[++index];
    } else {
      message += frame.EvaluateAsText(*arguments[argument_index++]).value_or("<NULL>");
      ReserveScratchMemory(message.size());
    }
  }
  return message;
}

}  // namespace

Error MakeRaisedError(const Statement& statement, Frame& frame) {
  Error error(statement.severity.empty()        ? sqlstate::kRaiseException
              : statement.severity == "WARNING" ? sqlstate::kWarning
                                                : sqlstate::kSuccessfulCompletion,
              "");
  std::vector<std::string_view> given_options;
  std::optional<std::string> condition;
  if (statement.text.has_value()) {
    error.message = FormatMessage(*statement.text, statement.expressions, frame);
    given_options.emplace_back("message");
  } else if (!statement.condition.empty()) {
    condition = statement.condition;
    given_options.emplace_back("errcode");
  }
  const auto is_given = [&](std::string_view name) { return std::ranges::count(given_options, name) > 0; };
  for (const Option& option : statement.options) {
    const std::optional<std::string> value = frame.EvaluateAsText(*option.value);
    if (!value.has_value())
      ThrowError(sqlstate::kNullValueNotAllowed, "RAISE statement option cannot be null");
    if (is_given(option.name))
      ThrowError(sqlstate::kSyntaxError, "RAISE option already specified: {}", option.name);
    given_options.push_back(option.name);
    if (option.name == "errcode") condition = value;
    for (const ErrorField& field : kErrorFields) {
      if (field.option_name == option.name) error.*field.member = *value;
    }
  }
  if (condition.has_value())
    GetConditionCodes(*condition)[0].copy(error.sqlstate.code, sizeof error.sqlstate.code - 1);
  if (!is_given("message")) error.message = condition.value_or(error.sqlstate.code);
  return error;
}

void CheckAssertion(const Statement& statement, Frame& frame) {
  if (frame.EvaluateAs(*statement.expressions[0], oid::kBool).IsTrue() ||
      frame.GetFunctions().FindSetting("plpgsql.check_asserts") == "off") {
    return;
  }
  const std::optional<std::string> message =
      statement.expressions.size() > 1 ? frame.EvaluateAsText(*statement.expressions[1]) : std::nullopt;
  throw Error(sqlstate::kAssertFailure, message.value_or("assertion failed"));
}

std::string_view GetStackedDiagnostic(const Error& error, std::string_view item_name) {
  if (item_name == "returned_sqlstate") return error.sqlstate.GetCode();
  for (const ErrorField& field : kErrorFields) {
    if (field.item_name == item_name) return error.*field.member;
  }
  return "";
}

void AppendContext(const Program& program, const Statement* statement, std::string& context) {
  if (context.size() > kMaxContextBytes) return;
  if (!context.empty()) context += '\n';
  context += program.description;
  if (program.is_sql || statement == nullptr) return;
  const bool is_execute = statement->kind == StatementKind::kQuery && statement->query.is_dynamic;
  context += fmt::format(" line {} at {}", statement->line_number,
                         is_execute ? "EXECUTE" : kStatementNames[static_cast<size_t>(statement->kind)]);
}

}  // namespace tusker::sql::plpgsql
