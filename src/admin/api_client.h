#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <vector>

#include "common/units.h"
#include "io/system_loop.h"
#include "service/http.h"

namespace tusker::admin {

struct ApiEndpoint {
  std::vector<std::string> urls;  // One for each controller.
  std::string token;
  std::string authority_path;  // For HTTPS. Empty: the system's authorities.
  // Where the URLs of databases, with their passwords, are saved. A new one goes to the first.
  std::vector<std::string> url_directories;
};

// For a path segment or a query value.
std::string EscapeUrlComponent(const std::string& text);

// A blocking, thread-safe client of the controller's HTTP API. Failures throw std::runtime_error.
class ApiClient {
 public:
  static constexpr int64_t kDefaultTimeoutNs = 10 * kSecond;

  explicit ApiClient(ApiEndpoint endpoint);
  ~ApiClient();

  // Tries the controllers in turn until one leads or `timeout_ns` has passed.
  nlohmann::json Call(const std::string& method, const std::string& path,
                      const nlohmann::json& body = nullptr, int64_t timeout_ns = kDefaultTimeoutNs);
  // By URL: whether each controller answers, as the leader or as a standby.
  std::map<std::string, bool> ProbeControllers();
  static std::string GetDatabasePath(const std::string& name);
  static std::string GetNodePath(const std::string& name);

  // Both save the URL and return it.
  std::string CreateDatabase(const nlohmann::json& settings);
  std::string RotatePassword(const std::string& name);
  // Posts `settings` to `path`, which clones or restores a database, and saves the URL. Prints the progress
  // on standard error, and returns the URL once the new database is complete.
  std::string SeedDatabase(const std::string& path, const nlohmann::json& settings);
  // Like SeedDatabase, for a restore of NAME or NAME.ID to `time` in place of the database NAME, which it
  // returns.
  std::string RestoreInPlace(const std::string& reference, const std::string& time);
  // Throws if a controller knows that its password has been replaced.
  std::string GetSavedUrl(const std::string& name);
  // For this program's own connections to a database: names the authority of the controller's certificate,
  // which also signs the gateways', if `url` needs one and PGSSLROOTCERT is not set.
  std::string AddAuthority(const std::string& url) const;
  // `reference` is NAME or NAME.ID. The second returns the name.
  void DropDatabase(const std::string& reference, bool purges, bool accepts_data_loss = false);
  std::string UndropDatabase(const std::string& reference);
  // Both wait for open transactions, and print on standard error what they wait for.
  void MoveDatabase(const std::string& name, const std::string& host);
  void RenameDatabase(const std::string& name, const std::string& new_name);

  // Both return the database's status. `on_status` sees each status that is not the last.
  using StatusObserver = std::function<void(const nlohmann::json&)>;
  nlohmann::json WaitUntilServing(const std::string& name, int64_t timeout_ns,
                                  const StatusObserver& on_status = {});
  nlohmann::json WaitUntilWithinBounds(const std::string& name, int min_units, int max_units,
                                       const StatusObserver& on_status);

 private:
  // For a clone or restore, which goes on without its command. Once the request may have arrived, only the
  // leader's answer ends this, since any other failure could be followed by a success.
  service::HttpResponse SendUntilAnswered(const std::string& method, const std::string& path,
                                          const nlohmann::json& body, const std::string& key);
  // Prints the progress of the clone or restore that `reply` has started, and returns the last one.
  nlohmann::json WaitForSeeding(const nlohmann::json& reply);
  service::HttpResponse Send(const std::string& method, const std::string& path, const nlohmann::json& body,
                             const std::string& idempotency_key, int64_t timeout_ns = kDefaultTimeoutNs,
                             bool* may_have_arrived = nullptr);
  // Only the reply has the password, and the creation goes on if this process ends. So the request is kept in
  // a file until the URL is saved, and RecoverUrl repeats a request that was left there.
  nlohmann::json RequestCreation(const std::string& path, const nlohmann::json& settings);
  void RecoverUrl(const std::string& name, int64_t timeout_ns = kDefaultTimeoutNs);
  // Returns the last response. Without `key`, each attempt has a new idempotency key.
  service::HttpResponse RepeatUntilHandedOver(const std::string& path, const nlohmann::json& body,
                                              const std::string& key = "");
  // A password change or a rename is kept in a file likewise. This updates the saved URL if the controller
  // has applied it.
  void RecoverUrlChange(const std::string& name, int64_t timeout_ns);
  // False also if no controller can tell at once.
  bool IsPasswordReplaced(const std::string& name, const std::string& url);
  void RenameSavedUrl(const std::string& name, const std::string& new_name);
  std::string SaveUrl(const std::string& name, const nlohmann::json& reply);
  std::string GetUrlPath(const std::string& name, const std::string& suffix = ".url") const;
  std::string GetDroppedUrlPath(const std::string& name, const nlohmann::json& reply) const;

  const ApiEndpoint endpoint_;
  io::LoopThread thread_{"api-client"};
  std::vector<service::HttpClient> controllers_;  // Used only on `thread_`.
  size_t controller_index_ = 0;
};

}  // namespace tusker::admin
