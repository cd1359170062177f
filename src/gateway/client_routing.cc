// How a Client sends a read to a replica. The request stays unconsumed in the stream until the replica has
// answered, so after a refusal it takes the usual path to the writer, also across a move or a crash.
#include "gateway/client.h"
#include "gateway/gateway.h"
#include "pgwire/message.h"

namespace tusker::gateway {
namespace {

// A shorter read costs the writer nothing, and pg_stat_activity does not show it.
constexpr int64_t kReportDelayNs = 20 * kMillisecond;

}  // namespace

bool Client::DivertInput(std::string_view input) {
  if (routing_ == nullptr) routing_ = std::make_unique<Routing>();
  Routing& routing = *routing_;
  if (routing.stage == Routing::Stage::kIdle && TryReadOnReplica(input)) return true;
  if (routing.stage != Routing::Stage::kOnReplica && !routing.unnamed_statement_change.empty()) {
    std::string change = std::exchange(routing.unnamed_statement_change, {});
    const std::string description = std::exchange(routing.unnamed_description, {});
    if (!ReplacesUnnamedStatement(input)) {
      if (change[0] == 'P' && link_->AcceptsRoutedParse()) {
        const std::string parse = std::exchange(change, {});
        pgwire::MessageWriter(change, pgwire::kRoutedParseType)
            .AddBytes(std::string_view(parse).substr(pgwire::kMessageHeaderBytes))
            .AddBytes(description);
      }
      pgwire::MessageWriter(change, 'S').AddBytes({});
      routing.unsent_input = std::move(change);
      routing.stage = Routing::Stage::kUpdatingWriter;
    }
  }
  if (routing.stage == Routing::Stage::kOnReplica || routing.stage == Routing::Stage::kUpdatingWriter) {
    if (!routing.unsent_input.empty()) routing.unsent_input.erase(0, ForwardInput(routing.unsent_input));
    stream_->SetReading(false);
    return true;
  }
  routing.stage = Routing::Stage::kIdle;
  if (std::exchange(routing.is_canceled, false)) has_pending_cancel_ = has_unread_request_ = true;
  return false;
}

bool Client::TryReadOnReplica(std::string_view input) {
  if (!link_->HasReplicas() || !tracker_.IsIdleOutsideTransaction() || !copy_.IsResumable() ||
      has_pending_cancel_ || buffered_bytes_ > 0)
    return false;
  const std::optional<ReadRequest> request = ParseReadRequest(input, copy_);
  if (!request) return false;
  // Unlike a session id, the number is never reused.
  routing_->read_number = ++gateway_.GetCounters().routable_request_count;
  routing_->writer_token = link_->GetRouter().StartRead(
      input, *request, prefers_replica_,
      [&gateway = gateway_, id = id_, number = routing_->read_number, request_bytes = input.size(),
       change =
           std::string(request->unnamed_statement_change)](std::optional<std::string_view> output) mutable {
        Client* const client = gateway.FindClient(id);
        if (client == nullptr || !client->IsOnReplica() || client->routing_->read_number != number) return;
        output ? client->FinishReplicaRead(*output, request_bytes, std::move(change))
               : client->ContinueOnWriter();
      });
  if (routing_->writer_token != nullptr) return false;
  routing_->stage = Routing::Stage::kOnReplica;
  routing_->start_ns = gateway_.GetLoop().GetClock().GetMonotonicNs();
  routing_->report_timer = gateway_.GetLoop().RunAfter(
      kReportDelayNs, [this, prefix = std::string(input.substr(0, pgwire::RoutedRead::kMaxRequestBytes))] {
        routing_->reported_prefix = prefix;
        ReportReplicaRead();
      });
  has_unread_request_ = false;
  return true;
}

void Client::ReportReplicaRead() {
  if (!IsOnReplica() || routing_->reported_prefix.empty() || IsMoving() || !link_->AcceptsRoutedRead())
    return;
  const int64_t elapsed_ns = gateway_.GetLoop().GetClock().GetMonotonicNs() - routing_->start_ns;
  link_->Send({pgwire::RecordKind::kRoutedRead, id_, 0,
               Encode(pgwire::RoutedRead{routing_->read_number, elapsed_ns, routing_->reported_prefix})});
}

void Client::CancelReplicaRead(std::string_view encoded_number) {
  if (IsOnReplica() && Decode<uint64_t>(encoded_number) == routing_->read_number) Cancel(cancel_secret_);
}

void Client::FinishReplicaRead(std::string_view output, size_t request_bytes,
                               std::string unnamed_statement_change) {
  routing_->stage = Routing::Stage::kIdle;
  routing_->answered_bytes = request_bytes;
  gateway_.GetLoop().CancelTimer(std::exchange(routing_->report_timer, {}));
  if (!std::exchange(routing_->reported_prefix, {}).empty() && link_ != nullptr && !is_resuming_ &&
      link_->AcceptsRoutedRead())
    link_->Send({pgwire::RecordKind::kRoutedRead, id_});
  // A replica of an earlier release sends no description.
  const std::string_view description =
      output.starts_with(pgwire::kRoutedParseType) ? MessageScanner().ScanNext(output)->arrived_body : "";
  if (!unnamed_statement_change.empty()) {
    routing_->unnamed_statement_change = std::move(unnamed_statement_change);
    routing_->unnamed_description = description;
  }
  has_unread_request_ = false;
  SendQueuedOutput();
  stream_->Write(output);
  stream_->Flush();
  UpdateOutputCredit();
  UpdateReading();
}

void Client::ContinueOnWriter() {
  routing_->stage = Routing::Stage::kBoundForWriter;
  gateway_.GetLoop().CancelTimer(std::exchange(routing_->report_timer, {}));
  std::string().swap(routing_->reported_prefix);
  stream_->SetReading(false);  // Enabling it again redelivers the request.
  UpdateReading();
}

bool Client::DiscardHiddenReply(std::string_view reply) {
  routing_->writer_token = nullptr;
  if (routing_->stage != Routing::Stage::kUpdatingWriter) return false;
  // The first fields of a FATAL error, which is the session's last message.
  if (const size_t offset = reply.find(std::string_view("SFATAL\0VFATAL\0", 14));
      offset != std::string_view::npos && offset >= pgwire::kMessageHeaderBytes) {
    QueueOutput(reply.substr(offset - pgwire::kMessageHeaderBytes));
    return true;
  }
  due_output_credit_bytes_ += reply.size();
  if (tracker_.IsIdle() && routing_->unsent_input.empty()) ContinueOnWriter();
  return true;
}

}  // namespace tusker::gateway
