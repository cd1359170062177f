#include "bench/onsale/login_role.h"

#include <fmt/core.h>
#include <unistd.h>

#include "bench/load/connection.h"
#include "common/crypto.h"
#include "io/random.h"
#include "pgwire/scram.h"

namespace tusker::bench {
namespace {

std::string GenerateSecret() {
  return fmt::format("{:016x}{:016x}", io::GetSystemRandom().GenerateUint64(),
                     io::GetSystemRandom().GenerateUint64());
}

}  // namespace

LoginRole::LoginRole(std::string owner_url)
    : owner_url_(std::move(owner_url)), name_(fmt::format("bench_login_{}", getpid())) {
  const std::string password = GenerateSecret();
  const pgwire::ScramVerifier verifier =
      pgwire::MakeScramVerifier(password, GenerateSecret(), /*iteration_count=*/1);
  Connection(owner_url_)
      .Execute(fmt::format("CREATE ROLE {} LOGIN PASSWORD 'SCRAM-SHA-256${}:{}${}:{}' IN ROLE CURRENT_USER",
                           name_, verifier.iteration_count, EncodeBase64(verifier.salt),
                           EncodeBase64(verifier.stored_key), EncodeBase64(verifier.server_key)));
  const char* const ssl_mode = std::getenv("PGSSLMODE");
  url_ = fmt::format("{}{}user={}&password={}&sslmode={}", owner_url_,
                     owner_url_.find('?') == std::string::npos ? '?' : '&', name_, password,
                     ssl_mode != nullptr ? ssl_mode : "require");
  if (ssl_mode != nullptr) url_ += "&channel_binding=prefer";  // The owner's URL may require it, and so TLS.
}

LoginRole::~LoginRole() {
  try {
    Connection(owner_url_).Execute("DROP ROLE " + name_);
  } catch (const SqlError& error) {
    fmt::print(stderr, "cannot drop role {}: {}\n", name_, error.what());
  }
}

}  // namespace tusker::bench
