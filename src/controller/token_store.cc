#include "controller/token_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/status.h"
#include "control/state_file.h"

namespace tusker::controller {
namespace {

constexpr char kKeyPrefix[] = "/tusker/tokens/";
constexpr char kTokenPrefix[] = "tusker";  // A token is tusker.NAME.SECRET.
constexpr size_t kMaxNameBytes = 63;
constexpr size_t kMaxPatternBytes = 128;
constexpr size_t kMaxTokenCount = 10'000;

bool IsValidName(const std::string& name) {
  return !name.empty() && name.size() <= kMaxNameBytes && name != kRootTokenName &&
         std::ranges::all_of(
             name, [](char byte) { return absl::ascii_isalnum(byte) || byte == '_' || byte == '-'; });
}

absl::StatusOr<TokenRecord> DecodeToken(const EtcdClient::Entry& entry) {
  TUSKER_ASSIGN_OR_RETURN(TokenRecord record, control::DecodeState<TokenRecord>(entry.value));
  if (record.scope > TokenScope::kAdmin)
    return absl::FailedPreconditionError(
        fmt::format("token \"{}\" has a scope of a later release", record.name));
  return record;
}

absl::Status MakeRetryable(const absl::Status& status) {
  if (status.ok() || absl::IsResourceExhausted(status)) return status;
  return absl::UnavailableError("cannot access the tokens in etcd: " + GetStatusMessage(status));
}

}  // namespace

bool TokenRecord::CoversDatabase(const std::string& database_name) const {
  return database_pattern.empty() || (database_name.find('\0') == std::string::npos &&
                                      fnmatch(database_pattern.c_str(), database_name.c_str(), 0) == 0);
}

absl::StatusOr<std::string> TokenStore::CreateToken(TokenRecord record, const std::string& secret) {
  if (!IsValidName(record.name)) {
    return absl::InvalidArgumentError(
        fmt::format("a token's name has 1 to {} letters, digits, underscores and hyphens, and is not \"{}\"",
                    kMaxNameBytes, kRootTokenName));
  }
  if (record.database_pattern.size() > kMaxPatternBytes ||
      !std::ranges::all_of(record.database_pattern, absl::ascii_isgraph))
    return absl::InvalidArgumentError(fmt::format(
        "database must be a glob of at most {} ASCII characters without spaces", kMaxPatternBytes));
  TUSKER_ASSIGN_OR_RETURN(const std::vector<TokenRecord> records, ListTokens());
  const std::string token = fmt::format("{}.{}.{}", kTokenPrefix, record.name, secret);
  record.token_hash = ComputeSha256(token);
  if (const auto stored = std::ranges::find(records, record.name, &TokenRecord::name);
      stored != records.end()) {
    if (stored->token_hash == record.token_hash && stored->scope == record.scope &&
        stored->database_pattern == record.database_pattern)
      return token;
    return absl::AlreadyExistsError(fmt::format("token \"{}\" already exists", record.name));
  }
  if (records.size() >= kMaxTokenCount)
    return absl::ResourceExhaustedError(fmt::format("a cluster has at most {} tokens", kMaxTokenCount));
  const std::string key = kKeyPrefix + record.name;
  TUSKER_RETURN_IF_ERROR(MakeRetryable(
      etcd_.ApplyIfUnchanged({election_.GetGuard(), {key, 0}}, {{key, control::EncodeState(record)}})
          .status()));
  return token;
}

absl::StatusOr<std::vector<TokenRecord>> TokenStore::ListTokens() {
  const auto entries = etcd_.ReadPrefix(kKeyPrefix);
  TUSKER_RETURN_IF_ERROR(MakeRetryable(entries.status()));
  std::vector<TokenRecord> records;
  for (const EtcdClient::Entry& entry : *entries) {
    TUSKER_ASSIGN_OR_RETURN(records.emplace_back(), DecodeToken(entry));
  }
  return records;
}

absl::StatusOr<TokenRecord> TokenStore::ReadToken(const std::string& name) {
  if (IsValidName(name)) {
    const auto entries = etcd_.ReadRange(kKeyPrefix + name, "");
    TUSKER_RETURN_IF_ERROR(MakeRetryable(entries.status()));
    if (!entries->empty()) return DecodeToken(entries->front());
  }
  // Without the name, for which a user may have given the token.
  return absl::NotFoundError("no token has that name");
}

absl::Status TokenStore::RevokeToken(const std::string& name) {
  TUSKER_RETURN_IF_ERROR(ReadToken(name).status());
  return MakeRetryable(
      etcd_.ApplyIfUnchanged({election_.GetGuard()}, {{kKeyPrefix + name, std::nullopt}}).status());
}

absl::StatusOr<TokenRecord> TokenStore::AuthenticateToken(const std::string& token) {
  const std::vector<std::string> parts = absl::StrSplit(token, absl::MaxSplits('.', 2));
  if (parts.size() == 3 && parts[0] == kTokenPrefix) {
    absl::StatusOr<TokenRecord> record = ReadToken(parts[1]);
    if (record.ok() ? AreSecretsEqual(record->token_hash, ComputeSha256(token))
                    : !absl::IsNotFound(record.status()))
      return record;
  }
  return absl::UnauthenticatedError("the bearer token is missing or wrong");
}

}  // namespace tusker::controller
