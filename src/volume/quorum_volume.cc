#include "volume/quorum_volume.h"

#include <deque>
#include <mutex>

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"
#include "volume/pacing/lag_limiter.h"
#include "volume/read/read_dispatcher.h"
#include "volume/replicator.h"
#include "volume/slice_recovery.h"
#include "volume/slow_commit_log.h"

namespace tusker::volume {
namespace {

// While the accountant has no memory to spare, the log buffer is limited to this many chunks.
constexpr int64_t kInterruptionCheckIntervalNs = 50 * kMillisecond;
constexpr int64_t kChunksWhenMemoryIsShort = 8;
// This many chunks of unsent log leave at once, however many batches are in flight.
constexpr int64_t kChunksPerFullBatch = 2;
// The CPU time of sending a batch to six nodes and receiving their acknowledgements.
constexpr double kBatchCpuNs = 120 * kMicrosecond;
constexpr double kBatchCpuShare = 0.1;
// Bulk writers that are alone keep the send window full with this many times its size.
constexpr int64_t kBulkWindowFactor = 2;

std::string_view GetWaitReasonName(storage::LogWaitReason reason) {
  constexpr std::string_view kNames[] = {"none",          "gap",         "journal_queue",
                                         "journal_space", "redo_memory", "rate_limit"};
  const auto index = static_cast<size_t>(reason);
  return index < std::size(kNames) ? kNames[index] : "unknown";
}

// The thread-safe side of an open volume. Workers append and set flags; the volume's loop does the rest.
class OpenVolume final : public QuorumVolume, private Replicator::Observer {
 public:
  OpenVolume(const io::Environment& environment, memory::Accountant& accountant, QuorumVolumeOptions options,
             const Opening& opening)
      : environment_(environment),
        accountant_(accountant),
        loop_(environment.loop),
        clock_(environment.GetClock()),
        options_(std::move(options)),
        limit_bytes_(options_.log_buffer_limit_bytes),
        full_batch_shift_(std::bit_width<uint64_t>(kChunksPerFullBatch * options_.log_chunk_bytes) - 1),
        buffer_(accountant, options_.log_chunk_bytes, SetAppendedLsn(opening.log.end_lsn)),
        replicator_(environment, options_, opening, buffer_, *this),
        reader_(environment, options_, replicator_.GetStream().epoch, opening.identity.lineage_id,
                commit_point_) {
    allows_images_ = opening.redo_version >= page::kImageRedoVersion;
  }

  // Returns false if the marker has not committed by the deadline.
  bool CommitMarker(int64_t deadline_ns) {
    opening_lsn_ = replicator_.Start();
    released_lsn_ = opening_lsn_;
    return WaitForCommitPoint(opening_lsn_, deadline_ns);
  }

  void Close() override {
    lifetime_.End();
    publisher_.reset();
    OnQuorumState(QuorumState::kFenced, false);
    compressor_.Close();
    replicator_.Close();
    reader_.FinishClose();
  }

  void ChangeMembers(std::vector<storage::Member> members) override {
    Post([this, members = std::move(members)] { replicator_.ChangeMembers(members); });
  }

  void PublishAddress(std::string address) override {
    Post([this, address = std::move(address)] { replicator_.PublishAddress(address); });
  }

  absl::StatusOr<std::string> ListenForReplicas(const std::string& address,
                                                LogPublisher::MessageHandler on_message) override {
    if (publisher_ == nullptr)
      publisher_ = std::make_unique<LogPublisher>(
          environment_, options_, accountant_, [this] { return GetLogPosition(); },
          std::bind_front(&OpenVolume::LimitRedoVersion, this));
    return publisher_->Listen(address, std::move(on_message));
  }

  LogPosition GetLogPosition() const override {
    LogPosition position = replicator_.GetLogPosition();
    position.slices = reader_.GetSliceRouting();
    return position;
  }

