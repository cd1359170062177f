// The LISTEN, UNLISTEN and NOTIFY commands of one transaction, which take effect at its commit.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "sql/functions/function.h"
#include "sql/parser/ast_statement.h"
#include "sql/session/notifications/notification_hub.h"

namespace tusker::sql {

struct ActiveSession;

class PendingNotifications {
 public:
  using Action = ast::ListenStatement::Action;

  explicit PendingNotifications(SessionData& session);

  // An empty `channel` with kUnlisten means all. Throws 22023 for an invalid channel or payload.
  void Add(Action action, std::string_view channel, std::string_view payload);

  bool HasChannelChanges() const { return commands_.size() > notified_.size(); }
  bool HasNotifications() const { return !notified_.empty(); }
  uint32_t GetMark() const { return static_cast<uint32_t>(commands_.size()); }
  void RollbackTo(uint32_t mark);

  // Calls `commit`, and applies the commands unless that throws.
  void Commit(absl::FunctionRef<void()> commit);

 private:
  struct Command {
    Action action;
    Notification notification;
  };

  // Nothing if no command concerns them.
  std::optional<std::vector<std::string>> ComputeChannels() const;

  SessionData& session_;
  memory::Reservation reservation_;
  std::deque<Command> commands_;
  // The channels and payloads of the kNotify commands, of which a repetition is dropped.
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> notified_;
};

// Adds the command to the session's transaction.
void QueueNotificationCommand(ActiveSession& session, PendingNotifications::Action action,
                              std::string_view channel, std::string_view payload = "");

// pg_notify and pg_listening_channels.
std::span<const Function> GetNotificationFunctions();

}  // namespace tusker::sql
