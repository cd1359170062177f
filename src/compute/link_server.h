// Accepts gateway links, and tells them when held output can be released.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/units.h"
#include "compute/link_grants.h"
#include "compute/scheduler.h"
#include "compute/transaction_gate.h"
#include "io/network.h"
#include "io/sync.h"
#include "sql/session/database.h"
#include "volume/volume.h"

namespace tusker::compute {

class Link;

struct LinkServerOptions {
  uint64_t database_id = 0;
  std::string cluster_key;
  int64_t commit_timeout_ns = 10 * kSecond;
  std::function<void()> on_activity;  // Optional. Runs on a worker for each batch of input.
};

// Thread-safe. The arguments outlive it. Construct and destroy it outside the scheduler's workers.
class LinkServer final : private volume::VolumeListener {
 public:
  LinkServer(Scheduler& scheduler, sql::Database& database, volume::Volume& volume,
             LinkServerOptions options);
  // Closes the links, and waits until their sessions have ended.
  ~LinkServer();

  // Returns the address, with the port that the system assigned if that was 0.
  absl::StatusOr<std::string> Listen(const std::string& address);
  void ReleaseIdleMemory();

  // Parks. Holds new transactions until the open ones have ended, stops listening, gives the sessions to the
  // gateways, and returns how many hold advisory locks. Fails with kAborted, and serves on, if one stays
  // open.
  absl::StatusOr<int> HandOverSessions();
  // Before Listen. No transaction starts until that many sessions with advisory locks have been restored, or
  // for a few seconds.
  void AwaitLockHolders(int session_count);

  // For links.
  void CountLockHolder() { ++lock_holder_count_; }
  // Returns false if the wait for lock holders is over.
  bool AdmitLockHolder();
  LinkGrants& GetGrants() { return grants_; }
  Scheduler& GetScheduler() const { return scheduler_; }
  sql::Database& GetDatabase() const { return database_; }
  memory::Accountant& GetAccountant() const { return database_.GetAccountant(); }
  TransactionGate& GetTransactionGate() { return transaction_gate_; }
  volume::Volume& GetVolume() const { return volume_; }
  uint64_t GetDatabaseId() const { return options_.database_id; }
  const std::string& GetClusterKey() const { return options_.cluster_key; }
  int64_t GetCommitTimeoutNs() const { return options_.commit_timeout_ns; }
  void NotifyActivity() const {
    if (options_.on_activity) options_.on_activity();
  }
  // Input windows above the initial credit come from one budget, because credit cannot be taken back from a
  // session that goes idle. Returns `requested_bytes`, or `held_bytes` if the budget is spent.
  size_t ExchangeExtraWindow(size_t held_bytes, size_t requested_bytes);
  void TerminateSessionsAfter(int64_t delay_ns, std::vector<uint32_t> session_ids);
  void RemoveLink(Link& link);

 private:
  void OnCommitPoint(page::Lsn commit_point) override;
  void OnQuorumState(volume::QuorumState /*state*/) override { OnCommitPoint(kEveryLsn); }
  void OnReadLease() override { OnCommitPoint(kEveryLsn); }

  void AddLink(std::unique_ptr<io::Stream> stream, std::shared_ptr<LinkGrant> grant);
  void SetPausedLocked(bool is_paused);

  static constexpr page::Lsn kEveryLsn = UINT64_MAX;

  Scheduler& scheduler_;
  sql::Database& database_;
  volume::Volume& volume_;
  const LinkServerOptions options_;
  LinkGrants grants_{options_.database_id, options_.cluster_key};
  TransactionGate transaction_gate_{database_.GetAccountant()};
  std::atomic<int64_t> extra_window_bytes_{0};
  std::atomic<int> lock_holder_count_{0};

  // Used only on the first worker.
  std::unique_ptr<io::Listener> listener_;  // Its handler owns the PreambleReader.
  const std::shared_ptr<bool> is_serving_ = std::make_shared<bool>(true);

  std::mutex mutex_;
  io::ConditionVariable link_removed_;
  std::vector<std::shared_ptr<Link>> links_;  // Guarded by mutex_.
  int failed_pause_count_ = 0;                // Guarded by mutex_.
  bool is_paused_ = false;                    // Guarded by mutex_.
  int awaited_lock_holder_count_ = 0;         // Guarded by mutex_.
};

}  // namespace tusker::compute
