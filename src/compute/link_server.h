// Accepts gateway links, and tells them when held output can be released.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/units.h"
#include "compute/detached_sessions.h"
#include "compute/link_grants.h"
#include "compute/login_names.h"
#include "compute/scheduler.h"
#include "compute/transaction_gate.h"
#include "io/network.h"
#include "io/random.h"
#include "io/sync.h"
#include "rpc/server.h"
#include "sql/session/database.h"
#include "transaction/engine.h"
#include "transaction/outcome/session_marks.h"
#include "volume/volume.h"

namespace tusker::compute {

class Link;

struct LinkServerOptions {
  uint64_t database_id = 0;
  std::string cluster_key;
  int64_t commit_timeout_ns = 10 * kSecond;
  std::function<void()> on_activity;  // Optional. Runs on a worker for each batch of input.
  std::function<absl::Status(const control::StoreLoginVersion&)> store_login_version;  // Optional. Parks.
};

// Thread-safe. The arguments outlive it. Construct and destroy it outside the scheduler's workers.
class LinkServer final : private volume::VolumeListener {
 public:
  LinkServer(Scheduler& scheduler, sql::Database& database, buffer::BufferPool& pool, volume::Volume& volume,
             LinkServerOptions options);
  // Closes the links, and waits until their sessions have ended.
  ~LinkServer();

  // Returns the address, with the port that the system assigned if that was 0.
  absl::StatusOr<std::string> Listen(const std::string& address);
  void ReleaseIdleMemory();
  // See Link::SpillPausedStatementLocked.
  void SpillPausedStatement();

  // Parks. Holds new transactions until the open ones have ended, refuses new links, detaches the sessions,
  // and saves them in the volume. Once that is durable, the process may end. Otherwise it fails with
  // kAborted or kFailedPrecondition, and serves on with every session. It does not begin while
  // `is_unroutable` holds for a session's id.
  absl::Status HandOverSessions(absl::FunctionRef<bool(pgwire::SessionId)> is_unroutable,
                                absl::FunctionRef<int()> get_units);
  // Before Listen. Parks and may throw. Continues the sessions that an earlier compute has saved, and first
  // calls `reserve_units` with that compute's size if there are any.
  void LoadSessions(absl::FunctionRef<void(int units)> reserve_units);
  // Before Listen, after a compute of protocol version 2 or lower, which gives the gateways whole images. No
  // transaction starts until that many sessions with advisory locks or channels have been restored, or for a
  // few seconds.
  void AwaitLockHolders(int session_count);
  LoginNames& GetLoginNames() { return login_names_; }

  // For links.
  DetachedSessions& GetDetachedSessions() { return *detached_sessions_; }
  // Returns false if the wait for lock holders is over.
  bool AdmitLockHolder();
  // Takes the size of a pgwire::CopyOffer from the budget of the handover. Returns false if that is spent.
  bool TryChargeCopy(int64_t copy_bytes) { return copy_budget_bytes_.fetch_sub(copy_bytes) >= copy_bytes; }
  LinkGrants& GetGrants() { return grants_; }
  // Answers the control::StoreLoginVersion in `message`.
  void StoreLoginVersion(rpc::Channel& channel, const rpc::Message& message) const;
  Scheduler& GetScheduler() const { return scheduler_; }
  sql::Database& GetDatabase() const { return database_; }
  memory::Accountant& GetAccountant() const { return database_.GetAccountant(); }
  TransactionGate& GetTransactionGate() { return transaction_gate_; }
  // When the paused statement that now spills began to, or zero.
  std::atomic<int64_t>& GetSpillStartNs() { return spill_start_ns_; }
  // When a lease check last found any link's gateway alive.
  std::atomic<int64_t>& GetLastRenewalNs() { return last_renewal_ns_; }
  volume::Volume& GetVolume() const { return volume_; }
  uint64_t GetComputeId() const { return compute_id_; }
  uint64_t GetDatabaseId() const { return options_.database_id; }
  const std::string& GetClusterKey() const { return options_.cluster_key; }
  int64_t GetCommitTimeoutNs() const { return options_.commit_timeout_ns; }
  void NotifyActivity() const {
    if (options_.on_activity) options_.on_activity();
  }
  // Input windows above the initial credit come from one budget, because credit cannot be taken back from a
  // session that goes idle. Returns `requested_bytes`, or `held_bytes` if the budget is spent.
  size_t ExchangeExtraWindow(size_t held_bytes, size_t requested_bytes);
  // For `db cancel` and `db terminate`. Parks. Call it on the loop of HandOverSessions. Returns kAborted once
  // a handover detaches the sessions, because the next compute could load this one without the signal.
  absl::Status SignalSession(pgwire::SessionId id, bool terminates);
  void TerminateSessionsAfter(int64_t delay_ns, std::vector<uint32_t> session_ids);
  void RemoveLink(Link& link);

