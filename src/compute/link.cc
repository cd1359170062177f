#include "compute/link.h"

#include <algorithm>
#include <mutex>

#include "common/log.h"
#include "compute/link_server.h"
#include "io/fiber.h"
#include "sql/session/session_data.h"
#include "transaction/engine.h"

namespace tusker::compute {
namespace {

// Each layer of the stream copies what it is given, outside any reservation. So output goes to it in parts.
constexpr size_t kMaxRecordPayloadBytes = 128 << 10;
constexpr size_t kMaxRetainedBatchBytes = 256 << 10;
constexpr size_t kCongestionBytes = 1 << 20;
constexpr size_t kMaxFreeBufferCount = 64;
constexpr size_t kMaxRetainedBufferBytes = 8 << 10;
constexpr int64_t kChargeStepBytes = 64 << 10;
// The precision of commit_timeout.
constexpr int64_t kHoldCheckIntervalNs = 100 * kMillisecond;
// A shorter turn sends all of its replies together, after one flush of the log.
constexpr int64_t kEarlyReplyDelayNs = 5 * kMillisecond;
// A client may send its last statements and close without waiting. They get this long.
constexpr int64_t kAbandonedSessionTimeoutNs = kSecond;
// For so many queued writes, that time begins only with their turn. Retries could otherwise fill the memory.
constexpr size_t kMaxDepartedWriterCount = 1024;

}  // namespace

Link::Link(LinkServer& server, std::shared_ptr<LinkGrant> grant)
    : server_(server),
      grant_(std::move(grant)),
      transaction_queue_(std::in_place, server.GetTransactionGate(),
                         server.GetScheduler().GetTimeoutEstimator()),
      reservation_(server.GetAccountant(), memory::Consumer::kLinks),
      routed_reads_(server.GetAccountant()),
      input_prefixes_(server.GetAccountant()) {}

void Link::Start(std::unique_ptr<io::Stream> stream) {
  io::EventLoop& loop = *io::EventLoop::GetCurrent();
  rpc::Channel::Handlers handlers;
  handlers.on_message = [this](rpc::Channel&, const rpc::Message& message) { HandleMessage(message); };
  handlers.on_drain = [this](rpc::Channel&) { UpdateCongestion(); };
  handlers.on_close = [this](rpc::Channel&, const absl::Status&) { Close(); };
  channel_ = rpc::Channel::Accept(io::MakeSystemEnvironment(loop), std::move(stream),
                                  grant_ != nullptr ? grant_->ticket.key : server_.GetClusterKey(),
                                  std::move(handlers));
  if (grant_ != nullptr) channel_->LimitInputMessageSize(pgwire::kMaxTicketBatchBytes);
  server_.GetScheduler().AddResident(*this);
  const std::lock_guard lock(lock_);
  loop_ = &loop;
  if (has_sent_pause_ || is_close_requested_) ScheduleServiceLocked();
}

void Link::HandleMessage(const rpc::Message& message) {
  if (!has_hello_) {
    if (message.type == control::StoreLoginVersion::kType && grant_ == nullptr)
      return server_.StoreLoginVersion(*channel_, message);
    const auto hello = Decode<pgwire::LinkHello>(message.payload);
    has_hello_ =
        message.type == pgwire::LinkHello::kType && hello && hello->database_id == server_.GetDatabaseId();
    can_request_input_prefix_ = has_hello_ && hello->sends_input_prefix;
    can_return_input_ = has_hello_ && hello->stores_returned_input;
    if (has_hello_ && grant_ == nullptr) {
      server_.GetGrants().RaiseLoginVersion(hello->login_version);
      gateway_process_ = hello->process;
      server_.GetDetachedSessions().ExpireSessionsOfEarlierProcesses(gateway_process_);
    }
    stores_session_state_ = has_hello_ && hello->stores_session_state;
    if (stores_session_state_) {
      const std::lock_guard lock(lock_);
      SendLocked({pgwire::RecordKind::kSessionState, 0, 0, Encode(server_.GetComputeId())});
    }
    if (!has_hello_) Close();
    return;
  }
  server_.NotifyActivity();
  RenewLease();
  ByteReader batch(message.payload);
  if (message.type != pgwire::kLinkBatch) batch.Invalidate();
  {
    const std::lock_guard lock(lock_);
    while (const std::optional<pgwire::LinkRecord> record = pgwire::ReadRecord(batch)) {
      if (!HandleRecordLocked(*record)) batch.Invalidate();
    }
  }
  SignalSessions();
  if (!batch.IsValid()) {
    LogError("closing a gateway link after a malformed batch");
    Close();
  }
}

bool Link::HandleRecordLocked(const pgwire::LinkRecord& record) {
  if (grant_ != nullptr && !server_.GetGrants().IsRecordPermitted(*grant_, record)) return false;
  if (record.kind == pgwire::RecordKind::kOpen) {
    const auto [position, is_new] = connections_.try_emplace(record.session_id, nullptr);
    if (!is_new) return false;
    position->second = new Connection(*this, record.session_id);
    position->second->ReceiveOpenLocked(record.payload);
    return true;
  }
  if (record.kind == pgwire::RecordKind::kPause) {
    is_handing_over_ = has_sent_pause_;
    for (const auto& [id, connection] : connections_) connection->ScheduleLocked();
    return has_sent_pause_;
  }
  if (record.kind == pgwire::RecordKind::kCancel) {
    sessions_to_cancel_.push_back(record.session_id);
    return true;
  }
  const auto position = connections_.find(record.session_id);
  if (position == connections_.end()) {
    // The client left while its token was on the way, so nobody will resume the detached session.
    if (is_handing_over_ && record.kind == pgwire::RecordKind::kClose)
      sessions_to_terminate_.push_back(record.session_id);
    return true;
  }
  Connection& connection = *position->second;
  // With thousands of sessions, none of a connection is cached. These misses overlap instead of adding up.
  for (size_t offset = 0; offset < sizeof connection; offset += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(&connection) + offset, /*is_write=*/1);
  }
  // A cancel request that precedes a request in its batch was meant for an earlier one.
  if (!sessions_to_cancel_.empty() && connection.IsAwaitingRequestLocked())
    std::erase(sessions_to_cancel_, record.session_id);
  if (record.kind == pgwire::RecordKind::kSessionState) {
    connection.ReceiveStateRequestLocked();
    return true;
  }
  if (record.kind == pgwire::RecordKind::kInputPrefix) {
    input_prefixes_.Store(record.session_id, record.payload);
    return true;
  }
  if (record.kind == pgwire::RecordKind::kRoutedRead)
    return connection.ReceiveRoutedReadLocked(record.payload);
  if (record.kind == pgwire::RecordKind::kReturnedData)
    return connection.ReceiveRecalledLocked(record.payload);
  // Beyond the limits of uncredited input, the session ends as if its client had gone.
  const bool is_refused = record.kind == pgwire::RecordKind::kUncreditedData &&
                          !connection.ExtendCreditLocked(record.payload.size());
  if (record.kind != pgwire::RecordKind::kClose && !is_refused)
    return connection.ReceiveLocked(record.credit_bytes, record.payload);
  const bool is_waiting = connection.IsWaitingForLockLocked();
  connection.ReceiveCloseLocked(/*has_client_left=*/!is_refused);
  if (!is_waiting && departed_writer_ids_.size() < kMaxDepartedWriterCount &&
      connection.HasQueuedWriteLocked()) {
    departed_writer_ids_.insert(record.session_id);
  } else {
    (is_waiting ? sessions_to_terminate_ : abandoned_sessions_).push_back(record.session_id);
  }
  return true;
}

