#include "rpc/channel.h"

#include <gtest/gtest.h>

#include "common/units.h"
#include "io/fiber.h"
#include "io/system_loop.h"
#include "rpc/server.h"

namespace tusker::rpc {
namespace {

constexpr char kKey[] = "the key of this cluster";

struct Echo {
  static constexpr MessageType kType = 1;
  using Reply = Echo;

  std::string text;
  TUSKER_FIELDS(text)
};

// A loopback stream that can claim to leave the machine, so that channels use TLS on it, and that records its
// output.
class ObservedStream final : public io::Stream {
 public:
  ObservedStream(std::unique_ptr<io::Stream> inner, bool is_loopback, std::string& traffic)
      : inner_(std::move(inner)), is_loopback_(is_loopback), traffic_(traffic) {}

  void SetHandler(io::StreamHandler* handler) override { inner_->SetHandler(handler); }
  void SetReading(bool is_reading) override { inner_->SetReading(is_reading); }
  void Write(std::string_view bytes) override {
    traffic_.append(bytes);
    inner_->Write(bytes);
  }
  void Flush() override { inner_->Flush(); }
  size_t GetUnsentBytes() const override { return inner_->GetUnsentBytes(); }
  bool IsLoopback() const override { return is_loopback_; }
  void DetachFromLoop() override { inner_->DetachFromLoop(); }
  void AttachToLoop(io::EventLoop& loop) override { inner_->AttachToLoop(loop); }

 private:
  const std::unique_ptr<io::Stream> inner_;
  const bool is_loopback_;
  std::string& traffic_;
};

// The parameter says whether the streams count as loopback.
class ChannelTest : public testing::TestWithParam<bool>, public io::Network {
 protected:
  absl::StatusOr<std::unique_ptr<io::Listener>> Listen(io::EventLoop& loop, const std::string& address,
                                                       io::ListenOptions options,
                                                       AcceptHandler on_accept) override {
    return io::GetSystemNetwork().Listen(
        loop, address, options, [this, on_accept](std::unique_ptr<io::Stream> stream) {
          on_accept(std::make_unique<ObservedStream>(std::move(stream), GetParam(), traffic_));
        });
  }
  std::unique_ptr<io::Stream> Connect(io::EventLoop& loop, const std::string& address) override {
    return std::make_unique<ObservedStream>(io::GetSystemNetwork().Connect(loop, address), GetParam(),
                                            traffic_);
  }

  absl::StatusOr<Echo> CallEcho(const std::string& client_key, const std::string& text,
                                int64_t timeout_ns = 60 * kSecond) {
    absl::StatusOr<Echo> reply;
    io::LoopThread thread("test");
    io::RunOnFiber(thread.GetLoop(), [&] {
      const io::Environment environment{thread.GetLoop(), *this, io::GetSystemDisk(), io::GetSystemRandom()};
      const auto on_message = [&](Channel& channel, const Message& message) {
        ++received_count_;
        if (text != "ignore") AnswerCall<Echo>(channel, message, [](const Echo& request) { return request; });
      };
      const auto server = Server::Listen(environment, "127.0.0.1:0", kKey, {.on_message = on_message});
      reply = ChannelPool(environment, client_key).Call((*server)->GetAddress(), Echo{text}, timeout_ns);
    });
    return reply;
  }

  std::string traffic_;
  int received_count_ = 0;
};

TEST_P(ChannelTest, CarriesLargeMessagesAndEncryptsOffLoopback) {
  const std::string text = "readable" + std::string(20 * kMiB, 'x');
  const absl::StatusOr<Echo> reply = CallEcho(kKey, text);
  ASSERT_TRUE(reply.ok()) << reply.status();
  EXPECT_TRUE(reply->text == text);
  EXPECT_EQ(traffic_.find("readable") != std::string::npos, GetParam());
}

TEST_P(ChannelTest, PeerWithAnotherKeyDeliversNothing) {
  EXPECT_TRUE(absl::IsUnavailable(CallEcho("the key of another cluster", "secret").status()));
  EXPECT_EQ(received_count_, 0);
  EXPECT_EQ(traffic_.find("secret"), std::string::npos);
}

TEST_P(ChannelTest, UnansweredCallTimesOut) {
  EXPECT_TRUE(absl::IsDeadlineExceeded(CallEcho(kKey, "ignore", 50 * kMillisecond).status()));
}

TEST_P(ChannelTest, OversizedCallFails) {
  EXPECT_TRUE(absl::IsResourceExhausted(CallEcho(kKey, std::string(kMaxMessageBytes, 'x')).status()));
}

// Both ends must agree that the stream is on loopback, or only one of them starts TLS.
TEST(HostNameTest, ChannelToLocalhostAnswersCallsAndPings) {
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    const io::Environment environment = io::MakeSystemEnvironment(thread.GetLoop());
    const auto on_message = [](Channel& channel, const Message& message) {
      AnswerCall<Echo>(channel, message, [](const Echo& request) { return request; });
    };
    const auto server = Server::Listen(environment, "127.0.0.1:0", kKey, {.on_message = on_message});
    const std::string address = (*server)->GetAddress();
    const auto channel =
        Channel::Connect(environment, "localhost" + address.substr(address.find(':')), kKey, {});
    ASSERT_TRUE(channel->Call(Echo{"first"}, 60 * kSecond).ok());
    EXPECT_EQ(channel->GetPeerVersion(), 6);
    channel->SendPing();
    EXPECT_TRUE(channel->HasUnansweredPing());
    ASSERT_TRUE(channel->Call(Echo{"second"}, 60 * kSecond).ok());
    EXPECT_FALSE(channel->HasUnansweredPing());
  });
}

TEST(ConnectingTest, APeerThatAcceptsButStaysSilentIsNotUnreachable) {
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    const io::Environment environment = io::MakeSystemEnvironment(thread.GetLoop());
    std::unique_ptr<io::Stream> accepted_stream;
    const auto listener = environment.network.Listen(
        environment.loop, "127.0.0.1:0", {},
        [&](std::unique_ptr<io::Stream> stream) { accepted_stream = std::move(stream); });
    const auto channel = Channel::Connect(environment, (*listener)->GetAddress(), kKey, {});
    EXPECT_TRUE(channel->IsConnecting());
    while (accepted_stream == nullptr) io::SleepFor(kMillisecond);
    EXPECT_TRUE(absl::IsDeadlineExceeded(channel->Call(Echo{"text"}, 200 * kMillisecond).status()));
    EXPECT_FALSE(channel->IsConnecting());
  });
}

INSTANTIATE_TEST_SUITE_P(LoopbackAndRemote, ChannelTest, testing::Bool());

}  // namespace
}  // namespace tusker::rpc
