#include "controller/reachability_monitor.h"

#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr int64_t kPingIntervalNs = 200 * kMillisecond;
constexpr int64_t kMinSilenceNs = kSecond;
constexpr int64_t kUpdateIntervalNs = kSecond;
constexpr int kCutOffPingCount = 15;

}  // namespace

void ReachabilityMonitor::Start() {
  environment_.loop.SpawnFiber([this] {
    for (;; io::SleepFor(kUpdateIntervalNs)) UpdatePeers();
  });
  environment_.loop.SpawnFiber([this] {
    for (;; io::SleepFor(kPingIntervalNs)) {
      // Before the answers are collected, so that a pause of this process counts as isolation too.
      if (IsIsolated()) isolation_end_ns_ = io::GetMonotonicNs();
      cut_off_ping_count_ =
          IsIsolatedOrWithoutAgents() ? std::min(cut_off_ping_count_ + 1, kCutOffPingCount) : 0;
      if (cut_off_ping_count_ > 0) cut_off_end_ns_ = io::GetMonotonicNs();
      for (auto& [name, peer] : peers_) peer.Ping();
    }
  });
}

void ReachabilityMonitor::UpdatePeers() {
  const absl::StatusOr<std::vector<NodeRecord>> nodes = store_.ReadNodes();
  if (!nodes.ok()) return;
  std::map<std::string, control::PingedPeer> previous_peers = std::exchange(peers_, {});
  agent_names_.clear();
  for (const NodeRecord& node : *nodes) {
    if (node.role == control::NodeRole::kGateway || node.address.empty()) continue;
    if (node.role == control::NodeRole::kAgent) agent_names_.push_back(node.name);
    if (auto previous = previous_peers.extract(node.name);
        previous && previous.mapped().GetAddress() == node.address)
      peers_.insert(std::move(previous));
    peers_.try_emplace(node.name, environment_, node.address, cluster_key_, control::kHeartbeatTimeoutNs);
    if (node.role == control::NodeRole::kAgent && !store_.IsLeader())
      RequestComputes(node.name, peers_.at(node.name).GetChannel());
  }
}

void ReachabilityMonitor::RequestComputes(const std::string& name, rpc::Channel* agent) {
  if (agent == nullptr || agent->GetPeerVersion() < control::kReconcilingPeerVersion) return;
  agent->StartCall(control::ListComputes::kType, Encode(control::ListComputes()), kUpdateIntervalNs,
                   [this, name](absl::StatusOr<std::string_view> reply) {
                     if (auto list = Decode<control::ComputeList>(reply.value_or("")))
                       computes_by_host_[name] = *std::move(list);
                   });
}

std::vector<control::ComputeSummary> ReachabilityMonitor::TakeComputes() {
  std::vector<control::ComputeSummary> computes;
  for (const auto& [host, list] : std::exchange(computes_by_host_, {}))
    computes.insert(computes.end(), list.computes.begin(), list.computes.end());
  return computes;
}

bool ReachabilityMonitor::IsIsolated() const {
  const auto is_silent = [this](const auto& entry) { return GetSilenceNs(entry.first) >= kMinSilenceNs; };
  return 2 * std::count_if(peers_.begin(), peers_.end(), is_silent) >= std::ssize(peers_);
}

bool ReachabilityMonitor::IsIsolatedOrWithoutAgents() const {
  const auto is_silent = [this](const std::string& name) { return GetSilenceNs(name) >= kMinSilenceNs; };
  return IsIsolated() || (!agent_names_.empty() && std::ranges::all_of(agent_names_, is_silent));
}

bool ReachabilityMonitor::IsCutOff() const { return cut_off_ping_count_ == kCutOffPingCount; }

bool ReachabilityMonitor::ReachesNodes() const {
  return !IsIsolatedOrWithoutAgents() &&
         io::GetMonotonicNs() - cut_off_end_ns_ >= kCutOffPingCount * kPingIntervalNs;
}

int64_t ReachabilityMonitor::GetSilenceNs(const std::string& name) const {
  const auto entry = peers_.find(name);
  return entry == peers_.end() ? 0 : io::GetMonotonicNs() - entry->second.GetAnswerTimeNs();
}

std::map<std::string, int64_t> ReachabilityMonitor::ListSilentNodes() const {
  std::map<std::string, int64_t> start_times_ns;
  if (IsIsolated()) return start_times_ns;
  for (const auto& [name, peer] : peers_) {
    const int64_t start_ns = std::max(peer.GetAnswerTimeNs(), isolation_end_ns_);
    if (io::GetMonotonicNs() - start_ns >= kMinSilenceNs) start_times_ns[name] = start_ns;
  }
  return start_times_ns;
}

}  // namespace tusker::controller
