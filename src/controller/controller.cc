#include "controller/controller.h"

#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"

namespace tusker::controller {

Controller::Controller(const io::Environment& environment, ControllerOptions options)
    : environment_(environment),
      options_(std::move(options)),
      etcd_(environment, options_.etcd_urls, options_.etcd_tls),
      store_(etcd_, options_.name),
      nodes_(environment, store_, options_.cluster_key),
      fleet_(environment, store_, nodes_, options_.fleet),
      failover_(store_, nodes_, fleet_),
      membership_(store_, nodes_, fleet_, options_.replace_delay_ns),
      api_(store_, nodes_, fleet_, failover_, options_.api) {}

absl::Status Controller::Start() {
  TUSKER_RETURN_IF_ERROR(
      nodes_.Listen(options_.address, [this](rpc::Channel& channel, const rpc::Message& message) {
        rpc::AnswerCall<control::ConfirmGeneration>(
            channel, message, [this](const auto& request) -> absl::StatusOr<control::Acknowledgement> {
              TUSKER_RETURN_IF_ERROR(failover_.ConfirmGeneration(request));
              return control::Acknowledgement();
            });
      }));
  TUSKER_ASSIGN_OR_RETURN(api_listener_, service::ServeHttp(environment_, options_.api_address,
                                                            std::bind_front(&Api::HandleRequest, &api_),
                                                            options_.api_certificate));
  environment_.loop.SpawnFiber([this] {
    store_.MaintainLeadership([this] {
      nodes_.HandleLeadershipChange();
      failover_.HandleLeadershipChange();
      if (store_.IsLeader()) environment_.loop.SpawnFiber([this] { nodes_.PollStorageNodes(); });
    });
  });
  RunWhileLeading(500 * kMillisecond, [this] { nodes_.PollStorageNodes(); });
  RunWhileLeading(100 * kMillisecond, [this] { failover_.MoveDatabasesOffDeadHosts(); });
  RunWhileLeading(1 * kSecond, [this] { failover_.AuditAllGenerations(); });
  RunWhileLeading(200 * kMillisecond, [this] { membership_.ReplaceMembers(); });
  RunWhileLeading(2 * kSecond, [this] { failover_.MoveDatabasesOffDrainingHosts(); });
  RunWhileLeading(1 * kSecond, [this] { PurgeDatabases(); });
  RunWhileLeading(1 * kSecond, [this] { fleet_.EndFinishedRecoveries(); });
  return absl::OkStatus();
}

void Controller::RunWhileLeading(int64_t interval_ns, std::function<void()> work) {
  environment_.loop.SpawnFiber([this, interval_ns, work = std::move(work)] {
    while (true) {
      io::SleepFor(interval_ns);
      if (store_.IsLeader()) work();
    }
  });
}

void Controller::PurgeDatabases() {
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state != DatabaseState::kReady) ids.push_back(id);
  }
  for (const control::DatabaseId id : ids) {
    const absl::Status status = fleet_.PurgeIfDue(id);
    if (!status.ok()) LogWarning("cannot purge database {:016x}: {}", id, GetStatusMessage(status));
  }
}

std::vector<service::Sample> Controller::CollectMetrics() const {
  std::vector<service::Sample> samples = {
      {"tusker_controller_is_leader", static_cast<double>(store_.IsLeader())}};
  if (!store_.IsLeader()) return samples;
  samples.push_back({"tusker_controller_databases", static_cast<double>(store_.GetDatabases().size())});
  for (const auto& [name, node] : store_.GetNodes()) {
    samples.push_back(
        {"tusker_node_up", static_cast<double>(nodes_.IsUp(name)), {{"node", name}, {"zone", node.zone}}});
  }
  return samples;
}

}  // namespace tusker::controller
