#include "archive/s3/credentials.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>
#include <sstream>

#include "io/disk.h"

namespace tusker::archive {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMaxCredentialsBytes = 16384;

// The values become part of HTTP headers.
absl::StatusOr<S3Credentials> ValidateCredentials(S3Credentials credentials) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty())
    return absl::UnauthenticatedError("the S3 credentials lack the access key id or the secret access key");
  const std::string text =
      credentials.access_key_id + credentials.secret_access_key + credentials.session_token;
  if (text.size() > kMaxCredentialsBytes || std::ranges::any_of(text, absl::ascii_iscntrl)) {
    return absl::UnauthenticatedError(
        fmt::format("the S3 credentials have a control character or exceed {} bytes", kMaxCredentialsBytes));
  }
  return credentials;
}

}  // namespace

std::string GetEnvironmentVariable(const char* name, const std::string& fallback) {
  const char* const variable = std::getenv(name);
  const std::string value(absl::StripAsciiWhitespace(variable != nullptr ? variable : ""));
  return value.empty() ? fallback : value;
}

absl::StatusOr<S3Credentials> ParseCredentialsFile(std::string_view text, const std::string& profile) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  boost::property_tree::iptree sections;
  try {
    std::istringstream input{std::string(text)};
    boost::property_tree::read_ini(input, sections);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return absl::UnauthenticatedError(fmt::format("line {}: {}", error.line(), error.message()));
  }
  const auto section = sections.find(profile);
  if (section == sections.not_found())
    return absl::UnauthenticatedError(fmt::format("the section [{}] is missing", profile));
  return ValidateCredentials({section->second.get("aws_access_key_id", ""),
                              section->second.get("aws_secret_access_key", ""),
                              section->second.get("aws_session_token", "")});
}

absl::StatusOr<S3Credentials> LoadCredentials(std::string path) {
  if (path.empty()) {
    if (const std::string access_key_id = GetEnvironmentVariable("AWS_ACCESS_KEY_ID");
        !access_key_id.empty()) {
      return ValidateCredentials({access_key_id, GetEnvironmentVariable("AWS_SECRET_ACCESS_KEY"),
                                  GetEnvironmentVariable("AWS_SESSION_TOKEN")});
    }
    path = GetEnvironmentVariable("AWS_SHARED_CREDENTIALS_FILE");
  }
  if (path.empty()) {
    return absl::UnauthenticatedError(
        "there are no S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give "
        "--archive-credentials-file");
  }
  const absl::StatusOr<std::string> text = io::ReadFile(io::GetSystemDisk(), path);
  absl::StatusOr<S3Credentials> credentials =
      text.ok() ? ParseCredentialsFile(*text, GetEnvironmentVariable("AWS_PROFILE", "default"))
                : text.status();
  if (credentials.ok()) return credentials;
  return absl::UnauthenticatedError(
      fmt::format("credentials file {}: {}", path, GetStatusMessage(credentials.status())));
}

}  // namespace tusker::archive
