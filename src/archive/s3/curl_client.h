// HTTP through libcurl, for servers that are not part of Tusker.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "common/status.h"

namespace tusker::archive {

// Runs all transfers on one thread of its own, which keeps their connections. Thread-safe.
class CurlClient {
 public:
  struct Request {
    std::string method;
    std::string target;  // Percent-encoded.
    std::map<std::string, std::string> headers;
    std::string_view body;
  };
  struct Response {
    int status = 0;
    std::string body;
    std::string entity_tag;
    std::optional<int64_t> date_us;
  };

  // `endpoint` is http://HOST[:PORT] or https://HOST[:PORT]. Without `authority_path`, the system's
  // authorities verify the server.
  CurlClient(std::string endpoint, std::string authority_path);
  // No call may be in progress.
  ~CurlClient();

  // The value of the Host header.
  std::string GetHost() const { return endpoint_.substr(endpoint_.find("//") + 2); }
  // A transfer may take any time, and fails with kUnavailable once it stalls. Parks.
  absl::StatusOr<Response> SendRequest(const Request& request);

 private:
  struct Transfer;

  void RunTransfers();

  const std::string endpoint_;
  const std::string authority_path_;
  void* const multi_handle_;
  std::mutex mutex_;
  std::vector<Transfer*> new_transfers_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tusker::archive
