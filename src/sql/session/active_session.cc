#include "sql/session/active_session.h"

#include "memory/account.h"
#include "sql/session/database.h"
#include "sql/session/session_state_records.h"

namespace tusker::sql {
namespace {

template <typename Visitor>
void VisitOpenPortals(ActiveSession& session, Visitor visit) {
  if (session.unnamed_portal && session.unnamed_portal->state != Portal::State::kClosed) {
    visit(*session.unnamed_portal);
  }
  for (const auto& portal : session.named_portals) {
    if (portal->state != Portal::State::kClosed) visit(*portal);
  }
}

}  // namespace

void ActiveSession::SendNotice(const Error& notice) {
  const std::string_view error_class = notice.sqlstate.GetCode().substr(0, 2);
  if (error_class == "00" || error_class == "42" || error_class == "2B") {
    if (data.settings->sends_notices) data.client.SendNotice("NOTICE", notice);
  } else if (data.settings->sends_warnings) {
    data.client.SendNotice("WARNING", notice);
  }
}

void ActiveSession::SendWarning(SqlState state, std::string message) {
  SendNotice(Error(state, std::move(message)));
}

void ActiveSession::ReplaceSettings(SettingsPointer settings) {
  if (reported_settings == nullptr) reported_settings = data.settings;
  data.ReplaceSettings(std::move(settings));
}

Portal& ActiveSession::CreatePortal(std::string_view name) {
  block.BeginIfNeeded();
  Database& database = data.database;
  Portal* portal = nullptr;
  if (name.empty()) {
    portal = &unnamed_portal.emplace(database.GetWorkspacePool(), database.GetAccountant());
  } else {
    if (FindPortal(name) != nullptr)
      ThrowError(sqlstate::kDuplicateCursor, "cursor \"{}\" already exists", name);
    if (named_portals.size() >= kMaxPortalCount) {
      ThrowError(sqlstate::kProgramLimitExceeded, "a session can have at most {} open cursors",
                 kMaxPortalCount);
    }
    auto created = std::make_unique<Portal>(database.GetWorkspacePool(), database.GetAccountant());
    created->name =
        created->arena.Copy(name.substr(0, 63));  // The first block's charge stands for the portal's.
    portal = named_portals.emplace_back(std::move(created)).get();
  }
  portal->savepoint_serial = block.GetSavepointSerial();
  return *portal;
}

Portal* ActiveSession::FindPortal(std::string_view name) {
  Portal* found = nullptr;
  VisitOpenPortals(*this, [&](Portal& portal) {
    if (portal.name == name.substr(0, 63)) found = &portal;
  });
  return found;
}

void ActiveSession::EndPortalExecutions() {
  VisitOpenPortals(*this, [](Portal& portal) {
    if (!portal.is_holdable) ClosePortal(portal);
  });
}

void ActiveSession::EndPortals(int64_t first_serial, bool is_committed) {
  VisitOpenPortals(*this, [&](Portal& portal) {
    if (is_committed && portal.is_holdable) portal.savepoint_serial = -1;
    if (portal.savepoint_serial >= first_serial) ClosePortal(portal);
  });
  context.ReleaseSnapshots();
}

void ActiveSession::CloseFailedPortals() {
  memory::AccountScope::DiscardPausedImage();
  if (running_portal != nullptr && std::exchange(running_portal->is_waiting_for_lock, false)) {
    try {
      running_portal->transaction->FinishLockWait();
    } catch (const Error&) {
      // The statement is ending with another error.
    }
    if (running_portal->is_used_by_parse) ClosePortal(*running_portal);
  }
  // Its client may lack rows that the cursor has passed.
  if (running_portal != nullptr && running_portal->may_have_moved_cursor) {
    if (Portal* cursor = FindPortal(running_portal->syntax->As<ast::FetchStatement>().name))
      ClosePortal(*cursor);
  }
  VisitOpenPortals(*this, [this](Portal& portal) {
    const bool may_have_lost_memory =
        portal.is_used_by_statement && portal.workspace != nullptr && memory::AccountScope::HasLostMemory();
    if (portal.is_producing || &portal == running_portal || may_have_lost_memory) ClosePortal(portal);
  });
}

void ActiveSession::RemoveClosedPortals() {
  std::erase_if(named_portals, [](const auto& portal) { return portal->state == Portal::State::kClosed; });
}

void RequireUsableTransaction(const ActiveSession& session, const ast::Statement* statement) {
  if (session.block.GetState() != TransactionBlock::State::kFailed) return;
  if (statement != nullptr && statement->kind == ast::StatementKind::kTransaction) {
    using Action = ast::TransactionStatement::Action;
    const Action action = statement->As<ast::TransactionStatement>().action;
    if (action == Action::kCommit || action == Action::kRollback || action == Action::kRollbackTo) return;
  }
  // For some drivers, that is part of beginning the transaction.
  if (IsFailedBegin(session.data.lost_block) && statement != nullptr &&
      statement->kind == ast::StatementKind::kSetTransaction &&
      !statement->As<ast::SetTransactionStatement>().is_session_default)
    return;
  if (const LostBlock loss = session.data.lost_block; loss == LostBlock::kUnreported || IsFailedBegin(loss))
    throw MakeLostBlockError(loss);
  ThrowError(sqlstate::kInFailedSqlTransaction,
             "current transaction is aborted, commands ignored until end of transaction block");
}

}  // namespace tusker::sql
