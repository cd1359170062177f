// Session: the description of an unnamed statement that a replica has parsed. The writer parses it only
// before the session's next request, which a schema change may precede.
#include "sql/session/active_session.h"
#include "sql/session/session.h"
#include "sql/session/session_message.h"
#include "sql/session/statement_preparation.h"

namespace tusker::sql {
namespace {

struct RoutedDescription {
  std::vector<Oid> parameter_types;
  std::vector<SessionImage::Column> columns;
  TUSKER_FIELDS(parameter_types, columns)
};

std::string EncodeDescription(const PreparedStatement& statement) {
  RoutedDescription description{statement.parameter_types};
  for (const ResultColumn& column : statement.columns)
    description.columns.push_back({column.name, column.type.oid, column.type.typmod});
  return Encode(description);
}

}  // namespace

std::string Session::EncodeUnnamedDescription() const {
  return data_.unnamed_statement != nullptr ? EncodeDescription(*data_.unnamed_statement) : "";
}

void Session::AdoptUnnamedDescription(std::string_view description) {
  if (description == EncodeUnnamedDescription()) return;
  const std::shared_ptr<PreparedStatement> current = data_.unnamed_statement;
  data_.RemoveUnnamedStatement();
  // Any client can send these bytes, so the types have to pass the checks of a Parse.
  auto routed = Decode<RoutedDescription>(description);
  if (!routed || current == nullptr || current->kind != PreparedStatement::Kind::kQuery ||
      routed->parameter_types.size() != current->parameter_types.size() ||
      routed->columns.size() > static_cast<size_t>(INT16_MAX))
    ThrowError(sqlstate::kProtocolViolation, "invalid description of a routed statement");
  ActiveSession& session = Activate();
  const MessageInterruption interruption(data_);
  SessionImage::Statement image =
      CaptureStatement(*PrepareStatement(session, current->text, routed->parameter_types));
  image.declared_types = current->declared_types;
  image.columns = std::move(routed->columns);
  data_.unnamed_statement = RestoreUnanalyzedStatement(session, image);
  data_.unnamed_copy = UnnamedCopy::kParsed;
}

}  // namespace tusker::sql
