#include "sql/session/notifications/notification_hub.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/units.h"
#include "io/fiber.h"
#include "sql/session/session_data.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

constexpr int64_t kSubscriptionBytes = 256;
constexpr int64_t kQueueEntryBytes = 48;

}  // namespace

struct NotificationHub::Batch {
  Batch(NotificationHub& own_hub, std::vector<Notification> own_notifications)
      : hub(own_hub),
        notifications(std::move(own_notifications)),
        reservation(hub.accountant_, memory::Consumer::kSessions) {
    int64_t size_bytes = sizeof(Batch);
    for (const Notification& notification : notifications) size_bytes += notification.EstimateMemoryBytes();
    reservation.ForceGrow(size_bytes);  // It replaces the charge of the sender's transaction.
    hub.batch_bytes_ += size_bytes;
  }
  ~Batch() { hub.batch_bytes_ -= reservation.GetBytes(); }

  NotificationHub& hub;
  const std::vector<Notification> notifications;
  memory::Reservation reservation;
  std::optional<uint64_t> lsn;  // Set once the transaction has committed.
};

NotificationHub::NotificationHub(transaction::Engine& engine, memory::Accountant& accountant,
                                 io::EventLoop& loop)
    : engine_(engine),
      accountant_(accountant),
      loop_(loop),
      reservation_(accountant, memory::Consumer::kSessions) {}

// No listener is left, so the poller is about to end.
NotificationHub::~NotificationHub() { poller_.Join(); }

void NotificationHub::Publish(std::vector<Notification> notifications, absl::FunctionRef<uint64_t()> commit) {
  auto batch = std::make_shared<Batch>(*this, std::move(notifications));
  std::unique_lock lock(mutex_);
  const auto position = committing_.insert(committing_.end(), std::move(batch));
  lock.unlock();
  std::optional<uint64_t> lsn;
  const absl::Cleanup dispatch = [&] {
    lock.lock();
    (*position)->lsn = lsn;
    if (!lsn.has_value()) committing_.erase(position);
    DispatchLocked();
  };
  lsn = commit();
}

void NotificationHub::DispatchLocked() {
  for (; !committing_.empty() && committing_.front()->lsn.has_value(); committing_.pop_front()) {
    const std::shared_ptr<Batch>& batch = committing_.front();
    dispatched_lsn_ = std::max(dispatched_lsn_, *batch->lsn);
    absl::flat_hash_set<std::string_view> visited_channels;
    for (const Notification& notification : batch->notifications) {
      const auto subscribers = subscribers_.find(notification.channel);
      if (subscribers == subscribers_.end() || !visited_channels.insert(notification.channel).second)
        continue;
      for (Listener* listener : subscribers->second) {
        if (listener->queue.empty() || listener->queue.back().batch != batch)
          EnqueueLocked(*listener, listener->queue.end(), {batch});
      }
    }
  }
  LimitBacklogLocked();
}

void NotificationHub::EnqueueLocked(Listener& listener, std::list<QueuedBatch>::iterator position,
                                    QueuedBatch queued) {
  reservation_.ForceGrow(kQueueEntryBytes);
  ++queue_entry_count_;
  listener.backlog_bytes += queued.batch->reservation.GetBytes();
  listener.queue.insert(position, std::move(queued));
  if (listener.queue.size() == 1) ScheduleDeliveryLocked(listener);
}

void NotificationHub::DequeueLocked(Listener& listener) {
  reservation_.Shrink(kQueueEntryBytes);
  --queue_entry_count_;
  listener.backlog_bytes -= listener.queue.front().batch->reservation.GetBytes();
  listener.queue.pop_front();
  awaiting_durability_.erase(&listener);
  if (GetBacklogBytesLocked() < accountant_.GetEarlierStateBytes())
    accountant_.SetEarlierState(GetBacklogBytesLocked(), accountant_.GetEarlierStateCapBytes());
}

void NotificationHub::ScheduleDeliveryLocked(Listener& listener) {
  if (*listener.queue.front().batch->lsn <= engine_.GetCommitPoint())
    return listener.session.client.WakeForNotification();
  awaiting_durability_.insert(&listener);
  if (!std::exchange(is_polling_, true)) poller_.Spawn(loop_, [this] { WakeListenersWhenDurable(); });
}

