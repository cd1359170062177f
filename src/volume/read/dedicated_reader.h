// A PageReader with connections that carry nothing but page reads.
#pragma once

#include "volume/read/page_reader.h"
#include "volume/read/read_connections.h"

namespace tusker::volume {

// Thread-safe, except where noted. The work runs on `environment.loop`.
class DedicatedReader {
 public:
  // `fallback` takes the reads that no connection of this reader can serve.
  DedicatedReader(const io::Environment& environment, const QuorumVolumeOptions& options,
                  const storage::Epoch& epoch, uint64_t lineage_id, PageReader& fallback)
      : loop_(environment.loop),
        reader_(environment, options, epoch, lineage_id, &fallback),
        connections_(environment, options) {}

  io::EventLoop& GetLoop() const { return loop_; }
  PageReader& GetReader() { return reader_; }
  // See ReadConnections for these two.
  bool IsConnected() const { return connections_.IsConnected(); }
  void SetTargets(ReadTargets targets);
  // On the reader's loop.
  void Close();

 private:
  void UpdateConnections(const ReadTargets& targets);

  io::EventLoop& loop_;
  PageReader reader_;
  ReadConnections connections_;
  Lifetime lifetime_;
};

}  // namespace tusker::volume
