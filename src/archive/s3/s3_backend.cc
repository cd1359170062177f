#include "archive/s3/s3_backend.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <set>

#include "archive/s3/s3_client.h"
#include "common/units.h"
#include "io/parallel.h"

namespace tusker::archive {
namespace {

constexpr size_t kPartBytes = 5 * kMiB;  // The minimum of S3, for every part but the last.
constexpr size_t kConcurrentPartCount = 4;
constexpr size_t kConcurrentDeletionCount = 16;
// Keys have at most 1,024 bytes, of which an object's name takes up to 200.
constexpr size_t kMaxUrlBytes = 800;

struct BucketPrefix {
  std::string bucket;
  std::string key_prefix;  // Empty, or ends with a slash.
};

bool HasOnlyAlphanumericsAnd(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

absl::StatusOr<BucketPrefix> ParseLocation(const storage::ArchiveLocation& location) {
  TUSKER_RETURN_IF_ERROR(ValidateS3Options(location.s3));
  const std::string& url = location.path;
  const std::vector<std::string> parts = absl::StrSplit(url, '/', absl::SkipEmpty());
  if (!url.starts_with(kS3Scheme) || parts.size() < 2 || !HasOnlyAlphanumericsAnd(parts[1], "-_.") ||
      url.size() > kMaxUrlBytes || std::ranges::any_of(url, absl::ascii_iscntrl) ||
      std::ranges::any_of(parts, [](const std::string& part) { return part == "." || part == ".."; })) {
    return absl::InvalidArgumentError(
        fmt::format("\"{}\" is not s3://BUCKET/PREFIX of at most {} bytes", url, kMaxUrlBytes));
  }
  BucketPrefix result{parts[1]};
  for (size_t index = 2; index < parts.size(); ++index) result.key_prefix += parts[index] + "/";
  return result;
}

// Addresses the bucket in the path, which every store accepts and which needs no DNS record for the bucket.
class S3Backend final : public Backend {
 public:
  S3Backend(const absl::StatusOr<BucketPrefix>& root, const storage::S3Options& options)
      : location_status_(root.status()), root_(root.value_or(BucketPrefix())), client_(options) {}

  absl::Status CreateCatalog() override { return location_status_; }

  absl::Status WriteBytes(const std::string& key, std::string_view bytes) override {
    if (bytes.size() <= kPartBytes) return SendRequest({"PUT", GetPath(key), {}, bytes}).status();
    TUSKER_ASSIGN_OR_RETURN(
        const S3Reply upload,
        SendRequest({"POST", GetPath(key), {{"uploads", ""}}, "", "InitiateMultipartUploadResult"}));
    const std::string upload_id = upload.xml.GetText("UploadId");
    if (upload_id.empty()) return absl::UnavailableError("S3 returned no UploadId for " + GetPath(key));
    absl::Status status = UploadParts(key, upload_id, bytes);
    if (!status.ok()) SendRequest({"DELETE", GetPath(key), {{"uploadId", upload_id}}}).IgnoreError();
    return status;
  }

  absl::StatusOr<std::string> ReadBytes(const std::string& key) override {
    TUSKER_ASSIGN_OR_RETURN(S3Reply reply, SendRequest({"GET", GetPath(key)}));
    return std::move(reply.response.body);
  }

  bool HasKey(const std::string& key) override { return SendRequest({"HEAD", GetPath(key)}).ok(); }

  absl::StatusOr<std::vector<std::string>> ListNames(const std::string& prefix) override {
    const std::string full_prefix = root_.key_prefix + prefix;
    S3Request request{"GET",
                      "/" + root_.bucket,
                      {{"list-type", "2"}, {"delimiter", "/"}, {"prefix", full_prefix}},
                      "",
                      "ListBucketResult"};
    std::vector<std::string> names;
    for (std::set<std::string> tokens;;) {
      TUSKER_ASSIGN_OR_RETURN(S3Reply page, SendRequest(request));
      for (const char* element : {"Contents/Key", "CommonPrefixes/Prefix"}) {
        for (const std::string& key : page.xml.texts[element]) {
          if (!key.starts_with(full_prefix)) return MakeListingError(prefix, "has a key with another prefix");
          std::string name = key.substr(full_prefix.size());
          if (name.ends_with('/')) name.pop_back();
          // Some tools create an empty object for each directory.
          if (!name.empty()) names.push_back(std::move(name));
        }
      }
      if (page.xml.GetText("IsTruncated") == "false") return names;
      const std::string token = page.xml.GetText("NextContinuationToken");
      if (token.empty() || !tokens.insert(token).second)
        return MakeListingError(prefix, "is incomplete and has no new continuation token");
      request.query["continuation-token"] = token;
    }
  }

  absl::Status RemoveKey(const std::string& key) override {
    const absl::Status status = SendRequest({"DELETE", GetPath(key)}).status();
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }

  absl::Status RemovePrefix(const std::string& prefix) override {
    TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(prefix));
    absl::Status status;
    io::ForEachConcurrently(names.size(), kConcurrentDeletionCount, [&](size_t index) {
      if (status.ok()) status.Update(RemoveKey(prefix + names[index]));
    });
    return status;
  }

 private:
  std::string GetPath(const std::string& key) const {
    return fmt::format("/{}/{}{}", root_.bucket, root_.key_prefix, key);
  }

  absl::Status MakeListingError(const std::string& prefix, std::string_view problem) const {
    return absl::UnavailableError(fmt::format("the S3 listing of {} {}", GetPath(prefix), problem));
  }

  absl::StatusOr<S3Reply> SendRequest(const S3Request& request) {
    TUSKER_RETURN_IF_ERROR(location_status_);
    return client_.SendRequest(request);
  }

  absl::Status UploadParts(const std::string& key, const std::string& upload_id, std::string_view bytes) {
    std::vector<std::string> entity_tags((bytes.size() + kPartBytes - 1) / kPartBytes);
    absl::Status status;
    io::ForEachConcurrently(entity_tags.size(), kConcurrentPartCount, [&](size_t index) {
      if (!status.ok()) return;
      const auto reply = SendRequest({"PUT",
                                      GetPath(key),
                                      {{"partNumber", std::to_string(index + 1)}, {"uploadId", upload_id}},
                                      bytes.substr(index * kPartBytes, kPartBytes)});
      status.Update(reply.status());
      if (reply.ok()) entity_tags[index] = reply->response.entity_tag;
    });
    TUSKER_RETURN_IF_ERROR(status);
    std::string document = "<CompleteMultipartUpload>";
    for (size_t index = 0; index < entity_tags.size(); ++index) {
      document += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", index + 1,
                              absl::StrReplaceAll(entity_tags[index], {{"&", "&amp;"}, {"<", "&lt;"}}));
    }
    document += "</CompleteMultipartUpload>";
    status = SendRequest(
                 {"POST", GetPath(key), {{"uploadId", upload_id}}, document, "CompleteMultipartUploadResult"})
                 .status();
    // If the reply to a completion is lost, the retry finds no upload. No other writer uses this key.
    return absl::IsNotFound(status) && HasKey(key) ? absl::OkStatus() : status;
  }

