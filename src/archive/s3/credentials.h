#pragma once

#include <string>

#include "common/status.h"

namespace tusker::archive {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Only temporary credentials have one.

  bool operator==(const S3Credentials&) const = default;
};

// The value without surrounding white space, or `fallback` if that is empty.
std::string GetEnvironmentVariable(const char* name, const std::string& fallback = "");

// `text` has the INI format of ~/.aws/credentials.
absl::StatusOr<S3Credentials> ParseCredentialsFile(std::string_view text, const std::string& profile);

// From the first that is set of `path`, AWS_ACCESS_KEY_ID and AWS_SHARED_CREDENTIALS_FILE. Parks.
absl::StatusOr<S3Credentials> LoadCredentials(std::string path);

}  // namespace tusker::archive