  bool HasLogSpace() const override {
    int64_t limit_bytes = limit_bytes_.load(std::memory_order_relaxed);
    if (buffer_.IsMemoryShort())
      limit_bytes = std::min(limit_bytes, kChunksWhenMemoryIsShort * options_.log_chunk_bytes);
    const Lsn commit_point = GetCommitPoint();
    return GetQuorumState() < QuorumState::kLost &&
           static_cast<int64_t>(GetAppendedLsn() - commit_point) < limit_bytes;
  }

  void WaitForLogSpace() override {
    while (!HasLogSpace()) {
      CountRarePath("log_buffer_full");
      RequestFlush(GetAppendedLsn());
      // A refused write is a reason to look for the missing nodes now.
      if (GetQuorumState() == QuorumState::kLost) ArmLazyFlush();
      io::InterruptionScope::CheckInterruption();
      const int64_t deadline_ns = io::InterruptionScope::IsInterruptible()
                                      ? clock_.GetMonotonicNs() + kInterruptionCheckIntervalNs
                                      : io::kNoDeadline;
      std::unique_lock lock(wait_mutex_);
      ThrowIfUnwritable(GetQuorumState());
      if (!HasLogSpace()) commit_point_changed_.WaitUntil(lock, deadline_ns);
    }
  }

  Lsn Append(std::string_view redo) override {
    TUSKER_CHECK(!redo.empty() && redo.size() <= kMaxRedoBytes);
    const Lsn end_lsn = buffer_.Append(storage::EntryKind::kRedo, redo);
    if (end_lsn >> full_batch_shift_ !=
        (end_lsn - storage::kEntryHeaderBytes - redo.size()) >> full_batch_shift_) {
      Post([this] { ReleaseBatch(); });
    }
    ArmLazyFlush();
    return end_lsn;
  }

  std::optional<Lsn> TryAppendWithImages(std::string_view redo) override {
    const std::lock_guard lock(image_mutex_);
    if (!AllowsImages()) return std::nullopt;
    return last_image_lsn_ = Append(redo);
  }

  void RequestFlush(Lsn lsn) override {
    if (lsn <= released_lsn_.load(std::memory_order_relaxed) || !RaiseFlag(is_flush_requested_)) return;
    Post([this, now_ns = clock_.GetMonotonicNs()] {
      if (is_flush_requested_.load()) flush_request_ns_ = std::min(flush_request_ns_, now_ns);
      ReleaseBatchIfAllowed();
    });
  }

  bool WaitForCommitPoint(Lsn lsn, int64_t deadline_ns) override {
    if (GetCommitPoint() >= lsn) return true;
    RequestFlush(lsn);
    std::unique_lock lock(wait_mutex_);
    while (GetCommitPoint() < lsn && GetQuorumState() != QuorumState::kFenced &&
           commit_point_changed_.WaitUntil(lock, deadline_ns)) {
    }
    return GetCommitPoint() >= lsn;
  }

  bool HasReadLease() override {
    const int64_t remaining_ns = lease_expiry_ns_.load(std::memory_order_acquire) - clock_.GetMonotonicNs();
    if (remaining_ns > 0 && remaining_ns < options_.lease_ns / 2) RequestReadLease();
    return remaining_ns > 0;
  }

  void RequestReadLease() override {
    if (!is_lease_requested_.exchange(true)) Post([this] { replicator_.RenewLease(); });
  }

  bool WaitForReadLease(int64_t deadline_ns) override {
    if (HasReadLease()) return true;
    std::unique_lock lock(wait_mutex_);
    while (!HasReadLease()) {
      RequestReadLease();
      if (GetQuorumState() == QuorumState::kFenced || !lease_renewed_.WaitUntil(lock, deadline_ns))
        return false;
    }
    return true;
  }

  void ReadPage(page::PageId page_id, Lsn min_lsn, ReadCallback callback) override {
    reader_.ReadPage(page_id, min_lsn, std::move(callback));
  }

