#include "service/http.h"

#include <absl/strings/ascii.h>
#include <absl/strings/cord.h>
#include <absl/strings/escaping.h>

#include <boost/beast/http.hpp>
#include <cstring>
#include <sstream>

#include "common/status.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/resolver.h"
#include "io/sync.h"

namespace tusker::service {

namespace http = boost::beast::http;

namespace {

constexpr uint64_t kMaxRequestBodyBytes = 2 * kMiB;
constexpr uint64_t kMaxResponseBodyBytes = 1 * kGiB;
constexpr size_t kMaxUnparsedBytes = 1 * kMiB;
// Beast limits the header and the body, but buffers a chunk's extensions and the trailer until they end.
constexpr size_t kMaxIncompleteElementBytes = 16 * kKiB;
constexpr int64_t kLingerTimeoutNs = 1 * kSecond;
constexpr char kIdempotencyKeyField[] = "Idempotency-Key";
constexpr char kUnsentPayload[] = "tusker/unsent";
constexpr int kMaxConnectionCount = 1000;
constexpr int64_t kIdleTimeoutNs = 60 * kSecond;
constexpr std::string_view kBearerPrefix = "Bearer ";

std::string AddDefaultPort(const std::string& host, bool uses_tls) {
  const bool has_port = !host.ends_with(']') && host.find(':') != std::string::npos;
  return has_port ? host : host + (uses_tls ? ":443" : ":80");
}

}  // namespace

// A stream that a fiber reads and writes whole messages on.
class HttpConnection final : private io::StreamHandler {
 public:
  explicit HttpConnection(std::unique_ptr<io::Stream> stream) : stream_(std::move(stream)) {
    stream_->SetHandler(this);
  }

  bool IsOpen() const { return close_reason_.ok(); }
  // An open connection may still send its output. A socket that is refused discards it.
  bool HasClosedBeforeSending() const {
    return !IsOpen() &&
           (stream_->GetUnsentBytes() > 0 || close_reason_.message() == std::strerror(ECONNREFUSED));
  }
  // Input that no request has asked for would be taken for the reply to the next one.
  bool IsReusable() const { return IsOpen() && input_.empty(); }

  template <typename Message>
  void Write(Message& message, bool omits_body = false) {
    message.prepare_payload();
    std::ostringstream text;
    if (omits_body) {
      text << message.base();
    } else {
      text << message;
    }
    stream_->Write(text.view());
    stream_->Flush();
  }

  void WaitUntilSent(int64_t deadline_ns) {
    while (IsOpen() && stream_->GetUnsentBytes() > 0 && changed_.WaitUntil(deadline_ns)) {
    }
  }

  // Closing a socket that has unread input resets it, which can destroy a response that the peer has not
  // read.
  void DiscardInputUntilClosed(int64_t deadline_ns) {
    do {
      input_.clear();
      stream_->SetReading(true);
    } while (IsOpen() && io::GetMonotonicNs() < deadline_ns && changed_.WaitUntil(deadline_ns));
  }

  template <typename Parser>
  absl::Status Read(Parser& parser, int64_t deadline_ns) {
    parser.eager(true);
    for (bool has_continued = false;;) {
      boost::beast::error_code error;
      // Beast throws on a field of 64 KiB, so it is never offered that much at once.
      const size_t offered_bytes = std::min(input_.size(), kMaxIncompleteElementBytes);
      const size_t parsed_bytes =
          input_.empty() ? 0 : parser.put(boost::asio::buffer(input_.data(), offered_bytes), error);
      input_.erase(0, parsed_bytes);
      stream_->SetReading(true);
      if (error && error != http::error::need_more) return absl::InvalidArgumentError(error.message());
      if (parser.is_done()) return absl::OkStatus();
      if (parsed_bytes > 0 && !input_.empty()) continue;
      if (input_.size() >= kMaxIncompleteElementBytes) {
        return absl::InvalidArgumentError("a chunk header or the trailer exceeds " +
                                          std::to_string(kMaxIncompleteElementBytes) + " bytes");
      }
      TUSKER_RETURN_IF_ERROR(close_reason_);
      if (Parser::is_request::value && parser.is_header_done() && parser.get().version() >= 11 &&
          boost::beast::iequals(parser.get()[http::field::expect], "100-continue") &&
          !std::exchange(has_continued, true)) {
        stream_->Write("HTTP/1.1 100 Continue\r\n\r\n");
        stream_->Flush();
      }
      if (!changed_.WaitUntil(deadline_ns)) return absl::DeadlineExceededError("timed out");
    }
  }