void Link::StartAbandonmentTimeoutLocked(pgwire::SessionId id) {
  if (departed_writer_ids_.erase(id) > 0) server_.TerminateSessionsAfter(kAbandonedSessionTimeoutNs, {id});
}

void Link::SignalSessions() {
  sql::Database& database = server_.GetDatabase();
  for (const pgwire::SessionId id : std::exchange(sessions_to_cancel_, {})) database.CancelStatement(id);
  for (const pgwire::SessionId id : std::exchange(sessions_to_terminate_, {})) database.TerminateSession(id);
  if (!abandoned_sessions_.empty()) {
    server_.TerminateSessionsAfter(kAbandonedSessionTimeoutNs, std::exchange(abandoned_sessions_, {}));
  }
}

void Link::InterruptExpiredStatements() {
  sql::Database& database = server_.GetDatabase();
  const auto should_interrupt = [this](pgwire::SessionId id) {
    const std::lock_guard lock(lock_);
    const auto entry = connections_.find(id);
    return entry != connections_.end() && entry->second->ShouldInterruptStatementLocked();
  };
  for (const pgwire::SessionId id : std::exchange(expired_sessions_, {})) {
    database.VisitSession(id, [&](sql::SessionData& session) {
      // The wait may end by itself at any time, but the statement cannot end while this lock is held.
      const std::lock_guard lock(session.activity.lock);
      if (should_interrupt(id))
        database.GetEngine().Interrupt(session.engine_state, transaction::Interruption::kCancel);
    });
  }
}