  void ReadPagesInBulk(std::vector<PageRead> reads) override { reader_.ReadPagesInBulk(std::move(reads)); }
  int64_t GetBulkWindowPageCount() const override { return reader_.GetBulkWindowPageCount(); }

  void SetLogBufferLimit(int64_t limit_bytes) override {
    TUSKER_CHECK(limit_bytes > 0);
    if (limit_bytes_.exchange(limit_bytes) == limit_bytes) return;
    Notify(commit_point_changed_);
    Post([this] { replicator_.SetBufferLimit(limit_bytes_.load()); });
  }

  void SetCpuLimit(double cores) override {
    batch_interval_ns_ = std::clamp(static_cast<int64_t>(kBatchCpuNs / (kBatchCpuShare * cores)),
                                    options_.min_batch_interval_ns, options_.max_batch_interval_ns);
  }

  BulkPacer* GetBulkPacer() override { return &bulk_pacer_; }
  const SlowCommitLog* GetSlowCommitLog() const override { return &slow_commits_; }

  void AddListener(VolumeListener* listener) override {
    const std::lock_guard lock(listener_mutex_);
    listeners_.push_back(listener);
  }

  void RemoveListener(VolumeListener* listener) override {
    const std::lock_guard lock(listener_mutex_);
    std::erase(listeners_, listener);
  }

 private:
  struct Batch {
    Lsn end_lsn;
    int64_t request_ns;  // Of its first flush request.
    int64_t release_ns;
  };
  // The totals at the start of the LagLimiter's current interval.
  struct LagSample {
    int64_t time_ns = 0;
    int64_t bulk_bytes = 0;
    Lsn commit_point = 0;
  };

  std::atomic<Lsn>& SetAppendedLsn(Lsn lsn) {
    appended_lsn_ = lsn;
    return appended_lsn_;
  }

  // Returns true for the one caller that raises it. The loop lowers such a flag before it calls
  // SynchronizeEndLsn, so an entry is either seen by the loop or followed by a new request.
  static bool RaiseFlag(std::atomic<bool>& flag) {
    return !flag.load(std::memory_order_relaxed) && !flag.exchange(true);
  }

  template <typename Callback>
  void Post(Callback callback) {
    loop_.Post(lifetime_.Guard(std::move(callback)));
  }

  void Notify(io::ConditionVariable& condition) {
    const std::lock_guard lock(wait_mutex_);
    condition.NotifyAll();
  }

  // A request that has to wait stays raised. A commit or the timer releases it later.
  void ReleaseBatchIfAllowed() {
    if (!is_flush_requested_.load() || std::ssize(batches_) >= options_.max_batches_in_flight) return;
    if (batches_.empty() || clock_.GetMonotonicNs() >= next_batch_time_ns_) return ReleaseBatch();
    if (batch_timer_.sequence != 0) return;
    batch_timer_ = loop_.RunAt(next_batch_time_ns_, lifetime_.Guard([this] { ReleaseBatch(); }));
  }

  void ReleaseBatch() {
    loop_.CancelTimer(std::exchange(batch_timer_, {}));
    is_flush_requested_.store(false);
    const int64_t now_ns = clock_.GetMonotonicNs();
    const int64_t request_ns = std::min(std::exchange(flush_request_ns_, io::kNoDeadline), now_ns);
    const Lsn end_lsn = buffer_.SynchronizeEndLsn();
    if (end_lsn <= released_lsn_.load(std::memory_order_relaxed)) return;
    released_lsn_.store(end_lsn, std::memory_order_relaxed);
    const bool is_alone = batches_.empty();
    if (end_lsn > GetCommitPoint()) batches_.push_back({end_lsn, request_ns, now_ns});
    next_batch_time_ns_ = now_ns + batch_interval_ns_.load(std::memory_order_relaxed);
    compressor_.SubmitBatch(end_lsn, is_alone);
  }

