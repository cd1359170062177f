#include "controller/token_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <mutex>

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

uint64_t GetDigest(const TokenRecord& record) {
  return Load<uint64_t>(ComputeSha256(record.token_hash).data());
}

std::string FormatToken(const std::string& name, const std::string& secret) {
  return fmt::format("{}.{}.{}", kTokenPrefix, name, secret);
}

}  // namespace

bool TokenRecord::CoversDatabase(const std::string& database_name) const {
  return database_pattern.empty() || (database_name.find('\0') == std::string::npos &&
                                      fnmatch(database_pattern.c_str(), database_name.c_str(), 0) == 0);
}

absl::Status TokenRecord::AuthorizeDatabase(const std::string& database_name) const {
  return CoversDatabase(database_name) ? absl::OkStatus() : MakeCoverageError();
}

absl::Status TokenRecord::MakeCoverageError() const {
  return absl::PermissionDeniedError(
      fmt::format("token \"{}\" is only for databases that match {}", name, database_pattern));
}

absl::StatusOr<std::string> TokenStore::CreateToken(TokenRecord record, const std::string& secret,
                                                    const Receipt& receipt) {
  if (!IsValidName(record.name)) {
    return absl::InvalidArgumentError(
        fmt::format("a token's name has 1 to {} letters, digits, underscores and hyphens, and is not \"{}\"",
                    kMaxNameBytes, kRootTokenName));
  }
  if (record.database_pattern.size() > kMaxPatternBytes ||
      !std::ranges::all_of(record.database_pattern, absl::ascii_isgraph))
    return absl::InvalidArgumentError(fmt::format(
        "database must be a glob of at most {} ASCII characters without spaces", kMaxPatternBytes));
  const std::lock_guard lock(change_mutex_);
  TUSKER_ASSIGN_OR_RETURN(const std::vector<TokenRecord> records, ListTokens());
  if (std::ranges::count(records, record.name, &TokenRecord::name) > 0)
    return absl::AlreadyExistsError(fmt::format("token \"{}\" already exists", record.name));
  if (records.size() >= kMaxTokenCount)
    return absl::ResourceExhaustedError(fmt::format("a cluster has at most {} tokens", kMaxTokenCount));
  std::string token = FormatToken(record.name, secret);
  record.token_hash = ComputeSha256(token);
  TUSKER_ASSIGN_OR_RETURN(const EtcdClient::Entry revoked, ReadEntry(record.name));
  TUSKER_RETURN_IF_ERROR(store_.WriteUncachedKey({kKeyPrefix + record.name, control::EncodeState(record)},
                                                 revoked.revision, receipt));
  return token;
}

absl::StatusOr<std::string> TokenStore::GetCreatedToken(const std::string& name, const std::string& secret) {
  std::string token = FormatToken(name, secret);
  const absl::Status status = AuthenticateToken(token).status();
  if (absl::IsUnauthenticated(status))
    return absl::FailedPreconditionError(fmt::format("token \"{}\" was revoked after this request", name));
  TUSKER_RETURN_IF_ERROR(status);
  return token;
}

absl::StatusOr<std::vector<TokenRecord>> TokenStore::ListTokens() {
  const auto entries = etcd_.ReadPrefix(kKeyPrefix);
  TUSKER_RETURN_IF_ERROR(MakeRetryable(entries.status()));
  std::vector<TokenRecord> records;
  for (const EtcdClient::Entry& entry : *entries) {
    TUSKER_ASSIGN_OR_RETURN(records.emplace_back(), DecodeToken(entry));
    if (records.back().token_hash.empty()) records.pop_back();
  }
  return records;
}

absl::StatusOr<EtcdClient::Entry> TokenStore::ReadEntry(const std::string& name) {
  if (IsValidName(name)) {
    const auto entries = etcd_.ReadRange(kKeyPrefix + name, "");
    TUSKER_RETURN_IF_ERROR(MakeRetryable(entries.status()));
    if (!entries->empty()) return entries->front();
  }
  return EtcdClient::Entry();
}

absl::Status TokenStore::RevokeToken(const std::string& name, const Receipt& receipt) {
  const std::lock_guard lock(change_mutex_);
  return RevokeLocked(name, receipt);
}

absl::Status TokenStore::RevokeLocked(const std::string& name, const Receipt& receipt) {
  TUSKER_ASSIGN_OR_RETURN(const EtcdClient::Entry entry, ReadEntry(name));
  const absl::StatusOr<TokenRecord> record = entry.revision != 0 ? DecodeToken(entry) : TokenRecord();
  // Without the name, for which a user may have given the token.
  if (record.ok() && record->token_hash.empty()) return absl::NotFoundError("no token has that name");
  // The key stays for as long as a receipt. A delayed attempt of the creation would succeed if it were
  // absent.
  TUSKER_ASSIGN_OR_RETURN(const int64_t lease_id, store_.GetReceiptLease());
  return store_.WriteUncachedKey({entry.key, control::EncodeState(TokenRecord{name}), lease_id},
                                 entry.revision, receipt);
}

absl::StatusOr<std::vector<uint64_t>> TokenStore::ListTokenDigests() {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<TokenRecord> records, ListTokens());
  std::vector<uint64_t> digests;
  std::ranges::transform(records, std::back_inserter(digests), GetDigest);
  return digests;
}

absl::Status TokenStore::RevokeUnlistedTokens(const std::vector<uint64_t>& digests,
                                              int64_t max_state_version_us) {
  const std::lock_guard lock(change_mutex_);
  TUSKER_ASSIGN_OR_RETURN(const std::vector<TokenRecord> records, ListTokens());
  for (const TokenRecord& record : records) {
    if (record.state_version_us <= max_state_version_us &&
        std::ranges::count(digests, GetDigest(record)) == 0)
      TUSKER_RETURN_IF_ERROR(RevokeLocked(record.name, {}));
  }
  return absl::OkStatus();
}

absl::StatusOr<TokenRecord> TokenStore::AuthenticateToken(const std::string& token) {
  const std::vector<std::string> parts = absl::StrSplit(token, absl::MaxSplits('.', 2));
  if (parts.size() == 3 && parts[0] == kTokenPrefix) {
    TUSKER_ASSIGN_OR_RETURN(const EtcdClient::Entry entry, ReadEntry(parts[1]));
    absl::StatusOr<TokenRecord> record = entry.revision != 0 ? DecodeToken(entry) : TokenRecord();
    if (!record.ok() || AreSecretsEqual(record->token_hash, ComputeSha256(token))) return record;
  }
  return absl::UnauthenticatedError("the bearer token is missing or wrong");
}

}  // namespace tusker::controller
