#pragma once

#include <string>

namespace tusker::bench {

// A temporary role with the privileges of the URL's user, whose SCRAM secret has one iteration. A server's
// work for a login does not depend on that count, but libpq spends 4 ms on the usual 4,096, so the clients
// would limit a login storm. The password is random, and needs no iterations.
class LoginRole {
 public:
  // `owner_url` must be a URI, not a list of keywords.
  explicit LoginRole(std::string owner_url);
  LoginRole(const LoginRole&) = delete;
  LoginRole& operator=(const LoginRole&) = delete;
  ~LoginRole();

  // It requires TLS, unless PGSSLMODE is set.
  const std::string& GetUrl() const { return url_; }

 private:
  const std::string owner_url_;
  const std::string name_;
  std::string url_;
};

}  // namespace tusker::bench