  // See LogPublisher::RedoVersionLimiter. The limit lasts, because a replica that reconnects fetches the log
  // of the meantime from the storage nodes.
  bool LimitRedoVersion(uint32_t redo_version) {
    if (redo_version >= page::kImageRedoVersion) return true;
    const std::lock_guard lock(image_mutex_);
    allows_images_ = false;
    return last_image_lsn_ <= GetCommitPoint();
  }

  void ArmLazyFlush() {
    if (RaiseFlag(is_lazy_flush_armed_)) Post([this] { ScheduleLazyFlush(); });
  }

  // Sends the log that has waited a whole interval for a flush request. Stops after an interval without
  // appends.
  void ScheduleLazyFlush() {
    replicator_.RecordActivity();
    lazy_flush_due_ns_ = clock_.GetMonotonicNs() + options_.lazy_flush_ns;
    loop_.RunAt(lazy_flush_due_ns_, lifetime_.Guard([this, end_lsn = GetAppendedLsn()] {
      DetectPause(clock_.GetMonotonicNs());
      lazy_flush_due_ns_ = io::kNoDeadline;
      RequestFlush(end_lsn);
      if (GetAppendedLsn() != end_lsn) return ScheduleLazyFlush();
      is_lazy_flush_armed_.store(false);
      if (buffer_.SynchronizeEndLsn() != end_lsn) ArmLazyFlush();
    }));
  }

  void OnLogCommitted(Lsn start_lsn, Lsn end_lsn) override {
    if (publisher_ == nullptr || !publisher_->HasSubscribers()) return;
    for (Lsn lsn = start_lsn; lsn < end_lsn;) {
      const std::string_view frame = buffer_.GetFrame(lsn, end_lsn);
      publisher_->PublishFrame(std::exchange(lsn, lsn + frame.size()), frame);
    }
  }

  // An overdue timer shows that this thread has not run.
  void DetectPause(int64_t now_ns) {
    if (now_ns - options_.lazy_flush_ns < lazy_flush_due_ns_) return;
    pause_start_ns_ = lazy_flush_due_ns_;
    pause_end_ns_ = now_ns;
  }

  void RecordSlowCommit(const Batch& batch, const NodeLink& last_link, int64_t now_ns) {
    DetectPause(now_ns);
    const storage::NodeLoad& load = last_link.GetSession().load;
    slow_commits_.Add({.end_time_us = clock_.GetWallTimeUs(),
                       .total_ns = now_ns - batch.request_ns,
                       .send_wait_ns = batch.release_ns - batch.request_ns,
                       .compute_pause_ns = pause_end_ns_ - std::max(pause_start_ns_, batch.release_ns),
                       .node_name = last_link.GetMember().name,
                       .node_wait_ns = load.wait_ns,
                       .node_wait_reason = GetWaitReasonName(load.wait_reason),
                       .journal_write_ns = load.journal_write_ns,
                       .log_bytes = static_cast<int64_t>(GetAppendedLsn() - GetCommitPoint()),
                       .bulk_bytes = bulk_pacer_.GetUncommittedBytes()});
  }

  void UpdateLagLimit(int64_t now_ns) {
    if (now_ns - lag_sample_.time_ns < LagLimiter::kIntervalNs) return;
    const LagSample start =
        std::exchange(lag_sample_, {now_ns, bulk_pacer_.GetPacedBytes(), GetCommitPoint()});
    // After an idle period, the averages would say nothing about what the copies can take.
    const bool was_idle = now_ns - start.time_ns > 2 * LagLimiter::kIntervalNs;
    bulk_pacer_.SetMaxBytesPerSecond(lag_limiter_.Update(
        {.duration_ns = now_ns - start.time_ns,
         .bulk_bytes = was_idle ? 0 : lag_sample_.bulk_bytes - start.bulk_bytes,
         .committed_bytes = static_cast<int64_t>(lag_sample_.commit_point - start.commit_point),
         .lagging_copy_bytes = replicator_.MeasureLaggingCopies()}));
  }

