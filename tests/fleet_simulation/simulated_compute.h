#pragma once

#include <map>

#include "control/agent_client.h"
#include "pgwire/link.h"
#include "volume/quorum_volume.h"

namespace tusker::simulation {

// Checks that the computes of each database behave as one writer.
class WriterOracle {
 public:
  // Returns the writer's position in the order of openings.
  int RecordOpening(control::DatabaseId id, page::Lsn opening_lsn);
  // Call it while the writer holds its read lease.
  void RecordAcknowledgement(control::DatabaseId id, int writer_index, page::Lsn lsn);

 private:
  struct Volume {
    int writer_count = 0;
    page::Lsn acknowledged_lsn = 0;
  };
  std::map<control::DatabaseId, Volume> volumes_;
};

// A compute without SQL: the real agent client and volume, and a link server that commits one record for each
// message of a session. It is never destroyed.
class SimulatedCompute final : private volume::VolumeListener {
 public:
  SimulatedCompute(const io::Environment& environment, WriterOracle& oracle)
      : environment_(environment), oracle_(oracle) {}

  // On a fiber of the environment's loop.
  void Start(const std::string& config_path);
  bool HasExited() const { return has_exited_; }

 private:
  using Sessions = std::map<pgwire::SessionId, std::string>;  // With the input that waits for a handover.
  struct Link {
    std::shared_ptr<rpc::Channel> channel;
    Sessions sessions;
  };

  void AcceptLink(std::unique_ptr<io::Stream> stream);
  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  void HandleRecord(Link& link, const pgwire::LinkRecord& record);
  void HandleInput(Link& link, pgwire::SessionId id, std::string_view input, uint32_t credit_bytes);
  absl::StatusOr<control::Handover> HandOver();
  void OnQuorumState(volume::QuorumState state) override;

  const io::Environment environment_;
  WriterOracle& oracle_;
  control::ComputeConfig config_;
  memory::Accountant accountant_;
  std::optional<control::AgentClient> agent_;
  std::unique_ptr<volume::QuorumVolume> volume_;
  std::unique_ptr<io::Listener> listener_;
  std::vector<Link> links_;
  int writer_index_ = 0;
  int running_count_ = 0;
  bool is_handing_over_ = false;
  bool has_exited_ = false;
};

}  // namespace tusker::simulation
