#include "controller/controller.h"

#include "common/log.h"
#include "common/status.h"
#include "controller/copy_health.h"
#include "controller/handover_commit.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxConcurrentPurgeCount = 16;

FleetOptions MakeFleetOptions(const ControllerOptions& options) {
  FleetOptions fleet = options.fleet;
  fleet.has_archive = !options.archive.path.empty();
  return fleet;
}

}  // namespace

Controller::Controller(const io::Environment& environment, ControllerOptions options, Credentials credentials)
    : environment_(environment),
      options_(std::move(options)),
      credentials_(std::move(credentials)),
      etcd_(environment, options_.etcd_urls, credentials_.etcd_tls),
      election_(etcd_, options_.name),
      usage_(etcd_, environment.GetClock(), options_.usage_retention_days),
      store_(etcd_, election_),
      nodes_(environment, store_, options_.cluster_key),
      hosts_(environment.GetClock(), store_, nodes_),
      storage_loads_(environment.GetClock(), store_, nodes_),
      fleet_(environment, store_, nodes_, hosts_, storage_loads_, MakeFleetOptions(options_)),
      mover_(store_, nodes_, hosts_, fleet_),
      membership_(environment, store_, nodes_, fleet_, options_.cluster_key, options_.replace_delay_ns),
      auditor_(environment.GetClock(), store_, nodes_, fleet_, membership_, usage_,
               options_.inventory_interval_ns),
      failover_(environment, store_, nodes_, hosts_, fleet_),
      reconciler_(store_, nodes_, hosts_, fleet_, mover_),
      rebalancer_(store_, nodes_, hosts_, mover_),
      storage_rebalancer_(environment.GetClock(), store_, nodes_, storage_loads_, fleet_,
                          options_.rebalance_delay_ns),
      seeder_(store_, nodes_, fleet_, rollbacks_, options_.archive),
      archives_(environment, store_, nodes_, options_.archive, options_.data_keys),
      api_({store_, nodes_, fleet_, mover_, auditor_, membership_, slices_, usage_, seeder_, archives_,
            etcd_.GetMembers(), tokens_, audit_log_, rollbacks_},
           credentials_.api_token, {options_.client_address, options_.client_ssl_mode}, options_.cluster_key,
           environment.random) {}