  void OnCommitPoint(Lsn commit_point, const NodeLink& last_link) override {
    const int64_t now_ns = clock_.GetMonotonicNs();
    // The oldest of the batches that commit together is the slowest.
    const bool has_batch = !batches_.empty() && batches_.front().end_lsn <= commit_point;
    const int64_t latency_ns = has_batch ? now_ns - batches_.front().request_ns : 0;
    if (latency_ns >= SlowCommitLog::kMinDurationNs) RecordSlowCommit(batches_.front(), last_link, now_ns);
    commit_point_.store(commit_point, std::memory_order_release);
    {
      const std::lock_guard lock(listener_mutex_);
      for (VolumeListener* listener : listeners_) listener->OnCommitPoint(commit_point);
    }
    Notify(commit_point_changed_);
    while (!batches_.empty() && batches_.front().end_lsn <= commit_point) batches_.pop_front();
    ReleaseBatchIfAllowed();
    if (has_batch) bulk_pacer_.RecordBatch(now_ns, latency_ns, replicator_.GetStorageLoad());
    if (has_batch) reader_.RecordCommitLatency(latency_ns);
    UpdateLagLimit(now_ns);
  }

  void OnQuorumState(QuorumState state) override { OnQuorumState(state, true); }

  void OnQuorumState(QuorumState state, bool notifies_listeners) {
    if (state == QuorumState::kFenced) lease_expiry_ns_ = 0;
    quorum_state_.store(state, std::memory_order_release);
    Notify(commit_point_changed_);
    Notify(lease_renewed_);
    if (notifies_listeners) {
      const std::lock_guard lock(listener_mutex_);
      for (VolumeListener* listener : listeners_) listener->OnQuorumState(state);
    }
    if (state == QuorumState::kFenced) reader_.StartClose();
  }

  void OnLease(int64_t expiry_ns, bool is_renewal_complete) override {
    // Every worker reads this line for each statement, so appends extend the lease only in steps.
    if (is_renewal_complete ||
        expiry_ns - lease_expiry_ns_.load(std::memory_order_relaxed) > options_.lease_ns / 16) {
      lease_expiry_ns_.store(expiry_ns, std::memory_order_release);
    }
    if (!is_renewal_complete) return;
    is_lease_requested_.exchange(false);
    Notify(lease_renewed_);
    const std::lock_guard lock(listener_mutex_);
    for (VolumeListener* listener : listeners_) listener->OnReadLease();
  }

  void OnSliceMap(const storage::SliceMap& map) override { reader_.SetSliceMap(map); }

  void OnLinkChange() override {
    reader_.SetCommitLinks({replicator_.GetLinks().begin(), replicator_.GetLinks().end()});
  }

  const io::Environment environment_;
  memory::Accountant& accountant_;

  // Rarely written.
  alignas(64) io::EventLoop& loop_;
  io::Clock& clock_;
  const QuorumVolumeOptions options_;
  std::atomic<int64_t> limit_bytes_;
  std::atomic<int64_t> batch_interval_ns_{options_.max_batch_interval_ns};
  const int full_batch_shift_;
  std::atomic<int64_t> lease_expiry_ns_{0};
  std::atomic<bool> is_lease_requested_{false};
  std::atomic<bool> is_lazy_flush_armed_{false};

  alignas(64) std::atomic<Lsn> released_lsn_{0};
  std::atomic<bool> is_flush_requested_{false};

  LogBuffer buffer_;
  Replicator replicator_;
  FrameCompressor compressor_{environment_, options_, accountant_, buffer_, replicator_};
  ReadDispatcher reader_;
  std::unique_ptr<LogPublisher> publisher_;     // Null until a replica asks for the log.
  std::deque<Batch> batches_;                   // Those in flight.
  int64_t flush_request_ns_ = io::kNoDeadline;  // Of the request that no batch has served yet.
  int64_t next_batch_time_ns_ = 0;
  io::TimerId batch_timer_;
  int64_t lazy_flush_due_ns_ = io::kNoDeadline;
  int64_t pause_start_ns_ = 0;  // See DetectPause.
  int64_t pause_end_ns_ = 0;

