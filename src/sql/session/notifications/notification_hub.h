// Carries the notifications of committed transactions to the sessions that listen.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/codec.h"
#include "io/event_loop.h"
#include "io/sync.h"
#include "memory/accountant.h"

namespace tusker::transaction {
class Engine;
}  // namespace tusker::transaction

namespace tusker::sql {

struct SessionData;

struct Notification {
  uint32_t sender_id = 0;
  std::string channel;
  std::string payload;
  TUSKER_FIELDS(sender_id, channel, payload)

  int64_t EstimateMemoryBytes() const {
    return static_cast<int64_t>(2 * sizeof(Notification) + channel.size() + payload.size());
  }
};

// Thread-safe. A session that does not listen has no state here. The lock order is this object's mutex, and
// then those of SessionData::Terminate and of the client.
class NotificationHub {
 public:
  struct Batch;
  // The part of one transaction's notifications that a listener has not been sent.
  struct QueuedBatch {
    std::shared_ptr<const Batch> batch;
    size_t next_index = 0;
  };

  NotificationHub(transaction::Engine& engine, memory::Accountant& accountant, io::EventLoop& loop);
  ~NotificationHub();

  // Calls `commit`, which returns the LSN that must be durable before the notifications are sent. Listeners
  // get batches in the order of the calls, so never before that of a transaction whose commit the sender has
  // seen.
  void Publish(std::vector<Notification> notifications, absl::FunctionRef<uint64_t()> commit);

  // The remaining methods are called by the session itself.

  std::vector<std::string> GetChannels(const SessionData& session);
  // `channels` is sorted. An empty list also drops what is queued for the session.
  void SetChannels(SessionData& session, std::vector<std::string> channels);
  // Sends the notifications that are durable once the session's output is, as far as the client has room.
  // Returns the queue's previous state from which it has sent, for Requeue.
  std::vector<QueuedBatch> Deliver(SessionData& session);
  // After the output of Deliver has been discarded.
  void Requeue(SessionData& session, const std::vector<QueuedBatch>& delivered);

  // For moving a session to another compute.
  std::vector<QueuedBatch> GetQueue(const SessionData& session);
  // The cap from which the limit of the session's queue derives, or zero if that is empty.
  int64_t GetQueueCapBytes(const SessionData& session);
  // After Requeue, with the earlier compute's result of GetQueueCapBytes.
  void InheritQueueCap(SessionData& session, int64_t cap_bytes);
  static const std::vector<Notification>& GetNotifications(const Batch& batch);
  // Of a commit of an earlier compute. For Requeue.
  std::shared_ptr<const Batch> MakeDurableBatch(std::vector<Notification> notifications);
  void AddUndelivered(SessionData& session, std::vector<Notification> notifications);

 private:
  struct Listener {
    SessionData& session;
    std::vector<std::string> channels;
    std::list<QueuedBatch> queue;
    int64_t backlog_bytes = 0;
    // When it last had nothing to receive, outside a transaction. It keeps the highest maximum since then.
    int64_t drained_ns = 0;
    int64_t inherited_cap_bytes = 0;  // That maximum's cap on an earlier compute, until it is drained here.
  };

  void DispatchLocked();
  void EnqueueLocked(Listener& listener, std::list<QueuedBatch>::iterator position, QueuedBatch queued);
  void DequeueLocked(Listener& listener);
  void ScheduleDeliveryLocked(Listener& listener);
  void SubscribeLocked(Listener& listener, std::vector<std::string> channels);
  void LimitBacklogLocked();
  int64_t GetBacklogBytesLocked() const;
  int64_t GetMaxCapBytesLocked(const Listener& listener) const;
  void WakeListenersWhenDurable();

  transaction::Engine& engine_;
  memory::Accountant& accountant_;
  io::EventLoop& loop_;
  std::atomic<int64_t> batch_bytes_{0};

  std::mutex mutex_;                 // Guards the members from here to is_polling_.
  memory::Reservation reservation_;  // For listeners, subscriptions and queue entries.
  absl::flat_hash_map<const SessionData*, std::unique_ptr<Listener>> listeners_;
  absl::flat_hash_map<std::string, absl::flat_hash_set<Listener*>> subscribers_;  // By channel.
  std::list<std::shared_ptr<Batch>> committing_;
  uint64_t dispatched_lsn_ = 0;
  int64_t queue_entry_count_ = 0;
  absl::flat_hash_set<Listener*> awaiting_durability_;
  bool is_polling_ = false;

  io::FiberGroup poller_;
};

}  // namespace tusker::sql
