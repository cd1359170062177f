#include "tests/simulation/simulated_network.h"

#include <list>

#include "common/check.h"
#include "io/buffered_stream.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr int64_t kMinLatencyNs = 20 * kMicrosecond;
constexpr int64_t kMaxRetransmissionDelayNs = 5 * kMillisecond;
constexpr size_t kSplitInterval = 16;

int ParsePort(const std::string& address) { return std::stoi(address.substr(address.find(':') + 1)); }

}  // namespace

struct SimulatedNetwork::Segment {
  enum class Kind : uint8_t { kOpen, kData, kClose };

  Kind kind;
  std::string bytes;
  int64_t arrival_time_ns = 0;
};

// The kernel's side of one end of a connection.
struct SimulatedNetwork::Endpoint {
  HostId host;
  Process* process = nullptr;
  Endpoint* peer = nullptr;
  int port = 0;  // Of the accepting end.
  SimulatedStream* stream = nullptr;
  std::list<Segment> outgoing_segments;
  int64_t unread_bytes = 0;  // Of those that it has sent.
  bool is_closed = false;
  bool has_sent_close = false;
  bool is_transferring = false;  // A timer is set, or it is in blocked_senders_.
};

class SimulatedNetwork::SimulatedStream final : public io::BufferedStream {
 public:
  SimulatedStream(SimulatedNetwork& network, Endpoint& endpoint)
      : BufferedStream(*endpoint.process), network_(network), endpoint_(endpoint) {
    endpoint.stream = this;
  }
  ~SimulatedStream() override {
    SendWithinWindow();
    network_.Close(endpoint_);
  }

  void Write(std::string_view bytes) override {
    if (IsClosed()) return;
    unsent_.append(bytes);
    ScheduleFlush();
  }
  void Flush() override { SendWithinWindow(); }
  size_t GetUnsentBytes() const override { return unsent_.size(); }
  bool IsLoopback() const override { return true; }
  void DetachFromLoop() override { TUSKER_UNREACHABLE(); }
  void AttachToLoop(io::EventLoop& /*loop*/) override { TUSKER_UNREACHABLE(); }

  // Both may destroy the stream.
  void Receive(const Segment& segment) {
    if (segment.kind == Segment::Kind::kClose) return MarkClosed(absl::UnavailableError("connection reset"));
    DeliverInput(segment.bytes);
  }
  void ResumeSending() {
    SendWithinWindow();
    if (unsent_.empty() && std::exchange(is_window_full_, false)) DeliverDrain();
  }

  bool IsWindowFull() const { return is_window_full_; }

 private:
  void UpdateReading() override {}

  void SendWithinWindow() {
    Generator& generator = network_.scheduler_.GetGenerator();
    while (!unsent_.empty()) {
      size_t byte_count =
          std::min<size_t>(unsent_.size(), network_.options_.window_bytes - endpoint_.unread_bytes);
      if (byte_count == 0) {
        is_window_full_ = true;
        return;
      }
      if (generator.DrawOneIn(kSplitInterval)) byte_count = 1 + generator.DrawIndex(byte_count);
      std::string bytes = std::exchange(unsent_, unsent_.substr(byte_count));
      bytes.resize(byte_count);
      network_.Send(endpoint_, {Segment::Kind::kData, std::move(bytes)});
    }
  }

  SimulatedNetwork& network_;
  Endpoint& endpoint_;
  std::string unsent_;
  bool is_window_full_ = false;
};

class SimulatedNetwork::SimulatedListener final : public io::Listener {
 public:
  SimulatedListener(Host& host, std::string address) : host_(host), address_(std::move(address)) {}
  ~SimulatedListener() override { host_.ports.erase(ParsePort(address_)); }

  std::string GetAddress() const override { return address_; }

 private:
  Host& host_;
  const std::string address_;
};

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler, const NetworkOptions& options)
    : scheduler_(scheduler), options_(options), process_(scheduler.StartProcess("network")) {}

absl::StatusOr<std::unique_ptr<io::Listener>> SimulatedNetwork::Listen(io::EventLoop& loop,
                                                                       const std::string& address,
                                                                       io::ListenOptions /*options*/,
                                                                       AcceptHandler on_accept) {
  Host& host = hosts_[process_hosts_.at(&loop)];
  const int port = ParsePort(address) != 0 ? ParsePort(address) : ++host.last_assigned_port;
  TUSKER_CHECK(std::stoul(address) == process_hosts_.at(&loop) && !host.ports.contains(port));
  host.ports.emplace(port, Port{static_cast<Process*>(&loop), std::move(on_accept)});
  return std::make_unique<SimulatedListener>(host, GetAddress(process_hosts_.at(&loop), port));
}

SimulatedNetwork::Port* SimulatedNetwork::FindPort(const Endpoint& endpoint) {
  std::map<int, Port>& ports = hosts_[endpoint.host].ports;
  const auto entry = ports.find(endpoint.port);
  return entry == ports.end() ? nullptr : &entry->second;
}

std::unique_ptr<io::Stream> SimulatedNetwork::Connect(io::EventLoop& loop, const std::string& address) {
  if (const auto alias = aliases_.find(address); alias != aliases_.end()) return Connect(loop, alias->second);
  auto* const client =
      new Endpoint{.host = process_hosts_.at(&loop), .process = static_cast<Process*>(&loop)};
  // The addresses in a stored directory of a real cluster lead to the last host, on which nothing listens.
  const HostId host = std::min(std::stoul(address), hosts_.size() - 1);
  client->peer = new Endpoint{.host = host, .peer = client, .port = ParsePort(address)};
  endpoints_.insert(endpoints_.end(), {client, client->peer});
  Send(*client, {Segment::Kind::kOpen});
  return std::make_unique<SimulatedStream>(*this, *client);
}