  BulkPacer bulk_pacer_{*this, options_.bulk_pacing, options_.send_window_bytes* kBulkWindowFactor};
  LagLimiter lag_limiter_{options_.min_catch_up_bulk_bytes_per_second};
  LagSample lag_sample_;
  SlowCommitLog slow_commits_;

  std::mutex image_mutex_;  // Guards `last_image_lsn_`, and changes of `allows_images_`.
  Lsn last_image_lsn_ = 0;

  std::mutex wait_mutex_;
  io::ConditionVariable commit_point_changed_;
  io::ConditionVariable lease_renewed_;
  std::mutex listener_mutex_;
  std::vector<VolumeListener*> listeners_;
  Lifetime lifetime_;
};

absl::StatusOr<std::unique_ptr<QuorumVolume>> OpenInMode(const io::Environment& environment,
                                                         memory::Accountant& accountant,
                                                         const QuorumVolumeOptions& options, OpeningMode mode,
                                                         int64_t deadline_ns) {
  if (absl::Status status = storage::ValidateMembers(options.members); !status.ok()) return status;
  const auto report_wait = [&](const std::string& status) {
    if (environment.GetClock().GetMonotonicNs() >= deadline_ns) return absl::DeadlineExceededError(status);
    LogInfo("{}", status);
    if (options.on_opening_status) options.on_opening_status(status);
    return absl::OkStatus();
  };
  // The only holder of the chosen log may die before the others have copied it. A new opening then chooses
  // again, and the copying that is under way goes on.
  for (int64_t timeout_ns = options.node_timeout_ns;;
       timeout_ns = std::min(2 * timeout_ns, 8 * options.node_timeout_ns)) {
    const absl::StatusOr<Opening> opening = FenceAndChooseLog(environment, options, mode, deadline_ns);
    if (!opening.ok()) return opening.status();
    if (const absl::Status refusal = PrepareSliceRecovery(environment, options, *opening); !refusal.ok()) {
      // A copy of the slice, or a log member with a longer log, may yet return.
      TUSKER_RETURN_IF_ERROR(report_wait(std::string(refusal.message())));
      io::SleepFor(std::min(timeout_ns, deadline_ns - environment.GetClock().GetMonotonicNs()));
      continue;
    }
    auto volume = std::make_unique<OpenVolume>(environment, accountant, options, *opening);
    if (volume->CommitMarker(std::min(deadline_ns, environment.GetClock().GetMonotonicNs() + timeout_ns)))
      return volume;
    volume->Close();

    CountRarePath("opening_restarted");
    TUSKER_RETURN_IF_ERROR(
        report_wait(fmt::format("volume {} is waiting for 4 storage nodes to hold its log through LSN {}",
                                options.volume_id, opening->log.end_lsn)));
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<QuorumVolume>> QuorumVolume::Open(const io::Environment& environment,
                                                                 memory::Accountant& accountant,
                                                                 QuorumVolumeOptions options,
                                                                 int64_t deadline_ns) {
  return OpenInMode(environment, accountant, options, OpeningMode::kNormal, deadline_ns);
}

absl::Status RebuildVolume(const io::Environment& environment, QuorumVolumeOptions options,
                           int64_t deadline_ns) {
  memory::Accountant accountant;
  options.lease_ns = 0;                                 // It serves no reads, so its successor need not wait.
  options.max_redo_version = page::kOldestRedoVersion;  // Its successor may be of an earlier release.
  const auto volume = OpenInMode(environment, accountant, options, OpeningMode::kRebuild, deadline_ns);
  if (volume.ok()) (*volume)->Close();
  return volume.status();
}

}  // namespace tusker::volume