 private:
  class Participant;

  // Returns the sessions that hold a lock for which another one waits, and recalls their input from the
  // gateways.
  absl::flat_hash_set<pgwire::SessionId> RecallAwaitedSessions();

  void OnCommitPoint(page::Lsn commit_point) override;
  void OnQuorumState(volume::QuorumState state) override;
  void OnReadLease() override { OnCommitPoint(kEveryLsn); }

  void AddLink(std::unique_ptr<io::Stream> stream, std::shared_ptr<LinkGrant> grant);
  // See LinkGrants::LinkCloser. It prefers a link without sessions, and then the newest.
  std::shared_ptr<LinkGrant> CloseLinkOfUser(const std::string& user_name);
  // Parks, and releases `lock` meanwhile.
  absl::Status WaitForIdleSessions(std::unique_lock<std::mutex>& lock);
  // May park. Fails unless a successor has the memory to load the sessions.
  absl::Status CheckSessionsFit(size_t max_record_bytes, int64_t cursor_bytes = 0);
  void SetPausedLocked(bool is_paused);

  static constexpr page::Lsn kEveryLsn = UINT64_MAX;

  Scheduler& scheduler_;
  sql::Database& database_;
  buffer::BufferPool& pool_;
  volume::Volume& volume_;
  const LinkServerOptions options_;
  const uint64_t compute_id_ =
      database_.GetEngine().GetSessionMarks().BeginCompute(io::GetSystemRandom().GenerateUint64());
  LinkGrants grants_{options_.database_id, options_.cluster_key,
                     std::bind_front(&LinkServer::CloseLinkOfUser, this)};
  TransactionGate transaction_gate_{database_.GetAccountant()};
  std::atomic<int64_t> extra_window_bytes_{0};
  std::atomic<int64_t> spill_start_ns_{0};
  std::atomic<int64_t> last_renewal_ns_{0};
  std::atomic<int64_t> copy_budget_bytes_{0};
  std::optional<DetachedSessions> detached_sessions_;
  LoginNames login_names_{database_, detached_sessions_};

  // Used only on the first worker.
  std::unique_ptr<io::Listener> listener_;  // Its handler owns the PreambleReader.
  io::FiberGroup delayed_links_;
  const std::shared_ptr<bool> is_serving_ = std::make_shared<bool>(true);

  std::mutex mutex_;
  io::ConditionVariable link_removed_;
  std::vector<std::shared_ptr<Link>> links_;  // Guarded by mutex_.
  // Of the last handover that CheckSessionsFit has refused. Used only by the one in progress.
  int64_t refused_state_bytes_ = INT64_MAX;
  size_t refused_record_bytes_ = 0;
  int failed_pause_count_ = 0;         // Guarded by mutex_.
  bool is_paused_ = false;             // Guarded by mutex_.
  bool refuses_links_ = false;         // Guarded by mutex_.
  bool is_handing_over_ = false;       // Guarded by mutex_.
  int awaited_lock_holder_count_ = 0;  // Guarded by mutex_.
};

}  // namespace tusker::compute
