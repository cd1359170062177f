// A PageReader with connections that carry nothing but page reads.
#pragma once

#include "volume/read/page_reader.h"

namespace tusker::volume {

using ReadTargets = std::vector<std::shared_ptr<ReadTarget>>;

// Thread-safe, except where noted. The work runs on `environment.loop`.
class DedicatedReader {
 public:
  // `fallback` takes the reads that no connection of this reader can serve.
  DedicatedReader(const io::Environment& environment, const QuorumVolumeOptions& options,
                  const storage::Epoch& epoch, uint64_t lineage_id, PageReader& fallback)
      : environment_(environment),
        options_(options),
        reader_(environment, options, epoch, lineage_id, &fallback) {}

  io::EventLoop& GetLoop() const { return environment_.loop; }
  PageReader& GetReader() { return reader_; }
  // True once every connection has been established or has had an interval to try, and one of them works.
  bool IsConnected() const { return is_connected_.load(std::memory_order_relaxed); }

  // Opens the missing connections to the trusted nodes among `targets`, and closes those to other nodes.
  void SetTargets(ReadTargets targets);
  // On the reader's loop.
  void Close();

 private:
  class Connection;

  void UpdateConnections(const ReadTargets& targets);
  void UpdateConnectedFlag();

  const io::Environment environment_;
  const QuorumVolumeOptions& options_;
  PageReader reader_;
  std::vector<std::shared_ptr<Connection>> connections_;
  std::atomic<bool> is_connected_{false};
  Lifetime lifetime_;
};

}  // namespace tusker::volume
