#include "gateway/ticket_source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>
#include <libpq-fe.h>

#include "common/crypto.h"
#include "common/status.h"
#include "io/blocking.h"
#include "io/disk.h"

namespace tusker::gateway {
namespace {

// The fields that the URL lacks are empty.
DatabaseLogin ParseUrl(const std::string& url) {
  DatabaseLogin login{url};
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(url.c_str(), nullptr), PQconninfoFree);
  for (const PQconninfoOption* option = options.get(); option != nullptr && option->keyword != nullptr;
       ++option) {
    const std::string_view keyword = option->val != nullptr ? option->keyword : "";
    if (keyword == "dbname") login.database_name = option->val;
    if (keyword == "user") login.user_name = option->val;
    if (keyword == "password") login.password = option->val;
  }
  return login;
}

absl::StatusOr<pgwire::LinkTicket> LogIn(const std::string& url, const std::string& option,
                                         const std::string& password) {
  // The URL overrides the settings before it. The ticket is a secret, and channel binding authenticates the
  // server even without a certificate authority. libpq ignores an empty password, and checks no attribute
  // that needs a query.
  const char* const keywords[] = {"channel_binding", "gssencmode", "connect_timeout",      "dbname",
                                  "options",         "password",   "target_session_attrs", nullptr};
  const char* const values[] = {"require",      "disable",        "3",   url.c_str(),
                                option.c_str(), password.c_str(), "any", nullptr};
  const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(
      PQconnectdbParams(keywords, values, /*expand_dbname=*/1), PQfinish);
  if (PQstatus(connection.get()) != CONNECTION_OK) {
    std::string message = std::string("the gateway cannot log in: ") + PQerrorMessage(connection.get());
    absl::StripAsciiWhitespace(&message);
    // libpq reports no SQLSTATE for a failed connection.
    const bool is_final = absl::StrContains(message, "password authentication failed") ||
                          absl::StrContains(message, "not permitted to log in") ||
                          absl::StrContains(message, "permission denied for database") ||
                          absl::StrContains(message, "does not exist") ||
                          absl::StrContains(message, "was dropped") ||
                          absl::StrContains(message, "session ended during a move") ||
                          absl::StrContains(message, "malformed session image");
    return is_final ? absl::PermissionDeniedError(message) : absl::UnavailableError(message);
  }
  const char* const text = PQparameterStatus(connection.get(), pgwire::kLinkTicketParameter);
  auto ticket = Decode<pgwire::LinkTicket>(DecodeBase64(text != nullptr ? text : "").value_or(""));
  if (!ticket) return absl::PermissionDeniedError("the server does not support application gateways");
  return *std::move(ticket);
}

// The URL is copied, because a reload may replace it while the call runs.
absl::StatusOr<pgwire::LinkTicket> LogInOnThread(const std::string& url, const std::string& option,
                                                 const std::string& password) {
  absl::StatusOr<pgwire::LinkTicket> ticket;
  io::RunBlocking([&, url] { ticket = LogIn(url, option, password); });
  return ticket;
}

}  // namespace

absl::StatusOr<std::vector<DatabaseLogin>> ReadDatabaseLogins(const std::string& path) {
  TUSKER_ASSIGN_OR_RETURN(const std::string text, io::ReadFile(io::GetSystemDisk(), path));
  std::vector<DatabaseLogin> logins;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::StripPrefix(text, "\xef\xbb\xbf"), '\n')) {
    ++line_number;
    const std::string url(absl::StripAsciiWhitespace(line));
    if (url.empty() || url[0] == '#') continue;
    const DatabaseLogin login = ParseUrl(url);
    if (login.database_name.empty() || login.user_name.empty() || login.password.empty()) {
      return absl::InvalidArgumentError(
          fmt::format("{}: line {} is not postgresql://USER:PASSWORD@HOST:PORT/DATABASE", path, line_number));
    }
    if (std::any_of(logins.begin(), logins.end(),
                    [&](const DatabaseLogin& other) { return other.database_name == login.database_name; })) {
      return absl::InvalidArgumentError(
          fmt::format("{}: line {} repeats database \"{}\"", path, line_number, login.database_name));
    }
    logins.push_back(login);
  }
  if (logins.empty()) return absl::InvalidArgumentError(path + " holds no database URL");
  return logins;
}

absl::StatusOr<pgwire::LinkTicket> FetchTicket(const std::string& url, const pgwire::LinkRequest& request) {
  return LogInOnThread(url, std::string(pgwire::kLinkRequestOption) + EncodeBase64(Encode(request)), "");
}

absl::StatusOr<pgwire::LinkTicket> FetchResumptionTicket(const std::string& url,
                                                         const pgwire::ResumptionClaim& claim,
                                                         std::string_view handover_signature) {
  return LogInOnThread(url, std::string(pgwire::kResumptionOption) + EncodeBase64(Encode(claim)),
                       EncodeBase64(handover_signature));
}

}  // namespace tusker::gateway