  const absl::Status location_status_;
  const BucketPrefix root_;
  S3Client client_;
};

}  // namespace

absl::Status ValidateS3Options(const storage::S3Options& options) {
  if (options.region.size() > kMaxUrlBytes || !HasOnlyAlphanumericsAnd(options.region, "-_"))
    return absl::InvalidArgumentError(fmt::format("\"{}\" is not the name of a region", options.region));
  if (options.endpoint.empty()) return absl::OkStatus();
  TUSKER_RETURN_IF_ERROR(service::ValidateServerUrl(options.endpoint));
  const std::vector<std::string> parts = absl::StrSplit(options.endpoint, '/', absl::SkipEmpty());
  if (parts.size() == 2 && options.endpoint.size() <= kMaxUrlBytes &&
      HasOnlyAlphanumericsAnd(parts[1], "-_.:[]"))
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the endpoint \"{}\" is not https://HOST[:PORT]", options.endpoint));
}

absl::Status ValidateS3Location(const storage::ArchiveLocation& location) {
  return ParseLocation(location).status();
}

std::shared_ptr<Backend> OpenS3Backend(const storage::ArchiveLocation& location) {
  return std::make_shared<S3Backend>(ParseLocation(location), location.s3);
}

absl::Status CheckS3Access(const storage::ArchiveLocation& location) {
  const std::shared_ptr<Backend> backend = OpenS3Backend(location);
  const std::string key = fmt::format("probes/{:016x}", io::GetSystemRandom().GenerateUint64());
  TUSKER_RETURN_IF_ERROR(backend->WriteBytes(key, ""));
  absl::Status status = backend->ReadBytes(key).status();
  status.Update(backend->ListNames("probes/").status());
  status.Update(backend->RemoveKey(key));
  return status;
}

}  // namespace tusker::archive
