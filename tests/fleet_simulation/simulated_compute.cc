#include "tests/fleet_simulation/simulated_compute.h"

#include "common/fault_injection.h"
#include "common/status.h"
#include "control/state_file.h"
#include "io/fiber.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using pgwire::RecordKind;

constexpr std::string_view kReadyForQuery("Z\0\0\0\5I", 6);
constexpr page::PageId kSavedSessionsPage = 2;
constexpr buffer::BufferPoolOptions kPoolOptions{
    .limit_bytes = kMiB, .max_limit_bytes = kMiB, .frames_per_chunk = 16};

void SendRecord(rpc::Channel& channel, const pgwire::LinkRecord& record) {
  std::string batch;
  pgwire::AppendRecord(batch, record);
  channel.Send(pgwire::kLinkBatch, batch);
}

bool WaitUntil(absl::FunctionRef<bool()> is_done, int64_t timeout_ns) {
  const int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns;
  while (!is_done() && io::GetMonotonicNs() < deadline_ns) io::SleepFor(kMillisecond);
  return is_done();
}

}  // namespace

int WriterOracle::RecordOpening(control::DatabaseId id, page::Lsn opening_lsn) {
  Volume& volume = volumes_[id];
  if (opening_lsn < volume.acknowledged_lsn)
    ReportViolation("{:016x} opened at LSN {}, but {} was acknowledged", id, opening_lsn,
                    volume.acknowledged_lsn);
  return ++volume.writer_count;
}

void WriterOracle::RecordAcknowledgement(control::DatabaseId id, int writer_index, page::Lsn lsn) {
  Volume& volume = volumes_[id];
  if (writer_index != volume.writer_count)
    ReportViolation("writer {} of {:016x} answers after writer {} has opened", writer_index, id,
                    volume.writer_count);
  volume.acknowledged_lsn = std::max(volume.acknowledged_lsn, lsn);
}

void WriterOracle::RecordSessionState(control::DatabaseId id, pgwire::SessionId session_id,
                                      uint64_t request_count) {
  volumes_[id].request_counts[session_id] = request_count;
}

void WriterOracle::CheckSessionState(control::DatabaseId id, pgwire::SessionId session_id,
                                     uint64_t request_count) {
  if (const uint64_t expected_count = volumes_[id].request_counts[session_id];
      request_count != expected_count)
    ReportViolation("session {} of {:016x} resumes after {} of its {} requests", session_id, id,
                    request_count, expected_count);
}

control::AgentClient::Handlers SimulatedCompute::MakeAgentHandlers() {
  control::AgentClient::Handlers handlers;
  handlers.hand_over = std::bind_front(&SimulatedCompute::HandOver, this);
  handlers.list_former_logins = [] { return std::vector<control::FormerLogins>(); };
  handlers.get_status = [this] {
    return control::ComputeStatus{.units = std::min(2, config_.assignment.max_units)};
  };
  handlers.on_assignment = [this](const control::Assignment& assignment) {
    if (standby_) standby_->SetAssignment(assignment);
  };
  handlers.on_promotion = [this](const control::Assignment& assignment, const control::Handover& handover) {
    config_.assignment = assignment;
    config_.handover = handover;
    promoted_.Set();
  };
  handlers.get_lag_bytes = [this] { return replica_volume_->GetLagBytes(); };
  handlers.listen_for_replicas = [this](const std::string& address) {
    if (!pool_) pool_.emplace(*volume_, accountant_, kPoolOptions);
    return volume_->ListenForReplicas(address, [this](rpc::Channel& channel, const rpc::Message& message) {
      compute::AnswerStandbyCall(channel, message, *pool_,
                                 [this](const auto&) { return config_.initial_units; });
    });
  };
  return handlers;
}

void SimulatedCompute::RunAsStandby() {
  replica_volume_ = std::make_unique<volume::ReplicaVolume>(
      environment_, volume::QuorumVolumeOptions{.volume_id = config_.assignment.database_id,
                                                .cluster_key = config_.cluster_key});
  pool_.emplace(*replica_volume_, accountant_, kPoolOptions);
  standby_.emplace(environment_, config_, *replica_volume_, *pool_, *agent_,
                   [](int) { return control::CacheDemand(); });
  promoted_.Wait();
  standby_->StopFollowing();
}

