#include "tests/fleet_simulation/simulated_fleet.h"

#include "agent/agent.h"
#include "common/check.h"
#include "controller/controller.h"
#include "gateway/gateway.h"
#include "io/fiber.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using nlohmann::json;

constexpr int kPublicPort = 80;
constexpr char kToken[] = "token";
constexpr int64_t kReapIntervalNs = 5 * kMillisecond;
constexpr int64_t kSetupTimeoutNs = 60 * kSecond;
constexpr size_t kLostReplyInterval = 4;

}  // namespace

SimulatedFleet::SimulatedFleet(uint64_t seed)
    : cluster_(Cluster::Start(seed)),
      cluster_key_(cluster_.MakeWriterOptions(0).cluster_key),
      etcd_(cluster_),
      operator_host_(cluster_.GetNetwork().AddHost()),
      operator_(cluster_.GetScheduler().StartProcess("operator")),
      unused_disk_(GetGenerator()),
      operator_environment_{operator_, cluster_.GetNetwork(), unused_disk_, GetGenerator()} {
  cluster_.GetNetwork().AddProcess(operator_, operator_host_);
  for (const auto& [role, run] :
       {std::pair("controller", &SimulatedFleet::RunController),
        std::pair("agent", &SimulatedFleet::RunAgent), std::pair("gateway", &SimulatedFleet::RunGateway)}) {
    for (size_t zone = 0; zone < kZoneCount; ++zone)
      machines_.emplace_back(cluster_, oracle_, fmt::format("{}-{}", role, zone), std::bind_front(run, this));
  }
  for (size_t zone = 0; zone < kZoneCount; ++zone)
    api_clients_.emplace_back(operator_environment_, "http://" + GetController(zone).GetAddress(kPublicPort),
                              io::TlsClient());
}

SimulatedFleet& SimulatedFleet::Start(uint64_t seed) {
  SimulatedFleet& fleet = *new SimulatedFleet(seed);
  for (Machine& machine : fleet.machines_) machine.StartService();
  for (const Node& node : fleet.cluster_.GetNodes()) {
    const storage::Member& member = node.member;
    fleet.RunApiCall("POST", "/v1/nodes",
                     {{"name", member.name}, {"zone", member.zone}, {"address", member.address}});
  }
  fleet.RunFor(kSecond);
  return fleet;
}

std::vector<std::string> SimulatedFleet::ListControllerAddresses() {
  return {GetController(0).GetAddress(), GetController(1).GetAddress(), GetController(2).GetAddress()};
}

void SimulatedFleet::RunController(Machine& machine, const io::Environment& environment) {
  controller::ControllerOptions options{.name = machine.GetName(),
                                        .address = machine.GetAddress(),
                                        .api_address = machine.GetAddress(kPublicPort),
                                        .client_address = "gateways:80",
                                        .etcd_urls = etcd_.GetUrls(),
                                        .cluster_key = cluster_key_,
                                        .inventory_interval_ns = 10 * kSecond};
  options.fleet.defaults.owner_name = "tusker";
  TUSKER_CHECK((new controller::Controller(environment, options, {.api_token = kToken}))->Start().ok());
}

void SimulatedFleet::RunAgent(Machine& machine, const io::Environment& environment) {
  const agent::AgentOptions options{.name = machine.GetName(),
                                    .address = machine.GetAddress(),
                                    .controller_addresses = ListControllerAddresses(),
                                    .cluster_key = cluster_key_,
                                    .data_directory = "/data",
                                    .budget_units = 1024,
                                    .budget_memory_mib = budget_memory_mib_};
  TUSKER_CHECK((new agent::Agent(environment, machine, options))->Start().ok());
}

void SimulatedFleet::RunGateway(Machine& machine, const io::Environment& environment) {
  gateway::GatewayOptions options;
  options.name = machine.GetName();
  options.client_address = machine.GetAddress(kPublicPort);
  options.peer_address = machine.GetAddress();
  options.controller_addresses = ListControllerAddresses();
  options.cluster_key = cluster_key_;
  options.data_directory = "/data";
  TUSKER_CHECK((new gateway::Gateway(environment, options))->Start().ok());
}

std::vector<HostId> SimulatedFleet::ListHostsOfZone(size_t zone) {
  return {cluster_.GetNodes()[2 * zone].host,
          cluster_.GetNodes()[2 * zone + 1].host,
          etcd_.GetHosts()[zone],
          GetController(zone).GetHost(),
          GetAgent(zone).GetHost(),
          GetGateway(zone).GetHost()};
}

std::vector<HostId> SimulatedFleet::ListStorageHosts() {
  std::vector<HostId> hosts;
  for (const Node& node : cluster_.GetNodes()) hosts.push_back(node.host);
  return hosts;
}

