#include "controller/etcd_client.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "common/log.h"
#include "common/status.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

using nlohmann::json;

constexpr int64_t kRequestTimeoutNs = 2 * kSecond;
constexpr int64_t kDefragmentTimeoutNs = 60 * kSecond;
constexpr int64_t kReclaimIntervalNs = 10 * kSecond;
// A reply must arrive within the request timeout, and a value can have 1.5 MiB.
constexpr size_t kFirstPageSize = 16;
constexpr size_t kTargetPageBytes = 2 * kMiB;
constexpr int64_t kRetryDelayNs = 20 * kMillisecond;

// etcd sends 64-bit integers as strings, and omits those that are zero.
int64_t GetInteger(const json& object, const char* name) {
  int64_t value = 0;
  return absl::SimpleAtoi(object.value(name, "0"), &value) ? value : 0;
}

std::string GetBytes(const json& object, const char* name) {
  return DecodeBase64(object.value(name, "")).value_or("");
}

int64_t GetRevision(const json& reply) {
  return GetInteger(reply.value("header", json::object()), "revision");
}

// Fails with kUnavailable if another attempt could succeed.
absl::StatusOr<std::string> GetBody(absl::StatusOr<service::HttpResponse> response) {
  if (!response.ok()) return absl::UnavailableError("etcd: " + GetStatusMessage(response.status()));
  if (response->status == 200) return std::move(response->body);
  if (absl::StrContains(response->body, "database space exceeded"))
    return absl::ResourceExhaustedError("etcd is out of space; raise its --quota-backend-bytes");
  const std::string message = "etcd: " + response->body;
  if (response->status == 404) return absl::NotFoundError(message);
  return response->status == 400 ? absl::InternalError(message) : absl::UnavailableError(message);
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
                       const io::TlsClient& tls)
    : shared_(new SharedState{{environment, urls, tls}}) {}

EtcdClient EtcdClient::WithPolicy(const RetryPolicy& policy) const {
  EtcdClient client = *this;
  client.policy_ = policy;
  return client;
}

void EtcdClient::SetTls(const io::TlsClient& tls) {
  for (EtcdMembers::Member& member : GetMembers().GetAll()) member.client.SetTls(tls);
}

EtcdClient::Outcome EtcdClient::PostToAnyMember(const std::string& path, const std::string& body) {
  struct Progress {
    service::HttpRequest request;
    Outcome outcome{absl::UnavailableError("etcd does not answer")};
    bool is_final = false;
    io::ConditionVariable changed;
  };
  const auto progress = std::make_shared<Progress>();
  progress->request = {"POST", path, body};
  const int64_t deadline_ns = io::GetMonotonicNs() + policy_.timeout_ns;
  for (size_t index = shared_->preferred_index; !progress->is_final && io::GetMonotonicNs() < deadline_ns;
       index = (index + 1) % GetMembers().GetAll().size()) {
    ++progress->outcome.unresolved_count;
    io::EventLoop::GetCurrent()->SpawnFiber([shared = shared_, progress, index] {
      absl::StatusOr<std::string> reply =
          GetBody(shared->members.Send(index, progress->request, kRequestTimeoutNs));
      const bool is_final = !absl::IsUnavailable(reply.status());
      if (!is_final) io::SleepFor(kRetryDelayNs);
      if (progress->is_final) return;
      if (is_final) shared->preferred_index = index;
      progress->is_final = is_final;
      progress->outcome.unresolved_count -= is_final;
      progress->outcome.body = std::move(reply);
      progress->changed.NotifyAll();
    });
    progress->changed.WaitUntil(io::GetMonotonicNs() + policy_.hedge_delay_ns);
  }
  progress->is_final = true;
  return std::move(progress->outcome);
}

EtcdClient::Outcome EtcdClient::Post(const std::string& path, const std::string& body) {
  Outcome first = PostToAnyMember(path, body);
  if (!absl::IsResourceExhausted(first.body.status())) return first;
  if (const absl::Status status = ReclaimSpace(); !status.ok())
    LogError("cannot reclaim space in etcd: {}", GetStatusMessage(status));
  Outcome second = PostToAnyMember(path, body);
  second.unresolved_count += first.unresolved_count;
  return second;
}