void Link::Close() {
  const std::shared_ptr<Link> self = shared_from_this();
  io::EventLoop::GetCurrent()->CancelTimer(hold_timer_);
  io::EventLoop::GetCurrent()->CancelTimer(gate_timer_);
  io::EventLoop::GetCurrent()->CancelTimer(early_timer_);
  io::EventLoop::GetCurrent()->CancelTimer(lease_timer_);
  server_.GetScheduler().RemoveResident(*this);
  if (!sending_batch_.empty()) WriteBatch(/*ignores_backlog=*/true);
  std::exchange(channel_, nullptr)->Close();
  std::unique_lock lock(lock_);
  is_closed_ = true;
  loop_ = nullptr;
  for (const auto& [id, connection] : connections_) {
    sessions_to_terminate_.push_back(id);
    connection->ReceiveCloseLocked(/*has_client_left=*/false);
  }
  RetryHeldOutputsLocked();
  AdmitWaitingTransactionsLocked();
  const bool is_unused = connections_.empty() && detaching_count_ == 0;
  if (is_unused) transaction_queue_.reset();
  lock.unlock();
  abandoned_sessions_ = sessions_to_terminate_;  // For those that are still opening.
  SignalSessions();
  if (is_unused) server_.RemoveLink(*this);
}

bool Link::RequestClose() {
  const std::lock_guard lock(lock_);
  const bool was_requested = std::exchange(is_close_requested_, true);
  ScheduleServiceLocked();
  return !was_requested;
}

void Link::SetPaused(bool is_paused) {
  const std::lock_guard lock(lock_);
  is_paused_ = is_paused || has_sent_pause_;
  if (is_paused_) return;
  for (const auto& [id, connection] : connections_) connection->ScheduleLocked();
}

bool Link::AreSessionsIdle() {
  const std::lock_guard lock(lock_);
  return std::all_of(connections_.begin(), connections_.end(),
                     [](const auto& entry) { return entry.second->IsIdleLocked(); });
}

void Link::SetPauseExemptions(std::span<const pgwire::SessionId> ids, bool is_exempt) {
  const std::lock_guard lock(lock_);
  for (const pgwire::SessionId id : ids) {
    if (const auto entry = connections_.find(id); entry != connections_.end() && !has_sent_pause_)
      entry->second->SetPauseExemptionLocked(is_exempt);
  }
}