void SimulatedCompute::Start(const std::string& config_path) {
  const auto config = control::LoadState<control::ComputeConfig>(config_path, environment_.disk);
  has_exited_ = !config.ok();
  if (has_exited_) return;
  config_ = *config;
  CountRarePath("simulator.compute_started");
  agent_.emplace(environment_, config_, MakeAgentHandlers(), /*pid=*/1);
  if (config_.assignment.replica) RunAsStandby();
  const control::Assignment& assignment = config_.assignment;
  auto volume =
      volume::QuorumVolume::Open(environment_, accountant_,
                                 {.volume_id = assignment.database_id,
                                  .generation = assignment.generation,
                                  .members = assignment.members,
                                  .cluster_key = config_.cluster_key,
                                  .holds_assignment_lock = true,
                                  .exited_generation = config_.handover.exited_generation,
                                  .confirm_generation = [this] { return agent_->ConfirmGeneration(); }});
  if (!volume.ok()) return agent_->ReportWaiting(GetStatusMessage(volume.status()));
  volume_ = *std::move(volume);
  if (standby_) {
    standby_->Promote(*volume_);
    CountRarePath("simulator.standby_promoted");
  }
  volume_->AddListener(this);
  OnQuorumState(volume_->GetQuorumState());
  // A writer that was paused can finish its opening after its successor has.
  if (!volume_->WaitForReadLease(io::kNoDeadline)) return;
  writer_index_ = oracle_.RecordOpening(assignment.database_id, volume_->GetOpeningLsn());
  has_exited_ = has_exited_ || !LoadSessions();
  if (has_exited_) return;
  listener_ = *environment_.network.Listen(environment_.loop, config_.listen_address, {},
                                           std::bind_front(&SimulatedCompute::AcceptLink, this));
  Trace("serving {} under generation {}", assignment.database_name, assignment.generation);
  CountRarePath("simulator.compute_serving");
  volume_->PublishAddress(listener_->GetAddress());
  agent_->ReportServing(listener_->GetAddress());
}

bool SimulatedCompute::LoadSessions() {
  absl::StatusOr<std::string> page;
  io::Event finished;
  volume_->ReadPage(kSavedSessionsPage, volume_->GetOpeningLsn(),
                    [&](absl::StatusOr<std::string_view> bytes) {
                      page = bytes.ok() ? absl::StatusOr<std::string>(std::string(*bytes)) : bytes.status();
                      finished.Set();
                    });
  finished.Wait();
  if (!page.ok()) return false;
  ByteReader reader(std::string_view(*page).substr(page::kPageHeaderBytes));
  std::vector<Session> sessions;
  ReadEncoded(reader, sessions);
  for (const Session& session : sessions) detached_sessions_[session.id] = session;
  has_loaded_file_ = !sessions.empty();
  return true;
}

void SimulatedCompute::WriteSavedSessions(std::string_view encoded_sessions) {
  std::string redo;
  page::AppendWriteRecord(redo, kSavedSessionsPage, 0, page::kPageHeaderBytes, encoded_sessions, true);
  volume_->Append(redo);
  has_loaded_file_ = false;
}

void SimulatedCompute::AcceptLink(std::unique_ptr<io::Stream> stream) {
  if (refuses_links_) return;
  if (has_loaded_file_) InvalidateFile();
  std::erase_if(links_, [](const Link& link) { return link.channel->IsClosed(); });
  links_.push_back(
      {rpc::Channel::Accept(environment_, std::move(stream), config_.cluster_key,
                            {.on_message = std::bind_front(&SimulatedCompute::HandleMessage, this)})});
}

void SimulatedCompute::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  if (message.type != pgwire::kLinkBatch) return;
  Link& link = *std::ranges::find(links_, channel.shared_from_this(), &Link::channel);
  ByteReader batch(message.payload);
  while (const auto record = pgwire::ReadRecord(batch)) HandleRecord(link, *record);
}

void SimulatedCompute::HandleRecord(Link& link, const pgwire::LinkRecord& record) {
  const pgwire::SessionId id = record.session_id;
  if (record.kind == RecordKind::kOpen) {
    OpenSession(link, id, Decode<pgwire::OpenSession>(record.payload).value_or(pgwire::OpenSession()));
  } else if (record.kind == RecordKind::kData && link.sessions.contains(id)) {
    link.sessions[id].input += record.payload;
    RunInput(link, link.sessions[id]);
  } else if (record.kind == RecordKind::kClose) {
    link.sessions.erase(id);
  } else if (record.kind == RecordKind::kPause) {
    for (auto& [session_id, session] : std::exchange(link.sessions, {})) {
      CountRarePath("simulator.session_handed_over");
      session.token = std::string(pgwire::kSessionTokenPrefix) + environment_.random.GenerateBytes(8);
      detached_sessions_[session_id] = session;
      link.has_detached_sessions = true;
      SendRecord(*link.channel, {RecordKind::kHandOver, session_id, 0,
                                 Encode(pgwire::OpenSession{.session_image = session.token})});
    }
  }
}

