#include "io/tls.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <unistd.h>

#include <filesystem>
#include <future>

#include "io/buffered_stream.h"
#include "io/certificate.h"
#include "io/fiber.h"
#include "io/sync.h"
#include "io/system_loop.h"
#include "io/tls_handshake_pool.h"

namespace tusker::io {
namespace {

// The header, a handshake message of 5 bytes, the record type and the tag.
constexpr size_t kKeyUpdateRecordBytes = 5 + 5 + 1 + 16;

// One end of a connection in memory. OpenSSL writes one record at a time to it.
class MemoryStream final : public BufferedStream {
 public:
  using BufferedStream::BufferedStream;
  ~MemoryStream() override {
    if (peer != nullptr) peer->peer = nullptr;
  }

  void Write(std::string_view bytes) override {
    if (bytes.size() == kKeyUpdateRecordBytes) ++key_update_count;
    output_.append(bytes);
    ScheduleFlush();
  }
  void Flush() override {
    GetLoop().Post([this, is_alive = std::weak_ptr(lifetime_)] {
      if (!is_alive.expired() && peer != nullptr) peer->DeliverInput(std::exchange(output_, {}));
    });
  }
  size_t GetUnsentBytes() const override { return 0; }
  bool IsLoopback() const override { return true; }
  void DetachFromLoop() override {}
  void AttachToLoop(EventLoop& /*loop*/) override {}

  MemoryStream* peer = nullptr;
  int key_update_count = 0;

 private:
  void UpdateReading() override {}

  std::string output_;
  const std::shared_ptr<char> lifetime_ = std::make_shared<char>();
};

// A client that sends messages, and a server that returns them.
class EchoPair final : private StreamHandler {
 public:
  EchoPair(int64_t client_key_update_bytes, int64_t server_key_update_bytes) {
    EventLoop& loop = *EventLoop::GetCurrent();
    auto client_end = std::make_unique<MemoryStream>(loop);
    auto server_end = std::make_unique<MemoryStream>(loop);
    server_end->peer = client_transport = client_end.get();
    client_end->peer = server_transport = server_end.get();
    const std::string key(32, 'k');
    client_ =
        StartSharedKeyTls(loop, std::move(client_end), key, /*is_server=*/false, client_key_update_bytes);
    server_.stream =
        StartSharedKeyTls(loop, std::move(server_end), key, /*is_server=*/true, server_key_update_bytes);
    server_.pair = this;
    client_->SetHandler(this);
    server_.stream->SetHandler(&server_);
  }

  // Returns the reply, or the reason for which the connection has closed.
  std::string ExchangeMessage(std::string_view message) {
    reply_received_.emplace();
    client_->Write(message);
    reply_received_->Wait();
    return std::exchange(reply_, {});
  }

  MemoryStream* client_transport;
  MemoryStream* server_transport;

 private:
  struct EchoServer final : StreamHandler {
    size_t OnData(std::string_view input) override {
      stream->Write(input);
      return input.size();
    }
    void OnClose(const absl::Status& reason) override { pair->OnClose(reason); }

    EchoPair* pair = nullptr;
    std::unique_ptr<Stream> stream;
  };

  size_t OnData(std::string_view input) override {
    reply_ = input;
    reply_received_->Set();
    return input.size();
  }
  void OnClose(const absl::Status& reason) override { OnData(reason.ToString()); }