std::optional<pgwire::SessionId> Link::FindSession(absl::FunctionRef<bool(pgwire::SessionId)> matches) {
  const std::lock_guard lock(lock_);
  for (const auto& [id, connection] : connections_) {
    if (matches(id) && !is_closed_) return id;
  }
  return std::nullopt;
}

void Link::MarkOpenTransactions() {
  const std::lock_guard lock(lock_);
  for (const auto& [id, connection] : connections_) connection->MarkOpenTransactionLocked();
}

std::optional<pgwire::SessionId> Link::FindMarkedSession() {
  const std::lock_guard lock(lock_);
  for (const auto& [id, connection] : connections_) {
    if (connection->IsTransactionMarkedLocked()) return id;
  }
  return std::nullopt;
}

void Link::StartProbe() {
  const std::lock_guard lock(lock_);
  probe_ = Probe::kRequested;
  ScheduleServiceLocked();
}

bool Link::IsProbePending() {
  const std::lock_guard lock(lock_);
  if (probe_ == Probe::kNone || !HasSessionsLocked()) return false;
  ScheduleServiceLocked();
  return true;
}

void Link::StartHandover() {
  const std::lock_guard lock(lock_);
  if (!std::exchange(has_sent_pause_, true)) SendLocked({pgwire::RecordKind::kPause});
}

bool Link::HasSessions() {
  const std::lock_guard lock(lock_);
  return HasSessionsLocked();
}

void Link::RemoveConnection(Connection& connection, std::unique_ptr<ConnectionBuffers> buffers,
                            size_t extra_window_bytes) {
  server_.ExchangeExtraWindow(extra_window_bytes, 0);
  std::unique_lock lock(lock_);
  UnchargeBuffersLocked(*buffers);
  SendLocked({pgwire::RecordKind::kClose, connection.GetId()});
  connections_.erase(connection.GetId());
  discarded_messages_.erase(connection.GetId());
  spill_candidate_ids_.erase(connection.GetId());
  if (buffers->should_spill) server_.GetSpillStartNs() = 0;
  RemoveIfUnused(lock);
}

void Link::RemoveDetachedConnectionLocked(pgwire::SessionId id, ConnectionBuffers& buffers) {
  UnchargeBuffersLocked(buffers);
  connections_.erase(id);
  has_detached_sessions_ = true;
  ++detaching_count_;
}

void Link::FinishDetachment(pgwire::LinkRecord record) {
  std::unique_lock lock(lock_);
  SendLocked(record);
  --detaching_count_;
  RemoveIfUnused(lock);
}

void Link::ReplaceConnectionLocked(Connection& connection, ConnectionBuffers& buffers) {
  UnchargeBuffersLocked(buffers);
  connections_.at(connection.GetId()) = &connection;
}

void Link::UnchargeBuffersLocked(ConnectionBuffers& buffers) {
  AddChargeLocked(-static_cast<int64_t>(std::exchange(buffers.charged_bytes, 0)));
}

void Link::RemoveIfUnused(std::unique_lock<SpinLock>& lock) {
  if (connections_.size() < connections_.capacity() / 8) connections_.rehash(0);
  const bool is_unused = is_closed_ && connections_.empty() && detaching_count_ == 0;
  if (is_unused) transaction_queue_.reset();
  lock.unlock();
  if (is_unused) server_.RemoveLink(*this);
}

bool Link::DetachFromLoop() {
  if (!has_hello_ || !channel_->IsReady()) return false;
  io::EventLoop::GetCurrent()->CancelTimer(std::exchange(hold_timer_, {}));
  io::EventLoop::GetCurrent()->CancelTimer(std::exchange(gate_timer_, {}));
  io::EventLoop::GetCurrent()->CancelTimer(std::exchange(early_timer_, {}));
  io::EventLoop::GetCurrent()->CancelTimer(std::exchange(lease_timer_, {}));
  channel_->DetachFromLoop();
  const std::lock_guard lock(lock_);
  loop_ = nullptr;
  is_hold_timer_set_ = false;
  return true;
}

