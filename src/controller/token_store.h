// Scoped API tokens. See journal/scoped-tokens.md.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "controller/state_store.h"
#include "io/sync.h"

namespace tusker::controller {

// Each includes the earlier ones. The values are stored.
enum class TokenScope : uint8_t { kRead, kResize, kAdmin };
inline constexpr std::array<std::string_view, 3> kTokenScopeNames = {"read", "resize", "admin"};

// The name of the token in the controllers' configuration.
inline constexpr char kRootTokenName[] = "root";

struct TokenRecord {
  std::string name;
  TokenScope scope = TokenScope::kRead;
  std::string database_pattern;  // A glob. Empty: the whole cluster.
  int64_t create_time_us = 0;
  std::string token_hash;        // SHA-256. Empty once the token is revoked.
  int64_t state_version_us = 0;  // See RollbackDetector::GetVersionOfTerm.
  TUSKER_FIELDS(name, scope, database_pattern, create_time_us, token_hash, state_version_us)

  bool CoversDatabase(const std::string& database_name) const;
  // The error does not contain `database_name`, which the token's holder may not know.
  absl::Status AuthorizeDatabase(const std::string& database_name) const;
  absl::Status MakeCoverageError() const;
};

// Every method reads or writes etcd, so a revocation applies to the next request on any controller.
class TokenStore {
 public:
  TokenStore(EtcdClient& etcd, StateStore& store) : etcd_(etcd), store_(store) {}

  // Returns the token. This and RevokeToken store `receipt` in the transaction of their change.
  absl::StatusOr<std::string> CreateToken(TokenRecord record, const std::string& secret,
                                          const Receipt& receipt);
  // The result of an earlier CreateToken. Fails if that token has been revoked.
  absl::StatusOr<std::string> GetCreatedToken(const std::string& name, const std::string& secret);
  absl::StatusOr<std::vector<TokenRecord>> ListTokens();
  absl::Status RevokeToken(const std::string& name, const Receipt& receipt);
  absl::StatusOr<TokenRecord> AuthenticateToken(const std::string& token);

  // For storage::StateMarker.
  absl::StatusOr<std::vector<uint64_t>> ListTokenDigests();
  absl::Status RevokeUnlistedTokens(const std::vector<uint64_t>& digests, int64_t max_state_version_us);

 private:
  // The revision is zero if there is no entry.
  absl::StatusOr<EtcdClient::Entry> ReadEntry(const std::string& name);
  // Requires change_mutex_.
  absl::Status RevokeLocked(const std::string& name, const Receipt& receipt);

  EtcdClient& etcd_;
  StateStore& store_;
  io::FiberMutex change_mutex_;
};

}  // namespace tusker::controller
