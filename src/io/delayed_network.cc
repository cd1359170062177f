#include "io/delayed_network.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <list>

#include "common/log.h"
#include "common/status.h"
#include "common/units.h"

namespace tusker::io {
namespace {

// Like a socket's send buffer: output beyond this counts as unsent, so that writers feel back-pressure.
constexpr size_t kMaxInFlightBytes = 4 * kMiB;

std::atomic<size_t> in_flight_limit_bytes{kMaxInFlightBytes};

class DelayedStream final : public Stream {
 public:
  DelayedStream(EventLoop& loop, std::unique_ptr<Stream> inner, int64_t delay_ns)
      : loop_(&loop), inner_(std::move(inner)), delay_ns_(delay_ns) {}

  ~DelayedStream() override {
    if (loop_ != nullptr) loop_->CancelTimer(timer_);
    for (const Packet& packet : packets_) inner_->Write(packet.bytes);
  }

  void SetHandler(StreamHandler* handler) override { inner_->SetHandler(handler_ = handler); }
  void SetReading(bool is_reading) override { inner_->SetReading(is_reading); }
  void LimitReadSize(size_t max_bytes) override { inner_->LimitReadSize(max_bytes); }
  void SetLowPriority(bool is_low_priority) override { inner_->SetLowPriority(is_low_priority); }
  InputBacklog GetInputBacklog() override { return inner_->GetInputBacklog(); }
  void EnlargeInputBacklog(int byte_count) override { inner_->EnlargeInputBacklog(byte_count); }
  bool IsLoopback() const override { return false; }

  void Write(std::string_view bytes) override {
    if (delay_ns_ == 0) return inner_->Write(bytes);
    // At any other time, a new limit could unblock the writer without a call of OnDrain.
    if (GetUnsentBytes() == 0) limit_bytes_ = in_flight_limit_bytes.load(std::memory_order_relaxed);
    const int64_t due_ns = loop_->GetClock().GetMonotonicNs() + delay_ns_;
    // Writes that follow each other closely stay in one system call, as they would without a delay.
    if (packets_.empty() || due_ns - packets_.back().due_ns > delay_ns_ / 16) packets_.push_back({due_ns});
    packets_.back().bytes.append(bytes);
    in_flight_bytes_ += bytes.size();
    if (timer_ == TimerId()) StartTimer();
  }

  void Flush() override { inner_->Flush(); }

  size_t GetUnsentBytes() const override {
    return inner_->GetUnsentBytes() + in_flight_bytes_ - std::min(in_flight_bytes_, limit_bytes_);
  }

  void DetachFromLoop() override {
    std::exchange(loop_, nullptr)->CancelTimer(std::exchange(timer_, {}));
    inner_->DetachFromLoop();
  }

  void AttachToLoop(EventLoop& loop) override {
    loop_ = &loop;
    inner_->AttachToLoop(loop);
    StartTimer();
  }

 private:
  struct Packet {
    int64_t due_ns;
    std::string bytes;
  };

  void StartTimer() {
    timer_ =
        packets_.empty() ? TimerId() : loop_->RunAt(packets_.front().due_ns, [this] { SendDuePackets(); });
  }

  // May destroy the stream.
  void SendDuePackets() {
    const bool was_blocked = GetUnsentBytes() > 0;
    const int64_t now_ns = loop_->GetClock().GetMonotonicNs();
    for (; !packets_.empty() && packets_.front().due_ns <= now_ns; packets_.pop_front()) {
      inner_->Write(packets_.front().bytes);
      in_flight_bytes_ -= packets_.front().bytes.size();
    }
    inner_->Flush();
    StartTimer();
    if (was_blocked && GetUnsentBytes() == 0 && handler_ != nullptr) handler_->OnDrain();
  }

