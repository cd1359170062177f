#include "storage/copy/volume_copy.h"

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "storage/copy/catch_up.h"
#include "storage/copy/freed_pages.h"
#include "storage/copy/repair.h"
#include "storage/slices/slice_monitor.h"

namespace tusker::storage {
namespace {

// A volume may have this many journal batches' worth of log waiting for the disk.
constexpr int64_t kMaxUnflushedBatches = 4;
// A volume may hold this multiple of the redo memory that is still free. Alone it gets 80%, and however many
// load at once, they get equal shares and leave room for smaller volumes.
constexpr int64_t kMaxRedoPerFreeByte = 4;
// A volume below this fraction of the redo memory may exceed that, until the node is a quarter over its
// limit.
constexpr int64_t kGuaranteedShareDivisor = 1024;
constexpr int64_t kSmallCheckpointDivisor = 128;
constexpr int64_t kUncommittedFrameLimitFactor = 3;
// Of the journal's target size. A volume that needs more of the journal waits for its checkpoint.
constexpr int64_t kMaxJournalPercent = 150;
// Lets the backlog of a short stall, or one large transaction, pass the rate limit undelayed.
constexpr int64_t kLogBurstNs = 250 * kMillisecond;
constexpr int64_t kMaxLogDebtNs = 20 * kMillisecond;
// Of the node's redo memory. A checkpoint that keeps up ends below this, and a volume stops at 80%.
constexpr int64_t kBacklogMemoryPercent = 75;
// The archive is behind at this fraction of the retained log's bound, and broken after this long without
// progress.
constexpr int64_t kArchiveBacklogDivisor = 8;
constexpr int64_t kMinArchiveBacklogBytes = 16 * kMiB;
constexpr int64_t kArchiveProgressTimeoutNs = 3 * kSecond;

}  // namespace

VolumeCopy::VolumeCopy(NodeContext& context, VolumeId volume_id, ReplayedVolume replayed, bool is_admitted)
    : context_(context),
      stored_(context, volume_id, std::move(replayed), [this] { Advance(); }),
      is_admitted_(is_admitted),
      needs_scrub_(stored_.GetRecord().is_empty && !stored_.GetRecord().is_root_current &&
                   stored_.GetRecord().root.page_id_limit > 0),
      early_frames_(context.early_frame_bytes),
      log_rate_(kLogBurstNs) {
  if (const auto& runs = stored_.GetRecord().root.runs; runs != nullptr) page_copy_lsn_ = runs->max_lsn;
  ChooseCheckpointThreshold();
}

Trust VolumeCopy::GetTrust() const {
  if (is_admitted_) return Trust::kTrusted;
  if (stored_.GetRecord().is_empty || lacks_page_file_) return Trust::kEmpty;
  return IsMutationEnabled("trust_restarted_disk") ? Trust::kTrusted : Trust::kSuspect;
}

void VolumeCopy::DescribeState(CopyState& state) const {
  state.exists = true;
  state.trust = GetTrust();
  state.promised_epoch = GetPromisedEpoch();
  state.log = stored_.GetLog().Summarize(stored_.GetLog().GetFlushedLsn());
  state.commit_point = stored_.GetPages().GetEndLsn();
  state.identity = stored_.GetRecord().identity;
  if (GetWriterChannel() != nullptr) state.writer_address = writer_address_;
}

VolumeStatus VolumeCopy::GetStatus() const {
  const LogSummary log =
      stored_.GetLog().Summarize(stored_.GetLog().GetEndLsn(), /*includes_slice_map=*/false);
  return {.volume_id = stored_.GetId(),
          .database_name = stored_.GetRecord().identity.database_name,
          .trust = GetTrust(),
          .promised_epoch = GetPromisedEpoch(),
          .flushed_lsn = stored_.GetLog().GetFlushedLsn(),
          .commit_point = stored_.GetCommitPoint(),
          .stored_bytes = stored_.GetStoredBytes(),
          .is_catching_up = is_catching_up_,
          .members = log.configuration.GetAllMembers(),
          .is_membership_committed =
              !log.configuration.IsJoint() && log.configuration_lsn <= stored_.GetCommitPoint(),
          .damaged_page_count = stored_.GetPages().GetDamagedPages().GetDamagedCount(),
          .is_scrubbing = is_scrubbing_ || is_scrub_queued_,
          .catalog_entry = {stored_.GetRecord().catalog_entry.version},
          .lag_bytes = GetLagBytes(),
          .is_lagging = IsLagging(),
          .has_writer = GetWriterChannel() != nullptr,
          .has_slice_map = log.slice_map_lsn != 0,
          .has_whole_pages = stored_.HasWholePages()};
}

uint64_t VolumeCopy::GetLagBytes() const {
  const Lsn flushed_lsn = stored_.GetLog().GetFlushedLsn();
  return std::max(stored_.GetKnownCommitPoint(), flushed_lsn) - flushed_lsn;
}

// The two slowest of six copies always trail the commit point by the batches that they are writing.
bool VolumeCopy::IsLagging() const {
  return GetTrust() != Trust::kTrusted || is_catching_up_ || context_.IsDiskFull() ||
         context_.journal->IsStalled() || IsWaitingForDiskSpace() ||
         std::cmp_greater(GetLagBytes(), kMaxUnflushedBatches * context_.options.journal.max_batch_bytes);
}

std::shared_ptr<rpc::Channel> VolumeCopy::GetWriterChannel() const {
  std::shared_ptr<rpc::Channel> channel = IsAttached() ? writer_channel_.lock() : nullptr;
  return channel != nullptr && !channel->IsClosed() ? channel : nullptr;
}

void VolumeCopy::Fence(const Epoch& epoch) {
  if (epoch <= GetPromisedEpoch()) return;
  if (const auto channel = GetWriterChannel()) channel->Send(FencedMessage{epoch});
  stored_.Promise(epoch);
  UpdateReaderEpoch();
  early_frames_.Clear();
  admission_lsn_.reset();
  stream_end_lsn_ = 0;
  token_ = 0;
}

bool VolumeCopy::HoldsAbandonedCommits(const AttachRequest& request) {
  const History& history = request.history;
  const FrameLog& log = stored_.GetLog();
  const std::vector<ForcedOpening> forced_openings = ListForcedOpenings(history);
  const Lsn highest_lsn = forced_openings.empty() ? 0 : stored_.FindHighestCommittedLsn();
  if (request.fence.epoch < GetPromisedEpoch()) return false;
  if (!stored_.HasDivergedFrom(history)) {
    // A copy without any log can have the pages of an unfinished page copy.
    const Epoch last_epoch = log.GetHistory().empty() ? Epoch() : log.GetHistory().back().epoch;
    const Epoch checked_epoch = std::max(stored_.GetRecord().checked_epoch, last_epoch);
    return std::ranges::any_of(forced_openings, [&](const ForcedOpening& forced) {
      return forced.epoch > checked_epoch && highest_lsn > forced.start_lsn;
    });
  }
  // Until a marker follows the other log, a repeated opening can still choose this one.
  return request.commit_point != 0 ||
         (history.size() > 1 && history.end()[-2].epoch > GetEpochAt(log.GetHistory(), log.GetEndLsn()));
}

absl::Status VolumeCopy::Attach(const AttachRequest& request, rpc::Channel& channel) {
  const Epoch& epoch = request.fence.epoch;
  if (request.history.empty() || request.history.back().epoch != epoch) {
    return absl::InvalidArgumentError("the history does not end with the writer's epoch");
  }
  if (request.history.back().redo_version > page::kRedoVersion) {
    return absl::UnimplementedError(
        fmt::format("the writer emits redo version {}, but this node applies version {}",
                    request.history.back().redo_version, page::kRedoVersion));
  }
  Fence(epoch);
  if (epoch != GetPromisedEpoch()) return absl::OkStatus();

  const FrameLog& log = stored_.GetLog();
  const Lsn matching_end = stored_.FindMatchingEnd(request.history);
  if (stored_.HasDivergedFrom(request.history) || (matching_end > request.history.back().start_lsn &&
                                                   GetEpochAt(log.GetHistory(), matching_end) != epoch)) {
    LogError("volume {}: a writer's log lacks records that this node knows to be committed, through LSN {}",
             stored_.GetId(), matching_end);
    return absl::DataLossError("the writer's log lacks committed records");
  }
  if (matching_end < log.GetEndLsn()) stored_.Truncate(matching_end);
  for (const ForcedOpening& forced : ListForcedOpenings(request.history))
    stored_.RaiseCheckedEpoch(forced.epoch);
  attached_epoch_ = epoch;
  writer_channel_ = channel.weak_from_this();
  writer_history_ = request.history;
  writer_address_ = request.writer_address;
  peers_ = request.peers;
  acknowledged_lsn_ = 0;
  UpdateReaderEpoch();
  Advance();
  return absl::OkStatus();
}

void VolumeCopy::Append(const AppendMessage& message, const SharedBytes& frame, rpc::Channel& channel) {
  if (message.epoch < GetPromisedEpoch()) return channel.Send(FencedMessage{GetPromisedEpoch()});
  if (!IsAttached() || message.epoch != attached_epoch_) return;
  // A delayed Attach may have named a connection that the writer has abandoned.
  if (message.token >= token_) writer_channel_ = channel.weak_from_this();
  token_ = std::max(token_, message.token);
  stream_end_lsn_ = std::max(stream_end_lsn_, message.start_lsn + frame.view.size());
  stored_.RaiseCommitPoint(message.commit_point);
  catch_up_bytes_per_second_ =
      !message.is_member_catching_up
          ? INT64_MAX
          : std::max(context_.options.catch_up_log_bytes_per_second, message.catch_up_bytes_per_second) /
                (message.halves_catch_up_rate ? 2 : 1);
  if (!frame.view.empty()) {
    const int64_t now_ns = context_.fibers.GetNowNs();
    context_.log_sharing.RecordUse(message.volume_id, now_ns);
    context_.disk_sharing.RecordUse(message.volume_id, now_ns);
  }

  if (message.start_lsn + frame.view.size() > stored_.GetLog().GetEndLsn() && !frame.view.empty()) {
    early_frames_.Add(message.start_lsn, frame);
  }
  Advance();
  if (message.needs_reply) ScheduleAcknowledgement();
  DropExcessEarlyFrames();
  if (has_dropped_frames_ && NeedsResend()) ScheduleAcknowledgement();
}

// A peer can supply a committed frame again. If all six nodes dropped an uncommitted one, commits would stall
// until the writer resends it. So those get more room; each writer's send window bounds them too.
void VolumeCopy::DropExcessEarlyFrames() {
  while (!early_frames_.IsEmpty()) {
    const bool is_committed = early_frames_.GetFirstEndLsn() <= stored_.GetKnownCommitPoint();
    const int64_t limit_bytes =
        context_.options.early_frame_bytes * (is_committed ? 1 : kUncommittedFrameLimitFactor);
    if (context_.early_frame_bytes <= limit_bytes) return;
    CountRarePath("early_frame_dropped");
    if (is_committed) {
      early_frames_.TakeFirst();
    } else {
      early_frames_.DropLast();  // Without the first frame, the others would be useless.
      has_dropped_frames_ = true;
    }
  }
}

void VolumeCopy::Admit(const AdmitMessage& message) {
  if (!IsAttached() || message.epoch != attached_epoch_ || message.boot_id != context_.boot_id) return;
  if (is_admitted_) return ScheduleAcknowledgement();
  if (!admission_lsn_.has_value()) admission_lsn_ = message.required_lsn;
  Advance();
}

void VolumeCopy::UpdateReaderEpoch() {
  const bool can_serve = IsAttached() && GetTrust() == Trust::kTrusted;
  stored_.GetPages().SetReaderEpoch(can_serve ? std::optional(attached_epoch_) : std::nullopt);
}

absl::StatusOr<VolumeCopy::LogTail> VolumeCopy::GetLogTail(const GetPageRequest& request) const {
  const FrameLog& log = stored_.GetLog();
  if (!IsAttached() || request.epoch != attached_epoch_ || request.min_lsn > log.GetEndLsn())
    return MakeCannotServeError();
  const Lsn start_lsn = stored_.GetPages().GetEndLsn();
  return LogTail{start_lsn, log.Read(start_lsn, request.min_lsn, SIZE_MAX)};
}

Lsn VolumeCopy::GetGapEnd() const {
  if (!IsAttached()) return 0;
  return early_frames_.IsEmpty() ? stream_end_lsn_ : early_frames_.GetFirstLsn();
}

std::vector<Member> VolumeCopy::GetPeers() const {
  std::vector<Member> peers = IsAttached() ? peers_ : stored_.GetLog().GetConfiguration().GetAllMembers();
  std::erase_if(peers, [&](const Member& peer) { return peer.name == context_.options.name; });
  return peers;
}

PeerCredentials VolumeCopy::MakePeerCredentials() const {
  if (IsAttached()) return {stored_.GetId(), attached_epoch_, writer_history_, stored_.GetKnownCommitPoint()};
  return {stored_.GetId(), GetPromisedEpoch(), stored_.GetLog().GetHistory(), stored_.GetCommitPoint()};
}

bool VolumeCopy::HasRoomForFrames() const {
  const StorageNodeOptions& options = context_.options;
  const FrameLog& log = stored_.GetLog();
  const auto unflushed_bytes = static_cast<int64_t>(log.GetEndLsn() - log.GetFlushedLsn());
  if (unflushed_bytes >= kMaxUnflushedBatches * options.journal.max_batch_bytes) return false;
  // On a full disk, the reserve must suffice for the queued records and those of a volume that frees pages.
  const Journal& journal = *context_.journal;
  if (context_.IsDiskFull() || (context_.reserve.IsLent() && !journal.HasPrewrittenSpare()) ||
      (unflushed_bytes > 0 && journal.GetQueuedBytes() > options.reserve_bytes / 2))
    return false;
  if (stored_.GetRedoBytes() < GetRedoLimitBytes() && !is_waiting_for_journal_ && !IsPinningJournal())
    return true;
  return stored_.GetCheckpointableBytes() == 0 && unflushed_bytes == 0 && IsNextFrameRequired();
}

// A tail that is not committed cannot be folded. Beyond the limits, it grows only as far as commits need.
bool VolumeCopy::IsNextFrameRequired() const {
  if (!IsAttached()) return false;
  const Lsn end_lsn = stored_.GetLog().GetEndLsn();
  const Lsn commit_point = stored_.GetKnownCommitPoint();
  const bool is_marker_committed = commit_point > writer_history_.back().start_lsn;
  return end_lsn <= commit_point || !is_marker_committed || end_lsn < admission_lsn_.value_or(0);
}

// A checkpoint that a damaged page holds up releases nothing. Such a volume is copied forward instead.
bool VolumeCopy::IsPinningJournal() const {
  const int64_t max_bytes = context_.options.journal.target_bytes * kMaxJournalPercent / 100;
  return context_.journal->GetLiveBytes() > max_bytes && !HasDamagedPages() &&
         stored_.GetOldestBatchNumber() <= context_.journal->FindLastBatchBeyond(max_bytes);
}

void VolumeCopy::HandleJournalRelease() {
  if (std::exchange(is_waiting_for_journal_, false) || IsPinningJournal()) Advance();
}

bool VolumeCopy::NeedsResend() const {
  return GetGapEnd() > stored_.GetLog().GetEndLsn() && !is_copying_pages_ && HasRoomForFrames();
}

int64_t VolumeCopy::GetRedoLimitBytes() const {
  const int64_t node_limit_bytes = context_.options.redo_memory_bytes;
  const int64_t free_bytes = node_limit_bytes - context_.redo_bytes;
  if (free_bytes < -node_limit_bytes / 4) return 0;
  return std::max(kMaxRedoPerFreeByte * free_bytes, node_limit_bytes / kGuaranteedShareDivisor);
}

// A checkpoint must end before the volume reaches its limit.
bool VolumeCopy::IsCheckpointDue() const {
  return stored_.GetRedoBytes() >= std::min(checkpoint_threshold_bytes_, GetRedoLimitBytes() / 2) ||
         IsPinningJournal();
}

bool VolumeCopy::IsCheckpointSmall() const {
  return stored_.GetRedoBytes() < context_.options.redo_memory_bytes / kSmallCheckpointDivisor;
}

// A volume that waits with less than its guaranteed share is helped more by the checkpoints of others.
bool VolumeCopy::IsCheckpointUrgent() const {
  const int64_t divisor =
      IsWaitingForMemory() || is_catching_up_ ? kGuaranteedShareDivisor : kSmallCheckpointDivisor;
  return stored_.GetRedoBytes() >= context_.options.redo_memory_bytes / divisor;
}

void VolumeCopy::AppendFrame(SharedBytes frame) {
  const FrameLog& log = stored_.GetLog();
  // The predecessor must match, as far as the writer's history still covers it.
  TUSKER_CHECK(log.GetEndLsn() <= writer_history_.front().start_lsn ||
               GetEpochAt(log.GetHistory(), log.GetEndLsn()) == GetEpochAt(writer_history_, log.GetEndLsn()));
  RecordActivity();
  const int64_t now_ns = context_.fibers.GetNowNs();
  context_.shared_log_limiter.RecordFrame(
      now_ns, log_usage_, std::ssize(frame.GetStoredFrame()),
      {.is_shared = context_.log_sharing.IsShared(now_ns),
       .has_backlog = context_.redo_bytes > context_.options.redo_memory_bytes / 100 * kBacklogMemoryPercent,
       .journal_write_ns = context_.journal->GetRecentWriteNs()});
  stored_.AppendFrame(std::move(frame));
}

void VolumeCopy::Advance() {
  if (IsShuttingDown()) return;
  if (IsPinningJournal()) is_waiting_for_journal_ = true;
  AppendEarlyFrames();
  CompleteAdmission();
  if (stored_.GetLog().GetFlushedLsn() > acknowledged_lsn_ || (has_dropped_frames_ && NeedsResend()))
    ScheduleAcknowledgement();

  if (GetGapEnd() > stored_.GetLog().GetEndLsn()) {
    StartBackgroundTask(GetTrust() == Trust::kEmpty ? context_.rebuild_tasks : context_.catch_up_tasks,
                        is_catching_up_, CatchUp);
  }
  spool_.ReleaseReplayedLog();
  if (spool_.HasFullChunk()) StartBackgroundTask(context_.spool_tasks, is_spooling_, SpoolLog);
  if (HasDamagedPages()) StartRepair();
  if (needs_scrub_ && IsAttached()) StartScrub();
  if (IsCheckpointDue()) StartCheckpoint();
  StartSliceMonitor();
  if (context_.IsUnderMemoryPressure()) context_.request_maintenance();
}

void VolumeCopy::AppendEarlyFrames() {
  const LogWaitReason reason = AppendFramesUntilBlocked();
  log_wait_.Update(reason, context_.fibers.GetNowNs(), stream_end_lsn_);
}

LogWaitReason VolumeCopy::AppendFramesUntilBlocked() {
  while (!early_frames_.IsEmpty()) {
    const Lsn end_lsn = stored_.GetLog().GetEndLsn();
    if (is_copying_pages_ || early_frames_.GetFirstLsn() > end_lsn) return LogWaitReason::kGap;
    if (!HasRoomForFrames()) {
      if (stored_.GetRedoBytes() >= GetRedoLimitBytes()) return LogWaitReason::kRedoMemory;
      return is_waiting_for_journal_ ? LogWaitReason::kJournalSpace : LogWaitReason::kJournalQueue;
    }
    if (ThrottleNextFrame()) return LogWaitReason::kRateLimit;
    if (SharedBytes frame = early_frames_.TakeFirstFrom(end_lsn); !frame.view.empty())
      AppendFrame(std::move(frame));
  }
  return LogWaitReason::kNone;
}

NodeLoad VolumeCopy::DescribeLoad() const {
  // The volume's limit falls as it fills the node's memory. This is where the two would meet.
  const int64_t redo_bytes = stored_.GetRedoBytes();
  const int64_t max_redo_bytes =
      (GetRedoLimitBytes() + kMaxRedoPerFreeByte * redo_bytes) / (1 + kMaxRedoPerFreeByte);
  NodeLoad load{.redo_memory_percent = static_cast<uint32_t>(100 * redo_bytes / (max_redo_bytes + 1)),
                .is_shared = context_.log_sharing.IsShared(context_.fibers.GetNowNs()),
                .journal_write_ns = context_.journal->GetRecentWriteNs()};
  log_wait_.DescribeWait(acknowledged_lsn_, load);
  return load;
}

bool VolumeCopy::ThrottleNextFrame() {
  const int64_t now_ns = context_.fibers.GetNowNs();
  const SharedBytes& frame = early_frames_.GetFirstFrame();
  // The other limits count the log before its compression.
  const int64_t shared_bytes_per_second =
      context_.log_sharing.IsShared(now_ns) ? context_.shared_log_limiter.GetBytesPerSecond() *
                                                  std::ssize(frame.view) / std::ssize(frame.GetStoredFrame())
                                            : INT64_MAX;
  const int64_t bytes_per_second = std::min({catch_up_bytes_per_second_, shared_bytes_per_second,
                                             stored_.GetPages().GetStore().GetMaxLogBytesPerSecond()});
  if (bytes_per_second == INT64_MAX) return false;
  // Holding back log that has committed would only make this copy lag. It still counts, up to a small debt,
  // or six nodes that take turns in the quorum would pass one and a half times the limit.
  const int64_t debt_ns = log_rate_.GetReadyTimeNs() - now_ns;
  const Lsn end_lsn = early_frames_.GetFirstEndLsn();
  if (debt_ns <= 0 || end_lsn <= stored_.GetKnownCommitPoint()) {
    if (debt_ns < kMaxLogDebtNs)
      log_rate_.Consume(static_cast<int64_t>(end_lsn - early_frames_.GetFirstLsn()), bytes_per_second,
                        now_ns);
    return false;
  }
  if (std::exchange(is_throttled_, true)) return true;
  CountRarePath("log_throttled");
  context_.environment.loop.RunAt(log_rate_.GetReadyTimeNs(), [weak_copy = weak_from_this()] {
    const auto volume_copy = weak_copy.lock();
    if (volume_copy == nullptr) return;
    volume_copy->is_throttled_ = false;
    volume_copy->Advance();
  });
  return true;
}

void VolumeCopy::CompleteAdmission() {
  if (!admission_lsn_.has_value() || stored_.GetLog().GetFlushedLsn() < *admission_lsn_ || needs_scrub_)
    return;
  if (stored_.GetRecord().is_empty) {
    CountRarePath("empty_copy_admitted");
    LogInfo("volume {} has been rebuilt through LSN {}", stored_.GetId(), stored_.GetLog().GetFlushedLsn());
    stored_.MarkRebuilt();
  }
  if (!stored_.IsMetadataDurable()) return;
  CountRarePath("copy_admitted");
  admission_lsn_.reset();
  is_admitted_ = true;
  UpdateReaderEpoch();
  ScheduleAcknowledgement();
}

void VolumeCopy::ScheduleAcknowledgement() {
  if (!IsAttached() || std::exchange(is_acknowledgement_scheduled_, true)) return;
  context_.environment.loop.Defer([weak_copy = weak_from_this()] {
    if (const auto volume_copy = weak_copy.lock()) volume_copy->SendAcknowledgement();
  });
}

std::optional<Lsn> VolumeCopy::FindLaggingFollowerLsn() const {
  const std::optional<Lsn> slice_lsn =
      slice_monitor_ != nullptr ? slice_monitor_->FindLaggingLsn() : std::nullopt;
  if (!IsArchiveBehind()) return slice_lsn;
  CountRarePath("archive_fell_behind");
  return std::min(archived_lsn_, slice_lsn.value_or(archived_lsn_));
}

void VolumeCopy::SendAcknowledgement() {
  is_acknowledgement_scheduled_ = false;
  const std::shared_ptr<rpc::Channel> channel = GetWriterChannel();
  if (channel == nullptr || IsShuttingDown()) return;
  const FrameLog& log = stored_.GetLog();
  const NodeLoad load = DescribeLoad();
  acknowledged_lsn_ = log.GetFlushedLsn();
  const bool needs_resend = NeedsResend();
  const std::optional<Lsn> follower_lsn = FindLaggingFollowerLsn();
  channel->Send(
      AcknowledgementMessage{.flushed_lsn = acknowledged_lsn_,
                             .received_lsn = log.GetEndLsn(),
                             .token = token_,
                             .trust = GetTrust(),
                             .is_catching_up = GetGapEnd() > log.GetEndLsn() || follower_lsn.has_value(),
                             .needs_commit_point = stream_end_lsn_ > log.GetEndLsn() && !HasRoomForFrames(),
                             .needs_resend = needs_resend,
                             .has_dropped_frames = needs_resend && std::exchange(has_dropped_frames_, false),
                             .load = load,
                             .lagging_follower_lsn = follower_lsn});
  channel->Flush();
}

void VolumeCopy::StartBackgroundTask(TaskQueue& queue, bool& is_running, void (*body)(VolumeCopy&),
                                     std::function<bool()> is_urgent) {
  if (IsShuttingDown() || std::exchange(is_running, true)) return;
  queue.Start(
      [volume_copy = shared_from_this(), &is_running, body] {
        if (!volume_copy->IsShuttingDown()) body(*volume_copy);
        is_running = false;
      },
      std::move(is_urgent));
}

void VolumeCopy::StartSliceMonitor() {
  if (slice_monitor_ != nullptr || !stored_.GetLog().HasSliceMapAt(stored_.GetPages().GetEndLsn())) return;
  slice_monitor_ = std::make_shared<SliceMonitor>(context_, stored_);
  context_.fibers.StartDeferred([self = shared_from_this()] { self->slice_monitor_->PollPeriodically(); });
  context_.fibers.StartDeferred([self = shared_from_this()] { self->slice_monitor_->ReleasePeriodically(); });
}

void VolumeCopy::StartRepair() {
  StartBackgroundTask(context_.repair_tasks, is_repairing_, RepairDamagedPages);
}

void VolumeCopy::StartSettlingTail() {
  const auto tail_bytes = static_cast<int64_t>(stored_.GetLog().GetEndLsn() - stored_.GetCommitPoint());
  if (tail_bytes > context_.options.redo_memory_bytes / kGuaranteedShareDivisor &&
      GetWriterChannel() == nullptr)
    StartBackgroundTask(context_.commit_point_tasks, is_fetching_commit_point_, FetchCommitPoint);
}

void VolumeCopy::StartCheckpoint() {
  if (is_checkpointing_ || is_copying_pages_ || lacks_page_file_ || !stored_.NeedsCheckpoint()) return;
  StartBackgroundTask(
      context_.checkpoint_tasks, is_checkpointing_,
      [](VolumeCopy& volume_copy) { volume_copy.RunCheckpoint(); }, [this] { return IsCheckpointUrgent(); });
}

// If this does nothing or fails, the next checkpoint publishes the changes.
void VolumeCopy::StartPublication() {
  context_.note_activity();
  if (is_copying_pages_ || lacks_page_file_ || !stored_.GetPages().GetStore().HasUnflushedChanges()) return;
  StartBackgroundTask(context_.checkpoint_tasks, is_publishing_, [](VolumeCopy& volume_copy) {
    const std::lock_guard store_lock(volume_copy.stored_.GetStoreMutex());
    const absl::Status status = volume_copy.stored_.PublishPages();
    if (!status.ok() && !IsRecoverableStoreError(status)) volume_copy.context_.fail(status);
  });
}

void VolumeCopy::StartCheckpointIfRedoIsOld() {
  if (is_checkpointing_ || !stored_.NeedsCheckpoint()) return;
  const StorageNodeOptions& options = context_.options;
  const int64_t now_ns = context_.fibers.GetNowNs();
  // With the jitter of the threshold.
  const int64_t age_percent = 100 * checkpoint_threshold_bytes_ / options.checkpoint_bytes;
  checkpoint_deadline_ns_ =
      std::min(checkpoint_deadline_ns_, now_ns + options.checkpoint_age_ns / 100 * age_percent);
  if (now_ns >= checkpoint_deadline_ns_) StartCheckpoint();
}

void VolumeCopy::HandlePublication() {
  checkpoint_deadline_ns_ = io::kNoDeadline;
  is_out_of_space_ = false;
  if (!is_repairing_) context_.allocate_reserve();
}

void VolumeCopy::HandleFullDisk() {
  is_out_of_space_ = true;
  context_.request_disk_space(DiskShortage::kWriteRefused);
}

void VolumeCopy::FoldReplacedPages() {
  if (!stored_.GetShard().MayHaveReplacedPages() || is_copying_pages_ || lacks_page_file_ ||
      !stored_.HasWholePages() || context_.reserve.IsLent() || context_.journal->IsDiskFull() ||
      !stored_.GetShard().IsSpaceLow())
    return;
  // The holder may be a page copy that waits for the caller.
  const std::unique_lock store_lock(stored_.GetStoreMutex(), std::try_to_lock);
  if (!store_lock.owns_lock() || IsShuttingDown()) return;
  const absl::Status status = stored_.GetShard().ReclaimSpace();
  if (!status.ok() && !IsRecoverableStoreError(status)) return context_.fail(status);
  context_.note_activity();
}

void VolumeCopy::StartFreeingPages() {
  // A page copy makes room by itself, unless it waits for the journal.
  if (is_fetching_freed_pages_ || (is_copying_pages_ && !context_.IsDiskFull())) return;
  if (std::cmp_greater(std::max(stored_.GetStoredBytes(), stored_.ComputeRunFileBytes()),
                       context_.options.reserve_bytes))
    StartBackgroundTask(context_.freed_page_tasks, is_fetching_freed_pages_, FetchFreedPages);
}

void VolumeCopy::RunCheckpoint() {
  absl::Status status;
  {
    const auto work =
        context_.disk_probe.TrackWork(context_.options.idle_timeout_ns + context_.options.peer_timeout_ns);
    std::lock_guard store_lock(stored_.GetStoreMutex());
    CheckpointQueue& slots =
        IsCheckpointSmall() ? context_.small_checkpoint_slots : context_.checkpoint_slots;
    slots.Acquire([&] { return IsCheckpointUrgent(); });
    const bool has_repairs = stored_.GetPages().GetDamagedPages().GetMemoryBytes() > 0;
    status = stored_.Checkpoint();
    slots.Release();
    has_checkpoint_found_damage_ = absl::IsDataLoss(status);
    if (absl::IsResourceExhausted(status)) context_.fold_replaced_pages();
    // Repaired pages take the space of a second copy until their partitions are folded.
    if (has_repairs && (status.ok() || IsRecoverableStoreError(status)) &&
        (absl::IsResourceExhausted(status) || (is_repairing_ && stored_.GetShard().IsSpaceLow()))) {
      context_.reserve.Release();
      const absl::Status reclaim_status = stored_.GetShard().ReclaimSpace();
      if (!reclaim_status.ok() && !IsRecoverableStoreError(reclaim_status)) context_.fail(reclaim_status);
    }
  }
  if (IsShuttingDown()) return;
  if (absl::IsResourceExhausted(status)) HandleFullDisk();
  if (status.ok()) HandlePublication();
  if (!status.ok()) {
    if (!IsRecoverableStoreError(status)) return context_.fail(status);
    CountRarePath("checkpoint_postponed");
    context_.fibers.Sleep(context_.options.journal.disk_full_retry_ns);
  }
  ChooseCheckpointThreshold();
  context_.request_maintenance();
  context_.note_activity();
  Advance();
}

// The six copies of a volume receive the same log. Without jitter they would all checkpoint at once.
void VolumeCopy::ChooseCheckpointThreshold() {
  const int64_t mean_bytes = context_.options.checkpoint_bytes;
  checkpoint_threshold_bytes_ =
      mean_bytes * 3 / 4 +
      static_cast<int64_t>(context_.environment.random.GenerateUint64() % (mean_bytes / 2 + 1));
}

void VolumeCopy::StartScrub() {
  if (is_scrubbing_ || IsShuttingDown() || std::exchange(is_scrub_queued_, true)) return;
  context_.scrub_tasks.Start([volume_copy = shared_from_this()] {
    volume_copy->is_scrub_queued_ = false;
    volume_copy->Scrub();
  });
}

void VolumeCopy::Scrub() {
  if (IsShuttingDown() || lacks_page_file_ || std::exchange(is_scrubbing_, true)) return;
  RepairRequiredLog(*this);
  const absl::Status status = stored_.GetShard().Scrub([&] {
    if (HasDamagedPages()) StartRepair();
    while (is_repairing_ && context_.fibers.Sleep(context_.options.retry_delay_ns)) {
    }
  });
  if (!stored_.HasWholePages() || (status.ok() && !HasDamagedPages())) {
    needs_scrub_ = false;
  } else {
    context_.fibers.Sleep(context_.options.journal.disk_full_retry_ns);
  }
  // Rewriting the journal's records from memory repairs any that have decayed.
  if (stored_.GetCheckpointableBytes() < context_.options.copy_forward_bytes) stored_.CopyForward();
  is_scrubbing_ = false;
  context_.note_activity();
  if (!needs_scrub_ || GetWriterChannel() != nullptr) Advance();
}

void VolumeCopy::RecordArchiveProgress(Lsn archived_lsn) {
  archived_lsn_ = archived_lsn;
  archive_deadline_ns_ = context_.fibers.GetNowNs() + kArchiveProgressTimeoutNs;
}

bool VolumeCopy::IsArchiveBehind() const {
  const Lsn max_bytes =
      std::max(context_.options.retention.max_bytes / kArchiveBacklogDivisor, kMinArchiveBacklogBytes);
  return archive_deadline_ns_ != 0 && stored_.GetCommitPoint() > archived_lsn_ + max_bytes &&
         context_.fibers.GetNowNs() < archive_deadline_ns_;
}

void VolumeCopy::RecordActivity() {
  if (!std::exchange(was_active_, true)) context_.note_activity();
}

}  // namespace tusker::storage