absl::Status EtcdClient::ReclaimSpace() {
  const std::lock_guard lock(shared_->reclaim_mutex);
  if (io::GetMonotonicNs() < shared_->next_reclaim_ns) return absl::OkStatus();
  shared_->next_reclaim_ns = io::GetMonotonicNs() + kReclaimIntervalNs;
  LogWarning("etcd is out of space; compacting and defragmenting it");
  const auto call = [this](const char* path, const json& request) {
    return ParseReply(PostToAnyMember(path, request.dump()).body);
  };
  TUSKER_ASSIGN_OR_RETURN(const json range, call("/v3/kv/range", {{"key", EncodeBase64("/")}}));
  // This fails if another controller has compacted the same revision.
  call("/v3/kv/compaction", {{"revision", std::to_string(GetRevision(range))}, {"physical", true}})
      .IgnoreError();
  // One at a time, because a member does not serve meanwhile. One that is down raises the alarm again later.
  for (EtcdMembers::Member& member : GetMembers().GetAll())
    member.client.Send({"POST", "/v3/maintenance/defragment", "{}"}, kDefragmentTimeoutNs).IgnoreError();
  TUSKER_ASSIGN_OR_RETURN(const json reply, call("/v3/maintenance/alarm", {{"action", "GET"}}));
  for (json alarm : reply.value("alarms", json::array())) {
    if (alarm.value("alarm", "") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    TUSKER_RETURN_IF_ERROR(call("/v3/maintenance/alarm", alarm).status());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<EtcdClient::Entry>> EtcdClient::ReadPrefix(const std::string& prefix) {
  std::string range_end = prefix;
  ++range_end.back();
  return ReadRange(prefix, range_end);
}

absl::Status EtcdClient::DeleteRange(const std::string& first_key, const std::string& end_key) {
  const json request = {{"key", EncodeBase64(first_key)}, {"range_end", EncodeBase64(end_key)}};
  return ParseReply(Post("/v3/kv/deleterange", request.dump()).body).status();
}

absl::StatusOr<std::vector<EtcdClient::Entry>> EtcdClient::ReadRange(const std::string& first_key,
                                                                     const std::string& end_key) {
  std::vector<Entry> entries;
  for (size_t page_size = kFirstPageSize;;) {
    const json request = {{"key", EncodeBase64(entries.empty() ? first_key : entries.back().key + '\0')},
                          {"range_end", EncodeBase64(end_key)},
                          {"limit", page_size}};
    TUSKER_ASSIGN_OR_RETURN(const json reply, ParseReply(Post("/v3/kv/range", request.dump()).body));
    size_t page_bytes = 1;
    for (const json& entry : reply.value("kvs", json::array())) {
      entries.push_back({GetBytes(entry, "key"), GetBytes(entry, "value"), GetInteger(entry, "mod_revision"),
                         GetInteger(entry, "lease")});
      page_bytes += entries.back().value.size();
    }
    if (!reply.value("more", false)) return entries;
    page_size = std::clamp<size_t>(page_size * kTargetPageBytes / page_bytes, 1, 4 * page_size);
  }
}

absl::StatusOr<int64_t> EtcdClient::ApplyIfUnchanged(const std::vector<Guard>& guards,
                                                     const std::vector<Change>& changes) {
  json request;
  for (const Guard& guard : guards) {
    request["compare"].push_back({{"key", EncodeBase64(guard.key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(guard.revision)}});
  }
  for (const Change& change : changes) {
    json operation = {{"key", EncodeBase64(change.key)}};
    if (change.value)
      operation.update({{"value", EncodeBase64(*change.value)}, {"lease", std::to_string(change.lease_id)}});
    request["success"].push_back({{change.value ? "request_put" : "request_delete_range", operation}});
  }
  const Outcome outcome = Post("/v3/kv/txn", request.dump());
  const absl::StatusOr<json> reply = ParseReply(outcome.body);
  if (reply.ok() && reply->value("succeeded", false)) return GetRevision(*reply);
  if (!reply.ok() && !absl::IsResourceExhausted(reply.status())) return reply.status();

  // An earlier attempt, whose reply was lost, may have made this very change. etcd also applies the write
  // that crosses its quota, although it reports an error.
  const Change& change = changes.front();
  TUSKER_ASSIGN_OR_RETURN(const auto current, ReadRange(change.key, ""));
  if (current.empty() && !change.value) return 0;
  if (!current.empty() && current[0].value == change.value && current[0].lease_id == change.lease_id)
    return current[0].revision;
  if (reply.ok()) return absl::AbortedError("another controller has changed etcd");
  return outcome.unresolved_count == 0 ? reply.status() : absl::UnavailableError(reply.status().message());
}

absl::StatusOr<int64_t> EtcdClient::GrantLease(int ttl_seconds) {
  TUSKER_ASSIGN_OR_RETURN(const json reply,
                          ParseReply(Post("/v3/lease/grant", json{{"TTL", ttl_seconds}}.dump()).body));
  return GetInteger(reply, "ID");
}

absl::Status EtcdClient::RenewLease(int64_t lease_id) {
  const json request = {{"ID", std::to_string(lease_id)}};
  TUSKER_ASSIGN_OR_RETURN(const json reply, ParseReply(Post("/v3/lease/keepalive", request.dump()).body));
  if (GetInteger(reply.value("result", json::object()), "TTL") <= 0)
    return absl::AbortedError("the lease has expired");
  return absl::OkStatus();
}

absl::Status EtcdClient::RevokeLease(int64_t lease_id) {
  const json request = {{"ID", std::to_string(lease_id)}};
  const absl::Status status = ParseReply(Post("/v3/lease/revoke", request.dump()).body).status();
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace tusker::controller
