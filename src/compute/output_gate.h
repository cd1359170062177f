// The rule that keeps what is not durable, or no longer current, from reaching a client.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"
#include "volume/volume.h"

namespace tusker::compute {

// One batch of a session's output, while it waits to be sent. Header-only, so that the simulator can use it
// without linking SQL. Never parks.
class OutputGate {
 public:
  enum class Decision : uint8_t {
    kRelease,
    kHold,     // Ask again after VolumeListener::OnCommitPoint or OnReadLease, and periodically.
    kDiscard,  // Send MakeTimeoutError instead.
  };

  // Call it after producing output, with the session's dependency LSN as it is then. `has_commit` says that
  // the output reports a commit whose record the session has appended.
  void AddRequirements(page::Lsn dependency_lsn, bool needs_read_lease, bool has_commit) {
    dependency_lsn_ = std::max(dependency_lsn_, dependency_lsn);
    needs_read_lease_ |= needs_read_lease;
    has_commit_ |= has_commit;
  }

  // The output answers a login. A replaced writer does not know the passwords and roles of its successor.
  void AddLogin() { is_login_ = discard_ends_session_ = needs_read_lease_ = true; }

  // Whether discarding the output ends its session. It then waits kSessionEndGraceNs longer for storage.
  void SetDiscardEndsSession(bool ends_session) { discard_ends_session_ = ends_session; }

  void AddRequirements(const OutputGate& other) {
    is_login_ |= other.is_login_;
    discard_ends_session_ |= other.discard_ends_session_;
    AddRequirements(other.dependency_lsn_, other.needs_read_lease_, other.has_commit_);
  }

  // Starts the flush and the lease renewal that the output needs. The volume may call its listeners from
  // here.
  void RequestRelease(volume::Volume& volume) const {
    if (volume.GetCommitPoint() < dependency_lsn_) volume.RequestFlush(dependency_lsn_);
    if (needs_read_lease_ && !volume.HasReadLease()) volume.RequestReadLease();
  }

  // commit_timeout counts from the first call that does not release, and again whenever the commit point has
  // come closer: storage that is only busy has its quorum. A lease can lapse while output waits for the
  // commit point, so call Volume::RequestReadLease after each retry that holds.
  Decision Decide(volume::Volume& volume, int64_t commit_timeout_ns) {
    const page::Lsn commit_point = volume.GetCommitPoint();
    const bool is_durable = commit_point >= dependency_lsn_;
    if (is_durable && (!needs_read_lease_ || volume.HasReadLease())) return Decision::kRelease;
    const int64_t now_ns = io::GetMonotonicNs();
    const page::Lsn previous_commit_point = std::exchange(last_commit_point_, commit_point);
    if (deadline_ns_ == 0 ||
        (previous_commit_point < dependency_lsn_ && commit_point > previous_commit_point)) {
      deadline_ns_ = now_ns + commit_timeout_ns;
    } else if (now_ns - last_decision_ns_ > kMaxRetryIntervalNs) {
      // The process was paused, so the storage nodes have had no chance to answer.
      deadline_ns_ += now_ns - last_decision_ns_ - kMaxRetryIntervalNs;
    }
    last_decision_ns_ = now_ns;
    if (discard_ends_session_)
      return now_ns >= deadline_ns_ + kSessionEndGraceNs ? Decision::kDiscard : Decision::kHold;
    const volume::QuorumState state = volume.GetQuorumState();
    if (!is_durable && state == volume::QuorumState::kLost) return Decision::kDiscard;
    // The volume's own timeout expires slightly later. Until it has, it would accept the client's next write,
    // which must be refused at once.
    const int64_t grace_ns = state == volume::QuorumState::kStalled ? kStallGraceNs : 0;
    return now_ns >= deadline_ns_ + grace_ns ? Decision::kDiscard : Decision::kHold;
  }

  page::Lsn GetDependencyLsn() const { return dependency_lsn_; }
  bool HasCommit() const { return has_commit_; }
  bool NeedsReadLease() const { return needs_read_lease_; }

  bool IsLogin() const { return is_login_; }

  Error MakeTimeoutError() const {
    if (is_login_) {
      return {sqlstate::kCannotConnectNow, "the login cannot be confirmed: too few storage nodes answered"};
    }
    if (has_commit_) {
      return Error(sqlstate::kTransactionResolutionUnknown,
                   "the outcome of the commit is unknown: 4 of 6 storage nodes did not confirm it within "
                   "commit_timeout")
          .WithHint("pg_xact_status() reports the outcome once the storage nodes are back.");
    }
    return {sqlstate::kSystemError,
            "the result was discarded and nothing was saved: too few storage nodes answered within "
            "commit_timeout"};
  }

 private:
  static constexpr int64_t kMaxRetryIntervalNs = 500 * kMillisecond;
  static constexpr int64_t kStallGraceNs = 500 * kMillisecond;
  // As long as a request waits for the next compute after a crash.
  static constexpr int64_t kSessionEndGraceNs = 15 * kSecond;

  page::Lsn dependency_lsn_ = 0;
  page::Lsn last_commit_point_ = 0;
  int64_t deadline_ns_ = 0;
  int64_t last_decision_ns_ = 0;
  bool needs_read_lease_ = false;
  bool has_commit_ = false;
  bool is_login_ = false;
  bool discard_ends_session_ = false;
};

}  // namespace tusker::compute