void Link::AttachToLoop(io::EventLoop& loop) {
  channel_->AttachToLoop(loop);
  ScheduleLeaseCheck();
  const std::lock_guard lock(lock_);
  loop_ = &loop;
  should_retry_held_outputs_ = true;
  is_service_scheduled_ = false;
  ScheduleServiceLocked();
}

void Link::SubmitLocked(Job& connection, bool is_lock_holder, Lane lane) {
  const auto submit = [&connection, is_lock_holder, lane] {
    Worker::GetCurrent()->Submit(connection, is_lock_holder, lane);
  };
  // On the worker that made the job runnable, which saves a wake-up when a commit hands a lock over.
  if (Worker::GetCurrent() != nullptr) return submit();
  (loop_ != nullptr ? *loop_ : server_.GetScheduler().GetFirstLoop()).Post(submit);
}

void Link::SendLocked(pgwire::LinkRecord record) {
  if (is_closed_) return;
  // After a pause, the gateway takes partial records for parts of a handover.
  const bool is_split = record.kind == pgwire::RecordKind::kData && !has_sent_pause_ &&
                        record.payload.size() > kMaxRecordPayloadBytes;
  for (; is_split && record.payload.size() > kMaxRecordPayloadBytes;
       record.payload.remove_prefix(kMaxRecordPayloadBytes)) {
    AppendRecordLocked({pgwire::RecordKind::kPartialData, record.session_id, 0,
                        record.payload.substr(0, kMaxRecordPayloadBytes)});
  }
  AppendRecordLocked(record);
  ScheduleServiceLocked();
}

void Link::AppendRecordLocked(const pgwire::LinkRecord& record) {
  // A session whose gateway gets only the first of those two records cannot be resumed.
  const bool follows_state =
      std::exchange(ends_with_state_, record.kind == pgwire::RecordKind::kSessionState);
  // A single string would double under the lock, where the allocation guard cannot wait.
  if (batch_.size() >= kMaxRecordPayloadBytes && !follows_state) {
    batch_parts_.total_bytes += batch_.size();
    batch_parts_.messages.push_back(std::exchange(batch_, {}));
  }
  pgwire::AppendRecord(batch_, record);
}

void Link::HoldOutputLocked(Connection& connection) {
  held_connections_.push_back(&connection);
  const page::Lsn lsn = connection.GetGateLocked().GetDependencyLsn();
  // Pairs with NotifyCommitPoint: either it sees the new LSN, or this sees the new commit point.
  lowest_held_lsn_.exchange(std::min(lowest_held_lsn_.load(), lsn));
  if (!is_hold_timer_set_ || server_.GetVolume().GetCommitPoint() >= lsn) ScheduleServiceLocked();
}

void Link::AddCompletedRepliesLocked(Connection& connection) {
  early_connections_.push_back(&connection);
  ScheduleServiceLocked();
}

void Link::SendCompletedReplies() {
  early_timer_ = {};
  OutputGate held_replies;
  {
    const std::lock_guard lock(lock_);
    std::erase_if(early_connections_, [&](Connection* connection) {
      return connection->TrySendCompletedRepliesLocked(held_replies);
    });
    if (!early_connections_.empty()) ScheduleServiceLocked();
  }
  held_replies.RequestRelease(server_.GetVolume());
}

void Link::NotifyCommitPoint(page::Lsn commit_point) {
  if (lowest_held_lsn_.fetch_add(0) > commit_point) return;
  const std::lock_guard lock(lock_);
  should_retry_held_outputs_ = true;
  ScheduleServiceLocked();
}

void Link::ScheduleServiceLocked() {
  if (loop_ == nullptr || std::exchange(is_service_scheduled_, true)) return;
  io::Task task = [self = shared_from_this()] { self->Service(); };
  if (loop_ == io::EventLoop::GetCurrent()) {
    loop_->Defer(std::move(task));
  } else {
    loop_->Post(std::move(task));
  }
}

