#include "archive/s3/signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <fmt/core.h>
#include <openssl/evp.h>

#include "common/crypto.h"

namespace tusker::archive {
namespace {

std::string EncodePercentEscapes(std::string_view text, std::string_view unescaped_punctuation = "-._~") {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || unescaped_punctuation.find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

std::string ComputeHexSha256(std::string_view bytes) { return absl::BytesToHexString(ComputeSha256(bytes)); }

// Empty if OpenSSL's configuration forbids MD5.
std::string ComputeBase64Md5(std::string_view bytes) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned int digest_bytes = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), digest, &digest_bytes, EVP_md5(), nullptr) != 1) return "";
  return EncodeBase64({reinterpret_cast<const char*>(digest), digest_bytes});
}

}  // namespace

CurlClient::Request SignRequest(const S3Request& request, const std::string& host, const std::string& region,
                                const S3Credentials& credentials, int64_t wall_time_us) {
  const std::string timestamp =
      absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixMicros(wall_time_us), absl::UTCTimeZone());
  const std::string body_hash = ComputeHexSha256(request.body);
  std::map<std::string, std::string> headers = {{"content-type", "application/octet-stream"},
                                                {"host", host},
                                                {"x-amz-content-sha256", body_hash},
                                                {"x-amz-date", timestamp}};
  if (!credentials.session_token.empty()) headers["x-amz-security-token"] = credentials.session_token;
  // A bucket with Object Lock requires it.
  if (const std::string md5 = request.method == "PUT" ? ComputeBase64Md5(request.body) : ""; !md5.empty())
    headers["content-md5"] = md5;
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string path = EncodePercentEscapes(request.path, "-._~/");
  std::string query;
  for (const auto& [name, value] : request.query)
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, EncodePercentEscapes(value));

  const std::vector<std::string> scope_parts = {timestamp.substr(0, 8), region, "s3", "aws4_request"};
  const std::string scope = absl::StrJoin(scope_parts, "/");
  std::string signing_key = "AWS4" + credentials.secret_access_key;
  for (const std::string& part : scope_parts) signing_key = ComputeHmacSha256(signing_key, part);
  const std::string request_hash = ComputeHexSha256(fmt::format(
      "{}\n{}\n{}\n{}\n{}\n{}", request.method, path, query, header_lines, header_names, body_hash));
  const std::string signature = ComputeHmacSha256(
      signing_key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope, request_hash));
  headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                  credentials.access_key_id, scope, header_names, absl::BytesToHexString(signature));
  return {.method = request.method,
          .target = query.empty() ? path : path + "?" + query,
          .headers = std::move(headers),
          .body = request.body};
}

}  // namespace tusker::archive
