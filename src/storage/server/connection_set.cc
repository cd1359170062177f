#include "storage/server/connection_set.h"

#include "common/log.h"

namespace tusker::storage {

void ConnectionSet::Accept(std::unique_ptr<io::Stream> stream) {
  const auto connection = std::make_shared<Connection>(Connection{++last_id_, &context_.environment.loop});
  connection->channel = rpc::Channel::Accept(
      context_.environment, std::move(stream), context_.options.cluster_key,
      {.on_message = [this, state = connection.get()](
                         rpc::Channel&, const rpc::Message& message) { HandleMessage(*state, message); },
       .on_close = [this, id = connection->id](rpc::Channel&,
                                               const absl::Status&) { RemoveConnection(id); }});
  connection->reads = std::make_shared<PageReadQueue>(context_, volumes_, slices_, connection->channel);
  connections_.emplace(connection->id, connection);
}

void ConnectionSet::CloseAll() {
  for (const auto& [id, connection] : std::exchange(connections_, {})) {
    if (connection->loop == &context_.environment.loop) {
      connection->channel->Close();
    } else {
      context_.fibers.StartOn(*connection->loop, [connection = connection] { connection->channel->Close(); });
    }
  }
}

void ConnectionSet::HandleMessage(Connection& connection, const rpc::Message& message) {
  if (!std::exchange(connection.has_received_message, true)) {
    io::EventLoop& loop = ChooseLoop(message.type);
    if (&loop != connection.loop) return MoveConnection(connections_.at(connection.id), loop, message);
  }
  if (DispatchMessage(connection, message)) return;
  LogWarning("closing a connection that sent a malformed message of type {}", message.type);
  connection.channel->Close();
  RemoveConnection(connection.id);
}

bool ConnectionSet::DispatchMessage(Connection& connection, const rpc::Message& message) {
  switch (message.type) {
    case GetPageRequest::kType:
    case GetSlicePageRequest::kType:
      return connection.reads->AddRequest(message);
    case GetPageBatchRequest::kType:
      if (connection.batches == nullptr) {
        connection.batches = std::make_shared<PageBatchQueue>(context_, volumes_, slices_, bulk_read_gate_,
                                                              connection.channel);
      }
      return connection.batches->AddRequest(message);
    default:
      return handler_.HandleMessage(*connection.channel, message);
  }
}

io::EventLoop& ConnectionSet::ChooseLoop(rpc::MessageType first_type) {
  switch (first_type) {
    case GetPageRequest::kType:
    case GetSlicePageRequest::kType:
      return context_.page_workers.GetLoop(read_connection_count_++);
    case GetPageBatchRequest::kType:
    case FetchLogRequest::kType:
    case FetchPagesRequest::kType:
    case FetchSliceLogRequest::kType:
    case FetchSlicePagesRequest::kType:
    case PollSlicesRequest::kType:
    case NodeRestartedMessage::kType:
      return context_.background_workers.GetLoop(peer_connection_count_++);
    default:
      return context_.environment.loop;
  }
}

void ConnectionSet::MoveConnection(const std::shared_ptr<Connection>& connection, io::EventLoop& loop,
                                   const rpc::Message& first_message) {
  io::Task resume = [this, connection, &loop, type = first_message.type, call_id = first_message.call_id,
                     payload = std::string(first_message.payload)] {
    connection->channel->AttachToLoop(loop);
    connection->channel->SetReading(true);
    HandleMessage(*connection, {type, call_id, payload});
  };
  connection->channel->SetReading(false);
  // A stream cannot leave its loop inside its own handler.
  context_.fibers.StartOn(*connection->loop, [this, connection, &loop, resume = std::move(resume)]() mutable {
    if (connection->channel->IsClosed()) return;
    connection->channel->DetachFromLoop();
    connection->loop = &loop;
    context_.fibers.StartOn(loop, std::move(resume));
  });
}

void ConnectionSet::RemoveConnection(uint64_t id) {
  context_.fibers.StartOn(context_.environment.loop, [this, id] { connections_.erase(id); });
}

}  // namespace tusker::storage