// The sender has requested the flush. The interval grows only while storage is slow or has lost its quorum.
void NotificationHub::WakeListenersWhenDurable() {
  constexpr int64_t kMinIntervalNs = 250 * kMicrosecond;
  constexpr int64_t kMaxIntervalNs = 50 * kMillisecond;
  for (int64_t interval_ns = kMinIntervalNs;;) {
    io::SleepFor(interval_ns);
    interval_ns = std::min(interval_ns * 5 / 4, kMaxIntervalNs);
    const std::lock_guard lock(mutex_);
    absl::erase_if(awaiting_durability_, [&](Listener* listener) {
      if (*listener->queue.front().batch->lsn > engine_.GetCommitPoint()) return false;
      listener->session.client.WakeForNotification();
      interval_ns = kMinIntervalNs;
      return true;
    });
    is_polling_ = !awaiting_durability_.empty();
    if (!is_polling_) return;
  }
}

int64_t NotificationHub::GetBacklogBytesLocked() const {
  return batch_bytes_ + queue_entry_count_ * kQueueEntryBytes;
}

int64_t NotificationHub::GetMaxCapBytesLocked(const Listener& listener) const {
  return std::max(accountant_.GetMaxCapBytes(listener.drained_ns), listener.inherited_cap_bytes);
}

// Ending the slowest listener tells it that it has missed something. Failing the senders would let one idle
// transaction stop every commit that notifies.
void NotificationHub::LimitBacklogLocked() {
  // The size controller has to learn of a backlog well before it reaches the limit.
  const int64_t present_cap_bytes = accountant_.GetMaxCapBytes(io::GetMonotonicNs());
  if (GetBacklogBytesLocked() <= present_cap_bytes / 16) return;
  int64_t max_cap_bytes = 0;
  for (const auto& [session, listener] : listeners_) {
    if (!listener->queue.empty()) max_cap_bytes = std::max(max_cap_bytes, GetMaxCapBytesLocked(*listener));
  }
  accountant_.SetEarlierState(max_cap_bytes > present_cap_bytes ? GetBacklogBytesLocked() : 0, max_cap_bytes);
  const int64_t cap_bytes = std::max({max_cap_bytes, present_cap_bytes, accountant_.GetCapBytes()});
  while (GetBacklogBytesLocked() > cap_bytes / 4 && !listeners_.empty()) {
    Listener& slowest = *std::ranges::max_element(listeners_, {}, [](const auto& entry) {
                           return entry.second->backlog_bytes;
                         })->second;
    if (slowest.queue.size() <= 1) return;
    slowest.session.Terminate(TerminationReason::kNotificationBacklog);
    SubscribeLocked(slowest, {});
  }
}

void NotificationHub::SubscribeLocked(Listener& listener, std::vector<std::string> channels) {
  for (const std::string& channel : listener.channels) {
    if (std::ranges::binary_search(channels, channel)) continue;
    const auto subscribers = subscribers_.find(channel);
    subscribers->second.erase(&listener);
    if (subscribers->second.empty()) subscribers_.erase(subscribers);
    reservation_.Shrink(kSubscriptionBytes);
  }
  for (const std::string& channel : channels) {
    if (subscribers_[channel].insert(&listener).second) reservation_.ForceGrow(kSubscriptionBytes);
  }
  if (subscribers_.size() < subscribers_.capacity() / 8) subscribers_.rehash(0);
  listener.channels = std::move(channels);
  while (listener.channels.empty() && !listener.queue.empty()) DequeueLocked(listener);
}

std::vector<std::string> NotificationHub::GetChannels(const SessionData& session) {
  if (!session.is_listening) return {};
  const std::lock_guard lock(mutex_);
  return listeners_.at(&session)->channels;
}