 private:
  size_t OnData(std::string_view input) override {
    input_.append(input);
    stream_->SetReading(input_.size() < kMaxUnparsedBytes);
    changed_.NotifyAll();
    return input.size();
  }
  void OnClose(const absl::Status& reason) override {
    close_reason_ = reason;
    changed_.NotifyAll();
  }
  void OnDrain() override { changed_.NotifyAll(); }

  const std::unique_ptr<io::Stream> stream_;
  std::string input_;
  absl::Status close_reason_;
  io::ConditionVariable changed_;
};

namespace {

void ServeConnection(HttpConnection& connection, const HttpHandler& handler) {
  for (bool keeps_alive = true; keeps_alive;) {
    http::request_parser<http::string_body> parser;
    parser.body_limit(kMaxRequestBodyBytes);
    const absl::Status status = connection.Read(parser, io::GetMonotonicNs() + kIdleTimeoutNs);
    if (!status.ok() && !absl::IsInvalidArgument(status)) return;

    HttpResponse response{400, GetStatusMessage(status) + "\n", "text/plain"};
    keeps_alive = status.ok() && parser.get().keep_alive();
    if (status.ok()) {
      auto& message = parser.get();
      const std::string authorization(message[http::field::authorization]);
      response = handler(
          {std::string(message.method_string()), std::string(message.target()), std::move(message.body()),
           authorization.starts_with(kBearerPrefix) ? authorization.substr(kBearerPrefix.size()) : "",
           std::string(message[kIdempotencyKeyField]), [&connection] { return connection.IsOpen(); }});
    }
    http::response<http::string_body> message(static_cast<http::status>(response.status), 11,
                                              std::move(response.body));
    message.set(http::field::content_type, response.content_type);
    message.keep_alive(keeps_alive);
    connection.Write(message, /*omits_body=*/status.ok() && parser.get().method() == http::verb::head);
    connection.WaitUntilSent(io::GetMonotonicNs() + kIdleTimeoutNs);
    if (!status.ok()) connection.DiscardInputUntilClosed(io::GetMonotonicNs() + kLingerTimeoutNs);
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<io::Listener>> ServeHttp(const io::Environment& environment,
                                                        const std::string& address, HttpHandler handler,
                                                        CertificateSource get_certificate) {
  struct Server {
    HttpHandler handler;
    CertificateSource get_certificate;
    int connection_count = 0;
  };
  const auto server = std::make_shared<Server>(Server{std::move(handler), std::move(get_certificate)});
  return environment.network.Listen(environment.loop, address, {},
                                    [&loop = environment.loop, server](std::unique_ptr<io::Stream> stream) {
                                      if (server->connection_count == kMaxConnectionCount) return;
                                      if (const auto certificate = server->get_certificate())
                                        stream = certificate->Accept(loop, std::move(stream));
                                      loop.StartFiber([server, stream = std::move(stream)]() mutable {
                                        ++server->connection_count;
                                        HttpConnection connection(std::move(stream));
                                        ServeConnection(connection, server->handler);
                                        --server->connection_count;
                                      });
                                    });
}

std::string DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_escape = text[index] == '%' && index + 2 < text.size() &&
                           absl::ascii_isxdigit(text[index + 1]) && absl::ascii_isxdigit(text[index + 2]);
    decoded += is_escape ? absl::HexStringToBytes({&text[index + 1], 2}) : std::string(1, text[index]);
    index += is_escape ? 2 : 0;
  }
  return decoded;
}

absl::Status ValidateServerUrl(const std::string& url) {
  constexpr std::string_view kPlaintextScheme = "http://";
  if (url.starts_with("https://")) return absl::OkStatus();
  if (url.starts_with(kPlaintextScheme)) {
    std::string host = url.substr(kPlaintextScheme.size());
    host.erase(host.find_last_not_of('/') + 1);
    if (io::IsLoopbackAddress(AddDefaultPort(host, /*uses_tls=*/false))) return absl::OkStatus();
  }
  return absl::InvalidArgumentError(url + " must start with https://, or with http:// if it is on loopback");
}

bool IsUnsentRequestError(const absl::Status& status) {
  return status.GetPayload(kUnsentPayload).has_value();
}

HttpClient::HttpClient(const io::Environment& environment, std::string url, io::TlsClient tls)
    : environment_(environment), url_(std::move(url)), tls_(std::move(tls)) {
  while (url_.ends_with('/')) url_.pop_back();
}
HttpClient::HttpClient(HttpClient&&) noexcept = default;
HttpClient::~HttpClient() = default;

void HttpClient::SetTls(io::TlsClient tls) {
  tls_ = std::move(tls);
  idle_connections_.clear();
}

absl::StatusOr<HttpResponse> HttpClient::Send(const HttpRequest& request, int64_t timeout_ns) {
  const bool uses_tls = url_.starts_with("https://");
  if (!uses_tls && !url_.starts_with("http://")) {
    return absl::InvalidArgumentError("URL \"" + url_ + "\" does not start with http:// or https://");
  }
  const std::string address = AddDefaultPort(GetHost(), uses_tls);

  std::erase_if(idle_connections_, [](const auto& connection) { return !connection->IsReusable(); });
  std::unique_ptr<HttpConnection> connection;
  if (idle_connections_.empty()) {
    std::unique_ptr<io::Stream> stream = environment_.network.Connect(environment_.loop, address);
    std::string host = address.substr(0, address.rfind(':'));
    if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
    if (uses_tls) stream = tls_.Connect(environment_.loop, std::move(stream), host);
    connection = std::make_unique<HttpConnection>(std::move(stream));
  } else {
    connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
  }

  http::request<http::string_body> message(http::string_to_verb(request.method), request.target, 11,
                                           request.body);
  message.set(http::field::host, GetHost());
  message.set(http::field::content_type, "application/json");
  if (!request.bearer_token.empty()) {
    message.set(http::field::authorization, std::string(kBearerPrefix) + request.bearer_token);
  }
  if (!request.idempotency_key.empty()) message.set(kIdempotencyKeyField, request.idempotency_key);
  connection->Write(message);

  for (const int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns;;) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxResponseBodyBytes);
    parser.skip(request.method == "HEAD");
    if (const absl::Status status = connection->Read(parser, deadline_ns); !status.ok()) {
      absl::Status error = absl::UnavailableError(url_ + ": " + GetStatusMessage(status));
      if (connection->HasClosedBeforeSending()) error.SetPayload(kUnsentPayload, absl::Cord());
      return error;
    }
    const int http_status = static_cast<int>(parser.get().result_int());
    if (http_status / 100 == 1) {  // Any number of interim replies may precede the final one.
      if (io::GetMonotonicNs() > deadline_ns) return absl::UnavailableError(url_ + ": timed out");
      continue;
    }
    if (parser.keep_alive()) idle_connections_.push_back(std::move(connection));
    return HttpResponse{http_status, std::move(parser.get().body()),
                        std::string(parser.get()[http::field::content_type])};
  }
}

}  // namespace tusker::service
