#include "gateway/client.h"

#include "common/units.h"
#include "gateway/gateway.h"
#include "pgwire/message.h"
#include "pgwire/read_only_option.h"

namespace tusker::gateway {
namespace {

constexpr int64_t kHandshakeTimeoutNs = 60 * kSecond;
// How long a closing connection may take to receive its last output.
constexpr int64_t kLingerTimeoutNs = 10 * kSecond;
// Input without credit waits in the kernel, except for this much.
constexpr size_t kMinReadBytes = 4 * kKiB;
// A client that sends this much at once is loading data, and is read after the others.
constexpr size_t kMinBulkInputBytes = 16 * kKiB;
// Each link to a compute that has ended may take one attempt. The limit stops a login that ends its compute.
constexpr int kMaxLostLinkCount = 16;
// A client may send its last requests and close without waiting. They are dropped after a stall of this
// length.
constexpr int64_t kClosedClientStallNs = 1 * kSecond;
// With less input than this in the kernel, the client's close is not waiting for room.
constexpr size_t kMinFullBacklogBytes = 32 * kKiB;
constexpr int kEnlargedBacklogBytes = 8 * kMiB;  // Twice the largest send buffer of a Linux client.
constexpr int kMaxEnlargedBacklogCount = 32;
// The settings of an ended session wait for the next compute outside every other limit.
constexpr size_t kMaxEndedSessionBytes = 4 * kKiB;
constexpr size_t kMaxBatchOverheadBytes = 512 * kKiB;  // For the other records of a batch.

// True if `output` ends with a ReadyForQuery message that reports an open transaction.
bool EndsInTransaction(std::string_view output) {
  return output.ends_with(std::string_view("Z\0\0\0\5T", 6));
}

// For the first record that answers the kOpen of a resumption.
bool ContinuesSession(const pgwire::LinkRecord& record) {
  if (record.kind != pgwire::RecordKind::kSessionState) return record.kind == pgwire::RecordKind::kCredit;
  ByteReader changes(record.payload);
  const std::optional<pgwire::StateChange> change = pgwire::ReadStateChange(changes);
  return change && change->GetKind() == pgwire::StateKind::kReset;
}

}  // namespace

Client::Client(Gateway& gateway, pgwire::SessionId id, std::unique_ptr<io::Stream> stream)
    : gateway_(gateway),
      stream_(std::move(stream)),
      handshake_(std::make_unique<Handshake>(gateway.GetHandshakePolicy(stream_->IsLoopback()),
                                             gateway.GetEnvironment().random)),
      copy_(gateway.GetStatePool()),
      slot_(gateway.GetSlots(), id),
      id_(id),
      may_only_cancel_(gateway.IsDraining() && gateway.IsOnApplicationHost()) {
  stream_->LimitReadSize(kMinReadBytes);
  stream_->SetHandler(this);
  // A burst of new connections must not delay the open sessions.
  stream_->SetLowPriority(true);
  timer_ = gateway_.GetLoop().RunAfter(kHandshakeTimeoutNs, [this] {
    Fail(Error(sqlstate::kQueryCanceled, "canceling authentication due to timeout"));
  });
}

Client::~Client() {
  if (shared_login_ != nullptr) gateway_.GetLoop().CancelTimer(shared_login_->timer);
  if (routing_ != nullptr) gateway_.GetLoop().CancelTimer(routing_->report_timer);
  gateway_.GetLoop().CancelTimer(timer_);
  ReleaseEnlargedBacklog();
  gateway_.AddQueuedBytes(-std::ssize(queued_output_));
  gateway_.AddBufferedBytes(-static_cast<int64_t>(buffered_bytes_));
  CloseSession();
  if (database_name_) gateway_.GetStatePool().Release(*database_name_);
}

size_t Client::OnData(std::string_view input) {
  if (routing_ != nullptr && routing_->answered_bytes > 0) {
    const size_t answered_bytes = std::exchange(routing_->answered_bytes, 0);
    return answered_bytes + (input.size() > answered_bytes ? OnData(input.substr(answered_bytes)) : 0);
  }
  if (IsMoving()) {
    has_unread_request_ = tracker_.IsIdle();
    if (is_resumption_queued_) link_->EnqueueResumption(*this);
    stream_->SetReading(false);
    return 0;
  }
  if ((needs_route_ || needs_verifier_ || IsOpening()) && !is_closing_) return 0;
  if (link_ != nullptr) {
    if ((routing_ != nullptr || link_->HasReplicas()) && DivertInput(input)) return 0;
    const size_t forwarded_bytes = ForwardInput(input);
    if (std::exchange(has_unread_request_, false)) SendPendingCancel();
    return forwarded_bytes;
  }
  return is_closing_ ? input.size() : HandleHandshakeInput(input);
}

void Client::ResumeHandshake(bool are_routes_confirmed) {
  if (!std::exchange(needs_route_, false) || is_closing_) return;
  if (const std::string& name = handshake_->GetDatabaseName();
      !are_routes_confirmed && gateway_.FindRoute(name) == nullptr) {
    return Fail(
        Error(sqlstate::kCannotConnectNow,
              fmt::format("this gateway reaches no controller, and has no route to database \"{}\"", name)));
  }
  stream_->SetReading(true);
  HandleHandshakeInput({});
}

size_t Client::HandleHandshakeInput(std::string_view input) {
  try {
    return ContinueHandshake(input);
  } catch (const Error& error) {
    if (error.sqlstate == sqlstate::kInvalidPassword) ++gateway_.GetCounters().authentication_failure_count;
    if (error.sqlstate == sqlstate::kTooManyConnections) ++gateway_.GetCounters().refused_count;
    Fail(error);
    return input.size();
  }
}

size_t Client::ContinueHandshake(std::string_view input) {
  const size_t input_bytes = input.size();
  Handshake::Step step;
  do {
    std::string output;
    step = handshake_->Advance(input, output);
    // Only before any authentication request does libpq go on to the next host of its URL.
    if (may_only_cancel_ && !handshake_->GetSession().user_name.empty())
      ThrowError(sqlstate::kCannotConnectNow, "the gateway is shutting down");
    stream_->Write(output);
  } while (step == Handshake::Step::kContinue);

  if (step == Handshake::Step::kStartTls || step == Handshake::Step::kStartDirectTls) {
    handshake_->SetCertificateHash(gateway_.GetCertificateHash());
    stream_ = gateway_.StartTls(std::move(stream_), /*is_direct=*/step == Handshake::Step::kStartDirectTls);
    stream_->SetHandler(this);
  } else if (step == Handshake::Step::kCancel) {
    stream_->SetReading(false);
    gateway_.CancelAndClose(handshake_->GetCancelRequest(), id_);
  } else if (step == Handshake::Step::kNeedsRoute) {
    needs_route_ = true;
    stream_->SetReading(false);
    gateway_.ConfirmRoutes(id_);
  } else if (step == Handshake::Step::kNeedsVerifier) {
    needs_verifier_ = true;
    stream_->SetReading(false);
    const int64_t now_ns = gateway_.GetLoop().GetClock().GetMonotonicNs();
    if (auto verifiers = slot_.ChargeLoginQuery(handshake_->GetDatabaseId(), now_ns)) {
      shared_login_ = std::make_unique<SharedLogin>(SharedLogin{std::move(verifiers), now_ns});
      shared_login_->timer =
          gateway_.GetLoop().RunAfter(SharedVerifiers::GetPollDelayNs(0), [this] { PollSharedVerifiers(); });
    } else {
      gateway_.ConnectToDatabase(*this, handshake_->GetDatabaseId());
    }
  } else if (step == Handshake::Step::kAuthenticated) {
    gateway_.GetLoop().CancelTimer(std::exchange(timer_, {}));
    stream_->SetReading(false);
    const pgwire::OpenSession& session = handshake_->GetSession();
    const auto name = std::ranges::find(session.parameters, "application_name",
                                        &std::pair<std::string, std::string>::first);
    const bool is_owner = session.owner_name.empty() && !pgwire::IsReadOnlyLogin(session.parameters);
    slot_.AssignToDatabase(handshake_->GetDatabaseId(), is_owner,
                           name != session.parameters.end() ? name->second : "", gateway_.GetDatabaseCount());
    gateway_.ConnectToDatabase(*this, handshake_->GetDatabaseId());
  }
  return input_bytes - input.size();
}

void Client::PollSharedVerifiers() {
  SharedLogin& login = *shared_login_;
  login.timer = {};
  if (is_closing_) return;
  if (login.verifiers->HasReplyAfter(login.arrival_ns)) return OfferMechanisms();
  login.query_ns = gateway_.GetLoop().GetClock().GetMonotonicNs();
  if (!slot_.TryBeginSharedQuery(handshake_->GetDatabaseId(), login.query_ns)) {
    login.timer =
        gateway_.GetLoop().RunAfter(SharedVerifiers::GetPollDelayNs(login.query_ns - login.arrival_ns),
                                    [this] { PollSharedVerifiers(); });
    return;
  }
  try {
    gateway_.ConnectToDatabase(*this, handshake_->GetDatabaseId());
  } catch (const Error& error) {
    Fail(error);
  }
}

void Client::SendLoginQuery() {
  if (!link_->AcceptsLoginQuery()) return HandleLoginReply({pgwire::RecordKind::kClose});
  ++gateway_.GetCounters().login_query_count;
  if (shared_login_ != nullptr) shared_login_->reply.clear();
  const std::string user_name = shared_login_ != nullptr ? "" : handshake_->GetSession().user_name;
  link_->Send({pgwire::RecordKind::kOpen, id_, 0,
               Encode(pgwire::OpenSession{.user_name = user_name, .is_login_query = true})});
}

void Client::HandleLoginReply(const pgwire::LinkRecord& record) {
  const bool is_data =
      record.kind == pgwire::RecordKind::kData || record.kind == pgwire::RecordKind::kPartialData;
  if (is_data && shared_login_ != nullptr) shared_login_->reply.append(record.payload);
  // A compute that cannot confirm its reply sends an error in its place.
  if (is_data && shared_login_ == nullptr && !handshake_->SetVerifier(record.payload))
    return Fail(
        Error(sqlstate::kCannotConnectNow, "the login cannot be confirmed: too few storage nodes answered"));
  if (record.kind != pgwire::RecordKind::kClose) return;
  std::exchange(link_, nullptr)->RemoveClient(*this);
  if (shared_login_ != nullptr) {
    const auto verifiers = Decode<pgwire::RoleVerifiers>(shared_login_->reply);
    // The compute of an older release does not know that query.
    if (!verifiers)
      return Fail(Error(sqlstate::kTooManyConnections, "too many failed logins of this database's roles"));
    gateway_.GetSlots().SetRoleCount(handshake_->GetDatabaseId(), std::ssize(*verifiers));
    shared_login_->verifiers->StoreReply(shared_login_->query_ns, *verifiers);
  }
  OfferMechanisms();
}

void Client::OfferMechanisms() {
  if (const std::unique_ptr<SharedLogin> login = std::move(shared_login_))
    handshake_->SetVerifier(login->verifiers->FindVerifier(handshake_->GetSession().user_name));
  needs_verifier_ = false;
  std::string output;
  handshake_->OfferMechanisms(output);
  stream_->Write(output);
  stream_->SetReading(true);
}

bool Client::IsMoving() const {
  return handshake_ == nullptr && !is_closing_ && (link_ == nullptr || is_resuming_ || link_->IsPaused());
}

std::optional<IdBlock> Client::GetTokenBlock() const {
  if (has_lost_compute_) return last_id_block_;
  const auto session = Decode<pgwire::OpenSession>(handover_);
  if (!session || !session->session_image.starts_with(pgwire::kSessionTokenPrefix)) return std::nullopt;
  return last_id_block_;
}

void Client::AttachToLink(Link& link, const control::Route& route) {
  if (handshake_ != nullptr && !needs_verifier_ && !link.AcceptsUser(handshake_->GetSession().user_name))
    return Fail(Error(sqlstate::kCannotConnectNow, "the user in the gateway's URL has changed"));
  // The compute checks only the login of the link, which may be newer than the client's.
  if (handshake_ != nullptr && gateway_.IsOnApplicationHost() && handshake_->HasOutdatedVerifier(route))
    return Fail(Error(sqlstate::kCannotConnectNow, "the password in the gateway's URL has changed"));
  // The compute would count the session as a login under the new name, and so release the old one.
  if (handshake_ != nullptr && !handshake_->GetDatabaseName().empty() &&
      handshake_->GetDatabaseName() != route.database_name)
    return Fail(Error(sqlstate::kCannotConnectNow, "the database was renamed during the login"));
  link_ = &link;
  database_id_ = link.GetDatabaseId();
  link_->AddClient(*this);
  if (needs_verifier_) return SendLoginQuery();
  if (handshake_ != nullptr) {
    pgwire::TrustedOpenSession session = handshake_->GetSession();
    // The route may have changed since the password was checked.
    session.login_version = session.login_version.value_or(route.login_version);
    return link_->Send(
        {pgwire::RecordKind::kOpen, id_, 0,
         gateway_.IsOnApplicationHost() ? Encode<pgwire::OpenSession>(session) : Encode(session)});
  }
  is_resuming_ = true;
  if (has_lost_compute_ || is_moving_as_copy_) {
    if (!link_->AcceptsSessionState()) return Fail(MakeComputeLostError());
    is_resumption_queued_ = true;
    return link_->EnqueueResumption(*this);
  }
  link_->Send({pgwire::RecordKind::kOpen, id_, 0, handover_});
  if (!link_->AnswersResumption()) FinishOpening();
}

std::optional<pgwire::CopyOffer> Client::MakeCopyOffer() const {
  if (handshake_ != nullptr || is_resuming_ || !tracker_.IsIdleOutsideTransaction() || !CanResumeFromCopy() ||
      !tracker_.GetUnansweredInput().value_or("").empty())
    return std::nullopt;
  if (routing_ != nullptr &&
      (routing_->stage != Routing::Stage::kIdle || !routing_->unnamed_statement_change.empty()))
    return std::nullopt;
  return pgwire::CopyOffer{id_, static_cast<uint32_t>(copy_.GetSizeBytes())};
}

void Client::MoveAsCopy(std::string_view token_request, std::string_view state_changes) {
  copy_.Complete(state_changes);
  handover_ = token_request;
  is_moving_as_copy_ = true;
  ContinueOnNextCompute();
}

size_t Client::SendResumption() {
  if (!std::exchange(is_resumption_queued_, false)) return 0;
  const std::string request = EncodeResumption(copy_.EncodeEntries(), /*includes_input=*/true);
  link_->Send({pgwire::RecordKind::kOpen, id_, 0, request});
  return request.size();
}

std::string Client::EncodeResumption(std::string_view state, bool includes_input) const {
  pgwire::ResumeSession resumption{
      .lost_compute_id = compute_id_,
      .state = state,
      .database_name = database_name_ ? gateway_.GetStatePool().GetBytes(*database_name_) : ""};
  const std::string token =
      is_moving_as_copy_
          ? Decode<pgwire::OpenSession>(handover_).value_or(pgwire::OpenSession()).session_image
          : "";
  resumption.handover_token = token;
  if (includes_input) {
    resumption.unanswered_input = tracker_.GetUnansweredInput().value_or("");
    resumption.has_request_failed = tracker_.HasRequestFailed();
    resumption.skipped_input = tracker_.GetSkippedInput();
  }
  return Encode(pgwire::OpenSession{.session_image = std::string(pgwire::kSessionTokenPrefix),
                                    .pending_input = Encode(resumption)});
}

void Client::ReleaseTemporarySchema() {
  std::string settings;
  copy_.AppendEntry(pgwire::StateKind::kSettings, "", settings);
  if (settings.size() > kMaxEndedSessionBytes ||
      settings.find(pgwire::kTemporarySchemaMarker) == std::string::npos)
    return;
  gateway_.ReportEndedSession(database_id_, id_, last_id_block_,
                              EncodeResumption(settings, /*includes_input=*/false));
}

void Client::PostponeResumption() {
  if (!std::exchange(is_resumption_queued_, false)) return;
  std::exchange(link_, nullptr)->RemoveClient(*this);
  ReconnectToDatabase();
}

void Client::FinishOpening() {
  compute_id_ = link_->GetComputeId();
  if (compute_id_ == 0) {
    copy_.Discard();
  } else if (handshake_ == nullptr && !copy_.IsComplete()) {
    link_->Send({pgwire::RecordKind::kSessionState, id_});
  }
  if (has_lost_compute_ || is_moving_as_copy_) link_->FinishResumption(*this);
  has_lost_compute_ = is_moving_as_copy_ = false;
  if (handshake_ != nullptr) SendKeyData();
  std::string().swap(handover_);
  is_resuming_ = false;
  lost_link_count_ = 0;
  due_output_credit_bytes_ = 0;
  input_credit_bytes_ = link_->IsPaused() ? 0 : pgwire::kInitialInputCreditBytes;
  UpdateReading();
  ReportReplicaRead();
  if (!has_unread_request_ && !link_->IsPaused()) SendPendingCancel();
}

void Client::SendPendingCancel() {
  if (std::exchange(has_pending_cancel_, false)) link_->Send({pgwire::RecordKind::kCancel, id_});
}

void Client::SendKeyData() {
  database_name_ = gateway_.GetStatePool().Acquire(handshake_->GetDatabaseName());
  for (const auto& [name, value] : handshake_->GetSession().parameters)
    prefers_replica_ |= name == "options" && value.find(pgwire::kReadOnlyOption) != std::string::npos;
  handshake_.reset();
  stream_->SetLowPriority(false);
  cancel_secret_ = static_cast<uint32_t>(gateway_.GetEnvironment().random.GenerateUint64());
  std::string key_data;
  pgwire::MessageWriter(key_data, 'K')
      .AddInt32(static_cast<int32_t>(link_->GetProcessId(id_)))
      .AddInt32(static_cast<int32_t>(cancel_secret_));
  stream_->Write(key_data);
}

void Client::HandleLinkLoss(const Error& error) {
  const bool was_opening = IsOpening();
  const IdBlock id_block = std::exchange(link_, nullptr)->GetIdBlock();
  is_resumption_queued_ = is_token_refused_ = false;
  if (error.sqlstate != sqlstate::kCrashShutdown || ++lost_link_count_ > kMaxLostLinkCount)
    return Fail(error);
  if (!was_opening) {
    ++gateway_.GetCounters().interrupted_session_count;
    last_id_block_ = id_block;
    has_lost_compute_ = true;
    if (!CanResumeFromCopy()) return Fail(error);
    SendQueuedOutput();
    has_uncredited_input_ = false;
    std::string().swap(handover_);
    std::string().swap(returned_input_);
    PauseInput();
  }
  ReconnectToDatabase();
}

bool Client::RefusesReplaceableToken(const pgwire::LinkRecord& record) const {
  // An unanswered request may have run on a compute that took the token, and whose marks are not known.
  return is_resuming_ && !has_lost_compute_ && !is_moving_as_copy_ &&
         record.kind != pgwire::RecordKind::kCredit && GetTokenBlock() && tracker_.IsIdle() &&
         link_->GetComputeId() != compute_id_ && CanResumeFromCopy();
}

bool Client::CanResumeFromCopy() const {
  const std::optional<std::string_view> input = tracker_.GetUnansweredInput();
  return copy_.IsResumable() && !is_inside_message_ && input &&
         copy_.GetSizeBytes() + input->size() + tracker_.GetSkippedInput().value_or("").size() <=
             GetMaxOpenBytes();
}

size_t Client::GetMaxOpenBytes() const {
  return (gateway_.IsOnApplicationHost() ? pgwire::kMaxTicketBatchBytes : rpc::kMaxMessageBytes) -
         kMaxBatchOverheadBytes;
}

void Client::ReconnectToDatabase() {
  try {
    gateway_.ConnectToDatabase(*this, database_id_);
  } catch (const Error& refusal) {
    Fail(refusal);
  }
}

bool Client::AnswerBegin(std::string_view input) {
  if (pgwire::kMessageHeaderBytes + input.size() >= input_credit_bytes_ || !queued_output_.empty() ||
      !link_->HasVersion2())
    return false;
  const std::string reply = tracker_.PredictBeginReply(input);
  if (reply.empty()) return false;
  std::string request;
  pgwire::MessageWriter(request, pgwire::kAnsweredBeginType).AddBytes({});
  request.append(input);
  input_credit_bytes_ -= request.size();
  link_->SendLazily({pgwire::RecordKind::kData, id_, TakeDueCredit(), request});
  tracker_.TrackAnsweredBegin(input, reply);
  stream_->Write(reply);
  ++gateway_.GetCounters().answered_begin_count;
  return true;
}

bool Client::ForwardWithoutCredit(std::string_view input) {
  if (input.size() <= input_credit_bytes_ || input.size() > pgwire::kMaxUncreditedBytes ||
      !tracker_.IsIdle() || !link_->IsOpen() || !link_->HasVersion2() || has_uncredited_input_ ||
      link_->GetUncreditedCount() >= pgwire::kMaxUncreditedSessionCount)
    return false;
  // Only a whole request is sure to be answered. COPY data that follows an error, for one, is not.
  SessionTracker tracker = tracker_;
  tracker.TrackInput(input);
  if (!tracker.IsAwaitingReply()) return false;
  tracker_ = std::move(tracker);
  has_uncredited_input_ = true;
  ++link_->GetUncreditedCount();
  link_->Send({pgwire::RecordKind::kUncreditedData, id_, TakeDueCredit(), input});
  return true;
}

size_t Client::ForwardInput(std::string_view input) {
  if (AnswerBegin(input) || ForwardWithoutCredit(input)) return input.size();
  const std::string_view payload = input.substr(0, input_credit_bytes_);
  if (!payload.empty()) {
    tracker_.TrackInput(payload);
    input_credit_bytes_ -= payload.size();
    stream_->SetLowPriority(payload.size() >= kMinBulkInputBytes);
    link_->Send({pgwire::RecordKind::kData, id_, TakeDueCredit(), payload});
  }
  UpdateReading();
  return payload.size();
}

uint32_t Client::TakeDueCredit() {
  return buffered_bytes_ == 0 ? static_cast<uint32_t>(std::exchange(due_output_credit_bytes_, 0)) : 0;
}

void Client::PauseInput() {
  input_credit_bytes_ = 0;
  UpdateReading();
}

void Client::ContinueOnNextCompute() {
  SendQueuedOutput();
  last_id_block_ = link_->GetIdBlock();
  std::exchange(link_, nullptr)->RemoveClient(*this);
  try {
    // Only a compute of protocol version 2 or lower sends whole images. No message of the link could hold it.
    const size_t max_bytes = GetMaxOpenBytes();
    if (handover_.size() > max_bytes) {
      ThrowError(
          sqlstate::kCrashShutdown,
          "terminating connection because the database moved, and the session's state exceeds {} bytes",
          max_bytes);
    }
    gateway_.ConnectToDatabase(*this, database_id_);
  } catch (const Error& error) {
    Fail(error);
  }
}

void Client::UpdateReading() {
  stream_->LimitReadSize(std::max(input_credit_bytes_, kMinReadBytes));
  // A cancel request during a move counts only if a request has preceded it.
  stream_->SetReading(input_credit_bytes_ > 0 || (IsMoving() && tracker_.IsIdle() && !has_unread_request_));
  if (input_credit_bytes_ > 0 || handshake_ != nullptr || IsMoving()) return;
  stall_start_ns_ = gateway_.GetLoop().GetClock().GetMonotonicNs();
  if (timer_ == io::TimerId()) ScheduleStallCheck(kClosedClientStallNs / 2);
}

void Client::ScheduleStallCheck(int64_t delay_ns) {
  timer_ = gateway_.GetLoop().RunAfter(delay_ns, [this] { CheckStalledInput(); });
}

void Client::CheckStalledInput() {
  timer_ = {};
  if (input_credit_bytes_ > 0 || IsMoving()) return ReleaseEnlargedBacklog();
  const int64_t stall_ns = gateway_.GetLoop().GetClock().GetMonotonicNs() - stall_start_ns_;
  if (stall_ns >= kClosedClientStallNs / 2) {
    const io::InputBacklog backlog = stream_->GetInputBacklog();
    if (backlog.ends_in_close && stall_ns >= kClosedClientStallNs) return gateway_.RemoveClient(id_);
    if (backlog.byte_count >= kMinFullBacklogBytes && !has_enlarged_backlog_ &&
        gateway_.GetEnlargedBacklogCount() < kMaxEnlargedBacklogCount) {
      has_enlarged_backlog_ = true;
      ++gateway_.GetEnlargedBacklogCount();
      stream_->EnlargeInputBacklog(kEnlargedBacklogBytes);
    } else if (backlog.byte_count >= kMinFullBacklogBytes && !has_enlarged_backlog_ &&
               stall_ns >= kClosedClientStallNs) {
      ProbeForClose();
    }
  }
  ScheduleStallCheck(stall_ns < kClosedClientStallNs ? kClosedClientStallNs / 2 : kClosedClientStallNs);
}

void Client::ProbeForClose() {
  if (is_inside_message_ || stream_->GetUnsentBytes() > 0) return;
  // The protocol allows a ParameterStatus at any time, and this value never changes.
  std::string message;
  pgwire::MessageWriter(message, 'S').AddString("integer_datetimes").AddString("on");
  SendQueuedOutput();
  stream_->Write(message);
}

void Client::ReleaseEnlargedBacklog() {
  if (std::exchange(has_enlarged_backlog_, false)) --gateway_.GetEnlargedBacklogCount();
}

void Client::HandleRecord(const pgwire::LinkRecord& record) {
  if (needs_verifier_) return HandleLoginReply(record);
  if (is_token_refused_ || RefusesReplaceableToken(record)) {
    is_token_refused_ = record.kind != pgwire::RecordKind::kClose;
    if (is_token_refused_) return;
    std::exchange(link_, nullptr)->RemoveClient(*this);
    ++gateway_.GetCounters().interrupted_session_count;
    has_lost_compute_ = true;
    std::string().swap(handover_);
    return ReconnectToDatabase();
  }
  if (has_lost_compute_ && ContinuesSession(record)) ++gateway_.GetCounters().resumed_session_count;
  if (IsOpening()) FinishOpening();
  if (record.kind == pgwire::RecordKind::kSessionState) return copy_.ApplyChanges(record.payload);
  if (record.kind == pgwire::RecordKind::kCancel) return CancelReplicaRead(record.payload);
  if (record.kind == pgwire::RecordKind::kData) copy_.ConfirmChanges();
  if (record.kind == pgwire::RecordKind::kClose) {
    std::exchange(link_, nullptr)->RemoveClient(*this);
    return CloseWhenSent();
  }
  if (record.kind == pgwire::RecordKind::kReturnedData) {
    returned_input_.append(record.payload);
    return;
  }
  if (record.kind == pgwire::RecordKind::kInputPrefix) {
    return link_->Send(
        {record.kind, id_, 0, std::string_view(returned_input_).substr(0, pgwire::kMaxInputPrefixBytes)});
  }
  if (record.kind == pgwire::RecordKind::kRecall)
    return link_->Send({pgwire::RecordKind::kReturnedData, id_, 0, std::exchange(returned_input_, {})});
  if (link_->IsPaused() && record.kind != pgwire::RecordKind::kData) {
    handover_.append(record.payload);
    if (record.kind == pgwire::RecordKind::kHandOver) ContinueOnNextCompute();
    return;
  }
  if (record.credit_bytes > 0 && !link_->IsPaused()) {
    input_credit_bytes_ += record.credit_bytes;
    UpdateReading();
  }
  if (record.payload.empty()) return;
  is_inside_message_ = record.kind == pgwire::RecordKind::kPartialData;
  tracker_.TrackOutput(record.payload);
  if (tracker_.IsIdle()) {
    if (TakeUncreditedFlag()) --link_->GetUncreditedCount();
    // A resumption that meets a move answers the request before its cancellation can be sent.
    has_pending_cancel_ &= has_unread_request_;
  }
  if (routing_ != nullptr && DiscardHiddenReply(record.payload)) return;
  QueueOutput(record.payload);
}

void Client::QueueOutput(std::string_view output) {
  const bool is_queued = !queued_output_.empty();
  queued_output_.append(output);
  if (!gateway_.AddQueuedBytes(std::ssize(output))) return SendQueuedOutput();
  if (!is_queued) gateway_.GetSendQueue().AddSession(link_->GetDatabaseId(), id_, EndsInTransaction(output));
}

void Client::SendQueuedOutput() {
  if (queued_output_.empty()) return;
  gateway_.AddQueuedBytes(-std::ssize(queued_output_));
  due_output_credit_bytes_ += queued_output_.size();
  stream_->Write(queued_output_);
  std::string().swap(queued_output_);
  stream_->Flush();
  UpdateOutputCredit();
}

void Client::UpdateOutputCredit() {
  const size_t unsent_bytes = stream_->GetUnsentBytes();
  if (buffered_bytes_ == 0 && unsent_bytes > 0)
    backlog_start_ns_ = gateway_.GetLoop().GetClock().GetMonotonicNs();
  gateway_.AddBufferedBytes(
      static_cast<int64_t>(unsent_bytes - std::exchange(buffered_bytes_, unsent_bytes)));
  if (link_ == nullptr || IsOpening() || buffered_bytes_ > 0 ||
      due_output_credit_bytes_ < pgwire::kInitialOutputCreditBytes / 2)
    return;
  link_->Send(
      {pgwire::RecordKind::kCredit, id_, static_cast<uint32_t>(std::exchange(due_output_credit_bytes_, 0))});
}

void Client::OnDrain() {
  if (is_closing_ && stream_->GetUnsentBytes() == 0) return gateway_.RemoveClient(id_);
  UpdateOutputCredit();
}

void Client::OnClose(const absl::Status& /*reason*/) { gateway_.RemoveClient(id_); }

void Client::Cancel(uint32_t secret) {
  if (handshake_ != nullptr || is_closing_ || secret != cancel_secret_) return;
  if (routing_ != nullptr && routing_->stage != Routing::Stage::kIdle) {
    routing_->is_canceled = true;  // The writer gets the request together with its cancellation.
    if (IsOnReplica()) ContinueOnWriter();
    return;
  }
  if (!IsMoving() && !has_unread_request_) return link_->Send({pgwire::RecordKind::kCancel, id_});
  has_pending_cancel_ |= has_unread_request_ || !tracker_.IsIdle();
}

void Client::Fail(const Error& error) {
  SendQueuedOutput();
  if (!is_inside_message_ && !is_closing_) {
    std::string message;
    pgwire::AppendErrorMessage(message, pgwire::Severity::kFatal, error);
    stream_->Write(copy_.GetTerminationMessage() != nullptr ? *copy_.GetTerminationMessage() : message);
  }
  CloseSession();
  CloseWhenSent();
}

void Client::CloseSession() {
  if (std::exchange(has_lost_compute_, false) && (link_ == nullptr || is_resumption_queued_))
    ReleaseTemporarySchema();
  if (link_ == nullptr) return;
  // Otherwise the compute would wait for the session until its timeout.
  if (is_moving_as_copy_ && is_resumption_queued_)
    link_->Send({pgwire::RecordKind::kOpen, id_, 0, handover_});
  link_->Send({pgwire::RecordKind::kClose, id_});
  std::exchange(link_, nullptr)->RemoveClient(*this);
}

void Client::CloseWhenSent() {
  SendQueuedOutput();
  stream_->Flush();
  if (stream_->GetUnsentBytes() == 0) return gateway_.RemoveClient(id_);
  is_closing_ = true;
  has_lost_compute_ = is_resumption_queued_ = false;
  stream_->SetReading(true);
  gateway_.GetLoop().CancelTimer(timer_);
  timer_ = gateway_.GetLoop().RunAfter(kLingerTimeoutNs, [this] { gateway_.RemoveClient(id_); });
}

}  // namespace tusker::gateway
