// The connections that a node has accepted. Each starts on the log thread. One whose first message is a page
// read moves to a page thread, and one from a peer or a bulk reader to a background thread, so that sending
// and encrypting pages does not delay appends.
#pragma once

#include "storage/server/page_batch_queue.h"
#include "storage/server/page_read_queue.h"
#include "storage/server/request_handler.h"

namespace tusker::storage {

// Its public methods are for the log thread.
class ConnectionSet {
 public:
  ConnectionSet(NodeContext& context, VolumeTable& volumes, const SliceTable& slices, RequestHandler& handler)
      : context_(context), volumes_(volumes), slices_(slices), handler_(handler) {}

  void Accept(std::unique_ptr<io::Stream> stream);
  // Connections on other threads are closed by the time that the node's fibers have ended.
  void CloseAll();

 private:
  // Belongs to the thread of `loop`, which only the log thread reads or changes.
  struct Connection {
    uint64_t id = 0;
    io::EventLoop* loop = nullptr;
    std::shared_ptr<rpc::Channel> channel;
    std::shared_ptr<PageReadQueue> reads;
    std::shared_ptr<PageBatchQueue> batches;  // Null before the first.
    bool has_received_message = false;
  };

  void HandleMessage(Connection& connection, const rpc::Message& message);
  // Returns false if the message is malformed.
  bool DispatchMessage(Connection& connection, const rpc::Message& message);
  io::EventLoop& ChooseLoop(rpc::MessageType first_type);
  void MoveConnection(const std::shared_ptr<Connection>& connection, io::EventLoop& loop,
                      const rpc::Message& first_message);
  // The channel must be closed.
  void RemoveConnection(uint64_t id);

  NodeContext& context_;
  VolumeTable& volumes_;
  const SliceTable& slices_;
  RequestHandler& handler_;
  BulkReadGate bulk_read_gate_{context_};
  uint64_t last_id_ = 0;
  uint64_t read_connection_count_ = 0;
  uint64_t peer_connection_count_ = 0;
  absl::btree_map<uint64_t, std::shared_ptr<Connection>> connections_;
};

}  // namespace tusker::storage