void NotificationHub::SetChannels(SessionData& session, std::vector<std::string> channels) {
  if (!session.is_listening && channels.empty()) return;
  const std::lock_guard lock(mutex_);
  std::unique_ptr<Listener>& listener = listeners_[&session];
  if (listener == nullptr)
    listener = std::make_unique<Listener>(Listener{.session = session, .drained_ns = io::GetMonotonicNs()});
  session.is_listening = !channels.empty();
  // The session's next snapshot must show every commit whose notification it is too late for.
  if (session.is_listening) session.engine_state.RaiseDependencyLsn(dispatched_lsn_);
  SubscribeLocked(*listener, std::move(channels));
  if (!session.is_listening) listeners_.erase(&session);
}

std::vector<NotificationHub::QueuedBatch> NotificationHub::Deliver(SessionData& session) {
  std::vector<QueuedBatch> delivered;
  const uint64_t max_lsn = std::max(engine_.GetCommitPoint(), session.engine_state.GetDependencyLsn());
  const std::lock_guard lock(mutex_);
  Listener& listener = *listeners_.at(&session);
  while (!listener.queue.empty() && *listener.queue.front().batch->lsn <= max_lsn &&
         !session.client.IsOutputFull()) {
    QueuedBatch& queued = listener.queue.front();
    delivered.push_back(queued);
    const std::vector<Notification>& notifications = queued.batch->notifications;
    while (queued.next_index < notifications.size() && !session.client.IsOutputFull()) {
      const Notification& notification = notifications[queued.next_index++];
      if (std::ranges::binary_search(listener.channels, notification.channel))
        session.client.SendNotification(notification.sender_id, notification.channel, notification.payload);
    }
    if (queued.next_index == notifications.size()) DequeueLocked(listener);
  }
  if (listener.queue.empty()) {
    listener.drained_ns = io::GetMonotonicNs();
    listener.inherited_cap_bytes = 0;
  } else {
    ScheduleDeliveryLocked(listener);
  }
  return delivered;
}

void NotificationHub::Requeue(SessionData& session, const std::vector<QueuedBatch>& delivered) {
  if (!session.is_listening) return;
  const std::lock_guard lock(mutex_);
  Listener& listener = *listeners_.at(&session);
  for (auto queued = delivered.rbegin(); queued != delivered.rend(); ++queued) {
    if (!listener.queue.empty() && listener.queue.front().batch == queued->batch) DequeueLocked(listener);
    EnqueueLocked(listener, listener.queue.begin(), *queued);
  }
}

std::vector<NotificationHub::QueuedBatch> NotificationHub::GetQueue(const SessionData& session) {
  if (!session.is_listening) return {};
  const std::lock_guard lock(mutex_);
  const std::list<QueuedBatch>& queue = listeners_.at(&session)->queue;
  return {queue.begin(), queue.end()};
}

int64_t NotificationHub::GetQueueCapBytes(const SessionData& session) {
  if (!session.is_listening) return 0;
  const std::lock_guard lock(mutex_);
  const Listener& listener = *listeners_.at(&session);
  return listener.queue.empty() ? 0 : GetMaxCapBytesLocked(listener);
}

void NotificationHub::InheritQueueCap(SessionData& session, int64_t cap_bytes) {
  if (!session.is_listening || cap_bytes == 0) return;
  const std::lock_guard lock(mutex_);
  listeners_.at(&session)->inherited_cap_bytes = cap_bytes;
  if (cap_bytes > accountant_.GetMaxCapBytes(io::GetMonotonicNs()))
    accountant_.SetEarlierState(GetBacklogBytesLocked(),
                                std::max(cap_bytes, accountant_.GetEarlierStateCapBytes()));
}

const std::vector<Notification>& NotificationHub::GetNotifications(const Batch& batch) {
  return batch.notifications;
}

std::shared_ptr<const NotificationHub::Batch> NotificationHub::MakeDurableBatch(
    std::vector<Notification> notifications) {
  const auto batch = std::make_shared<Batch>(*this, std::move(notifications));
  batch->lsn = 0;
  return batch;
}

void NotificationHub::AddUndelivered(SessionData& session, std::vector<Notification> notifications) {
  if (!notifications.empty()) Requeue(session, {{MakeDurableBatch(std::move(notifications))}});
}

}  // namespace tusker::sql
