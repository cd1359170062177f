#include "sql/session/notifications/pending_notifications.h"

#include <set>

#include "sql/session/active_session.h"
#include "sql/session/database.h"
#include "sql/session/sandbox.h"
#include "sql/session/session_undo.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxChannelBytes = 63;
constexpr size_t kMaxPayloadBytes = 7999;
constexpr size_t kMaxChannelCount = 10'000;

Value Notify(const FunctionCall& call, const Value* arguments) {
  const auto get_text = [&](size_t index) {
    return arguments[index].IsNull() ? "" : arguments[index].GetBytes();
  };
  QueueNotificationCommand(static_cast<SessionContext&>(call.context).GetSession(),
                           PendingNotifications::Action::kNotify, get_text(0), get_text(1));
  return Value::FromBytes("");
}

class ChannelGenerator final : public RowGenerator {
 public:
  explicit ChannelGenerator(std::vector<std::string> channels) : channels_(std::move(channels)) {}

  bool GenerateRow(memory::Arena& /*row_arena*/, Value* columns) override {
    if (next_index_ == channels_.size()) return false;
    columns[0] = Value::FromBytes(channels_[next_index_++]);
    return true;
  }

 private:
  const std::vector<std::string> channels_;
  size_t next_index_ = 0;
};

RowGenerator* OpenChannels(const FunctionCall& call, const Value* /*arguments*/) {
  const SessionData& session = static_cast<SessionContext&>(call.context).GetSession().data;
  return call.arena.New<ChannelGenerator>(session.database.GetNotificationHub().GetChannels(session));
}

constexpr Function kFunctions[] = {
    DefineScalar("pg_notify", {oid::kText, oid::kText}, oid::kVoid, Notify).Volatile().NonStrict(),
    DefineSet("pg_listening_channels", {}, oid::kText, OpenChannels).Stable(),
};

}  // namespace

PendingNotifications::PendingNotifications(SessionData& session)
    : session_(session), reservation_(session.database.GetAccountant(), memory::Consumer::kSessions) {}

void PendingNotifications::Add(Action action, std::string_view channel, std::string_view payload) {
  if (action == Action::kNotify) {
    if (channel.empty() || channel.size() > kMaxChannelBytes)
      ThrowError(sqlstate::kInvalidParameterValue, "a channel name must have 1 to {} bytes",
                 kMaxChannelBytes);
    if (payload.size() > kMaxPayloadBytes)
      ThrowError(sqlstate::kInvalidParameterValue, "payload string too long: the limit is {} bytes",
                 kMaxPayloadBytes);
    if (notified_.contains({channel, payload})) return;
  }
  Notification notification{session_.engine_state.GetSessionId(), std::string(channel), std::string(payload)};
  // A quarter of what NotificationHub keeps for all listeners.
  const int64_t max_bytes = session_.database.GetAccountant().GetReachableCapBytes() / 16;
  if (reservation_.GetBytes() + notification.EstimateMemoryBytes() > max_bytes) {
    ThrowError(sqlstate::kProgramLimitExceeded,
               "the notifications of a transaction are limited to {} bytes at the database's max_units",
               max_bytes);
  }
  reservation_.Grow(notification.EstimateMemoryBytes());
  const Notification& added = commands_.emplace_back(Command{action, std::move(notification)}).notification;
  if (action == Action::kNotify) notified_.emplace(added.channel, added.payload);
}

void PendingNotifications::RollbackTo(uint32_t mark) {
  for (; commands_.size() > mark; commands_.pop_back()) {
    const auto& [action, notification] = commands_.back();
    if (action == Action::kNotify) notified_.erase({notification.channel, notification.payload});
    reservation_.Shrink(notification.EstimateMemoryBytes());
  }
}

std::optional<std::vector<std::string>> PendingNotifications::ComputeChannels() const {
  if (notified_.size() == commands_.size()) return std::nullopt;
  const std::vector<std::string> current = session_.database.GetNotificationHub().GetChannels(session_);
  std::set<std::string_view> channels(current.begin(), current.end());
  for (const auto& [action, notification] : commands_) {
    if (action == Action::kListen) channels.insert(notification.channel);
    if (action == Action::kUnlisten) channels.erase(notification.channel);
    if (action == Action::kUnlisten && notification.channel.empty()) channels.clear();
  }
  if (channels.size() > kMaxChannelCount)
    ThrowError(sqlstate::kProgramLimitExceeded, "a session can listen to at most {} channels",
               kMaxChannelCount);
  return std::vector<std::string>(channels.begin(), channels.end());
}

void PendingNotifications::Commit(absl::FunctionRef<void()> commit) {
  NotificationHub& hub = session_.database.GetNotificationHub();
  std::optional<std::vector<std::string>> channels = ComputeChannels();
  const auto commit_and_subscribe = [&] {
    commit();
    if (channels.has_value()) {
      SessionUndo::AppendToReplySegment(
          session_, ChannelsChange{session_.database.GetNotificationHub().GetChannels(session_)});
      hub.SetChannels(session_, std::move(*channels));
    }
    return session_.engine_state.GetDependencyLsn();
  };
  if (notified_.empty()) {
    commit_and_subscribe();
    return;
  }
  notified_.clear();
  std::vector<Notification> notifications;
  for (Command& command : commands_) {
    if (command.action == Action::kNotify) notifications.push_back(std::move(command.notification));
  }
  hub.Publish(std::move(notifications), commit_and_subscribe);
  session_.has_committed = true;  // If the reply is discarded, the notifications may still be sent.
}

void QueueNotificationCommand(ActiveSession& session, PendingNotifications::Action action,
                              std::string_view channel, std::string_view payload) {
  // Connection pools send UNLISTEN * all the time.
  const TransactionScope* open_scope = session.block.FindScope();
  if (action == PendingNotifications::Action::kUnlisten && !session.data.is_listening &&
      (open_scope == nullptr || open_scope->notifications == nullptr)) {
    return;
  }
  RequireNoSandbox(session, "NOTIFY or LISTEN");
  std::unique_ptr<PendingNotifications>& pending = session.block.GetScope().notifications;
  if (pending == nullptr) pending = std::make_unique<PendingNotifications>(session.data);
  pending->Add(action, channel, payload);
}

std::span<const Function> GetNotificationFunctions() { return kFunctions; }

}  // namespace tusker::sql