void SimulatedFleet::SetBlocked(const std::vector<HostId>& sources, const std::vector<HostId>& targets,
                                bool is_blocked) {
  for (const HostId source : sources) {
    for (const HostId target : targets)
      cluster_.GetNetwork().SetBlocked(source, target, is_blocked && source != target);
  }
}

void SimulatedFleet::SetZoneCutOff(size_t zone, bool is_cut_off) {
  etcd_.SetIsolated(etcd_.GetHosts()[zone], is_cut_off);
  for (const size_t other : {(zone + 1) % kZoneCount, (zone + 2) % kZoneCount}) {
    SetBlocked(ListHostsOfZone(zone), ListHostsOfZone(other), is_cut_off);
    SetBlocked(ListHostsOfZone(other), ListHostsOfZone(zone), is_cut_off);
  }
}

json SimulatedFleet::CallApi(const std::string& method, const std::string& path, const json& body) {
  const service::HttpRequest request{method, path, body.is_null() ? "" : body.dump(), kToken,
                                     std::to_string(GetGenerator().GenerateUint64())};
  for (;; leader_zone_ = (leader_zone_ + 1) % kZoneCount) {
    const auto response =
        api_clients_[leader_zone_].Send(request, GetGenerator().DrawUniform(kSecond, 8 * kSecond));
    Trace("{} {} {} to zone {}: {}", method, path, request.body, leader_zone_,
          response.ok() ? response->body : response.status().ToString());
    if (response.ok() && response->status != 503 && !GetGenerator().DrawOneIn(kLostReplyInterval))
      return json::parse(response->body);
    io::SleepFor(20 * kMillisecond);
  }
}

json SimulatedFleet::RunApiCall(const std::string& method, const std::string& path, const json& body) {
  json reply;
  operator_.SpawnFiber([&] { reply = CallApi(method, path, body); });
  if (!RunUntil([&] { return !reply.is_null(); }, kSetupTimeoutNs))
    FailRun("no controller answers {} {}", method, path);
  return reply;
}

json SimulatedFleet::GetUsage(const std::string& name) {
  const json reply = RunApiCall(
      "GET", "/v1/usage?end_time=" +
                 archive::FormatTime(operator_.GetWallTimeUs() + controller::kMicrosecondsPerHour));
  for (const json& usage : reply.value("usage", json::array())) {
    if (usage.at("name") == name) return usage;
  }
  FailRun("database {} has no usage: {}", name, reply.dump());
}

size_t SimulatedFleet::FindLeaderZone() {
  RunApiCall("GET", "/v1/leader");
  return leader_zone_;
}

size_t SimulatedFleet::FindDatabaseZone(const std::string& name) {
  return RunApiCall("GET", "/v1/databases/" + name).at("host").get<std::string>().back() - '0';
}

void SimulatedFleet::CreateDatabaseWithClient(const std::string& name, size_t gateway_zone) {
  AddClient(RunApiCall("POST", "/v1/databases", {{"name", name}}).at("url"), gateway_zone);
  RequireCommits(kSetupTimeoutNs);
}

void SimulatedFleet::AddClient(const std::string& url, size_t gateway_zone) {
  clients_.emplace_back(operator_environment_, cluster_.GetScheduler(),
                        GetGateway(gateway_zone).GetAddress(kPublicPort), url);
}

int SimulatedFleet::CountSessions() const {
  int session_count = 0;
  for (const SimulatedClient& client : clients_) session_count += client.GetSessionCount();
  return session_count;
}

size_t SimulatedFleet::CountComputes() const {
  size_t count = 0;
  for (const Machine& machine : machines_) count += machine.ListComputes().size();
  return count;
}

bool SimulatedFleet::RunUntil(absl::FunctionRef<bool()> is_done, int64_t timeout_ns) {
  for (int64_t elapsed_ns = 0; !is_done(); elapsed_ns += kReapIntervalNs) {
    if (elapsed_ns >= timeout_ns) return false;
    cluster_.GetScheduler().RunFor(kReapIntervalNs);
    for (Machine& machine : machines_) machine.ReapComputes();
  }
  return true;
}

void SimulatedFleet::RunFor(int64_t duration_ns) {
  RunUntil([] { return false; }, duration_ns);
}

void SimulatedFleet::RequireCommits(int64_t timeout_ns) {
  const int64_t start_ns = cluster_.GetScheduler().GetNowNs();
  const auto find_stalled_client = [&] {
    return std::ranges::find_if(
        clients_, [&](const auto& client) { return client.GetLastCommitStartNs() <= start_ns; });
  };
  if (!RunUntil([&] { return find_stalled_client() == clients_.end(); }, timeout_ns)) {
    ReportViolation("client {} has not committed within {} ms", find_stalled_client() - clients_.begin(),
                    timeout_ns / kMillisecond);
  }
  Trace("every client has committed after {} ms",
        (cluster_.GetScheduler().GetNowNs() - start_ns) / kMillisecond);
}

}  // namespace tusker::simulation
