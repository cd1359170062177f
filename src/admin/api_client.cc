#include "admin/api_client.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <filesystem>
#include <optional>

#include "admin/files.h"
#include "common/crypto.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "io/sync.h"
#include "pgwire/password_fingerprint.h"
#include "service/database_url.h"

namespace tusker::admin {
namespace {

using nlohmann::json;

constexpr int64_t kRequestTimeoutNs = 30 * kSecond;
constexpr int64_t kProbeTimeoutNs = 2 * kSecond;
constexpr size_t kIdempotencyKeyBytes = 16;
constexpr int64_t kPollIntervalNs = 20 * kMillisecond;
constexpr size_t kMaxNameBytes = 63;
constexpr char kPendingSuffix[] = ".pending";
constexpr char kChangeSuffix[] = ".change";
// Of the URL of a database that an unfinished command may have replaced.
constexpr char kEarlySuffix[] = ".early";
// A change without a receipt has certainly not been made if its age is between these.
constexpr std::chrono::minutes kMaxChangeDelay{5};
constexpr std::chrono::hours kReceiptRetention{1};

std::string GetUnqualifiedName(const std::string& reference) {
  return reference.substr(0, reference.find('.'));
}

// The directory of `new_path` may not exist yet.
void MoveUrlFile(const std::string& path, const std::string& new_path) {
  if (!std::filesystem::exists(path)) return;  // The URL may have been saved on another machine.
  WritePrivateFile(new_path, ReadTextFile(path));
  std::filesystem::remove(path);
}

bool IsUnavailable(const absl::StatusOr<service::HttpResponse>& response) {
  return response.ok() ? response->status == 503 : absl::IsUnavailable(response.status());
}

// Present if the controller is working on the request, and its repetition continues that work.
std::optional<std::string> FindProgressReason(const absl::StatusOr<service::HttpResponse>& response) {
  const json reply =
      response.ok() ? json::parse(response->body, nullptr, /*allow_exceptions=*/false) : json();
  return reply.contains("is_in_progress") ? std::optional(reply.value("error", "")) : std::nullopt;
}

// The controller has answered that it does not make the change. After a 5xx it may have made it.
bool IsRefusal(const service::HttpResponse& response) { return response.status / 100 == 4; }

json ParseReply(const service::HttpResponse& response) {
  json reply = json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object())
    throw std::runtime_error(fmt::format("the reply (HTTP {}) is not a JSON object", response.status));
  if (response.status != 200) throw std::runtime_error(reply.value("error", response.body));
  return reply;
}

std::string GenerateIdempotencyKey() {
  return EncodeHex(io::GetSystemRandom().GenerateBytes(kIdempotencyKeyBytes));
}

}  // namespace