  EventLoop* loop_;
  const std::unique_ptr<Stream> inner_;
  const int64_t delay_ns_;
  StreamHandler* handler_ = nullptr;
  std::list<Packet> packets_;  // Unlike a deque, an empty list holds no memory.
  size_t in_flight_bytes_ = 0;
  size_t limit_bytes_ = kMaxInFlightBytes;
  TimerId timer_;
};

class DelayedNetwork final : public Network {
 public:
  DelayedNetwork(Network& inner, NetworkDelays delays) : inner_(inner), delays_(std::move(delays)) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(EventLoop& loop, const std::string& address,
                                                   ListenOptions options, AcceptHandler on_accept) override {
    if (GetDelayNs(address) == 0) return inner_.Listen(loop, address, options, std::move(on_accept));
    options.adds_local_socket = false;
    const int64_t delay_ns = ParsePort(address) == delays_.client_port ? GetDelayNs(address) : 0;
    return inner_.Listen(loop, address, options,
                         [&loop, delay_ns, on_accept = std::move(on_accept)](std::unique_ptr<Stream> stream) {
                           on_accept(std::make_unique<DelayedStream>(loop, std::move(stream), delay_ns));
                         });
  }

  std::unique_ptr<Stream> Connect(EventLoop& loop, const std::string& address) override {
    if (GetDelayNs(address) == 0) return inner_.Connect(loop, address);
    return std::make_unique<DelayedStream>(loop, inner_.Connect(loop, address), GetDelayNs(address));
  }

  std::unique_ptr<Stream> ConnectPreferringLocal(EventLoop& loop, const std::string& address) override {
    return GetDelayNs(address) == 0 ? inner_.ConnectPreferringLocal(loop, address) : Connect(loop, address);
  }

 private:
  static int ParsePort(const std::string& address) { return std::atoi(&address[address.rfind(':') + 1]); }

  int64_t GetDelayNs(const std::string& address) const {
    for (const int port : {ParsePort(address), 0}) {
      const auto entry = delays_.round_trip_us_by_port.find(port);
      if (entry != delays_.round_trip_us_by_port.end()) return entry->second * kMicrosecond;
    }
    return 0;
  }

  Network& inner_;
  const NetworkDelays delays_;
};

}  // namespace

std::string NetworkDelays::Format() const {
  return absl::StrCat(client_port, ",", absl::StrJoin(round_trip_us_by_port, ",", absl::PairFormatter("=")));
}

absl::StatusOr<NetworkDelays> NetworkDelays::Parse(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  NetworkDelays delays;
  bool is_valid = absl::SimpleAtoi(fields[0], &delays.client_port);
  for (size_t index = 1; is_valid && index < fields.size(); ++index) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(fields[index], '=');
    int port = 0;
    uint32_t round_trip_us = 0;
    is_valid = absl::SimpleAtoi(entry.first, &port) && absl::SimpleAtoi(entry.second, &round_trip_us);
    delays.round_trip_us_by_port[port] = round_trip_us;
  }
  if (is_valid) return delays;
  return absl::InvalidArgumentError(fmt::format("\"{}\" is not CLIENT_PORT,PORT=MICROSECONDS,...", text));
}

void LimitDelayedBytes(size_t max_bytes) { in_flight_limit_bytes = std::min(max_bytes, kMaxInFlightBytes); }

std::unique_ptr<Network> MakeDelayedNetwork(Network& inner, NetworkDelays delays) {
  return std::make_unique<DelayedNetwork>(inner, std::move(delays));
}

Network* AddConfiguredDelays(Network* network) {
  const char* const text = std::getenv(kNetworkDelaysVariable);
  if (text == nullptr) return network;
  absl::StatusOr<NetworkDelays> delays = NetworkDelays::Parse(text);
  if (!delays.ok()) {
    LogError("{}: {}", kNetworkDelaysVariable, GetStatusMessage(delays.status()));
    std::_Exit(EXIT_FAILURE);
  }
  // The default slack of 50 us would lengthen each delay. Later threads and child processes inherit this.
  prctl(PR_SET_TIMERSLACK, kMicrosecond);
  return MakeDelayedNetwork(*network, *std::move(delays)).release();
}

}  // namespace tusker::io