absl::Status Controller::Start() {
  TUSKER_RETURN_IF_ERROR(nodes_.Listen(
      options_.address, {.on_registration =
                             [this](const auto& request) {
                               auditor_.WaitForInventory(request.storage_nodes);
                               ResolveInterruptedHandovers(store_, nodes_, fleet_, request.name);
                             },
                         .on_takeover = std::bind_front(&Failover::FenceEarlierAgent, &failover_),
                         .on_message = std::bind_front(&Controller::HandleMessage, this)}));
  TUSKER_ASSIGN_OR_RETURN(api_listener_, service::ServeHttp(environment_, options_.api_address,
                                                            std::bind_front(&Api::HandleRequest, &api_),
                                                            [this] { return credentials_.api_certificate; }));
  environment_.loop.SpawnFiber([this] { etcd_.GetMembers().ComparePeriodically(); });
  environment_.loop.SpawnFiber([this] {
    election_.Run({.load_state = [this] { return store_.LoadRecords(); },
                   .on_change = [this] { HandleLeadershipChange(); },
                   .is_cut_off = [this] { return nodes_.GetMonitor().IsCutOff(); },
                   .reaches_nodes = [this] { return nodes_.GetMonitor().ReachesNodes(); }});
  });
  RunWhileLeading(500 * kMillisecond, [this] { nodes_.PollStorageNodes(); });
  RunWhileLeading(200 * kMillisecond, [this] { nodes_.PublishComputeAddresses(); });
  RunWhileLeading(100 * kMillisecond, [this] { nodes_.PublishAuditedRecords(); });
  RunWhileLeading(100 * kMillisecond, [this] { failover_.RaiseSharedGenerations(); });
  RunWhileLeading(200 * kMillisecond, [this] { ResolveInterruptedHandovers(store_, nodes_, fleet_); });
  RunWhileLeading(50 * kMillisecond, [this] { failover_.MoveDatabasesOffDeadHosts(); });
  RunWhileLeading(50 * kMillisecond, [this] {
    failover_.StartEarlyFailovers();
    reconciler_.StartRepairs();
  });
  RunWhileLeading(500 * kMillisecond, [this] { standbys_.PlaceStandbys(); });
  RunWhileLeading(1 * kSecond, [this] { storage_rebalancer_.StartMoves(); });
  RunWhileLeading(1 * kSecond, [this] {
    auditor_.WaitForInventory();
    slices_.AdvanceVolumes();
  });
  RunWhileLeading(500 * kMillisecond, [this] { auditor_.AuditIfDue(); });
  // These three act on records that are only current, so the inventory must first replace those of an old
  // backup.
  RunWhileLeading(100 * kMillisecond, [this] {
    auditor_.WaitForInventory();
    fleet_.ReleaseWithheldAssignments();
  });
  RunWhileLeading(200 * kMillisecond, [this] {
    auditor_.WaitForInventory();
    membership_.ReplaceMembers();
  });
  RunWhileLeading(1 * kSecond, [this] {
    auditor_.WaitForInventory();
    membership_.ChangeVolumesWithoutWriters();
  });
  RunWhileLeading(2 * kSecond, [this] { rebalancer_.MoveDatabasesOffDrainingHosts(); });
  RunWhileLeading(1 * kSecond, [this] { rebalancer_.MoveIdleNeighbors(); });
  RunWhileLeading(1 * kSecond, [this] { PurgeDatabases(/*checks_archive=*/false); });
  RunWhileLeading(1 * kSecond, [this] { usage_estimator_.SaveEstimates(); });
  RunWhileLeading(1 * kSecond, [this] { rollbacks_.SynchronizeIfNeeded(); });
  RunWhileLeading(200 * kMillisecond, [this] { seeder_.ResumeSeedings(); });
  RunWhileLeading(1 * kSecond, [this] { fleet_.ClearOpeningSettings(); });
  RunWhileLeading(1 * kSecond, [this] { fleet_.SaveRecoveryOutcomes(); });
  // Without an archive, this ends the tasks and holds of one that has been switched off.
  RunWhileLeading(1 * kSecond, [this] { archives_.AssignTasks(); });
  if (archives_.IsEnabled()) {
    // An archive that hangs must not hold up the other purges, or hide those that wait for it.
    RunWhileLeading(1 * kSecond, [this] { PurgeDatabases(/*checks_archive=*/true); });
    RunWhileLeading(500 * kMillisecond, [this] { archives_.SaveCatalog(); });
    RunWhileLeading(500 * kMillisecond, [this] { archives_.MarkRecoveries(); });
  }
  return absl::OkStatus();
}

void Controller::HandleLeadershipChange() {
  nodes_.HandleLeadershipChange();
  if (!store_.IsLeader()) return;
  LogInfo("leading, with {} databases and {} nodes", store_.GetDatabases().size(), store_.GetNodes().size());
  environment_.loop.SpawnFiber([this] { nodes_.PollStorageNodes(); });
  environment_.loop.SpawnFiber([this] { auditor_.WaitForInventory(); });
}

void Controller::SetCredentials(Credentials credentials) {
  credentials_ = std::move(credentials);
  etcd_.SetTls(credentials_.etcd_tls);
  api_.SetToken(credentials_.api_token);
}

void Controller::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  using Acknowledged = absl::StatusOr<control::Acknowledgement>;
  rpc::AnswerCall<control::ConfirmGeneration>(channel, message, [this](const auto& request) -> Acknowledged {
    TUSKER_RETURN_IF_ERROR(failover_.ConfirmGeneration(request));
    return control::Acknowledgement();
  });
  rpc::AnswerCall<control::RequestPromotion>(channel, message, [this](const auto& request) -> Acknowledged {
    TUSKER_RETURN_IF_ERROR(standbys_.StartPromotion(request));
    return control::Acknowledgement();
  });
  rpc::AnswerCall<control::ReportUsage>(
      channel, message, [this](const auto& request) -> absl::StatusOr<control::UsageReply> {
        if (request.progress)
          return control::UsageReply{.ends = usage_estimator_.RecordProgress(*request.progress)};
        TUSKER_RETURN_IF_ERROR(usage_.RecordUnitSeconds(request.reports));
        return control::UsageReply();
      });
  rpc::AnswerCall<control::AddStoredBytes>(
      channel, message, [this](const auto& request) { return usage_.AddStoredBytes(request.reports); });
  rpc::AnswerCall<control::RestoreUsage>(channel, message,
                                         std::bind_front(&UsageLedger::RestoreUsage, &usage_));
}