std::string EscapeUrlComponent(const std::string& text) {
  std::string escaped;
  for (const unsigned char byte : text) {
    const bool is_plain = absl::ascii_isalnum(byte) || byte == '_' || byte == '-';
    escaped += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

ApiClient::ApiClient(ApiEndpoint endpoint) : endpoint_(std::move(endpoint)) {
  const bool uses_tls = std::any_of(endpoint_.urls.begin(), endpoint_.urls.end(),
                                    [](const std::string& url) { return url.starts_with("https://"); });
  const io::TlsClient tls =
      uses_tls ? ThrowOnError(io::TlsClient::Load(endpoint_.authority_path)) : io::TlsClient();
  for (const std::string& url : endpoint_.urls) {
    ThrowOnError(service::ValidateServerUrl(url));
    controllers_.emplace_back(io::MakeSystemEnvironment(thread_.GetLoop()), url, tls);
  }
}

ApiClient::~ApiClient() {
  io::RunOnFiber(thread_.GetLoop(), [this] { controllers_.clear(); });
}

json ApiClient::Call(const std::string& method, const std::string& path, const json& body,
                     int64_t timeout_ns) {
  return ParseReply(Send(method, path, body, GenerateIdempotencyKey(), timeout_ns));
}

service::HttpResponse ApiClient::Send(const std::string& method, const std::string& path, const json& body,
                                      const std::string& idempotency_key, int64_t timeout_ns,
                                      bool* may_have_arrived) {
  // Every attempt has the same key, so the controllers make the change once even if a reply is lost.
  const service::HttpRequest request{method, path, body.is_null() ? "" : body.dump(), endpoint_.token,
                                     idempotency_key};
  int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns;
  absl::StatusOr<service::HttpResponse> response;
  // The last refusal by a leader in this round of the controllers, which says more than a standby's.
  std::optional<service::HttpResponse> leader_response;
  size_t leader_index = 0;
  io::RunOnFiber(thread_.GetLoop(), [&] {
    for (size_t attempt_count = 1;; ++attempt_count) {
      const size_t index = controller_index_;
      if (index == leader_index) leader_response.reset();
      // A controller that hangs must not use up the request's timeout while another one leads.
      const bool needs_probe = controllers_.size() > 1;
      if (needs_probe)
        response = controllers_[index].Send({"GET", "/v1/leader", "", endpoint_.token}, kProbeTimeoutNs);
      if (!needs_probe || !IsUnavailable(response)) {
        response = controllers_[index].Send(
            request, method == "GET" ? std::max(timeout_ns, kProbeTimeoutNs) : kRequestTimeoutNs);
        if (may_have_arrived != nullptr && !service::IsUnsentRequestError(response.status()))
          *may_have_arrived = true;
        if (response.ok()) {
          leader_response = *response;
          leader_index = index;
        }
      }
      if (!IsUnavailable(response)) return;
      if (const auto reason = FindProgressReason(response)) {
        if (method != "GET") fmt::print(stderr, "waiting: {}\n", *reason);
        deadline_ns = io::GetMonotonicNs() + timeout_ns;
        attempt_count = 0;
        continue;
      }
      controller_index_ = (index + 1) % controllers_.size();
      if (attempt_count >= controllers_.size() && io::GetMonotonicNs() >= deadline_ns) {
        if (leader_response) response = *leader_response;
        return;
      }
      io::SleepFor(kPollIntervalNs);
    }
  });
  if (!response.ok())
    throw std::runtime_error("cannot reach the controller: " + GetStatusMessage(response.status()));
  return *std::move(response);
}

std::map<std::string, bool> ApiClient::ProbeControllers() {
  std::map<std::string, bool> answers;
  io::RunOnFiber(thread_.GetLoop(), [&] {
    io::ForEachConcurrently(controllers_.size(), controllers_.size(), [&](size_t index) {
      service::HttpClient& controller = controllers_[index];
      answers.emplace(controller.GetUrl(),
                      controller.Send({"GET", "/v1/leader", "", endpoint_.token}, kProbeTimeoutNs).ok());
    });
  });
  return answers;
}

std::string ApiClient::GetDatabasePath(const std::string& name) {
  return "/v1/databases/" + EscapeUrlComponent(name);
}

std::string ApiClient::GetNodePath(const std::string& name) {
  return "/v1/nodes/" + EscapeUrlComponent(name);
}

std::string ApiClient::GetUrlPath(const std::string& name, const std::string& suffix) const {
  const std::string file_name = "/" + EscapeUrlComponent(name) + suffix;
  // The newest file, or else the first directory. A missing file has the lowest time.
  return std::ranges::max(endpoint_.url_directories, {},
                          [&](const std::string& directory) {
                            std::error_code ignored;
                            return std::filesystem::last_write_time(directory + file_name, ignored);
                          }) +
         file_name;
}

std::string ApiClient::SaveUrl(const std::string& name, const json& reply) {
  std::string url = reply.at("url");
  WritePrivateFile(GetUrlPath(name), url);
  std::filesystem::remove(GetUrlPath(name, kPendingSuffix));
  std::filesystem::remove(GetUrlPath(name, kChangeSuffix));
  return url;
}

json ApiClient::RequestCreation(const std::string& path, const json& settings) {
  const std::string name = settings.at("name");
  // The controller refuses it, and it may be too long for a file's name.
  if (name.size() > kMaxNameBytes) return Call("POST", path, settings);
  RecoverUrl(name);
  const std::string pending_path = GetUrlPath(name, kPendingSuffix);
  const std::string key = GenerateIdempotencyKey();
  // An earlier request that is still unfinished may be the one that creates the database.
  json requests =
      std::filesystem::exists(pending_path) ? json::parse(ReadTextFile(pending_path)) : json::array();
  requests.push_back({{"path", path}, {"settings", settings}, {"key", key}});
  WritePrivateFile(pending_path, requests.dump());
  const service::HttpResponse response = path == "/v1/databases"
                                             ? Send("POST", path, settings, key)
                                             : SendUntilAnswered("POST", path, settings, key);
  if (IsRefusal(response) && requests.size() == 1) std::filesystem::remove(pending_path);
  json reply = ParseReply(response);
  SaveUrl(name, reply);
  return reply;
}

void ApiClient::RecoverUrlChange(const std::string& name, int64_t timeout_ns) {
  const std::string change_path = GetUrlPath(name, kChangeSuffix);
  if (name.size() > kMaxNameBytes || !std::filesystem::exists(change_path)) return;
  const DirectoryLock lock(std::filesystem::path(change_path).parent_path().string());
  if (!std::filesystem::exists(change_path)) return;  // Its own command has finished it.
  const json change = json::parse(ReadTextFile(change_path));
  const auto age =
      std::filesystem::file_time_type::clock::now() - std::filesystem::last_write_time(change_path);
  const std::string key = change.at("key");
  // A controller of an older release refuses the request.
  const auto receipt = Send("GET", "/v1/receipts/" + EncodeHex(ComputeSha256(key)), nullptr, "", timeout_ns);
  if (IsRefusal(receipt) || !ParseReply(receipt).at("is_applied")) {
    if (IsRefusal(receipt) || age < kMaxChangeDelay || age > kReceiptRetention)
      return fmt::print(
          stderr, "warning: the outcome of an unfinished password change or rename of \"{}\" is unknown\n",
          name);
    std::filesystem::remove(change_path);
  } else if (change.contains("new_name")) {
    RenameSavedUrl(change.at("name"), change.at("new_name"));
  } else if (const auto response = Send("POST", GetDatabasePath(name) + "/password", nullptr, key);
             !IsRefusal(response)) {
    SaveUrl(name, ParseReply(response));
  }
}

void ApiClient::RecoverUrl(const std::string& name, int64_t timeout_ns) {
  RecoverUrlChange(name, timeout_ns);
  const std::string pending_path = GetUrlPath(name, kPendingSuffix);
  if (name.size() > kMaxNameBytes || !std::filesystem::exists(pending_path)) return;
  const json requests = json::parse(ReadTextFile(pending_path));
  const json databases = Call("GET", "/v1/databases", nullptr, timeout_ns).at("databases");
  const auto is_listed = [&](const char* state) {
    return std::any_of(databases.begin(), databases.end(), [&](const json& each) {
      return each.at("name") == name && each.at("state") == state;
    });
  };
  for (const json& request : requests) {
    // While the name is taken, a request either gets its first reply again or is refused. It creates nothing.
    // An unfinished plain creation does not hold its name, and has no receipt yet.
    if (!is_listed("ready") && (request.at("path") == "/v1/databases" || !is_listed("creating"))) continue;
    const service::HttpResponse response =
        Send("POST", request.at("path"), request.at("settings"), request.at("key"));
    if (IsRefusal(response)) continue;
    SaveUrl(name, ParseReply(response));
    return;
  }
  if (is_listed("ready")) std::filesystem::remove(pending_path);
}

std::string ApiClient::CreateDatabase(const json& settings) {
  return RequestCreation("/v1/databases", settings).at("url");
}

std::string ApiClient::SeedDatabase(const std::string& path, const json& settings) {
  const json reply = RequestCreation(path, settings);
  WaitForSeeding(reply);
  return reply.at("url");
}

std::string ApiClient::RestoreInPlace(const std::string& reference, const std::string& time) {
  std::string name = GetUnqualifiedName(reference);
  RecoverUrl(name);
  // The restore goes on if this process ends, and the replaced database keeps its password.
  std::string early_path;
  if (std::filesystem::exists(GetUrlPath(name))) {
    if (const auto response = Send("GET", GetDatabasePath(name), nullptr, ""); !IsRefusal(response)) {
      early_path = GetDroppedUrlPath(name, ParseReply(response)) + kEarlySuffix;
      WritePrivateFile(early_path, ReadTextFile(GetUrlPath(name)));
    }
  }
  const json progress = WaitForSeeding(
      ParseReply(SendUntilAnswered("POST", GetDatabasePath(reference) + "/restore",
                                   {{"time", time}, {"in_place", true}}, GenerateIdempotencyKey())));
  const std::string replaced_id = progress.at("replaced_id");
  if (std::filesystem::exists(GetUrlPath(name)))
    WritePrivateFile(GetDroppedUrlPath(name, {{"id", replaced_id}}), ReadTextFile(GetUrlPath(name)));
  if (!early_path.empty()) std::filesystem::remove(early_path);
  fmt::print(stderr, "the replaced state is kept as the dropped database {}.{}\n", name, replaced_id);
  if (progress.contains("waiting_for"))
    fmt::print(stderr, "warning: {}\n", progress.value("waiting_for", ""));
  return name;
}

service::HttpResponse ApiClient::SendUntilAnswered(const std::string& method, const std::string& path,
                                                   const json& body, const std::string& key) {
  bool may_have_started = method == "GET";
  for (bool has_leader = false;;) {
    try {
      service::HttpResponse response =
          Send(method, path, body, key, has_leader ? 0 : kDefaultTimeoutNs, &may_have_started);
      // A 503 may be that of a standby, while a leader that is out of reach does the work.
      if (!IsUnavailable(response) || !may_have_started || (has_leader && method != "GET")) return response;
      Call("GET", "/v1/leader", nullptr, kProbeTimeoutNs);
      has_leader = true;
    } catch (const std::runtime_error& error) {
      if (!may_have_started) throw;
      has_leader = false;
      fmt::print(stderr, "waiting: {}; the operation may go on, also if you interrupt this command\n",
                 error.what());
    }
    io::SleepFor(kSecond);
  }
}

json ApiClient::WaitForSeeding(const json& reply) {
  if (reply.contains("restored_time")) {
    fmt::print(stderr, "restoring the database as of {}\n", reply.value("restored_time", ""));
    if (reply.value("lacks_later_commits", false))
      fmt::print(stderr,
                 "warning: the source may have later commits, which its storage nodes cannot show, or "
                 "a gap may follow this time\n");
  }
  if (reply.contains("full_copy_reason"))
    fmt::print(stderr, "making a full copy, because {}\n", reply.value("full_copy_reason", ""));
  for (int64_t print_time_ns = 0;; io::SleepFor(kPollIntervalNs)) {
    json progress =
        ParseReply(SendUntilAnswered("GET", "/v1/creations/" + reply.value("id", ""), nullptr, ""));
    if (progress.at("stage") == "complete") return progress;
    if (io::GetMonotonicNs() < print_time_ns) continue;
    print_time_ns = io::GetMonotonicNs() + kSecond;
    fmt::print(stderr, "{}: {} of about {} MiB\n", progress.value("stage", ""),
               progress.at("done_bytes").get<int64_t>() / kMiB,
               progress.at("total_bytes").get<int64_t>() / kMiB);
  }
}

std::string ApiClient::RotatePassword(const std::string& name) {
  const std::string key = GenerateIdempotencyKey();
  const auto request_change = [&] {
    const service::HttpResponse response = Send("POST", GetDatabasePath(name) + "/password", nullptr, key);
    std::error_code ignored;
    if (IsRefusal(response)) std::filesystem::remove(GetUrlPath(name, kChangeSuffix), ignored);
    return ParseReply(response);
  };
  // The commands of this machine save their URLs in the order of their changes.
  const std::filesystem::path directory = std::filesystem::path(GetUrlPath(name)).parent_path();
  std::filesystem::create_directories(directory);
  std::optional<DirectoryLock> lock(std::in_place, directory.string());
  if (name.size() <= kMaxNameBytes)
    WritePrivateFile(GetUrlPath(name, kChangeSuffix), json{{"key", key}}.dump());
  json reply = request_change();
  std::string url = SaveUrl(name, reply);
  lock.reset();
  while (reply.contains("waiting_for")) {
    fmt::print(stderr, "waiting: {}\n", reply.value("waiting_for", ""));
    io::SleepFor(kSecond);
    reply = request_change();
    if (ReadTextFile(GetUrlPath(name)) != url)
      throw std::runtime_error(
          "another command has replaced the password again; \"tusker db url\" prints its URL");
  }
  if (IsPasswordReplaced(name, url))
    throw std::runtime_error("another command has replaced the password again");
  return url;
}

bool ApiClient::IsPasswordReplaced(const std::string& name, const std::string& url) {
  std::string fingerprint;
  try {
    const service::HttpResponse response = Send("GET", GetDatabasePath(name), nullptr, "", /*timeout_ns=*/0);
    if (!IsRefusal(response)) fingerprint = ParseReply(response).value("password_fingerprint", "");
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "warning: cannot check that the password is still current: {}\n", error.what());
  }
  return !fingerprint.empty() &&
         !pgwire::MatchesPasswordFingerprint(service::GetUrlPassword(url), fingerprint);
}

std::string ApiClient::GetSavedUrl(const std::string& name) {
  const bool is_saved = std::filesystem::exists(GetUrlPath(name));
  try {
    RecoverUrl(name, is_saved ? kProbeTimeoutNs : kDefaultTimeoutNs);
  } catch (const std::runtime_error& error) {
    if (!is_saved) throw;
    fmt::print(stderr, "warning: an unfinished command may have changed the URL of database \"{}\": {}\n",
               name, error.what());
  }
  if (!std::filesystem::exists(GetUrlPath(name))) {
    throw std::runtime_error(fmt::format(
        "no URL is saved for database \"{}\"; if it exists, \"tusker db password\" makes a new one", name));
  }
  const std::string url = ReadTextFile(GetUrlPath(name));
  if (IsPasswordReplaced(name, url)) {
    throw std::runtime_error(
        fmt::format("the URL that is saved here no longer has the password of database \"{}\"; get it from "
                    "the machine that "
                    "replaced the password, or make a new one with \"tusker db password\"",
                    name));
  }
  return service::RequireTlsOffLoopback(url);  // An older release saved no sslmode.
}

std::string ApiClient::AddAuthority(const std::string& url) const {
  if (!service::NeedsAuthority(url) || endpoint_.authority_path.empty() ||
      std::getenv("PGSSLROOTCERT") != nullptr)
    return url;
  return url + "&sslrootcert=" + EscapeUrlComponent(endpoint_.authority_path);
}

std::string ApiClient::GetDroppedUrlPath(const std::string& name, const json& reply) const {
  return GetUrlPath(name, fmt::format(".{}.dropped", reply.value("id", "")));
}

void ApiClient::DropDatabase(const std::string& reference, bool purges, bool accepts_data_loss) {
  const std::string name = GetUnqualifiedName(reference);
  RecoverUrl(name);
  const std::string path = fmt::format("{}{}{}", GetDatabasePath(reference), purges ? "?purge=true" : "",
                                       purges && accepts_data_loss ? "&accept_data_loss=true" : "");
  const json reply = Call("DELETE", path);
  if (reply.contains("waiting_for"))
    fmt::print(stderr, "warning: the drop is saved, but {}\n", reply.value("waiting_for", ""));
  const std::string dropped_path = GetDroppedUrlPath(name, reply);
  std::error_code ignored;  // The URL may have been saved on another machine.
  std::filesystem::remove(dropped_path + kEarlySuffix, ignored);
  // With an id, the URL that is saved under the name may be that of another database.
  if (std::filesystem::remove(dropped_path, ignored) || name != reference) return;
  if (purges) {
    std::filesystem::remove(GetUrlPath(name), ignored);
  } else {
    MoveUrlFile(GetUrlPath(name), dropped_path);
  }
}

service::HttpResponse ApiClient::RepeatUntilHandedOver(const std::string& path, const json& body,
                                                       const std::string& key) {
  // Each attempt holds new transactions for a moment, so attempts become rare.
  for (int64_t delay_ns = 200 * kMillisecond;; delay_ns = std::min(2 * delay_ns, 5 * kSecond)) {
    service::HttpResponse response = Send("POST", path, body, key.empty() ? GenerateIdempotencyKey() : key);
    const json reply = IsRefusal(response) ? json() : ParseReply(response);
    if (!reply.contains("waiting_for")) return response;
    fmt::print(stderr, "waiting: {}\n", reply.value("waiting_for", ""));
    io::SleepFor(delay_ns);
  }
}

void ApiClient::MoveDatabase(const std::string& name, const std::string& host) {
  ParseReply(RepeatUntilHandedOver(GetDatabasePath(name) + "/move", {{"host", host}}));
}

void ApiClient::RenameDatabase(const std::string& name, const std::string& new_name) {
  RecoverUrl(name);
  const std::string key = GenerateIdempotencyKey();
  const bool has_url =
      std::max(name.size(), new_name.size()) <= kMaxNameBytes && std::filesystem::exists(GetUrlPath(name));
  std::vector<std::string> change_paths;
  if (has_url) change_paths = {GetUrlPath(name, kChangeSuffix), GetUrlPath(new_name, kChangeSuffix)};
  RecoverUrlChange(new_name, kDefaultTimeoutNs);
  for (const std::string& path : change_paths)
    WritePrivateFile(path, json{{"key", key}, {"name", name}, {"new_name", new_name}}.dump());
  const service::HttpResponse response =
      RepeatUntilHandedOver(GetDatabasePath(name) + "/rename", {{"name", new_name}}, key);
  if (has_url && !IsRefusal(response)) RenameSavedUrl(name, new_name);
  for (const std::string& path : change_paths) std::filesystem::remove(path);
  ParseReply(response);
}

void ApiClient::RenameSavedUrl(const std::string& name, const std::string& new_name) {
  if (std::filesystem::exists(GetUrlPath(name))) {
    WritePrivateFile(GetUrlPath(new_name),
                     service::ReplaceDatabaseName(ReadTextFile(GetUrlPath(name)), new_name));
    std::filesystem::remove(GetUrlPath(name));
  }
  std::filesystem::remove(GetUrlPath(name, kChangeSuffix));
  std::filesystem::remove(GetUrlPath(new_name, kChangeSuffix));
}

std::string ApiClient::UndropDatabase(const std::string& reference) {
  std::string name = GetUnqualifiedName(reference);
  const json reply = Call("POST", GetDatabasePath(reference) + "/undrop");
  if (std::filesystem::exists(GetDroppedUrlPath(name, reply))) {
    MoveUrlFile(GetDroppedUrlPath(name, reply), GetUrlPath(name));
  } else if (std::filesystem::exists(GetDroppedUrlPath(name, reply) + kEarlySuffix)) {
    MoveUrlFile(GetDroppedUrlPath(name, reply) + kEarlySuffix, GetUrlPath(name));
  } else {
    MoveUrlFile(GetUrlPath(name, ".dropped"), GetUrlPath(name));  // Older releases saved it without the id.
  }
  return name;
}

json ApiClient::WaitUntilServing(const std::string& name, int64_t timeout_ns,
                                 const StatusObserver& on_status) {
  const int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns;
  while (true) {
    json status = Call("GET", GetDatabasePath(name));
    if (status.at("state") == "ready" || io::GetMonotonicNs() >= deadline_ns) return status;
    if (on_status) on_status(status);
    io::SleepFor(kPollIntervalNs);
  }
}

json ApiClient::WaitUntilWithinBounds(const std::string& name, int min_units, int max_units,
                                      const StatusObserver& on_status) {
  while (true) {
    json status = Call("GET", GetDatabasePath(name));
    const int units = status.value("units", 0);
    // The compute reports its own bounds, and a schedule raises its minimum.
    if (min_units <= units && units <= max_units && status.at("min_units") >= min_units &&
        status.at("max_units") == max_units) {
      return status;
    }
    if (status.value("configured_min_units", min_units) != min_units ||
        status.value("configured_max_units", max_units) != max_units)
      throw std::runtime_error(
          fmt::format("another command has changed the bounds of database \"{}\"", name));
    if (on_status) on_status(status);
    io::SleepFor(kPollIntervalNs);
  }
}

}  // namespace tusker::admin
