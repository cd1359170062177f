#include "controller/etcd_client.h"

#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "common/status.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

using nlohmann::json;

constexpr int64_t kRequestTimeoutNs = 2 * kSecond;
// When etcd's leader hangs, a request to any member times out until the election has ended, and one to that
// member afterwards too.
constexpr int64_t kRetryTimeoutNs = 5 * kRequestTimeoutNs;
// Short enough that a renewal can pass two members that hang before the leader's lease of 3 s expires.
constexpr int64_t kRenewalTimeoutNs = kSecond;
constexpr int64_t kRetryDelayNs = 20 * kMillisecond;

// etcd sends 64-bit integers as strings, and omits those that are zero.
int64_t GetInteger(const json& object, const char* name) {
  int64_t value = 0;
  return absl::SimpleAtoi(object.value(name, "0"), &value) ? value : 0;
}

std::string GetBytes(const json& object, const char* name) {
  return DecodeBase64(object.value(name, "")).value_or("");
}

absl::StatusOr<json> ParseReply(const absl::StatusOr<std::string>& body) {
  TUSKER_RETURN_IF_ERROR(body.status());
  json reply = json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object() || reply.contains("error"))
    return absl::UnavailableError("etcd replied: " + body->substr(0, 200));
  return reply;
}

}  // namespace

EtcdClient::EtcdClient(const io::Environment& environment, const std::vector<std::string>& urls,
                       const io::TlsClient& tls) {
  for (const std::string& url : urls) members_.emplace_back(environment, url, tls);
}

void EtcdClient::SetTls(const io::TlsClient& tls) {
  for (service::HttpClient& member : members_) member.SetTls(tls);
}

absl::StatusOr<std::string> EtcdClient::Post(const std::string& path, const std::string& body) {
  return Post(path, body, kRequestTimeoutNs);
}

absl::StatusOr<std::string> EtcdClient::Post(const std::string& path, const std::string& body,
                                             int64_t attempt_timeout_ns) {
  const int64_t deadline_ns = io::GetMonotonicNs() + kRetryTimeoutNs;
  while (true) {
    const size_t index = member_index_;
    absl::StatusOr<service::HttpResponse> response =
        members_[index].Send({"POST", path, body}, attempt_timeout_ns);
    if (response.ok() && response->status == 200) return std::move(response->body);
    if (member_index_ == index) member_index_ = (index + 1) % members_.size();
    if (io::GetMonotonicNs() > deadline_ns) {
      return absl::UnavailableError("etcd: " +
                                    (response.ok() ? response->body : GetStatusMessage(response.status())));
    }
    io::SleepFor(kRetryDelayNs);
  }
}

absl::StatusOr<std::vector<EtcdClient::Entry>> EtcdClient::ReadPrefix(const std::string& prefix) {
  std::string range_end = prefix;
  ++range_end.back();
  return ReadRange(prefix, range_end);
}

absl::Status EtcdClient::DeleteRange(const std::string& first_key, const std::string& end_key) {
  const json request = {{"key", EncodeBase64(first_key)}, {"range_end", EncodeBase64(end_key)}};
  return ParseReply(Post("/v3/kv/deleterange", request.dump())).status();
}

absl::StatusOr<std::vector<EtcdClient::Entry>> EtcdClient::ReadRange(const std::string& first_key,
                                                                     const std::string& end_key) {
  const json request = {{"key", EncodeBase64(first_key)}, {"range_end", EncodeBase64(end_key)}};
  TUSKER_ASSIGN_OR_RETURN(const json reply, ParseReply(Post("/v3/kv/range", request.dump())));
  std::vector<Entry> entries;
  for (const json& entry : reply.value("kvs", json::array())) {
    entries.push_back({GetBytes(entry, "key"), GetBytes(entry, "value"), GetInteger(entry, "mod_revision")});
  }
  return entries;
}

absl::StatusOr<int64_t> EtcdClient::ApplyIfUnchanged(const std::vector<Guard>& guards, const Change& change) {
  json request;
  for (const Guard& guard : guards) {
    request["compare"].push_back({{"key", EncodeBase64(guard.key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(guard.revision)}});
  }
  json operation = {{"key", EncodeBase64(change.key)}};
  request["failure"].push_back({{"request_range", operation}});
  if (change.value)
    operation.update({{"value", EncodeBase64(*change.value)}, {"lease", std::to_string(change.lease_id)}});
  request["success"].push_back({{change.value ? "request_put" : "request_delete_range", operation}});
  TUSKER_ASSIGN_OR_RETURN(const json reply, ParseReply(Post("/v3/kv/txn", request.dump())));
  if (!reply.value("succeeded", false)) {
    // An earlier attempt, whose reply was lost, may have made this very change.
    const json current = reply.value(json::json_pointer("/responses/0/response_range/kvs/0"), json::object());
    const bool is_applied = change.value ? GetBytes(current, "value") == *change.value &&
                                               GetInteger(current, "lease") == change.lease_id
                                         : current.empty();
    if (!is_applied) return absl::AbortedError("another controller has changed etcd");
    return GetInteger(current, "mod_revision");
  }
  return GetInteger(reply.value("header", json::object()), "revision");
}

absl::StatusOr<int64_t> EtcdClient::GrantLease(int ttl_seconds) {
  TUSKER_ASSIGN_OR_RETURN(const json reply,
                          ParseReply(Post("/v3/lease/grant", json{{"TTL", ttl_seconds}}.dump())));
  return GetInteger(reply, "ID");
}

absl::Status EtcdClient::RenewLease(int64_t lease_id) {
  const json request = {{"ID", std::to_string(lease_id)}};
  TUSKER_ASSIGN_OR_RETURN(const json reply,
                          ParseReply(Post("/v3/lease/keepalive", request.dump(), kRenewalTimeoutNs)));
  if (GetInteger(reply.value("result", json::object()), "TTL") <= 0)
    return absl::AbortedError("the lease has expired");
  return absl::OkStatus();
}

}  // namespace tusker::controller