void Controller::RunWhileLeading(int64_t interval_ns, std::function<void()> work) {
  environment_.loop.SpawnFiber([this, interval_ns, work = std::move(work)] {
    while (true) {
      io::SleepFor(interval_ns);
      if (store_.IsLeader()) work();
    }
  });
}

void Controller::PurgeDatabases(bool checks_archive) {
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kDropped) fleet_.AdvanceGraceTimer(record);
    if (record.state != DatabaseState::kReady && fleet_.NeedsArchiveCheck(record) == checks_archive)
      ids.push_back(id);
  }
  io::ForEachConcurrently(ids.size(), kMaxConcurrentPurgeCount, [&](size_t index) {
    const absl::Status status = fleet_.PurgeIfDue(
        ids[index], [this](const DatabaseRecord& record) { return archives_.PreparePurge(record); });
    if (!status.ok()) LogWarning("cannot purge database {:016x}: {}", ids[index], GetStatusMessage(status));
  });
}

absl::Status Controller::CheckHealth() const {
  const absl::Status status =
      etcd_.WithPolicy({200 * kMillisecond, 1 * kSecond}).ReadRange("/tusker/health", "").status();
  return status.ok() ? status : absl::UnavailableError("cannot read etcd: " + GetStatusMessage(status));
}

std::vector<service::Sample> Controller::CollectMetrics() const {
  std::vector<service::Sample> samples = {
      {"tusker_controller_is_leader", static_cast<double>(store_.IsLeader())}};
  samples.push_back(
      {"tusker_controller_diverged_etcd_members",
       static_cast<double>(std::ranges::count(etcd_.GetMembers().GetAll(), EtcdMembers::State::kDiverged,
                                              &EtcdMembers::Member::state))});
  // Also on a standby: Prometheus sees no increase of a counter that first appears above zero.
  samples.push_back({"tusker_controller_failovers_total",
                     static_cast<double>(failover_.GetFailoverCount() + reconciler_.GetFailoverCount() +
                                         standbys_.GetFailoverCount())});
  samples.push_back({"tusker_controller_premature_failovers_total",
                     static_cast<double>(failover_.GetPrematureFailoverCount())});
  archives_.AddSamples(samples);
  if (!store_.IsLeader()) return samples;
  samples.push_back({"tusker_controller_databases", static_cast<double>(store_.GetDatabases().size())});
  slices_.AddSamples(samples);
  double changing_count = 0;
  double degraded_count = 0;
  double missing_standby_count = 0;
  double schedule_risk_count = 0;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state != DatabaseState::kReady) continue;
    changing_count += record.next_members.empty() ? 0 : 1;
    degraded_count += ListCurrentCopies(nodes_, record.assignment).size() <= storage::kWriteQuorum ||
                      !fleet_.DescribeStall(record).empty();
    missing_standby_count += record.assignment.min_replicas > 0 && !HasReadyStandby(nodes_, record) ? 1 : 0;
    schedule_risk_count += hosts_.DescribeScheduleRisk(record).empty() ? 0 : 1;
    AddCopyLagSamples(nodes_, record.assignment, samples);
  }
  samples.push_back({"tusker_controller_membership_changes", changing_count});
  samples.push_back({"tusker_controller_databases_without_spare_copy", degraded_count});
  samples.push_back({"tusker_controller_databases_without_warm_standby", missing_standby_count});
  samples.push_back({"tusker_controller_databases_with_schedule_at_risk", schedule_risk_count});
  for (const auto& [name, node] : store_.GetNodes()) {
    samples.push_back(
        {"tusker_node_up", static_cast<double>(nodes_.IsUp(name)), {{"node", name}, {"zone", node.zone}}});
  }
  return samples;
}

}  // namespace tusker::controller