  std::unique_ptr<Stream> client_;
  EchoServer server_;
  std::optional<Event> reply_received_;
  std::string reply_;
};

TEST(TlsTest, EitherEndUpdatesTheKeysOfBothDirectionsByByteCount) {
  constexpr int kMessageCount = 100;
  static constexpr int64_t kUpdateBytes = 20'000;  // Ten exchanges.
  LoopThread thread("test");
  RunOnFiber(thread.GetLoop(), [] {
    for (const auto& [client_bytes, server_bytes, min_count, max_count] :
         {std::tuple(kTlsKeyUpdateBytes, kTlsKeyUpdateBytes, 0, 0),
          std::tuple(kUpdateBytes, kTlsKeyUpdateBytes, 9, 11),
          std::tuple(kTlsKeyUpdateBytes, kUpdateBytes, 9, 11),
          std::tuple(kUpdateBytes, kUpdateBytes, 9, 22)}) {
      EchoPair pair(client_bytes, server_bytes);
      for (int index = 0; index < kMessageCount; ++index) {
        const std::string message(1000, static_cast<char>(index));
        ASSERT_EQ(pair.ExchangeMessage(message), message);
      }
      for (const MemoryStream* transport : {pair.client_transport, pair.server_transport}) {
        EXPECT_GE(transport->key_update_count, min_count);
        EXPECT_LE(transport->key_update_count, max_count);
      }
    }
  });
}

TEST(TlsTest, StaleEntryInTheErrorQueueDoesNotCloseTheStream) {
  LoopThread thread("test");
  RunOnFiber(thread.GetLoop(), [] {
    EchoPair pair(kTlsKeyUpdateBytes, kTlsKeyUpdateBytes);
    for (const std::string_view message : {"during the handshake", "after it", "and again"}) {
      ERR_raise(ERR_LIB_EVP, ERR_R_INTERNAL_ERROR);
      ASSERT_EQ(pair.ExchangeMessage(message), message);
    }
  });
}

TlsHandshakePool::Step MakeStep(Task run, bool is_abandoned = false) {
  return {std::move(run), std::make_shared<std::atomic<bool>>(is_abandoned)};
}

TEST(TlsTest, PoolRunsContinuationsFirstAndDropsAbandonedSteps) {
  std::promise<void> release;
  std::promise<void> done;
  std::string order;
  TlsHandshakePool pool(/*max_thread_count=*/1);
  pool.Submit(MakeStep([future = release.get_future()] { future.wait(); }), /*is_continuation=*/true);
  pool.Submit(MakeStep([&] { order += "first "; }), /*is_continuation=*/false);
  pool.Submit(MakeStep([&] { order += "abandoned "; }, /*is_abandoned=*/true), /*is_continuation=*/false);
  pool.Submit(MakeStep([&] { done.set_value(); }), /*is_continuation=*/false);
  pool.Submit(MakeStep([&] { order += "continuation "; }), /*is_continuation=*/true);
  release.set_value();
  done.get_future().wait();
  EXPECT_EQ(order, "continuation first ");
}

TEST(TlsTest, StreamReportsACloseWhileItsHandshakeIsQueued) {
  struct CloseHandler final : StreamHandler {
    size_t OnData(std::string_view input) override { return input.size(); }
    void OnClose(const absl::Status& /*reason*/) override { closed.Set(); }

    Event closed;
  };
  const std::string stem = testing::TempDir() + "tls_test_" + std::to_string(getpid());
  ASSERT_TRUE(CreateCertificate({"localhost", {"localhost"}}, stem).ok());
  const TlsCertificate certificate = *TlsCertificate::Load(stem + ".crt", stem + ".key");
  const TlsClient client = *TlsClient::Load(stem + ".crt");
  for (const char* extension : {".crt", ".key"}) std::filesystem::remove(stem + extension);
  LoopThread thread("test");
  std::promise<void> release;
  TlsHandshakePool pool(/*max_thread_count=*/1);
  pool.Submit(MakeStep([future = release.get_future()] { future.wait(); }), /*is_continuation=*/true);
  RunOnFiber(thread.GetLoop(), [&, &loop = thread.GetLoop()] {
    CloseHandler handler;
    std::unique_ptr<Stream> server_stream;
    const std::unique_ptr<Listener> listener =
        *GetSystemNetwork().Listen(loop, "127.0.0.1:0", {}, [&](std::unique_ptr<Stream> stream) {
          server_stream = certificate.Accept(loop, std::move(stream), &pool);
          server_stream->SetHandler(&handler);
        });
    auto client_stream =
        client.Connect(loop, GetSystemNetwork().Connect(loop, listener->GetAddress()), "localhost");
    while (client_stream->GetUnsentBytes() > 0) SleepFor(kMillisecond);
    client_stream.reset();
    EXPECT_TRUE(handler.closed.WaitUntil(GetMonotonicNs() + 60 * kSecond));
  });
  release.set_value();
}

}  // namespace
}  // namespace tusker::io