void Link::Service() {
  std::unique_lock lock(lock_);
  if (loop_ != io::EventLoop::GetCurrent()) return;  // The link has moved or closed since this was scheduled.
  // A link that has not been greeted has no session to hand over.
  if (is_close_requested_ || (has_sent_pause_ && !has_hello_)) {
    lock.unlock();
    return Close();
  }
  if (probe_ != Probe::kNone) {
    if (probe_ == Probe::kRequested) channel_->SendPing();
    probe_ = channel_->HasUnansweredPing() ? Probe::kSent : Probe::kNone;
  }
  volume::Volume& volume = server_.GetVolume();
  const page::Lsn commit_point = volume.GetCommitPoint();
  // Most calls only write output. Under overload, visiting thousands of held connections would dominate them.
  const bool should_retry =
      std::exchange(should_retry_held_outputs_, false) || lowest_held_lsn_.load() <= commit_point;
  if (should_retry && !held_connections_.empty()) RetryHeldOutputsLocked();
  is_service_scheduled_ = false;
  const page::Lsn lowest_lsn = lowest_held_lsn_.load();
  const bool needs_read_lease = lowest_lsn <= commit_point;
  // An advance during the retry may have been compared with the old value of lowest_held_lsn_.
  if (volume.GetCommitPoint() >= std::max(lowest_lsn, commit_point + 1)) ScheduleServiceLocked();
  if (!held_connections_.empty() && !std::exchange(is_hold_timer_set_, true)) {
    hold_timer_ = loop_->RunAfter(kHoldCheckIntervalNs, [this] {
      const std::lock_guard timer_lock(lock_);
      is_hold_timer_set_ = false;
      should_retry_held_outputs_ = true;
      ScheduleServiceLocked();
    });
  }
  if (HasQueuedRequestsLocked() && gate_timer_ == io::TimerId()) AdmitWaitingTransactionsLocked();
  if (!early_connections_.empty() && early_timer_ == io::TimerId())
    early_timer_ = loop_->RunAfter(kEarlyReplyDelayNs, [this] { SendCompletedReplies(); });
  const bool is_continuation = !sending_batch_.empty();
  if (!is_continuation) {
    sending_batch_.swap(batch_);
    std::swap(sending_parts_, batch_parts_);
  }
  const bool has_large_output = !unsent_reservations_.empty();
  lock.unlock();
  if (needs_read_lease && !volume.HasReadLease()) volume.RequestReadLease();
  if (!expired_sessions_.empty()) InterruptExpiredStatements();
  if (sending_batch_.empty()) return;
  WriteBatch();
  if (has_large_output || is_continuation || !sending_batch_.empty() ||
      channel_->GetUnsentBytes() > kCongestionBytes)
    UpdateCongestion();
}

void Link::RetryHeldOutputsLocked() {
  page::Lsn lowest_lsn = UINT64_MAX;
  std::erase_if(held_connections_, [&](Connection* connection) {
    if (!connection->RetryHeldOutputLocked()) {
      lowest_lsn = std::min(lowest_lsn, connection->GetGateLocked().GetDependencyLsn());
      return false;
    }
    if (connection->ShouldInterruptStatementLocked()) expired_sessions_.push_back(connection->GetId());
    return true;
  });
  lowest_held_lsn_.exchange(lowest_lsn);
}

void Link::WriteBatch(bool ignores_backlog) {
  for (; !sending_parts_.messages.empty(); sending_parts_.messages.pop_front()) {
    channel_->Flush();
    if (!ignores_backlog && channel_->GetUnsentBytes() > 0) return;
    channel_->Send(pgwire::kLinkBatch, sending_parts_.messages.front());
  }
  // The stream's buffer is a single string too.
  if (!ignores_backlog && channel_->GetUnsentBytes() > kCongestionBytes) return channel_->Flush();
  channel_->Send(pgwire::kLinkBatch, sending_batch_);
  channel_->Flush();
  sending_batch_.clear();
  sending_parts_.total_bytes = 0;
  if (sending_batch_.capacity() > kMaxRetainedBatchBytes) sending_batch_.shrink_to_fit();
}