void SimulatedCompute::OpenSession(Link& link, pgwire::SessionId id, const pgwire::OpenSession& request) {
  if (request.session_image.empty()) {
    link.sessions[id] = {id};
    oracle_.RecordSessionState(config_.assignment.database_id, id, 0);
    return SendRecord(*link.channel, {RecordKind::kData, id, 0, kReadyForQuery});
  }
  const auto entry = detached_sessions_.find(id);
  if (entry == detached_sessions_.end() || entry->second.token != request.session_image) {
    Trace("session {} has ended during a move", id);
    return SendRecord(*link.channel, {RecordKind::kClose, id});
  }
  Session& session = link.sessions[id] = detached_sessions_.extract(entry).mapped();
  oracle_.CheckSessionState(config_.assignment.database_id, id, session.request_count);
  // The gateway forwards no input of a resumed session before the compute has answered.
  SendRecord(*link.channel, {RecordKind::kCredit, id});
  RunInput(link, session);
}

void SimulatedCompute::RunInput(Link& link, Session& session) {
  if (is_paused_ || link.has_sent_pause || session.input.empty()) return;
  const auto credit_bytes = static_cast<uint32_t>(std::exchange(session.input, {}).size());
  ++running_count_;
  environment_.loop.StartFiber(
      [this, credit_bytes, id = session.id, request_count = ++session.request_count, channel = link.channel] {
        std::string redo;
        page::AppendWriteRecord(redo, 1, 0, page::kPageHeaderBytes, "commit", true);
        const page::Lsn lsn = volume_->Append(redo);
        if (volume_->WaitForCommitPoint(lsn, io::kNoDeadline) && volume_->WaitForReadLease(io::kNoDeadline)) {
          oracle_.RecordAcknowledgement(config_.assignment.database_id, writer_index_, lsn);
          oracle_.RecordSessionState(config_.assignment.database_id, id, request_count);
          SendRecord(*channel, {RecordKind::kData, id, credit_bytes, kReadyForQuery});
        }
        --running_count_;
      });
}

absl::StatusOr<control::Handover> SimulatedCompute::HandOver(const control::HandOverSessions& request) {
  if (is_handing_over_) return absl::AbortedError("the previous move has not finished");
  for (const Link& link : links_) {
    for (const auto& [id, session] : link.sessions) {
      if (link.HasSessions() &&
          std::ranges::count(request.disconnected_gateway_indexes, id >> pgwire::kSessionNumberBits) > 0)
        return absl::AbortedError("a gateway has no controller");
    }
  }
  is_handing_over_ = true;
  const absl::Status status = compute::RunHandoverSteps(*this, *volume_);
  is_handing_over_ = status.ok();
  TUSKER_RETURN_IF_ERROR(status);
  environment_.loop.RunAfter(kSecond, [this] { has_exited_ = true; });
  return control::Handover{config_.assignment.database_id};
}

void SimulatedCompute::StartProbes() {
  for (const Link& link : links_) {
    if (link.HasSessions()) link.channel->SendPing();
  }
}

bool SimulatedCompute::IsProbePending() {
  return std::ranges::any_of(
      links_, [](const Link& link) { return link.HasSessions() && link.channel->HasUnansweredPing(); });
}

absl::Status SimulatedCompute::BeginFile() {
  InvalidateFile();
  return absl::OkStatus();
}

absl::Status SimulatedCompute::PauseSessions() {
  is_paused_ = true;
  if (WaitUntil([this] { return running_count_ == 0; }, 100 * kMillisecond)) return absl::OkStatus();
  return absl::AbortedError("a session has a transaction open");
}

void SimulatedCompute::StartDetaching() {
  CountRarePath("simulator.detaching_started");
  refuses_links_ = true;
  for (Link& link : links_) {
    if (!link.channel->IsReady()) {
      link.channel->Close();
    } else if (!std::exchange(link.has_sent_pause, true)) {
      SendRecord(*link.channel, {RecordKind::kPause});
    }
  }
}

compute::HandoverParticipant::Progress SimulatedCompute::GetProgress() {
  std::erase_if(links_, [](const Link& link) { return link.channel->IsClosed(); });
  return {links_.size(), detached_sessions_.size(), std::ranges::any_of(links_, &Link::HasSessions)};
}

void SimulatedCompute::CloseLinks() {
  for (const Link& link : links_) link.channel->Close();
}

absl::Status SimulatedCompute::FinishFile() {
  std::vector<Session> sessions;
  sessions.reserve(detached_sessions_.size());
  for (const auto& [id, session] : detached_sessions_) sessions.push_back(session);
  WriteSavedSessions(Encode(sessions));
  return absl::OkStatus();
}

void SimulatedCompute::InvalidateFile() { WriteSavedSessions(Encode(std::vector<Session>())); }

void SimulatedCompute::ResumeSessions() {
  is_paused_ = refuses_links_ = false;
  for (Link& link : links_) {
    for (auto& [id, session] : link.sessions) RunInput(link, session);
  }
}

void SimulatedCompute::OnQuorumState(volume::QuorumState state) {
  agent_->ReportQuorum(state == volume::QuorumState::kAvailable);
  has_exited_ |= state == volume::QuorumState::kFenced;
}

}  // namespace tusker::simulation
