#include "archive/s3/s3_backend.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "archive/s3/s3_client.h"
#include "common/units.h"
#include "io/parallel.h"
#include "service/http.h"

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

// To the API's callers, kPermissionDenied would mean that their token is at fault.
absl::Status ConvertDenial(const absl::Status& status) {
  return absl::IsPermissionDenied(status) ? absl::FailedPreconditionError(status.message()) : status;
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

  absl::StatusOr<std::optional<std::string>> FindBytes(const std::string& key) override {
    return FindKey("GET", key);
  }

  absl::StatusOr<bool> HasKey(const std::string& key) override {
    TUSKER_ASSIGN_OR_RETURN(const std::optional<std::string> body, FindKey("HEAD", key));
    return body.has_value();
  }

  absl::StatusOr<ListingPage> ListPage(const ListingRequest& listing) override {
    const std::string full_prefix = root_.key_prefix + listing.prefix;
    S3Request request{"GET",
                      "/" + root_.bucket,
                      {{"list-type", "2"}, {"delimiter", "/"}, {"prefix", full_prefix + listing.name_prefix}},
                      "",
                      "ListBucketResult"};
    if (!listing.continuation_token.empty()) request.query["continuation-token"] = listing.continuation_token;
    TUSKER_ASSIGN_OR_RETURN(S3Reply reply, SendRequest(request));
    ListingPage page;
    for (const char* element : {"Contents/Key", "CommonPrefixes/Prefix"}) {
      for (const std::string& key : reply.xml.texts[element]) {
        if (!key.starts_with(full_prefix))
          return MakeListingError(listing.prefix, "has a key with another prefix");
        std::string name = key.substr(full_prefix.size());
        if (name.ends_with('/')) name.pop_back();
        // Some tools create an empty object for each directory.
        if (!name.empty()) page.names.push_back(std::move(name));
      }
    }
    if (reply.xml.GetText("IsTruncated") == "false") return page;
    page.continuation_token = reply.xml.GetText("NextContinuationToken");
    if (page.continuation_token.empty())
      return MakeListingError(listing.prefix, "is incomplete and has no continuation token");
    return page;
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
    absl::StatusOr<S3Reply> reply = client_.SendRequest(request);
    return reply.ok() ? std::move(reply) : ConvertDenial(reply.status());
  }

  absl::StatusOr<std::optional<std::string>> FindKey(const std::string& method, const std::string& key) {
    TUSKER_RETURN_IF_ERROR(location_status_);
    absl::StatusOr<S3Reply> reply = client_.SendRequest({method, GetPath(key)});
    if (reply.ok()) return std::optional(std::move(reply->response.body));
    if (absl::IsNotFound(reply.status())) return std::optional<std::string>();
    if (!absl::IsPermissionDenied(reply.status())) return reply.status();
    // A missing key gives 403 if a condition on the prefix limits s3:ListBucket.
    const size_t name_index = key.rfind('/') + 1;
    const std::string name = key.substr(name_index);
    const auto names = ListNames(key.substr(0, name_index), name);
    if (names.ok() && std::ranges::count(*names, name) == 0) return std::optional<std::string>();
    return absl::IsUnavailable(names.status()) ? names.status() : ConvertDenial(reply.status());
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
    if (!absl::IsNotFound(status)) return status;
    TUSKER_ASSIGN_OR_RETURN(const bool is_stored, HasKey(key));
    return is_stored ? absl::OkStatus() : absl::UnavailableError(status.message());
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
  absl::Status status = backend->FindBytes(key).status();
  status.Update(backend->FindBytes(key + "-absent").status());
  status.Update(backend->ListNames("probes/").status());
  status.Update(backend->RemoveKey(key));
  return status;
}

}  // namespace tusker::archive
