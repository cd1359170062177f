#include "gateway/link.h"

#include "common/error.h"

namespace tusker::gateway {
namespace {

constexpr size_t kMaxBatchBytes = 256 * kKiB;
constexpr size_t kRetainedBatchBytes = 4 * kKiB;
constexpr int64_t kIdleTimeoutNs = 60 * kSecond;
constexpr int64_t kMaxLazyDelayNs = 1 * kMillisecond;

}  // namespace

Error MakeComputeLostError() {
  return Error(sqlstate::kCrashShutdown,
               "terminating connection because the database's compute process ended")
      .WithHint("Every acknowledged commit is saved. Reconnect to continue.");
}

std::shared_ptr<Link> Link::Connect(const io::Environment& environment, const pgwire::LinkTicket& ticket,
                                    control::DatabaseId database_id, int64_t deadline_ns) {
  auto link = std::make_shared<Link>(environment.loop);
  Link* const self = link.get();
  link->database_id_ = database_id;
  link->cluster_database_id_ = ticket.database_id;
  link->session_id_offset_ = ticket.first_session_id;
  std::unique_ptr<io::Stream> stream =
      environment.network.ConnectPreferringLocal(environment.loop, ticket.compute_address);
  if (!ticket.id.empty()) stream->Write(pgwire::kTicketPreamble + ticket.id);
  link->channel_ = rpc::Channel::Connect(
      environment, std::move(stream), ticket.key,
      {.on_message = [self](rpc::Channel&,
                            const rpc::Message& message) { self->HandleBatch(message.payload); },
       .on_ready = [self](rpc::Channel&) { self->handshake_ended_.Set(); },
       .on_close = [self](rpc::Channel&, const absl::Status&) { self->Close(MakeComputeLostError()); }});
  link->channel_->Send(pgwire::LinkHello{.database_id = ticket.database_id, .stores_returned_input = true});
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
  if (clients_.empty()) StartIdleTimer();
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
  for (const auto& [id, client] : clients_) client->PauseInput();
  Send({pgwire::RecordKind::kPause});
  if (clients_.empty()) StartIdleTimer();
}

void Link::HandleBatch(std::string_view batch) {
  const std::shared_ptr<Link> self = shared_from_this();  // A handover may make the database drop this link.
  ByteReader reader(batch);
  while (const std::optional<pgwire::LinkRecord> record = pgwire::ReadRecord(reader)) {
    if (record->kind == pgwire::RecordKind::kPause) {
      Pause();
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
