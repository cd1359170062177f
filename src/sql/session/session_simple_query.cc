// Session: the simple query protocol.
#include "sql/parser/long_identifiers.h"
#include "sql/parser/parser.h"
#include "sql/session/database.h"
#include "sql/session/portal_runner.h"
#include "sql/session/query_planning.h"
#include "sql/session/session.h"
#include "sql/session/session_message.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxCachedUtilityBytes = 128;

// Simple-protocol statements that clients repeat, and that are worth a place in the plan cache.
bool IsRepeatedUtility(const ast::Statement& statement) {
  using enum ast::StatementKind;
  return statement.kind == kTransaction || statement.kind == kSet || statement.kind == kSetTransaction ||
         statement.kind == kDiscard;
}

// Starts the portal without parsing if the plan cache can recognize its text.
bool RecognizeText(ActiveSession& session, Portal& portal) {
  Workspace& workspace = portal.GetWorkspace(session.IsLockHolder());
  workspace.is_scanned = ScanLiterals(portal.text, workspace.scanned);
  if (workspace.is_scanned) return true;
  portal.ReleaseExecution();
  if (portal.text.size() <= kMaxCachedUtilityBytes)
    portal.prepared = FindUtilityStatement(session, portal.text);
  if (portal.prepared == nullptr) return false;
  portal.syntax = portal.prepared->syntax;
  return true;
}

}  // namespace

Progress Session::RunQuery(std::string_view text) {
  ActiveSession& session = Activate();
  memory::Accountant& accountant = data_.database.GetAccountant();
  CloseStatement("");
  session.unnamed_portal.reset();
  Script& script = session.script.emplace();
  ValidateUtf8(text);
  ReportLongIdentifiers(text, [&](const Error& notice) { session.SendNotice(notice); });
  std::optional<MessageInterruption> interruption(std::in_place, data_);
  script.text = text.size() <= kMaxUnchargedBytes ? script.short_text.assign(text)
                                                  : script.GetArena(accountant).Copy(text);

  Portal& portal = session.CreatePortal("");
  portal.text = script.text;
  if (RecognizeText(session, portal)) {
    interruption.reset();
    portal.describes_rows = true;
    StartStatement(portal, 0);
    return ContinueScript();
  }
  StartParseTimeout(data_, text);
  script.statements = ParseStatements(script.text, script.GetArena(accountant), &accountant);
  if (script.statements.empty()) {
    data_.client.SendEmptyQueryResponse();
    Sync();
  } else if (script.statements.size() == 1 && text.size() <= kMaxCachedUtilityBytes &&
             IsRepeatedUtility(*script.statements[0])) {
    PrepareStatement(session, text, {});
  }
  interruption.reset();
  return ContinueScript();
}

Progress Session::ContinueScript() {
  ActiveSession& session = *data_.active;
  Script& script = *session.script;
  while (session.running_portal != nullptr || script.next_index < script.statements.size()) {
    if (session.running_portal == nullptr) {
      if (data_.client.IsOutputFull()) return Progress::kOutputFull;
      session.context.CheckInterrupts();
      Portal& portal = session.CreatePortal("");
      portal.syntax = script.statements[script.next_index++];
      portal.text = portal.syntax->text;
      portal.describes_rows = true;
      StartStatement(portal, 0);
    }
    const Portal& portal = *session.running_portal;
    if (const Progress progress = RunPortal(session); progress != Progress::kDone) return progress;
    if (script.next_index == script.statements.size()) Sync();
    data_.client.SendCommandComplete(portal.command_tag, portal.row_count);
    RecordStatistics(session, portal);
    EndStatement();
  }
  return Progress::kDone;
}

}  // namespace tusker::sql
