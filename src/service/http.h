// HTTP/1.1 on a loop's streams. Beast parses and formats the messages.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/tls.h"

namespace tusker::service {

struct HttpRequest {
  std::string method;
  std::string target;
  std::string body;
  std::string bearer_token;
  std::string idempotency_key;
  std::function<bool()> is_client_connected;  // Only from ServeHttp, and valid until the handler returns.
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
};

// Runs on a fiber of its own for each connection.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

// Called for each new connection, which uses TLS if it returns a certificate.
using CertificateSource = std::function<std::optional<io::TlsCertificate>()>;

absl::StatusOr<std::unique_ptr<io::Listener>> ServeHttp(const io::Environment& environment,
                                                        const std::string& address, HttpHandler handler,
                                                        CertificateSource get_certificate);

// Replaces each %XX of a URL's path segment or query value by its byte.
std::string DecodePercentEscapes(std::string_view text);

// Refuses a URL whose requests, with their secrets, would leave this machine unencrypted.
absl::Status ValidateServerUrl(const std::string& url);

// For an error of HttpClient::Send: true if the request has certainly not been sent whole.
bool IsUnsentRequestError(const absl::Status& status);

class HttpConnection;

// Keeps connections to one server. Several fibers of the loop may use it at once.
class HttpClient {
 public:
  // `url` is http://host[:port] or https://host[:port]; the latter uses `tls`.
  HttpClient(const io::Environment& environment, std::string url, io::TlsClient tls);
  HttpClient(HttpClient&&) noexcept;
  ~HttpClient();

  const std::string& GetUrl() const { return url_; }
  // The value of the Host header.
  std::string GetHost() const { return url_.substr(url_.find("//") + 2); }
  // Closes the idle connections, so that later requests use `tls`.
  void SetTls(io::TlsClient tls);

  // Parks the calling fiber. After an error, the server may or may not have received the request.
  absl::StatusOr<HttpResponse> Send(const HttpRequest& request, int64_t timeout_ns);

 private:
  const io::Environment environment_;
  std::string url_;
  io::TlsClient tls_;
  std::vector<std::unique_ptr<HttpConnection>> idle_connections_;
};

}  // namespace tusker::service
