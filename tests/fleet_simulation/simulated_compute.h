#pragma once

#include <map>

#include "compute/handover_steps.h"
#include "compute/standby.h"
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
  // A session's state is the number of its requests. A resumed session must have the latest.
  void RecordSessionState(control::DatabaseId id, pgwire::SessionId session_id, uint64_t request_count);
  void CheckSessionState(control::DatabaseId id, pgwire::SessionId session_id, uint64_t request_count);

 private:
  struct Volume {
    int writer_count = 0;
    page::Lsn acknowledged_lsn = 0;
    std::map<pgwire::SessionId, uint64_t> request_counts;
  };
  std::map<control::DatabaseId, Volume> volumes_;
};

// A compute without SQL: the real agent client, volume, standby and handover steps, and a link server that
// commits one record for each message of a session. It is never destroyed.
class SimulatedCompute final : private volume::VolumeListener, private compute::HandoverParticipant {
 public:
  SimulatedCompute(const io::Environment& environment, WriterOracle& oracle)
      : environment_(environment), oracle_(oracle) {}

  // On a fiber of the environment's loop.
  void Start(const std::string& config_path);
  bool HasExited() const { return has_exited_; }

 private:
  struct Session {
    pgwire::SessionId id = 0;
    uint64_t request_count = 0;
    std::string input;  // It waits for the end of a pause.
    std::string token;
    TUSKER_FIELDS(id, request_count, input, token)
  };
  using Sessions = std::map<pgwire::SessionId, Session>;
  struct Link {
    std::shared_ptr<rpc::Channel> channel;
    Sessions sessions;
    bool has_sent_pause = false;
    bool has_detached_sessions = false;

    bool HasSessions() const { return !channel->IsClosed() && (!sessions.empty() || has_detached_sessions); }
  };

  control::AgentClient::Handlers MakeAgentHandlers();
  void RunAsStandby();
  bool LoadSessions();
  void WriteSavedSessions(std::string_view encoded_sessions);
  void AcceptLink(std::unique_ptr<io::Stream> stream);
  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  void HandleRecord(Link& link, const pgwire::LinkRecord& record);
  void OpenSession(Link& link, pgwire::SessionId id, const pgwire::OpenSession& request);
  void RunInput(Link& link, Session& session);
  absl::StatusOr<control::Handover> HandOver(const control::HandOverSessions& request);

  void StartProbes() override;
  bool IsProbePending() override;
  absl::Status BeginFile() override;
  absl::Status PauseSessions() override;
  void StartDetaching() override;
  Progress GetProgress() override;
  void CloseLinks() override;
  absl::Status FinishFile() override;
  void InvalidateFile() override;
  void ResumeSessions() override;
  void OnQuorumState(volume::QuorumState state) override;

  const io::Environment environment_;
  WriterOracle& oracle_;
  control::ComputeConfig config_;
  memory::Accountant accountant_;
  std::optional<control::AgentClient> agent_;
  std::unique_ptr<volume::QuorumVolume> volume_;
  std::unique_ptr<volume::ReplicaVolume> replica_volume_;
  std::optional<buffer::BufferPool> pool_;  // Only a standby and its writer have one.
  std::optional<compute::Standby> standby_;
  io::Event promoted_;
  std::unique_ptr<io::Listener> listener_;
  std::vector<Link> links_;
  Sessions detached_sessions_;
  bool has_loaded_file_ = false;
  bool is_paused_ = false;
  bool refuses_links_ = false;
  int writer_index_ = 0;
  int running_count_ = 0;
  bool is_handing_over_ = false;
  bool has_exited_ = false;
};

}  // namespace tusker::simulation
