#include "sql/session/session_image.h"

#include <algorithm>

#include "io/fiber.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/parser/parser.h"
#include "sql/session/database.h"
#include "sql/session/plan_validation.h"
#include "sql/session/query_planning.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

void RestoreAdvisoryLocks(ActiveSession& session, const SessionImage& image) {
  transaction::Transaction& transaction = session.block.GetScope().transaction;
  transaction::Statement statement;
  transaction.BeginStatement(statement, {.is_rerunnable = false, .needs_snapshot = false});
  for (const SessionImage::AdvisoryLock& lock : image.advisory_locks) {
    const transaction::AdvisoryLock restored{lock.key, lock.is_key_pair, lock.is_shared,
                                             /*is_session_level=*/true};
    if (!transaction.LockAdvisory(restored, transaction::WaitPolicy::kSkip))
      ThrowError(sqlstate::kLockNotAvailable, "could not restore advisory lock {}", lock.key);
    if (lock.hold_count > 1)
      transaction::Engine::AddSessionLockHolds(session.data.engine_state, restored, lock.hold_count - 1);
    io::YieldIfNeeded();
  }
}

PreparedConstants AdoptConstants(const SessionImage::Statement& image, PreparedConstants constants) {
  if (!constants.values.empty() && image.descriptor_field_count != CountDescriptorFields())
    constants.definition_hash = kUnknownDefinitionHash;
  return constants;
}

// Under another search path, an execution reads the enum literals again.
std::string_view ChooseSearchPath(const ActiveSession& session, const SessionImage::Statement& image) {
  if (image.search_path && !image.enum_constants.values.empty()) return *image.search_path;
  return session.data.settings->search_path;
}

// Returns null unless `text` still has the description of `image`.
std::shared_ptr<PreparedStatement> TryPrepareAgain(ActiveSession& session, std::string_view text,
                                                   const SessionImage::Statement& image) {
  const auto is_same = [](const ResultColumn& column, const SessionImage::Column& expected) {
    return column.name == expected.name && column.type == Type(expected.type, expected.typmod);
  };
  try {
    std::shared_ptr<PreparedStatement> shared = PrepareStatement(
        session, text, image.declared_types.empty() ? image.parameter_types : image.declared_types);
    const std::vector<SessionConstant>& enum_constants = image.enum_constants.values;
    if (ChooseSearchPath(session, image) == session.data.settings->search_path &&
        shared->parameter_types == image.parameter_types &&
        (enum_constants.empty() || enum_constants == shared->enum_constants) &&
        std::equal(shared->columns.begin(), shared->columns.end(), image.columns.begin(), image.columns.end(),
                   is_same)) {
      // One with constants is never shared.
      if (!shared->constants.values.empty() && !image.constants.values.empty())
        shared->SetConstants(AdoptConstants(image, image.constants));
      return shared;
    }
  } catch (const Error&) {
    // The schema has changed since the statement was prepared. Running it reports that.
  }
  return nullptr;
}

}  // namespace

SessionImage::Statement CaptureStatement(const PreparedStatement& statement, bool includes_text) {
  SessionImage::Statement image{/*name=*/"",
                                includes_text ? statement.text : "",
                                statement.parameter_types,
                                /*is_from_sql=*/false,
                                statement.kind == PreparedStatement::Kind::kQuery,
                                statement.returns_rows};
  image.semantics_version = kSemanticsVersion;
  image.is_deferred = statement.kind == PreparedStatement::Kind::kDeferred;
  image.is_query |= image.is_deferred;
  image.declared_types = statement.declared_types;
  image.constants = statement.constants;
  image.enum_constants = {statement.enum_constants, statement.enum_table_hash};
  if (!statement.constants.values.empty() || !statement.enum_constants.empty()) {
    image.descriptor_field_count = CountDescriptorFields();
    image.search_path = statement.search_path;
  }
  for (const ResultColumn& column : statement.columns) {
    image.columns.push_back({column.name, column.type.oid, column.type.typmod});
  }
  return image;
}

std::shared_ptr<PreparedStatement> RestoreStatement(ActiveSession& session,
                                                    const SessionImage::Statement& image) {
  if (image.is_deferred) return RestoreUnanalyzedStatement(session, image);
  if (auto statement = TryPrepareAgain(session, image.text, image)) return statement;
  return RestoreUnanalyzedStatement(session, image);
}

std::shared_ptr<PreparedStatement> RestoreUnanalyzedStatement(ActiveSession& session,
                                                              const SessionImage::Statement& image) {
  // Private only with constants, so that the sessions that shared it go on sharing it.
  auto statement = std::make_shared<PreparedStatement>(session.data.database.GetAccountant(), image.text,
                                                       ChooseSearchPath(session, image));
  statement->parameter_types = image.parameter_types;
  statement->declared_types = image.declared_types;
  statement->returns_rows = image.returns_rows;
  statement->SetConstants(AdoptConstants(image, image.constants));
  statement->SetEnumConstants(AdoptConstants(image, image.enum_constants));
  statement->kind = image.is_query ? PreparedStatement::Kind::kQuery : PreparedStatement::Kind::kUtility;
  if (image.is_deferred) statement->kind = PreparedStatement::Kind::kDeferred;
  if (!image.is_query) {
    const auto statements = ParseStatements(statement->text, statement->arena);
    if (statements.empty()) {
      statement->kind = PreparedStatement::Kind::kEmpty;
    } else {
      statement->syntax = statements[0];
    }
  }
  for (const SessionImage::Column& column : image.columns) {
    statement->columns.push_back(
        {column.name, {column.type, column.typmod}, 0, 0, GetTypeLength(column.type)});
  }
  return statement;
}

void AddRestoredStatement(SessionData& session, std::string_view name,
                          std::shared_ptr<PreparedStatement> statement, bool is_from_sql) {
  if (name.empty()) {
    session.unnamed_statement = std::move(statement);
  } else {
    session.statements.Add(session.database.GetPlanCache(), name, std::move(statement), is_from_sql);
  }
}

SessionImage CaptureSessionImage(const SessionData& session) {
  TUSKER_CHECK(session.activity.state == ActivityState::kIdle);
  SessionImage image{session.settings->GetResetValues(), session.settings->GetValues()};
  image.sequence_values = session.sequence_values;
  image.lost_statements = session.lost_statements;
  image.lost_begin_hashes = session.database.GetLostBeginNames().FindHashes(session);
  transaction::Engine::VisitSessionLocks(
      session.engine_state, [&](const transaction::AdvisoryLock& lock, uint32_t hold_count) {
        image.advisory_locks.push_back({lock.key, lock.is_key_pair, lock.is_shared, hold_count});
      });
  image.backend_start_us = session.activity.backend_start_us;
  image.channels = session.database.GetNotificationHub().GetChannels(session);
  return image;
}

void RestoreSessionImage(ActiveSession& session, const SessionImage& image) {
  SessionData& data = session.data;
  for (const SessionImage::Statement& statement : image.statements)
    AddRestoredStatement(data, statement.name, RestoreStatement(session, statement), statement.is_from_sql);
  data.sequence_values = image.sequence_values;
  data.lost_statements = image.lost_statements;
  data.database.GetLostBeginNames().RestoreHashes(data, image.lost_begin_hashes);
  if (!image.advisory_locks.empty()) RestoreAdvisoryLocks(session, image);
}

}  // namespace tusker::sql