void Link::UpdateCongestion() {
  size_t unsent_bytes = channel_->GetUnsentBytes();
  const std::lock_guard lock(lock_);
  if (!sending_batch_.empty())
    unsent_bytes +=
        sending_parts_.total_bytes + sending_batch_.size() + batch_parts_.total_bytes + batch_.size();
  // Otherwise the channel calls this again when it has drained.
  if (sending_batch_.empty() ? !batch_.empty() : channel_->GetUnsentBytes() == 0) ScheduleServiceLocked();
  if (unsent_bytes == 0 && batch_.empty()) unsent_reservations_.clear();
  const bool was_congested = std::exchange(is_congested_, unsent_bytes > kCongestionBytes);
  if (!was_congested || is_congested_) return;
  for (const auto& [id, connection] : connections_) connection->ScheduleLocked();
}

std::unique_ptr<ConnectionBuffers> Link::AcquireBuffersLocked() {
  if (free_buffers_.empty()) {
    auto buffers = std::make_unique<ConnectionBuffers>();
    ChargeBuffersLocked(*buffers);
    return buffers;
  }
  std::unique_ptr<ConnectionBuffers> buffers = std::move(free_buffers_.back());
  free_buffers_.pop_back();
  return buffers;
}

void Link::ChargeBuffersLocked(ConnectionBuffers& buffers) {
  const size_t size_bytes = sizeof buffers + buffers.arrived.capacity() +
                            (buffers.state_changes != nullptr ? buffers.state_changes->capacity() : 0) +
                            (buffers.large_input ? 0 : buffers.input.capacity()) +
                            (buffers.large_output ? 0 : buffers.output.capacity());
  AddChargeLocked(static_cast<int64_t>(size_bytes - std::exchange(buffers.charged_bytes, size_bytes)));
}

void Link::ReleaseBuffersLocked(std::unique_ptr<ConnectionBuffers> buffers) {
  ChargeBuffersLocked(*buffers);
  if (free_buffers_.size() < kMaxFreeBufferCount && buffers->charged_bytes <= kMaxRetainedBufferBytes &&
      !buffers->large_input && !buffers->large_output) {
    buffers->gate = {};
    buffers->can_use_reserve = false;
    buffers->failure = ConnectionState::Failure::kNone;
    buffers->admission_deadline_ns = 0;
    free_buffers_.push_back(std::move(buffers));
  } else {
    AddChargeLocked(-static_cast<int64_t>(buffers->charged_bytes));
  }
}

void Link::ReleaseIdleMemory() {
  const std::lock_guard lock(lock_);
  for (const auto& buffers : std::exchange(free_buffers_, {})) {
    AddChargeLocked(-static_cast<int64_t>(buffers->charged_bytes));
  }
  batch_.shrink_to_fit();
  held_connections_.shrink_to_fit();
  request_deadlines_ns_.rehash(0);
  discarded_messages_.rehash(0);
  spill_candidate_ids_.rehash(0);
  departed_writer_ids_.rehash(0);
  SpillPausedStatementLocked();
}

void Link::AddChargeLocked(int64_t change_bytes) {
  buffered_bytes_ += change_bytes;
  const int64_t slack_bytes = reservation_.GetBytes() - buffered_bytes_;
  if (slack_bytes < 0) {
    reservation_.ForceGrow(std::min(kChargeStepBytes, buffered_bytes_) - slack_bytes);
  } else if (slack_bytes > 2 * kChargeStepBytes) {
    reservation_.Shrink(slack_bytes - kChargeStepBytes);
  }
}

}  // namespace tusker::compute
