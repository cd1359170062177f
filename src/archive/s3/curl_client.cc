#include "archive/s3/curl_client.h"

#include <curl/curl.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <csignal>

#include "common/check.h"
#include "common/units.h"
#include "io/sync.h"

namespace tusker::archive {
namespace {

using Option = long;  // NOLINT(google-runtime-int): the type of libcurl's variadic arguments.

constexpr Option kStallTimeoutSeconds = 30;
constexpr size_t kMaxResponseBodyBytes = 1 * kGiB;
constexpr int kMaxUnsentBytes = 128 * kKiB;
constexpr Option kMaxIdleConnectionCount = 64;
constexpr int kPollTimeoutMs = 60'000;

CURLM* CreateMultiHandle() {
  static const CURLcode kInitializationResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* const handle = kInitializationResult == CURLE_OK ? curl_multi_init() : nullptr;
  TUSKER_CHECK(handle != nullptr);
  curl_multi_setopt(handle, CURLMOPT_MAXCONNECTS, kMaxIdleConnectionCount);
  return handle;
}

size_t AppendToBody(const char* bytes, size_t /*item_bytes*/, size_t byte_count, std::string* body) {
  if (body->size() + byte_count > kMaxResponseBodyBytes) return 0;
  body->append(bytes, byte_count);
  return byte_count;
}

int ConfigureSocket(void* /*data*/, curl_socket_t descriptor, curlsocktype /*purpose*/) {
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  // An upload's progress is what the kernel accepts. With megabytes queued there, a slow link would seem
  // stalled.
  setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
  return CURL_SOCKOPT_OK;
}

std::string GetHeader(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
}

}  // namespace

struct CurlClient::Transfer {
  ~Transfer() {
    curl_easy_cleanup(handle);
    curl_slist_free_all(headers);
  }

  template <typename Value>
  void SetOption(CURLoption option, Value value) const {
    TUSKER_CHECK(curl_easy_setopt(handle, option, value) == CURLE_OK);
  }
  void AddHeader(const std::string& line) {
    headers = curl_slist_append(headers, line.c_str());
    TUSKER_CHECK(headers != nullptr);
  }

  CURL* const handle = curl_easy_init();
  curl_slist* headers = nullptr;
  char error_text[CURL_ERROR_SIZE] = {};
  CURLcode result = CURLE_OK;
  io::Event finished;
};

CurlClient::CurlClient(std::string endpoint, std::string authority_path)
    : endpoint_(endpoint.erase(endpoint.find_last_not_of('/') + 1)),
      authority_path_(std::move(authority_path)),
      multi_handle_(CreateMultiHandle()),
      thread_([this] { RunTransfers(); }) {}

CurlClient::~CurlClient() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  curl_multi_wakeup(multi_handle_);
  thread_.join();
  curl_multi_cleanup(multi_handle_);
}

absl::StatusOr<CurlClient::Response> CurlClient::SendRequest(const Request& request) {
  Transfer transfer;
  Response response;
  transfer.SetOption(CURLOPT_PRIVATE, &transfer);
  transfer.SetOption(CURLOPT_ERRORBUFFER, transfer.error_text);
  transfer.SetOption(CURLOPT_URL, (endpoint_ + request.target).c_str());
  transfer.SetOption(CURLOPT_PROTOCOLS_STR, "http,https");
  transfer.SetOption(CURLOPT_PROXY, "");  // No variable of the environment redirects the requests.
  transfer.SetOption(CURLOPT_HTTP_VERSION, Option{CURL_HTTP_VERSION_1_1});
  transfer.SetOption(CURLOPT_SSLVERSION, Option{CURL_SSLVERSION_TLSv1_2});
  transfer.SetOption(CURLOPT_PATH_AS_IS, Option{1});
  transfer.SetOption(CURLOPT_NOSIGNAL, Option{1});
  transfer.SetOption(CURLOPT_CONNECTTIMEOUT, kStallTimeoutSeconds);
  transfer.SetOption(CURLOPT_LOW_SPEED_LIMIT, Option{1});
  transfer.SetOption(CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  transfer.SetOption(CURLOPT_SOCKOPTFUNCTION, ConfigureSocket);
  transfer.SetOption(CURLOPT_WRITEFUNCTION, AppendToBody);
  transfer.SetOption(CURLOPT_WRITEDATA, &response.body);
  if (!authority_path_.empty()) {
    transfer.SetOption(CURLOPT_CAINFO, authority_path_.c_str());
    transfer.SetOption(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  if (request.method == "PUT" || request.method == "POST") {
    transfer.SetOption(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    transfer.SetOption(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }
  if (request.method == "HEAD") transfer.SetOption(CURLOPT_NOBODY, Option{1});
  transfer.SetOption(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  transfer.AddHeader("Expect:");  // Waiting for "100 Continue" would add a round trip to each upload.
  for (const auto& [name, value] : request.headers) transfer.AddHeader(fmt::format("{}: {}", name, value));
  transfer.SetOption(CURLOPT_HTTPHEADER, transfer.headers);

  {
    const std::lock_guard lock(mutex_);
    new_transfers_.push_back(&transfer);
  }
  curl_multi_wakeup(multi_handle_);
  transfer.finished.Wait();

  if (transfer.result != CURLE_OK) {
    return absl::UnavailableError(
        fmt::format("{}: {}", endpoint_,
                    transfer.error_text[0] != 0 ? transfer.error_text : curl_easy_strerror(transfer.result)));
  }
  Option status = 0;
  curl_easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &status);
  response.status = static_cast<int>(status);
  response.entity_tag = GetHeader(transfer.handle, "ETag");
  if (const time_t seconds = curl_getdate(GetHeader(transfer.handle, "Date").c_str(), nullptr); seconds > 0)
    response.date_us = seconds * (kSecond / kMicrosecond);
  return response;
}

void CurlClient::RunTransfers() {
  pthread_setname_np(pthread_self(), "s3-transfers");
  // With CURLOPT_NOSIGNAL, a TLS write to a closed connection may raise SIGPIPE.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  while (true) {
    {
      const std::lock_guard lock(mutex_);
      if (is_stopping_) return;
      for (const Transfer* transfer : std::exchange(new_transfers_, {}))
        TUSKER_CHECK(curl_multi_add_handle(multi_handle_, transfer->handle) == CURLM_OK);
    }
    int count = 0;
    TUSKER_CHECK(curl_multi_perform(multi_handle_, &count) == CURLM_OK);
    while (const CURLMsg* const message = curl_multi_info_read(multi_handle_, &count)) {
      Transfer* transfer = nullptr;
      curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
      transfer->result = message->data.result;
      curl_multi_remove_handle(multi_handle_, transfer->handle);
      transfer->finished.Set();
    }
    curl_multi_poll(multi_handle_, nullptr, 0, kPollTimeoutMs, nullptr);
  }
}

}  // namespace tusker::archive
