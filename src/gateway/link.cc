#include "gateway/link.h"

#include "common/error.h"

namespace tusker::gateway {
namespace {

constexpr size_t kMaxBatchBytes = 256 * kKiB;
constexpr size_t kRetainedBatchBytes = 4 * kKiB;
constexpr int64_t kIdleTimeoutNs = 60 * kSecond;
constexpr int64_t kMaxLazyDelayNs = 1 * kMillisecond;
// Bounds the memory that resumptions take in the compute, and the wait of a request behind them.
constexpr size_t kResumptionWindowBytes = 512 * kKiB;
constexpr size_t kResumptionOverheadBytes = 2 * kKiB;

}  // namespace

Error MakeComputeLostError() {
  return Error(sqlstate::kCrashShutdown,
               "terminating connection because the database's compute process ended")
      .WithHint("Every acknowledged commit is saved. Reconnect to continue.");
}

std::shared_ptr<Link> Link::Connect(const io::Environment& environment, const pgwire::LinkTicket& ticket,
                                    control::DatabaseId database_id, int64_t deadline_ns,
                                    pgwire::GatewayProcess process) {
  auto link = std::make_shared<Link>(environment.loop);
  Link* const self = link.get();
  link->database_id_ = database_id;
  link->cluster_database_id_ = ticket.database_id;
  link->session_id_offset_ = ticket.first_session_id;
  link->accepts_session_state_ = ticket.id.empty() || ticket.accepts_session_state;
  std::unique_ptr<io::Stream> stream =
      environment.network.ConnectPreferringLocal(environment.loop, ticket.compute_address);
  if (!ticket.id.empty()) stream->Write(pgwire::kTicketPreamble + ticket.id);
  link->channel_ = rpc::Channel::Connect(
      environment, std::move(stream), ticket.key,
      {.on_message = [self](rpc::Channel&,
                            const rpc::Message& message) { self->HandleBatch(message.payload); },
       .on_ready = [self](rpc::Channel&) { self->handshake_ended_.Set(); },
       .on_close = [self](rpc::Channel&, const absl::Status&) { self->Close(MakeComputeLostError()); }});
  link->channel_->Send(pgwire::LinkHello{.database_id = ticket.database_id,
                                         .stores_returned_input = true,
                                         .stores_session_state = true,
                                         .process = process,
                                         .sends_input_prefix = true});
  link->handshake_ended_.WaitUntil(deadline_ns);
  if (!link->IsOpen()) return nullptr;
  link->StartIdleTimer();
  return link;
}

Link::~Link() {
  loop_.CancelTimer(lazy_timer_);
  loop_.CancelTimer(idle_timer_);
  channel_->Close();
}

void Link::AddClient(Client& client) {
  loop_.CancelTimer(std::exchange(idle_timer_, {}));
  clients_.emplace(client.GetId(), &client);
}

void Link::RemoveClient(Client& client) {
  uncredited_count_ -= client.TakeUncreditedFlag() ? 1 : 0;
  clients_.erase(client.GetId());
  FinishResumption(client);
  if (clients_.empty()) StartIdleTimer();
}

void Link::EnqueueResumption(const Client& client) {
  // Deferred, so that all sessions that arrive together are ordered.
  if (resumption_queues_[0].empty() && resumption_queues_[1].empty())
    loop_.Defer([self = shared_from_this()] { self->SendResumptions(); });
  resumption_queues_[client.HasWaitingRequest() ? 0 : 1].push_back(client.GetId());
}

void Link::FinishResumption(const Client& client) {
  const auto charge = resumption_charges_.extract(client.GetId());
  if (charge.empty()) return;
  resumption_bytes_ -= charge.mapped();
  SendResumptions();
}

void Link::SendResumptions() {
  for (auto& queue : resumption_queues_) {
    for (; !queue.empty() && resumption_bytes_ < kResumptionWindowBytes && IsOpen(); queue.pop_front()) {
      const auto entry = clients_.find(queue.front());
      const size_t sent_bytes = entry != clients_.end() ? entry->second->SendResumption() : 0;
      if (sent_bytes == 0) continue;
      resumption_charges_[queue.front()] = sent_bytes + kResumptionOverheadBytes;
      resumption_bytes_ += sent_bytes + kResumptionOverheadBytes;
    }
  }
}

void Link::StartIdleTimer() {
  loop_.CancelTimer(idle_timer_);
  idle_timer_ = loop_.RunAfter(is_paused_ ? 0 : kIdleTimeoutNs, [this] { channel_->Close(); });
}

void Link::Send(const pgwire::LinkRecord& record) {
  if (batch_.empty() || lazy_timer_ != io::TimerId()) {
    if (!batch_.empty()) loop_.CancelTimer(std::exchange(lazy_timer_, {}));
    loop_.Defer([self = shared_from_this()] { self->FlushBatch(); });
  }
  AppendToBatch(record);
  if (batch_.size() >= kMaxBatchBytes) FlushBatch();
}

void Link::SendLazily(const pgwire::LinkRecord& record) {
  if (batch_.empty()) {
    lazy_timer_ = loop_.RunAfter(kMaxLazyDelayNs, [this] {
      lazy_timer_ = {};
      FlushBatch();
    });
  }
  AppendToBatch(record);
}

void Link::AppendToBatch(pgwire::LinkRecord record) {
  record.session_id = GetProcessId(record.session_id);
  pgwire::AppendRecord(batch_, record);
}

bool Link::PingCompute() {
  if (channel_->HasUnansweredPing()) return false;
  channel_->SendPing();
  return true;
}

void Link::FlushBatch() {
  if (batch_.empty()) return;
  channel_->Send(pgwire::kLinkBatch, batch_);
  channel_->Flush();
  batch_.clear();
  if (batch_.capacity() > kRetainedBatchBytes) batch_.shrink_to_fit();
}

void Link::Pause() {
  is_paused_ = true;
  std::vector<pgwire::CopyOffer> offers;
  for (const auto& [id, client] : clients_) {
    client->PauseInput();
    if (const auto offer = AcceptsCopyOffers() ? client->MakeCopyOffer() : std::nullopt)
      offers.push_back(*offer);
  }
  Send({pgwire::RecordKind::kPause, 0, 0, offers.empty() ? "" : Encode(offers)});
  for (const auto& queue : std::exchange(resumption_queues_, {})) {
    for (const pgwire::SessionId id : queue) {
      if (const auto entry = clients_.find(id); entry != clients_.end()) entry->second->PostponeResumption();
    }
  }
  if (clients_.empty()) StartIdleTimer();
}

bool Link::HandOverCopies(std::string_view payload) {
  const auto handover = Decode<pgwire::CopyHandover>(payload);
  if (!handover || !is_paused_) return false;
  const std::string token_request = Encode(pgwire::OpenSession{.session_image = handover->token});
  for (const auto& [id, changes] : handover->sessions) {
    if (const auto entry = clients_.find(id); entry != clients_.end())
      entry->second->MoveAsCopy(token_request, changes);
  }
  return true;
}

void Link::HandleBatch(std::string_view batch) {
  const std::shared_ptr<Link> self = shared_from_this();  // A handover may make the database drop this link.
  ByteReader reader(batch);
  while (const std::optional<pgwire::LinkRecord> record = pgwire::ReadRecord(reader)) {
    if (record->kind == pgwire::RecordKind::kPause) {
      Pause();
    } else if (record->kind == pgwire::RecordKind::kHandOver && record->session_id == 0) {
      if (!HandOverCopies(record->payload)) reader.Invalidate();
    } else if (record->kind == pgwire::RecordKind::kSessionState && record->session_id == 0) {
      compute_id_ = Decode<uint64_t>(record->payload).value_or(0);
    } else if (const auto entry = clients_.find(record->session_id - session_id_offset_);
               entry != clients_.end()) {
      entry->second->HandleRecord(*record);
    }
  }
  if (!reader.IsValid()) Close(MakeComputeLostError());
}

void Link::Close(const Error& error) {
  const std::shared_ptr<Link> self =
      weak_from_this().lock();  // A client may make the database drop this link.
  channel_->Close();
  handshake_ended_.Set();
  for (const auto& [id, client] : std::exchange(clients_, {})) client->HandleLinkLoss(error);
}

}  // namespace tusker::gateway