void SimulatedNetwork::Send(Endpoint& sender, Segment segment) {
  if (sender.has_sent_close) return;
  sender.has_sent_close = segment.kind == Segment::Kind::kClose;
  RecordBytes(segment.bytes);
  Generator& generator = scheduler_.GetGenerator();
  segment.arrival_time_ns =
      process_.GetMonotonicNs() + generator.DrawUniform(kMinLatencyNs, options_.max_latency_ns);
  segment.arrival_time_ns += generator.DrawUniform(0, hosts_[sender.host].max_extra_delay_ns);
  sender.unread_bytes += std::ssize(segment.bytes);
  sender.outgoing_segments.push_back(std::move(segment));
  if (!sender.is_transferring) ScheduleTransfer(sender);
}

void SimulatedNetwork::ScheduleTransfer(Endpoint& sender) {
  sender.is_transferring = !sender.outgoing_segments.empty();
  if (sender.is_transferring)
    process_.RunAt(sender.outgoing_segments.front().arrival_time_ns, [this, &sender] { Transfer(sender); });
}

void SimulatedNetwork::Transfer(Endpoint& sender) {
  Endpoint& receiver = *sender.peer;
  if (hosts_[sender.host].blocked_targets[receiver.host] || !hosts_[receiver.host].is_powered)
    return blocked_senders_.push_back(&sender);
  std::list<Segment>& segments = sender.outgoing_segments;
  while (!segments.empty() && segments.front().arrival_time_ns <= process_.GetMonotonicNs()) {
    Receive(receiver, std::move(segments.front()));
    segments.pop_front();
  }
  ScheduleTransfer(sender);
}

void SimulatedNetwork::Receive(Endpoint& receiver, Segment segment) {
  if (segment.kind == Segment::Kind::kOpen && FindPort(receiver) != nullptr)
    receiver.process = FindPort(receiver)->process;
  if (receiver.is_closed || receiver.process == nullptr) return Close(receiver);
  receiver.process->Post([this, &receiver, segment = std::move(segment)] {
    if (segment.kind == Segment::Kind::kOpen) {
      const Port* const port = FindPort(receiver);
      if (port == nullptr || port->process != receiver.process) return Close(receiver);
      return port->on_accept(std::make_unique<SimulatedStream>(*this, receiver));
    }
    Endpoint& sender = *receiver.peer;
    sender.unread_bytes -= std::ssize(segment.bytes);
    if (sender.stream != nullptr && sender.stream->IsWindowFull()) {
      sender.process->Post([&sender] {
        if (sender.stream != nullptr) sender.stream->ResumeSending();
      });
    }
    if (receiver.stream != nullptr) receiver.stream->Receive(segment);
  });
}

void SimulatedNetwork::Close(Endpoint& endpoint) {
  endpoint.is_closed = true;
  endpoint.stream = nullptr;
  Send(endpoint, {Segment::Kind::kClose});
}

void SimulatedNetwork::AddProcess(Process& process, HostId host) {
  TUSKER_CHECK(host < kMaxHostCount);
  process_hosts_[&process] = host;
  hosts_[host].is_powered = true;
  ResumeBlockedSenders();
}

void SimulatedNetwork::RemoveProcess(Process& process, bool is_power_loss) {
  Host& host = hosts_[process_hosts_.at(&process)];
  std::erase_if(host.ports, [&](const auto& entry) { return entry.second.process == &process; });
  if (is_power_loss) host.is_powered = false;
  for (Endpoint* endpoint : endpoints_) {
    if (endpoint->process != &process || endpoint->is_closed) continue;
    if (!is_power_loss) {
      Close(*endpoint);
      continue;
    }
    endpoint->is_closed = true;
    endpoint->stream = nullptr;
    // Segments that have left the host may still arrive, however late.
    std::list<Segment>& segments = endpoint->outgoing_segments;
    segments.resize(scheduler_.GetGenerator().DrawIndex(segments.size() + 1));
    // If its close was lost too, the restarted host must still answer the peer with a reset.
    endpoint->has_sent_close = false;
  }
}

void SimulatedNetwork::SetBlocked(HostId source, HostId target, bool is_blocked) {
  hosts_[source].blocked_targets[target] = is_blocked;
  if (!is_blocked) ResumeBlockedSenders();
}

void SimulatedNetwork::Heal() {
  for (Host& host : hosts_) {
    host.blocked_targets.reset();
    host.max_extra_delay_ns = 0;
  }
  ResumeBlockedSenders();
}

void SimulatedNetwork::ResumeBlockedSenders() {
  for (Endpoint* sender : std::exchange(blocked_senders_, {})) {
    process_.RunAfter(scheduler_.GetGenerator().DrawLogarithmic(kMinLatencyNs, kMaxRetransmissionDelayNs),
                      [this, sender] { Transfer(*sender); });
  }
}

void SimulatedNetwork::ResetConnections(HostId first, HostId second) {
  for (Endpoint* endpoint : endpoints_) {
    if (std::minmax(endpoint->host, endpoint->peer->host) != std::minmax(first, second)) continue;
    endpoint->has_sent_close &= endpoint->outgoing_segments.empty();
    endpoint->outgoing_segments.clear();
    Send(*endpoint, {Segment::Kind::kClose});
  }
}

}  // namespace tusker::simulation
