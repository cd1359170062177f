#include "tests/fleet_simulation/simulated_compute.h"

#include "common/fault_injection.h"
#include "control/state_file.h"
#include "io/fiber.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using pgwire::RecordKind;

constexpr std::string_view kReadyForQuery("Z\0\0\0\5I", 6);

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

void SimulatedCompute::Start(const std::string& config_path) {
  const auto config = control::LoadState<control::ComputeConfig>(config_path, environment_.disk);
  has_exited_ = !config.ok();
  if (has_exited_) return;
  config_ = *config;
  agent_.emplace(
      environment_, config_,
      control::AgentClient::Handlers{.hand_over = [this](const auto&) { return HandOver(); },
                                     .get_status = [] { return control::ComputeStatus{.units = 2}; }},
      /*pid=*/1);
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
  volume_->AddListener(this);
  OnQuorumState(volume_->GetQuorumState());
  // A writer that was paused can finish its opening after its successor has.
  if (!volume_->WaitForReadLease(io::kNoDeadline)) return;
  writer_index_ = oracle_.RecordOpening(assignment.database_id, volume_->GetOpeningLsn());
  listener_ = *environment_.network.Listen(environment_.loop, config_.listen_address, {},
                                           std::bind_front(&SimulatedCompute::AcceptLink, this));
  Trace("serving {} under generation {}", assignment.database_name, assignment.generation);
  agent_->ReportServing(listener_->GetAddress());
}

void SimulatedCompute::AcceptLink(std::unique_ptr<io::Stream> stream) {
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
  if (record.kind == RecordKind::kOpen) {
    const pgwire::OpenSession open =
        Decode<pgwire::OpenSession>(record.payload).value_or(pgwire::OpenSession());
    link.sessions[record.session_id].clear();
    // The gateway forwards no input of a resumed session before the compute has answered.
    SendRecord(*link.channel,
               open.session_image.empty()
                   ? pgwire::LinkRecord{RecordKind::kData, record.session_id, 0, kReadyForQuery}
                   : pgwire::LinkRecord{RecordKind::kCredit, record.session_id});
    if (!open.pending_input.empty()) HandleInput(link, record.session_id, open.pending_input, 0);
  } else if (record.kind == RecordKind::kData) {
    HandleInput(link, record.session_id, record.payload, record.payload.size());
  } else if (record.kind == RecordKind::kClose) {
    link.sessions.erase(record.session_id);
  } else if (record.kind == RecordKind::kPause) {
    for (const auto& [id, input] : std::exchange(link.sessions, {})) {
      CountRarePath("simulator.session_handed_over");
      const pgwire::OpenSession open{.session_image = "image", .pending_input = input};
      SendRecord(*link.channel, {RecordKind::kHandOver, id, 0, Encode(open)});
    }
  }
}

void SimulatedCompute::HandleInput(Link& link, pgwire::SessionId id, std::string_view input,
                                   uint32_t credit_bytes) {
  if (is_handing_over_) {
    link.sessions[id] += input;
    return;
  }
  environment_.loop.StartFiber([=, this, channel = link.channel] {
    ++running_count_;
    std::string redo;
    page::AppendWriteRecord(redo, 1, 0, page::kPageHeaderBytes, "commit", true);
    const page::Lsn lsn = volume_->Append(redo);
    if (volume_->WaitForCommitPoint(lsn, io::kNoDeadline) && volume_->WaitForReadLease(io::kNoDeadline)) {
      oracle_.RecordAcknowledgement(config_.assignment.database_id, writer_index_, lsn);
      SendRecord(*channel, {RecordKind::kData, id, credit_bytes, kReadyForQuery});
    }
    --running_count_;
  });
}

absl::StatusOr<control::Handover> SimulatedCompute::HandOver() {
  if (is_handing_over_ || !WaitUntil([this] { return running_count_ == 0; }, 100 * kMillisecond))
    return absl::AbortedError("a session has a transaction open");
  is_handing_over_ = true;
  listener_.reset();
  for (const Link& link : links_) SendRecord(*link.channel, {RecordKind::kPause});
  WaitUntil([this] { return std::ranges::all_of(links_, &rpc::Channel::IsClosed, &Link::channel); },
            3 * kSecond);
  environment_.loop.RunAfter(kSecond, [this] { has_exited_ = true; });
  return control::Handover{config_.assignment.database_id};
}

void SimulatedCompute::OnQuorumState(volume::QuorumState state) {
  agent_->ReportQuorum(state == volume::QuorumState::kAvailable);
  has_exited_ |= state == volume::QuorumState::kFenced;
}

}  // namespace tusker::simulation
